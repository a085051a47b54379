"""The native worker as one process owns it: one call at a time, and an end at exit or in a fork."""

import gc
import os
import sys
import threading
import weakref
from contextlib import AbstractContextManager
from typing import NoReturn, cast

from ringsum import _core
from ringsum.core.errors import Error
from ringsum.core.exits import at_exit
from ringsum.core.exits import is_failure as is_failure
from ringsum.core.record import Scribe
from ringsum.core.reporting import report_failure
from ringsum.core.settings import Settings

_FORKED = "a ring does not survive a fork; call join() in the child"


class Handle:
    def __init__(self, core: _core.Ring, settings: Settings, scribe: Scribe | None) -> None:
        self.core, self.name, self._scribe = core, settings.name, scribe
        self.seat: tuple[str, ...] | None = _seat(settings)
        """None once the worker has ended."""
        self.pending: object | None = None
        """Stands for the step that has begun. Any other call takes that step back."""
        self._calling, self._detaching = threading.Lock(), threading.RLock()
        self._pid = os.getpid()
        _open.add(self)

    @property
    def is_in_call(self) -> bool:
        return self._calling.locked()

    @property
    def unclaimed_step(self) -> "_core.RawStep | None":
        unclaimed = self.core.unclaimed
        return None if isinstance(unclaimed, _core.RawError) else unclaimed

    def call(self, pending: object = None) -> AbstractContextManager[bool]:
        """The lock itself, since Ctrl-C could come between any Python code and its release."""
        if os.getpid() != self._pid:
            raise Error(_FORKED)
        if self.is_in_call:
            raise Error(f"worker {self.name} is already in a call; step it from one thread at once")
        self.pending = pending
        return self._calling

    def close(self) -> None:
        if os.getpid() == self._pid:
            self.seat = None
            self.core.close(not is_failure(sys.exc_info()[1]))
            self._finish_record()

    def detach(self) -> None:
        """Ends this worker as a kill would, and so keeps its residual."""
        if os.getpid() == self._pid:
            self.seat = None
            with self._detaching:  # A second thread must not go on to exit before it is done.
                self.core.detach()
            self._finish_record()

    def _finish_record(self) -> None:
        if self._scribe:
            self._scribe.finish()


_open: "weakref.WeakSet[Handle]" = weakref.WeakSet()


def is_already_here(settings: Settings) -> bool:
    """Whether this process has an open ring as that very worker of that job."""
    if any(handle.seat == _seat(settings) for handle in list(_open)):
        gc.collect()  # A ring that the script has let go of closes when it is freed.
    return any(handle.seat == _seat(settings) for handle in list(_open))


def _seat(settings: Settings) -> tuple[str, ...]:
    return settings.coordinator, settings.job, settings.name


@at_exit
def _close_at_exit() -> None:
    """A script that crashes leaves its residual for its restart. One that ends frees it."""
    crashed = hasattr(sys, "last_value")
    report_failure(getattr(sys, "last_value", None))
    if crashed:  # After Ctrl-C, Python ends by that signal, and libc gives no handler an exit code.
        _core.withdraw_marks()
    for handle in list(_open):
        if crashed:
            handle.detach()
        else:
            handle.close()


class _Inherited:
    """Stands in for the native ring in a forked child, which has none of its threads or files."""

    def __getattr__(self, name: str) -> NoReturn:
        raise Error(_FORKED)


def _disown_in_child() -> None:
    for handle in _open:
        handle.core, handle.seat = cast(_core.Ring, _Inherited()), None


os.register_at_fork(after_in_child=_disown_in_child)
