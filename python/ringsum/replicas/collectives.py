"""A replica's collectives: each process has a part in them, and all lead, save and end as one."""

import atexit
import sys
import weakref
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, TypeVar

from ringsum import ending
from ringsum.collectives import Collectives
from ringsum.replicas import writing
from ringsum.saving import PathLike, Saved
from ringsum.torch import backend

T = TypeVar("T")


class _Part(NamedTuple):
    """What one process knows of the job's result."""

    has_result: bool
    absence: str | None
    damage: str | None
    shard_files: set[str]


class ReplicaCollectives(Collectives):
    """Over every process. Those of replica w3 are called w3, w3.1, w3.2 and so on."""

    def __init__(self, ring: Any, quorum_timeout: float) -> None:
        super().__init__(ring)
        self._ring, self._processes, self.quorum_timeout = ring, ring.processes, quorum_timeout
        self.name = _name(ring.name, ring.processes.rank)
        self._has_parted = False
        self.pin()
        ending.finish_at_exit(ring, self.finish)
        atexit.register(_part_at_exit, weakref.ref(self))

    @property
    def leads(self) -> bool:
        """True on every process of the replica that leads."""
        return super().is_leader

    @property
    def is_leader(self) -> bool:
        return self.leads and self._processes.rank == 0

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

    def finish(self) -> None:
        if not self._has_parted:
            self._merge(self._processes.gather("the end", self._part()))
        super().finish()

    def _is_current(self, round: int) -> bool:
        return self._ring.is_current(round)  # type: ignore[no-any-return]

    def _on_first(self, work: Callable[[], T]) -> T:
        return self._processes.call("a save", lambda _: work())  # type: ignore[no-any-return]

    def _on_each(self, work: Callable[[], T]) -> list[T]:
        return self._processes.gather("a save's draft", work())  # type: ignore[no-any-return]

    def _part(self) -> _Part:
        return _Part(self._has_result, self._absence, self._damage, writing.take_files())

    def _merge(self, parts: Sequence[_Part | None]) -> None:
        ended = [part for part in parts if part is not None]
        self._has_result = any(part.has_result for part in ended)
        self._absence = next(filter(None, (part.absence for part in ended)), None)
        self._damage = next(filter(None, (part.damage for part in ended)), None)
        self._damage = self._damage or writing.objection([part.shard_files for part in ended])
        if len(ended) < len(parts):
            self.note_absence("has a process that did not finish")

    def _part_at_exit(self) -> None:
        """The first process speaks for the replica, once the others' scripts have ended too."""
        if hasattr(sys, "last_value"):
            return self._processes.crash()  # type: ignore[no-any-return]
        parts = self._processes.part(self._part(), self.timeout)
        self._has_parted = True
        self._ring.go_alone()
        if self._processes.rank:
            ending.forget(self._ring)
        elif not self._ring._is_closed:
            self._merge(parts)


def _name(replica: str, rank: int) -> str:
    return f"{replica}.{rank}" if rank else replica


def _part_at_exit(reference: "weakref.ref[ReplicaCollectives]") -> None:
    if (collectives := reference()) is not None:
        collectives._part_at_exit()
