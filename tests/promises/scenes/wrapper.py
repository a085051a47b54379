"""What `DataParallel` must notice or refuse."""

import importlib
import time
from signal import SIGKILL


def start(stage, **options):
    importlib.import_module("torch._dynamo")  # Once, in place of in every worker.
    stage.start_store()
    return stage.workers("job", script="wrapped", options=options)


def stray_replica(stage):
    habit, rank = stage.choose("weights", "moments", "rate", "counters"), stage.dice.randrange(3)
    stage.fault(habit)
    codes = stage.ends(start(stage, habit=None if stage.plant else habit, rank=rank))
    first = stage.of("built", name="w0")[0].weights
    starts = [r.weights for r in stage.of("wrapped")]
    stage.hold("P63", starts == [first] * 3, f"rank 0 built {first}, and they began with {starts}")
    blamed = [r.name for r in stage.of("raised") if r.text.startswith("Diverged")]
    is_right = blamed == [f"w{rank}"] and codes == [each == rank for each in range(3)]
    stage.hold("P64", is_right, f"w{rank} changed its {habit}: {codes}, {stage.errors()}")


def unsupported(stage):
    habit = stage.choose("float64", "SyncBatchNorm", "LBFGS", "a second wrapper")
    stage.ends(start(stage, habit=None if stage.plant else habit))
    is_refused = sum("Unsupported" in text for text in stage.errors()) == 3 and not stage.step()
    stage.hold("P69", is_refused, f"{habit} got to step {stage.step()}: {stage.errors()}")


def lost_quorum(stage):
    workers = start(stage, steps=400)
    stage.reaches(5)
    stage.dice.shuffle(workers)
    stage.strike(workers[1 + stage.plant :], SIGKILL)
    began, last = time.time(), stage.step()
    stage.ends(workers[:1], 40)
    errors = [r for r in stage.of("raised") if "min_workers" in r.text and r.t > began + 4]
    stage.hold("P67", errors and stage.step() <= last + 2, f"the last worker said {stage.errors()}")


def forked_child(stage):
    codes = stage.ends(start(stage, habit="looks" if stage.plant else "forks", rank=1))
    held = [r.files for r in stage.of("holds")]
    stage.hold(
        "P73",
        held == [[]] and codes == [0] * 3,
        f"a child holds {held}; the job ended with {codes}",
    )
    stage.agree("P62")


SCENES = [stray_replica, unsupported, lost_quorum, forked_child]
