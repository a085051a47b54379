"""What a fleet's agents cost their store: python -m benchmarks.agents --hosts 1000 --store etcd

The agents' delegates are real, each with its own connections, but they are threads of a few
processes and have no workers. Each stands for a host in lockstep, whose ring steps until told.
"""

import argparse
import multiprocessing
import os
import threading
import time
from collections.abc import Callable
from typing import Any

import psutil
from ringsum.lab import Fleet, StoreKind
from ringsum.launch.board import Board
from ringsum.launch.delegate import Delegate
from ringsum.launch.identity import Claim
from ringsum.launch.reasons import Fate
from ringsum.launch.roster import ENDED, RUNNING, Report, Roster, Terms, new_agent

READS, WRITES, READ_BYTES, WRITTEN_BYTES = range(4)


class Counted:
    """Stands in front of one agent's store."""

    def __init__(self, store: Any, counts: Any) -> None:
        self._store, self._counts = store, counts

    def is_at(self, key: str, version: int) -> bool:
        self._counts[READS] += 1
        return self._store.is_at(key, version)

    def read(self, key: str) -> tuple[int, bytes | None]:
        version, value = self._store.read(key)
        self._counts[READS] += 1
        self._counts[READ_BYTES] += len(value or b"")
        return version, value

    def swap(self, key: str, version: int, value: bytes) -> bool:
        self._counts[WRITES] += 1
        self._counts[WRITTEN_BYTES] += len(value)
        return self._store.swap(key, version, value)


def play(numbers: range, terms: Terms, url: str, secret: str, world: Any, counts: Any) -> None:
    """`world` has the generation that has failed, how many hosts are dead, and whether it ends."""
    everyone = frozenset(f"w{rank}" for rank in range(terms.hosts))

    class Watching(Delegate):
        def _stepping(self) -> frozenset[str] | None:
            is_well = self.roster and self.roster.generation > world[0] and not world[2]
            return everyone if is_well else frozenset()

    delegates = {}
    for number in numbers:
        board, agent = Board(url, "scale", secret), new_agent(f"host-{number:04}")
        board._store = Counted(board._store, counts)
        delegates[number, agent] = Watching(board, agent, terms)
    tickets: dict[str, tuple[Roster, int]] = {}
    while True:
        for (number, agent), delegate in delegates.items():
            if number < world[1]:
                delegate.close()
            if delegate.error:
                raise delegate.error
            report = Report(terms.claim, terms.hosts, "10.0.0.1:29500")
            if roster := delegate.roster:
                if tickets.get(agent, (None,))[0] is not roster:
                    at = roster.seat_of(agent)
                    tickets[agent] = roster, 0 if at is None else roster.seats[at].ticket
                is_lost = roster.generation <= world[0]
                fate = Fate.FAILED if is_lost else Fate.FINISHED if world[2] else Fate.WORKING
                report = report._replace(ticket=tickets[agent][1], is_whole=True, has_formed=True)
                report = report._replace(fate=fate, is_in_a_ring=fate == Fate.WORKING)
                report = report._replace(is_lost=is_lost, failure=75 * is_lost)
            delegate.offer(report)
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=1000)
    parser.add_argument("--store", type=StoreKind, default=StoreKind.COORDINATOR)
    given = parser.parse_args()
    hosts, spares = given.hosts, max(1, given.hosts // 10)
    terms = Terms(hosts, (hosts + 1) // 2, 1, restarts=3, wait=60, lost_after=10, claim=Claim())
    context, cores = multiprocessing.get_context("spawn"), len(os.sched_getaffinity(0))
    world = context.RawArray("q", [-1, 0, 0])
    counts = [context.RawArray("q", 4) for _ in range(4 * cores)]

    with Fleet(["true"], 1, store=given.store, has_disk=True) as lab:
        lab.store.start()
        board = Board(lab.store.url, "scale", lab.secret)
        members = [psutil.Process(member.pid) for member in lab.store.members.values()]

        def totals() -> list[float]:
            cpu = sum(sum(member.cpu_times()[:2]) for member in members)
            return [time.monotonic(), cpu, *map(sum, zip(*counts, strict=True))]

        def measure(what: str, is_over: Callable[[Roster], object]) -> None:
            before = totals()
            while not ((roster := board.roster()) and is_over(roster)):
                time.sleep(0.1)
            seconds, cpu, *calls = (now - then for now, then in zip(totals(), before, strict=True))
            reads, writes, read, written = (each / seconds for each in calls)
            print(
                f"| {what} | {seconds:.1f} s | {reads:.0f} | {writes:.1f} | {read / 1e3:.0f} "
                f"| {written / 1e3:.1f} | {cpu / seconds:.2f} | {len(roster.present)} |",
                flush=True,
            )

        def for_a_while(what: str, seconds: float) -> None:
            threading.Timer(seconds, (over := threading.Event()).set).start()
            measure(what, lambda _: over.is_set())

        def runs(generation: int) -> Callable[[Roster], bool]:
            return lambda roster: (roster.generation, roster.phase) == (generation, RUNNING)

        for at, own in enumerate(counts):
            numbers = range(at, hosts + spares, len(counts))
            arguments = numbers, terms, lab.store.url, lab.secret, world, own
            context.Process(target=play, args=arguments, daemon=True).start()
        print("| | time | reads/s | writes/s | kB/s read | kB/s written | store's cores | agents |")
        measure("all hosts start at once", runs(0))
        for_a_while("settling", 20)
        for_a_while("healthy", 30)
        world[0] = 0
        measure("a worker dies, until the next generation", runs(1))
        for_a_while("settling", 20)
        world[0], world[1] = 1, spares
        measure("a tenth of the hosts die, until the next generation", runs(2))
        for_a_while("settling", 10)
        world[2] = 1
        measure("the job ends", lambda roster: roster.phase == ENDED)
        print(*(line for _, line in (board.roster() or Roster(Claim(), 0)).news), sep="\n")


if __name__ == "__main__":
    main()
