"""`ringsum save` and `ringsum pause`: orders to a running `Job`."""

import secrets
import time
from contextlib import suppress
from typing import Annotated

import typer

from ringsum.core.errors import Error
from ringsum.launch.board import Board
from ringsum.launch.reasons import Cause
from ringsum.launch.roster import CLOSING, ENDED, RUNNING
from ringsum.launch.rules import ANSWERS_A_SECOND
from ringsum.tools.cli.local_jobs import Target
from ringsum.tools.watch import Observer, State, Status

_SECONDS_FOR_A_RESTART = 30.0
_LOOK_EVERY_SECONDS = 0.1
_SECONDS_BETWEEN_LOOKS_AT_A_RESTART = 1
_TIMEOUT = 1200.0
"""More than it takes a job to give up on its storage, and to say why."""
_Timeout = Annotated[float, typer.Option(min=0, help="Seconds to wait for the checkpoint.")]


class _Unanswered(Error):
    """The job has gone without a word."""


def save(target: Target, timeout: _Timeout = _TIMEOUT) -> None:
    """Have a running Job save a checkpoint, and return once that is confirmed.

    The job is found as by `ringsum status`, and the secret comes from RINGSUM_SECRET.
    """
    _order("save", target.observer(), target.board(), timeout)


def pause(target: Target, timeout: _Timeout = _TIMEOUT) -> None:
    """Have a running Job save a checkpoint and end. The command that started it resumes it.

    It returns once the checkpoint is confirmed. The job is found as by `ringsum status`.
    """
    observer, board = target.observer(), target.board()
    try:
        _order("pause", observer, board, timeout)
    except _Unanswered:
        # Those that were asked may have died just after the save, and the agents know of it.
        if not _is_held(board):
            raise
        typer.echo(f"job '{observer.job}' has saved and paused; `ringsum checkpoints` has the step")
    # An agent that came before the others knew of the pause would end with them, and not resume.
    deadline = time.monotonic() + _SECONDS_FOR_A_RESTART
    with suppress(ConnectionError):  # The store of `ringsum run -n` ends with its job.
        while (
            (roster := board.roster()) and roster.phase == RUNNING and time.monotonic() < deadline
        ):
            time.sleep(_LOOK_EVERY_SECONDS)


def _is_held(board: Board) -> bool:
    with suppress(ConnectionError):
        roster = board.roster()
        return bool(roster and roster.has_paused and roster.pause == Cause.ORDER)
    return False


def _look(observer: Observer, board: Board, deadline: float) -> Status:
    """Waits while agents start the job again. A roster that stands still has no agents left."""
    serial, changed_at = None, time.monotonic()
    while not (seen := observer.look()).metrics and (now := time.monotonic()) < deadline:
        roster = None
        with suppress(ConnectionError, PermissionError):
            roster = board.roster()
        if not roster or roster.phase in (CLOSING, ENDED) or _is_held(board):
            break
        if serial is None:
            typer.echo("waiting, since its agents may be starting the job again", err=True)
        if roster.serial != serial or seen.rendezvous:
            serial, changed_at = roster.serial, now
        elif now - changed_at > _SECONDS_FOR_A_RESTART + len(roster.present) / ANSWERS_A_SECOND:
            break
        time.sleep(_SECONDS_BETWEEN_LOOKS_AT_A_RESTART)
    return seen


def _order(what: str, observer: Observer, board: Board, timeout: float) -> None:
    job, number, deadline = observer.job, secrets.randbits(63), time.monotonic() + timeout
    if not (seen := _look(observer, board, deadline)).metrics:
        raise Error(f"cannot {what} job '{job}': {seen.trouble}")
    if seen.state is State.BLOCKED:
        typer.echo(f"waiting, since {seen.trouble}", err=True)
    while (left := deadline - time.monotonic()) > 0:
        if answer := observer.native.order(number, what, left, _SECONDS_FOR_A_RESTART):
            is_done, text = answer
            if not is_done:
                raise Error(f"cannot {what} job '{job}': {text}")
            return typer.echo(f"job '{job}' {text}")
        if not (seen := _look(observer, board, deadline)).metrics and not seen.rendezvous:
            raise _Unanswered(
                f"job '{job}' has stopped answering, and `ringsum checkpoints` shows what it has "
                f"saved: {seen.trouble}"
            )
    raise Error(
        f"job '{job}' has confirmed no checkpoint within {timeout:g} s, and may yet {what}: "
        + seen.trouble
    )
