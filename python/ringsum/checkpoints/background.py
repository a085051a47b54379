"""Calls to the storage, on threads that neither a round nor the process's exit waits for."""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")


def start(call: Callable[..., T], *arguments: Any) -> Future[T]:
    """Not an executor's, since Python joins those at exit, and a hung mount never returns."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(call(*arguments))
        except Exception as error:
            error.__context__ = None  # Its frames would keep a snapshot alive.
            future.set_exception(error.with_traceback(None))

    threading.Thread(target=run, name="ringsum-checkpoint", daemon=True).start()
    return future


def for_each(call: Callable[[T], object], items: Sequence[T], threads: int) -> None:
    queue = iter(items)

    def run() -> None:
        for item in queue:
            call(item)

    for future in [start(run) for _ in range(min(threads, len(items)))]:
        future.result()
