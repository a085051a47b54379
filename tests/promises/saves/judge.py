"""Holds the record of a job that saves against the promises. The folder is judged as it changes."""

import re
import time
from collections import defaultdict

PROMISE_OF_SAVES = dict(numpy="P8", pytorch="P8", own_files="P8", replicas="P91")
PROMISE_OF_SURVIVAL = dict(numpy="P60", pytorch="P65", own_files="P65", replicas="P90")
KNOWN_ERRORS = {
    r"later epoch|model of a later one": "a copy from a later epoch needs a restart",
    r"has closed its model": "a replica exits if a save fails on only one of its processes",
    r"TooFarBehind": "X14: a worker that is too far behind needs a restart",
}


def judge(case, records, result, verdict):
    of = defaultdict(list)
    for r in records:
        of[r.kind].append(r)
    survival = PROMISE_OF_SURVIVAL.get(case.script, "P83")
    check_steps(case, of, verdict, survival)
    if case.counts_samples and case.script not in PROMISE_OF_SAVES:
        check_samples(case, of, verdict)
    check_validations(case, of, verdict)
    check_errors(case, of, verdict, survival)
    check_end(case, of, result, verdict)


def check_steps(case, of, verdict, survival):
    first, saves = {}, PROMISE_OF_SAVES.get(case.script, "P87")
    for r in of["stepped"]:
        other = first.setdefault((r.launch, r.step), r)
        verdict.hold(
            survival, r.marks == other.marks, f"{r.name} differs from {other.name} at step {r.step}"
        )
    for r in of["launched"]:
        steps = sorted(step for launch, step in first if launch == r.launch)
        is_right = steps == list(range(r.step + 1, r.step + 1 + len(steps)))
        text = f"launch {r.launch} had a checkpoint of step {r.step}, and made steps {steps[:3]}..."
        verdict.hold("P71", is_right or follows_an_idle_step(of, r, steps), text)
    if case.script == "own_files":
        return
    seen = {step for r in of["folder"] for steps in r.steps.values() for step in steps}
    failed = {(r.launch, r.step) for r in of["failed"]}
    for launch, step in first:
        if step % case.every == 0 and (launch, step + 1) in first and (launch, step) not in failed:
            verdict.hold(saves, step in seen, f"the checkpoint of step {step} never appeared")
    for r in of["failed"] + [r for r in of["raised"] if r.text.startswith("SaveFailed")]:
        was_full = any(
            f.fault == "full" and f.launch == r.launch and f.t < r.t for f in of["fault"]
        )
        verdict.hold(
            survival, was_full or is_replaced(of, r), f"a save failed on a good disk: {r.text}"
        )


def follows_an_idle_step(of, launched, steps):
    """A step without members changes nothing, so its checkpoint looks like the one before."""
    folder = [r for r in of["folder"] if r.t < launched.t]
    newest = max(folder[-1].steps.values(), default=[]) if folder else []
    return steps[0] - 1 in newest and steps[-1] - steps[0] == len(steps) - 1


def is_replaced(of, r):
    """Whether this is the record of a run that woke after a requeue, and so must fail."""
    return any(later.launch > r.launch and later.t < r.t for later in of["launched"])


