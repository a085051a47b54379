"""One run at a time: silent rings, newcomers, and restarts of the whole job."""

import time
from signal import SIGCONT, SIGKILL, SIGSTOP

FORGOTTEN = "newcomers replace a silent run that the store has forgotten"


def silent_ring(stage):
    """All stand still while new processes take their names. Then the old ones wake."""
    form = stage.choose("waits", "lease ends", "requeue", "store forgets", "operator")
    both = dict(RINGSUM_REPLACE_AFTER=stage.dice.randint(6, 9)) if form == "lease ends" else {}
    both |= dict(SLURM_JOB_ID=7, SLURM_RESTART_COUNT=0) if form == "requeue" else {}
    options = dict(saves=True, resumes=True)
    stage.start_store()
    old = stage.workers("old", options=options, **both)
    stage.hold("P43", stage.reaches(stage.dice.randint(12, 40)), "the job never started")
    time.sleep(stage.dice.uniform(0, 0.04))
    stage.strike(old, SIGSTOP)
    if form == "store forgets" or stage.plant:
        stage.start_store()
    both |= dict(SLURM_RESTART_COUNT=1) if form == "requeue" else {}
    both |= dict(RINGSUM_REPLACE_AFTER=0) if form == "operator" else {}
    new, last = stage.workers("new", options=options, **both), stage.step(group="old")
    is_due = form in ("lease ends", "requeue", "operator")
    has_begun = stage.reaches(1, 40 if is_due else stage.dice.uniform(8, 14), group="new")
    if is_due:
        stage.hold("P36", has_begun, f"no new run began after a {form}: {stage.errors()}")
    else:
        known = FORGOTTEN if form == "store forgets" else None
        stage.hold("P13", not has_begun, "newcomers replaced a ring that was only silent", known)
    stage.strike(old, SIGCONT)
    if has_begun:
        codes = stage.ends(old, 30)
        stage.hold("P42", all(codes), f"the old run did not end aloud: {codes}")
        # One step may have committed as they froze, and one have been given and not recorded.
        text = f"the old run went on from step {last} to {stage.step(group='old')}"
        stage.hold("P13", stage.step(group="old") <= last + 2, text, None if is_due else FORGOTTEN)
        stage.hold(
            "P42", stage.reaches(stage.step(group="new") + 10, group="new"), "the new run stopped"
        )
    else:
        stage.hold("P36", stage.reaches(last + 30, 80), f"nobody went on: {stage.errors()}")
        runs = {r.run for r in stage.of("stepped")}
        stage.hold("P13", len(runs) == 1, "two runs made steps")
    stage.strike(old + new, SIGKILL)
    stage.agree("P1")


def whole_restart(stage):
    """A job that dies again and again ends with the bits of one that did not."""
    exact = dict(RINGSUM_STRAGGLER_WAIT="inf", RINGSUM_MIN_WORKERS=3)
    steps, ends = stage.choose(60, 130), []
    stage.start_store()
    for name in "first", "second":
        codes = stage.ends(stage.workers(name, options=dict(steps=steps), **exact))
        stage.hold("P60", codes == [0] * 3, f"a healthy job ended with {codes}")
        ends.append({r.agreed["weights"] for r in stage.of("stepped", group=name, step=steps)})
    stage.hold("P22", ends[0] == ends[1], "two healthy runs differ")
    options = dict(steps=steps, saves=True, resumes=True, flushes=not stage.plant)
    for stop in sorted(stage.dice.sample(range(3, steps - 10, 4), 3)):
        workers = stage.workers(stop, options=options, **exact)
        is_there = stage.reaches(stop, group=stop)
        stage.hold(
            "P36", is_there, f"a restart of all did not get to step {stop}: {stage.errors()}"
        )
        time.sleep(stage.dice.uniform(0, 0.05))
        stage.strike(workers, SIGKILL)
        if stage.dice.random() < 0.5:
            stage.start_store()
    codes = stage.ends(stage.workers("job", options=options, **exact))
    stage.hold("P60", codes == [0] * 3, f"the resumed job ended with {codes}: {stage.errors()}")
    last = {r.agreed["weights"] for r in stage.of("stepped", group="job", step=steps)}
    stage.hold("P32", last == ends[0], "a job that resumed from exact checkpoints has other bits")
    stage.agree("P1")


def restart_without_a_load(stage):
    """A run from step 0 must keep the checkpoint that it saves over, and say so."""
    options = dict(saves=True, lockstep=not stage.plant)
    stage.start_store()
    old = stage.workers("old", options=options)
    stage.reaches(stage.dice.randint(22, 40))
    stage.strike(old, SIGKILL)
    saved = (stage.folder / "checkpoint").read_bytes()
    codes = stage.ends(stage.workers("new", options=options | dict(steps=45)))
    stage.hold("P36", codes == [0] * 3, f"it could not start over: {stage.errors(group='new')}")
    kept = [
        path.name for path in stage.folder.glob(".ringsum-kept-*") if path.read_bytes() == saved
    ]
    is_told = kept and kept[0] in (stage.folder / "new.w0.log").read_text()
    stage.hold("P71", is_told, f"a job started over in silence, and kept {kept}")


def growth(stage):
    """Newcomers join beyond `workers`, and then all the first ones die, one by one."""
    stage.start_store()
    first = stage.workers("job")
    stage.reaches(5)
    later = stage.workers(
        "job", range(3, stage.choose(6, 7, 8)), RINGSUM_JOB="other" if stage.plant else "default"
    )
    for process in later:
        is_in = stage.until(
            lambda p=process: any(
                p.name in r.agreed["members"] for r in stage.of("stepped", name="w0")
            ),
            20,
        )
        stage.hold("P46", is_in, f"{process.name} never counted: {stage.errors()}")
    for process in first:
        stage.strike([process], SIGKILL)
        stage.hold("P35", stage.reaches(stage.step() + 3, 8), f"no step after {process.name} died")
    (stage.folder / "stop").touch()
    codes = stage.ends(later)
    stage.hold("P60", not any(codes) and None not in codes, f"the newcomers ended with {codes}")
    stage.agree("P46")


def slow_worker(stage):
    """One that is always a little late is skipped, but never with three gradients in a row."""
    rank = stage.choose(1, 2, 0)
    options = dict(steps=60, delays={rank: 0.2})
    stage.start_store()
    stage.fault("a slow worker")
    stage.ends(stage.workers("job", options=options, RINGSUM_STRAGGLER_WAIT=0.05))
    name, trail = f"w{rank}", ""  # A g for each of its gradients, and a dot when one counts.
    stage.read()
    for r in stage.records:
        if r.name == name and r.kind == "computes":
            trail += "g"
        elif r.name == name and r.kind == "stepped" and name in r.agreed["members"]:
            trail += "" if stage.plant else "."
    stage.hold("P21", trail and "gggg" not in trail, f"{name} was starved: {trail}")
    stage.agree("P1")


SCENES = [silent_ring, whole_restart, restart_without_a_load, growth, slow_worker]
