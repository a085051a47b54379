"""What a worker's threads did and when: see `Ring.timeline`."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

_SUBJECTS = {"add": "tensor", "write": "bytes"}


class Event(NamedTuple):
    name: str
    """`add`, `finish`, `encode`, `decode`, `ready` or `commit`; `send` or `receive`, and then
    `message` or `result`; or `write`, when frames that were sent are handed to a socket."""
    subject: int | str | None
    """The name of the tensor that was added, the bytes that were written, or else the chunk."""
    thread: str
    start: float
    """On the clock of `time.monotonic`."""
    seconds: float
    """Zero for all but `encode` and `decode`."""


def for_perfetto(
    process: int, title: str, events: Iterable[tuple[Event, dict[str, object]]]
) -> Iterator[dict[str, object]]:
    """One worker's `traceEvents`, with a track for each thread. Each event comes with its notes."""
    yield {"ph": "M", "name": "process_name", "pid": process, "args": {"name": title}}
    tracks: dict[str, int] = {}
    for (name, subject, thread, start, seconds), args in events:
        args = args if subject is None else args | {_SUBJECTS.get(name, "chunk"): subject}
        place = {"pid": process, "tid": tracks.setdefault(thread, len(tracks) + 1)}
        shape = {"ph": "X", "dur": seconds * 1e6} if seconds else {"ph": "i"}
        yield {"name": name, "ts": start * 1e6, "args": args, **place, **shape}
    for name, tid in tracks.items():
        yield {"ph": "M", "name": "thread_name", "pid": process, "tid": tid, "args": {"name": name}}
