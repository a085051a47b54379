"""Holds a run's record against the promises of `Job`, which journal/promises.md numbers."""

import json
import math
import re
from collections import Counter, defaultdict
from types import SimpleNamespace

from .launch import LEFT, PAUSED
from .recipe import MIX, SPIKE, SPIKES_EVERY, Recipe, unpack
from .replay import ROUNDING, Replay

SAVE_DEADLINE = 10
STEPS_OF_DELAY = 300
"""For which workers that are late, or read past half a shard, may hold an epoch's last shard."""
SICKNESSES = "sick", "unmount", "full_storage"
GENTLE = "shrink", "calm_drain", "calm_resize"


def judge(case, records, verdict):
    of = defaultdict(list)
    for each in records:
        of[each.kind].append(each)
    items = contents(of["gave"], verdict)
    events = replay(case, of["got"], items, verdict)
    forked = {each.trained_by for each in of["forked"]}
    of_fork = [each for each in of["got"] if each.launch in forked]
    for kind, own in of.items():
        of[kind] = [each for each in own if getattr(each, "launch", None) not in forked]
    saved = checkpoints(case, of, events, verdict)
    forks(case, of, of_fork, saved, events, items, verdict)
    last = next((each.id for each in reversed(saved) if each.id), "start")
    line = ancestry(events, last)
    verdict.counts.update(steps=events[last].result.step, checkpoints=len(saved))
    verdict.counts["evaluations"] += sum(each.what == "valid" for each in line)
    agreement(of["got"], verdict)
    history(saved, line, verdict)
    resumes(of, saved, verdict)
    for turn in range(1 + case.gan):
        batches(case, turn, line, items, of, verdict)
    turns(case, line, of["upset"], verdict)
    tasks(case, line, {each.id for each in of["returned"]}, verdict)
    conservation(of["got"], saved, of["aloud"], events, verdict)
    hand_overs(case, of, verdict)
    even_steps(line, verdict)
    full_steps(case, line, verdict)
    mixing(case, line, items, verdict)
    drops(case, of["log"], items, verdict)
    long_epochs(case, line, verdict)
    shares(line, verdict)
    spikes(case, line, verdict)
    endings(of, saved, events, verdict)
    errors(of, verdict)
    log(of, verdict)
    orders(case, of, saved, verdict)
    readers(of, verdict)
    report(of, saved, verdict)


def contents(gave, verdict):
    items = {}
    for each in gave:
        first = items.setdefault(tuple(each.batch), each.items)
        verdict.hold("J5", first == each.items, f"batch {each.batch} is {first} and {each.items}")
    return items


def replay(case, got, items, verdict):
    """Replays every update and task that any worker made, also in runs that were then lost."""
    first = Replay(case, verdict)
    start = SimpleNamespace(result=SimpleNamespace(state=first.recipe.digest(), step=0, steps={0}))
    events, children = {"start": start}, defaultdict(list)
    for each in got:
        if events.setdefault(each.id, each) is each:
            children[each.after].append(each)
            ids = [tuple(id) for own in getattr(each, "members", {}).values() for id in own]
            each.batches = [(id, items[id]) for id in ids if id in items]
            verdict.hold("J5", len(each.batches) == len(ids), f"nobody computed one of {ids}")
    stack = [("start", first)]
    while stack:
        parent, player = stack.pop()
        for each in children[parent]:
            own = player if each is children[parent][-1] else player.fork()
            each.result = own.apply(each)
            stack.append((each.id, own))
    orphans = [id for id, each in events.items() if not hasattr(each, "result")]
    verdict.hold("J2", not orphans, f"{orphans[:1]} follows a state that no worker made")
    return {id: each for id, each in events.items() if hasattr(each, "result")}


def ancestry(events, id):
    line = []
    while id != "start":
        line.append(events[id])
        id = events[id].after
    return line[::-1]


