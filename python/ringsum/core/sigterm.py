"""Catches SIGTERM in this process, and not in those that it forks.

`multiprocessing` ends a pool's processes by SIGTERM and then waits for them, so with our handler
it would wait for ever.
"""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial


class _Handler(partial[None]):
    """A type by which we know our own."""


def catch(handler: Callable[..., None], *, replaces_ours: bool = False) -> bool:
    """False if the script has a handler of its own, or if this is not the main thread."""
    is_main = threading.current_thread() is threading.main_thread()
    present = signal.getsignal(signal.SIGTERM)
    is_free = present is signal.SIG_DFL or (replaces_ours and isinstance(present, _Handler))
    if is_free := is_free and is_main:
        signal.signal(signal.SIGTERM, _Handler(handler))
    return is_free


@contextmanager
def catching_first_interrupt(handler: Callable[[], None]) -> Iterator[None]:
    """A second Ctrl-C raises `KeyboardInterrupt` as usual. A script's own handler stays."""
    usual, process = signal.default_int_handler, os.getpid()

    def once(*_: object) -> None:
        signal.signal(signal.SIGINT, usual)
        if os.getpid() != process:
            raise KeyboardInterrupt
        handler()

    is_main = threading.current_thread() is threading.main_thread()
    if is_main and signal.getsignal(signal.SIGINT) is usual:
        signal.signal(signal.SIGINT, once)
    try:
        yield
    finally:
        if signal.getsignal(signal.SIGINT) is once:
            signal.signal(signal.SIGINT, usual)


def _mask(how: int, *, is_child: bool = False) -> None:
    """A child forgets any signal that comes before its first line of Python, unless it waits."""
    if isinstance(signal.getsignal(signal.SIGTERM), _Handler):
        if is_child:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(how, [signal.SIGTERM])


os.register_at_fork(
    before=partial(_mask, signal.SIG_BLOCK),
    after_in_parent=partial(_mask, signal.SIG_UNBLOCK),
    after_in_child=partial(_mask, signal.SIG_UNBLOCK, is_child=True),
)
