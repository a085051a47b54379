"""The real agents, crews and rules, with stand-ins for the clock, the store and the workers."""

import signal
import time
from dataclasses import replace
from types import SimpleNamespace

import pytest
from open_bugs import given
from ringsum.core.errors import LOST
from ringsum.core.reporting import FINISHED, FORMED, JOINED, PAUSED
from ringsum.launch import agent, crew, rules
from ringsum.launch.roster import ENDED, Roster, Terms, host_of
from ringsum.launch.variables import Layout

GRACE = 1800


class Worker:
    """Stands in for the process of a `Job`, and reports as that does."""

    def __init__(self, host, name, command, env, output):
        self.host, self.name, self.env = host, name, env
        self.starts, self.started_at, self.returncode, self.hangs = 0, 0, None, False
        host.workers.append(self)

    @property
    def running(self):
        return self.returncode is None

    def start(self, env):
        self.starts, self.started_at, self.returncode = self.starts + 1, self.host.fleet.now, None
        self.script()

    def script(self):
        self.join()

    def join(self):
        (self.host.directory / f"{FINISHED}{self.name}").unlink(missing_ok=True)
        self.report(JOINED)
        self.report(FORMED)

    def report(self, word):
        (self.host.directory / f"{word}{self.name}").touch()

    def exit(self, code):
        self.returncode = code if self.running else self.returncode

    def pause(self):
        (self.host.directory / PAUSED).touch()
        self.exit(LOST)

    def ask_to_stop(self):
        """The test says what comes of it."""

    def warn(self, number):
        """A `Job` handles no warning."""


class Host:
    """To its agent it is also the supervisor and the delegate."""

    period = 0.2

    def __init__(self, fleet, name):
        self.fleet, self.directory = fleet, fleet.folder / name
        self.directory.mkdir()
        self.workers, self.code, self.is_silent = [], None, False
        self.roster, self.heard_at, self.first_roll = fleet.roster, fleet.now, fleet.roster.roll
        self.agent = agent.Agent(
            ["true"],
            Layout(fleet.terms.per_host),
            fleet.terms,
            board=SimpleNamespace(url="", job="job"),
            host=name,
            grace=GRACE,
            supervisor=self,
            output=lambda _, line, __: print(f"{fleet.now} s, {name}: {line}"),
        )
        self.name = self.agent._name

    def tick(self):
        """One turn of `Agent.run`."""
        if self.fleet.has_a_store:
            self.roster, self.heard_at = self.fleet.roster, self.fleet.now
        if self.roster.phase == ENDED:
            self.agent._stand_up()
            self.code = self.roster.code
            return
        self.agent._follow(self.roster)
        if self.fleet.has_a_store:
            rolls = {"first_roll": self.first_roll, "roll": self.roster.roll}
            self.fleet.reports[self.name] = self.agent._report()._replace(**rolls)
        self.code = self.agent._parting(self, self.roster)


class StagedFleet:
    def __init__(self, folder):
        self.folder, self.hosts, self.reports = folder, {}, {}
        self.roster, self.has_a_store = Roster("shape", 1), True
        self.now = self._roll_at = self._epoch_at = 0

    def start(self, seated, spares="", per_host=1):
        """Each letter names a host."""
        self.terms = Terms(len(seated), len(seated) // 2 + 1, per_host, 3, 60, 15, "shape")
        for names in seated, spares:
            self.hosts |= {name: Host(self, name) for name in names}
            self.wait(30)
        given(self.training == sorted(seated * per_host), "all workers train")
        given(self.spares == [*spares], "the spares are listed")
        return self.hosts.values()

    @property
    def stepping(self):
        workers = (worker for host in self._awake for worker in host.workers)
        return [worker for worker in workers if worker.running and not worker.hangs]

    @property
    def training(self):
        """The host of each worker that steps."""
        return sorted(host_of(worker.host.name) for worker in self.stepping)

    @property
    def spares(self):
        return [*map(host_of, self.roster.spares)]

    def signal_all(self):
        """As Slurm does before the time limit. All workers that step save and pause."""
        for host in self._awake:
            host.agent.leave(signal.SIGTERM)
        self.wait(1)
        for worker in self.stepping:
            worker.pause()

    def drain(self, host):
        self._write(replace(self.roster, draining=[host.name], roll=self.roster.roll + 1))

    def wait(self, seconds):
        for _ in range(seconds):
            self.now += 1
            for host in self._awake:
                host.tick()
            if not self.has_a_store:
                self._roll_at = self.now
            elif self._awake and self.roster.phase != ENDED:
                ages = self.now - self._roll_at, self.now - self._epoch_at
                sight = rules.Sight(self.reports, *ages, self._members, set)
                self._write(rules.decide(self.roster, self.terms, sight))

    @property
    def _awake(self):
        return [host for host in self.hosts.values() if host.code is None and not host.is_silent]

    def _members(self):
        return {worker.name for worker in self.stepping}

    def _write(self, roster):
        if roster.roll != self.roster.roll:
            self._roll_at = self.now
        if roster.epoch != self.roster.epoch:
            self._epoch_at = self.now
        for _, line in sorted({*roster.news} - {*self.roster.news}):
            print(f"{self.now} s: {line}")
        if roster != self.roster:
            self.roster = replace(roster, serial=roster.serial + 1)


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    def kill_together(workers):
        for worker in workers:
            worker.exit(-signal.SIGKILL)

    fleet = StagedFleet(tmp_path)
    clock = SimpleNamespace(monotonic=lambda: fleet.now, time=time.time)
    place = SimpleNamespace(address="", variables=lambda master: {})
    monkeypatch.setattr(agent, "MeetingPlace", lambda board: place)
    monkeypatch.setattr(agent, "Process", Worker)
    for module in agent, crew:
        monkeypatch.setattr(module, "time", clock)
        monkeypatch.setattr(module, "kill_together", kill_together)
        monkeypatch.setattr(module, "kill_strays", lambda *_: None)
    return fleet
