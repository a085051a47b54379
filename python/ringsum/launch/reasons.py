"""Why things end. Whoever knows a reason states it, and the roster keeps it.

Exit codes are made from these here, and the rules read none back.
"""

from collections.abc import Iterable
from enum import Enum

from ringsum.core.errors import BROKEN, LOST
from ringsum.core.names import some_of


class Fate(str, Enum):
    """What has become of a host's workers. Their crew states it."""

    WORKING = "working"
    FINISHED = "finished"
    """They have run to their end."""
    STOPPED = "stopped"
    """They have paused, or were signalled or dismissed, and are not at fault."""
    FAILED = "failed"


class Cause(str, Enum):
    """Who wants a host to leave, or a job to pause."""

    NONE = ""
    ORDER = "order"
    """`ringsum drain` or `ringsum pause`."""
    SCRIPT = "script"
    SIGNAL = "signal"
    WARNING = "warning"
    """A worker has quit on a warning of a time limit, which holds for all hosts."""


class Health(str, Enum):
    """What `--health-check` says of a host. One that is not well takes no place."""

    WELL = ""
    UNKNOWN = "being checked"
    SICK = "fails its health check"


class After(str, Enum):
    """Whose script must run to its end after a `Job`, for the launch to succeed."""

    ALL = "all"
    LEADER = "leader"


class Result(str, Enum):
    """Of a launch."""

    NONE = ""
    SUCCEEDED = "succeeded"
    FAILED = "failed"
    INTERRUPTED = "interrupted"
    """Its scheduler should start it again."""
    HELD = "held"
    """It has paused on request, so no scheduler should."""


def exit_code(result: Result, failure: int) -> int:
    if result in (Result.INTERRUPTED, Result.HELD):
        return LOST
    return failure if result == Result.FAILED else 0


def by_blame(code: int) -> tuple[bool, bool]:
    """Sorts exit codes. Those that only followed another worker's failure come last."""
    return code != BROKEN, code == LOST


def worst(codes: Iterable[int]) -> int:
    """A job's code, from its workers'. 75 says that it has paused, so a failure never has it."""
    code = min(filter(None, codes), key=by_blame, default=0)
    return 1 if code == LOST else code


def succeeds_without(workers: Iterable[str]) -> str:
    return f"the Job has ended without {some_of(workers)}, where the script did not run to its end"


def unfinished(names: Iterable[str]) -> str:
    return f"Job has ended and is saved, but the script of {some_of(names)} did not run to its end"


def run_again(*, has_rank_0: bool, is_named: bool = False) -> str:
    advice = "To finish it, run the command again" + " with a new --launch" * is_named
    return (
        advice + ". If only rank 0 has work after the Job, say so with --after leader" * has_rank_0
    )


def is_past_a_job(stage: int) -> bool:
    """A script's stage is 0 at its start, 1 in its first job, 2 after that `Job`, and so on."""
    return stage > 0 and stage % 2 == 0
