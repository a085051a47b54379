"""Random faults on single processes, in each layout: python -m benchmarks.replicas.faults"""

import shutil
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import typer
from ringsum.lab.check import check, report
from ringsum.lab.faults import nemesis
from ringsum.lab.faults.scene import RecordedJob

# The largest is encoded on the ring's own threads, and travels in several buckets and chunks.
JOBS = [
    RecordedJob(3, topology=None, processes=processes, layout=layout, values=values, **mix)
    for mix in [{"compute": 0.1, "bad_input": 0.05, "flushes": 0.05}]
    for layout, processes, values in [
        ("sharded", 4, 100_000),
        ("sharded", 2, 1_000_000),
        ("whole", 2, 300_000),
        ("zero", 2, 100_000),
    ]
]


def run_lab(job: RecordedJob, count: int, seed: int, records: Path, allowance: float):
    folder = records / f"{job.layout}-{job.processes}"
    shutil.rmtree(folder, ignore_errors=True)
    nemesis.run(job, nemesis.draw(job, count, seed), folder, seed)
    verdict = check(folder, allowance)
    lines = [line for line in report.summary(verdict) if not line.startswith("kept")]
    print(f"{folder} (seed {seed})", *lines, sep="\n  ", flush=True)
    return [*verdict.violations, *verdict.unchecked], verdict.recoveries


def main(
    faults: int = 200,
    seed: int = 0,
    records: Path = Path("target/replica-faults"),
    allowance: float = 0.0,
) -> None:
    count = -(-faults // len(JOBS))
    with ProcessPoolExecutor(len(JOBS)) as pool:
        seeds = enumerate(JOBS, seed * len(JOBS))
        labs = [pool.submit(run_lab, job, count, each, records, allowance) for each, job in seeds]
        violations, recoveries = zip(*(lab.result() for lab in labs), strict=True)
    trials = [trial for each in recoveries for trial in each]
    print(*report.recovery_table(trials), sep="\n")
    print(f"{len(trials)} faults; {sum(map(len, violations))} violations")
    raise typer.Exit(int(any(violations)))


if __name__ == "__main__":
    typer.run(main)
