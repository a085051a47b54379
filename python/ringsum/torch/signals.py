"""Holds back Ctrl-C from when a step is counted until the script has applied it.

An exception before that is harmless, since the step's outcome stays owed. One just after would come
out of a `backward()` that had succeeded, and on a GPU every one would. So handlers run when their
signal comes, but what they raise in that stretch is raised at the next forward pass instead.
"""

import os
import signal
import threading
from collections.abc import Callable
from functools import partial
from signal import SIGALRM, SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2
from types import FrameType

_SIGNALS = (SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2, SIGALRM)
_MOST_SECONDS_HELD = 10.0
"""After the last step, no forward pass may come."""


class SignalHold:
    """A second Ctrl-C is never held."""

    _of_main_thread: "SignalHold | None" = None

    def __init__(self) -> None:
        self.is_on = False
        self._pid = os.getpid()
        self._held: tuple[BaseException, threading.Timer] | None = None
        self._is_overdue = False
        self.release()

    def release(self) -> None:
        """Raises what was held. It also takes in handlers that the script has set meanwhile."""
        self.is_on = False
        if threading.current_thread() is threading.main_thread():
            SignalHold._of_main_thread = self
            for number in _SIGNALS:
                if callable(handler := signal.getsignal(number)) and not _is_ours(handler):
                    signal.signal(number, partial(_on_signal, handler))
        if (error := self._take()) is not None:
            raise error

    def let_through(self) -> None:
        """From now on. What is held stays so, since the loop's body has yet to end."""
        self.is_on = False

    def close(self) -> None:
        self.is_on = False
        is_main = threading.current_thread() is threading.main_thread()
        if is_main and SignalHold._of_main_thread is self:
            for number in _SIGNALS:
                if isinstance(handler := signal.getsignal(number), partial) and _is_ours(handler):
                    signal.signal(number, handler.args[0])
        if (error := self._take()) is not None:
            raise error

    def _take(self) -> BaseException | None:
        held, self._held, self._is_overdue = self._held, None, False
        if held is None:
            return None
        held[1].cancel()
        return held[0]

    def _keep(self, error: BaseException, number: int) -> None:
        def remind() -> None:
            self._is_overdue = True
            signal.pthread_kill(threading.main_thread().ident or 0, number)

        timer = threading.Timer(_MOST_SECONDS_HELD, remind)
        timer.daemon, self._held = True, (error, timer)
        timer.start()


def _is_ours(handler: object) -> bool:
    return getattr(handler, "func", None) is _on_signal


def _on_signal(handler: Callable[..., object], number: int, frame: FrameType | None) -> None:
    hold = SignalHold._of_main_thread
    if hold is None or hold._pid != os.getpid():
        handler(number, frame)
        return
    if hold._is_overdue:
        return hold.release()
    try:
        handler(number, frame)
    except BaseException as error:
        if hold._take() is not None or not hold.is_on:
            raise
        hold._keep(error, number)
