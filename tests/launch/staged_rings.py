"""A plain model of rings, their store and a cut in the network, for the staged fleet's agents.

A ring steps while all its members run on one side of the cut and its lease holds. It needs the
store to change its members. A later generation forms at once, whatever the last one is doing.
"""

import json
import random
import signal
import threading
from dataclasses import dataclass
from types import SimpleNamespace

import pytest
from open_bugs import given
from ringsum.core.errors import LOST
from ringsum.launch import delegate
from ringsum.launch.roster import Terms, host_of
from staged_fleet import Claim, Host, StagedFleet, Store, Worker, staged

REPLACE_AFTER = 600
LEASE = 0.75 * REPLACE_AFTER
LEFT = 128 + signal.SIGTERM


@dataclass(eq=False)
class Ring:
    generation: int
    job: int
    members: list
    size: int
    renewed_at: int
    stepping_since: float | None = None
    end: str = ""

    def __post_init__(self):
        self.known = {(it.host, it.name) for it in self.members}


class Script(Worker):
    """Runs some `Job`s, or one ring of `join`, and then its rank's part. It never times out."""

    ring = awaits = None

    @property
    def lives(self):
        return self.running and not self.host.is_silent and self.host.code is None

    def script(self):
        self.ring = self.awaits = None
        self.is_signalled = self.is_stuck = False
        self.course = self._run(self.host.fleet)

    def ask_to_stop(self):
        self.is_signalled = True
        if not (self.ring and self.host.fleet.kind == "job"):
            self.exit(-signal.SIGTERM)

    def advance(self):
        try:
            next(self.course)
        except StopIteration as end:
            self.exit(end.value)

    def _run(self, fleet):
        yield from range(fleet.dice.randint(1, 4))
        if self.told["GROUP_RANK"] == fleet.exits_at_once:
            return 0
        for job in range(fleet.jobs):
            if code := (yield from self._train(fleet, job)):
                return code
            self.report("finished" if fleet.kind == "job" else "closed")
            yield from range(fleet.dice.randint(0, 4))
        fleet.parts.add((int(self.told["WORLD_SIZE"]), int(self.told["RANK"])))
        return 0

    def _train(self, fleet, job):
        self.awaits, waited = job, 0
        if not fleet.has_ended(job):
            self.report("joining")
        if fleet.kind == "lockstep":
            self.report("lockstep")
        while not self.ring:
            if fleet.has_ended(job):
                return 0
            yield
        self.report("formed")
        while not (ring := self.ring).end:
            is_stepping = ring.stepping_since is not None and self in fleet.members_of(ring)
            waited = 0 if is_stepping else waited + fleet.pace
            if self.is_stuck != (waited > 10):
                self.report("stuck", holds=(is_stuck := waited > 10))
                self.is_stuck = is_stuck
            if self.is_signalled and waited > 10:
                return LEFT
            yield
        self.ring = self.awaits = None
        if ring.end == "paused":
            self.report("paused")
        return {"finished": 0, "paused": LOST, "lost": LOST, "replaced": 1}[ring.end]


class Observer:
    """What one host can see of the rings."""

    def __init__(self, host):
        self.host, self.fleet = host, host.fleet

    def last_ring(self):
        self.host.store.read("")
        if (ring := self.fleet.view) and not self.fleet.is_doubted:
            hosts = [] if ring.end in ("finished", "paused") else ring.members
            return 0, ring.generation, [host_of(it.host.name) for it in hosts]
        return None

    def look(self):
        self.host.store.read("")
        ring, status = self.fleet.view, {"ring": None, "metrics": None}
        if ring and any(it.ring is ring and it.lives and not it.host.is_cut for it in ring.members):
            status["ring"] = {"members": [{"name": it.name} for it in ring.members]}
            status["metrics"] = {"blocked": ring.stepping_since is None, "recent": []}
        return json.dumps(status)


class Link(Store):
    def __init__(self, host):
        self.host, self.fleet = host, host.fleet

    def read(self, key):
        if self.host.is_cut:
            raise ConnectionError("cannot reach the store")
        return super().read(key)


