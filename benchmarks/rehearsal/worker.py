"""The training script: `Job`, AdamW and a forked loader, around a model that only sleeps.

It writes the record that `promises.py` checks. Copying the residual after every step would cost
more than the step does, so that record cannot show conservation.
"""

import logging
import os
import random
import resource
import sys
import time
import zlib
from pathlib import Path

import torch
from ringsum.lab.bench.backends import sleep_until
from ringsum.lab.bench.gradients import Gradients
from ringsum.lab.bench.job import Mix
from ringsum.lab.bench.mixes import shapes_of
from ringsum.lab.faults import record
from ringsum.torch import Batches, Job
from torch import Tensor, nn

from benchmarks.rehearsal import orders

STALL_S, STALL_CHANCE = 0.8, 1 / 5000
SPIKE, SPIKE_STEPS = 300.0, 6
SLOWER = {"slow": 5, "middling": 1.8}
VALUES_SAMPLED = 16
UTTERANCES = 30_000_000


class Model(nn.Module):
    """Its backward pass yields fresh, uneven gradients at an even pace, as an accelerator would."""

    def __init__(self, values: int) -> None:
        super().__init__()
        shapes = shapes_of(Mix.SPEECH, values)
        # Random whole numbers, summed exactly, which show whose gradients a step has counted.
        self.tickets = nn.Parameter(torch.zeros(4))
        self.weights = nn.ParameterList(torch.randn(shape) for shape in shapes.values())
        self.gradients = Gradients(shapes, random.getrandbits(32))
        self.values = values
        self.due = 0.0
        """When the part of the backward pass that is under way would end."""

    def forward(self, tickets: Tensor) -> Tensor:
        self.gradients.refresh()
        loss = self.tickets @ tickets
        for weight, gradient in zip(self.weights, self.gradients.tensors.values(), strict=True):
            loss = Layer.apply(loss, weight, torch.from_numpy(gradient), self)
        return loss


class Layer(torch.autograd.Function):
    @staticmethod
    def forward(context, loss, weight, gradient, model):
        context.gradient, context.model = gradient, model
        return loss.clone()

    @staticmethod
    def backward(context, upstream):
        model, gradient = context.model, context.gradient * context.model.factor
        model.due += orders.BACKWARD_S * gradient.numel() / model.values
        sleep_until(model.due)
        return upstream, gradient, None, None


class Script:
    def __init__(self, folder: Path, values: int, name: str) -> None:
        self.folder, self.name = folder, name
        self.note = record.Writer(record.run_path(folder, name)).write
        self.model = Model(values)
        self.optimizer = torch.optim.AdamW(self.model.weights.parameters(), fused=True)
        self.job = Job(
            self.model,
            self.optimizer,
            checkpoints=folder / orders.CHECKPOINTS,
            save_every=None,
            log=self.log,
            progress=False,
            exact=["tickets"],
        )
        self.updated_at: float | None = None

    def train(self) -> None:
        self.note("start", worker=self.name)
        data = Batches(range(UTTERANCES), 1, draw_tickets, num_workers=1)
        self.job.run(self.loss, data, update=self.update)
        peak_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        self.note("done", peak_bytes=peak_bytes, model=whole_digest(self.model.state_dict()))

    def loss(self, tickets: Tensor) -> Tensor:
        """The last update counts as part of this forward pass."""
        began, self.updated_at = self.updated_at or time.monotonic(), None
        step = self.job.step
        is_bad = step == orders.step_of(self.folder, f"nan-{self.name}")
        age = step - orders.step_of(self.folder, "spike")
        spike = SPIKE ** (1 - age / SPIKE_STEPS) if 0 <= age < SPIKE_STEPS else 1.0
        self.model.factor = torch.nan if is_bad else spike
        fields = {"batch": self.job.batch, "tickets": tickets.tolist(), "is_bad": is_bad}
        self.note("submit", worker=self.name, step=step, model=digest(self.model.weights), **fields)
        if step == orders.step_of(self.folder, "checkpoint"):
            self.job.request("save")
        if step >= orders.step_of(self.folder, "stop"):
            self.job.request("stop")
        loss = self.model(tickets)
        for kind, times in SLOWER.items():
            if step >= orders.step_of(self.folder, f"{kind}-{self.name}"):
                began += (times - 1) * (orders.FORWARD_S + orders.BACKWARD_S)
        sleep_until(began + orders.FORWARD_S + STALL_S * (random.random() < STALL_CHANCE))
        self.model.due = time.monotonic()
        return loss

    def update(self) -> None:
        job, arrived, self.updated_at = self.job, time.time(), time.monotonic()
        tickets = (self.model.tickets.grad * job.weight).round().tolist()
        self.optimizer.step()
        fields = {"members": job.members, "tickets": tickets, "model": digest(self.model.weights)}
        self.note("step", time=arrived, step=job.step, **fields)
        print(job.step + 1, flush=True)

    def log(self, entry: dict) -> None:
        for kind in entry.keys() & {"saved", "dropped", "differs"}:
            self.note(kind, what=entry[kind])


def draw_tickets(_items: list[int]) -> Tensor:
    return torch.randint(1, 1024, (4,)).float()


def whole_digest(state: dict[str, Tensor]) -> int:
    return zlib.crc32(b"".join(tensor.numpy().tobytes() for tensor in state.values()))


def digest(tensors) -> int:
    flat = (tensor.detach().view(-1) for tensor in tensors)
    return zlib.crc32(torch.cat([v[:: 1 + len(v) // VALUES_SAMPLED] for v in flat]).numpy().data)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    script = Script(Path(sys.argv[1]), int(sys.argv[2]), os.environ["RINGSUM_NAME"])
    try:
        script.train()
    except Exception as error:
        script.note("failed", error=repr(error))
        raise
