"""The training script: `Job`, AdamW and a forked loader, around a model that only sleeps.

It writes the record that `promises.py` checks. Copying the residual after every step would cost
more than the step does, so that record cannot show conservation.
"""

import logging
import os
import pickle
import random
import resource
import sys
import time
import zlib
from itertools import pairwise
from pathlib import Path

import psutil
import torch
from ringsum.lab.bench.backends import sleep_until
from ringsum.lab.bench.gradients import Gradients
from ringsum.lab.bench.job import Mix
from ringsum.lab.bench.mixes import shapes_of
from ringsum.lab.faults import record
from ringsum.torch import Job
from torch import Tensor, nn

from benchmarks.rehearsal.day import SLOWER, Day
from benchmarks.rehearsal.machine import DAY

STALL_S, STALL_CHANCE = 0.8, 1 / 5000
SPIKE, SPIKE_STEPS = 300.0, 6
UNEVENNESS = 0.5
"""The deviation of the logarithm of a batch's gradient's size."""
VALUES_SAMPLED, SAMPLE = 16, 512
TENSORS_A_CALL = 15
LISTERS = 8
"""So many workers list each step's batches, and they take turns."""


class Model(nn.Module):
    """Its backward pass yields fresh, uneven gradients at an even pace, as an accelerator would."""

    def __init__(self, values: int) -> None:
        super().__init__()
        shapes = shapes_of(Mix.SPEECH, values)
        # Whole numbers, summed exactly, which show a step's batches, and the weights that they met.
        self.tickets = nn.Parameter(torch.zeros(4))
        self.weights = nn.ParameterList(torch.randn(shape) for shape in shapes.values())
        self.gradients = Gradients(shapes, random.getrandbits(32))
        drawn = [*map(torch.from_numpy, self.gradients.tensors.values())]
        self.sample = drawn[-2].view(-1)[:SAMPLE]
        """The start of a dense table's gradient."""
        # Workers share a few cores, so a conformer's layer costs Python only two calls.
        ends = [*range(0, len(drawn) - 3, TENSORS_A_CALL), *range(len(drawn) - 3, len(drawn) + 1)]
        self.layers = [([*self.weights][a:b], drawn[a:b]) for a, b in pairwise(ends)]
        self.few = [weights[0] for weights, _ in self.layers]
        self.values = values
        self.due = 0.0
        """When the part of the backward pass that is under way would end."""
        self.seconds = 0.0
        """Of the backward pass."""

    def forward(self, tickets: Tensor) -> Tensor:
        loss = self.tickets @ tickets
        for weights, gradients in self.layers:
            loss = Layer.apply(loss, gradients, self, *weights)
        return loss


class Layer(torch.autograd.Function):
    @staticmethod
    def forward(context, loss, gradients, model, *_weights):
        context.gradients, context.model = gradients, model
        return loss.clone()

    @staticmethod
    def backward(context, upstream):
        model = context.model
        gradients = torch._foreach_mul(context.gradients, model.factor)
        model.due += model.seconds * sum(map(Tensor.numel, gradients)) / model.values
        sleep_until(model.due)
        return upstream, None, None, *gradients


