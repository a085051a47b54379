"""Rounds with no gradient that a ring in lockstep makes between its caller's steps.

Under `ringsum.torch`, a flush is an owed round after a step, and is not that step itself. The
caller is never given these rounds, and its steps are numbered without them.
"""

from ringsum import _core
from ringsum.core.handle import Handle


class Unseen:
    def __init__(self, handle: Handle) -> None:
        self._handle = handle
        self.steps = 0
        """How many there have been, but for refusals."""
        self._flushes: set[int] = set()
        """The caller's steps that an owed round is to follow. Each has its number in the ring only
        once it begins, which in lockstep every step does on every worker."""

    def flush_after(self, step: int) -> None:
        self._flushes.add(step)

    def is_flush_due(self, step: int) -> bool:
        self._flushes = {each for each in self._flushes if each >= step}
        return step in self._flushes

    def make(self, *, keeps_owed: bool = False) -> None:
        """One round, and then any owed round that has been agreed. No signal can part them.

        An ordinary round shares the owed sum out, which rounds it. With `keeps_owed` that round is
        refused, so the sum keeps its bits.
        """
        _core.uninterrupted(lambda: self._make(keeps_owed))

    def _make(self, keeps_owed: bool) -> None:
        with self._handle.call():
            core = self._handle.core
            first, model_step = core.next_step(), core.model_step()
            core.number(model_step, "saving")
            while True:
                core.begin()
                if keeps_owed and not core.is_owed_round_next():
                    core.refuse("(owed)", "is kept for the next compressed step")
                core.finish()
                core.unclaimed = None
                if not core.is_owed_round_next():
                    break
            self.steps += core.next_step() - first
            core.number(model_step, "training")
