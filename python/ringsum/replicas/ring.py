"""What every process of a replica sees of the ring, which only the first one has.

A question is answered as of the last call that they made together, so any process may ask alone.
"""

from collections.abc import Callable, Iterable, Mapping
from types import SimpleNamespace
from typing import Any, TypeVar, cast

from ringsum.core.errors import BadInput
from ringsum.core.ring import Ring
from ringsum.core.step import Array, Report, Step
from ringsum.replicas.owed import SharedOwed, outline
from ringsum.replicas.processes import Processes

_FIXED = ("name", "bits", "tensor_bits", "shapes", "members", "members_by_rank", "run_id")
_CHANGING = (
    "next_step",
    "model_step",
    "bytes_sent",
    "write_offs",
    "schedule",
    "is_owed_round_next",
    "is_plain_step_next",
)
T = TypeVar("T")


class SharedRing:
    """As much of a `Ring` as `DataParallel` and its scripts use."""

    lockstep, behind, is_sitting_out, joined_late = True, 0, False, False
    name: str
    is_owed_round_next: bool
    is_plain_step_next: bool
    shapes: dict[str, tuple[int, ...]]
    members: tuple[str, ...]
    members_by_rank: tuple[str, ...]

    def __init__(self, processes: Processes, state: object, join: Callable[[], Ring]) -> None:
        """While the first process joins, each of the others serves its `state`."""
        self.processes = processes
        self.last_outcome: Step | BadInput | None = None
        self.real = cast(Ring, None)
        """On the first process."""
        self._state: dict[str, Any] = {}
        self._owed = SharedOwed(processes)

        def start(_: object) -> dict[str, Any]:
            self.real = join()
            return {key: getattr(self.real, key) for key in _FIXED} | self._look()

        vars(self).update(processes.call("the start", start, servant=state))

    def call(self, what: str, work: Callable[[list[Any]], T], own: object = None) -> T:
        """As `Processes.call`, for what moves the ring."""
        result, seen = self.processes.call(what, lambda parts: (work(parts), self._look()), own)
        vars(self).update(seen)
        self._state = self._owed.fill(self._state, lambda: self.real.state_dict())
        return result

    def request_flush(self, step: int | None = None) -> None:
        if self.real is not None:
            self.real.request_flush(step)

    def request_owed_round(self) -> None:
        if self.real is not None:
            self.real.request_owed_round()

    def make_owed_round(self, *, asks: bool = False) -> bool:
        is_due = asks or self.is_owed_round_next
        return is_due and self.call("a flush", lambda _: self.real.make_owed_round(asks=asks))

    def request_plain_step(self) -> None:
        if self.real is not None:
            self.real.request_plain_step()

    def make_next_step_plain(self) -> None:
        self.call("a plain step", lambda _: self.real.make_next_step_plain())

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

    def residuals(self) -> dict[str, Array]:
        return self.call("residuals()", lambda _: self.real.residuals())

    def state_dict(self) -> dict[str, Any]:
        return dict(self._state)

    def _checkpoint_lens(self) -> list[int]:
        return self.call("loading ringsum_state", lambda _: self.real._checkpoint_lens())

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self.call("loading ringsum_state", lambda _: self.real.load_state_dict(state))

    def leave(self, timeout: float = 60.0) -> bool:
        return self.processes.call("leave()", lambda _: self.real.leave(timeout))

    def close(self) -> None:
        self.processes.close()
        if self.real is not None:
            self.real.close()

    def _look(self) -> dict[str, Any]:
        seen = {key: getattr(self.real, key) for key in _CHANGING}
        seen["_state"] = outline(self.real.state_dict())
        # It is known by its identity, so it must be sent only once.
        if (outcome := self.real.last_outcome) is self.last_outcome:
            return seen
        if isinstance(outcome, Step):
            make_portable(outcome.report)
        return seen | {"last_outcome": outcome}


def make_portable(report: Report) -> None:
    """Its figures are native, and cannot be pickled."""
    fields = {key: getattr(report._raw, key) for key in dir(report._raw) if key[0] != "_"}
    report._raw = cast(Any, SimpleNamespace(**fields))