class Script:
    def __init__(self, folder: Path, name: str) -> None:
        self.day: Day = pickle.loads((folder / DAY).read_bytes())
        self.name, self.note = name, record.Writer(record.run_path(folder, name)).write
        self.model = Model(self.day.values)
        self.optimizer = torch.optim.AdamW(self.model.weights.parameters(), fused=True)
        options = {"checkpoints": os.environ["CHECKPOINTS"], "seed": self.day.seed, "log": self.log}
        self.job = Job(self.model, self.optimizer, progress=False, exact=["tickets"], **options)
        self.slower = dict(zip(self.day.sick, SLOWER, strict=False)).get(name, 1)
        self.stalls = random.Random()
        self.updated_at: float | None = None
        self.computed: list[tuple[int, int]] = []
        """Since the last step."""

    def train(self) -> None:
        day, data = self.day, self.day.data()
        self.note("start", worker=self.name)
        options = {"micro_batches": day.micro_batches, **day.run}
        self.job.run(self.loss, data, steps=day.steps, update=self.update, **options)
        peak_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        model = whole_digest(self.model.state_dict())
        self.note("done", peak_bytes=peak_bytes, model=model, epoch=self.job.epoch)

    def loss(self, items: list[int]) -> tuple[Tensor, int]:
        """The last update counts as part of this forward pass."""
        began, self.updated_at = self.updated_at or time.monotonic(), None
        day, job, model = self.day, self.job, self.model
        if not self.computed:
            model.gradients.refresh()
        is_bad = job.step == day.step_of("nan") and self.name == day.dice("nan").choice(day.names)
        age = job.step - day.step_of("spike")
        model.factor = len(items) * (
            SPIKE ** (1 - age / SPIKE_STEPS) if 0 <= age < SPIKE_STEPS else 1
        )
        model.factor *= day.dice(items).lognormvariate(0, UNEVENNESS) if day.is_real else 1
        if job.step == day.step_of("save"):
            job.request("save")
        loss = model(torch.tensor(tickets_of(*job.batch[:2], digest(model.few))).float())
        job.add(sample=model.factor * model.sample, bad=int(is_bad))
        model.factor *= torch.nan if is_bad else 1
        seconds = self.slower * day.cost(items)
        stall = STALL_S * (self.stalls.random() < STALL_CHANCE / day.micro_batches)
        self.computed.append(job.batch[:2])
        sleep_until(began + seconds / 3 + stall)
        model.due, model.seconds = time.monotonic(), 2 / 3 * seconds
        return loss, len(items)

    def update(self) -> None:
        job, model, arrived, self.updated_at = self.job, self.model, time.time(), time.monotonic()
        true, mean = job.sums["sample"] / job.weight, model.weights[-2].grad.view(-1)[:SAMPLE]
        fields = {"model": digest(model.weights), "own": self.computed}
        met = digest(model.few)
        self.optimizer.step()
        fields["waited"] = round(self.updated_at - model.due, 3)
        fields["cpu"] = round(time.process_time(), 3)
        fields["sent"] = psutil.net_io_counters(pernic=True)[os.environ["CARD"]].bytes_sent
        self.note("step", time=round(arrived, 3), step=job.step, **fields)
        if (int(self.name[1:]) + job.step) % max(1, self.day.workers // LISTERS) == 0:
            batches = sorted(batch[:2] for batch in job.batches)
            fields = {"epochs": [e for e, _ in batches], "units": [unit for _, unit in batches]}
            fields["tickets"] = (model.tickets.grad * job.weight).round().tolist()
            fields["error"] = float((mean - true).norm() / true.norm())
            fields["cosine"] = float(torch.cosine_similarity(mean, true, 0))
            self.note("sum", step=job.step, bad=int(job.sums["bad"]), met=met, **fields)
        self.computed = []
        print(job.step + 1, flush=True)

    def log(self, entry: dict) -> None:
        for kind in entry.keys() & {"saved", "dropped", "differs"}:
            self.note(kind, what=entry[kind])


def tickets_of(epoch: int, unit: int, model: int) -> list[int]:
    return [*zlib.crc32(f"{epoch} {unit} {model}".encode()).to_bytes(4, "little")]


def whole_digest(state: dict[str, Tensor]) -> int:
    return zlib.crc32(b"".join(tensor.numpy().tobytes() for tensor in state.values()))


def digest(tensors) -> int:
    flat = (tensor.detach().view(-1) for tensor in tensors)
    return zlib.crc32(torch.cat([v[:: 1 + len(v) // VALUES_SAMPLED] for v in flat]).numpy().data)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    script = Script(Path(sys.argv[1]), os.environ["RINGSUM_NAME"])
    try:
        script.train()
    except Exception as error:
        script.note("failed", error=repr(error))
        raise
