"""`ringsum hosts`, `drain` and `resize`: a fleet's hosts, as its agents list them."""

import os
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import replace
from typing import Annotated

import typer

from ringsum.core.errors import Error
from ringsum.core.names import some_of
from ringsum.launch.board import Board
from ringsum.launch.roster import ENDED, RUNNING, Roster, Seat, host_of
from ringsum.tools.cli import options
from ringsum.tools.cli.local_jobs import Target
from ringsum.tools.watch import Observer, State

_LOOK_EVERY_SECONDS = 0.5
_HELD = 76
_GONE_SECONDS = 60.0
_ANSWER_SECONDS = 3.0
_SECONDS_A_WRITE = 5.0
"""Nothing compacts etcd, and this command may be run in a loop for weeks."""

Result = Annotated[
    bool,
    typer.Option(
        "--result",
        help="For a batch script: exit with 1 unless the launch in RINGSUM_LAUNCH has ended, and "
        f"with {_HELD} after a pause or drain that was asked for, so that 75 means requeue.",
    ),
]


def hosts(
    target: Target,
    result: Result = False,
    gone: Annotated[
        str,
        typer.Option(
            help="Declare that these hosts, such as h[5-8], are dead and not just cut off. The "
            "others then go on at once, though they are no majority."
        ),
    ] = "",
) -> None:
    """Show which hosts train, which are spares, and what has happened to them.

    Once the job has ended, the exit code is the job's.
    """
    board = target.board()
    if gone:
        return _say_gone(board, target.observer(), options.host_names(gone, "--gone"))
    silent, reports = _call_the_roll(board, roster := _roster(board)), board.reports(roster)
    typer.echo(f"job {board.job}: {roster.phase}, in generation {max(0, roster.generation)}")
    for at, (seat, workers) in enumerate(zip(roster.seats, _workers(roster, target), strict=True)):
        if not seat.agent and 0 < roster.resized_to <= at:
            continue
        is_silent = seat.agent in silent or (seat.agent and seat.agent not in roster.present)
        host = f"{host_of(seat.agent) or '(free)'}{' (silent)' if is_silent else ''}"
        typer.echo(f"{at:>7}  {host}  {some_of(workers)}")
    for agent in roster.spares:
        kind, why = roster.standing(agent, reports.get(agent))
        typer.echo(f"{kind:>7}  {host_of(agent)}{' (silent)' if agent in silent else ''}{why}")
    for agent in roster.waiting:
        typer.echo(f"  waits  {host_of(agent)}, for another launch")
    for _, line in roster.news:
        typer.echo(line)
    launch = os.environ.get("RINGSUM_LAUNCH", roster.claim.launch)
    if not result:
        raise typer.Exit(roster.code)
    ends = [outcome for outcome in roster.outcomes if outcome.claim.launch == launch]
    if not ends or (roster.claim.launch == launch and roster.phase != ENDED):
        raise Error(f"job {board.job} has no result: its agents still run, died or never started")
    raise typer.Exit(_HELD if ends[-1].is_held else ends[-1].code)


def _workers(roster: Roster, target: Target) -> list[set[str]]:
    """Of each seat. In one process group the script says what a worker is, so the ring is asked."""
    if not roster.claim.is_one_group:
        return [roster.workers_at([at]) for at in range(len(roster.seats))]
    by_host, ring = defaultdict[str, set[str]](set), target.observer().look().ring
    for member in ring.members if ring else ():
        by_host[member.host].add(member.name)
    return [by_host[host_of(seat.agent)] for seat in roster.seats]


def _say_gone(board: Board, observer: Observer, hosts: list[str]) -> None:
    """If the ring cannot go on without them, the word still ends the agents' wait."""
    is_done, words = observer.native.say_gone([], hosts, _GONE_SECONDS)
    refusal = Error(f"job {board.job} cannot go on without {some_of(hosts)}: {words}")
    if not is_done and (seen := observer.look()).metrics and seen.state is not State.BLOCKED:
        raise refusal
    while roster := board.roster():  # An agent that was only stalled must not come back.
        known = {*roster.present, *(seat.agent for seat in roster.seats)}
        gone = {agent for agent in known if host_of(agent) in hosts}
        if not is_done:
            if roster.phase == ENDED or not gone & roster.silent:
                break
            gone &= roster.silent
            seats = [_freed(seat) if seat.agent in gone else seat for seat in roster.seats]
            roster = replace(roster, seats=seats, roll_of_the_stop=roster.roll + 1)
            roster.tell(f"`ringsum hosts --gone` has named {some_of(map(host_of, gone))}")
        if board.replace(_draining(roster, [*gone], now=True)):
            restart = (
                f"the agents no longer wait for {some_of(map(host_of, gone))}, and start again"
            )
            return typer.echo(words if is_done else restart)
    if not is_done:
        raise refusal
    typer.echo(words)


