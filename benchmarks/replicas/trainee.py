"""One process of the job that `faults` strikes. It prints what each step and each save gave it."""

import json
import os
import signal
import sys
import threading
import zlib
from pathlib import Path

import ringsum.replicas
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as checkpoints
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import DTensor

WIDTH, MICRO_BATCHES, SAVE_EVERY = 255, 2, 4


class Trainee:
    """With `is_plain` it uses DDP or HSDP in place of ringsum, and saves no checkpoint."""

    def __init__(self, folder: str, layout: str, processes: int, is_plain: bool, faults: list):
        self.folder, self.layout, self.is_plain = Path(folder), layout, is_plain
        self.faults, self.rank, self.step = faults, dist.get_rank(), 0
        shape = dist.get_world_size() // processes, processes
        mesh = init_device_mesh("cpu", shape, mesh_dim_names=("replicate", "shard"))
        self.replica = None if is_plain else mesh.get_group("shard")

        torch.manual_seed(0)
        layers = [nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, 1)]
        self.model = self.module = nn.Sequential(*layers)
        layers[1].register_forward_hook(lambda *_: self.reach("forward"))
        layers[1].register_full_backward_hook(lambda *_: self.reach("backward"))
        for part in (layers[0], layers[3], self.module) if layout == "sharded" else ():
            fully_shard(part, mesh=mesh if is_plain else mesh["shard"])
        weights, rates = [*self.module.parameters()], {"lr": 0.05, "momentum": 0.8}
        self.optimizer = torch.optim.SGD(weights, **rates)
        if layout == "zero":
            self.optimizer = ZeroRedundancyOptimizer(
                weights, torch.optim.SGD, self.replica, **rates
            )
        self.scheduler = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(self.optimizer, 7)
        if not is_plain:
            self.model = ringsum.replicas.DataParallel(
                self.module, self.optimizer, replica=self.replica, scheduler=self.scheduler
            )
        elif layout != "sharded":
            self.model = nn.parallel.DistributedDataParallel(self.module)

    def run(self, steps: int) -> None:
        if not self.is_plain:
            self.load(self.folder / "latest")
            self.model.flush_every(SAVE_EVERY)
            self.say("resumed", self.model.step)
        for step in range(steps) if self.is_plain else self.model.steps(steps):
            self.step = step
            self.train()
            if not self.is_plain and self.model.step % SAVE_EVERY == 0:
                self.reach("save")
                self.model.save(self.write, self.folder / "latest")
                self.say("saved", self.model.step)
        state = self.module.state_dict().items()
        whole = {key: x.full_tensor() if isinstance(x, DTensor) else x for key, x in state}
        if self.rank == 0:
            torch.save(whole, self.folder / "weights.pt")

    def train(self) -> None:
        generator = torch.Generator().manual_seed(self.step * 1000 + self.rank)
        for x in torch.randn(MICRO_BATCHES, 16, WIDTH, generator=generator):
            loss = (self.model(x)[:, 0] - x[:, 0] - self.rank).square().mean()
            loss.backward()
        nn.utils.clip_grad_norm_(self.module.parameters(), 0.5)
        self.reach("update")
        self.optimizer.step()
        self.scheduler.step()
        self.optimizer.zero_grad()
        if not self.is_plain:
            self.reach("collective")
            total = self.model.collectives.sum(loss.item()).item()
            own = [x.to_local() if isinstance(x, DTensor) else x for x in self.module.parameters()]
            digest = zlib.crc32(torch.cat([x.detach().flatten() for x in own]).numpy())
            # A run begins by writing off what the last one's undone steps have left.
            write_offs = sum(each.step > 0 for each in self.model.ring.write_offs)
            self.say("stepped", self.step, digest, total, write_offs)

    def parts(self) -> dict:
        weights, moments = self.module, self.optimizer
        if self.layout == "sharded":
            weights, moments = get_state_dict(self.module, self.optimizer)
        others = {"scheduler": self.scheduler, "ringsum": self.model.ringsum_state}
        return {"model": weights, "optimizer": moments, **others}

    def write(self, draft: str) -> None:
        if self.layout == "sharded":
            checkpoints.save(self.parts(), checkpoint_id=draft, process_group=self.replica)
            return
        if self.layout == "zero":
            self.optimizer.consolidate_state_dict()
        if self.rank == 0:
            states = {key: part.state_dict() for key, part in self.parts().items()}
            torch.save(states, Path(draft, "state.pt"))

    def load(self, path: Path) -> None:
        if path.exists() and self.layout == "sharded":
            checkpoints.load(loaded := self.parts(), checkpoint_id=path)
            states = {"model_state_dict": loaded["model"], "optim_state_dict": loaded["optimizer"]}
            set_state_dict(self.module, self.optimizer, **states)
        elif path.exists():
            for key, state in torch.load(path / "state.pt").items():
                self.parts()[key].load_state_dict(state)

    def reach(self, stage: str) -> None:
        for index, fault in enumerate(self.faults):
            is_here = (fault["rank"], fault["step"], fault["stage"]) == (
                self.rank,
                self.step,
                stage,
            )
            if is_here and not (mark := self.folder / f"struck-{index}").exists():
                mark.touch()
                if fault["delay"]:
                    threading.Timer(fault["delay"], self.strike, [fault["kind"]]).start()
                else:
                    self.strike(fault["kind"])

    def strike(self, kind: str) -> None:
        self.say(kind, os.getpid())
        os.kill(os.getpid(), signal.SIGKILL if kind == "kill" else signal.SIGSTOP)

    def say(self, word: str, *values: object) -> None:
        os.write(1, json.dumps([word, self.rank, *values]).encode() + b"\n")


if __name__ == "__main__":
    dist.init_process_group("gloo")
    Trainee(*json.loads(sys.argv[2])).run(int(sys.argv[1]))
    dist.destroy_process_group()
