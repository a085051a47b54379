"""Trains the pairs that the results still lack, and prints each size's gap."""

import argparse
import json
import math
import time
from collections import defaultdict
from contextlib import ExitStack
from dataclasses import asdict, replace
from pathlib import Path

import numpy as np
import torch

from .training import FLOAT32, REAL, SIMULATED, Result, Run, train

SIZES = {
    "0.2e6": Run(64, 3, 5e-3, steps=600, length=64, sequences=2),
    "0.9e6": Run(128, 4, 2e-3, steps=600, length=64, sequences=2),
    "3e6": Run(256, 4, 1e-3, steps=600, length=64, sequences=2),
    "13e6": Run(512, 4, 5e-4, steps=600, length=64, sequences=2),
    # These want a GPU, and need only PyTorch there.
    "100e6": Run(1024, 8, 6e-4, steps=600, length=128, sequences=32),
    "300e6": Run(1024, 24, 4e-4, steps=600, length=128, sequences=32),
}
"""The rates are guesses, around which `--tune` looks."""
TUNING_SEED = 1


def main() -> None:
    options = _options()
    deadline = time.monotonic() + 60 * options.minutes
    torch.set_float32_matmul_precision("high")

    def result(run: Run) -> Result:
        if run not in load(options.results):
            with ExitStack() as stack:
                finished = train(run, deadline, stack)
            with options.results.open("a") as file:
                print(json.dumps(asdict(finished), separators=(",", ":")), file=file)
            print(finished, flush=True)
        return load(options.results)[run]

    def tuned(run: Run) -> Run:
        """At a rate that is better for float32 than half of it, and than twice it."""
        tried = [replace(run, rate=share * run.rate, seed=TUNING_SEED) for share in (1, 0.5, 2)]
        best = min(tried, key=lambda it: result(it).loss)
        return best if best.rate == run.rate else tuned(best)

    try:
        for seed in options.seeds:
            for size in options.sizes:
                run = tuned(SIZES[size]) if options.tune else SIZES[size]
                result(exact := replace(run, seed=seed))
                result(replace(exact, sums=options.sums))
    except TimeoutError:
        print("The time is over. The run under way is dropped.")
    print(table(load(options.results)))


def load(path: Path) -> dict[Run, Result]:
    records = map(json.loads, path.read_text().splitlines() if path.exists() else [])
    results = [Result(**record | {"run": Run(**record["run"])}) for record in records]
    return {result.run: result for result in results}


def table(results: dict[Run, Result]) -> str:
    pairs = defaultdict(list)
    for run, ours in results.items():
        if run.sums != FLOAT32:
            exact = results[replace(run, sums=FLOAT32)]
            pairs[ours.values, run.rate, run.sums].append((ours, exact))
    lines = ["| values | rate | sums | seeds | float32 | gap | mean error |", "|--:" * 7 + "|"]
    for (values, rate, sums), its in sorted(pairs.items()):
        gaps = [100 * (ours.loss / exact.loss - 1) for ours, exact in its]
        spread = np.std(gaps, ddof=1) / len(gaps) ** 0.5 if gaps[1:] else math.nan
        loss, error = np.mean([(exact.loss, ours.mean_error) for ours, exact in its], axis=0)
        cells = f"{loss:.4f} | {np.mean(gaps):+.2f}% ± {spread:.2f} | {error:.2f}"
        lines.append(f"| {values / 1e6:.3g}e6 | {rate:g} | {sums} | {len(its)} | {cells} |")
    return "\n".join(lines)


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}", description=__doc__)
    parser.add_argument("sizes", nargs="+", choices=SIZES)
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103, 104, 105])
    parser.add_argument(
        "--sums", choices=(SIMULATED, REAL), default=SIMULATED, help="real ones are faster on a CPU"
    )
    parser.add_argument("--tune", action="store_true", help="first find float32's best rate")
    parser.add_argument("--minutes", type=float, default=math.inf, help="end by then")
    parser.add_argument("--results", type=Path, default=Path(__file__).with_name("results.jsonl"))
    return parser.parse_args()


if __name__ == "__main__":
    main()
