"""The programs that read a script's output, as in `python train.py | tee log`."""

import os
import time
from contextlib import suppress

_OUTLASTS_A_READER_SECONDS = 5.0


class Outlet:
    """Holds a reader's pipe open until a little after its end, and reads nothing.

    A scheduler may signal the reader before the launcher, and a `print` in between would fail the
    script's save. If no signal follows, as after `| head`, the script must get its error.
    """

    def __init__(self, reader: int) -> None:
        self._reader, self._pipe = reader, _pipe(reader, 0)
        self._descriptor = os.open(f"/proc/{reader}/fd/0", os.O_RDONLY | os.O_NONBLOCK)
        self._ended_at: float | None = None

    def has_served(self) -> bool:
        if _pipe(self._reader, 0) == self._pipe:
            return False
        self._ended_at = self._ended_at or time.monotonic()
        return time.monotonic() - self._ended_at > _OUTLASTS_A_READER_SECONDS

    def close(self) -> None:
        os.close(self._descriptor)


def outputs_of(writers: set[int]) -> set[str]:
    """The pipes that they print into."""
    return {pipe for pid in writers for at in (1, 2) if (pipe := _pipe(pid, at))}


def readers_of(writers: set[int], others: set[int]) -> set[int]:
    """Those of `others` that come later in a pipeline."""
    pipes = outputs_of(writers)
    readers = {pid for pid in others if _pipe(pid, 0) in pipes}
    return readers and readers | readers_of(readers, others - readers)


def name_of(descriptor: int) -> str:
    """Of a pipe of this process."""
    return f"pipe:[{os.fstat(descriptor).st_ino}]"


def _pipe(pid: int, descriptor: int) -> str | None:
    with suppress(OSError):
        if (target := os.readlink(f"/proc/{pid}/fd/{descriptor}")).startswith("pipe:"):
            return target
    return None
