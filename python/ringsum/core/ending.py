"""The end of a job: workers wait for one another, and fail unless its result has been saved."""

import atexit
import json
import logging
import os
import sys
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple

from ringsum import _core
from ringsum.core.errors import Error, StepAborted, Unfinished
from ringsum.core.exchanges import Wait, exchange, some_of
from ringsum.core.ring import Ring, _open_rings, _rounds_reached

logger = logging.getLogger("ringsum")

UNFINISHED = 70
"""The exit code of a worker that did its part, in a job whose result was not saved."""
USE_SAVE = (
    "To survive the loss of rank 0, save on every worker with model.save(state, path), and give "
    "is_result=True for the job's result. A job that needs no file from rank 0 can say so with "
    "model.collectives.declare_result()"
)
VERDICT_FILE = "RINGSUM_VERDICT_FILE"
"""Set by `ringsum run`. Workers write there how they ended, and `find_finishers` reads it."""
_NEWS_SECONDS = 2.0
_STILL_TRAINING = (
    "It had gone on to another step. If it has failed there, its own log says why. If it has "
    "restarted and counts from 0, loop over model.steps(). If this worker was meant to end early, "
    "call leave()"
)

_unfinished: dict[Ring, Callable[[], None]] = {}
"""It keeps a worker alive once the script's `main()` has returned, so that it can still finish."""
os.register_at_fork(after_in_child=_unfinished.clear)


class Word(NamedTuple):
    """What a worker that finishes says of the job's result."""

    has_result: bool
    """The script has declared that it is saved."""
    is_rank_0: bool
    absence: str | None
    """Why the result may be missing, unless it was declared: mostly, how rank 0 has been away."""
    damage: str | None
    """Why a file may be wrong, whatever else was saved."""
    copied_at: int | None = None
    """The round of its last copy of the model. It may have missed any line up to there."""
    unseen: tuple[int, str] | None = None
    """The round and path of the first file that it left to rank 0, which then missed a step."""
    saved_in: int | None = None
    """The round of its last save of the result, unless the script has declared one since."""


def _objection(words: Mapping[str, Word]) -> tuple[str, str] | None:
    """The worker because of which the job has not succeeded, and why."""
    for name, word in words.items():
        if word.damage:
            return name, f"{name} {word.damage}"
    for name, first in words.items():
        for word in words.values() if first.is_rank_0 else ():
            if word.unseen and word.unseen[0] <= (first.copied_at or -1):
                return name, f"rank 0 has missed steps, and may not have saved {word.unseen[1]}"
    # A worker that was away may have missed a later save of the result, which failed.
    latest = max(word.saved_in or 0 for word in words.values())
    if any(word.has_result and word.saved_in in (None, latest) for word in words.values()):
        return None
    unsaved = "so the job's result may not have been saved. Resume from the last checkpoint"
    for name, word in words.items():
        if word.absence:
            return name, f"{'rank 0' if word.is_rank_0 else name} {word.absence}, {unsaved}"
    if any(word.is_rank_0 for word in words.values()):
        return None
    return "w0", f"rank 0 did not finish, {unsaved}"


def finish(ring: Ring, round: int, word: Word, wait: Wait) -> None:
    """Meets the others before `round`, and checks that the job has succeeded."""
    try:
        answer = exchange(ring, round, None, json.dumps(word).encode(), wait)
    except StepAborted as error:
        if _objection({ring.name: word}) is None:
            return logger.warning("%s: it ends without word of the others: %s", ring.name, error)
        raise Unfinished(f"{ring.name} cannot tell whether the job finished: {error}") from None
    except Error:  # It has left or failed, or the job has long gone on without it.
        if word.damage:
            raise Unfinished(f"{ring.name} {word.damage}", (ring.name,)) from None
        return
    passed = answer.that_are("passed")
    if len(passed) >= max(len(answer.parts), ring._min_workers):
        return  # The job goes on.
    if late := answer.that_are("late", "behind"):
        logger.warning(
            "%s: it ends, though %s has not finished within %g s",
            *(ring.name, some_of(late), wait.timeout),
        )
    words = {name: Word(*json.loads(part)) for name, part in answer.parts.items()}
    if "w0" in answer.that_are("late"):  # It is still at work, and its own exit code will tell.
        words["w0"] = Word(False, True, None, None)
    if objection := _objection(words | {ring.name: word}):
        name, why = objection
        advice = _STILL_TRAINING if name in passed else USE_SAVE
        raise Unfinished(f"{ring.name}: {why}. {advice}", (name,))
    if not (late or passed):
        tell_launcher(finished=[*{*words, ring.name}], round=round)


def tell_launcher(**facts: object) -> None:
    if path := os.environ.get(VERDICT_FILE):
        with suppress(OSError), open(path, "a") as file:
            file.write(json.dumps(facts) + "\n")


def find_finishers(verdicts: str) -> set[str]:
    """Those that found that the job had succeeded. None count, if they cannot have known better.

    A script that raises after the last step is no lost worker: nobody does its work for it. Nor is
    one that exits there, which is therefore among them.
    """
    told = [json.loads(line) for line in verdicts.splitlines()]
    ends = {each["round"] for each in told if "finished" in each}
    if any("damage" in each or each.get("raised_in") in ends for each in told):
        return set()
    exited = {each["worker"] for each in told if each.get("exited_in") in ends}
    return exited.union(*(each.get("finished", ()) for each in told))


def _note_crash(ring: Ring, error: BaseException | None) -> None:
    if not (isinstance(error, StepAborted) or (isinstance(error, Error) and ring.joined_late)):
        with suppress(Error):
            tell_launcher(raised_in=ring._core.collective_place()[0])


def is_evicted(ring: Ring) -> bool:
    """For a worker that is about to end. One that has just woken has yet to hear of it."""
    real, deadline = getattr(ring, "_real", ring), time.monotonic() + _NEWS_SECONDS
    with suppress(Error):
        while real is not None and not real._is_closed and time.monotonic() < deadline:
            if real.name not in real.members:
                return True
            time.sleep(0.02)
    return False


def fail_at_exit() -> None:
    _core.set_exit_code(UNFINISHED)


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
        elif finish:
            _note_crash(ring, error)
    finally:
        ring.close()


@atexit.register
def _finish_all() -> None:
    """It runs before rings are closed, since it was registered later."""
    if hasattr(sys, "last_value"):
        # A script without PyTorch has no ring to finish, and may have closed its own on the way.
        for ring in {*_unfinished, *_open_rings}:
            _note_crash(ring, sys.last_value)
        return
    for ring in list(_unfinished):
        try:
            close(ring)
        except Unfinished as error:
            logger.error("%s", error)
            fail_at_exit()
    for name, round in [*_rounds_reached.items()]:  # Only the launcher learns the exit code.
        tell_launcher(worker=name, exited_in=round)
