"""Collectives over every process of every replica. Those of w3 are w3, w3.1, w3.2 and so on."""

import functools
import pickle
from typing import Any, cast

import numpy as np

from ringsum.core.calls import Calls
from ringsum.core.collectives import TIMEOUT, Collectives
from ringsum.core.ring import Ring
from ringsum.replicas.ring import LockstepRing
from ringsum.replicas.writing import ReplicaWriter

_COMBINE: dict[str, np.ufunc] = {"sum": np.add, "max": np.maximum}
Fold = tuple[str, str] | None
Gathered = tuple[list[tuple[list[str], bytes]], bytes | None]


class ReplicaCollectives(Collectives):
    def __init__(self, ring: LockstepRing, failure_timeout: float) -> None:
        every = _EveryProcess(ring)
        super().__init__(Calls(cast(Ring, every), every.names))
        self.leads = ring.name == self.leader
        self.writer = ReplicaWriter(ring.processes, ring.is_replaced, failure_timeout)
        self.writer.note_save = ring.note_save
        if self.is_leader:
            self.writer.lead(ring.announce_save)


class _EveryProcess:
    """As much of a ring as `Calls` needs, in which each process is a member."""

    lockstep = True

    def __init__(self, ring: LockstepRing) -> None:
        self._ring, self.close, self.is_replaced = ring, ring.close, ring.is_replaced
        self.note_save, self.announce_save = ring.note_save, ring.announce_save
        self.name = process_name(ring.name, ring.processes.rank)
        sizes = ring.processes.call("the start of the collectives", self._sizes)
        replicas = ring.members_by_rank
        self.names = tuple(
            process_name(each, rank) for each in replicas for rank in range(sizes[each])
        )

    def all_gather(
        self, part: bytes, timeout: float, fold: Fold = None, values: bytes = b""
    ) -> Gathered:
        work = functools.partial(self._all_gather, timeout)
        return self._ring.processes.call("a collective", work, (part, fold, values))

    def _all_gather(self, timeout: float, brought: list[tuple[bytes, Fold, bytes]]) -> Gathered:
        """If the values cannot be combined, the parts differ too, and all are told how."""
        ranks: dict[bytes, list[int]] = {}
        for rank, (part, _, _) in enumerate(brought):
            ranks.setdefault(part, []).append(rank)
        _, fold, values = brought[0]
        if fold and all((each[1], len(each[2])) == (fold, len(values)) for each in brought):
            arrays = (np.frombuffer(each[2], fold[1]) for each in brought)
            values = functools.reduce(_COMBINE[fold[0]], arrays).tobytes()
        parts, folded = self._ring.real.all_gather(pickle.dumps(ranks), timeout, fold, values)
        return [
            ([process_name(replica, rank) for replica in replicas for rank in senders], part)
            for replicas, packed in parts
            for part, senders in pickle.loads(packed).items()
        ], folded

    def _sizes(self, processes: list[Any]) -> dict[str, int]:
        parts, _ = self._ring.real.all_gather(b"%d" % len(processes), TIMEOUT)
        return {name: int(size) for names, size in parts for name in names}


def process_name(replica: str, rank: int) -> str:
    return f"{replica}.{rank}" if rank else replica
