"""A status as Prometheus metrics. Only workers at fault get a series, so a large job adds none."""

from collections import Counter
from collections.abc import Callable, Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from ringsum.tools.watch.figures import FIGURES
from ringsum.tools.watch.status import Cause, State, Status

# Prometheus itself sets the label `job`.
_JOB = "ringsum_job"
_MOST_SKIPPED_SHOWN = 16


class StatusCollector(Collector):
    def __init__(self, latest: Callable[[], Status]) -> None:
        self._latest = latest

    def collect(self) -> Iterator[Metric]:
        status = self._latest()

        def gauge(name: str, meaning: str, value: float) -> Metric:
            family = GaugeMetricFamily(f"ringsum_{name}", meaning, labels=[_JOB])
            family.add_metric([status.job], value)
            return family

        def counter(name: str, meaning: str, value: float) -> Metric:
            family = CounterMetricFamily(f"ringsum_{name}", meaning, labels=[_JOB])
            family.add_metric([status.job], value)
            return family

        yield from _labelled(status)
        ring, metrics = status.ring, status.metrics
        if not (ring and metrics):
            return
        yield counter("steps", "Committed steps", metrics.step)
        yield counter("refusals", "Steps refused for bad input", metrics.refusals)
        yield counter("rings", "Rings that the job has had", ring.number)
        lost_at = max((lost.step for lost in ring.write_offs), default=-1)
        yield gauge("last_write_off_step", "When a residual was last written off, or -1", lost_at)
        yield gauge("members", "Workers in the ring", len(ring.members))
        yield gauge("workers", "Members, and places kept for lost workers", ring.workers)
        yield gauge("min_workers", "Fewer than this refuse to go on", ring.min_workers)
        yield gauge("since_commit_seconds", "Since the last commit", metrics.seconds_since_commit)
        yield counter("lost_to_stragglers_seconds", "By the average worker", metrics.stragglers_s)
        yield counter("skips", "Workers skipped, over all steps", sum(metrics.skips.values()))
        skipped = CounterMetricFamily(
            "ringsum_worker_skips", "Steps, for the workers skipped most", labels=[_JOB, "worker"]
        )
        for worker, steps in Counter(metrics.skips).most_common(_MOST_SKIPPED_SHOWN):
            skipped.add_metric([status.job, worker], steps)
        yield skipped
        for figure in FIGURES:
            if (value := figure.now(status)) is not None:
                yield gauge(figure.metric, figure.meaning, value)


def _labelled(status: Status) -> Iterator[Metric]:
    states = GaugeMetricFamily("ringsum_state", "1 for the job's state", labels=[_JOB, "state"])
    for state in State:
        states.add_metric([status.job, state.value], state is status.state)
    yield states

    counts = Counter(finding.cause for finding in status.findings)
    causes = GaugeMetricFamily("ringsum_findings", "Things that are wrong", labels=[_JOB, "cause"])
    for cause in Cause:
        causes.add_metric([status.job, cause.value], counts[cause])
    yield causes

    labels = [_JOB, "worker", "cause"]
    blamed = GaugeMetricFamily("ringsum_worker_at_fault", "1 while it is named", labels=labels)
    for worker, cause in {(name, f.cause): None for f in status.findings for name in f.workers}:
        blamed.add_metric([status.job, worker, cause.value], 1)
    yield blamed
