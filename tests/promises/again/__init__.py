"""Loops that go back to their collectives after a step has raised, and folders that rotate."""

import json
import pickle
import random
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from threading import Thread

from sum import check, world
from talk import excuse

FAULTS = ["signals", "signals", "stall", "stall_most", *world.SILENCING, "churn", "reboot", "flap"]
FAULTS += ["outage", "outage", "long_freeze", "long_freeze", "long_cut", "long_cut", "blackout"]
REPEATED = ["sum", "mean", "gather", "broadcast"]


class World(world.World):
    """Its own faults last until steps abort."""

    def outage(self, node, dice):
        def down(node, dice):
            with self.busy[node]:
                self.stop(node), time.sleep(dice.choice([0, 4, 25])), self.start(node)

        self.at_once(down, dice.sample([w for w in self.workers if w != self.spared], 2), dice)

    def long_freeze(self, node, dice):
        nodes = dice.sample(self.workers, len(self.workers) // 2)
        self.at_once(lambda node, dice: self.pause(node, dice.uniform(10, 28)), nodes, dice)

    def long_cut(self, node, dice):
        self.drop(self.between([node]), dice.uniform(10, 28))


def draw(seed):
    dice = random.Random(f"again {seed}")
    workers = dice.choice([3, 4, 4, 5])
    join = dict(workers=workers, step_timeout=10, heartbeat_timeout=dice.choice([1.5, 3]))
    join |= dict(min_workers=dice.choice([workers // 2 + 1, workers]))
    join |= dice.choice([{}, dict(straggler_wait=0.1)])
    job = dict(seed=seed, join=join, store=dice.choice(["ringsum", "etcd"]), has_ports=False)
    job |= dict(verbs=REPEATED + dice.choice([[], [], ["max", "barrier"]]))
    job |= dict(catches_up=dice.random() < 0.5, goes_back=dice.random() < 0.7)
    return job | dict(seconds=75, faults=None)


def watch(folder, seen):
    """Reads each checkpoint once. One that is still there after that must have been whole."""
    while True:
        for path in folder.glob("step-*"):
            if (round := int(path.name[5:])) not in seen:
                held = []
                with suppress(OSError, ValueError):
                    held = [json.loads((path / name).read_text()) for name in "abc"]
                if held or path.exists():
                    seen[round] = held
        time.sleep(0.01)


def run(seed, case, folder, verdict):
    world.WORKER = Path(__file__).resolve().with_name("worker.py")
    job, seen = World(folder, vars(case)), {}
    Thread(target=watch, args=(folder, seen), daemon=True).start()
    job.run(case.seconds, case.faults or FAULTS)
    (folder / "world.record").write_bytes(b"".join(map(pickle.dumps, job.events)))
    for process in job.process.values():
        process.kill(), process.wait()
    of = defaultdict(list)
    for event in sorted(check.read(folder), key=lambda event: event.t):
        of[event.kind].append(event)
    judge_steps(of, verdict)
    judge_saves(of, dict(seen), folder, verdict)
    judge_end(of, verdict)
    verdict.counts.update(faults=len(of["fault"]), steps=len({e.round for e in of["given"]}))
    verdict.counts.update(retries=len(of["again"]), answers=2 * len(of["used"]), saves=len(seen))


def judge_steps(of, verdict):
    steps, answers = {}, {}
    for e in of["given"]:
        text = f"{e.who}.{e.life} in step {e.round}"
        verdict.hold("P9", steps.setdefault(e.round, e.agreed) == e.agreed, f"{text} differs")
        verdict.hold("P11", e.is_right, f"{text} had a wrong sum")
    for e in of["used"]:
        first = answers.setdefault(e.round, e)
        for ours, theirs in zip(e.answers, first.answers, strict=True):
            text = f"step {e.round}: {e.who}.{e.life} had {ours} after {e.raised}, and "
            text += f"{first.who}.{first.life} {theirs} after {first.raised}"
            verdict.hold("P53", ours == theirs and ours[2], text)


def judge_saves(of, seen, folder, verdict):
    for e in (e for e in of["saved"] if e.round in seen):
        is_right = seen[e.round] == [[e.round, e.model]] * 3
        verdict.hold("P8", is_right, f"{e.who}.{e.life} saved {e.round}, which has {seen[e.round]}")
    last = max((e.round for e in of["saved"]), default=None)
    verdict.hold("P8", not last or (folder / f"step-{last}").is_dir(), f"step-{last} is gone")


def judge_end(of, verdict):
    for e in of["raised"]:
        own = [a.error for a in of["again"] if (a.who, a.life) == (e.who, e.life)]
        text = f"{e.who}.{e.life}, whose last retry was for {own[-1:]}, raised {e.text}"
        verdict.hold("P36", False, text, excuse(e.text))
    for e in of["stuck"]:
        verdict.hold("P37", False, f"never whole: {e.logs[-600:]}")
    for e in of["over"]:
        verdict.hold("P59", e.has_result or 0 not in e.codes.values(), f"no result: {e.codes}")
