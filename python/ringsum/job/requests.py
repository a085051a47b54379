"""What one worker asks of the whole job, at any time: a save, a pause or a stop, and SIGTERM.

It also asks for what `ringsum save` and `ringsum pause` have ordered, and answers them.
"""

import mmap
import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import ClassVar

from ringsum import _core
from ringsum.checkpoints import Checkpoint
from ringsum.core import sigterm
from ringsum.core.reporting import HELD, REPORTS, report, report_paused
from ringsum.job.errors import JobError
from ringsum.job.notes import Flag, Note, Notes

_FLAGS = {"save": Flag.SAVE, "pause": Flag.PAUSE, "stop": Flag.STOP}
_OTHER_SIGNALS = [signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2]
_SECONDS_FOR_A_SIGNAL_TO_SPREAD = 3.0


class Requests:
    _left_over: ClassVar[set[Flag]] = set()
    """A signal or an order to pause that came as a job finished. It holds for the script's next."""

    def __init__(self) -> None:
        self._asked: list[Flag] = []
        """It only grows, so a signal's handler or another thread needs no lock."""
        self._process, self._of_loaders = os.getpid(), mmap.mmap(-1, max(_FLAGS.values()) + 1)
        """A byte for each flag, which a forked process may set."""
        self._sent = self._heard = 0
        self._signalled_at: float | None = None
        self._has_own_handler = False
        self.desk = _core.Desk()
        self._carried: dict[int, tuple[str, int]] = {}
        """The orders that a round has brought to all, each with the step that it found."""

    def ask(self, what: str) -> None:
        if what not in _FLAGS:
            raise JobError(f'job.request() takes "save", "pause" or "stop", and not {what!r}')
        self._asked.append(_FLAGS[what])
        if os.getpid() != self._process:
            self._of_loaders[_FLAGS[what]] = 1

    @property
    def seconds_since_signal(self) -> float:
        return 0.0 if self._signalled_at is None else time.monotonic() - self._signalled_at

    def is_signalled(self) -> bool:
        """Under a script's own handler, only its request for a pause tells."""
        is_told = self._has_own_handler and Flag.PAUSE in self._asked
        return is_told or self._signalled_at is not None

    def sleep(self, seconds: float) -> None:
        """A signal ends it."""
        until = time.monotonic() + seconds
        while self._signalled_at is None and (left := until - time.monotonic()) > 0:
            time.sleep(min(left, 0.1))

    def flags(self) -> int:
        """For the next note. A request is repeated until a round has acted on it."""
        for flag in _FLAGS.values():
            if self._of_loaders[flag]:
                self._of_loaders[flag] = 0
                self._asked.append(flag)
        self._sent = len(self._asked)
        flags: int = sum(set(self._asked[self._heard : self._sent]))
        if self._signalled_at is not None:
            flags |= Flag.SIGNALLED
        if self.seconds_since_signal > _SECONDS_FOR_A_SIGNAL_TO_SPREAD:
            flags |= Flag.LEAVING
        return flags

    def note_heard(self) -> None:
        self._heard = self._sent

    def add_orders(self, note: Note) -> None:
        """A command gives its order to several workers, and one round carries it."""
        if orders := [each for each in self.desk.waiting().items() if each[0] not in self._carried]:
            note.details["orders"] = orders
            note.flags |= sum({_FLAGS[what] for _, what in orders})

    def hear_orders(self, notes: Notes, step: int) -> None:
        for orders in notes.details("orders").values():
            self._carried |= {number: (what, step) for number, what in orders}
            if any(what == "pause" for _, what in orders):
                report(HELD)

    def answer_saved(self, saved: Checkpoint, location: str, ending: str | None) -> None:
        """A job's last checkpoint answers every order."""
        text = f"has saved step {saved.step}, as {saved.name} in {location}"
        if ending == "finished" and any(what == "pause" for what, _ in self._carried.values()):
            self._left_over.add(Flag.PAUSE)
        if ending:
            self.answer_all(True, f"{text}, and has {ending}")
        for number, (what, step) in list(self._carried.items()):
            if what == "save" and step <= saved.step:
                self.desk.answer(number, True, text)
                del self._carried[number]

    def answer_failing(self, why: str) -> None:
        """Only orders that a round has carried, since the job will obey those if it can."""
        while self._carried:
            self.desk.answer(self._carried.popitem()[0], False, why)

    def answer_all(self, is_done: bool, text: str) -> None:
        for number in self._carried.keys() | self.desk.waiting():
            self.desk.answer(number, is_done, text)
        self._carried.clear()

    @contextmanager
    def hearing_signals(self, is_pausing: Callable[[], bool]) -> Iterator[None]:
        """A script that has a handler of its own keeps it, and may call `job.request` there."""
        is_ours = sigterm.catch(self._on_signal, replaces_ours=True)
        handlers = map(signal.getsignal, _OTHER_SIGNALS + [signal.SIGTERM] * (not is_ours))
        self._has_own_handler = any(
            callable(h) and h is not signal.default_int_handler for h in handlers
        )
        if Flag.SIGNALLED in self._left_over:
            self._on_signal()
        self._asked += self._left_over & {Flag.PAUSE}
        self._left_over.clear()
        try:
            with sigterm.catching_first_interrupt(self._on_interrupt):
                yield
            if self.is_signalled() and not is_pausing():
                self._left_over.add(Flag.PAUSE if self._signalled_at is None else Flag.SIGNALLED)
        finally:
            if is_pausing():  # Now, since agents signal whoever has not said that it has paused.
                report_paused()
            # One may be on its way, or a second may come, and would cut the exit short.
            is_awaited = self._signalled_at is not None or (is_pausing() and REPORTS in os.environ)
            if is_ours and not is_awaited:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)

    def _on_interrupt(self) -> None:
        self._on_signal()
        with suppress(OSError):  # A handler must not enter `logging`, or a buffered file.
            os.write(2, b"\nringsum: stopping as for SIGTERM. A second Ctrl-C does not save\n")

    def _on_signal(self, *_: object) -> None:
        self._signalled_at = self._signalled_at or time.monotonic()
