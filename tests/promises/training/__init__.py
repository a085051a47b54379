"""`DataParallel` and `Loader` under faults and whole restarts, replayed in plain PyTorch."""

import gc
import random
import warnings

import torch._dynamo  # noqa: F401  Imported once, so that forked workers start at once.

from .judge import judge
from .nemesis import FAULTS, launch
from .plants import PLANTS

PROMISES = dict(
    agreement="P65", buffers="P61", crash="P6", loss="P55", gradient="P62", hang="P43",
    mean="P53", members="P11", raised="P36", refusal="P68", result="P59", resume="P76",
    samples="P74", small="P78", steps="P10", validation="P81", weights="P66",
)  # fmt: skip
LIMITS = dict(
    samples="X17: shards of one's own miss or repeat samples on other workers",
)


def draw(seed):
    pick = random.Random(seed).choice
    settings = dict(
        bits=pick([32, 32, 32, 2]),
        heartbeat_timeout=pick([1, 3]),
    )
    settings |= pick([{}, {}, {"simulated_device": "1e9,0.001"}])
    return dict(
        seed=seed,
        settings=settings,
        sizes=[pick([4, 4, 5, 6]), *(pick([3, 4, 5]) for _ in range(pick([1, 2, 4])))],
        data=pick(["plain", "plain", "lengths", "whole", "own", "stream"]),
        epochs=pick([3, 5]),
        samples=pick(range(250, 550)),
        batch=pick([2, 3, 5]),
        accumulation=pick([1, 1, 2, 3]),
        loaders=pick([0, 0, 1, 2]),
        overflow=pick(["never", "scaler", "caught"]),
        adam=pick([0, 1]),
        schedule=pick(["step", "epoch"]),
        average=pick([0, 1]),
        set_to_none=pick([True, False]),
        save_every=pick([3, 7]),
        ballast=pick([0, 0, 2_000_000]),
        hogs=pick([0, 0, 0, 1]),
        fault_every=pick([0.3, 0.7, 1.5]),
        faults=pick([[*FAULTS], [*FAULTS], ["freeze"], ["interrupt"]]),
        plant=None,
    )


def run(seed, case, folder, verdict):
    warnings.simplefilter("ignore")
    gc.freeze()  # Or each forked worker's first collection takes seconds.
    if case.plant:
        PLANTS[case.plant]()
    rng = random.Random(seed)
    steps = case.epochs * case.samples // (max(case.sizes) * case.batch * case.accumulation)
    stops = [*sorted(rng.randint(1, steps) for _ in case.sizes[1:]), 1e9]
    launches = [launch(case, folder, number, rng, stop) for number, stop in enumerate(stops)]
    for records in launches:
        verdict.counts["faults"] += sum(r["kind"] == "fault" for r in records)
        verdict.counts["steps"] += len({r["step"] for r in records if r["kind"] == "got"})
    verdict.checks.update(PROMISES.values())
    for is_failure, text in judge(case, launches, folder):
        topic = text.partition(":")[0]
        verdict.hold(PROMISES[topic], False, text, None if is_failure else LIMITS[topic])
