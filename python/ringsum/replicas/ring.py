"""What every process of a replica sees of the ring, which only the first one has.

A question is answered as of the last call that they made together, so any process may ask alone.
"""

import math
from collections.abc import Callable, Iterable
from functools import cached_property
from types import SimpleNamespace
from typing import Any, TypeVar, cast

from ringsum.core.errors import BadInput
from ringsum.core.ring import Ring
from ringsum.core.step import Report, Step
from ringsum.replicas.processes import Processes
from ringsum.replicas.room import Room
from ringsum.replicas.state import Shares

T = TypeVar("T")


def together(method: str, what: str) -> Any:
    """A method of the ring that all the processes call, and the first runs."""
    return lambda ring, *a, **k: ring.call(what, lambda _: getattr(ring.real, method)(*a, **k))


def by_the_first(method: str) -> Any:
    """A method of the ring that does nothing in the other processes."""
    return lambda ring, *a, **k: ring.real and getattr(ring.real, method)(*a, **k)


class RingView:
    """All processes make the same calls, in one order. In any, a copy may be given or taken."""

    FIXED: tuple[str, ...] = ("name", "bits", "tensor_bits", "shapes", "run_id")
    CHANGING: tuple[str, ...] = ("next_step", "bytes_sent", "is_owed_round_next")
    name: str
    shapes: dict[str, tuple[int, ...]]
    is_owed_round_next: bool

    def __init__(
        self, processes: Processes, shares: Shares | None, join: Callable[[], Ring]
    ) -> None:
        self.processes, self._shares = processes, shares
        self.real = cast(Ring, None)
        """On the first process."""

        def start(_: object) -> dict[str, Any]:
            self.real = join()
            return {key: getattr(self.real, key) for key in self.FIXED}

        vars(self).update(self.serve("the start", start))

    def serve(self, what: str, work: Callable[[list[Any]], T], own: object = None) -> T:
        """As `Processes.call`, for work on the ring."""

        def lead(parts: list[Any]) -> tuple[T, dict[str, Any]]:
            return work(parts), {key: getattr(self.real, key) for key in self.CHANGING}

        try:
            result, seen = self.processes.call(what, lead, own, self._shares)
        finally:
            if self._shares:
                self._shares.release()
        vars(self).update(seen)
        return result

    call = serve
    request_owed_round = by_the_first("request_owed_round")
    note_save, is_replaced = by_the_first("note_save"), by_the_first("is_replaced")
    load_state_dict = together("load_state_dict", "loading ringsum_state")

    def leave(self, timeout: float = 60.0, **how: float) -> bool:
        return self.serve("leave()", lambda _: self.real.leave(timeout, **how))


class LockstepRing(RingView):
    """As much of a `Ring` as `DataParallel` and its scripts use."""

    FIXED = (*RingView.FIXED, "members", "members_by_rank")
    CHANGING = (*RingView.CHANGING, "model_step", "write_offs", "schedule", "is_plain_step_next")
    lockstep, behind, is_sitting_out, joined_late = True, 0, False, False
    members_by_rank: tuple[str, ...]
    last_outcome: Step | BadInput | None = None

    def call(self, what: str, work: Callable[[list[Any]], T], own: object = None) -> T:
        """For what moves the ring. An owed sum is large, so it goes through shared memory."""

        def lead(parts: list[Any]) -> tuple[T, dict[str, Any], Step | BadInput | None]:
            result, state, outcome = work(parts), self.real.state_dict(), self.real.last_outcome
            is_new = outcome is not self.last_outcome  # It is known by its identity.
            if is_new and isinstance(outcome, Step):
                make_portable(outcome.report)
            state |= {"owed": room.put(state["owed"])} if "owed" in state else {}
            return result, state, outcome if is_new else None

        room = self._room
        result, state, outcome = self.serve(what, lead, own)
        self._state = state | ({"owed": room.get(state["owed"])} if "owed" in state else {})
        self.last_outcome = outcome or self.last_outcome
        return result

    @cached_property
    def _room(self) -> Room:
        return Room(self.processes, 4 * sum(map(math.prod, self.shapes.values())))

    announce_save = by_the_first("announce_save")
    request_flush = by_the_first("request_flush")
    request_plain_step = by_the_first("request_plain_step")
    make_next_step_plain = together("make_next_step_plain", "a plain step")
    residuals = together("residuals", "residuals()")
    _checkpoint_lens = together("_checkpoint_lens", "loading ringsum_state")

    def make_owed_round(self, *, asks: bool = False) -> bool:
        is_due = asks or self.is_owed_round_next
        return is_due and self.call("a flush", lambda _: self.real.make_owed_round(asks=asks))

    def set_model_step(self, step: int) -> None:
        self.model_step = step
        if self.real is not None:
            self.real.set_model_step(step)

    def discard(self, step: Step | int, tensors: Iterable[str] | None = None) -> None:
        names = [*(self.shapes if tensors is None else tensors)]
        if self.real is not None:
            self.real.discard(step, names)
        if owed := self._state.get("owed"):
            self._state["owed"] = {name: each for name, each in owed.items() if name not in names}

    def state_dict(self) -> dict[str, Any]:
        return dict(self._state)

    def close(self) -> None:
        self.processes.close()
        if self.real is not None:
            self.real.close()


def make_portable(report: Report) -> None:
    """Its figures are native, and cannot be pickled."""
    fields = {key: getattr(report._raw, key) for key in dir(report._raw) if key[0] != "_"}
    report._raw = cast(Any, SimpleNamespace(**fields))