def agreement(got, verdict):
    """The workers of a run make the same updates and tasks, from the same states."""
    first = {}
    for each in got:
        place = (each.what, each.step, each.epoch, getattr(each, "turn", 0))
        for key in each.after, place:
            other = first.setdefault((each.run, key), each)
            text = f"{each.name} and {other.name} differ in {place} of launch {each.launch}"
            verdict.hold("J1", other.id == each.id, text)


def checkpoints(case, of, events, verdict):
    """Returns those that were confirmed, in order. One that went before it was read has no id."""
    saved = {}
    for entry in of["entry"]:
        if entry.what == "checkpoint":
            new = SimpleNamespace(**entry.kept[-1], id=None, run=entry.run)
            saved[new.name] = new
        tagged = {tag: each.name for each in saved.values() for tag in each.tags}
        due = {*[*saved][-case.keep :], *tagged.values()}
        lost = due - {each["name"] for each in entry.kept}
        verdict.hold("J8", not lost, f"entry {entry.number} does not keep {lost}")
    for each in of["log"]:
        if name := each.entry.get("saved"):
            verdict.hold("J8", name in saved, f"{name} was confirmed, and is not in the folder")
    for audit in of["audit"]:
        name = audit.checkpoint
        if verdict.hold("J8", not audit.error, f"{name} cannot be read: {audit.error}"):
            result = audit.id in events and events[audit.id].result
            is_right = result and result.state == audit.state and saved[name].step in result.steps
            if verdict.hold("J9", is_right, f"{name} does not hold the state of its step"):
                saved[name].id = audit.id
    return [*saved.values()]


def history(saved, line, verdict):
    """No resume goes back past a checkpoint, and the best ones are those that the replay chose."""
    places, reached = {"start": -1} | {each.id: at for at, each in enumerate(line)}, -1
    for each in saved:
        if each.id:
            place = places.get(each.id, -2)
            verdict.hold("J10", place >= reached, f"the job did not go on from {each.name}")
            reached = max(place, reached)
    asked = {each.step for each in line if each.result.tag}
    tagged = {each.step for each in saved if "best" in each.tags}
    verdict.hold("J7", asked == tagged, f"best, but not saved so, or the reverse: {asked ^ tagged}")


def resumes(of, saved, verdict):
    """Each run begins at the checkpoint that was the newest when it took the folder."""
    ids, claims = {each.name: each.id for each in saved}, {}
    for each in of["entry"]:
        claims.setdefault(each.run, ids[each.kept[-1]["name"]] if each.kept else "start")
    for run, first in {each.run: each for each in reversed(of["got"])}.items():
        is_right = run in claims and claims[run] in (first.after, None)
        verdict.hold("J10", is_right, f"run {run} began at step {first.step}, from another state")


def forks(case, of, got, saved, events, items, verdict):
    """A fork goes on from the checkpoint that it named, and from that one's place in the data."""
    for each in of["fork"]:
        verdict.hold("J27", "Traceback" not in each.text, f"fork has crashed: {each.text[-300:]}")
    if got and got[-1].id in events:
        (said,) = [each for each in of["fork"] if each.folder == of["forked"][0].folder]
        step = int(re.search(r"step (\d+)", said.text)[1])
        is_right = {got[0].after, None} & {each.id for each in saved if each.step == step}
        verdict.hold("J27", is_right, f"the fork did not begin at step {step}: {said.text}")
        agreement(got, verdict)
        for turn in range(1 + case.gan):
            batches(case, turn, ancestry(events, got[-1].id), items, of, verdict)


