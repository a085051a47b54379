"""A benchmark's steps as a timeline that Perfetto opens: a process for each worker."""

from collections.abc import Iterator

from ringsum.core.timeline import Event, for_perfetto
from ringsum.lab.bench.conductor import Record
from ringsum.lab.bench.job import BenchJob

_PHASES = "step"


def trace_events(job: BenchJob, record: Record, first_process: int) -> Iterator[dict[str, object]]:
    """Steps are laid end to end, without the time spent on making and checking gradients."""
    for rank, timeline in record.timelines.items():
        events, began = list[tuple[Event, dict[str, object]]](), 0.0
        for number, (seconds, cpu_seconds, own) in enumerate(timeline):
            for event in (*_phases(job, seconds), *map(Event._make, own)):
                cpu = {"cpu_seconds": cpu_seconds} if event.thread == _PHASES else {}
                events.append((event._replace(start=began + event.start), {"step": number, **cpu}))
            began += record.steps[number].seconds
        title = f"{job.backend.value}, {job.values} values, worker {rank}"
        yield from for_perfetto(first_process + rank, title, events)


def _phases(job: BenchJob, seconds: float) -> Iterator[Event]:
    exposed = seconds - job.forward - job.backward
    start = 0.0
    for name, length in {
        "forward": job.forward,
        "backward": job.backward,
        "exposed": exposed,
    }.items():
        if length > 0:
            yield Event(name, None, _PHASES, start, length)
        start += length
