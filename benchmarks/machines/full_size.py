"""A `Job` of the reference job's size, with its checkpoints.

    ringsum run --hosts 8 -- python -m benchmarks.machines.full_size s3://bucket/exp > HOST.log
    python -m benchmarks.machines.full_size --check *.log

Cut power, drain hosts and resume as you like. Each worker prints a line for each step that it
applies, and the check compares those of all workers and launches.
"""

import argparse
import json
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

BATCHES = 100


def train(folder: str, values: int, dtype: str, epochs: int, save_every: int) -> None:
    import torch
    import xxhash
    from ringsum.lab.bench.job import Mix
    from ringsum.lab.bench.mixes import shapes_of
    from ringsum.torch import Batches, Job

    shapes = shapes_of(Mix.SPEECH, values).values()
    model = torch.nn.ParameterList(torch.randn(each).to(getattr(torch, dtype)) for each in shapes)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.01, fused=True)
    history: list[list[int]] = []

    class Squares(torch.autograd.Function):
        """Half the sum of squares, estimated from a sample, so that only its gradient costs."""

        @staticmethod
        def forward(context: Any, weight: torch.Tensor) -> torch.Tensor:
            context.save_for_backward(weight)
            return weight.flatten()[:4096].float().square().mean() * weight.numel() / 2

        @staticmethod
        def backward(context: Any, scale: torch.Tensor) -> torch.Tensor:
            return torch.mul(context.saved_tensors[0], scale.item())

    def loss(batch: torch.Tensor) -> torch.Tensor:
        job.add(seen=torch.bincount(batch, minlength=BATCHES))
        squares = [Squares.apply(each) for each in model]  # type: ignore[no-untyped-call]
        return torch.stack(squares).sum() * (1 + batch.item() / BATCHES)

    def update() -> None:
        optimizer.step()
        history.append(torch.repeat_interleave(job.sums["seen"]).tolist())
        sample = torch.cat([each.detach().flatten()[::9973].float() for each in model])
        weights = xxhash.xxh3_64_hexdigest(sample.numpy().tobytes())
        say({"history": history, "weights": weights, "square": sample.square().mean().item()})

    def say(record: dict[str, Any]) -> None:
        print(json.dumps({"time": time.time(), **record}), flush=True)

    say({"launched": True})
    job = Job(
        model,
        optimizer,
        state={"history": history},
        checkpoints=folder,
        save_every=save_every,
        keep=1,
        log=say,
        progress=False,
    )
    job.run(loss, Batches(range(BATCHES), 1), epochs=epochs, update=update)
    say({"finished": history, "epochs": epochs})


def check(logs: list[Path]) -> None:
    lines = (line.partition('{"time"') for log in logs for line in log.read_text().splitlines())
    records = [json.loads(start + rest) for _, start, rest in lines if start]
    resumes = [record["time"] for record in records if "resumed" in record]
    weights = defaultdict(set)
    for record in records:
        if "weights" in record:
            launch = sum(moment < record["time"] for moment in resumes)
            weights[launch, len(record["history"])].add(record["weights"])
    if differing := [step for step, seen in weights.items() if len(seen) > 1]:
        sys.exit(f"workers have different weights in these launches and steps: {differing}")
    if not (ends := [record for record in records if "finished" in record]):
        sys.exit("no worker has finished")
    for end in ends:
        counts = Counter(batch for step in end["finished"] for batch in step)
        if counts != dict.fromkeys(range(BATCHES), end["epochs"]):
            sys.exit(f"batches did not count once an epoch: {counts}")
    print(f"{len(weights)} steps agree, and {len(ends)} workers saw each batch once an epoch")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    what = parser.add_mutually_exclusive_group(required=True)
    what.add_argument("folder", nargs="?", help="for checkpoints, shared by all hosts")
    what.add_argument("--check", nargs="+", type=Path, metavar="LOG")
    parser.add_argument("--values", type=float, default=1.2e9)
    parser.add_argument("--dtype", choices=["float32", "bfloat16"], default="float32")
    parser.add_argument("--epochs", type=int, default=3, help=f"of {BATCHES} batches")
    parser.add_argument("--save-every", type=int, default=10)
    if (given := parser.parse_args()).check:
        check(given.check)
    else:
        train(given.folder, int(given.values), given.dtype, given.epochs, given.save_every)
