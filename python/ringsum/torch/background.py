"""Work on another thread, in a form that Ctrl-C cannot break.

`threading` and `concurrent.futures` handle their locks in Python, where an exception from a signal
can leave one held, or released twice. Here the waiting thread only enters native locks and queues.
"""

import _thread
import os
import time
import weakref
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue

_EXIT_WAIT_SECONDS = 5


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
    completion = Completion()
    _thread.start_new_thread(completion.run, (work,))
    _started.add(completion)
    return completion


class Courier:
    """A thread that does errands in order. The first that raises ends it."""

    def __init__(self) -> None:
        errands: SimpleQueue[Callable[[], object] | None] = SimpleQueue()
        self.put = errands.put
        # The thread must not keep us alive: it ends when we do, if nobody has flushed it.
        weakref.finalize(self, errands.put, None)
        self._done = start(partial(_run_in_order, errands))

    def flush(self) -> None:
        """Waits for all errands so far, and takes no more."""
        self.put(None)
        self._done.synchronize()


def _run_in_order(errands: "SimpleQueue[Callable[[], object] | None]") -> None:
    while errand := errands.get():
        errand()
        del errand  # Or it would keep its tensors alive.


def _wait_at_exit() -> None:
    """A thread that comes back from PyTorch to an interpreter that has ended aborts the process."""
    deadline = time.monotonic() + _EXIT_WAIT_SECONDS
    for completion in list(_started):
        if completion._pending.acquire(timeout=max(0, deadline - time.monotonic())):
            completion._pending.release()


_started: "weakref.WeakSet[Completion]" = weakref.WeakSet()
# Finalizers run in reverse, so this comes after those that tell the threads to end.
weakref.finalize(_started, _wait_at_exit)
os.register_at_fork(after_in_child=_started.clear)
