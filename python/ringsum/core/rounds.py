"""Takes a worker through its rounds, and gives its caller each outcome exactly once.

A signal handler may raise at the start of any function, and after any call. So an outcome stays in
`core.unclaimed` until the caller is sure to get it, and a call that is made again finds it there.
"""

import copy
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import TypeVar

from ringsum import _core
from ringsum.core.comparison import report_a_gradient
from ringsum.core.copies import CopyGuard, ReplayGuard
from ringsum.core.errors import BadInput, Error, OutcomeUnknown, StepAborted
from ringsum.core.handle import Handle
from ringsum.core.outcomes import Outcomes
from ringsum.core.reporting import Pulse
from ringsum.core.state import Access
from ringsum.core.step import Array, Step
from ringsum.core.tensors import Tensors
from ringsum.core.unseen import Unseen

T = TypeVar("T")


class Rounds:
    def __init__(self, handle: Handle, tensors: Tensors, state: Access | None) -> None:
        self.handle, self.tensors = handle, tensors
        self.copies = CopyGuard(handle, state)
        is_own_state = state is not None and not self.copies.has_new_copy
        self.replays = ReplayGuard(handle, tensors.sums, is_unproven=is_own_state)
        self.last_outcome: Step | BadInput | None = None
        self.joined_late = handle.core.rounds_seen() > 0
        self.may_be_resuming = True
        """The script has neither loaded a checkpoint nor begun a step."""
        self.unseen = Unseen(handle)
        self._outcomes = Outcomes(handle.name, tensors, self.unseen)
        self._has_summed = False
        self.pulse = Pulse()

    @property
    def takes_gradient(self) -> bool:
        """Not if an interrupted call has left an outcome, or a copy that its gradient predates."""
        return self.handle.core.unclaimed is None and not self.replays.voids_gradient

    def allreduce(self, arrays: Sequence[Array], note: bytes | None, began: float) -> Step:
        with self.handle.call():
            if self.takes_gradient:
                self._before_gradient()
                self._await(partial(self.handle.core.allreduce, arrays, note))
            self._after_gradient(has_abstained=False)
        return self._hand_over(self._outcome(began, has_gradient=True))

    def begin(self) -> None:
        """The caller holds `handle.call()`."""
        if self.handle.core.unclaimed is None:
            self._before_gradient()
            self.handle.core.begin()

    def finish(
        self, pending: object, submit: Callable[[], None], *, is_empty: bool, abstains: bool
    ) -> Step:
        began = time.perf_counter()
        with self.handle.call(pending):
            if self.takes_gradient:
                self._await(submit)
            self._after_gradient(has_abstained=is_empty)
        return self._hand_over(self._outcome(began, has_gradient=not abstains))

    def catch_up(self, refusals: bool) -> Iterator[Step | BadInput]:
        while True:
            try:
                began = time.perf_counter()
                with self.handle.call():
                    if self._is_stale:
                        self.handle.core.unclaimed = None  # No gradient is waiting to be told so.
                    if self.handle.core.unclaimed is None:
                        self.copies.undo_change()
                    self.copies.look_away()
                    if not self._await(self.replays.read_missed):
                        continue
                    if self.handle.core.unclaimed is None:
                        self.replays.voids_gradient = False
                        self.copies.watch()
                        return
                outcome: Step | BadInput = self._hand_over(self._outcome(began))
            except BadInput as refusal:
                if not refusals:
                    raise
                outcome = refusal
            yield outcome

    def check_nothing_unclaimed(self) -> None:
        if self.handle.core.unclaimed is not None:
            raise OutcomeUnknown(
                "a step has ended that this worker's model has not seen; apply the steps of "
                "catch_up() first, or make the interrupted call again"
            )

    @property
    def _is_stale(self) -> bool:
        """A call has loaded a copy, and has no step."""
        raw = self.handle.core.unclaimed
        return isinstance(raw, _core.RawError) and raw.culprit is None

    def _await(self, call: Callable[[], T]) -> T:
        """Agents restart a ring that is stuck. One that is sending a newcomer the model is not."""
        began = time.monotonic()
        self.pulse.note_a_call()
        try:
            return call()
        except (StepAborted, OutcomeUnknown):
            quiet = self.handle.core.seconds_since_transfer()
            self.pulse.has_waited_in_vain = quiet > time.monotonic() - began
            raise

    def _before_gradient(self) -> None:
        self.may_be_resuming = False
        self.copies.check_gradient()
        self.tensors.sums.begin()

    def _after_gradient(self, *, has_abstained: bool) -> None:
        self.replays.takes_a_copy(has_abstained=has_abstained)
        if self.handle.core.unclaimed is None:
            # The call needs a step, and its gradient must not count.
            self.tensors.sums.begin()
            self.handle.core.begin()
            self.handle.core.finish()
        if self._is_stale:
            self.copies.watch(has_new_copy=True)

    def _outcome(self, began: float, *, has_gradient: bool = False) -> Step | Error:
        raw = self.handle.core.unclaimed
        assert raw is not None
        outcome = self._outcomes.make(raw, began)
        self.pulse.note_a_step()
        if not self._has_summed and isinstance(outcome, Step) and outcome.members:
            self._has_summed = True
            report_a_gradient()
        if has_gradient and isinstance(outcome, Step):
            has_counted = self.handle.name in outcome.members
            self.joined_late &= not has_counted
            self._outcomes.note_gradient(has_counted)
        return outcome

    def _hand_over(self, outcome: Step | Error) -> Step:
        """Between claiming the outcome and the caller's own code, nothing may make a call."""
        handle, self.replays.voids_gradient = self.handle, False
        if isinstance(outcome, Step):
            handle.core.unclaimed, handle.pending, self.last_outcome = None, None, outcome
            return outcome
        last = self.last_outcome
        if isinstance(outcome, BadInput):
            last = copy.copy(outcome)  # Its traceback would keep the caller's gradients alive.
        handle.core.unclaimed, handle.pending, self.last_outcome = None, None, last
        try:
            raise outcome
        finally:
            del outcome
