"""A benchmark's steps as a timeline that Perfetto opens: a track for each worker."""

from collections.abc import Iterator

from ringsum.lab.bench.conductor import Record
from ringsum.lab.bench.job import Job


def trace_events(job: Job, record: Record, process: int) -> Iterator[dict[str, object]]:
    """Steps are laid end to end, without the time spent on making and checking gradients."""
    title = f"{job.backend.value}, {job.values} values"
    yield {"ph": "M", "name": "process_name", "pid": process, "args": {"name": title}}
    step_start = 0.0
    for number, step in enumerate(record.steps):
        for rank, timeline in record.timelines.items():
            seconds, cpu_seconds = timeline[number]
            exposed = seconds - job.forward - job.backward
            spans = {"forward": job.forward, "backward": job.backward, "exposed": exposed}
            start = step_start
            for name, length in spans.items():
                if length > 0:
                    yield {
                        "ph": "X",
                        "name": name,
                        "pid": process,
                        "tid": rank,
                        "ts": start * 1e6,
                        "dur": length * 1e6,
                        "args": {"step": number, "cpu_seconds": cpu_seconds},
                    }
                start += length
        step_start += step.seconds
