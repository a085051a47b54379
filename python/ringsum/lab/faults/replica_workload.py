"""One process of a replica that trains a make-believe model in PyTorch, and records its own view.

Process `n` of every replica writes to `shard-n`, in the form of `workload`, so each such folder is
the whole record of a job. What it says that the replica submitted it works out from a shared seed.
"""

import argparse
import hashlib
import json
import logging
import math
import os
import random
import signal
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer

import ringsum.replicas
from ringsum.core import ending
from ringsum.lab.faults import record
from ringsum.lab.faults.workload import Order, _tell_lab
from ringsum.torch.private import local

_LAYERS, _WIDTH, _TICKETS, _SAMPLES = 4, 250, 4, 4
_GRAIN = 1024
"""Gradients are whole multiples of its inverse, so that the sum inside a replica is exact."""


class Layer(nn.Module):
    """Its gradient is what it is given."""

    def __init__(self, *shape: int) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.randn(shape))
        self.seen = ""

    def forward(self, loss: Tensor, gradient: Tensor) -> Tensor:
        self.seen = _digest([self.weight])
        return loss + (self.weight * gradient).sum()


class Model(nn.Module):
    def __init__(self, rows: int, processes: int) -> None:
        super().__init__()
        layers = (Layer(rows, _WIDTH) for _ in range(_LAYERS))
        # Each process has a row of tickets, whose last column asks for the end.
        self.layers = nn.ModuleList([Layer(processes, _TICKETS + 1), *layers])

    def forward(self, gradients: list[Tensor], between: Any) -> Tensor:
        loss = torch.zeros(())
        for index, (layer, gradient) in enumerate(zip(self.layers, gradients, strict=True)):
            loss = layer(loss, gradient)
            if index == _LAYERS // 2:
                between("forward")
                loss.register_hook(lambda _: between("backward"))
        return loss


