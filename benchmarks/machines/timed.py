"""A `Job` whose passes sleep as if a device were computing, and which measures every step.

    ringsum run --hosts 256 -- python -m benchmarks.machines.timed s3://bucket/exp RECORDS
    python -m benchmarks.machines.table RECORDS --cores 8       # with all hosts' records

By default it is the reference job. `--day` makes it the harder one: four batches of speech a step,
whose costs vary, and a real AdamW. The table names any wrong answer. `--alone` times the same
passes and update without ringsum, which shows how late the machines themselves make a gradient.
"""

import argparse
import logging
import os
import random
import time
import zlib
from collections.abc import Iterator
from itertools import accumulate, groupby
from pathlib import Path
from typing import Any

import numpy as np
import torch
from ringsum.lab.bench.job import Mix
from ringsum.lab.bench.mixes import shapes_of
from ringsum.torch import Batches, Job
from ringsum.torch.memory import allocate
from torch import Tensor

from benchmarks.goodput.rows import BATCH_SECONDS, SPEECH, STEP_SECONDS, SpeechCost
from benchmarks.machines.probe import Probe

STAGES, OFFSETS, SAMPLE = 32, 1 << 20, 256
DAY_BATCHES, EPOCHS = 4, 8
ALONE_STEPS, ALONE_PERIOD = 16, 2.0


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))


def ticket(epoch: Any, unit: Any) -> Any:
    """Summed exactly, so that a step shows which batches it has."""
    return (unit * 2_654_435_761 + epoch * 40_503) % 1_000_003


class Stage(torch.autograd.Function):
    """Its gradients are given, and are ready when its part of the backward pass has ended."""

    @staticmethod
    def forward(context: Any, loss: Tensor, make: Any, clock: Any, *weights: Tensor) -> Tensor:
        context.make, context.clock = make, clock
        return loss.clone()

    @staticmethod
    def backward(context: Any, upstream: Tensor) -> Any:
        gradients = context.make()
        sleep_until(next(context.clock))
        return upstream, None, None, *gradients


