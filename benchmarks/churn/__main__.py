"""`python -m benchmarks.churn ROW`. It needs root, and at the rows' own sizes eight idle cores.

A step is 1.5 s of sleep, and the state is three times the gradient. Links are in the reference
job's ratio to that, so a copy takes 11.5 s. To measure another release, copy this folder there.
"""

import random
import signal
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import Annotated

import typer
from ringsum.launch.process import Process, kill_together

from benchmarks.churn.fleet import Fleet, cpu_seconds
from benchmarks.churn.host import WARNING_SECONDS


@dataclass(frozen=True)
class Row:
    act: Callable[["Row", Fleet, list[Process], random.Random], str]
    """Given the victims' processes. It returns its figures."""
    victims: float
    """Their share of the workers. They are drawn at random, but are never the first."""
    victims_a_process: int
    workers: int = 256
    values: int = 1_200_000
    is_shaped: bool = True
    seconds: float = 60


def one_by_one(
    number: int, every: float, row: Row, fleet: Fleet, victims: list[Process], dice: random.Random
) -> str:
    """Each is replaced as soon as it has ended, or when its warning has run out."""
    began = due = time.monotonic()
    going: dict[Process, float] = {}
    struck: dict[str, float] = {}
    while (now := time.monotonic()) < began + row.seconds:
        if now >= due:
            victims.append(victim := victims.pop(0))
            victim.signal(number)
            struck[victim.name] = now
            going[victim], due = now + WARNING_SECONDS, due + every * dice.uniform(0.7, 1.3)
        gone = [victim for victim, end in going.items() if now >= end or not victim.running]
        going = {victim: end for victim, end in going.items() if victim not in gone}
        fleet.replace(gone)
        time.sleep(0.02)
    repeats = sum(step.attempts > 1 for step, _ in fleet.periods(began))
    delays = (at - struck[name] for name, at in fleet.found_dead.items())
    print("out after", *(f"{each:.2f}" for each in delays if each >= 0))  # Or it was struck again.
    return f"{repeats} sums repeated, {returns(fleet, began)}, goodput {fleet.goodput(began):.1%}"


def in_a_wave(row: Row, fleet: Fleet, victims: list[Process], dice: random.Random) -> str:
    time.sleep(dice.uniform(0, 1.5))
    began = time.monotonic()
    for victim in victims:
        victim.signal(signal.SIGTERM)
    end = began + WARNING_SECONDS
    left = fleet.until(lambda: time.monotonic() > end or not any(it.running for it in victims), "")
    fleet.replace(victims)
    fleet.until_steps(1, fleet.size)
    clear = sum(event.get("is_clear", False) for event in fleet.events)
    leavers = sum(len(fleet.ranks[victim]) for victim in victims)
    return f"{clear} of {leavers} left whole in {left - began:.1f} s, {returns(fleet, left)}"


def in_a_stampede(row: Row, fleet: Fleet, victims: list[Process], dice: random.Random) -> str:
    kill_together(victims)
    stayers = [host for host in fleet.hosts if host not in victims]
    members = sum(len(fleet.ranks[host]) for host in stayers)
    began = fleet.until_steps(2, members)
    before = [cpu_seconds(stayers[:1]), cpu_seconds(stayers)]
    fleet.replace(victims)
    fleet.until_steps(1, fleet.size)
    first, everyone = cpu_seconds(stayers[:1]) - before[0], cpu_seconds(stayers) - before[1]
    return (
        f"CPU of the first member {first:.2f} s, of the mean one {everyone / members:.2f} s, "
        f"{returns(fleet, began)}"
    )


def returns(fleet: Fleet, since: float) -> str:
    def spread(event: str) -> str:
        seconds = fleet.seconds_to(event, since) or [float("nan")]
        return f"{min(seconds):.1f}/{statistics.median(seconds):.1f}/{max(seconds):.1f} s"

    return f"joined after {spread('joined')}, counted after {spread('counted')}"


ROWS = {
    "kills": Row(partial(one_by_one, signal.SIGKILL, 5), 1 / 16, 1),
    "warnings": Row(partial(one_by_one, signal.SIGTERM, 30), 1 / 16, 1),
    "third": Row(in_a_wave, 1 / 3, 12),
    "stampede": Row(in_a_stampede, 0.4, 40, workers=1000, values=100_000, is_shaped=False),
}


def run(name: str, row: Row, seed: int, verbose: bool) -> bool:
    """Returns whether all answers were right."""
    dice = random.Random(seed)
    ranks, count = (
        dice.sample(range(1, row.workers), row.workers - 1),
        int(row.victims * row.workers),
    )
    victims, rest = in_groups(ranks[:count], row.victims_a_process), ranks[count:]
    groups = [[0], *in_groups(rest, max(16, row.workers // 25)), *victims]
    with Fleet(groups, row.values, row.is_shaped, verbose) as fleet:
        fleet.start()
        warm = fleet.until_steps(2, row.workers)
        began = fleet.until_steps(3)
        healthy, usual = fleet.goodput(warm), statistics.median(s for _, s in fleet.periods(warm))
        try:
            figures = row.act(row, fleet, fleet.hosts[-len(victims) :], dice)
        except TimeoutError as error:
            figures = str(error)
        periods = fleet.periods(began)
        longest = max([seconds for _, seconds in periods] + [time.monotonic() - periods[-1][0].at])
        print(*(f"{it.counted}{'!' * (it.attempts > 1)}:{seconds:.2f}" for it, seconds in periods))
        print(
            f"{name}: {row.workers} workers, seed {seed}: healthy {healthy:.1%}, "
            f"step {usual:.2f} s, "
            f"longest {longest:.2f} s, {len(fleet.evicted)} evicted, {len(fleet.wrong)} wrong, "
            + figures,
            *fleet.wrong[:5],
            sep="\n",
            flush=True,
        )
        return not fleet.wrong


def in_groups(ranks: list[int], size: int) -> list[list[int]]:
    return [ranks[start : start + size] for start in range(0, len(ranks), size)]


def main(
    names: Annotated[list[str], typer.Argument(help=", ".join(ROWS))],
    seed: Annotated[int | None, typer.Option(help="By default a new one.")] = None,
    workers: int | None = None,
    values: float | None = None,
    seconds: float | None = None,
    verbose: bool = False,
) -> None:
    seed = time.time_ns() % 1_000_000 if seed is None else seed
    given = {"workers": workers, "values": values, "seconds": seconds}
    changes = {key: int(value) for key, value in given.items() if value}
    are_right = [run(name, replace(ROWS[name], **changes), seed, verbose) for name in names]
    raise typer.Exit(int(not all(are_right)))


if __name__ == "__main__":
    typer.run(main)
