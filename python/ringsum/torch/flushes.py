"""The values of `model.step` at which the script wants a checkpoint to be exact."""

from ringsum.core.ring import Ring


class Flushes:
    def __init__(self) -> None:
        # `flush_every` gains exact checkpoints: a resume from any other loses about one step's
        # gradient. Off since a flush travels as float32, which took 9.7 to 10.1 s for 12e6 values
        # at 256 workers and 100 Mbit/s. Set it to the period of the script's checkpoints. See
        # journal/the-owed-sum.md.
        self.period = 0
        self._steps: set[int] = set()

    def add(self, then: int, step: int) -> bool:
        if then > step:
            self._steps.add(then)
        return then > step

    def before_pass(self, ring: Ring, step: int) -> None:
        """Any pass may be the last of its `step`, so an owed round follows each of a due one's."""
        is_due = step in self._steps or (self.period and step % self.period == 0)
        if is_due and min(ring.tensor_bits.values()) < 32:  # Any other job is always exact.
            ring.request_owed_round()
