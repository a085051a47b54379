"""Makes a `Step` or an error of what a native call has left, and warns of what looks wrong."""

import logging
import time
from collections import Counter
from typing import Any

from ringsum import _core
from ringsum.core.errors import BadInput, Error, StaleGradient
from ringsum.core.rows import Rows
from ringsum.core.step import Report, Step
from ringsum.core.tensors import Tensors
from ringsum.core.unseen import Unseen

logger = logging.getLogger("ringsum")

_WASTED_BEFORE_WARNING = 10
_CANCELLING = 2.0
"""Independent gradients have as much energy as their sum. These have several times as much."""
_HIGH_ERROR = 1.5
"""The error of independent gradients stays below this, at the default width."""


class Outcomes:
    def __init__(self, name: str, tensors: Tensors, unseen: Unseen) -> None:
        self._unseen = unseen
        self._name, self._tensors = name, tensors
        self._measured: dict[str, list[float]] = {}
        self._times, self._worst_logged = Counter[str | None](), dict[str, float]()
        self._wasted_gradients = 0

    def make(self, raw: "_core.RawStep | _core.RawError", began: float) -> Step | Error:
        self._tensors.sums.is_awaited = False
        if not isinstance(raw, _core.RawError):
            return self._step(raw, began)
        if raw.culprit:
            return BadInput(raw.message, *raw.culprit)
        return StaleGradient(raw.message, raw.counted)

    def note_gradient(self, has_counted: bool) -> None:
        self._wasted_gradients = 0 if has_counted else self._wasted_gradients + 1
        if self._wasted_gradients == _WASTED_BEFORE_WARNING:
            logger.warning(
                "%s: its last %d gradients did not count, since it is behind. Apply the steps of "
                "ring.catch_up() before computing a gradient, or the ring will have to wait for it",
                self._name,
                self._wasted_gradients,
            )

    def _step(self, raw: "_core.RawStep", began: float) -> Step:
        names = self._tensors.names
        measured = {names[number]: figures for number, figures in raw.tensors}
        # A new dict, since earlier reports still look at the old one.
        self._measured = self._measured | measured
        report = Report(raw, self._measured, time.perf_counter() - began)
        if raw.summary and raw.gradient_energy:
            self._warn_of_cancelling(raw.model_step, report, raw.summary[0] / raw.gradient_energy)
        if report.outlier:
            self._warn_of_an_outlier(raw.model_step, *report.outlier)
        rows: dict[str, Any] = {names[number]: Rows(*arrays) for number, *arrays in raw.rows}
        absent = frozenset(names[number] for number in raw.absent).difference(rows)
        (sums := self._tensors.sums.deliver(set() if raw.flushed else absent)).update(rows)
        rest = tuple(raw.skipped), raw.flushed, raw.notes, absent, raw.is_owed
        return Step(raw.number - self._unseen.steps, raw.members, sums, report, *rest)

    def _warn_of_cancelling(self, step: int, report: Report, error_of_gradients: float) -> None:
        """`error_of_gradients` is the step's squared error over the members' total energy."""
        if report.error > max(_HIGH_ERROR, _CANCELLING * error_of_gradients) and self._is_due(None):
            logger.warning(
                "%s: in step %d the workers' gradients cancelled. The error was %.3g times their "
                "own energy, but %.3g times that of their sum (such steps so far: %d). Later steps "
                "make up for it. If most steps are like that, give these tensors more bits with "
                "tensor_bits=, or give each worker a fair sample of the data: %s",
                *(self._name, step, error_of_gradients, report.error, self._times[None]),
                ", ".join(tensor.tensor for tensor in report.worst),
            )

    def _warn_of_an_outlier(self, step: int, name: str, ratio: float) -> None:
        """Also whenever that worker is ten times further out."""
        if self._is_due(name) or ratio > 10 * self._worst_logged.get(name, 0.0):
            self._worst_logged[name] = max(ratio, self._worst_logged.get(name, 0.0))
            logger.warning(
                "%s: in step %d the gradient of %s was %.3g times the size of the others' "
                "(steps in which it stood out: %d). It was summed as it is. If that was no bad "
                "batch, check its data, its loss scale and its hardware",
                *(self._name, step, name, ratio, self._times[name]),
            )

    def _is_due(self, subject: str | None) -> bool:
        """Counts an event. The 1st, 10th, 100th... is logged."""
        self._times[subject] += 1
        return str(self._times[subject]).rstrip("0") == "1"
