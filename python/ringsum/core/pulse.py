"""Tells `ringsum run` whether a ring gives this worker steps."""

import os
import threading
import time
import weakref
from contextlib import suppress
from pathlib import Path

from ringsum.core.handle import Handle
from ringsum.core.reporting import REPORTS, STEPPED, WORKER, report_stuck

_EVERY_SECONDS = 1.0
_CALLS_AGAIN_WITHIN_SECONDS = 5.0


class Pulse:
    def __init__(self, handle: Handle) -> None:
        self.has_waited_in_vain = self._is_stuck = False
        self._handle = weakref.ref(handle)  # A ring that the script lets go of must close.
        self._called_at = self._due_at = 0.0
        self._telling = threading.RLock()

    def note_a_call(self) -> None:
        """Only now is it stuck. A launcher may then end it, and a `Job` first saves what it has."""
        self._called_at = time.monotonic()
        self._tell(is_stuck=self.has_waited_in_vain)

    def note_a_step(self) -> None:
        self.has_waited_in_vain = False
        self._tell(is_stuck=False)
        if (now := time.monotonic()) >= self._due_at and (folder := os.environ.get(REPORTS)):
            self._due_at = now + _EVERY_SECONDS
            with suppress(OSError):
                Path(folder, f"{STEPPED}{os.environ.get(WORKER)}").touch()

    def _tell(self, *, is_stuck: bool) -> None:
        if is_stuck != self._is_stuck and REPORTS in os.environ:
            with self._telling, suppress(OSError):
                handle = self._handle() if is_stuck else None
                report_stuck(holds=is_stuck, needs=handle.core.fewest_workers() if handle else 0)
                self._is_stuck = is_stuck
                if is_stuck:
                    threading.Thread(target=self._watch, name="ringsum-pulse", daemon=True).start()

    def _watch(self) -> None:
        """A script may give up and save. Or in a long call, a newcomer may begin its copy."""
        began = time.monotonic()
        while self._is_stuck:
            if not self._still_waits(began):
                return self._tell(is_stuck=False)
            time.sleep(_EVERY_SECONDS)

    def _still_waits(self, began: float) -> bool:
        if not ((handle := self._handle()) and handle.seat):
            return False
        now = time.monotonic()
        self._called_at = now if handle.is_in_call else self._called_at
        has_given_up = now - self._called_at > _CALLS_AGAIN_WITHIN_SECONDS
        return not has_given_up and handle.core.seconds_since_transfer() > now - began
