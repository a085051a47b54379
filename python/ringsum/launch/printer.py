"""Prints a job's lines on its own thread, so that a log that is full or blocked stops nothing."""

import os
import sys
import threading
from contextlib import suppress
from queue import SimpleQueue

_MOST_WAITING_BYTES = 64 << 20
_PATIENCE_SECONDS = 5.0
_PIECE_BYTES = 4096


class Printer:
    """An `Output`. It takes no lock, so that a signal's handler may print."""

    def __init__(self) -> None:
        self._lines: SimpleQueue[tuple[int, bytes] | None] = SimpleQueue()
        self._put = self._taken = self._dropped = 0
        self._thread = threading.Thread(target=self._serve, name="printer", daemon=True)
        self._thread.start()

    def __call__(self, name: str, line: str, is_error: bool) -> None:
        if self._put - self._taken > _MOST_WAITING_BYTES:
            self._dropped += 1
            return
        if dropped := self._dropped:
            self._dropped = 0
            self._queue("ringsum", f"{dropped} lines were dropped, since nobody read them", True)
        self._queue(name, line, is_error)

    def close(self) -> None:
        """Waits for as long as the reader takes some of what is left."""
        self._lines.put(None)
        taken = -1
        while self._thread.is_alive() and taken != self._taken:
            taken = self._taken
            self._thread.join(_PATIENCE_SECONDS)

    def _queue(self, name: str, line: str, is_error: bool) -> None:
        if (stream := sys.stderr if is_error else sys.stdout) is not None:
            data = f"[{name}] {line}\n".encode(stream.encoding, stream.errors or "strict")
            self._put += len(data)
            self._lines.put((stream.fileno(), data))

    def _serve(self) -> None:
        while (line := self._lines.get()) is not None:
            descriptor, data = line
            end = self._taken + len(data)
            with suppress(OSError):
                while data:
                    written = os.write(descriptor, data[:_PIECE_BYTES])
                    data, self._taken = data[written:], self._taken + written
            self._taken = end
