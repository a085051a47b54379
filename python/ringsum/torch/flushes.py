"""The values of `model.step` at which the script wants the residuals to be zero."""

from ringsum.ring import Ring


class Flushes:
    def __init__(self) -> None:
        self.period = 0
        self.steps: set[int] = set()

    def request(self, ring: Ring, step: int) -> None:
        """Before the gradient of `step` is handed in. The ring agrees on a flush one step ahead."""
        then = step + 2
        if then in self.steps or (self.period and then % self.period == 0):
            ring.request_flush(ring.next_step + 1)
