"""A framework's script through faults and restarts, step for step against a run that had none.

At 32 bits that run is the framework's own DDP. Under compression it is ringsum's, and every bit
must be the same, since every save is exact.
"""

import gc
import importlib
import json
import math
import random
import signal
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import disks
from crew import Crew, record
from machines import HUB, Machines
from scenes.frameworks import MODULES

SCRIPT = Path(__file__).with_name("script.py")
PATIENCE, STUCK = 6, 120
FAULTS = ["kill", "kill", "kill_all", "freeze", "freeze", "cut", "cut", "reset", "full", "store"]


def draw(seed):
    dice = random.Random(f"frameworks {seed}")
    framework = ["transformers", "accelerate", "lightning", "speechbrain"][seed % 4]
    workers, batch, accumulation = dice.randint(2, 3), dice.randint(1, 4), dice.randint(1, 2)
    step = workers * batch * accumulation
    rest = 0 if framework == "speechbrain" else dice.randrange(step)
    settings = dice.choice([{"bits": 32}, {"compression": 16}])
    # A signal's save is one flush more, which changes the later bits of a compressed run.
    faults = FAULTS + ["terminate"] * 2 * ("bits" in settings)
    case = dict(framework=framework, workers=workers, batch=batch, accumulation=accumulation)
    case |= dict(samples=step * dice.randint(7, 25) + rest, shuffles=dice.random() < 0.8)
    case |= dict(every=dice.choice([2, 3, 5]), keep=dice.choice([1, 2]), settings=settings)
    return case | dict(epochs=150 * step // case["samples"], faults=faults, plant=None)


class Nemesis:
    def __init__(self, seed, case, folder, verdict):
        self.case, self.dice, self.verdict = case, random.Random(seed), verdict
        self.out, self.crew = disks.mount(folder / "out", 64), Crew(folder, HUB)
        self.names = [f"w{rank}" for rank in range(case.workers)]
        self.machines, self.launch, self.workers = Machines(self.names), -1, []

    def start(self, group, **options):
        self.launch += 1
        options = vars(self.case) | dict(is_ours=True, out=group, pace=0) | options
        settings = dict(CHECK_OPTIONS=json.dumps(options), WORLD_SIZE=self.case.workers)
        settings |= dict(MASTER_PORT=7500 + 20 * self.launch, RINGSUM_GENERATION=self.launch)
        settings |= dict(RINGSUM_PATIENCE=PATIENCE, RINGSUM_JOIN_TIMEOUT=40)
        gc.freeze()  # Or each forked worker's first collection takes seconds.
        self.workers = []
        for rank, name in enumerate(self.names):
            where = dict(LOCAL_RANK=0, LOCAL_WORLD_SIZE=1, MASTER_ADDR=self.machines.ip["w0"])
            where |= dict(CHECK_MACHINE=self.machines.holder[name], GLOO_SOCKET_IFNAME="eth0")
            if not options["is_ours"]:
                where = dict(LOCAL_RANK=rank, LOCAL_WORLD_SIZE=len(self.names), GROUP_RANK=0)
                where |= dict(MASTER_ADDR="127.0.0.1", GLOO_SOCKET_IFNAME="lo")
                where |= dict(TORCHELASTIC_RUN_ID="ddp")
            who = dict(group=group, launch=self.launch, name=name)
            self.workers.append(self.crew.start(SCRIPT, who, RANK=rank, **settings, **where))

    def codes(self):
        return [each.poll() for each in self.workers]

    def steps(self):
        self.crew.read()
        return {
            r.step for r in self.crew.records if r.kind == "stepped" and r.launch == self.launch
        }

    def wait(self, is_so):
        deadline, steps = time.time() + STUCK, self.steps()
        while not is_so() and time.time() < deadline:
            time.sleep(0.02)
            if steps != (steps := self.steps()):
                deadline = time.time() + STUCK
        return self.verdict.hold("P43", is_so(), f"launch {self.launch} hangs: {self.codes()}")

    def has_ended(self):
        return None not in self.codes()

    def run(self):
        self.crew.start_store()
        init = [sys.executable, "-m", "ringsum", "init", "--coordinator", self.crew.url]
        subprocess.run(init, check=True)
        self.start("unbroken", is_ours="bits" not in self.case.settings)
        assert self.wait(self.has_ended) and not any(self.codes()), "the unbroken run has failed"
        while not self.verdict.broken:
            self.start("out", pace=0.05)
            causes = set()
            while not any(self.codes()) and not self.has_ended() and not self.verdict.broken:
                goal = len(self.steps()) + self.dice.randint(2, 16)
                self.wait(lambda goal=goal: len(self.steps()) >= goal or {*self.codes()} != {None})
                time.sleep(self.dice.uniform(0, 0.1))
                if {*self.codes()} == {None}:
                    causes.add(self.strike(self.dice.choice(self.case.faults)))
                else:
                    self.wait(self.has_ended)
            self.wait(self.has_ended)
            record("exits", launch=self.launch, codes=self.codes())
            text = f"launch {self.launch} ends as {self.codes()}, and no fault was its cause"
            self.verdict.hold("P83", any(causes) or not any(self.codes()), text)
            if not any(self.codes()):
                return
            self.verdict.counts["restarts"] += 1
            if self.case.plant == "loses_a_save" and (saves := sorted(self.out.glob("step-*"))):
                subprocess.run(["rm", "-r", *saves], check=True)
                self.case.plant = None

    def strike(self, fault):
        """Returns whether it may end the run."""
        record("fault", fault=fault, launch=self.launch)
        self.verdict.counts.update(["faults", fault])
        victim, seconds = (
            self.dice.choice(self.workers),
            self.dice.choice([0.5, 1, 2, PATIENCE + 3]),
        )
        match fault:
            case "kill" | "kill_all":
                for each in self.workers if fault == "kill_all" else [victim]:
                    each.send(signal.SIGKILL)
            case "terminate":
                victim.send(signal.SIGTERM)
                self.wait(self.has_ended)
            case "freeze":
                victim.send(signal.SIGSTOP)
                time.sleep(seconds)
                victim.send(signal.SIGCONT)
            case "cut":
                rules = self.machines.drop(self.machines.around([victim.name]))
                time.sleep(seconds)
                self.machines.heal(rules)
            case "reset":
                self.machines.run(victim.name, "ss -K state established not dst 127.0.0.1")
            case "store":
                self.crew.start_store(keeps_data=True)
            case "full":
                disks.fill(self.out, self.dice.choice([0, 8, 100, 250, 400]) * 1024)
                time.sleep(1.5)
                disks.free(self.out)
        is_long = fault in ("freeze", "cut") and seconds > PATIENCE
        return is_long or fault in ("kill", "kill_all", "terminate", "full")


def judge(case, records, verdict):
    of = defaultdict(list)
    for each in records:
        of[each.kind, getattr(each, "group", None)].append(each)
    due = {(each.name, each.step): each for each in of["stepped", "unbroken"]}
    for each in of["stepped", "out"]:
        where, other = f"step {each.step} of launch {each.launch}", due.get((each.name, each.step))
        if not verdict.hold("P82", other, f"{where} is past the end"):
            break
        text = f"{each.name} has {each.samples} in {where}, and not {other.samples}"
        verdict.hold("P84", each.samples == other.samples, text)
        pairs = zip(each.values, other.values, strict=True)
        is_same = all(math.isclose(*pair, abs_tol=1e-5) for pair in pairs)
        is_same &= "bits" in case.settings or each.bits == other.bits
        verdict.hold("P87", is_same, f"{each.name} has other weights in {where}")
    for launch, first in {each.launch: each for each in reversed(of["stepped", "out"])}.items():
        saved = max((e.step for e in of["saved", "out"] if e.launch < launch), default=0)
        text = f"step {saved} was saved, and launch {launch} begins with {first.step}"
        verdict.hold("P8", first.step > saved, text)
    missing = due.keys() - {(each.name, each.step) for each in of["stepped", "out"]}
    verdict.hold("P82", not missing, f"the job has ended without {sorted(missing)[:3]}")
    verdict.counts["steps compared"] += len(of["stepped", "out"])


def run(seed, case, folder, verdict):
    importlib.import_module("torch._dynamo")
    importlib.import_module(MODULES[case.framework])
    nemesis = Nemesis(seed, case, folder, verdict)
    nemesis.run()
    nemesis.crew.read()
    judge(case, nemesis.crew.records, verdict)
