"""Does the runs that a study's results still lack, and prints its table."""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from . import digests, launch, runs
from .prepared import Prepared
from .runs import ARMS, COMPRESSED, SEEDS, STUDIES, TRUE_MOMENT, Run
from .table import table


def main() -> None:
    options = _options()
    deadline = None if options.minutes is None else time.monotonic() + 60 * options.minutes
    study = STUDIES[options.study]
    (prepared := Prepared(options.work, study.model, study.trained)).make()
    corpus, codec = digests.of_corpus(prepared.utterances()), digests.of_codec(study.members)
    study = replace(
        study, rate=options.rate or study.rate, steps=options.steps or study.steps, corpus=corpus
    )
    compressed = replace(study, codec=codec, tuning=options.tuning, compression=options.compression)
    wanted = [
        replace(compressed if arm == COMPRESSED else study, seed=seed, arm=arm)
        for seed in options.seeds
        for arm in options.arms
    ]

    def execute(run: Run) -> None:
        if run in runs.load(options.results) or (deadline and time.monotonic() > deadline):
            return
        if result := launch.execute(run, options.work, deadline):
            runs.append(options.results, result)
            print(f"{run.arm}, seed {run.seed}: {result.word_error_rate:.2%} of words", flush=True)

    # A float32 run takes one core, and one at 16x takes all that there are.
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(execute, [run for run in wanted if run.arm != COMPRESSED]))
    for run in wanted:
        execute(run)

    results = runs.load(options.results)
    print(table(wanted, results))
    print(f"{sum(run in results for run in wanted)} of {len(wanted)} runs are in {options.results}")


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}", description=__doc__)
    parser.add_argument("study", choices=STUDIES)
    parser.add_argument("--arms", nargs="+", choices=(*ARMS, TRUE_MOMENT), default=ARMS)
    parser.add_argument("--seeds", type=int, nargs="+", default=SEEDS)
    parser.add_argument("--rate", type=float, help="instead of the study's own")
    parser.add_argument("--steps", type=int, help="the same")
    parser.add_argument("--tuning", default="", help="the codec's settings, such as shrink=0")
    parser.add_argument("--compression", type=float, default=16, help="for the arm `16x`")
    parser.add_argument(
        "--minutes", type=float, help="end by then, and drop the runs under way; 0 only reports"
    )
    parser.add_argument("--results", type=Path, default=Path(__file__).with_name("results.jsonl"))
    parser.add_argument(
        "--work",
        type=Path,
        default=Path("build/pretrained"),
        help="keeps the model and the speech, so that later calls need no network",
    )
    return parser.parse_args()


if __name__ == "__main__":
    main()
