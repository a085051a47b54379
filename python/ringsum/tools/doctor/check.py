"""The outcome of one check."""

from dataclasses import dataclass
from enum import Enum


class Grade(str, Enum):
    OK = "ok"
    UNCHECKED = "unchecked"
    WARNING = "warning"  # The job would run, but worse than it could.
    FAILED = "failed"


@dataclass(frozen=True)
class Check:
    subject: str
    grade: Grade
    found: str
    fix: str = ""

    def __post_init__(self) -> None:
        assert bool(self.fix) == (self.grade is not Grade.OK), "all that is not well has a fix"
