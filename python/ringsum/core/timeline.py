"""What a worker's threads did and when: see `Ring.timeline`."""

from typing import NamedTuple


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
