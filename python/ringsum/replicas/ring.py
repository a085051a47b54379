"""What every process of a replica sees of the ring, which only the first one has.

A question is answered as of the last call that they made together. So all get the same answer, and
any may ask alone. The ring's own answers can be out of date too, and its callers allow for that.
The exception is `is_current`, on which a save may depend.
"""

import threading
import weakref
from collections.abc import Callable, Mapping
from types import SimpleNamespace
from typing import Any, TypeVar, cast

from ringsum.core.errors import BadInput
from ringsum.core.ring import Ring
from ringsum.core.step import Array, Step
from ringsum.replicas.processes import Processes
from ringsum.replicas.state import Shares

_FIXED = (
    "name",
    "bits",
    "tensor_bits",
    "shapes",
    "_rank",
    "_run",
    "_patience",
    "_min_workers",
    "_first_workers",
)
_CHANGING = (
    *("members", "behind", "is_sitting_out", "next_step", "joined_late"),
    *("bytes_sent", "write_offs", "schedule"),
)
_ANSWERS_KEPT = 4
T = TypeVar("T")


class SharedRing:
    """As much of a `Ring` as `DataParallel` and its scripts use."""

    name: str
    members: tuple[str, ...]
    behind: int

    def __init__(self, processes: Processes, shares: Shares, join: Callable[[], Ring]) -> None:
        self.processes, self._shares = processes, shares
        self.last_outcome: Step | BadInput | None = None
        self._core, self._is_closed = self, False
        self._real = cast(Ring, None)
        """On the first process."""
        self._place: tuple[int, int | None, str | None] = (0, None, None)
        self._rounds_known = 0
        self._were_current: dict[tuple[int, bool], bool] = {}
        self._judging = threading.Lock()
        # Its threads may outlive us, and the next model would then find this one's GradScaler.
        judge = weakref.WeakMethod(self._judge)
        processes.answer = lambda question: (alive := judge()) and alive(question)

        def start(_: object) -> dict[str, Any]:
            self._real = join()
            self._real._has_collectives = True  # Those of the shared ring.
            detach = weakref.WeakMethod(self._real._detach)
            processes.detach = lambda: (alive := detach()) and alive()
            return {key: getattr(self._real, key) for key in _FIXED}

        vars(self).update(self.call("the start", start))

    def call(self, what: str, work: Callable[[list[Any]], T], own: object = None) -> T:
        """As `Processes.call`, for what may move the ring, or copy the model."""

        def work_and_look(parts: list[Any]) -> tuple[T, dict[str, Any]]:
            return work(parts), self._look()

        try:
            result, seen = self.processes.call(what, work_and_look, own, self._shares)
        finally:
            self._shares.release()
        vars(self).update(seen)
        return result

    def is_current(self, round: int, is_alone: bool = False) -> bool:
        """Whether the ring knew of no later round, when any process first asked about this one.
        Questions that are `is_alone` are counted apart."""
        answer = self.processes.question((round, is_alone))
        return self._rounds_known <= round if answer is None else bool(answer)

    def _judge(self, question: tuple[int, bool]) -> bool:
        with self._judging:
            if question not in self._were_current:
                self._were_current = dict([*self._were_current.items()][-_ANSWERS_KEPT:])
                self._were_current[question] = self._real._core.rounds_known() <= question[0]
            return self._were_current[question]

    def request_flush(self, step: int | None = None) -> None:
        if self._real is not None:
            self._real.request_flush(step)

    def residuals(self) -> dict[str, Array]:
        return self.call("residuals()", lambda _: self._real.residuals())

    def state_dict(self) -> dict[str, Any]:
        return self.processes.from_first("ringsum_state", lambda: self._real.state_dict())

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self.processes.call("loading ringsum_state", lambda _: self._real.load_state_dict(state))

    def leave(self, timeout: float = 60.0) -> bool:
        return self.call("leave()", lambda _: self._real.leave(timeout))

    def close(self) -> None:
        self._end(Ring.close)

    def go_alone(self) -> None:
        """At exit, the first process waits for the job's end without the others."""
        self.call = lambda _, work, own=None: work([own])  # type: ignore[method-assign,assignment]

    def _detach(self) -> None:
        self._end(Ring._detach)

    def _note_checkpoint(self, is_loaded: bool = False) -> None:
        if self._real is not None:
            self._real._note_checkpoint(is_loaded)

    def _begin_draft(self) -> None:
        if self._real is not None:
            self._real._begin_draft()

    def _end_draft(self, is_whole: bool) -> None:
        if self._real is not None:
            self._real._end_draft(is_whole)

    def _reload(self) -> None:
        self.call("a copy of the model", lambda _: self._real._reload())

    # The rest stands for `Ring._core`, as collectives use it.

    def collective_place(self) -> tuple[int, int | None, str | None]:
        return self._place

    def rounds_known(self) -> int:
        return self._rounds_known

    def gather(self, *args: Any) -> Any:
        return self.call("a collective", lambda _: self._real._core.gather(*args))

    def fetch_set_up_log(self) -> Any:
        return self.call("a collective", lambda _: self._real._core.fetch_set_up_log())

    def publish_set_up_log(self, log: bytes) -> None:
        if self._real is not None:
            self._real._core.publish_set_up_log(log)

    def _look(self) -> dict[str, Any]:
        real = self._real
        seen = {key: getattr(real, key) for key in _CHANGING}
        seen |= {
            "_place": real._core.collective_place(),
            "_rounds_known": real._core.rounds_known(),
        }
        # It is known by its identity, so it must be sent only once.
        if (outcome := real.last_outcome) is self.last_outcome:
            return seen
        if isinstance(outcome, Step):
            raw = outcome.report._raw  # It is native, and cannot be pickled.
            fields = {key: getattr(raw, key) for key in dir(raw) if key[0] != "_"}
            outcome.report._raw = cast(Any, SimpleNamespace(**fields))
        return seen | {"last_outcome": outcome}

    def _end(self, end: Callable[[Ring], None]) -> None:
        self._is_closed = True
        self.processes.close()
        if self._real is not None:
            end(self._real)
