"""Work on another thread, in a form that Ctrl-C cannot break.

`threading` and `concurrent.futures` handle their locks in Python, where an exception from a signal
can leave one held, or released twice. Here the waiting thread only enters native locks and queues.
"""

import _thread
import os
import time
import weakref
from collections import deque
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue

_EXIT_WAIT_SECONDS = 5


class Completion:
    """Work that is run once, and may be waited for any number of times."""

    def __init__(self, work: Callable[[], object]) -> None:
        self._work = [work]
        self._pending = _thread.allocate_lock()
        self._pending.acquire()
        self._failure: Exception | None = None

    def run(self) -> bool:
        """Lets go of the work, and so of its tensors. Returns whether it succeeded."""
        try:
            self._work.pop()()
        except Exception as failure:
            self._failure = failure
        finally:
            self._pending.release()
        return self._failure is None

    def synchronize(self) -> None:
        """Raises what the work raised."""
        with self._pending:
            if self._failure is not None:
                raise self._failure


def start(work: Callable[[], object]) -> Completion:
    completion = Completion(work)
    _thread.start_new_thread(completion.run, ())
    _started.add(completion)
    return completion


class SerialExecutor:
    """A thread that does tasks in order, for as long as this lives."""

    def __init__(self) -> None:
        self._tasks: deque[Completion] = deque()
        """Each stays until it is done, so that `flush` need not wake the thread to know."""
        self._failed: list[Completion] = []
        self._bell: SimpleQueue[bool] = SimpleQueue()
        weakref.finalize(self, self._bell.put, False)
        start(partial(_run_tasks, self._bell, self._tasks, self._failed))

    def put(self, work: Callable[[], object]) -> Completion:
        self._tasks.append(task := Completion(work))
        self._bell.put(True)
        return task

    def flush(self) -> None:
        """Waits for all tasks so far, and raises the first failure since it was last called."""
        if self._tasks:
            self.put(lambda: None).synchronize()
        failed, self._failed[:] = self._failed[:1], []
        for task in failed:
            task.synchronize()


def _run_tasks(
    bell: "SimpleQueue[bool]", tasks: deque[Completion], failed: list[Completion]
) -> None:
    while bell.get():
        while tasks:
            if not tasks[0].run():
                failed.append(tasks[0])
            tasks.popleft()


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
