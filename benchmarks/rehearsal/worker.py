"""The training script: `DataParallel`, AdamW and a forked loader, around a model that only sleeps.

It writes the record that `ringsum check` reads. Copying the residual after every step would cost
more than the step does, so that record cannot show conservation.
"""

import logging
import math
import os
import random
import resource
import sys
import time
import zlib
from pathlib import Path

import ringsum.torch
import torch
from ringsum.lab.bench.backends import sleep_until
from ringsum.lab.bench.gradients import Gradients
from ringsum.lab.bench.job import Mix
from ringsum.lab.bench.mixes import shapes_of
from ringsum.lab.faults import record
from torch import Tensor, nn

from benchmarks.rehearsal import orders

STALL_S, STALL_CHANCE = 0.8, 1 / 5000
SPIKE, SPIKE_STEPS = 300.0, 6
VALUES_SAMPLED = 16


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
        self.module = Model(values)
        self.optimizer = torch.optim.AdamW(self.module.weights.parameters(), fused=True)
        self.note("start", worker=name, min_workers=int(os.environ["RINGSUM_WORKERS"]) // 2 + 1)
        self.model = ringsum.torch.DataParallel(self.module, self.optimizer, exact=["tickets"])
        self.model.collectives.declare_result()  # The record is the result, and all write it.
        self.next_number = 0

    def train(self) -> None:
        draws = torch.randint(1, 1024, (100_000, 4)).float()
        loader = iter(torch.utils.data.DataLoader(draws, batch_size=None, num_workers=1))
        began = time.monotonic()
        while self.model.step < orders.step_of(self.folder, "stop"):
            try:
                if not self.model.replay():
                    self.compute(next(loader), began)
                began = time.monotonic()
                self.apply()
            except ringsum.BadInput as refusal:
                began = time.monotonic()
                self.note("refusal", step=self.model.ring.next_step, worker=refusal.worker)
            checkpoint = orders.step_of(self.folder, "checkpoint")
            if self.model.step + 2 <= checkpoint < math.inf:
                self.model.flush_at(int(checkpoint))
            if self.model.step == checkpoint:
                self.save()
        self.save()
        self.note("done", peak_bytes=1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss)

    def compute(self, tickets: Tensor, began: float) -> None:
        """The last update counts as part of this forward pass."""
        step = self.model.step
        bad = step == orders.step_of(self.folder, f"nan-{self.name}")
        age = step - orders.step_of(self.folder, "spike")
        spike = SPIKE ** (1 - age / SPIKE_STEPS) if 0 <= age < SPIKE_STEPS else 1.0
        self.module.factor = torch.nan if bad else spike
        fields = {"step": self.model.ring.next_step, "model": digest(self.module.weights)}
        self.note("submit", tickets=tickets.tolist(), gradient="", bad=bad, **fields)
        loss = self.model(tickets)
        sleep_until(began + orders.FORWARD_S + STALL_S * (random.random() < STALL_CHANCE))
        self.module.due = time.monotonic()
        loss.backward()

    def apply(self) -> None:
        step, arrived = self.model.last_step, time.time()
        if step.number != self.next_number:
            self.note("loaded", step=step.number)
        self.next_number = step.number + 1
        averages = digest([weight.grad for weight in self.module.weights])
        tickets = (self.module.tickets.grad * len(step.members)).round().tolist()
        self.optimizer.step()
        self.module.zero_grad()
        fields = {"digest": averages, "model": digest(self.module.weights), "tickets": tickets}
        fields |= {"skipped": step.skipped, "flushed": step.flushed}
        self.note("step", time=arrived, number=step.number, members=step.members, sums="", **fields)
        print(self.model.step, flush=True)

    def save(self) -> None:
        """The leader writes one file. The record shows whether it is exact."""
        if not self.model.is_leader:
            return
        parts = {
            "model": self.model,
            "optimizer": self.optimizer,
            "ringsum": self.model.ringsum_state,
        }
        state = {name: part.state_dict() for name, part in parts.items()}
        torch.save(state, Path(os.environ["RINGSUM_STATE_DIR"]).with_name("checkpoint.pt"))
        self.note("state", number=self.next_number - 1, digest="", exact=state["ringsum"]["exact"])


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
