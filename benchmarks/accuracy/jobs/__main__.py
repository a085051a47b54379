"""Trains the runs that the results still lack, through `Job`, and prints their table."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from .. import corpora, processes
from . import runs, worker
from .plain import PLAIN
from .runs import FLOAT32, Result, Run
from .table import table
from .tasks import TASKS

# The rates and the codec's rule were chosen on seeds below 400.
SEEDS = [401, 402, 403, 404, 405]
ON_A_CPU = [name for name in TASKS if not name.startswith("large") and name not in PLAIN]


def main() -> None:
    options = _options()
    corpora.CACHE.mkdir(parents=True, exist_ok=True)
    for task in options.tasks:
        TASKS[task].prepare()
    processes.preload(worker.__name__)
    arm = options.workers, options.build, options.tuning
    wanted = [
        Run(task, float(f"{share * TASKS[task].rate:.3g}"), seed, *arm)
        for share in options.rates
        for seed in options.seeds
        for task in options.tasks
    ]
    exact = [run.in_float32() for run in wanted]

    def finish(run: Run) -> None:
        if run not in runs.load(options.results):
            runs.append(options.results, result := execute(run))
            print(f"{run}: loss {result.loss:.4f}", flush=True)

    with ThreadPoolExecutor(options.at_once) as pool:
        list(pool.map(finish, exact if options.build == FLOAT32 else exact + wanted))
    print(table(runs.load(options.results), options.tasks, options.seeds))


def execute(run: Run) -> Result:
    values = sum(it.numel() for it in TASKS[run.task].network().parameters() if it.requires_grad)
    shared = processes.PROCESSES.RawArray("f", 2 * run.workers * values)
    train = partial(worker.train, run, shared)
    outcomes = processes.run_workers(train, run.workers, run.seed, corpora.CACHE)
    assert outcomes is not None
    [first] = [each for each in outcomes if each.errors]
    float32_bytes = 2 * (run.workers - 1) * 4 * first.values_summed
    sent = sum(each.bytes_sent for each in outcomes)
    return Result(
        run,
        loss=round(first.loss, 5),
        mean_error=round(float(np.mean(first.errors)), 3),
        worst_error=round(max(first.errors), 3),
        compression=round(float32_bytes / sent, 2) if float32_bytes else 1,
        core_seconds=round(sum(each.core_seconds for each in outcomes)),
    )


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}", description=__doc__)
    parser.add_argument("build", help=f"a name for the installed ringsum, or {FLOAT32}")
    parser.add_argument("--tasks", nargs="+", choices=TASKS, default=ON_A_CPU)
    parser.add_argument(
        "--plain", dest="tasks", action="store_const", const=[*PLAIN], help="the tasks of plain.py"
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument(
        "--rates", type=float, nargs="*", default=[1, 0.7], help="shares of float32's best"
    )
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--tuning", default="", help="the codec's settings, such as shrink=0")
    parser.add_argument("--at-once", type=int, default=2, help="runs at the same time")
    parser.add_argument("--results", type=Path, default=Path(__file__).with_name("results.jsonl"))
    return parser.parse_args()


if __name__ == "__main__":
    main()
