"""The few numbers that say how recent steps went, as every view shows them."""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from ringsum.tools.watch.status import Metrics, Sample, Status

_STEPS = 5
_PARTS = {"others": "waiting for others", "sum": "the sum", "update": "the update"}
_LEAST_GAIN, _STEPS_FOR_ADVICE = 0.03, 10


def lately(metrics: Metrics, field: str) -> float:
    """Zero if no recent step has that figure."""
    return median_of(metrics.recent[-_STEPS:], field) or 0.0


def split(samples: Sequence[Sample]) -> dict[str, float]:
    """The mean seconds of each part of those steps, the largest first."""
    known = [sample.split for sample in samples if sample.split]
    means = {part: statistics.fmean(each[part] for each in known) for part in (known or [{}])[0]}
    return dict(sorted(means.items(), key=lambda item: -item[1]))


def where_time_goes(metrics: Metrics) -> str:
    parts = split(metrics.recent[-_STEPS:])
    total = sum(parts.values())
    return ", ".join(f"{_PARTS.get(k, k)} {v / total:.0%}" for k, v in parts.items() if v)


def deadline_advice(metrics: Metrics) -> str:
    """Under a deadline, a worker still idles for half a micro-batch on average."""
    recent = metrics.recent
    if len(recent) < _STEPS_FOR_ADVICE or not (batch := lately(metrics, "batch_s")):
        return ""
    # The median, since one stall is no reason.
    others = statistics.median(each.split["others"] for each in recent if each.split)
    parts = split(recent[-_STEPS:]) | {"others": others}
    if (gain := (others - batch / 2) / sum(parts.values())) < _LEAST_GAIN:
        return ""
    seconds = parts["data"] + parts["compute"] + batch / 2
    return (
        f"job.run(step_seconds={seconds:.2g}) would gain about {gain:.0%}, "
        "since each worker would take micro-batches until then. Runs would no longer repeat."
    )


def median_of(samples: Sequence[Sample], field: str) -> float | None:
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

    def now(self, status: Status) -> float | None:
        return median_of(status.metrics.recent[-_STEPS:], self.field) if status.metrics else None


FIGURES = [
    Figure("period_s", "step", " s", "step_seconds", "From one step to the next"),
    Figure("exposed_s", "exposed", " s", "exposed_seconds", "The last worker's wait for the sums"),
    Figure("late_s", "spread", " s", "spread_seconds", "From the first gradient to the last"),
    Figure("stragglers_s", "stragglers", " s", "straggler_seconds", "Lost to late workers, a step"),
    Figure("compression", "compression", "x", "compression_ratio", "Float32's bytes over ours"),
    Figure("error", "error", "", "error_ratio", "A step's squared error, over the sums' energy"),
    Figure("residual", "residual", "", "residual_ratio", "The residuals' energy, over the sums'"),
]
