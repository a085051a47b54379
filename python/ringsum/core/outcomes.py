"""Makes a `Step` or an error of what a native call has left, and warns of what looks wrong."""

import logging
import time
from typing import Any

from ringsum import _core
from ringsum.core.cancelling import CancellingWatch
from ringsum.core.errors import BadInput, Error, StaleGradient
from ringsum.core.outliers import OutlierWatch
from ringsum.core.rows import Rows
from ringsum.core.step import Report, Step
from ringsum.core.tensors import Tensors
from ringsum.core.unseen import Unseen

logger = logging.getLogger("ringsum")

_WASTED_BEFORE_WARNING = 10


class Outcomes:
    def __init__(self, name: str, tensors: Tensors, unseen: Unseen) -> None:
        self._unseen = unseen
        self._name, self._tensors = name, tensors
        self._measured: dict[str, list[float]] = {}
        self._cancelling, self._outliers = CancellingWatch(name), OutlierWatch(name)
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
            self._cancelling.note(raw.model_step, report, raw.summary[0] / raw.gradient_energy)
        self._outliers.note(raw.model_step, report)
        rows: dict[str, Any] = {names[number]: Rows(*arrays) for number, *arrays in raw.rows}
        absent = frozenset(names[number] for number in raw.absent).difference(rows)
        (sums := self._tensors.sums.deliver(set() if raw.flushed else absent)).update(rows)
        rest = tuple(raw.skipped), raw.flushed, raw.notes, absent, raw.is_owed
        return Step(raw.number - self._unseen.steps, raw.members, sums, report, *rest)