def _freed(seat: Seat) -> Seat:
    return Seat(owed=1, last_host=host_of(seat.agent), is_missed=True)


def _draining(roster: Roster, agents: list[str], *, now: bool) -> Roster:
    """It calls the roll, since one of them may be a spare that has died."""
    draining, hurried = roster.draining + agents, roster.hurried + agents * now
    return replace(roster, draining=draining, hurried=hurried, roll=roster.roll + 1)


def resize(
    target: Target,
    hosts: Annotated[int, typer.Argument(min=1, help="How many hosts are to train.")],
) -> None:
    """Change how many hosts train, for the rest of this launch.

    Spares join, and so do hosts that come later. Or the last hosts leave, and become spares. In
    lockstep all workers get SIGTERM, and start again. `ringsum hosts` shows how far it has come.
    """
    board = target.board()
    while True:
        roster = replace(_running(board), resized_to=hosts)
        roster.tell(f"`ringsum resize` has asked for {hosts} hosts")
        if board.replace(roster):
            return typer.echo(f"job {board.job} has {len(roster.present)} hosts, and wants {hosts}")


def drain(
    target: Target,
    host: Annotated[str, typer.Argument(help="Its name in `ringsum hosts`, or a worker's name.")],
    now: Annotated[
        bool, typer.Option("--now", help="Kill its workers at once, and lose their residuals.")
    ] = False,
) -> None:
    """Take a host out of a running job, and wait until it has left.

    Its workers get SIGTERM, and a spare takes its place. In lockstep all workers get SIGTERM, and
    the job starts again without that host. If too few hosts would be left, the job pauses.
    """
    board, agents = target.board(), list[str]()
    while not agents:
        roster = _running(board)
        if host not in map(host_of, {*roster.present, *roster.silent}):
            seats = zip(roster.seats, _workers(roster, target), strict=True)
            host = next((host_of(it.agent) for it, own in seats if it.agent and host in own), host)
        if not (found := [agent for agent in roster.present if host_of(agent) == host]):
            known = some_of(map(host_of, roster.present))
            raise Error(f"job {board.job} has no host {host}. Its hosts are {known}")
        agents = found if board.replace(_draining(roster, found, now=now)) else []
    while (roster := _roster(board)).phase != ENDED and {*agents} & {*roster.present}:
        time.sleep(_LOOK_EVERY_SECONDS)
    seated = [agent for agent in agents if roster.seat_of(agent) is not None]
    if roster.phase != ENDED and not all(board.reports(roster)[each].is_done for each in seated):
        raise Error(f"the agent on {host} does not answer, and its workers may still be training")
    typer.echo(roster.news[-1][1] if roster.phase == ENDED else f"{host} has left job {board.job}")


def _call_the_roll(board: Board, roster: Roster) -> set[str]:
    """Returns the agents that do not answer. A healthy job would not notice a spare's death."""
    if roster.phase != RUNNING or not roster.spares:
        return set()

    def silent() -> set[str]:
        answers = board.reports(roster).items()
        return {*roster.present} - {agent for agent, it in answers if it.roll >= roster.roll}

    with suppress(ConnectionError):
        is_due = abs(time.time() - roster.listed_at) > _SECONDS_A_WRITE * len(roster.present)
        asked = replace(roster, roll=roster.roll + 1, listed_at=time.time())
        if is_due and not silent() and board.replace(asked):
            roster = asked
        deadline = time.monotonic() + _ANSWER_SECONDS + len(roster.present) / 50
        while silent() and time.monotonic() < deadline:
            time.sleep(_LOOK_EVERY_SECONDS)
        return silent()
    return set()


def _running(board: Board) -> Roster:
    if (roster := _roster(board)).phase == ENDED:
        raise Error(f"job {board.job} is not running: {roster.news[-1][1]}")
    return roster


def _roster(board: Board) -> Roster:
    if not (roster := board.roster()):
        raise Error(
            f"{board.url} knows no agent of job {board.job}. Check its name and RINGSUM_SECRET. "
            "Only a job that `ringsum run --hosts` has started has agents"
        )
    return roster
