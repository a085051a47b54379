"""The real agents, rules and commands, with stand-ins for the clock, the store and the workers."""

import os
import random
import signal
import tempfile
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import typer
from open_bugs import given
from ringsum.core import reporting
from ringsum.core.errors import LOST, Error
from ringsum.launch import agent, board, crew, delegate, health, roster, rules
from ringsum.launch.identity import Claim
from ringsum.launch.reasons import After
from ringsum.launch.roster import Terms, host_of
from ringsum.launch.variables import Layout
from ringsum.tools.cli import hosts as commands
from ringsum.tools.cli.local_jobs import Target

GRACE = 1800


class Store:
    def __init__(self, fleet):
        self.fleet = fleet

    def read(self, key):
        if not self.fleet.has_a_store:
            raise ConnectionError("cannot reach the store")
        return self.fleet.values.get(key, (0, None))

    def is_at(self, key, version):
        return self.read(key)[0] == version

    def swap_in_clear(self, key, version, value):
        return self.swap(key, version, value)

    def swap(self, key, version, value):
        if is_current := self.is_at(key, version):
            self.fleet.values[key] = version + 1, value
        return is_current


class Worker:
    """Stands in for the process of a `Job`, and reports as that does."""

    def __init__(self, host, name, command, env, output):
        self.host, self.name, self.env = host, name, env
        self.starts, self.started_at, self.returncode, self.hangs = 0, 0, None, False
        host.workers.append(self)

    @property
    def running(self):
        return self.returncode is None

    @property
    def steps(self):
        return self.running and not self.hangs

    def start(self, env):
        self.starts, self.started_at, self.returncode = self.starts + 1, self.host.fleet.now, None
        self.told = self.env | (env or {})
        self.script()

    def script(self):
        self.join()

    def join(self):
        self.report("joining")
        self.report("formed")

    def call(self, function, **options):
        """As in the worker's own process."""
        with mock.patch.object(os, "environ", self.told):
            return function(**options)

    def report(self, word, **options):
        plain = partial(reporting.report, word)
        self.call(getattr(reporting, f"report_{word}", plain), **options)

    def exit(self, code):
        self.returncode = code if self.running else self.returncode

    def pause(self):
        self.report("paused")
        self.exit(LOST)

    def ask_to_stop(self):
        """The test says what comes of it."""

    def keep_outputs_open(self):
        """It prints nothing."""

    def warn(self, number):
        """A `Job` handles no warning."""


class Host:
    """One life of an agent. To that it is also the supervisor."""

    def __init__(self, fleet, name, terms):
        self.fleet, self.directory = fleet, Path(tempfile.mkdtemp(dir=fleet.folder))
        self.workers, self.code, self.is_silent, self.terms = [], None, False, terms
        self.agent = agent.Agent(
            ["true"],
            Layout(terms.per_host),
            terms,
            board=(own := fleet.board()),
            host=name,
            grace=GRACE,
            supervisor=self,
            **fleet.options,
            output=lambda _, line, __: print(f"{fleet.now} s, {name}: {line}"),
        )
        self.name = self.agent._name
        self.delegate = delegate.Delegate(own, self.name, terms)

    def tick(self):
        try:
            self.delegate.tick()
            self.code = self.agent.tick(self.delegate)
            if self.code is None:
                self.delegate.tick()
        except Error as error:
            print(f"{self.fleet.now} s, {self.name}: {error}")
            self.code = 1


