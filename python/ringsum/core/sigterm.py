"""Catches SIGTERM in this process, and not in those that it forks.

`multiprocessing` ends a pool's processes by SIGTERM and then waits for them, so with our handler
it would wait for ever.
"""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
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


def ignore_with_children() -> None:
    """For a loader process. All that it starts inherits this, and so outlives a scheduler's signal.

    They cannot tell that signal from a read's own `terminate()`, which therefore sends SIGKILL.
    """
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for name in "kill", "killpg":
        setattr(os, name, partial(_send, getattr(os, name)))


def _send(send: Callable[[int, int], None], process: int, number: int) -> None:
    if number == signal.SIGTERM:
        with suppress(OSError), open(f"/proc/{process}/status", "rb") as lines:
            status = {key: value for key, _, value in (line.partition(b":") for line in lines)}
            if int(status[b"PPid"]) == os.getpid() and int(status[b"SigIgn"], 16) >> number - 1 & 1:
                number = signal.SIGKILL
    send(process, number)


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
