"""A benchmark's steps as a timeline that Perfetto opens: a process for each worker."""

from collections.abc import Iterator

from ringsum.core.timeline import Event
from ringsum.lab.bench.conductor import Record
from ringsum.lab.bench.job import BenchJob

_PHASES = "step"
_SUBJECTS = {"add": "tensor", "write": "bytes"}


def trace_events(job: BenchJob, record: Record, first_process: int) -> Iterator[dict[str, object]]:
    """Steps are laid end to end, without the time spent on making and checking gradients."""
    for rank, timeline in record.timelines.items():
        process = first_process + rank
        title = f"{job.backend.value}, {job.values} values, worker {rank}"
        yield {"ph": "M", "name": "process_name", "pid": process, "args": {"name": title}}
        tracks: dict[str, int] = {}
        step_start = 0.0
        for number, (seconds, cpu_seconds, events) in enumerate(timeline):
            for event in (*_phases(job, seconds), *map(Event._make, events)):
                args: dict[str, object] = {"step": number}
                if event.thread == _PHASES:
                    args["cpu_seconds"] = cpu_seconds
                elif event.subject is not None:
                    args[_SUBJECTS.get(event.name, "chunk")] = event.subject
                shape = {"ph": "X", "dur": event.seconds * 1e6} if event.seconds else {"ph": "i"}
                yield {
                    "name": event.name,
                    "pid": process,
                    "tid": tracks.setdefault(event.thread, len(tracks) + 1),
                    "ts": (step_start + event.start) * 1e6,
                    "args": args,
                    **shape,
                }
            step_start += record.steps[number].seconds
        for name, tid in tracks.items():
            yield {
                "ph": "M",
                "name": "thread_name",
                "pid": process,
                "tid": tid,
                "args": {"name": name},
            }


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
