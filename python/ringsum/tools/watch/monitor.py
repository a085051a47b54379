"""Looks at a job once a second, however many people watch it, and remembers the figures."""

import threading
import time
from collections import deque

from ringsum.tools.watch.figures import FIGURES, median_of
from ringsum.tools.watch.observer import Observer
from ringsum.tools.watch.status import Sample

LOOK_EVERY_SECONDS = 1.0
_POINTS_KEPT = 1800


class Monitor:
    def __init__(self, observer: Observer) -> None:
        self.observer = observer
        self._points: deque[dict[str, float | None]] = deque(maxlen=_POINTS_KEPT)
        self._plotted_step = -1
        self._lock = threading.Lock()
        self.look()

    def look(self) -> None:
        status = self.observer.look()
        with self._lock:
            self.status = status
            if status.ring and status.metrics:
                fresh = self._take_fresh(status.metrics.recent)
                point = {figure.field: median_of(fresh, figure.field) for figure in FIGURES}
                self._points.append(
                    point | {"time": time.time(), "members": len(status.ring.members)}
                )

    def _take_fresh(self, recent: list[Sample]) -> list[Sample]:
        # Another run of the job starts again from step 0.
        if recent and recent[-1].step < self._plotted_step - 1:
            self._plotted_step = -1
        fresh = [sample for sample in recent if sample.step > self._plotted_step]
        if fresh:
            self._plotted_step = fresh[-1].step
        return fresh

    def points(self) -> list[dict[str, float | None]]:
        with self._lock:
            return list(self._points)