class Script:
    def __init__(self, given: argparse.Namespace) -> None:
        self.is_day, values = given.day, int(given.values)
        self.probe = Probe(given.records / f"{os.uname().nodename}-{os.getpid()}.jsonl", given.card)
        shapes = shapes_of(Mix.SPEECH, values).values()
        # A device would hold the weights, so they take no memory here until they are written.
        self.weights = torch.nn.ParameterList(allocate(shape, torch.float32) for shape in shapes)
        self.tensors = [*self.weights]
        sizes = [weight.numel() for weight in self.tensors]
        self.ends = [*accumulate(sizes)]
        stages = groupby(range(len(sizes)), lambda at: self.ends[at] * STAGES // values)
        self.stages = [[*stage] for _, stage in stages]
        self.sampled = sorted(range(len(sizes)), key=sizes.__getitem__)[-1:-32:-4]
        torch.manual_seed(given.seed)
        self.pool = torch.randn(max(sizes) + OFFSETS)
        mine = random.randrange(OFFSETS)
        self.gradients = [
            allocate(weight.shape, torch.float32).copy_(self.window(mine, at))
            for at, weight in enumerate(self.tensors)
        ]
        self.durations = np.random.default_rng(given.seed).gamma(4, 3, given.items).clip(0.3, 40)
        self.seen = np.zeros(given.items, np.uint8)
        """For each batch, a bit for each epoch in which it has counted."""
        self.optimizer = torch.optim.AdamW(self.tensors, 1e-3, fused=True)
        self.micro_batches = DAY_BATCHES if self.is_day else 1
        self.own_cost, self.write_offs = 0.0, 0

    def run_alone(self) -> None:
        """All hosts begin each step at the same moment of their clocks."""
        for _ in range(ALONE_STEPS):
            time.sleep(-time.time() % ALONE_PERIOD)
            moment = round(time.time() / ALONE_PERIOD)
            self.optimizer.zero_grad()
            for batch in range(self.micro_batches):
                self.passes(batch, time.monotonic(), STEP_SECONDS / self.micro_batches).backward()
            self.step()
            self.probe.say(alone=moment, seconds=time.time() - moment * ALONE_PERIOD)

    def train(self, given: argparse.Namespace) -> None:
        self.job = Job(
            self.weights,
            self.optimizer,
            state={"seen": self.seen},
            checkpoints=given.folder,
            save_every=int(given.save_every) if given.save_every.isdigit() else given.save_every,
            seed=given.seed,
            log=lambda record: self.probe.say(log=record),
            progress=False,
        )
        items = range(len(self.durations))
        if self.is_day:
            data = Batches.by_duration(items, self.durations, BATCH_SECONDS, list)
        else:
            data = Batches(items, 1, list)
        self.probe.say(built=True)
        options = {"epochs": EPOCHS, "update": self.update, "micro_batches": self.micro_batches}
        try:
            self.job.run(self.loss, data, **options)
        finally:
            self.probe.say(ended=True)

    def cost(self, items: list[int]) -> float:
        if not self.is_day:
            return STEP_SECONDS
        assert isinstance(SPEECH.cost, SpeechCost)
        share = SPEECH.cost.of(len(items), self.durations[items].max())
        return float(STEP_SECONDS / DAY_BATCHES * share)

    def window(self, offset: int, at: int) -> Tensor:
        weight = self.tensors[at]
        start = (self.ends[at] + offset) % (len(self.pool) - weight.numel())
        return self.pool[start : start + weight.numel()].view(weight.shape)

    def gradient(self, batch: int, at: int) -> Tensor:
        """A device's costs the host nothing, so at full size only its first values are new."""
        if self.is_day:
            return self.window(batch, at).clone()
        self.gradients[at].view(-1)[:SAMPLE] = self.window(batch, at).view(-1)[:SAMPLE]
        return self.gradients[at].detach()

    def clock(self, seconds: float) -> Iterator[float]:
        began = time.monotonic()
        for before in reversed(self.stages[:-1]):
            yield began + seconds * (1 - self.ends[before[-1]] / self.ends[-1])
        yield began + seconds

    def loss(self, items: list[int]) -> Tensor:
        began, seconds = time.monotonic(), self.cost(items)
        self.probe.begin(self.ring)
        batch, self.own_cost = ticket(*self.job.batch[:2]), self.own_cost + seconds
        sample = torch.cat([self.window(batch, at).view(-1)[:SAMPLE] for at in self.sampled])
        self.job.add(ticket=batch, sample=sample, seconds=seconds)
        return self.passes(batch, began, seconds)

    def passes(self, batch: int, began: float, seconds: float) -> Tensor:
        loss, clock = torch.zeros(()), self.clock(2 / 3 * seconds)
        for stage in self.stages:

            def make(stage: list[int] = stage) -> list[Tensor]:
                return [self.gradient(batch, at) for at in stage]

            loss = Stage.apply(loss, make, clock, *(self.tensors[at] for at in stage))
        sleep_until(began + seconds / 3)
        return loss

    @property
    def ring(self) -> Any:
        return self.job._running[2]._exchange.ring

    def update(self) -> None:
        job, began = self.job, time.monotonic()
        epochs, units, _ = np.array(job.batches).T
        if ticket(epochs, units).sum() != job.sums["ticket"]:
            self.probe.say(wrong=f"step {job.step} has summed other batches than it lists")
        if (self.seen[units] >> epochs & 1).any():
            self.probe.say(wrong=f"step {job.step} counts a batch again")
        np.bitwise_or.at(self.seen, units, (1 << epochs).astype(np.uint8))
        mean = torch.cat([self.tensors[at].grad.view(-1)[:SAMPLE] for at in self.sampled])
        true = job.sums["sample"] / job.weight
        if self.is_day:  # At full size, a copy of the residual would take longer than a step.
            self.keep_books(float((true.double() - mean).sum() * job.weight))
        self.step()
        model = torch.cat([weight.data.view(-1)[:SAMPLE] for weight in self.tensors])
        self.probe.applied(
            began,
            step=job.step,
            name=self.ring.name,
            model=zlib.crc32(model.numpy().data),
            error=float((mean - true).norm() / true.norm()),
            cost=float(job.sums["seconds"]),
            own_cost=self.own_cost,
        )
        self.own_cost = 0.0

    def step(self) -> None:
        if self.is_day:
            self.optimizer.step()
        else:  # A device would update the rest, as a part of its compute.
            for weight in self.tensors:
                weight.data.view(-1)[:SAMPLE] -= weight.grad.view(-1)[:SAMPLE]

    def keep_books(self, put_off: float) -> None:
        """Totals of the sampled values: what the step has put off, and what this worker holds."""
        ring, books = self.ring, {"books": self.job.step, "put_off": put_off}
        if ring.name in self.job.members and not ring.behind:
            residuals = {key.rpartition(":")[2]: its for key, its in ring.residuals().items()}
            held = sum(residuals[str(at)].ravel()[:SAMPLE].sum(dtype=float) for at in self.sampled)
            lost = [[each.worker, each.step] for each in ring.write_offs[self.write_offs :]]
            self.write_offs += len(lost)
            books |= {"held": float(held), "name": ring.name, "of": len(ring.members), "lost": lost}
        self.probe.say(**books)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="for checkpoints, shared by all hosts")
    parser.add_argument("records", type=Path, help="a folder on this host")
    parser.add_argument("--values", type=float, default=1.2e9)
    parser.add_argument("--day", action="store_true")
    parser.add_argument("--alone", action="store_true", help="without ringsum, for half a minute")
    parser.add_argument("--items", type=int, default=1 << 18, help="in the data")
    parser.add_argument("--save-every", default="10", help='steps, or a time such as "90s"')
    parser.add_argument("--card", default="eth0", help="the network's interface")
    parser.add_argument("--seed", type=int, default=0)
    logging.basicConfig(level=logging.INFO, format="%(created).2f %(message)s")
    script = Script(given := parser.parse_args())
    script.run_alone() if given.alone else script.train(given)
