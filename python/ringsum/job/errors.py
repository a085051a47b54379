"""The ways in which a job ends early, and the exit code that each gives its launcher."""

import logging
import math
import operator
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch

from ringsum.checkpoints import Refused
from ringsum.core.errors import BROKEN, Error, SettingError
from ringsum.torch.errors import Unsupported

logger = logging.getLogger("ringsum")

_OF_THE_MACHINE = (
    MemoryError,
    torch.cuda.OutOfMemoryError,
    torch.distributed.DistError,
    getattr(torch, "AcceleratorError", MemoryError),  # From PyTorch 2.8
)


class JobError(Error):
    """The script has raised, or has broken a rule of the job, so a restart would not help."""


class _Exit(JobError, SystemExit):
    """A `JobError` that, unless it is caught, ends the process with the code for that."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.code = BROKEN


class Paused(SystemExit):
    """This worker was asked to go before the job's end. The same command goes on with it."""

    def __init__(self, message: str, code: int) -> None:
        super().__init__(message)
        self.code = code


@contextmanager
def exiting_if_broken() -> Iterator[None]:
    """Around a call of the script's into ringsum. Python prints no `SystemExit`, so this does."""
    try:
        yield
    except _Exit:
        raise
    except (JobError, Refused, SettingError, Unsupported) as error:
        logger.error("%s: %s", type(error).__name__, error, exc_info=error.__cause__)
        raise _Exit(str(error)) from error


@contextmanager
def blaming(function: str) -> Iterator[None]:
    """Around a call into the script that every worker makes, and so would make again."""
    try:
        yield
    except (Error, *_OF_THE_MACHINE):
        raise
    except Exception as error:
        if type(error) is RuntimeError and "gloo/transport/" in str(error):
            raise  # Gloo has no type for a broken connection.
        raise JobError(
            f"{function} raised {error!r}. Mend the line that the traceback shows, and launch the "
            "job again: it resumes from its newest checkpoint"
        ) from error


def number(value: Any) -> float:
    """NaN, which lies in no range, for an argument that is no number."""
    try:
        return float(value)
    except (TypeError, ValueError):
        return math.nan


def whole(name: str, value: Any, least: int = 1) -> int:
    """An argument that counts something. `1e5` is as good as `100_000`."""
    if isinstance(value, float) and value.is_integer():
        value = int(value)
    if not hasattr(value, "__index__") or value < least:
        raise JobError(f"{name} must be a whole number, at least {least}, and is {value!r}")
    return operator.index(value)


def whole_or_none(name: str, value: Any) -> int | None:
    return None if value is None else whole(name, value)
