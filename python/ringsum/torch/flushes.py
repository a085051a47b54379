"""The values of `model.step` at which the script wants the residuals to be zero."""

import logging
import zlib
from collections.abc import Callable

import numpy as np

from ringsum.core.ring import Ring
from ringsum.core.step import Array, Step
from ringsum.torch.progress import Progress

logger = logging.getLogger("ringsum")

_RIDING = "(held)"
"""A value of every step, which has no other use."""
_MARKS = 4096


class Flushes:
    def __init__(self) -> None:
        # `flush_every` gains exact checkpoints: a resume from any other loses about one step's
        # gradient. Off since a flush travels as float32, which took 9.7 to 10.1 s for 12e6 values
        # at 256 workers and 100 Mbit/s. Set it to the period of the script's checkpoints. See
        # journal/flushes-and-absent-gradients.md.
        self.period = 0
        self._steps: set[int] = set()
        self._mean_mark: float | None = None
        """Over the workers, in the last step."""
        self._asked = -1
        """The last of the ring's steps that has been asked to flush."""

    def add(self, then: int, step: int) -> bool:
        if then == step + 1 and then not in self._steps:
            logger.warning("it is too late for a flush at step %d; ask two steps ahead", then)
        elif then > step:
            self._steps.add(then)
        return then > step and then in self._steps

    def request(self, ring: Ring, then: int | None) -> None:
        """Before a gradient is handed in. The step will be `then` once the next has been too."""
        if then and self._is_due(then):
            self._ask(ring)

    def before_pass(
        self, ring: Ring, progress: Progress, make_empty_step: Callable[[], None]
    ) -> None:
        """Any pass may be its turn's last, so all of a due turn's flush.

        The ring agrees on a flush one step ahead. If no pass has done that, an empty step does.
        Nothing is inferred from earlier turns, so a resumed run flushes the same passes.
        """
        is_first = not progress.passes
        then = progress.step + is_first
        if self.is_due_on_all(then) and self._asked < ring.next_step:
            self._ask(ring)
            make_empty_step()
        # A worker that asks alone can make no empty step, so it asks in every pass that may matter.
        if is_alone := self._mean_mark not in (None, self._mark()):
            self.request(ring, then)
        if is_first or is_alone:
            self.request(ring, then + 1)

    def is_due_on_all(self, step: int) -> bool:
        return self._is_due(step) and self._mean_mark == self._mark()

    def is_asked(self, ring: Ring) -> bool:
        """Of its next step. A request outlives a step that was refused."""
        return self._asked == ring.next_step and self._mean_mark == self._mark()

    def metadata(self) -> dict[str, Array]:
        return {_RIDING: np.array([mark], np.float32)} if (mark := self._mark()) else {}

    def note_step(self, step: Step) -> None:
        self._mean_mark = float(step.sums[_RIDING][0]) / len(step.members)

    def _mark(self) -> int:
        """Stands for all that this worker has asked for."""
        if not (self.period or self._steps):
            return 0
        return 1 + zlib.crc32(repr((self.period, sorted(self._steps))).encode()) % _MARKS

    def _ask(self, ring: Ring) -> None:
        self._asked = ring.next_step + 1
        ring.request_flush(self._asked)

    def _is_due(self, step: int) -> bool:
        return step in self._steps or bool(self.period and step % self.period == 0)
