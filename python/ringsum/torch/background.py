"""Work on another thread, in a form that Ctrl-C cannot break.

`threading` and `concurrent.futures` handle their locks in Python, where an exception from a signal
can leave one held, or released twice. Here the waiting thread only enters native locks and queues.
"""

import _thread
from collections.abc import Callable


class Completion:
    """Happens once, and may be waited for any number of times."""

    def __init__(self) -> None:
        self._pending = _thread.allocate_lock()
        self._pending.acquire()
        self._failure: Exception | None = None

    def run(self, work: Callable[[], object]) -> None:
        try:
            work()
        except Exception as failure:
            self._failure = failure
        finally:
            self._pending.release()

    def synchronize(self) -> None:
        """Raises what the work raised."""
        with self._pending:
            if self._failure is not None:
                raise self._failure


def start(work: Callable[[], object]) -> Completion:
    """The process does not wait for it at exit."""
    completion = Completion()
    _thread.start_new_thread(completion.run, (work,))
    return completion
