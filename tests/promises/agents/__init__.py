"""`Job` under the real agents of `ringsum run --hosts`, with spares and the operator's orders."""

import random
import warnings

import job
from job.judge import judge

from .faults import BY_HAND, OF_HOSTS
from .fleet import Fleet


def draw(seed):
    case, pick = job.draw(seed), random.Random(f"agents {seed}").choice
    case["settings"] = pick([{"bits": 32}, {"compression": 16}, {"compression": 16}])
    case["settings"] |= dict(heartbeat_timeout=3, exact_saves=pick([True, True, False]))
    return case | dict(
        sizes=[4],
        spares=pick([1, 2]),
        first_size=pick([3, 4]),
        warm_spares=pick([True, True, False]),
        store=pick(["etcd", "etcd", "ringsum"]),
        small_disks=pick([True, False]),
        storage="disk",
        gan=False,
        discards=False,
        loaders=pick([0, 0, 1]),
        ballast=1,
        terms=pick([{"micro_batches": 2}, {"batches_per_step": 9}, {"step_seconds": 0.12}]),
        faults=[*OF_HOSTS, *BY_HAND],
        seconds=240,
    )


def run(seed, case, folder, verdict, kind=Fleet):
    warnings.simplefilter("ignore")
    fleet = kind(case, folder, verdict)
    fleet.run()
    judge(case, fleet.crew.records, verdict)
