"""What `DataParallel` must notice or refuse."""

import importlib
import re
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
    is_right = len(blamed) == 3 and all(codes)
    stage.hold("P64", is_right, f"w{rank} changed its {habit}: {codes}, {stage.errors()}")


def unsupported(stage):
    habit = stage.choose("float64", "a foreign parameter", "a second wrapper")
    stage.ends(start(stage, habit=None if stage.plant else habit))
    is_refused = sum("Unsupported" in text for text in stage.errors()) == 3 and not stage.step()
    stage.hold("P69", is_refused, f"{habit} got to step {stage.step()}: {stage.errors()}")


def lost_worker(stage):
    workers, rank = start(stage, steps=400), stage.dice.randrange(3)
    stage.reaches(5)
    stage.strike([workers.pop((rank + stage.plant) % 3)], SIGKILL)
    last, codes = stage.step(), stage.ends(workers, 20)
    told = [r for r in stage.of("raised") if re.match(f"WorkerLost: [^w]*w{rank}", r.text)]
    is_right = len(told) == 2 and codes == [75, 75] and stage.step() <= last + 2
    stage.hold("P55", is_right, f"w{rank} died, and the rest ended with {codes}: {stage.errors()}")


def forked_child(stage):
    codes = stage.ends(start(stage, habit="looks" if stage.plant else "forks", rank=1))
    held = [r.files for r in stage.of("holds")]
    stage.hold(
        "P73",
        held == [[]] and codes == [0] * 3,
        f"a child holds {held}; the job ended with {codes}",
    )
    stage.agree("P62")


SCENES = [stray_replica, unsupported, lost_worker, forked_child]
