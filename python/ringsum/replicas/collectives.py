"""A replica's collectives: each process has a part in them, and all lead, save and end as one."""

import atexit
import sys
import weakref
from collections.abc import Callable
from typing import Any, TypeVar

from ringsum.core import ending, own_saves
from ringsum.core.collectives import Collectives
from ringsum.core.errors import Error
from ringsum.core.saving import PathLike, Saved
from ringsum.replicas import writing
from ringsum.torch import backend

T = TypeVar("T")


_Part = tuple[ending.Word, set[str], tuple[int, str]]
"""What one process says of the job's result, the files that have its shards, and its doubt."""


class ReplicaCollectives(Collectives):
    """Over every process. Those of replica w3 are called w3, w3.1, w3.2 and so on."""

    _saves_unasked = True

    def __init__(self, ring: Any, quorum_timeout: float) -> None:
        super().__init__(ring)
        self._ring, self._processes, self.quorum_timeout = ring, ring.processes, quorum_timeout
        self.name = _name(ring.name, ring.processes.rank)
        self._last_parts: list[_Part | None] | None = None
        """Each process's, once the script has exited. None for one that did not come to its end."""
        self.pin()
        own_saves.note_leader(self)
        ending.finish_at_exit(ring, self.finish)
        atexit.register(_part_at_exit, weakref.ref(self))

    @property
    def leads(self) -> bool:
        """True on every process of the replica that leads."""
        return super().is_leader

    @property
    def is_leader(self) -> bool:
        """The first process acts on this alone, so it need not keep to what another was told."""
        if not self.leads or self._processes.rank:
            return False
        return self._tell(self._ring.is_current(self._place.round, is_alone=True))

    def gather_bytes(
        self, data: bytes, kind: str, timeout: float | None = None
    ) -> dict[str, bytes]:
        ours = backend._pack(self._processes.gather(f"a {kind}", data))
        gathered = {
            _name(name, rank): part
            for name, parts in super().gather_bytes(ours, kind, timeout).items()
            for rank, part in enumerate(backend._unpack(parts) if parts else [b""])
        }
        self.members = tuple(gathered)
        return gathered

    def save(self, write: Callable[[str], object], path: PathLike, **options: Any) -> Saved:
        """Every process of the writing replica calls `write`, with the same empty folder."""
        return super().save(writing.together(write, self._processes), path, **options)

    def _is_current(self, ring: Any, round: int) -> bool:
        return bool(ring.is_current(round))

    def _check_own_values(self, kind: str) -> None:
        if self._is_unfit_to_save():
            raise Error(
                f"{self.name} has restarted and is left alone in a {kind}, with a model that its "
                "set-up has changed. Call collectives.begin_step() at the top of the loop"
            )

    def _on_first(self, work: Callable[[], T]) -> T:
        return self._processes.call("a save", lambda _: work())  # type: ignore[no-any-return]

    def _on_each(self, work: Callable[[], T]) -> list[T]:
        return self._processes.gather("a save's draft", work())  # type: ignore[no-any-return]

    def _word(self) -> ending.Word:
        own, *_ = ours = self._part()
        try:
            parts = self._last_parts or self._processes.gather("the end", ours)
        except Error:  # They have parted ways already, so the replica will not be heard.
            parts = [ours, None]
        words, files, doubts = zip(*filter(None, parts), strict=True)
        self._doubt = max(doubts)
        absences = [word.absence for word in (own, *words)]
        if own.is_rank_0 and None in parts:
            absences.append("has a process that did not finish")
        damages = [*(word.damage for word in words), writing.objection(files)]
        return own._replace(
            has_result=any(word.has_result for word in words),
            absence=next(filter(None, absences), None),
            damage=next(filter(None, damages), None),
        )

    def _part(self) -> _Part:
        return super()._word(), writing.take_files(), self._doubt

    def _part_at_exit(self) -> None:
        """The first process speaks for the replica, once the others' scripts have ended too."""
        if hasattr(sys, "last_value"):
            return self._processes.crash()  # type: ignore[no-any-return]
        self._last_parts = self._processes.part(self._part(), self.timeout)
        self._ring.go_alone()
        if self._processes.rank:
            ending.forget(self._ring)


def _name(replica: str, rank: int) -> str:
    return f"{replica}.{rank}" if rank else replica


def _part_at_exit(reference: "weakref.ref[ReplicaCollectives]") -> None:
    if (collectives := reference()) is not None:
        collectives._part_at_exit()
