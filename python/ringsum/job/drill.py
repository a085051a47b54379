"""A job under `ringsum drill`, which says where it is to save, and after how many steps to stop."""

import json
import os
from collections.abc import Mapping
from dataclasses import fields, is_dataclass
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
import torch

from ringsum.core.launchers import DRILL, DRILL_AWAITS_A_JOB
from ringsum.job.sinks import Record

if TYPE_CHECKING:
    from ringsum.job.job import Job

_OF_THE_RUN = {"ringsum", "saved", "tags", "resumed", "warning"}


class Drill:
    def __init__(self, folder: str, log: str, steps: int, halfway: int) -> None:
        self.folder, self._log, self._steps = folder, Path(log), steps
        self._halfway = halfway
        self.made = np.zeros(1, np.int64)
        """Steps so far. It is part of the state, since a job need not start at step 0."""

    @classmethod
    def ordered(cls) -> "Drill | None":
        os.environ.pop(DRILL_AWAITS_A_JOB, None)
        return cls(**json.loads(os.environ[DRILL])) if DRILL in os.environ else None

    def after_step(self, job: "Job") -> None:
        self.made += 1
        if self.made == self._halfway:
            job.save("(halfway)")
        if self.made == self._steps:
            job.stop()

    def write(self, record: Record) -> None:
        values = {key: each for key, each in record.items() if key not in _OF_THE_RUN}
        with self._log.open("a") as file:
            print(json.dumps(_in_full(values), default=str), file=file)


def _in_full(value: object) -> object:
    """A tensor's text has only its corners, to four decimals. JSON takes few kinds of key."""
    if isinstance(value, torch.Tensor | np.ndarray | np.generic):
        return value.tolist()
    if is_dataclass(value):
        value = {field.name: getattr(value, field.name) for field in fields(value)}
    if isinstance(value, Mapping):
        return {str(key): _in_full(each) for key, each in value.items()}
    return [*map(_in_full, value)] if isinstance(value, list | tuple) else value
