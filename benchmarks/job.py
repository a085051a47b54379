"""A step of `Job` against one of `DataParallel`, on loopback, and the start of a large epoch.

Batches are tiny, so that what ringsum adds is not lost in the compute.
"""

import os
import sys
import tempfile
import time
from statistics import median

import numpy as np
import torch
from ringsum.job.data import Listing
from ringsum.lab import Fleet
from ringsum.torch import Batches, DataParallel, Job
from torch import nn

WORKERS, REPEATS, UTTERANCES = 2, 3, 30_000_000
MODELS = {"small": (2, 64, 300), "deep": (200, 64, 60), "large": (24, 1536, 15)}
"""Layers, their width, and the steps to time."""


def train(way: str, size: str, folder: str) -> None:
    layers, width, steps = MODELS[size]
    blocks = [(nn.Linear(width, width), nn.BatchNorm1d(width)) for _ in range(layers)]
    model: nn.Module = nn.Sequential(*(layer for block in blocks for layer in block))
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4, fused=True)
    inputs, clocks = torch.randn(8, width), []

    def loss(_: object) -> torch.Tensor:
        return (model(inputs) - inputs).square().mean()

    def update() -> None:
        optimizer.step()
        clocks.append((time.perf_counter(), time.process_time()))

    if way == "Job":
        job = Job(model, optimizer, checkpoints=folder, progress=False)
        job.run(loss, Batches(range(UTTERANCES), 8), steps=steps, update=update)
    else:
        model = DataParallel(model, optimizer) if way == "DataParallel" else model
        for _ in range(steps):
            loss(None).backward()
            update()
            optimizer.zero_grad()
    if os.environ["RANK"] == "0":
        print("ms", *1e3 * np.median(np.diff(clocks[3:], axis=0), axis=0))


def time_steps(way: str, size: str) -> list[float]:
    lines: list[str] = []
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "benchmarks.job", way, size, f"{folder}/exp"]
        env = {"OMP_NUM_THREADS": "1"}
        with Fleet(command, WORKERS, env=env, output=lambda *each: lines.append(each[1])) as fleet:
            fleet.start()
            if fleet.wait():
                sys.exit("\n".join(lines))
    return next([*map(float, line.split()[1:])] for line in lines if line.startswith("ms "))


def time_an_epochs_start() -> None:
    seconds = np.random.default_rng(0).gamma(4, 3, UTTERANCES).clip(0.3, 40).astype(np.float32)
    began = time.perf_counter()
    data = Batches.by_duration(range(UTTERANCES), seconds, 200.0)
    made = time.perf_counter()
    next(iter(data.sources[0].units(Listing(seed=0, epoch=1, is_training=True, items=None))))
    listed = time.perf_counter()
    print(f"buckets: made once in {made - began:.2f} s; an epoch starts in {listed - made:.3f} s")


def main() -> None:
    time_an_epochs_start()
    for size in MODELS:
        for way in "no ring", "DataParallel", "Job":
            wall, cpu = zip(*(time_steps(way, size) for _ in range(REPEATS)), strict=True)
            spread = f"({min(wall):.1f} to {max(wall):.1f})"
            print(f"{size:6}{way:13}{median(wall):7.1f} ms {spread}, {median(cpu):.1f} ms of CPU")


if __name__ == "__main__":
    train(*sys.argv[1:]) if sys.argv[1:] else main()
