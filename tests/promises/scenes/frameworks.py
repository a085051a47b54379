"""The five frameworks against their own DDP, and what their integrations must refuse."""

import importlib
import math

MODULES = dict(
    transformers="transformers.trainer",
    accelerate="accelerate",
    lightning="lightning",
    fabric="lightning",
    speechbrain="speechbrain",
)


def draw_job(stage, framework):
    """Fabric's `Loader` pads nothing, and SpeechBrain leaves out a short step, as documented."""
    importlib.import_module("torch._dynamo")
    importlib.import_module(MODULES[framework])
    workers, batch, dice = stage.dice.randint(2, 4), stage.dice.randint(1, 4), stage.dice
    accumulation = 1 if framework == "fabric" else dice.randint(1, 3)
    step = workers * batch * accumulation
    rest = {"fabric": 0, "speechbrain": -dice.randrange(workers)}.get(
        framework, dice.randrange(step)
    )
    job = dict(framework=framework, batch=batch, accumulation=accumulation, rate=0.1, odd={})
    job |= dict(samples=step * dice.randint(2, 5) + rest, epochs=dice.randint(2, 3), is_ours=True)
    job |= dict(clip=dice.choice([0.1, 10.0]), shuffles=dice.random() < 0.7)
    stage.verdict.case["job"] = job | dict(workers=workers)
    stage.start_store()
    return workers, job


def launch(stage, group, workers, job, **environment):
    environment |= dict(WORLD_SIZE=workers, MASTER_ADDR="127.0.0.1", MASTER_PORT=7500)
    if not job["is_ours"]:
        environment |= dict(LOCAL_WORLD_SIZE=workers, GROUP_RANK=0, TORCHELASTIC_RUN_ID="ddp")
        environment |= dict(GLOO_SOCKET_IFNAME="lo")
    processes = [
        stage.workers(group, [rank], "framework", job, LOCAL_RANK=rank, **environment)[0]
        for rank in range(workers)
    ]
    return stage.ends(processes, 240)


def parity(stage):
    workers, job = draw_job(stage, stage.choose(*MODULES))
    launch(stage, "ddp", workers, job | dict(is_ours=False, rate=0.101 if stage.plant else 0.1))
    assert stage.step(group="ddp") and not stage.errors(), f"DDP failed: {stage.errors()}"
    codes = launch(stage, "job", workers, job)
    stage.hold("P82", codes == [0] * workers, f"the job ended with {codes}: {stage.errors()}")
    for name in (f"w{rank}" for rank in range(workers)):
        for kind, field in ("batch", "samples"), ("stepped", "values"), ("logged", "values"):
            ours, theirs = (
                [getattr(r, field) for r in stage.of(kind, group=group, name=name)]
                for group in ("job", "ddp")
            )
            counts = f"{name} has {len(ours)} of {kind}, and {len(theirs)} under DDP"
            stage.hold("P82", len(ours) == len(theirs) > 0, counts)
            for at, (a, b) in enumerate(zip(ours, theirs, strict=False)):
                pairs = zip(a, b, strict=False)
                is_same = len(a) == len(b) and all(math.isclose(*p, abs_tol=2e-5) for p in pairs)
                stage.hold("P82", is_same, f"{name}'s {kind} {at} is {a[:6]}, and not {b[:6]}")
    stage.verdict.counts["steps"] += len(stage.of("stepped", group="job", name="w0"))


def refusal(stage):
    framework, reason = "transformers", stage.choose("save_on_each_node", "enable_jit_checkpoint")
    workers, job = draw_job(stage, framework)
    stage.fault(reason)
    codes = launch(stage, "job", workers, job | dict(odd={} if stage.plant else {reason: True}))
    told = [e for e in stage.errors() if "Unsupported" in e and reason.lower() in e.lower()]
    is_refused = all(codes) and len(told) == workers and not stage.step()
    stage.hold("P88", is_refused, f"{framework} with {reason}: {codes}, {stage.errors()}")


SCENES = [parity, refusal]
