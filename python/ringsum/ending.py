"""The end of a job: workers wait for one another, and fail if its result cannot have been saved."""

import atexit
import json
import logging
import os
import sys
from collections.abc import Callable

from ringsum import _core
from ringsum.errors import Error, StepAborted, Unfinished
from ringsum.exchanges import Wait, exchange, some_of
from ringsum.ring import Ring

logger = logging.getLogger("ringsum")

UNFINISHED = 70
"""The exit code of a worker that did its part, in a job whose result was not saved."""

_unfinished: dict[Ring, Callable[[], None]] = {}
"""It keeps a worker alive once the script's `main()` has returned, so that it can still finish."""
os.register_at_fork(after_in_child=_unfinished.clear)


def finish(ring: Ring, round: int, leader: str, uses_leader: bool, wait: Wait) -> None:
    """Meets the others before `round`, and checks that the worker that saves is among them."""
    try:
        answer = exchange(ring, round, None, json.dumps([ring._rank, uses_leader]).encode(), wait)
    except StepAborted as error:
        if (leader == ring.name) if uses_leader else (ring._rank == 0):
            return logger.warning("%s: it ends without word of the others: %s", ring.name, error)
        raise Unfinished(f"{ring.name} cannot tell whether the job finished: {error}") from None
    except Error:
        return  # It has left or failed, or the job has long gone on without it.
    passed = answer.that_are("passed")
    if len(passed) >= max(len(answer.parts), ring._min_workers):
        return  # The job goes on.
    if late := answer.that_are("late", "behind"):
        logger.warning(
            "%s: it ends, though %s has not finished within %g s",
            *(ring.name, some_of(late), wait.timeout),
        )
    ranks, uses = zip(
        *map(json.loads, answer.parts.values()), (ring._rank, uses_leader), strict=True
    )
    saver = leader if any(uses) else "w0"
    if saver in (ring.name, *answer.parts, *answer.that_are("late")):
        return
    if any(uses):
        who, advice = f"the leader, {saver},", ""
    elif 0 not in ranks:
        who, advice = "rank 0", ". To survive that, save under `if model.is_leader:`"
    else:
        return
    if saver in passed:
        advice += (
            ". It is still training. If it has restarted and counts from 0, loop over "
            "model.steps(). If this worker was meant to end early, call leave()"
        )
    raise Unfinished(
        f"{ring.name}: {who} did not finish, so whatever it was to save at the end is missing. "
        f"Resume from the last checkpoint{advice}",
        (saver,),
    )


def finish_at_exit(ring: Ring, finish: Callable[[], None]) -> None:
    """Only a worker with a rank is a process of its own. Threads would wait for one another."""
    if ring._rank is not None:
        _unfinished[ring] = finish


def forget(ring: Ring) -> None:
    _unfinished.pop(ring, None)


def has_a_worker() -> bool:
    """Whether this process is a rank of some job, and has yet to finish."""
    return bool(_unfinished)


def close(ring: Ring) -> None:
    """A script that closes in a `finally:`, on its way to a crash, has not finished."""
    finish, error = _unfinished.pop(ring, None), sys.exc_info()[1]
    try:
        if finish and (error is None or (isinstance(error, SystemExit) and not error.code)):
            finish()
    finally:
        ring.close()


@atexit.register
def _finish_all() -> None:
    """It runs before rings are closed, since it was registered later."""
    for ring in [] if hasattr(sys, "last_value") else list(_unfinished):
        try:
            close(ring)
        except Unfinished as error:
            logger.error("%s", error)
            _core.set_exit_code(UNFINISHED)
