"""Steps, collectives and saves in lockstep, under the faults of `sum` and whole restarts."""

import pickle
import random
import time
from collections import defaultdict
from pathlib import Path

from sum import check, world

WAITED_OUT = ["blink", "stall", "stall_most", "freeze", "isolate", "unplug", "one_way", "split"]
WAITED_OUT += ["blackout", "suspend", "flap", "mesh", "loss", "resets", "store_pause", "store_kill"]
LOSSES = ["kill", "long_freeze", "long_cut", "refuse"]
AMPLE = 40  # A patience that outlasts any burst of the first kinds.
ALLOWANCE = 25  # Seconds for the other faults of a burst, and for a busy machine.


class World(world.World):
    """Restarts all the workers together, once they have ended by themselves."""

    def supervise(self):
        while not self.is_ending:
            if any(self.process[node].poll() is not None for node in self.workers):
                self.restart()
            time.sleep(0.1)

    def restart(self):
        deadline = time.time() + self.job["join"]["patience"] + ALLOWANCE
        for node in self.workers:
            process, life = self.process[node], self.life[node]
            if (self.folder / f"{node}.{life}.joined").exists():
                while process.poll() is None and time.time() < deadline:
                    time.sleep(0.05)
                self.log("exit", who=node, life=life, code=process.poll())
            self.stop(node)
        for node in self.workers:
            self.start(node)

    def kill(self, node, dice):
        self.stop(node)

    def long_freeze(self, node, dice):
        self.pause(node, self.job["join"]["patience"] + 6)

    def long_cut(self, node, dice):
        self.drop(self.between([node]), self.job["join"]["patience"] + 6)


def draw(seed):
    dice = random.Random(f"talk {seed}")
    join = dict(workers=dice.choice([2, 3, 3, 4, 5, 7, 10, 18]), patience=dice.choice([6, AMPLE]))
    join |= dice.choice([{}, dict(heartbeat_timeout=1.5)])
    job = dict(seed=seed, join=join, store=dice.choice(["ringsum", "etcd", "etcd"]))
    job |= dict(large=dice.choice([0, 0, 0.02]), has_ports=dice.random() < 0.5)
    return job | dict(seconds=75, faults=None, plant=None)


def run(seed, case, folder, verdict):
    world.WORKER = Path(__file__).resolve().with_name("worker.py")
    job = World(folder, vars(case))
    job.run(case.seconds, case.faults or WAITED_OUT + LOSSES)
    (folder / "world.record").write_bytes(b"".join(map(pickle.dumps, job.events)))
    for process in job.process.values():
        process.kill()
    of = defaultdict(list)
    for event in check.read(folder):
        of[event.kind].append(event)
    judge_answers(of, verdict)
    judge_saves(of, verdict)
    judge_losses(of, case.join, verdict)
    verdict.counts.update(
        faults=len(of["fault"]),
        steps=len({e.round for e in of["given"]}),
        answers=len(of["answer"]),
        large=sum(e.is_large for e in of["answer"]),
        saves=len({e.saved for e in of["saved"]}),
        restarts=job.life["w0"],
    )


def judge_answers(of, verdict):
    """Every save is exact, so a step that a restart makes again must have the same bits too."""
    first = {}

    def agrees(promise, key, value, e):
        was, by = first.setdefault(key, (value, f"{e.who}.{e.life}"))
        verdict.hold(promise, was == value, f"{key}: {by} had {was}, {e.who}.{e.life} {value}")

    for e in of["given"]:
        agrees("P9", e.round, e.agreed, e)
        verdict.hold("P11", e.is_right, f"{e.who}.{e.life} had a wrong sum in round {e.round}")
    for e in of["answer"]:
        agrees("P53", e.key, e.answer, e)
        verdict.hold("P53", e.is_right, f"{e.who}.{e.life} had a wrong {e.verb} at {e.key}")


def judge_saves(of, verdict):
    for e in of["saved"]:
        is_there = e.found == e.saved or e.found[0] > e.saved[0]
        verdict.hold("P8", is_there, f"{e.who}.{e.life} saved {e.saved}, and found {e.found}")
    for e in of["resumed"]:
        confirmed = max((s.saved[0] for s in of["saved"] if s.life < e.life), default=0)
        verdict.hold("P8", e.round >= confirmed, f"{confirmed} was saved, and {e.round} resumed")
    for e in of["over"]:
        verdict.hold("P59", e.has_result or 0 not in e.codes.values(), f"no result: {e.codes}")
        codes = {0, 75, -9} if of["fault"][-1].fault == "kill at the end" else {0}
        verdict.hold("P60", set(e.codes.values()) <= codes, f"the job ended with {e.codes}")


def judge_losses(of, settings, verdict):
    for e in of["lost"]:
        since = max((whole.t for whole in of["whole"] if whole.t < e.t), default=0)
        faults = [f for f in of["fault"] if since < f.t < e.t]
        kinds = [f.fault for f in faults]
        text = f"after {[(f.fault, f.who) for f in faults]}, {e.who}.{e.life} raised {e.text}"
        harmless = WAITED_OUT if settings["patience"] == AMPLE else world.GENTLE
        verdict.hold("P38", not set(kinds) <= set(harmless), text)
        if kinds in (["kill"], ["long_freeze"], ["long_cut"]) and e.who != faults[0].who:
            verdict.hold("P55", list(e.workers) == [faults[0].who], text)
    for e in of["raised"]:
        verdict.hold("P43", e.text.startswith("JoinError"), f"{e.who}.{e.life} raised {e.text}")
    for e in of["exit"]:
        verdict.hold("P4", e.code in (75, -9), f"{e.who}.{e.life} ended with {e.code}")
    for e in of["stuck"]:
        faults = of["burst"][-1].faults if of["burst"] else []
        verdict.hold("P4", False, f"never whole after {faults}: {e.logs[-600:]}")
