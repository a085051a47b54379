"""The launcher's promises, through random signals, deaths, stalls, orders and launches."""

import os
import random
import signal

import pytest
from ringsum.core.errors import LOST
from ringsum.launch.reasons import After
from ringsum.launch.roster import host_of
from staged_fleet import GRACE, Claim, Host, Terms, staged
from staged_script import LEFT, Script, TrainingFleet

FIRST, COUNT = int(os.environ.get("FIRST_SEED", "0")), int(os.environ.get("RULE_SEEDS", "100"))
ONCE_FAILED = 11, 24, 407, 435
HELD, SECONDS_LEFT = 76, 300


class Trial(TrainingFleet):
    """A batch script runs some commands in turn on all hosts, and is requeued when one stops."""

    def __init__(self, folder, dice, after):
        super().__init__(folder, dice)
        self.size, self.per_host = dice.choice([2, 3, 3, 4]), dice.choice([1, 1, 2])
        self.names = [f"n{at}" for at in range(self.size + dice.choice([0, 1, 1, 2]))]
        self.scripts = ["pretrain", "tune"][: dice.choice([1, 2])]
        self.naming = dice.choice(["", "{requeues}", "{requeues}-{script}"])
        self.has_own_arguments = "script" in self.naming and dice.random() < 0.5
        self.requeues, self.faults = 0, dice.randint(1, 5)
        self.drained, self.wakings, self.after = {}, {}, after

    def boot(self, name, script):
        launch = self.naming.format(requeues=self.requeues, script=script)
        claim = Claim("", launch, script + name * self.has_own_arguments, "allocation")
        terms = Terms(self.size, (self.size + 1) // 2, self.per_host, 9, 20, 10, claim)
        self.hosts[name] = host = Host(
            self, name, terms._replace(is_requeued=self.requeues > 0, after=self.after)
        )
        host.script = script
        return host

    def run(self):
        while not all(map(self.launch, self.scripts)):
            self.requeues += 1
            assert self.requeues < 10
        starts = len(self.starts)
        self.boot("late", self.scripts[0])
        self.wait(90)
        assert len(self.starts) == starts, "a late host has run the command again"

    def launch(self, script):
        self.script, self.hosts, self.may_hold = script, {}, False
        for name in self.names:
            self.boot(name, script)
        assert self.until(lambda: any(host.workers for host in self.awake), 90), "it did not run"
        while self.faults and self.living and self.dice.random() < 0.9:
            self.await_a_moment()
            if self.awake:
                self.strike()
        assert self.until(lambda: not self.living, 4 * GRACE), "the launch does not end"
        code = self.result()
        assert code in (0, LOST, *[HELD] * self.may_hold), f"the launch has ended with {code}"
        assert code or self.exports.get(script) == "whole", "it has succeeded with no export"
        if self.after == After.ALL and not code:
            ranks = range(self.roster.size * self.per_host)
            assert {(script, len(ranks), rank) for rank in ranks} <= self.parts, "a part is missing"
        return not code

    @property
    def living(self):
        return [*self.awake, *(host for host in self.wakings if host in self.hosts.values())]

    def until(self, holds, seconds):
        return any(holds() or self.wait(1) for _ in range(seconds))

    def tick(self):
        for host in [host for host, at in self.wakings.items() if at <= self.now]:
            host.is_silent = False
            del self.wakings[host]
        super().tick()
        for host in self.hosts.values():
            assert host.code in (None, 0, LOST, LEFT), f"an agent has failed with {host.code}"
            if host.code == 0 and host not in self.drained:
                assert self.exports.get(host.script) == "whole", "code 0, and no export"
        for at, host in self.starts:
            assert at <= self.drained.get(host, at), "a drained host works again"

    def await_a_moment(self):
        """The edges of a job are short, and have the most ways to go wrong."""
        self.until(lambda: self.stepping or not self.living, self.dice.choice([2, 60, 60]))
        if self.dice.random() < 0.4 and (ring := self.ring):
            self.until(lambda: ring.end or not self.living, self.length)
        self.wait(self.dice.choice([0, 1, 2, 5, 12]))

    def strike(self):
        self.faults -= 1
        host, faults = self.dice.choice(self.awake), [self.time_limit, self.pause, self.warn]
        faults += [self.stall_the_store, self.crash, self.reboot]
        staying = [it for it in self.awake if it.agent._left_at is None and it is not host]
        if len({*staying} - {it for it, _ in self.sick}) >= (self.size + 1) // 2:
            faults += [self.kill, self.terminate, self.preempt, self.stall, self.drain]
            faults += [self.sicken, self.hang] * (len(self.stepping) > 2)
        fault = self.dice.choice(faults)
        print(f"{self.now} s: ---- {fault.__name__} {host.name}")
        fault(host)
        if self.dice.random() < 0.4:
            self.check_the_spares()

    def check_the_spares(self):
        self.goes_on = False

        def are_used():
            fresh = [host for host in self.awake if not host.workers]
            is_whole = len(self.stepping) == self.size * self.per_host
            has_ended = self.folders[self.script, self.jobs - 1].saved == self.length
            return is_whole or has_ended or not fresh

        self.wait(10)
        assert self.until(are_used, GRACE + 900), "a spare idles beside a seat that does no work"
        self.goes_on = True

    def a_worker_of(self, host):
        return self.dice.sample(running := [it for it in host.workers if it.running], len(running))

    def crash(self, host):
        for worker in self.a_worker_of(host)[:1]:
            worker.exit(-signal.SIGKILL)

    def hang(self, host):
        for worker in self.a_worker_of(host)[:1]:
            worker.hangs = bool(worker.steps and len(worker.ring.crew) > worker.ring.least)

    def sicken(self, host):
        self.sick.add((host, "0"))

    def kill(self, host):
        host.is_silent = True

    def reboot(self, host):
        if len(self.awake) > 1:
            self.kill(host)
            self.boot(host_of(host.name), self.script)

    def terminate(self, host):
        host.agent.leave(signal.SIGTERM)

    def preempt(self, host):
        self.terminate(host)
        self.wait(2)
        self.kill(host)

    def stall(self, host):
        host.is_silent, self.wakings[host] = True, self.now + self.dice.choice([5, 40, 90])

    def drain(self, host):
        if self.dice.random() < 0.5:
            self.stall(host)
        self.drained[host] = float("inf")
        if not super().drain(host):
            self.drained[host] = self.now
            assert self.until(lambda: host.code is not None, 200), "a drained agent stays"

    def warn(self, host):
        for each in self.awake:
            each.agent.warn(signal.SIGUSR1)
        self.crash(host)

    def stall_the_store(self, _):
        self.has_a_store = False
        self.wait(self.dice.choice([5, 20, 60]))
        self.has_a_store = True

    def pause(self, _):
        if self.stepping and not (ring := self.ring).pausing:
            ring.is_ordered = self.may_hold = True
            if self.until(lambda: ring.end == "paused", 10):
                self.until(lambda: not self.living, SECONDS_LEFT)
                assert self.result() == HELD, "a confirmed pause does not hold"

    def time_limit(self, host):
        pauses = len(self.pauses)
        if self.dice.random() < 0.3:
            self.hang(host)
        for each in self.living:
            self.terminate(each)
        if self.stepping and self.dice.random() < 0.3:
            self.stall_the_store(host)
        self.until(lambda: not self.living, SECONDS_LEFT - 60)
        if len(self.pauses) > pauses:
            assert self.result() == LOST, "a warned job has saved, and is not requeued"


@pytest.mark.parametrize("seed", sorted({*range(FIRST, FIRST + COUNT), *ONCE_FAILED}))
def test_the_launcher_keeps_its_promises(tmp_path, monkeypatch, seed):
    after = After.LEADER if seed % 3 == 0 else After.ALL
    staged(Trial(tmp_path, random.Random(seed), after), monkeypatch, Script, seed).run()