class Trainer:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.name = options, os.environ["RINGSUM_NAME"]
        self.rank, self.size = dist.get_rank(dist.group.WORLD), dist.get_world_size()
        self.note = record.Writer(record.run_path(options.record / f"shard-{self.rank}", self.name))
        dist.broadcast_object_list(seed := [random.getrandbits(64)])
        self.random = np.random.default_rng(seed)
        """The same on all of the replica's processes."""
        self.step = self.told = 0
        self.done = self.has_updated = False

        rows = int(options.values) // (_LAYERS * _WIDTH) | 1
        self.module = Model(rows, self.size)
        self.first_row = self.rank * -(-rows // self.size)
        if options.layout == "sharded":
            mesh = init_device_mesh("cpu", (self.size,))
            for part in [*self.module.layers[1:], self.module]:
                fully_shard(part, mesh=mesh)
        self.weights = list(self.module.parameters())
        self.optimizer: Any = torch.optim.AdamW(self.weights)
        if options.layout == "zero":
            self.optimizer = ZeroRedundancyOptimizer(self.weights, torch.optim.AdamW)
        self.scheduler = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(self.optimizer, 7)

    def state_dict(self) -> dict[str, int]:
        self.reach("copy")
        return {"step": self.step}

    def fingerprint(self) -> int:
        return self.step

    def load_state_dict(self, state: dict[str, int]) -> None:
        self.reach("copy")
        self.step = state["step"]
        self.note.write("loaded", step=self.step)

    def run(self) -> None:
        least = int(os.environ["RINGSUM_MIN_WORKERS"])
        self.note.write("start", worker=self.name, min_workers=least)
        also, exact = [self], ["layers.0.weight"]
        self.model = ringsum.replicas.DataParallel(
            self.module, self.optimizer, also=also, exact=exact, own_ranks=True
        )
        self.ring: Any = self.model.ring
        self.observe()
        is_level = False
        for _ in self.model.steps(1 << 60):
            try:
                # Its last life's gradient may be in a step that it replays, so it submits none yet.
                if (is_level and self.random.random() < 0.5) or not self.model.replay():
                    is_level = True
                    self.submit()
                self.update()
            except ringsum.BadInput as refusal:
                self.note.write("refusal", step=self.step, worker=refusal.worker)
            self.optimizer.zero_grad()
            self.observe()
            if self.done:
                break
        ending.forget(self.ring)
        self.model.close()
        self.note.write("done")

    def submit(self) -> None:
        time.sleep(self.options.compute * random.uniform(0.5, 1.5))
        drawn = [self.draw() for _ in range(self.size)]
        own, summed = drawn[self.rank], [sum(each) for each in zip(*drawn, strict=True)]
        own[0][:, -1] = Order.STOP.path(self.options.record, self.name).exists()
        bad = self.random.random() * len(self.ring.members) < self.options.bad_input
        if bad and self.random.integers(self.size) == self.rank:
            own[1][-1, 0] = math.nan
        if asks_for_flush := self.random.random() * len(self.ring.members) < self.options.flushes:
            self.ring.request_flush(self.step + 1)
        loss = self.model(own, self.reach)
        # A restarted wrapper adds no gradient until its optimizer has applied a step.
        abstains = self.step > 0 and not self.has_updated
        self.note.write(
            "submit",
            step=self.step,
            model=" ".join(layer.seen for layer in self.module.layers),  # type: ignore[misc]
            tickets=summed[0][self.rank, :-1].tolist(),  # type: ignore[index]
            gradient=self.sample(summed[1:], self.first_row),
            bad=bad and not abstains,
            abstains=abstains,
            behind=self.ring.behind or self.ring.last_outcome is not self.model.last_step,
            asks_for_flush=asks_for_flush,
        )
        loss.backward()

    def draw(self) -> list[Tensor]:
        tickets = self.random.integers(1, 256, self.weights[0].shape)
        values = (self.random.integers(-_GRAIN, _GRAIN, w.shape) / _GRAIN for w in self.weights[1:])
        return [torch.from_numpy(each).float() for each in (tickets, *values)]

    def update(self) -> None:
        step = self.model.last_step
        assert step is not None
        gradients = [local(weight.grad) for weight in self.weights]
        sums = [each.double() * len(step.members) * self.size for each in gradients]
        is_sharded = self.options.layout == "sharded"
        *tickets, stop = sums[0][0 if is_sharded else self.rank].round().tolist()
        self.reach("delivered")
        self.optimizer.step()
        self.reach("updated")
        self.scheduler.step()
        self.step, self.done, self.has_updated = self.step + 1, bool(stop), True
        held = getattr(self.optimizer, "optim", self.optimizer).state
        moments = (held[w][key] for w in self.weights if w in held for key in sorted(held[w]))
        self.note.write(
            "step",
            number=step.number,
            digest=_digest(gradients),
            model=_digest([*self.weights, *moments]),
            tickets=tickets,
            sums=self.sample(sums[1:], 0 if is_sharded else self.first_row),
            members=step.members,
            skipped=step.skipped,
            flushed=step.flushed,
        )
        state = self.ring.state_dict()
        digest = hashlib.sha1(state["codec"]).hexdigest()[:12]
        self.note.write("state", number=step.number, digest=digest, exact=state["exact"])
        if self.rank == 0 and self.name in step.members:
            _tell_lab(f"{step.number} {len(step.members)}")

    def observe(self) -> None:
        found = sorted(self.ring.residuals().items())
        residuals = [torch.from_numpy(values) for name, values in found if name[0].isdigit()][1:]
        self.note.write(
            "residual",
            digest=_digest(residuals),
            norm=math.hypot(*(float(each.norm()) for each in residuals)),
            values=self.sample(residuals, self.first_row),
            behind=self.ring.behind,
        )
        if news := self.ring.write_offs[self.told :]:
            self.told += len(news)
            self.note.write("told", write_offs=news)

    def sample(self, tensors: Iterable[Any], row: int) -> str:
        return record.pack(torch.cat([each[row, :_SAMPLES] for each in tensors]).numpy())

    def reach(self, stage: str) -> None:
        path = Order.STRIKE.path(self.options.record, self.name)
        with suppress(FileNotFoundError):
            if (blow := json.loads(path.read_text()))[:2] == [stage, self.rank]:
                path.unlink()
                signal.raise_signal(blow[2])


def _digest(tensors: Iterable[Tensor]) -> str:
    digest = hashlib.sha1()
    for tensor in tensors:
        digest.update(local(tensor).detach().clone().numpy().tobytes())
    return digest.hexdigest()[:12]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--layout", choices=["whole", "zero", "sharded"])
    for name in ("values", "compute", "bad-input", "flushes"):
        parser.add_argument(f"--{name}", type=float)
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    dist.init_process_group("gloo")
    trainer = Trainer(parser.parse_args())
    try:
        trainer.run()
    except Exception as error:
        time.sleep(2)  # If Gloo has only told of another's death, this process must have gone too.
        trainer.note.write("failed", error=repr(error))
        raise
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
