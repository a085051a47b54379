"""One worker: a real `Job`, whose passes sleep as if a device were computing.

It writes a line for each batch and each step. The update touches only a few values, since a
device's would be part of the compute, and here hundreds of workers share a few cores.
"""

import inspect
import json
import os
import pickle
import sys
import time
import zlib
from pathlib import Path

import torch
from ringsum.torch import Job
from torch import Tensor, nn

LAYERS, COLUMNS, OFFSETS, SAMPLE = 32, 256, 1 << 16, 256


def ticket(items: list[int]) -> int:
    return zlib.crc32(repr(items).encode())


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


class Layer(torch.autograd.Function):
    """Its gradient is given, and is ready when its part of the backward pass has ended."""

    @staticmethod
    def forward(context, loss, weight, gradient, clock):
        context.gradient, context.clock = gradient, clock
        return loss.clone()

    @staticmethod
    def backward(context, upstream):
        gradient = context.gradient.clone()
        sleep_until(next(context.clock))
        return upstream, gradient, None, None


def backward_clock(seconds: float):
    began = time.monotonic()
    for layer in range(1, LAYERS + 1):
        yield began + seconds * layer / LAYERS


class Script:
    def __init__(self, folder: Path) -> None:
        self.row, self.seed = pickle.loads((folder / "row").read_bytes())
        self.folder, self.name = folder, os.environ["RINGSUM_NAME"]
        self.steps = (folder / f"{self.name}.steps").open("a", buffering=1)
        self.batches = (folder / f"{self.name}.batches").open("a", buffering=1)
        shape = max(1, self.row.values // LAYERS // COLUMNS), COLUMNS
        self.weights = nn.ParameterList(torch.zeros(shape) for _ in range(LAYERS))
        torch.manual_seed(self.seed)
        self.pool = torch.randn(shape[0] * shape[1] + LAYERS * 1000 + OFFSETS)
        optimizer = torch.optim.SGD(self.weights, 1.0)
        options = {"save_every": None, "progress": False, "seed": self.seed, **self.row.job}
        options["log"] = self.log
        self.job = Job(self.weights, optimizer, checkpoints=folder / "exp", **options)

    def train(self) -> None:
        row, known = self.row, inspect.signature(Job.run).parameters
        if unknown := row.run.keys() - known:
            print(f"this release lacks {sorted(unknown)}, and runs without", file=sys.stderr)
        options = {key: value for key, value in row.run.items() if key in known}
        if not options.keys() & {"batches_per_step", "step_seconds"}:
            options["micro_batches"] = row.micro_batches
        options["steps"] = row.warm_up + row.steps
        self.job.run(self.loss, row.data(row, self.seed), update=self.update, **options)

    def log(self, record: dict) -> None:
        if "ringsum" in record:
            with (self.folder / f"{self.name}.log").open("a") as file:
                print(json.dumps(record), file=file)

    def gradient(self, items: list[int], layer: int) -> Tensor:
        start, weight = ticket(items) % OFFSETS + 1000 * layer, self.weights[layer]
        return self.pool[start : start + weight.numel()].view(weight.shape)

    def loss(self, items: list[int]) -> Tensor:
        began, seconds = time.monotonic(), self.row.cost(self.row, self.seed, items)
        loss, clock = torch.zeros(()), backward_clock(2 / 3 * seconds)
        for layer, weight in enumerate(self.weights):
            loss = Layer.apply(loss, weight, self.gradient(items, layer), clock)
        first = self.gradient(items, 0).view(-1)[:SAMPLE]
        self.job.add(ticket=ticket(items), first=first, seconds=seconds)
        print(json.dumps([self.job.batch, items]), file=self.batches)
        sleep_until(began + seconds / 3)
        return loss

    def update(self) -> None:
        job, at = self.job, time.monotonic()
        mean, first = self.weights[0].grad.view(-1)[:SAMPLE], self.weights[0].data.view(-1)[:SAMPLE]
        first -= mean
        line = {"step": job.step, "at": at, "model": zlib.crc32(first.numpy().data)}
        line |= {"ticket": int(job.sums["ticket"]), "seconds": float(job.sums["seconds"])}
        true = job.sums["first"] / job.weight
        line["error"] = float((mean - true).norm() / true.norm())
        line["cosine"] = float(torch.cosine_similarity(mean, true, 0))
        # One worker in eight lists the batches, so that a few may be away.
        if zlib.crc32(self.name.encode()) % 8 == 0 or self.row.workers < 64:
            line["batches"] = job.batches
        print(json.dumps(line), file=self.steps)


if __name__ == "__main__":
    Script(Path(sys.argv[1])).train()
