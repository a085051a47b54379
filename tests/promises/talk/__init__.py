"""Collectives under the faults of `sum`: large ones, timeouts, the top of the loop, and saves."""

import pickle
import random
from collections import defaultdict
from pathlib import Path

from sum import check, world

FAULTS = ["blink", "signals", "signals", "stall", "stall_most", *world.SILENCING, "churn", "reboot"]
FAULTS += ["massacre", "twin", "go", "hang", "blackout", "suspend", "flap", "mesh", "loss"]
FAULTS += ["resets", "refuse", "store_pause", "store_kill"]


def draw(seed):
    dice = random.Random(f"talk {seed}")
    workers = dice.choice([2, 3, 3, 4, 5, 7, 10, 18])
    join = dict(workers=workers, step_timeout=10)
    join |= dict(min_workers=dice.choice([workers // 2 + 1] * 3 + [1, workers]))
    join |= dice.choice([{}, dict(heartbeat_timeout=1.5)])
    join |= dice.choice([{}, dict(straggler_wait=0.05), dict(straggler_wait=0.2)])
    job = dict(seed=seed, join=join, store=dice.choice(["ringsum", "etcd", "etcd"]))
    job |= dict(large=dice.choice([0, 0, 0.02]), timeouts=dice.choice([0, 0.2]))
    return job | dict(is_early=dice.random() < 0.5, has_ports=False, seconds=75, faults=None)


def run(seed, case, folder, verdict):
    world.WORKER = Path(__file__).resolve().with_name("worker.py")
    job = world.World(folder, vars(case))
    job.run(case.seconds, case.faults or FAULTS)
    (folder / "world.record").write_bytes(b"".join(map(pickle.dumps, job.events)))
    for process in job.process.values():
        process.kill()
    judge(check.read(folder), case.join["min_workers"], verdict)


def judge(events, min_workers, verdict):
    of, first = defaultdict(list), {}
    for event in sorted(events, key=lambda event: event.t):
        of[event.kind].append(event)

    def agrees(promise, key, value, e):
        was, by = first.setdefault(key, (value, f"{e.who}.{e.life}"))
        verdict.hold(promise, was == value, f"{key}: {by} had {was}, {e.who}.{e.life} {value}")

    for e in of["given"]:
        agrees("P9", e.round, e.agreed, e)
        verdict.hold("P11", e.is_right, f"{e.who}.{e.life} had a wrong sum in round {e.round}")
    unknown = {(e.who, e.life, e.round) for e in of["again"] if e.error == "OutcomeUnknown"}
    for e in (e for e in of["given"] if (e.who, e.life, e.round) in unknown):
        verdict.hold("P15", e.is_right, f"{e.who}.{e.life} was misled in round {e.round}")
    for e in of["answer"]:
        agrees("P53", e.key, e.answer, e)
        verdict.hold("P53", e.is_right, f"{e.who}.{e.life} had a wrong {e.verb} at {e.key}")
    saves = {e.saved for e in of["saved"]}
    for e in of["saved"]:
        is_there = e.found == e.saved or (e.found[0] > e.saved[0])
        verdict.hold("P8", is_there, f"{e.who}.{e.life} saved {e.saved}, and found {e.found}")
    verdict.hold("P8", len(saves) == len({round for round, _ in saves}), "two models in one save")
    for e in of["raised"]:
        faults = {fault.fault for fault in of["fault"] if fault.t < e.t}
        if any(text in e.text and kind in faults for text, kind in check.EXPECTED_ERRORS.items()):
            continue
        verdict.hold("P36", False, f"{e.who}.{e.life} raised {e.text}", excuse(e.text))
    for e in of["stuck"]:
        faults = of["burst"][-1].faults if of["burst"] else []
        forgot = "store_kill" in faults and "cannot rule out a later one" in e.logs
        known = "X6: the job was lost, aloud" if forgot else None
        verdict.hold("P37", False, f"never whole after {faults}: {e.logs[-600:]}", known)
    for e in of["over"]:
        verdict.hold("P59", e.has_result or 0 not in e.codes.values(), f"no result: {e.codes}")
        can_end = sum(code != -9 for code in e.codes.values()) >= min_workers
        has_ended = None not in e.codes.values()
        verdict.hold("P60", has_ended or not can_end, f"the job did not end: {e.codes}")
    verdict.counts.update(
        faults=len(of["fault"]),
        steps=len({e.round for e in of["given"]}),
        answers=len(of["answer"]),
        large=sum(getattr(e, "is_large", 0) for e in of["answer"]),
        errors=sum(e.answer[0] in ("CollectiveTimeout", "WorkerMissing") for e in of["answer"]),
        saves=len(saves),
    )


def excuse(text):
    if "has finished without" in text:
        return "X14: a worker came back after the end"
    if "no member still holds the answer" in text:
        return "X14: the answer to a collective was gone"
    return None
