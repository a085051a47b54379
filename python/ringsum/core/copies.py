"""When a worker needs a copy of the job's state because its own script has set that state.

There are two rules. A copy must reach its first gradient changed by nothing but steps. And steps
are replayed only on a state that is known to be of the step before them.
"""

import logging

from ringsum.core.errors import Error, StaleGradient
from ringsum.core.handle import Handle
from ringsum.core.state import Access
from ringsum.core.sums import Sums

logger = logging.getLogger("ringsum")

_OVERRIDES = "the job is running, so it overrides the script's state"
_LATE_FOR_A_LOAD = "it was late for a load, so it takes the job's state"


class CopyGuard:
    """Fetches a copy again if the script writes over it, as a restart that loads a file does."""

    def __init__(self, handle: Handle, state: Access | None) -> None:
        self._handle, self._state = handle, state
        self._copied_at = handle.core.copied_at()
        self.has_new_copy = self._copied_at is not None or handle.core.has_copy()
        """It has begun no gradient since."""
        self._is_in_set_up = self.has_new_copy
        self._digest: int | None = None
        """Of a new copy, for as long as the script has no step to apply to it."""
        self._is_gradient_stale = self._has_said_stale = False
        self._remember()

    @property
    def is_watching(self) -> bool:
        return self._digest is not None

    def watch(self, *, has_new_copy: bool = False) -> None:
        """A call returns with no step, so the state should stay as it is until the next."""
        copied_at = self._handle.core.copied_at()
        self.has_new_copy |= has_new_copy or copied_at != self._copied_at
        self._copied_at = copied_at
        self._remember()

    def look_away(self) -> None:
        """The script is to apply steps, and then compute its gradient afresh."""
        self._is_in_set_up, self._is_gradient_stale, self._digest = False, False, None

    def trust(self) -> None:
        self.look_away()
        self.has_new_copy = self._has_said_stale = False

    def undo_change(self) -> None:
        if self._has_changed():
            self._fetch()

    def undo_load(self) -> None:
        """The script is resuming, and writes its old weights either before this or after."""
        self.has_new_copy = self._is_in_set_up = True
        self.undo_change()
        self._is_in_set_up = True

    def check_gradient(self) -> None:
        """Raises if the gradient that is about to begin is not of the job's state."""
        name = self._handle.name
        if self._has_changed():
            if self._has_said_stale:
                raise Error(
                    f"{name} has been given a copy of the job's state, and its script keeps "
                    "changing that above allreduce() or begin(), so the copy may or may not have "
                    "this step's change. Move that change to where a step is applied"
                )
            self._is_gradient_stale = True
            self._fetch()
        if self._is_gradient_stale:
            stale = StaleGradient(
                f"{name} has joined a running job, and its script has since changed the state. "
                "It has the job's again, so compute the gradient afresh. Load weights before "
                "join() or before load_state_dict(), or call catch_up() after them"
            )
            self._is_gradient_stale, self._has_said_stale = False, True
            try:
                raise stale
            finally:
                del stale
        self.trust()

    def _has_changed(self) -> bool:
        """A state that gives other bytes each time counts as changed by a set-up, and only then."""
        if self._state is None:
            return False
        if self._digest is None:
            return self._is_in_set_up
        digest = self._state.digest()
        return digest != self._digest and (self._is_in_set_up or digest == self._state.digest())

    def _fetch(self) -> None:
        logger.warning("%s: %s", self._handle.name, _OVERRIDES)
        self._handle.core.reload()
        self._remember()
        self._is_in_set_up = False

    def _remember(self) -> None:
        self._digest = self._state.digest() if self._state and self.has_new_copy else None


class ReplayGuard:
    """Takes a copy in place of a replay, if the step after the script set its state is missed.

    Such a script may have loaded what the others have saved since, and would apply steps twice.
    """

    def __init__(self, handle: Handle, sums: Sums, is_unproven: bool) -> None:
        self._handle, self._sums = handle, sums
        self._doubt = _OVERRIDES if is_unproven else None
        """The line for the log, while it is unknown which step the state is of."""
        self.voids_gradient = False
        """A copy is due or has come, and the caller has yet to be given an outcome since."""
        self._copied_at = handle.core.copied_at()

    def note_load(self, *, is_unproven: bool) -> None:
        self._copied_at = self._handle.core.copied_at()
        self._doubt = _LATE_FOR_A_LOAD if is_unproven else None

    def read_missed(self) -> bool:
        """Leaves any next missed outcome unclaimed. False if a copy has come in place of it."""
        try:
            if self._handle.core.unclaimed is None:
                self._sums.put_back()
                if self._doubt:  # Only a step that has been read is known to be missed.
                    self._sums.set_aside()
                self._handle.core.next_missed()
            return not self.takes_a_copy()
        finally:
            if self._handle.unclaimed_step is None:
                self._sums.put_back()

    def takes_a_copy(self, *, has_abstained: bool = False) -> bool:
        """Whether the unclaimed step has been dropped for a copy."""
        if not self._doubt or (step := self._handle.unclaimed_step) is None:
            return False
        name, core = self._handle.name, self._handle.core
        is_idle = has_abstained and name in step.skipped and not core.behind()
        is_copy = core.copied_at() != self._copied_at
        is_missed = not (is_copy or is_idle or name in step.members or not step.members)
        if is_missed:
            logger.warning("%s: %s", name, self._doubt)
            # No call may come between these, or an interrupt would lose the step and fetch no copy.
            core.unclaimed, self._sums.is_dropped, self.voids_gradient = None, True, True
            core.reload()
        elif not (step.members or is_copy) and core.behind():
            return False  # An empty step shows nothing, and the state may be of one that follows.
        self._doubt = None
        return is_missed
