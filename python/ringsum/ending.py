"""The end of a job: workers wait for one another, and fail if its result cannot have been saved."""

import atexit
import json
import logging
import os
import sys
from collections.abc import Callable, Collection
from typing import NamedTuple

from ringsum import _core
from ringsum.errors import Error, StepAborted, Unfinished
from ringsum.exchanges import Wait, exchange, some_of
from ringsum.ring import Ring

logger = logging.getLogger("ringsum")

UNFINISHED = 70
"""The exit code of a worker that did its part, in a job whose result was not saved."""
_SAVE_AS_LEADER = (
    "To survive the loss of rank 0, take and save the model's state_dict() after the last step, "
    "inside `if model.is_leader:`, and not under `rank == 0` or an answer that was kept"
)
_STILL_TRAINING = (
    "It is still training. If it has restarted and counts from 0, loop over model.steps(). If "
    "this worker was meant to end early, call leave()"
)

_unfinished: dict[Ring, Callable[[], None]] = {}
"""It keeps a worker alive once the script's `main()` has returned, so that it can still finish."""
os.register_at_fork(after_in_child=_unfinished.clear)


class Claim(NamedTuple):
    """What a worker that finishes knows of the job's result."""

    is_rank_0: bool
    was_denied: bool
    """It has been told that it does not lead, and may have kept that answer."""
    leads: bool | None
    """What it was last told of that, if it has asked."""
    reads: float
    """How often it has taken a layer's state since the last step."""
    founders: int
    """How many began the job with it, or 0 if it has been evicted since or came later."""


def _is_saved(claims: Collection[Claim]) -> bool:
    """A state that all take may be for rank 0 to write, or for no file at all."""
    usual = min(c.reads for c in claims) if len(claims) > 1 else 0
    return (
        any(c.is_rank_0 and not c.was_denied for c in claims)
        or any((c.leads or c.is_rank_0) and c.reads > usual for c in claims)
        or all(c.founders == len(claims) for c in claims)
    )


def finish(ring: Ring, round: int, leader: str, claim: Claim, wait: Wait) -> None:
    """Meets the others before `round`, and checks that one of them has saved the result."""
    try:
        answer = exchange(ring, round, None, json.dumps(claim).encode(), wait)
    except StepAborted as error:
        if _is_saved([claim]):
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
    others = (part for name, part in answer.parts.items() if name != ring.name)
    claims = [claim, *(Claim(*json.loads(part)) for part in others)]
    asks = any(each.leads is not None for each in claims)
    saver = leader if asks else "w0"
    if _is_saved(claims) or saver in answer.that_are("late"):
        return
    if saver in (ring.name, *answer.parts):
        what = f"a worker has been lost, and {saver}, which led, took no state_dict() of its own"
    else:
        what = f"{f'the leader, {saver},' if asks else 'rank 0'} did not finish"
    advice = _STILL_TRAINING if saver in passed else _SAVE_AS_LEADER
    raise Unfinished(
        f"{ring.name}: {what}, so the job's result may not have been saved. Resume from the last "
        f"checkpoint. {advice}",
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
