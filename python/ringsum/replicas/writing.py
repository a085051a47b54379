"""What a replica's processes do together in a save, and the saves that would hold half a model."""

import copy
import copyreg
import logging
import os
import threading
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor

from ringsum.core.awaiting import awaited
from ringsum.replicas.processes import Processes
from ringsum.replicas.scope import locally
from ringsum.torch import private
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

_FOLDER = (
    "every process of a replica calls a save's function, which so gets a folder to fill. For one "
    "file, give model.save() the state itself"
)
_files: set[str] = set()
"""Those to which `torch.save` has written shards of this process's."""


class WholeState:
    """Writes the first process's `state` to one file, with every sharded tensor made whole."""

    def __init__(self, state: Any, processes: Processes) -> None:
        self._state, self._processes = state, processes

    def __call__(self, draft: str) -> None:
        # By name, since a dict that was made from a set has another order in each process.
        tensors = {id(x): x for x in private.leaves_by_name(self._state) if isinstance(x, Tensor)}
        sharded: list[Any] = [x for x in tensors.values() if private.local(x) is not x]
        shapes = self._processes.gather("a save's shards", [tuple(x.shape) for x in sharded])
        if any(each != shapes[0] for each in shapes):
            raise Unsupported("every process of a sharded replica must give save() its state")
        for each in sharded:
            whole = each.detach().full_tensor()
            tensors[id(each)] = each if self._processes.rank else whole.cpu()
        if self._processes.rank == 0:
            torch.save(copy.deepcopy(self._state, tensors) if sharded else self._state, draft)


def together(write: Callable[[str], object], processes: Processes) -> Callable[[str], object]:
    """`write`, for all of the writer's processes to call at once."""

    def fill(draft: str) -> object:
        earlier, value, failure = take_files(), None, None
        try:
            if not isinstance(write, WholeState):
                os.makedirs(draft, exist_ok=True)  # Or all might write to one file.
            with locally():
                value = write(draft)
            value = awaited(value)
        except BaseException as error:
            # That of `torch.distributed.checkpoint`, as for a full disk, is no Exception.
            if not isinstance(error, Exception) and type(error).__name__ != "CheckpointException":
                raise
            failure = error
            # If another waits for it in a collective, the replica ends before this is raised.
            logger.error(
                "%s: process %d failed in a save: %s: %s",
                *(processes.name, processes.rank, type(error).__name__, str(error)[-900:]),
            )
            processes.fall_out()
        files = processes.gather("a save's files", take_files())
        _files.update(earlier)
        if failure is not None and "Is a directory" in str(failure):
            raise Unsupported(_FOLDER) from failure
        if failure is not None:
            raise failure if isinstance(failure, Exception) else OSError(str(failure)[-900:])
        if why := objection(files):
            raise Unsupported(f"{processes.name} {why}")
        return value

    return fill


def watch_shards() -> None:
    """To pickle a DTensor keeps only this process's part, and says nothing."""
    from torch.distributed.tensor import DTensor

    def reduce(tensor: DTensor) -> Any:
        is_part = any(each.is_shard() for each in tensor.placements)
        is_script = threading.current_thread() is threading.main_thread()
        if is_part and is_script and (file := private.file_being_saved()):
            _files.add(file)
        return tensor.__reduce_ex__(2)

    copyreg.pickle(DTensor, reduce)


def take_files() -> set[str]:
    taken = set(_files)
    _files.clear()
    return taken


def objection(files: Sequence[set[str]]) -> str | None:
    """Given each process's. If one has saved its shards, each must have, to a file of its own."""
    named = set[str]().union(*files)
    if not named or (all(files) and len(named) == sum(map(len, files))):
        return None
    return (
        f"has saved only some of its shards, in {min(named)}, since torch.save writes the part "
        "that one process holds. Call model.save(state, path) on every process, which writes "
        "whole tensors"
    )
