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

    def request(self, ring: Ring, then: int | None) -> None:
        """Before a gradient is handed in, since the ring agrees on a flush one step ahead."""
        if then and (then in self._steps or (self.period and then % self.period == 0)):
            ring.request_flush(ring.next_step + 1)
