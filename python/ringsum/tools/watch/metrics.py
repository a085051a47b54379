"""A status as Prometheus metrics. Only workers at fault get a series, so a large job adds none."""

import math
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from ringsum.launch.board import Board
from ringsum.launch.roster import SPARE
from ringsum.tools.watch.figures import FIGURES, lately, split
from ringsum.tools.watch.status import Cause, State, Status

# Prometheus itself sets the label `job`.
_JOB = "ringsum_job"
_MOST_SKIPPED_SHOWN = 16


class StatusCollector(Collector):
    def __init__(self, latest: Callable[[], Status], board: Board) -> None:
        self._latest, self._board = latest, board

    def collect(self) -> Iterator[Metric]:
        status = self._latest()
        ring, metrics = status.ring, status.metrics
        hosts = {each.name: each.host for each in (*ring.absent, *ring.members)} if ring else {}

        def family(name: str, meaning: str, labels: str, rows: Iterable[tuple[Any, ...]]) -> Metric:
            """Each row has the labels' values, and then the figure."""
            kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
            made = kind(f"ringsum_{name}", meaning, labels=[_JOB, *labels.split()])
            for *values, figure in rows:
                made.add_metric([status.job, *values], math.nan if figure is None else figure)
            return made

        def one(name: str, meaning: str, value: float | None) -> Metric:
            return family(name, meaning, "", [(value,)])

        states = ((state.value, state is status.state) for state in State)
        yield family("state", "1 for the job's state", "state", states)
        counts = Counter(finding.cause for finding in status.findings)
        causes = ((cause.value, counts[cause]) for cause in Cause)
        yield family("findings", "Things that are wrong", "cause", causes)
        named = {
            (w, hosts.get(w, ""), f.cause.value, 1) for f in status.findings for w in f.workers
        }
        yield family("worker_at_fault", "1 while it is named", "worker host cause", sorted(named))
        with suppress(ConnectionError, PermissionError):  # The state tells of those.
            if roster := self._board.roster():
                reports = self._board.reports(roster) if roster.spares else {}
                kinds = [roster.standing(agent, reports.get(agent))[0] for agent in roster.spares]
                yield one("spares", "Hosts that wait for a place", kinds.count(SPARE))
        if not (ring and metrics):
            return
        yield one("steps_total", "Committed steps", metrics.step)
        yield one("refusals_total", "Steps refused for bad input", metrics.refusals)
        yield one("rings_total", "Rings that the job has had", ring.number)
        lost_at = max((lost.step for lost in ring.write_offs), default=-1)
        yield one("last_write_off_step", "When a residual was last written off, or -1", lost_at)
        yield one("members", "Workers in the ring", len(ring.members))
        yield one("workers", "Members, and places kept for lost workers", ring.workers)
        yield one("min_workers", "Fewer than this refuse to go on", ring.min_workers)
        yield one("since_commit_seconds", "Since the last commit", metrics.seconds_since_commit)
        yield one("lost_to_stragglers_seconds_total", "By the average worker", metrics.stragglers_s)
        yield one("skips_total", "Workers skipped, over all steps", sum(metrics.skips.values()))
        most = Counter(metrics.skips).most_common(_MOST_SKIPPED_SHOWN)
        skips = ((worker, hosts.get(worker, ""), steps) for worker, steps in most)
        yield family("worker_skips_total", "For those skipped most", "worker host", skips)
        parts = split(metrics.recent).items()
        yield family("step_part_seconds", "Of the average worker's step", "part", parts)
        for figure in FIGURES:
            if (value := figure.now(status)) is not None:
                yield one(figure.metric, figure.meaning, value)
        if saved_at := (figures := metrics.figures).get("saved_at"):
            age = time.time() - saved_at
            yield one("checkpoint_age_seconds", "Since the last save, or the launch", age)
        if "loss" in figures and (period := lately(metrics, "period_s")):
            yield one("loss", "Of the last step", figures["loss"])
            for each in "batches", "weight":
                yield one(f"{each}_per_second", "Of all workers", (figures[each] or 0) / period)
