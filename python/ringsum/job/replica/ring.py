"""What every process of a replica sees of the ring, which only the first one has."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np
import torch
import torch.distributed as dist

from ringsum.checkpoints import Shard
from ringsum.core.buffers import Buffer, Bytes, Concatenation
from ringsum.core.ring import Purpose, Ring
from ringsum.core.state import SharedState
from ringsum.core.step import Step
from ringsum.replicas.owed import SharedOwed, outline
from ringsum.replicas.processes import Processes
from ringsum.replicas.state import Shares

_FIXED = "name", "bits", "tensor_bits", "fewest_workers", "run_id", "waits_for_all"
_CHANGING = "next_step", "bytes_sent", "behind", "is_owed_round_next", "is_inheriting"
_PIECE_BYTES = 16 << 20
T = TypeVar("T")


class ReplicaRing:
    """As much of a `Ring` as a job uses. All processes make the same calls, in the same order."""

    def __init__(
        self,
        processes: Processes,
        state: SharedState,
        join: Callable[[SharedState], Ring],
        *,
        is_sharded: bool,
    ) -> None:
        self._processes = processes
        self.real: Any = None
        self._owed = SharedOwed(processes)
        _start_alike(processes, state)
        self._shares = Shares(processes, _Own(state), 0 if is_sharded else None)

        def start(_: object) -> dict[str, Any]:
            self.real = ring = join(self._shares)
            processes.is_left_behind = lambda: bool(ring.behind) or ring.name not in ring.members
            return {key: getattr(self.real, key) for key in _FIXED}

        vars(self).update(self.call("the start", start))

    def call(self, what: str, work: Callable[[list[Any]], T], own: object = None) -> T:
        """As `Processes.call`. In any call of the first's ring, a copy may be given or taken."""

        def lead(parts: list[Any]) -> tuple[T, dict[str, int]]:
            return work(parts), {key: getattr(self.real, key) for key in _CHANGING}

        try:
            result, seen = self._processes.call(what, lead, own, self._shares)
        finally:
            self._shares.release()
        vars(self).update(seen)
        return result

    def state_dict(self) -> dict[str, Any]:
        state = self.call("the ring's state", lambda _: outline(self.real.state_dict()))
        return self._owed.fill(state, lambda: self.real.state_dict())

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self.call("a load", lambda _: self.real.load_state_dict(state))

    def discard(self, step: Step) -> None:
        self.call("job.discard()", lambda _: self.real.discard(step))

    def take_copy(self) -> None:
        self.call("a copy", lambda _: self.real.take_copy())

    def leave(self, timeout: float, *, stay: float) -> None:
        self.call("leaving", lambda _: self.real.leave(timeout, stay=stay))

    def request_owed_round(self) -> None:
        if self.real:
            self.real.request_owed_round()

    def set_model_step(self, step: int, purpose: Purpose) -> None:
        if self.real:
            self.real.set_model_step(step, purpose)

    def note_times(self, **seconds: float) -> None:
        if self.real:
            self.real.note_times(**seconds)

    def note_save(self, name: str, seconds: float) -> None:
        if self.real:
            self.real.note_save(name, seconds)

    def cancel(self) -> None:
        if self.real:
            self.real.cancel()

    def is_in_a_live_ring(self) -> bool:
        """The other processes say yes, since the first looks out for them."""
        return not self.real or self.real.is_in_a_live_ring()

    def is_replaced(self) -> Any:
        return self.real.is_replaced()

    def __enter__(self) -> None:
        pass

    def __exit__(self, *error: object) -> None:
        if self.real:
            self.real.__exit__(*error)


class _Own:
    """A state with only this process's part of each sharded tensor."""

    def __init__(self, state: SharedState) -> None:
        self._state, self.loaded = state, state.loaded

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        header, buffers = self._state.describe()
        return header, _own(buffers)

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        return _own(self._state.prepare(header))


def _own(buffers: Sequence[Buffer]) -> list[Buffer]:
    return [each.own if isinstance(each, Shard) else each for each in buffers]


def _start_alike(processes: Processes, state: SharedState) -> None:
    """All take the first one's state, as under DDP, but keep their shards."""
    header, ours = state.describe()
    header = processes.call("the first state", lambda _: header)
    rooms = state.prepare(header) if processes.rank else ours
    processes.gather("room for the first state", None)  # A refusal reaches no one in a broadcast.
    whole, shards = _apart(rooms)
    for start, piece in _pieces(whole):
        dist.broadcast(torch.from_numpy(piece), 0, processes.group)
        if processes.rank:
            whole.write(start, piece)
    if processes.rank:
        # Most are in place, but one that the state has under two names is given new memory.
        for start, piece in _pieces(_apart(ours)[1]):
            shards.write(start, piece)
        state.loaded()


def _apart(buffers: Sequence[Buffer]) -> tuple[Concatenation, Concatenation]:
    whole = [each for each in buffers if not isinstance(each, Shard)]
    return Concatenation(whole), Concatenation([x.own for x in buffers if isinstance(x, Shard)])


def _pieces(buffers: Concatenation) -> Iterator[tuple[int, Bytes]]:
    for start in range(0, buffers.nbytes, _PIECE_BYTES):
        yield start, np.concatenate(buffers.read(start, min(start + _PIECE_BYTES, buffers.nbytes)))
