"""The agents' rules through random cuts, deaths, drains, resizes, spares and exit codes.

Two generations never step at once, a healthy ring is never ended, enough healthy hosts always
train, and success means that every rank's work was done.
"""

import os
import random
import signal
from dataclasses import replace

import pytest
from ringsum.launch.roster import FAILING, GATHERING, Terms
from ringsum.tools.cli import hosts as commands
from staged_fleet import Claim
from staged_rings import REPLACE_AFTER, RingFleet

FIRST, COUNT = int(os.environ.get("FIRST_SEED", "0")), int(os.environ.get("RULE_SEEDS", "60"))
SECONDS_TO_MEND = 200
SETTLED_SECONDS = 8
"""A ring that has stepped for so long is known to be healthy."""


class Trial(RingFleet):
    def __init__(self, folder, dice, size):
        kind = dice.choice(["job", "job", "join", "lockstep"])
        super().__init__(folder, dice, kind, dice.choice([1, 2]) if kind == "job" else 1)
        self.wanted, per_host = size, dice.choice([1, 1, 2]) if size < 100 else 1
        self.terms = Terms(size, (size + 1) // 2, per_host, 99, 20, 10, Claim())
        self.pace, self.seen, self.is_owed_a_host = 1 + (size > 500), None, False

    def run(self):
        if self.dice.random() < 0.08:
            self.exits_at_once = str(self.dice.randrange(self.wanted))
            self.exits_at_once = self.exits_at_once if self.kind != "lockstep" else None
        self.arrive(self.wanted + self.dice.choice([0, 1, 2, self.wanted]) % 600)
        if self.exits_at_once:
            assert self.until(lambda: not self.awake, SECONDS_TO_MEND), "the launch does not end"
            assert self.result() == 1, "it has succeeded without a step"
            return
        self.mend(0)
        faults = [self.cut, self.cut, self.cut_the_ring, self.kill, self.kill_the_ring]
        faults += [self.crash, self.take_away, self.take_away, self.resize, self.wipe_the_store]
        for fault in self.dice.choices(faults, k=self.dice.randint(1, 4)):
            print(f"{self.now} s: ---- {fault.__name__} of {self.kind}")
            self.mend(fault() or 0)
        self.finish()

    # ---- The promises

    def tick(self):
        healthy = [
            it for it in self.rings if (it.stepping_since or self.now) < self.now - SETTLED_SECONDS
        ]
        members = [it for ring in healthy for it in ring.members]
        super().tick()
        assert sum(it.stepping_since is not None for it in self.rings) < 2, "two rings step"
        before, self.seen = self.seen, self.roster
        if healthy and before and self.seen and before.generation == healthy[0].generation:
            is_stopped = (
                self.seen.phase in (FAILING, GATHERING) or self.seen.identity != before.identity
            )
            is_whole = all(it.lives and it.ring for it in members)
            assert not (is_stopped and is_whole), "a healthy ring is ended"
            seats = {it.host.name for it in members} - {seat.agent for seat in self.seen.seats}
            assert not (seats and is_whole), "a host that steps has lost its seat"

    def mend(self, lease):
        """With enough hosts, all places train. `lease` is the wait for a ring that none can see."""
        well = [it for it in self.awake if it.agent._left_at is None]
        if self.is_owed_a_host or len(well) < self.least:
            well += self.arrive(max(1, self.least - len(well)))
        self.is_owed_a_host, hosts = False, min(self.wanted, len(well))

        def trains():
            return len(self.stepping) == hosts * self.terms.per_host

        self.wait(6)
        assert self.until(trains, SECONDS_TO_MEND + lease), f"{hosts} healthy hosts do not train"
        self.wait(30)

    def finish(self):
        self.may_finish = True
        assert self.until(lambda: not self.awake, SECONDS_TO_MEND), "the launch does not end"
        roster = self.roster
        ranks = range(roster.size * self.terms.per_host)
        if self.result() == 0:
            needed = ranks[:1] if self.kind == "join" else ranks
            assert {(len(ranks), rank) for rank in needed} <= self.parts, "a rank's work is missing"
        else:
            has_lost_a_host = roster.silent or any(seat.owed for seat in roster.seats)
            assert self.kind == "join" and has_lost_a_host, "it has failed for no reason"

    @property
    def least(self):
        return min(self.terms.min_hosts, self.wanted)

    # ---- The faults

    def some(self, hosts):
        share = self.dice.choice([0, 0.3, 0.5, 0.7, 1])
        return self.dice.sample(hosts, max(1, round(share * len(hosts))))

    @property
    def seated(self):
        return [*{it.host: None for it in self.stepping}]

    def cut(self, hosts=None):
        for host in (hosts := hosts or self.some(self.awake)):
            host.is_cut = True
        self.wait(self.dice.choice([4, 30, 60]))
        self.arrive(self.dice.choice([0, 0, 1, self.least]))
        self.wait(self.dice.choice([0, 30, 120, 300]))
        self.dice.shuffle(hosts)
        for at, host in enumerate(hosts):
            host.is_cut = False
            self.wait(self.pace * (at == 0))

    def cut_the_ring(self):
        """One worker may have been evicted before, and wait on the store's side."""
        if self.kind != "lockstep" and len(seated := self.seated) > 2 and self.dice.random() < 0.5:
            seated[-1].is_cut = True
            self.wait(2)
            seated[-1].is_cut = False
        self.cut(self.seated)

    def kill(self, hosts=None):
        for host in (hosts := hosts or self.some(self.seated)):
            host.is_silent = True
        self.wait(self.dice.choice([0, 30]))
        self.is_owed_a_host = True
        if self.dice.random() < 0.3:
            self.boot(hosts[0].name.partition("/")[0])
            return 0
        is_anybody_left = any(it.lives for it in self.view.members) if self.view else False
        return 0 if is_anybody_left else REPLACE_AFTER

    def kill_the_ring(self):
        return self.kill(self.seated)

    def wipe_the_store(self):
        """Some agent that knows the roster must reach it first."""
        if len(self.awake) == len(self.seated):
            self.arrive(1)
            self.mend(0)
        self.values, self.view, self.is_doubted = {}, None, True
        if self.dice.random() < 0.5:
            return self.cut_the_ring()
        self.kill()
        return REPLACE_AFTER

    def crash(self):
        for worker in self.some(self.stepping):
            worker.exit(self.dice.choice([1, 3, -signal.SIGKILL, -signal.SIGSEGV]))

    def take_away(self):
        """By an order, or by a warned preemption."""
        if len(self.awake) <= self.least:
            self.arrive(1)
            self.wait(60)
        host = self.dice.choice(
            [self.seated[0], self.dice.choice(self.awake)] if self.seated else self.awake
        )
        if self.dice.random() < 0.5:
            host.agent.leave(signal.SIGTERM)
        else:
            (board := self.board()).replace(
                replace(it := board.roster(), draining=[*it.draining, host.name])
            )
        assert self.until(lambda: host.code is not None, SECONDS_TO_MEND), "a host does not leave"

    def resize(self):
        self.wanted = self.dice.randint(2, self.terms.hosts + 1)
        self.command(commands.resize, self.wanted)
        return 20 * self.wanted.bit_length()


def run(seed, sizes, tmp_path, monkeypatch):
    dice = random.Random(seed)
    Trial(tmp_path, dice, dice.choice(sizes)).stage(monkeypatch, seed).run()


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_the_agents_keep_one_run_and_account_for_every_rank(tmp_path, monkeypatch, seed):
    run(seed, [2, 3, 3, 4, 4, 5, 8], tmp_path, monkeypatch)


@pytest.mark.long
@pytest.mark.timeout(3600)
@pytest.mark.parametrize(("seed", "size"), [(0, 40), (1, 40), (2, 40), (3, 200), (4, 1000)])
def test_the_agents_of_a_large_fleet_do_so_too(tmp_path, monkeypatch, seed, size):
    run(FIRST + seed, [size], tmp_path, monkeypatch)
