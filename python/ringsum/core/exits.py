"""Runs ringsum's last words when a script ends, also in a child that `multiprocessing` has forked.

Such a child skips `atexit`, so a worker whose function has returned would pass for dead.
"""

import atexit
import multiprocessing
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from multiprocessing import util

from ringsum import _core

_hooks: list[Callable[[], None]] = []


def at_exit(hook: Callable[[], None]) -> Callable[[], None]:
    """As `atexit.register`. The hook may be called twice."""
    _hooks.append(hook)
    return atexit.register(hook)


def is_failure(error: BaseException | None) -> bool:
    return error is not None and not (isinstance(error, SystemExit) and not error.code)


def _after_childs_function() -> None:
    """A child that has failed is rightly taken for dead."""
    is_forked = multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn"
    if is_forked:
        hooks = [_core.withdraw_marks] if is_failure(sys.exc_info()[1]) else _hooks
        threading.Thread(target=_run_after_other_threads, args=[hooks], daemon=False).start()


def _run_after_other_threads(hooks: list[Callable[[], None]]) -> None:
    """As `atexit` would, since the script may train on one of them."""
    for thread in threading.enumerate():
        if not thread.daemon and thread is not threading.current_thread():
            thread.join()
    for hook in reversed(hooks):
        hook()
    with suppress(AttributeError, ValueError, OSError):
        sys.stdout.flush()
    _core.exit_if_lost()


def _watch_child(_: object = None) -> None:
    util.Finalize(None, _after_childs_function, exitpriority=0)


_watch_child()
util.register_after_fork(_watch_child, _watch_child)  # A child begins with no finalizers.