def batches(case, turn, line, items, of, verdict):
    """Each item counts once an epoch in this turn, and only after it has in the first."""
    counted, seen, begun, finished = defaultdict(Counter), set(), set(), 0
    stopped = {each.launch_asked for each in of["stop"]}
    ends = {e.id: e.terms.get("epochs", 0) for e in of["returned"] if e.launch not in stopped}
    bad = {id: own for id, own in items.items() if {*own} & {*case.bad_items}}
    for (epoch, *_), own in bad.items():
        counted[epoch].update(own)

    def finish(epochs):
        for epoch in range(finished, epochs):
            times = [counted[epoch][item] for item in range(case.items)]
            most = max(times) if case.script == "mix" else 1
            wrong = {item: n for item, n in enumerate(times) if not 1 <= n <= most}
            verdict.hold("J5", not wrong, f"items, and how often epoch {epoch} had them: {wrong}")
        return max(finished, epochs)

    for each in line:
        finished = finish(each.epoch)
        if getattr(each, "turn", None) == 0:
            begun.update(id for id, _ in each.batches)
        for id, own in each.batches if getattr(each, "turn", None) == turn else ():
            is_due = id in begun and id not in seen and id[0] >= finished
            verdict.hold("J5", is_due, f"batch {id} counts again in step {each.step}")
            seen.add(id)
            counted[id[0]].update(own)
        finished = finish(ends.get(each.id, 0))
    if case.script in ("stream", "endless", "mix"):
        holes = {(epoch, unit, at - 1) for epoch, unit, at in seen if at} - seen - bad.keys()
        verdict.hold("J5", not holes, f"streams went past {sorted(holes)[:5]}")
    verdict.counts["epochs"] += finished


def turns(case, line, upsets, verdict):
    """A GAN's turns have the same batches in each step.

    The known issue begins with a round that a fault has upset, in that step or the one before, and
    lasts until the second turn has had the batches that it missed.
    """
    steps, owed = defaultdict(lambda: [set(), set()]), set()
    upset = {each.step + later for each in upsets for later in (0, 1)}
    for each in (each for each in line if each.what == "update" and case.gan):
        steps[each.step][each.turn].update(id for id, _ in each.batches)
    if line and line[-1].what == "update" and not line[-1].turn:
        steps.pop(line[-1].step, None)  # The last checkpoint lies between two turns.
    for step, (first, second) in steps.items():
        text = f"only one turn of step {step} has {sorted(first ^ second)}"
        known = "a fault parts a GAN's turns" if owed or step in upset else None
        verdict.hold("J5", first == second, text, known=known)
        owed = (owed | first) - second