def check_samples(case, of, verdict):
    """A resume makes its steps again, so the last launch to make a step has the word on it."""
    history = {r.step: r.counted for r in sorted(of["stepped"], key=lambda r: r.launch)}
    times = dict.fromkeys(range(case.steps // 3 * case.workers * 4), 0)
    if case.plant == "repeated":
        history[5] = history[4]
    for step, samples in sorted(history.items()):
        for sample in samples:
            times[sample] += 1
        fewest = min(times.values())
        early = [sample for sample in samples if times[sample] > fewest + 1]
        owed = [sample for sample in times if times[sample] == fewest]
        text = f"step {step} counts {early[:4]} again, while {len(owed)} are owed: {owed[:4]}"
        if not verdict.hold("P84", not early, text):
            return
    if of["finished"]:
        known = None
        if case.script in ("trainer", "lightning"):
            known = "Lightning's and Trainer's last epoch lacks what faults have cost"
        short = sum(count != 3 for count in times.values())
        verdict.hold("P84", not short, f"{short} samples did not count once an epoch", known)


def check_validations(case, of, verdict):
    known = None
    if case.script in ("accelerate", "fabric"):
        known = "under Accelerate and Fabric a validation lacks a lost worker's samples"
    for r in of["validated"]:
        lacks = 2**24 - 1 - int(r.score) + (case.plant == "unread")
        text = f"{r.name}'s validation after step {r.step} lacks samples {lacks:b}"
        verdict.hold("P86", not lacks, text, known if lacks > 0 else None)


def check_errors(case, of, verdict, survival):
    for r in of["raised"]:
        life = r.launch, r.name, r.life
        has_stepped = any((s.launch, s.name, s.life) == life for s in of["stepped"])
        is_late = any(f.launch == r.launch and f.t < r.t for f in of["finished"])
        was_struck = any(
            (f.launch, f.who) == life[:2] and r.t - 10 < f.t < r.t for f in of["fault"]
        )
        if is_replaced(of, r):
            continue
        if r.text.startswith("SaveFailed") or ("No space left" in r.text and was_struck):
            continue
        if (
            r.life
            and not has_stepped
            and re.match("FileNotFound|.*(No such file|Can't find)", r.text)
        ):
            continue  # The script's own load raced with a rotation.
        if case.script == "replicas" and was_struck and re.search("gloo|ConnectionReset", r.text):
            continue  # The other process of its replica had died.
        known = next(
            (issue for text, issue in KNOWN_ERRORS.items() if re.search(text, r.text)), None
        )
        has_finished = any((f.launch, f.name, f.life) == life for f in of["finished"])
        if is_late and (not has_finished or "without this worker, which was away" in r.text):
            known = "X14: a worker that comes back after the end fails"
        verdict.hold(survival, False, f"{life} raised {r.text}", known)
    for r in of["exit"]:
        codes = (0, 1, -9, 70) if case.script == "own_files" or lacked_room(of) else (0, 1, -9)
        verdict.hold(survival, r.code in codes, f"{r.who} exited with {r.code}")
    for r in of["lost"]:
        verdict.hold(
            survival, False, f"all of launch {r.launch} ended by themselves, at step {r.step}"
        )
    for r in of["hung"]:
        verdict.hold("P43", False, f"ranks {r.alive} hung after step {r.step}")


def cleared_a_dead_job(records):
    """Whether rank 0 has just cleared the folder and the others had ended by then."""
    recent = [r for r in records if r.t > time.time() - 5 and getattr(r, "launch", None) == 0]
    has_ended = any(r.kind == "finished" or "SaveFailed" in getattr(r, "text", "") for r in recent)
    return has_ended and any(r.kind == "clears" and r.life for r in recent)


def lacked_room(of):
    """A job that cannot write its result may fail."""
    last = of["launched"][-1].launch
    return any(r.launch == last and r.fault == "full" and "final" in r.where for r in of["fault"])


def check_end(case, of, result, verdict):
    last = of["launched"][-1].launch
    codes = [r.code for r in of["exit"] if r.launch == last]
    finals = {tuple(r.marks) for r in of["finished"] if r.launch == last}
    if 0 in codes:
        is_there = len(finals) == 1 and result and set(*finals) <= set(result)
        verdict.hold("P59", is_there, f"exit 0, and the result holds {result} and not {finals}")
    if lacked_room(of):
        return
    known = None
    if case.script == "own_files" and any(r.who == "w0" for r in of["fault"]):
        known = "a job that writes its own files exits 70 once rank 0 has been away"
    verdict.hold("P60", 0 in codes and 70 not in codes, f"the job ended with {codes[-5:]}", known)
