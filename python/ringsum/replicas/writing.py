"""A save that all the processes of one replica make together."""

import logging
import os
import threading
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from torch import Tensor

from ringsum.core.awaiting import Check, OwnWriter, fill, is_confirmable, read_back
from ringsum.core.errors import Error
from ringsum.core.saving import PathLike, Writer
from ringsum.replicas import pickling
from ringsum.replicas.processes import Processes
from ringsum.replicas.saved_shards import check_no_shard_is_missing
from ringsum.torch.checkpoint import excerpts
from ringsum.torch.errors import Unsupported
from ringsum.torch.writing import writer_of

logger = logging.getLogger("ringsum")

_FOLDER = (
    "every process of a replica calls a save's function, which so gets a folder to fill. For one "
    "file, give model.save() the state itself"
)


def whole(state: Any, processes: Processes) -> Any:
    """What writes `state` for a replica. A function is left as it is."""
    if writer_of(state) is state:
        return state
    return OwnWriter(lambda draft: _write_whole(state, processes, draft))


def _write_whole(state: Any, processes: Processes, draft: str) -> None:
    """Writes the first process's `state` to one file, with every sharded tensor made whole."""
    sharded, wholes = pickling.sharded_tensors(state), {}
    shapes = processes.gather("a save's shards", [tuple(x.shape) for x in sharded])
    if any(each != shapes[0] for each in shapes):
        raise Unsupported("every process of a sharded replica must give save() its state")
    for each in sharded:
        whole = each.detach().full_tensor()
        if processes.rank == 0:
            wholes[id(each)] = whole.cpu()
    if processes.rank == 0:
        pickling.save(state, draft, wholes)


class ReplicaWriter(Writer):
    """Every process calls it, and fills the draft. The first alone changes any name.

    A process whose function has failed waits `failure_timeout` seconds for the others, which may be
    waiting for it in a collective, and then ends the replica.
    """

    def __init__(
        self, processes: Processes, is_replaced: Callable[[], bool | None], failure_timeout: float
    ) -> None:
        super().__init__(processes.name, is_replaced)
        self._processes, self._failure_timeout = processes, failure_timeout
        self.shards: Sequence[Tensor] = ()
        """The trained parameters, if they are sharded."""

    def save(
        self,
        write: Callable[[str], object],
        path: PathLike,
        *,
        merge: bool = False,
        check: Check | None = None,
    ) -> Any:
        def begin(_: object) -> str:
            with ExitStack() as opening:
                draft = opening.enter_context(
                    self.drafting(path, merge=merge, is_confirmed=is_confirmable(write, check))
                )
                if not isinstance(write, OwnWriter):
                    os.makedirs(draft, exist_ok=True)  # Or all might write to one file.
                drafting.push(opening.pop_all())
            return draft

        def end(outcomes: list[tuple[Any, str | None, list[bytes]]]) -> Any:
            with drafting:
                if failures := [failure for _, failure, _ in outcomes if failure]:
                    raise Error(failures[0])
                if not isinstance(write, OwnWriter):
                    theirs = [each for *_, each in outcomes]
                    check_no_shard_is_missing(Path(draft), theirs, reads_archives=bool(self.shards))
                read_back(check, draft)
            return outcomes[0][0]

        ours: list[bytes] = []
        with suppress(RuntimeError):  # The script may have freed its weights for an export.
            ours = excerpts(self.shards)
        why = "its save has failed, and the other processes have not finished theirs"
        timer = threading.Timer(self._failure_timeout, self._processes.exit, [why])
        with ExitStack() as drafting:
            value, failure = self._fill(write, draft := self._processes.call("a save", begin))
            try:
                if failure:
                    timer.start()
                return self._processes.call("the end of a save", end, (value, failure, ours))
            finally:
                timer.cancel()

    def remove(
        self, paths: Iterable[PathLike], *, spare_last_save: bool = False
    ) -> tuple[str, ...]:
        if self._processes.rank:
            return ()
        return super().remove(paths, spare_last_save=spare_last_save)

    def _fill(self, write: Callable[[str], object], draft: str) -> tuple[Any, str | None]:
        try:
            return fill(write, draft), None
        except (KeyboardInterrupt, SystemExit):
            raise
        except BaseException as error:  # That of `torch.distributed.checkpoint` is no Exception.
            why = _FOLDER if "Is a directory" in str(error) else str(error)[-800:]
            failure = f"{type(error).__name__} in process {self._processes.rank}: {why}"
            logger.error("%s: its save failed with %s", self.name, failure)
            return None, failure
