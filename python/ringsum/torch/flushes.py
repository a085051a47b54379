"""The values of `model.step` at which the script wants the residuals to be zero."""

import logging

from ringsum.core.ring import Ring

logger = logging.getLogger("ringsum")


class Flushes:
    def __init__(self) -> None:
        # `flush_every` gains exact checkpoints: a resume from any other loses about one step's
        # gradient. Off since a flush travels as float32, which took 9.7 to 10.1 s for 12e6 values
        # at 256 workers and 100 Mbit/s. Set it to the period of the script's checkpoints. See
        # journal/flushes-and-absent-gradients.md.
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
