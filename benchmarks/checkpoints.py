"""`make bench-checkpoints`: for how long a save stalls training, and how long a resume takes.

A sleep stands in for the accelerator's work. A save's stall is how much longer than quiet steps
all the steps take from its start until a whole step after it is confirmed, when its memory and
older checkpoints have been freed. The quiet steps are those just before it and just after that.
A step ends when its last worker has updated.
"""

import argparse
import json
import os
import sys
import tempfile
import time
from pathlib import Path
from statistics import mean, stdev
from typing import Any

from ringsum.checkpoints import Folder
from ringsum.lab import Fleet

SHAPES = (1024, 4096), (4096,), (4096, 1024), (1024,), (3072, 1024), (1024, 31), (1024, 1024)


def work(options: argparse.Namespace) -> None:
    if not options.share_cores:
        cores, rank = sorted(os.sched_getaffinity(0)), int(os.environ["RINGSUM_RANK"])
        each = len(cores) // options.workers
        os.sched_setaffinity(0, cores[rank * each : (rank + 1) * each])

    import torch
    from ringsum.torch import Batches, Job

    def weights(values: float) -> torch.nn.ParameterList:
        made = torch.nn.ParameterList()
        while values > 0:
            made.append(torch.rand(SHAPES[len(made) % len(SHAPES)], device=options.device))
            values -= made[-1].numel()
        return made

    def loss(_: object) -> torch.Tensor:
        end = time.monotonic() + options.compute
        while busy.is_cuda and time.monotonic() < end:
            sum(busy @ busy for _ in range(4)).sum().item()
        time.sleep(max(0.0, end - time.monotonic()))
        return torch.stack([each.mean() for each in model["trained"]]).sum()

    def say(record: dict[str, Any]) -> None:
        print(json.dumps({"time": time.monotonic(), **record}))

    frozen = weights(options.bytes * (1 - options.trained) / 4).requires_grad_(False)
    model = torch.nn.ModuleDict({"trained": weights(options.bytes * options.trained / 12)})
    model["frozen"], busy = frozen, torch.empty(8192, 8192, device=options.device)
    optimizer = torch.optim.AdamW(model["trained"].parameters(), fused=True)
    settings = {"save_every": options.every, "keep": 1, "log": say, "progress": False}
    job = Job(model, optimizer, checkpoints=options.worker, **settings)
    job.every(lambda: say({"updated": job.step}), steps=1)
    say({"launched": True})
    job.run(loss, Batches(range(10**6), 1), steps=options.steps)
    say({"sum": sum(each.data.double().sum().item() for each in frozen[::7])})


def launch(folder: str, workers: int, steps: int) -> list[dict[str, Any]]:
    records = []

    def keep(name: str, line: str, is_error: bool) -> None:
        print(name, line) if is_error else records.append({"name": name, **json.loads(line)})

    command = [sys.executable, __file__, *sys.argv[1:], f"--worker={folder}", f"--steps={steps}"]
    with Fleet(command, workers, output=keep) as fleet:
        fleet.start()
        if fleet.wait():
            sys.exit("the job has failed")
    return records


def report_stalls(records: list[dict[str, Any]], every: int) -> None:
    updates = sorted((r["updated"], r["time"]) for r in records if "updated" in r)
    earliest, ends = dict(reversed(updates)), dict(updates)
    periods = {step: ends[step] - ends[step - 1] for step in range(3, max(ends) + 1)}
    confirmed = {r["step"]: r["time"] for r in records if "saved" in r and not r["tags"]}
    during = {
        saved: [step for step in periods if step > saved and earliest[step - 2] < at]
        for saved, at in confirmed.items()
    }
    quiet = {step: periods[step] for step in set(periods).difference(*during.values())}
    if any(saved + every - 1 not in quiet for saved in during):
        sys.exit("the saves leave too few quiet steps between them. Raise --every")
    seconds = quiet.values()
    print(f"{len(quiet)} quiet steps: mean {mean(seconds):.3f} s, deviation {stdev(seconds):.3f}")
    stalls, firsts = [], []
    for saved, busy in during.items():
        usual = mean(quiet[step] for step in quiet if 0 < step - mean(busy) + every / 2 <= every)
        extra = [periods[step] - usual for step in busy]
        stalls.append(sum(extra))
        firsts.append(extra[0])
        took, steps = confirmed[saved] - ends[saved], [round(each, 2) for each in extra]
        print(f"step {saved}: stall {sum(extra):.2f} s {steps}, confirmed in {took:.1f} s")
    for what, values in ("stall", stalls), ("of that, in the first step", firsts):
        error = stdev(values) / len(values) ** 0.5
        print(f"{what}: mean {mean(values):.3f} s, standard error {error:.3f}")


def measure(options: argparse.Namespace, folder: str) -> None:
    steps = options.every * (options.saves + 1) - 1
    records = launch(folder, options.workers, steps)
    print(f"{Folder(folder).find().nbytes / 1e9:.2f} GB of state on {options.workers} workers")
    report_stalls(records, options.every)

    again = launch(folder, options.workers, steps + 1)
    began = max(r["time"] for r in again if "launched" in r)
    print(f"join and resume: {next(r['time'] for r in again if 'resumed' in r) - began:.1f} s")
    if len({r["sum"] for r in records + again if "sum" in r}) != 1:
        sys.exit("the resumed job has other frozen weights")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--bytes", type=float, default=2.4e9, help="of weights and AdamW's moments")
    parser.add_argument("--trained", type=float, default=1.0, help="the rest of those is frozen")
    parser.add_argument("--compute", type=float, default=1.5, help="seconds a step")
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--every", type=int, default=10, help="steps between saves")
    parser.add_argument("--saves", type=int, default=20, help="at least 2")
    parser.add_argument("--share-cores", action="store_true", help="or each worker has its own")
    parser.add_argument("--disk", type=Path, help="a folder on the storage to be used")
    parser.add_argument("--worker", help=argparse.SUPPRESS)
    parser.add_argument("--steps", type=int, help=argparse.SUPPRESS)
    if (given := parser.parse_args()).worker:
        work(given)
    elif given.workers > len(os.sched_getaffinity(0)) and not given.share_cores:
        parser.error("there are more workers than cores. Give fewer, or --share-cores")
    else:
        with tempfile.TemporaryDirectory(prefix="checkpoints-", dir=given.disk) as scratch:
            measure(given, scratch)
