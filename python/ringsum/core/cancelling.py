"""Warns when workers' gradients cancel, so that compression's error outweighs their sum."""

import logging

from ringsum.core.step import Report

logger = logging.getLogger("ringsum")

# Independent gradients have as much energy as their sum. These have several times as much.
_CANCELLING = 2.0
# The error of independent gradients stays below this, at the default width.
_HIGH_ERROR = 1.5
# The 1st, 10th, 100th... such step is logged.
_REPEAT_FACTOR = 10


class CancellingWatch:
    def __init__(self, worker: str) -> None:
        self._worker = worker
        self._times, self._next_logged = 0, 1

    def note(self, step: int, report: Report, error_of_gradients: float) -> None:
        """`error_of_gradients` is the step's squared error over the members' total energy."""
        if not report.error > max(_HIGH_ERROR, _CANCELLING * error_of_gradients):
            return
        self._times += 1
        if self._times == self._next_logged:
            self._next_logged *= _REPEAT_FACTOR
            logger.warning(
                "%s: in step %d the workers' gradients cancelled. The error was %.3g times their "
                "own energy, but %.3g times that of their sum (such steps so far: %d). Later steps "
                "make up for it. If most steps are like that, give these tensors more bits with "
                "tensor_bits=, or give each worker a fair sample of the data: %s",
                *(self._worker, step, error_of_gradients, report.error, self._times),
                ", ".join(tensor.tensor for tensor in report.worst),
            )
