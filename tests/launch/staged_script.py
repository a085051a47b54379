"""A model of scripts that run some `Job`s and then export, for the staged fleet's workers."""

import signal
from collections import defaultdict
from dataclasses import dataclass, field

from ringsum.checkpoints.restarts import expects_a_folder
from ringsum.core.errors import BROKEN, LOST
from staged_fleet import StagedFleet, Worker

TIMEOUT, SECONDS_TO_SAVE = 300, 4
LEFT = 128 + signal.SIGTERM


@dataclass
class Folder:
    exists: bool = False
    steps: int = 0
    saved: int = 0


@dataclass
class Ring:
    job: tuple
    generation: str
    least: int
    members: list = field(default_factory=list)
    pausing: int = 0
    is_ordered: bool = False
    end: str = ""

    @property
    def crew(self):
        return [worker for worker in self.members if worker.ring is self and worker.is_awake]


class Script(Worker):
    """Each `yield` takes a second."""

    ring = None

    @property
    def is_awake(self):
        return self.running and not (self.hangs or self.host.is_silent) and self.host.code is None

    @property
    def steps(self):
        return self.is_awake and self.ring and len(self.ring.crew) >= self.ring.least

    def script(self):
        self.ring = self.awaits = None
        self.hangs = self.is_signalled = False
        self.course = self._run(self.host.fleet, self.host.script)

    def advance(self):
        try:
            next(self.course)
        except StopIteration as end:
            self.exit(end.value)

    def ask_to_stop(self):
        self.is_signalled = True
        if not self.ring:
            self.exit(-signal.SIGTERM)

    def _run(self, fleet, script):
        fleet.starts.append((fleet.now, self.host))
        yield from range(fleet.dice.randint(1, 6))
        for job in ((script, number) for number in range(fleet.jobs)):
            if fleet.folders[job].saved < fleet.length:
                if self.is_sick:
                    return 1
                if code := (yield from self._train(fleet, job)):
                    return code
            self.report("finished")
            yield from range(fleet.dice.choice([0, 3, 12]))
        if self.told["RANK"] == "0":
            fleet.exports[script] = "half"
            yield from range(15)
            fleet.exports[script] = "whole"
        fleet.parts.add((script, int(self.told["WORLD_SIZE"]), int(self.told["RANK"])))
        return 0

    @property
    def is_sick(self):
        return (self.host, self.told["LOCAL_RANK"]) in self.host.fleet.sick

    def _train(self, fleet, job):
        folder, self.awaits, self.ring, waited = fleet.folders[job], job, None, 0
        folder.exists |= not self.call(expects_a_folder)
        self.report("joining")
        while not self.ring:
            if folder.saved == fleet.length:
                return 0
            if (waited := waited + 1) > TIMEOUT:
                return 1
            yield
        self.report("formed")
        if not folder.exists:
            return BROKEN
        ring, waited, signalled = self.ring, 0, 0
        while not ring.end:
            yield
            waited = 0 if self.steps else waited + 1
            signalled += self.is_signalled
            self.report("stuck", holds=waited > 5)
            if ring.is_ordered:
                self.report("held")
            if self.is_sick or waited > TIMEOUT:
                return 1
            if (signalled > 4 and not (ring.pausing or waited)) or min(signalled, waited) > 60:
                return LEFT
        self.ring = self.awaits = None
        if ring.end == "paused":
            self.report("paused")
            return LOST
        return 0


class TrainingFleet(StagedFleet):
    def __init__(self, folder, dice):
        super().__init__(folder)
        self.dice, self.jobs, self.length = dice, dice.choice([1, 2]), dice.choice([40, 120])
        self.folders, self.exports, self.ring = defaultdict(Folder), {}, None
        self.parts = set()
        self.sick, self.starts, self.pauses, self.goes_on = set(), [], [], True

    def tick(self):
        super().tick()
        workers = [worker for host in self.awake for worker in host.workers]
        self._gather([it for it in workers if it.is_awake and it.awaits and not it.ring])
        if (ring := self.ring) and not ring.end and len(ring.crew) >= ring.least:
            self._step(ring, self.folders[ring.job])
        for worker in workers:
            if worker.is_awake:
                worker.advance()

    def _gather(self, joiners):
        for worker in joiners:
            ring, size = self.ring, int(worker.told["RINGSUM_WORKERS"])
            generation = worker.told["RINGSUM_GENERATION"]
            if not (ring and ring.crew and not ring.end and ring.generation == generation):
                here = {it.name for it in joiners if it.told["RINGSUM_GENERATION"] == generation}
                if not here >= {f"w{rank}" for rank in range(size)}:
                    continue
                self.ring = ring = Ring(worker.awaits, generation, size // 2 + 1)
                self.folders[ring.job].steps = self.folders[ring.job].saved
            assert worker.awaits == ring.job, "a ring has the workers of two jobs"
            ring.members += [worker] * (worker not in ring.members)
            worker.ring = ring

    def _step(self, ring, folder):
        size, signalled = len(ring.crew), sum(worker.is_signalled for worker in ring.crew)
        is_too_many = signalled and (2 * signalled >= size or size - signalled < ring.least)
        ring.pausing += bool(ring.pausing or ring.is_ordered or is_too_many)
        folder.steps += self.goes_on and not ring.pausing
        if folder.steps % 20 == 0 or ring.pausing > SECONDS_TO_SAVE:
            folder.saved = folder.steps
        if folder.saved == self.length:
            ring.end = "finished"
        elif ring.pausing > SECONDS_TO_SAVE:
            ring.end = "paused"
            self.pauses.append(ring)
