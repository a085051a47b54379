"""Catches SIGTERM in this process, and not in those that it forks.

`multiprocessing` ends a pool's processes by SIGTERM and then waits for them, so with our handler
it would wait for ever.
"""

import os
import signal
import threading
from collections.abc import Callable
from functools import partial


class _Handler(partial[None]):
    """A type by which we know our own."""


def catch(handler: Callable[..., None]) -> bool:
    """False if the script has a handler of its own, or if this is not the main thread."""
    is_main = threading.current_thread() is threading.main_thread()
    if is_free := is_main and signal.getsignal(signal.SIGTERM) is signal.SIG_DFL:
        signal.signal(signal.SIGTERM, _Handler(handler))
    return is_free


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