class RingFleet(StagedFleet):
    pace = 1
    """The seconds of a tick."""

    def __init__(self, folder, dice, kind, jobs=1):
        super().__init__(folder)
        self.dice, self.kind, self.jobs, self.exits_at_once = dice, kind, jobs, None
        self.rings, self.view, self.is_doubted = [], None, False
        self.finished, self.may_finish, self.parts = 0, False, set()
        self._members = {}

    def stage(self, monkeypatch, seed=0):
        real = {name: vars(delegate.Delegate).get(name) for name in ("_stepping", "_members")}
        staged(self, monkeypatch, Script, seed)
        for name, method in real.items():
            monkeypatch.setattr(delegate.Delegate, name, method, raising=False)
        at_once = lambda target, **_: SimpleNamespace(start=target)  # noqa: E731
        threads = SimpleNamespace(Thread=at_once, Event=threading.Event)
        monkeypatch.setattr(delegate, "threading", threads)
        return self

    def train(self, hosts, spares=0, restarts=3):
        """Starts so many hosts, and returns them in the order of their ranks."""
        self.terms = Terms(hosts, (hosts + 1) // 2, 1, restarts, 60, 10, Claim())
        for count in hosts, spares:
            self.arrive(count)
            self.wait(30)
        given(len(self.stepping) == hosts, "all workers train")
        return [*self.hosts.values()]

    def arrive(self, count):
        return [self.boot(f"n{len(self.hosts)}") for _ in range(count)]

    def until(self, holds, seconds):
        return any(holds() or self.wait(self.pace) for _ in range(0, seconds, self.pace))

    def boot(self, name, ip=""):
        self.hosts[f"{name} {len(self.hosts)}"] = host = Host(self, name, self.terms)
        host.is_cut, host.store = False, Link(host)
        host.agent._meeting = SimpleNamespace(address=f"{ip or name}:1", variables=lambda _: {})
        host.delegate._board._store, host.delegate._observer = host.store, lambda: Observer(host)
        return host

    def has_ended(self, job):
        return self.kind == "job" and job < self.finished

    def members_of(self, ring):
        if ring not in self._members:
            self._members[ring] = {*ring.members}
        return self._members[ring]

    @property
    def stepping(self):
        return [it for ring in self.rings if ring.stepping_since is not None for it in ring.members]

    def wait(self, seconds):
        for _ in range(0, seconds, self.pace):
            self.now += self.pace
            self.tick()

    def tick(self):
        super().tick()
        workers = [it for host in self.awake for it in host.workers if it.lives]
        near = [it for it in workers if not it.host.is_cut and self.has_a_store]
        self._form([it for it in near if it.awaits is not None and not it.ring])
        for ring in self.rings:
            self._step(ring, [it for it in near if it.awaits == ring.job])
        self.rings, self._members = [ring for ring in self.rings if not ring.end], {}
        for worker in workers:
            if worker.lives:
                worker.advance()

    def _form(self, joiners):
        if not joiners:
            return
        key = max((generation_of(it), it.awaits) for it in joiners)
        founders = {it.name: it for it in joiners if (generation_of(it), it.awaits) == key}
        size = int(next(iter(founders.values())).told["RINGSUM_WORKERS"])
        names = [f"w{rank}" for rank in range(size)]
        is_free = not any(ring.generation >= key[0] for ring in self.rings)
        if is_free and founders.keys() >= {*names} and not self.has_ended(key[1]):
            self.view = Ring(*key, [founders[name] for name in names], size, self.now)
            self.rings.append(self.view)
            for worker in self.view.members:
                worker.ring = self.view

    def _step(self, ring, near):
        near = [it for it in near if generation_of(it) == ring.generation]
        if holders := [it for it in near if it.ring is ring]:
            if self.view not in (None, ring):
                ring.end = "replaced"
                return
            ring.renewed_at = self.now
            if self.kind != "lockstep" and not self.is_doubted:
                self._change(ring, holders, near)
        members = [it for it in ring.members if it.ring is ring and it.lives]
        is_whole = members == ring.members and len({it.host.is_cut for it in members}) == 1
        if self.now > ring.renewed_at + LEASE or not (holders or members):
            ring.end = "replaced"
        elif self.kind == "lockstep" and not is_whole:
            ring.end = "lost"
        elif 2 * sum(it.is_signalled for it in members) >= len(members) and is_whole:
            ring.end = "paused"
        elif self.may_finish and is_whole:
            ring.end, self.finished = "finished", ring.job + 1
        if is_whole and holders:
            self.view, self.is_doubted = ring, False
        since = self.now if ring.stepping_since is None else ring.stepping_since
        ring.stepping_since = since if is_whole and not ring.end else None

    def _change(self, ring, holders, near):
        """A quorum evicts and admits. Of the newcomers, only restarts in place count for it."""
        leavers = [it for it in holders if it.is_signalled]
        voters = {it.name for it in near if (it.host, it.name) in ring.known}
        is_cut_off = all(it.lives and it.host.is_cut for it in ring.members)
        if 2 * len(voters) <= ring.size or 2 * len(leavers) >= len(holders) or is_cut_off:
            return
        for worker in leavers:
            worker.exit(LEFT)
        by_name = {it.name: it for it in sorted(near, key=lambda it: it.started_at) if it.lives}
        ring.members = [*by_name.values()]
        ring.size = max(ring.size - len(leavers), len(ring.members))
        ring.known = {it for it in ring.known if it[1] not in by_name}
        ring.known |= {(it.host, it.name) for it in ring.members}
        for worker in ring.members:
            worker.ring = ring


def generation_of(worker):
    return int(worker.told["RINGSUM_GENERATION"])


@pytest.fixture
def rings(request, tmp_path, monkeypatch):
    """An indirect parameter has the kind of script."""
    kind = getattr(request, "param", "job")
    return RingFleet(tmp_path, random.Random(0), kind).stage(monkeypatch)
