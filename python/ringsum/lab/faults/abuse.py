"""What real scripts do to a worker besides calling it: they take signals, and they fork."""

import os
import random
import signal
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from types import FrameType
from typing import TypeVar

import ringsum
from ringsum.core import joining, ring

T = TypeVar("T")

# So that a long call ends at last.
_MOST_INTERRUPTS = 3
_LONGEST_CHILD_SECONDS = 1.0
# As in PyTorch. Until it looks, an orphan holds every descriptor that it inherited.
_LOOKS_FOR_PARENT_EVERY_S = 5.0


class Interrupted(BaseException):
    """As Ctrl-C is, but only ever raised from inside a call to ringsum."""


class Abuse:
    """Rates are a second. With both at zero, `call` only calls."""

    def __init__(self, signals: float, forks: float, note: Callable[[str], None]) -> None:
        self.ring: ringsum.Ring | None = None
        """For forked children to try."""
        self._signals, self._forks, self._note = signals, forks, note
        self._interrupts_left = 0
        self._last_call = time.monotonic()
        if signals:
            signal.signal(signal.SIGALRM, self._on_alarm)
            self._set_alarm()
        if forks:
            signal.signal(signal.SIGCHLD, signal.SIG_IGN)

    def call(self, function: Callable[..., T], *args: object) -> T:
        """Calls into ringsum, and again whenever a signal handler raises."""
        now = time.monotonic()
        if random.random() < self._forks * (now - self._last_call):
            self._fork()
        self._last_call, self._interrupts_left = now, _MOST_INTERRUPTS
        try:
            while True:
                try:
                    return function(*args)
                except Interrupted:
                    self._note("interrupted")
        finally:
            self._interrupts_left = 0

    def end(self) -> None:
        """The interpreter drops its handlers as it exits, and an alarm would then kill it."""
        self._signals = 0
        signal.setitimer(signal.ITIMER_REAL, 0)

    def _set_alarm(self) -> None:
        if self._signals:
            signal.setitimer(signal.ITIMER_REAL, 1e-6 + random.expovariate(self._signals))

    def _on_alarm(self, _: int, frame: FrameType | None) -> None:
        self._set_alarm()
        files = {each.f_code.co_filename for each, _ in traceback.walk_stack(frame)}
        if self._interrupts_left and files & {ring.__file__, joining.__file__}:
            self._interrupts_left -= 1
            raise Interrupted

    def _fork(self) -> None:
        """The child lingers, tries its parent's ring, and exits through every `atexit` handler."""
        if os.fork():
            return self._note("forked")
        time.sleep(random.uniform(0, _LONGEST_CHILD_SECONDS))
        if self.ring:
            with suppress(ringsum.Error):
                self.ring.begin()
        sys.exit()


def fork_loaders(count: int) -> None:
    """As a PyTorch `DataLoader` forks its workers."""
    parent = os.getpid()
    for _ in range(count):
        if os.fork() == 0:
            try:
                # The lab signals whole process groups, but the OOM killer takes only the trainer.
                os.setsid()
                while os.getppid() == parent:
                    time.sleep(_LOOKS_FOR_PARENT_EVERY_S)
            finally:
                os._exit(0)
