"""The values of `model.step` at which the script wants the residuals to be zero."""

import logging

from ringsum.ring import Ring

logger = logging.getLogger("ringsum")


class Flushes:
    def __init__(self) -> None:
        self.period = 0
        self._steps: set[int] = set()

    def add(self, then: int, step: int) -> bool:
        if then == step + 1 and then not in self._steps:
            logger.warning("it is too late for a flush at step %d; ask two steps ahead", then)
        elif then > step:
            self._steps.add(then)
        return then > step and then in self._steps

    def request(self, ring: Ring, step: int) -> None:
        """Before the gradient of `step` is handed in. The ring agrees on a flush one step ahead."""
        then = step + 2
        if then in self._steps or (self.period and then % self.period == 0):
            ring.request_flush(ring.next_step + 1)
