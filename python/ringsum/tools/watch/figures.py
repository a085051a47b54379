"""The few numbers that say how recent steps went, as every view shows them."""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from ringsum.tools.watch.status import Metrics, Sample, Status

_STEPS = 5


def lately(metrics: Metrics, field: str) -> float:
    """Zero if no recent step has that figure."""
    return _median(metrics.recent[-_STEPS:], field) or 0.0


def _median(samples: Sequence[Sample], field: str) -> float | None:
    values = [value for s in samples if (value := getattr(s, field)) is not None]
    return statistics.median(values) if values else None


@dataclass(frozen=True)
class Figure:
    field: str
    """Of `Sample`."""
    label: str
    unit: str
    metric: str
    meaning: str

    def median(self, samples: Sequence[Sample]) -> float | None:
        return _median(samples, self.field)

    def now(self, status: Status) -> float | None:
        return self.median(status.metrics.recent[-_STEPS:]) if status.metrics else None


FIGURES = [
    Figure("period_s", "step", " s", "step_seconds", "From one step to the next"),
    Figure("exposed_s", "exposed", " s", "exposed_seconds", "The last worker's wait for the sums"),
    Figure("late_s", "spread", " s", "spread_seconds", "From the first gradient to the last"),
    Figure("stragglers_s", "stragglers", " s", "straggler_seconds", "Lost to late workers, a step"),
    Figure("compression", "compression", "x", "compression_ratio", "Float32's bytes over ours"),
    Figure("error", "error", "", "error_ratio", "A step's squared error, over the sums' energy"),
    Figure("residual", "residual", "", "residual_ratio", "The residuals' energy, over the sums'"),
]
