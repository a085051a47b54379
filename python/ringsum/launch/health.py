"""`--health-check`: a command that a host must pass before it takes a place."""

import math
import signal
import time
from collections.abc import Callable

from ringsum.launch.crew import fate
from ringsum.launch.process import Process
from ringsum.launch.reasons import Health

_GOOD_FOR_SECONDS = 60.0
_LIMIT_SECONDS = 600.0
_OVERDUE_SECONDS, _OVERDUE_TIMES_THE_LAST = 60.0, 3
"""A check may hang, as `nvidia-smi` does on a failed GPU. Nobody waits for one that is overdue."""


class HealthCheck:
    """It never runs beside workers that have a place, so it may use the whole machine."""

    def __init__(self, process: Process | None, say: Callable[[str], None]) -> None:
        self._process, self._say = process, say
        self._due_at = self._overdue_after = math.inf
        self.health = Health.WELL
        self.doubt()

    def doubt(self) -> None:
        """The last result says nothing any more, as when the host's workers have failed."""
        if self._process:
            self.health, self._due_at = Health.UNKNOWN, -math.inf

    def tend(self) -> None:
        """Call it often while no worker runs."""
        if not (process := self._process):
            return
        now = time.monotonic()
        if now >= self._due_at and not process.running:
            process.start()
            self._due_at = math.inf
        elif process.running and now - process.started_at > _LIMIT_SECONDS:
            process.signal(signal.SIGKILL)  # One that hangs in a driver does not end even so.
        elif process.running and now - process.started_at > self._overdue_after:
            if self.health != Health.SICK:
                self._say(
                    "the health check is overdue, so this host takes no place until it passes"
                )
            self.health = Health.SICK
        elif not process.running and self._due_at == math.inf:
            if (code := process.returncode) and self.health != Health.SICK:
                self._say(f"{fate('the health check', code)}, so this host takes no place")
            self.health = Health.SICK if code else Health.WELL
            self._due_at = now + _GOOD_FOR_SECONDS
            if not code:
                seconds = _OVERDUE_TIMES_THE_LAST * (now - process.started_at)
                self._overdue_after = max(_OVERDUE_SECONDS, seconds)

    def stop(self) -> None:
        """Workers are about to start, on the strength of the last result."""
        if self._process:
            self._process.kill()
            self.health, self._due_at = Health.WELL, -math.inf
