"""Warns of a worker whose gradient is far out of line with the others'."""

import logging
from collections import Counter

from ringsum.core.step import Report

logger = logging.getLogger("ringsum")

# A worker is logged the 1st, 10th, 100th... time, and whenever it is this many times further out.
_REPEAT_FACTOR = 10


class OutlierWatch:
    def __init__(self, worker: str) -> None:
        self._worker = worker
        self._times = Counter[str]()
        self._worst_logged: dict[str, float] = {}

    def note(self, step: int, report: Report) -> None:
        if report.outlier is None:
            return
        name, ratio = report.outlier
        self._times[name] += 1
        times = self._times[name]
        is_worse = ratio > _REPEAT_FACTOR * self._worst_logged.get(name, 0.0)
        if is_worse or times == _REPEAT_FACTOR ** (len(str(times)) - 1):
            self._worst_logged[name] = max(ratio, self._worst_logged.get(name, 0.0))
            logger.warning(
                "%s: in step %d the gradient of %s was %.3g times the size of the others' "
                "(steps in which it stood out: %d). It was summed as it is. If that was no bad "
                "batch, check its data, its loss scale and its hardware",
                self._worker,
                step,
                name,
                ratio,
                times,
            )
