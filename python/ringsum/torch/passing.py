"""Reads and drops the batches before a stream's place, which may take hours."""

import atexit
import logging
import math
import threading
import time
from collections.abc import Callable, Iterable

logger = logging.getLogger("ringsum")

_LONGEST_TURN_SECONDS = 1.0


class Passing:
    """If it takes long, a thread goes on with it, so that the worker can keep up with the job.

    A stream that raises there may be bound to its thread, as SQLite is. It is opened `again`, and
    read by turns with the script's steps, so that any other error is raised once more.
    """

    def __init__(
        self, batches: Iterable[object], again: Callable[[], Iterable[object]] | None = None
    ) -> None:
        self._batches, self._again, self._is_stopped = iter(batches), again, False
        self._thread: threading.Thread | None = None
        self._error: BaseException | None = None
        self._turn_ended: float | None = None
        """None unless it is read by turns."""
        self._lead = 0
        """How much further the first reading got than the second has."""

    def wait(self, seconds: float | None = None, is_late: Callable[[], bool] = bool) -> bool:
        """Whether all have been read. It reads until it `is_late`, or waits for the thread."""
        if self._turn_ended is not None:
            return self._take_turn(seconds, self._turn_ended)
        if self._thread is None:
            if self._read(is_late):
                return True
            self._thread = threading.Thread(target=self._go_on, name="ringsum-stream", daemon=True)
            atexit.register(self.stop)  # PyTorch aborts if the interpreter ends under a thread.
            self._thread.start()
            return False
        self._thread.join(seconds)
        if self._thread.is_alive():
            return False
        if self._error is None:
            return True
        if self._again is None:
            raise self._error
        logger.warning("the stream raised %r in a thread, so it is read between steps", self._error)
        self._batches = iter(self._again())
        return self._take_turn(seconds, time.monotonic())

    def stop(self) -> None:
        self._is_stopped = True
        if self._thread is not None:
            self._thread.join()
            atexit.unregister(self.stop)

    def _take_turn(self, seconds: float | None, since: float) -> bool:
        """As long as the script has had, so that the job goes at half its speed at worst."""
        now = time.monotonic()
        turn = math.inf if seconds is None else seconds or min(now - since, _LONGEST_TURN_SECONDS)
        is_there = self._read(lambda: time.monotonic() > now + turn)
        self._turn_ended = time.monotonic()
        if is_there and self._lead > 0 and self._error is not None:
            raise self._error  # It has ended the stream, as it does a generator.
        return is_there

    def _read(self, gives_up: Callable[[], bool]) -> bool:
        for _ in self._batches:
            self._lead += 1 if self._error is None else -1
            if gives_up():
                return False
        return True

    def _go_on(self) -> None:
        try:
            self._read(lambda: self._is_stopped)
        except BaseException as error:
            self._error = error
