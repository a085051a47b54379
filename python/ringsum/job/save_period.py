"""How often a job saves: by steps, or by the clock."""

import math
import re
from typing import NamedTuple

from ringsum.job.errors import JobError, whole_or_none

_SECONDS_IN = {"s": 1, "min": 60, "h": 3600}


class SavePeriod(NamedTuple):
    steps: int | None = None
    seconds: float = math.inf

    @classmethod
    def of(cls, save_every: object) -> "SavePeriod":
        if not isinstance(save_every, str):
            return cls(whole_or_none("save_every", save_every))
        match = re.fullmatch(r"(\d*\.?\d+) ?(s|min|h)", save_every)
        if not match or not float(match[1]):
            raise JobError(f'save_every takes steps, or a time such as "10min", not {save_every!r}')
        return cls(seconds=float(match[1]) * _SECONDS_IN[match[2]])

    @property
    def is_long(self) -> bool:
        """An owed round in each then takes about 0.5% of the time, at 1.5 s a step."""
        return self.seconds >= 1500 if self.steps is None else self.steps >= 1000
