"""A NumPy job on machines of its own: sums, residuals, recovery, stores and copies."""

import json
import pickle
import random
import subprocess

from . import check, world


def draw(seed):
    dice = random.Random(f"job {seed}")
    workers = dice.choice([3, 4, 5, 5, 6, 7, 9])
    join = dict(
        workers=workers,
        min_workers=dice.choice([workers // 2 + 1] * 3 + [1, 2]),
        step_timeout=dice.choice([8, 12]),
    )
    join |= dict(
        same_start=dice.random() < 0.5,
        schedule=dice.choice(["auto", "nested", "flat"]),
        write_off_after=dice.choice([600, 600, 5]),
    )
    join |= dice.choice([{}, dict(heartbeat_timeout=1.5)])
    join |= dice.choice(
        [{}, {}, {}, dict(bits=1), dict(bits=4), dict(bits=32), dict(compression=24)]
    )
    join |= dice.choice(
        [
            {} if workers < 34 else dict(straggler_wait="auto"),
            dict(straggler_wait=0.05),
            dict(straggler_wait=0.2),
        ]
    ) | dice.choice([{}, {}, dict(history=2)])
    job = dict(
        seed=seed,
        join=join,
        store=dice.choice(["ringsum", "etcd"]),
        state=dice.choice(["arrays", "object", "bytes"]),
    )
    job |= dict(
        rows=dice.choice([30, 100, 500]),
        ballast=dice.choice([1, 1, 100_000, 1_200_000]),
        racks=dice.choice([1, 2]),
    )
    job |= dict(
        compute=dice.choice([0.02, 0.05, 0.1]),
        scales=[10 ** dice.uniform(-1.5, 1.5) for _ in range(workers)],
    )
    job |= dict(seconds=75, faults=None, forges=False)
    return job | dict(
        flushes=dice.choice([0, 0.003, 0.03]),
        rollbacks=dice.choice([0, 0, 0.005, 0.04]),
        has_ports=dice.random() < 0.5,
    )


def run(seed, case, folder, verdict, kind=world.World):
    job = kind(folder, vars(case))
    job.run(case.seconds, case.faults or world.GENTLE + world.SILENCING + world.OTHERS)
    (folder / "world.record").write_bytes(b"".join(map(pickle.dumps, job.events)))
    for process in job.process.values():
        process.kill()
    subprocess.run("rm -rf *.disk *.old *.checkpoint *.ready *.taken", shell=True, cwd=folder)
    job, events = json.loads((folder / "job.json").read_text()), check.read(folder)
    check.Audit(job, events).report(verdict)
    if case.forges:
        escaped = check.escapes(job, events)
        verdict.hold("forged", escaped, "every forgery was caught")
