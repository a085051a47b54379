"""Holds the record of a job that saves against the promises. The folder is judged as it changes."""

import re
from collections import defaultdict

PROMISE_OF_SAVES = dict(numpy="P8", pytorch="P8", replicas="P91")
PROMISE_OF_SURVIVAL = dict(numpy="P60", pytorch="P65", replicas="P90")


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
        verdict.hold("P71", is_right, text)
    seen = {step for r in of["folder"] for steps in r.steps.values() for step in steps}
    failed = {(r.launch, r.step) for r in of["failed"]}
    for launch, step in first:
        count = step % (case.steps // 3) if case.script == "speechbrain" else step  # In its epoch.
        if count % case.every == 0 and (launch, step + 1) in first and (launch, step) not in failed:
            verdict.hold(saves, step in seen, f"the checkpoint of step {step} never appeared")
    for r in of["failed"] + [r for r in of["raised"] if r.text.startswith("SaveFailed")]:
        was_full = any(
            f.fault == "full" and f.launch == r.launch and f.t < r.t for f in of["fault"]
        )
        verdict.hold(
            survival, was_full or is_replaced(of, r), f"a save failed on a good disk: {r.text}"
        )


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
        short = sum(count != 3 for count in times.values())
        verdict.hold("P84", not short, f"{short} samples did not count once an epoch")


def check_validations(case, of, verdict):
    for r in of["validated"]:
        lacks = 2**24 - 1 - int(r.score) + (case.plant == "unread")
        text = f"{r.name}'s validation after step {r.step} lacks samples {lacks:b}"
        verdict.hold("P86", not lacks, text)


def check_errors(case, of, verdict, survival):
    def faults_before(r):
        return {f.fault for f in of["fault"] if f.launch == r.launch and f.t < r.t}

    for r in (r for r in of["raised"] if not is_replaced(of, r)):
        faults, lost = faults_before(r), "WorkerLost"
        if case.script == "replicas":  # The other process of its replica may have died.
            lost += "|gloo|ConnectionReset"
        is_due = faults & {"kill", "full"} and re.search(lost, r.text)
        is_due = is_due or ("full" in faults and re.search("SaveFailed|No space left", r.text))
        verdict.hold(survival, is_due, f"{r.name} of launch {r.launch} raised {r.text}")
    for r in of["exit"]:
        faults = faults_before(r)
        codes = [0] + [75, -9] * ("kill" in faults) + [1, 70, 75] * ("full" in faults)
        codes += [1] * (case.script == "replicas" and "kill" in faults)
        verdict.hold(survival, r.code in codes, f"{r.who} of launch {r.launch} exited {r.code}")
    for r in of["hung"]:
        verdict.hold("P43", False, f"ranks {r.alive} hung after step {r.step}")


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
    verdict.hold("P60", set(codes) == {0}, f"the job ended with {codes}")
