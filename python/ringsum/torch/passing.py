"""Reads and drops the batches before a stream's place, which may take hours."""

import atexit
import threading
from collections.abc import Callable, Iterable


class Passing:
    """If it takes long, a thread goes on with it, so that the worker can keep up with the job."""

    def __init__(self, batches: Iterable[object]) -> None:
        self._batches, self._is_stopped = iter(batches), False
        self._thread: threading.Thread | None = None
        self._error: BaseException | None = None

    def wait(self, seconds: float | None = None, is_late: Callable[[], bool] = bool) -> bool:
        """Whether all have been read. It reads until it `is_late`, or waits for the thread."""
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
        if self._error is not None:
            raise self._error
        return True

    def stop(self) -> None:
        self._is_stopped = True
        if self._thread is not None:
            self._thread.join()
            atexit.unregister(self.stop)

    def _read(self, gives_up: Callable[[], bool]) -> bool:
        return not any(gives_up() for _ in self._batches)

    def _go_on(self) -> None:
        try:
            self._read(lambda: self._is_stopped)
        except BaseException as error:
            self._error = error
