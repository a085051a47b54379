"""The differential test: `sweep.py 0-999` runs those seeds' scripts, and judges each.

A failure's folder is kept, with its script, its record and each worker's log. `--keep` keeps all.
"""

import os

# A process that forks must have no threads.
os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", MKL_NUM_THREADS="1")

import argparse
import gc
import importlib
import pprint
import shutil
import sys
import tempfile
import time
import warnings
from collections import Counter
from pathlib import Path

import runner
from generator import Case, generate
from oracle import MISSED_THE_END, Oracle
from reference import Wrong


def try_case(case: Case, folder: Path) -> None:
    """Workers cannot be forked after a backward pass, so the oracle comes last."""
    for name in ("files", "ideal"):
        (folder / name).mkdir(parents=True)
    (folder / "train.py").write_text(case.script)
    (folder / "launches.txt").write_text(pprint.pformat(case.launches, width=140) + "\n")
    for number, launch in enumerate(case.launches):
        runner.run(case, launch, folder / f"launch-{number}")
    assert "ringsum" not in sys.modules
    warnings.simplefilter("ignore")
    ends: set[str] = set()
    try:
        for number, launch in enumerate(case.launches):
            ends |= Oracle(case, launch, folder / f"launch-{number}").judge()
        if refusals := sorted(ends - {MISSED_THE_END}):
            verdict = f"refused {', '.join(refusals)}"
        else:
            verdict = f"known issue, {MISSED_THE_END}" if ends else "passed"
    except Wrong as wrong:
        verdict = f"FAILED {wrong} (launch {number})"
    (folder / "verdict.txt").write_text(verdict.strip())


def sweep(cases: list[Case], jobs: int, root: Path, keeps_all: bool) -> Counter[str]:
    verdicts: Counter[str] = Counter()
    running: dict[int, tuple[Case, Path]] = {}
    sys.modules["triton"] = None  # Nothing is compiled here, and it reports leaks at exit.
    for slow in ("torch._dynamo", "torch.distributed.checkpoint"):
        importlib.import_module(slow)
    gc.freeze()  # Or every worker would copy all of PyTorch's pages, to collect its garbage.
    while cases or running:
        while cases and len(running) < jobs:
            case = cases.pop(0)
            folder = root / str(case.seed)
            shutil.rmtree(folder, ignore_errors=True)
            running[runner.fork(lambda c=case, f=folder: try_case(c, f))] = case, folder
        case, folder = running.pop(os.wait()[0])
        file = folder / "verdict.txt"
        verdict = file.read_text() if file.exists() else "FAILED oracle: it raised"
        verdicts[verdict.partition(":")[0]] += 1
        if verdict.startswith("FAILED"):
            print(f"{folder}: {verdict}", flush=True)
        elif not keeps_all:
            shutil.rmtree(folder)
    return verdicts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="+", help="such as 7, or 0-999")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="at a time")
    parser.add_argument("--folder", type=Path, help="by default, a new temporary one")
    parser.add_argument("--keep", action="store_true")
    parser.add_argument("--without", nargs="+", default=[], help="skip scripts with these features")
    options = parser.parse_args()
    spans = [[int(end) for end in span.split("-")] for span in options.seeds]
    cases = [generate(seed) for span in spans for seed in range(span[0], span[-1] + 1)]
    cases = [case for case in cases if case.features.isdisjoint(options.without)]
    root = options.folder or Path(tempfile.mkdtemp(prefix="differential-"))
    total, began = len(cases), time.monotonic()
    verdicts = sweep(cases, options.jobs, root.absolute(), options.keep)
    for verdict, count in sorted(verdicts.items()):
        print(f"{count:5} {verdict}")
    failed, refused = (
        sum(count for verdict, count in verdicts.items() if verdict.startswith(word))
        for word in ("FAILED", "refused")
    )
    print(
        f"{total} scripts in {time.monotonic() - began:.0f} s: {failed} failed, {refused} refused"
    )
    # Fewer scripts say too little about the share of refusals.
    sys.exit(failed > 0 or (total >= 1000 and refused > total / 10))


if __name__ == "__main__":
    main()
