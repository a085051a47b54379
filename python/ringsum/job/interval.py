"""The time since the last save began. It is shared, so it outlives the workers that saw that."""

import math
import time

from ringsum.job.notes import Note, Notes

_KEY = "since save"


class Interval:
    """Each worker counts on from what one of them has last told all. No two clocks are compared."""

    def __init__(self, length: float) -> None:
        self._length = length
        self.restart()

    def restart(self, told: float = 0.0) -> None:
        self.told = told
        """In seconds. It is the same on every worker."""
        self._began = time.monotonic() - told

    @property
    def seconds(self) -> float:
        return time.monotonic() - self._began

    @property
    def has_passed(self) -> bool:
        return self.seconds > self._length

    def report(self, note: Note) -> None:
        if math.isfinite(self._length) and (seconds := int(10 * self.seconds) / 10) > self.told:
            note.details[_KEY] = seconds

    def follow(self, notes: Notes) -> None:
        self.told = max([self.told, *notes.details(_KEY).values()])
        self._began = min(self._began, time.monotonic() - self.told)