def tasks(case, line, ends, verdict):
    """Each runs once whenever it is due, in order, and before the next step or the job's end."""
    every, done = Recipe(case).tasks, Counter()

    def due(step, epoch):
        now = {"steps": step, "epochs": epoch}
        turns = {name: now[unit] // n for name, when in every.items() for unit, n in when.items()}
        return {name: turn for name, turn in turns.items() if turn > done[name]}

    for each in line:
        waiting = {} if getattr(each, "turn", 0) else due(each.step, each.epoch)
        text = f"{each.what} ran at step {each.step}, where {[*waiting]} were due"
        verdict.hold("J6", each.what == next(iter(waiting), "update"), text)
        done |= Counter(
            waiting if each.what == "update" else {each.what: waiting.get(each.what, 0)}
        )
        if each.id in ends:
            left = due(each.result.step, each.epoch)
            verdict.hold("J6", not left, f"the job ended at step {each.step} before {[*left]}")


def conservation(got, saved, aloud, events, verdict):
    """From one step with every worker's residual to the next, through whatever lies between.

    That may be a resume, whose checkpoint owes the residuals' sum unless the log says otherwise.
    """
    heard, last, announced, marks = defaultdict(dict), {}, defaultdict(set), {}
    for each in got:
        if hasattr(each, "residual") and each.id in events:
            heard[each.run, each.id][each.name] = each
            announced[each.run].add(each.written_off)
    firsts = {each.run: each for each in reversed(got)}

    def before_the_resume(run):
        id = firsts[run].after
        savers = [each.run for each in saved if each.id == id and each.run != run]
        while savers and id != "start" and (savers[-1], id) not in marks:
            id = events[id].after
        return savers and marks.get((savers[-1], id))

    for (run, id), workers in heard.items():
        one, total = next(iter(workers.values())), Counter()
        if len(workers) < one.size:
            continue
        for each in workers.values():
            total.update({k: v.double().flatten() for k, v in unpack(each.residual).items()})
        lives = {(each.name, each.life) for each in workers.values()}
        is_resumed, since = run not in last, last.get(run) or before_the_resume(run)
        mark = SimpleNamespace(id=id, total=total, round=one.round, lives=lives, t=one.t)
        last[run] = marks[run, id] = mark
        if not since:
            continue
        if is_resumed:
            is_excused = any(since.t < each.t < one.t for each in aloud)
        else:  # Those who heard of a write-off may all have been replaced since.
            between = {at for at in announced[run] if at <= one.round and not lives & since.lives}
            is_excused = max(between | {e.written_off for e in workers.values()}) > since.round
        if is_excused:
            verdict.counts["spans with a write-off"] += 1
            continue
        gap = {name: since.total[name] - total[name] for name in total}
        size, steps = sum(each.abs().max().item() for each in total.values()), 0
        while id not in (since.id, "start"):
            for name, owed in events[id].result.owed.items():
                gap[name] += owed.flatten()
            size, steps, id = size + events[id].result.size, steps + 1, events[id].after
        worst, name = max((each.abs().max().item(), name) for name, each in gap.items())
        text = f"{worst:.3g} of {name} was lost in the {steps} steps up to {one.step} ({one.id})"
        kind = "resumes conserved" if is_resumed else "spans conserved"
        verdict.counts[kind] += verdict.hold("P3", worst <= ROUNDING * size, text)


def hand_overs(case, of, verdict):
    """Workers that leave a healthy job, with all the time that they want, lose no residual."""
    if "compression" not in case.settings or case.discards:
        return
    ends = of["returned"] + [each for each in of["ended"] if each.code != LEFT]
    for fault in (each for each in of["healed"] if each.fault in GENTLE):
        # The job's end cuts hand-overs short, so only its steps before that count.
        end = min([fault.t, *(each.t for each in ends if each.t > fault.began)])
        until = max((each.t for each in of["got"] if each.t < end), default=0)
        lost = [each.text for each in of["aloud"] if fault.began < each.t < until]
        text = f"{fault.fault} at {fault.began:.0f} lost a residual: {lost[:1]}"
        verdict.counts["calm hand-overs"] += verdict.hold("J28", not lost, text)


def even_steps(line, verdict):
    """Under `batches_per_step`, no step has over half as many again, and the mean is no more."""
    surplus = Counter()
    for each in line:
        if getattr(each, "turn", None) == 0 and (size := each.terms.get("batches_per_step")):
            surplus[each.run] += len(each.batches) - size
            is_right = len(each.batches) <= math.ceil(1.5 * size) and surplus[each.run] <= 2 * size
            text = f"step {each.step} has {len(each.batches)} of {size}, {surplus[each.run]} over"
            verdict.hold("J29", is_right, text)
            verdict.counts["batches a step asked"] += size
            verdict.counts["batches a step given"] += len(each.batches)


def first_turns(line):
    return [each for each in line if getattr(each, "turn", None) == 0]


def full_steps(case, line, verdict):
    """Faults make some steps short. Where the data has no end to do so, a quarter are whole."""
    whole = defaultdict(list)
    for each in first_turns(line) if case.script in ("mix", "endless") else ():
        if size := each.terms.get("batches_per_step"):
            whole[each.run].append(len(each.batches) >= size)
        elif size := each.terms.get("micro_batches"):
            whole[each.run].append(max(map(len, each.members.values())) >= size)
    for run, steps in whole.items():
        text = f"only {sum(steps)} of the {len(steps)} steps of run {run} have their size"
        verdict.hold("J29", len(steps) < 40 or 4 * sum(steps) >= len(steps), text)


def mixing(case, line, items, verdict):
    """After every step, each seat is within two draws of the shares. A bad batch uses one up."""
    seats = max(case.sizes) * max(case.processes, default=1)
    slack = 2 * seats + sum(bool({*own} & {*case.bad_items}) for own in items.values())
    excess = worst = 0.0
    for each in first_turns(line) if case.script == "mix" else ():
        excess += sum(unit % 2 - MIX[1] for (_, unit, _), _ in each.batches)
        worst = max(worst, excess, key=abs)
    if case.script == "mix":
        text = f"the second source has been {worst:+.0f} batches from its share"
        verdict.hold("J5", abs(worst) <= slack, text)


def drops(case, log, items, verdict):
    """No validation batch is bad, and no fault here is a batch's doing."""
    for each in (each.entry for each in log if "dropped" in each.entry):
        is_bad = {*items.get(tuple(each["dropped"]), ())} & {*case.bad_items}
        is_right = bool(is_bad) and " of valid" not in each["warning"].splitlines()[0]
        verdict.hold("J5", is_right, f"a sound batch is gone: {each['warning']:.200}")


def long_epochs(case, line, verdict):
    """One worker alone would need at most a quarter of these steps."""
    batches = (case.items / case.batch + case.shards) / (2 * MIX[1] if case.script == "mix" else 1)
    for epoch, steps in Counter(each.epoch for each in first_turns(line)).items():
        is_right = case.script == "endless" or steps <= STEPS_OF_DELAY + 4 * batches
        verdict.hold("J5", is_right, f"epoch {epoch} has lasted {steps} steps")


def shares(line, verdict):
    """Counts the kinds of update that the run has had."""
    for each in (each for each in line if each.what == "update"):
        sizes = [len(own) for own in each.members.values()]
        has = dict(fewer=max(sizes) - min(sizes) > 1, late=each.late)
        has["halves"] = each.terms["two_rounds"]
        verdict.counts["updates: " + ("+".join(key for key in has if has[key]) or "plain")] += 1


def spikes(case, line, verdict):
    """No later gradient has the size of a spike. A flush in the very next step may."""
    for each in (each for each in line if each.what == "update" and case.spikes):
        if each.step % SPIKES_EVERY not in (*SPIKE, SPIKE.stop):
            most = max(one.abs().max().item() for one in unpack(each.gradients).values())
            verdict.hold("J24", most < case.spikes / 1000, f"step {each.step} has {most:.3g}")


def endings(of, saved, events, verdict):
    stopped = {each.launch_asked for each in of["stop"]}
    losers = {each.loser for each in of["rivals"]}  # The winner may have gone past their end.
    finals = {each.step for each in saved if "final" in each.tags}
    for each in of["returned"]:
        result = each.id in events and events[each.id].result
        is_right = result and result.state == each.state and result.steps & finals
        if is_right and each.launch not in stopped:
            end = each.terms.get("steps", result.step)
            is_right = end in result.steps or (each.launch in losers and end < result.step)
        text = f"run() gave {each.name} of launch {each.launch} a state that is not the final one"
        verdict.hold("J12", is_right, text)
    for run in {each.run for each in pauses(of)}:
        own = [each for each in of["got"] if each.run == run]
        tips = {each.id for each in own} - {each.after for each in own}
        unsaved = tips - {each.id for each in saved if each.run == run}
        verdict.hold("J13", not unsaved, f"run {run} paused, and had not saved {unsaved}")


def errors(of, verdict):
    """But for a dead ring and a refused join, each needs the fault that the documents give it."""
    twins = {each.victim for each in of["fault"] if each.fault == "twin"}
    twins |= {name for each in of["silenced"] for name in each.names}  # Spares took their places.
    losers = {each.loser for each in of["rivals"]}
    forgotten = {each.during for each in of["coordinator"] if each.is_empty}
    forgotten &= {each.launch for each in of["ended"] if "lost or in doubt" in each.text}
    sick = [each for each in of["healed"] if each.fault.startswith(SICKNESSES)]

    def is_expected(each):
        is_sick = any(fault.began < each.t < fault.t + SAVE_DEADLINE for fault in sick)
        match each.error:
            case "JobError" if "does not see what" in each.text:
                return is_sick and each.run is None and each.size == 2
            case "JobError" if "no majority" in each.text:  # One of three had just left.
                flips = [e for e in of["healed"] if e.fault == "flip" and e.began < each.t < e.t]
                left = [e.t for e in of["ended"] if (e.launch, e.code) == (each.launch, LEFT)]
                return each.size == 3 and any(e.began < t < e.t for e in flips for t in left)
            case "JobError":
                return each.launch in losers and bool(re.search("in use|taken over", each.text))
            case "Error":
                return each.name in twins and "has taken this one's place" in each.text
            case "StepAborted" | "OutcomeUnknown":
                return each.launch in forgotten
            case "Unavailable":
                return is_sick and each.run is None
        return each.error in ("RingDead", "JoinError")

    for each in of["ended"]:
        if each.error != "Paused":
            verdict.counts[f"raised {each.error}"] += 1
            text = f"{each.launch}.{each.name}.{each.life} raised {each.error}: {each.text}"
            verdict.hold("J15", is_expected(each), text)


def log(of, verdict):
    """A step is in the log if a worker that made it lived until the job paused or finished."""

    def process(each):
        return each.launch, each.name, each.life

    logged = {(e.entry["step"], e.entry["loss"]) for e in of["log"] if "loss" in e.entry}
    lasting = {*map(process, of["returned"] + pauses(of))}
    for each in of["got"]:
        if getattr(each, "turn", None) == 0 and process(each) in lasting:
            text = f"the log lacks step {each.step + 1} of launch {each.launch}"
            verdict.hold("J16", (each.step + 1, each.loss) in logged, text)


def orders(case, of, saved, verdict):
    """An answer names a confirmed checkpoint, which has every step that came before the order."""
    for each in of["order"]:
        if each.code:
            is_told = each.code == 1 and "Traceback" not in each.text
            verdict.hold("J17", is_told, f"ringsum {each.what} has crashed: {each.text[-300:]}")
            continue
        step, name = re.search(r"saved step (\d+), as (\S+)", each.text).groups()
        named = next((one for one in saved if (one.name, one.step) == (name, int(step))), None)
        if not verdict.hold("J17", named, f"{name} was never confirmed: {each.text}"):
            continue
        before = [e for e in of["got"] if e.run == named.run and e.t < each.began]
        made = max((e.step + (e.what == "update" and not case.gan) for e in before), default=0)
        verdict.hold("J17", named.step >= made, f"{name} answers an order given after step {made}")
        is_last = each.what == "save" or {"paused", "final"} & {*named.tags}
        verdict.hold("J17", is_last, f"the job did not end with {name}: {each.text}")


def readers(of, verdict):
    """A batch's reader has seen all that came before its epoch, or before its evaluation."""
    next_epoch = defaultdict(int)
    for each in of["got"]:
        next_epoch[each.after] = max(each.epoch, next_epoch[each.after])
    for each in of["gave"]:
        if each.saw in next_epoch:
            text = f"batch {each.batch} was read in a state of epoch {next_epoch[each.saw]}"
            verdict.hold("J18", next_epoch[each.saw] >= each.batch[0], text)
    for each in of["scored"]:
        verdict.hold("J18", each.saw == each.state, f"{each.name} scored a stale batch")


def report(of, saved, verdict):
    """The job's record has survived the faults, and ends where the job did."""
    (said,) = of["report"]
    if verdict.hold("J19", not said.code, f"ringsum report has failed: {said.text[-300:]}"):
        summary, last = json.loads(said.text), saved[-1:]
        if last and "final" in last[0].tags:
            text = f"the report ends at step {summary['step']}, and the job at {last[0].step}"
            verdict.hold("J19", summary["step"] == last[0].step, text)
        names = {each["name"] for each in summary["saves"]} - {each.name for each in saved}
        verdict.hold("J19", not names, f"the report has saves that were not confirmed: {names}")


def pauses(of):
    return [each for each in of["ended"] if each.code == PAUSED]