class StagedFleet:
    def __init__(self, folder):
        self.folder, self.hosts, self.values = folder, {}, {}
        self.now, self.has_a_store, self.options = 0, True, {}

    def board(self):
        with mock.patch.object(board._core, "Store", lambda *_: Store(self)):
            return board.Board("", "job", "a secret that is long enough")

    def start(self, seated, spares="", per_host=1, restarts=3, after=After.ALL):
        """Each letter names a host."""
        self.terms = Terms(len(seated), len(seated) // 2 + 1, per_host, restarts, 60, 15, Claim())
        self.terms = self.terms._replace(after=after)
        for names in seated, spares:
            self.add(names)
            self.wait(30)
        given(self.training == sorted(seated * per_host), "all workers train")
        given(self.spares == [*spares], "the spares are listed")
        return self.hosts.values()

    def add(self, names, **claim):
        terms = self.terms._replace(claim=self.terms.claim._replace(**claim))
        self.hosts |= (added := {name: Host(self, name, terms) for name in names})
        return [*added.values()]

    @property
    def roster(self):
        with mock.patch.object(self, "has_a_store", True):
            return self.board().roster()

    @property
    def stepping(self):
        return [worker for host in self.awake for worker in host.workers if worker.steps]

    @property
    def training(self):
        """The host of each worker that steps."""
        return sorted(host_of(worker.host.name) for worker in self.stepping)

    @property
    def spares(self):
        return [*map(host_of, self.roster.spares)]

    @property
    def awake(self):
        return [host for host in self.hosts.values() if host.code is None and not host.is_silent]

    def signal_all(self):
        """As Slurm does before the time limit. All workers that step save and pause."""
        for host in self.awake:
            host.agent.leave(signal.SIGTERM)
        self.wait(1)
        for worker in self.stepping:
            worker.pause()

    def command(self, function, *arguments, **options):
        """Runs a command of `ringsum` while time passes. Returns its code and its lines."""
        lines = []
        with mock.patch.object(typer, "echo", lambda line, **_: lines.append(line)):
            try:
                function(Target(), *arguments, **options)
            except typer.Exit as end:
                return end.exit_code, lines
            except Error as error:
                return 1, [*lines, str(error)]
        return 0, lines

    def drain(self, host):
        return self.command(commands.drain, host_of(host.name))[0]

    def listing(self):
        return self.command(commands.hosts)[1]

    def result(self):
        return self.command(commands.hosts, result=True)[0]

    def wait(self, seconds):
        for _ in range(seconds):
            self.now += 1
            self.tick()

    def tick(self):
        for host in self.awake:
            host.tick()


def staged(fleet, monkeypatch, worker=Worker, seed=0):
    def kill_together(workers):
        for worker in workers:
            worker.exit(-signal.SIGKILL)

    dice = random.Random(seed)
    clock = SimpleNamespace(monotonic=lambda: fleet.now, time=lambda: fleet.now)
    clock.sleep = lambda _: fleet.wait(1)
    place = SimpleNamespace(address="", variables=lambda master: {})
    names = SimpleNamespace(token_hex=lambda size: dice.randbytes(size).hex())
    monkeypatch.setattr(agent, "MeetingPlace", lambda board: place)
    monkeypatch.setattr(agent, "Process", worker)
    monkeypatch.setattr(agent, "_TICK_SECONDS", 1)
    monkeypatch.setattr(reporting, "_open_rings", set())
    monkeypatch.setattr(roster, "secrets", names)
    monkeypatch.setattr(delegate, "random", dice)
    monkeypatch.setattr(delegate.Delegate, "_serve", lambda _: None)
    monkeypatch.setattr(delegate.Delegate, "_lost", lambda *_: set())
    monkeypatch.setattr(delegate.Delegate, "_stepping", lambda _: {w.name for w in fleet.stepping})
    monkeypatch.setattr(delegate.Delegate, "_members", hosts_with_workers, raising=False)
    monkeypatch.setattr(Target, "board", lambda *_: fleet.board())
    for module in agent, crew, delegate, health, rules, commands:
        monkeypatch.setattr(module, "time", clock)
    for module in agent, crew:
        monkeypatch.setattr(module, "kill_together", kill_together)
        monkeypatch.setattr(module, "kill_strays", forget_joiners)
    return fleet


def hosts_with_workers(_, roster):
    """As if the stored ring had a worker of each seat."""
    return {host_of(seat.agent) for seat in roster.seats if seat.agent}


def forget_joiners(folder, worker="w*"):
    for report in folder.glob(f"{reporting.JOINED}{worker}/*"):
        report.unlink()
        report.parent.rmdir()


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    return staged(StagedFleet(tmp_path), monkeypatch)
