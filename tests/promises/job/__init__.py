"""`Job` and its checkpoints under faults, replayed in one process with plain PyTorch."""

import random
import warnings

import torch._dynamo  # noqa: F401  Imported once, so that forked workers start at once.

from .faults import FAULTS, LASTING, OF_A_PROCESS
from .judge import judge
from .nemesis import Nemesis


def draw(seed):
    pick = random.Random(seed).choice
    settings = pick([{"bits": 32}, {"bits": 32}, {"compression": 16}])
    settings |= dict(straggler_wait=pick(["auto", 0.05, 0.2]), heartbeat_timeout=pick([1, 1, 3]))
    settings |= pick([{}, {}, {"history": 0}]) | pick([{}, {}, {}, {"loss_scale": 1024}])
    return dict(
        seed=seed,
        settings=settings,
        sizes=pick([[2, 3], [3, 4, 5], [3, 4, 5], [2, 3, 4, 5, 6, 7, 8]]),
        script=pick(["batches", "durations", "order", "stream", "stream", "endless", "mix"]),
        storage=pick(["disk"] * 5 + ["s3"]),
        items=pick(range(150, 500)),
        batch=pick([2, 3, 5]),
        shards=pick([3, 11, 24]),
        micro_batches=pick([[1], [1], [2], [1, 2, 3]]),
        loaders=pick([0, 0, 1, 2]),
        batch_norm=pick([True, False]),
        average=pick([True, False]),
        gan=pick([True, False, False]),
        adds=pick([True, False]),
        adam=pick([True, False]),
        discards=pick([True, False, False, False]),
        bad_items=pick([[], [], [], [17], [17, 100]]),
        ballast=pick([1, 1, 300_000]),
        evaluates=pick([{"steps": 7}, {"steps": 20}, {"epochs": 1}]),
        save_every=pick([3, 7, 20]),
        keep=pick([1, 3]),
        generations=pick([True, False]),
        two_rounds=pick([True, False]),
        overlaps_saves=pick([True, False]),
        ways=pick(
            [["micro_batches"]] * 2 + [["micro_batches", "batches_per_step", "step_seconds"]]
        ),
        faults=[each for each in FAULTS if each not in OF_A_PROCESS + LASTING],
        store="ringsum",
        small_disks=False,
        forks=False,
        width=8,
        spikes=0,
        on_device=[False],
        processes=[],
        sharded=[],
        seconds=90,
        plant=None,
    )


def compress_more_often(case, pick):
    if pick([True, False]) and case["settings"].pop("bits", None):
        case["settings"]["compression"] = 16
    case["settings"]["exact_saves"] = pick([True, True, False])


def run(seed, case, folder, verdict):
    warnings.simplefilter("ignore")
    nemesis = Nemesis(case, folder, verdict)
    nemesis.run()
    judge(case, nemesis.crew.records, verdict)
