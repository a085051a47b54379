"""A training script whose habits and faults a seed draws. It runs under DDP or under ringsum.

The arguments are a folder, the seed, and "ddp" or "ringsum". Each worker records every step.
"""

import json
import os
import random
import signal
import subprocess
import sys
from contextlib import nullcontext
from itertools import islice
from pathlib import Path
from types import SimpleNamespace

import ringsum.torch
import torch
import torch.distributed as dist
from torch import nn
from torch.utils.checkpoint import checkpoint
from torch.utils.data import BatchSampler, DataLoader, DistributedSampler

WIDTH, BATCH, EPOCHS = 16, 4, 3
PAUSE_SECONDS = 4
"""Longer than a ring that is not in lockstep would wait."""
HABITS = "adam clip no_sync scaler norm unused tied frozen recompute to_none each_epoch average"


def draw(seed):
    pick = random.Random(seed).choice
    case = SimpleNamespace(**{habit: pick([False, True]) for habit in HABITS.split()})
    case.way = ["wrapper", "hook", "Loader", "Loader of own batches"][seed % 4]
    case.no_sync |= "Loader" in case.way  # A Loader refuses a step on part of its batches.
    case.workers, case.accumulation = pick([2, 3]), pick([1, 2, 3])
    case.steps_per_epoch, case.save_every = pick([3, 4, 6]), pick([1, 2, 3])
    steps, ranks = range(EPOCHS * case.steps_per_epoch), range(case.workers)
    case.overflow = pick(ranks), pick(steps)
    case.faults = {}
    for action in ["kill", pick(["kill", "pause"])]:
        place = pick(["forward", "backward", "update", "save"])
        saves = steps[case.save_every - 1 :: case.save_every]
        where = (0, pick(saves)) if place == "save" else (pick(ranks), pick(steps))
        case.faults.setdefault("{}-{}-{}".format(place, *where), action)
    return case


class Net(nn.Module):
    def __init__(self, case):
        super().__init__()
        self.case, self.norm = case, nn.BatchNorm1d(WIDTH) if case.norm else nn.Identity()
        self.first, self.middle, self.rare, self.last = (nn.Linear(WIDTH, WIDTH) for _ in range(4))
        self.middle.bias.requires_grad_(not case.frozen)
        if case.tied:
            self.last.weight = self.first.weight

    def forward(self, samples):
        x = (samples[:, None] * torch.arange(1, WIDTH + 1)).sin()
        y = self.first(self.norm(x)).tanh()
        y = (
            checkpoint(self.middle, y, use_reentrant=False)
            if self.case.recompute
            else self.middle(y)
        )
        if not self.case.unused or samples[0] % 5 == 0:
            y = y + self.rare(y)
        return (self.last(y.tanh()) - x.flip(1)).square().mean()


class Script:
    def __init__(self, folder, case, way):
        self.folder, self.case, self.rank, self.step = folder, case, int(os.environ["RANK"]), 0
        torch.manual_seed(self.rank)
        self.net = net = Net(case)
        net.middle.weight.register_hook(lambda _: self.strike("backward"))
        if case.adam:
            self.optimizer = torch.optim.AdamW(net.parameters(), 0.01, eps=1e-3)
        else:
            self.optimizer = torch.optim.SGD(net.parameters(), 0.1, 0.9, weight_decay=0.01)
        self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.8)
        self.scaler = torch.amp.GradScaler("cpu", 1024, growth_interval=3, enabled=case.scaler)
        self.parts = {key: vars(self)[key] for key in ("net", "optimizer", "scheduler", "scaler")}
        self.wrap(way)
        self.make_loader(way)
        self.parts["average"] = self.average = torch.optim.swa_utils.AveragedModel(net.last)

    def wrap(self, way):
        if way in ("ddp", "hook"):
            # torchrun's own store keeps the addresses of a run that has died.
            run, workers = os.environ.get("TORCHELASTIC_RESTART_COUNT"), self.case.workers
            meeting = f"file://{self.folder}/group-{run}" if way == "ddp" else "env://"
            dist.init_process_group("gloo", meeting, rank=self.rank, world_size=workers)
            wrapper = nn.parallel.DistributedDataParallel
            self.model, self.worker = (
                wrapper(self.net, find_unused_parameters=self.case.unused),
                None,
            )
        else:
            wrapper, told = ringsum.torch.DataParallel, {"scheduler": self.scheduler}
            self.model = wrapper(self.net, self.optimizer, scaler=self.scaler, bits=32, **told)
            self.worker = self.model
        if way == "hook":
            self.worker = ringsum.torch.HookState(self.model, scaler=self.scaler, bits=32)
            self.model.register_comm_hook(self.worker, ringsum.torch.ddp_hook)
        if self.worker:
            self.parts["ringsum"] = self.worker.ringsum_state

    def make_loader(self, way):
        case = self.case
        samples = range(BATCH * case.accumulation * case.workers * case.steps_per_epoch)
        self.sampler = DistributedSampler(samples, case.workers, self.rank)
        self.loader, told = DataLoader(samples, BATCH, sampler=self.sampler), {}
        if way == "Loader of own batches":
            batches = BatchSampler(self.sampler, BATCH, drop_last=False)
            self.loader, told = DataLoader(samples, batch_sampler=batches), {"is_whole": False}
        if way.startswith("Loader"):
            told["accumulation"] = case.accumulation
            self.parts["data"] = self.loader = ringsum.torch.Loader(self.model, self.loader, **told)

    def epochs(self):
        """With what is left of each. A resume from an epoch's last step is in that epoch."""
        if "data" in self.parts:
            yield from ((epoch, self.loader) for epoch in self.loader.epochs(EPOCHS))
            return
        steps = self.case.steps_per_epoch
        for epoch in range(max(0, self.step - 1) // steps, EPOCHS):
            self.sampler.set_epoch(epoch)
            done = (self.step - epoch * steps) * self.case.accumulation
            yield epoch, islice(self.loader, done, None)

    def train(self):
        if (path := self.folder / "checkpoint.pt").exists():
            self.step = (saved := torch.load(path))["step"]
            for key, part in self.parts.items():
                part.load_state_dict(saved[key])
        self.record("starts", self.step)
        for epoch, batches in self.epochs():
            self.sampler.set_epoch(epoch)
            seen, losses = [], []
            for samples in batches:
                seen += samples.tolist()
                is_last = len(losses) + 1 == self.case.accumulation
                losses.append(self.backward(samples, is_last))
                if is_last:
                    self.update()
                    self.record("steps", [self.step, seen, losses, self.scaler.get_scale()])
                    self.save(path)
                    self.step, seen, losses = self.step + 1, [], []
            if self.case.each_epoch:
                self.scheduler.step()
        if self.rank == 0:
            result = {key: self.parts[key].state_dict() for key in ("net", "scheduler", "average")}
            torch.save(result, self.folder / "result.pt")

    def backward(self, samples, is_last):
        case = self.case
        with self.model.no_sync() if case.no_sync and not is_last else nullcontext():
            self.strike("forward")
            loss = self.model(samples)
            overflows = case.scaler and (self.rank, self.step) == case.overflow
            self.scaler.scale(loss * (torch.inf if overflows else 1 / case.accumulation)).backward()
        return loss.item()

    def update(self):
        if self.case.clip:
            self.scaler.unscale_(self.optimizer)
            nn.utils.clip_grad_norm_(self.net.parameters(), 0.2)
        self.scaler.step(self.optimizer)
        self.strike("update")
        self.scaler.update()
        self.optimizer.zero_grad(self.case.to_none)
        if not self.case.each_epoch:
            self.scheduler.step()
        if self.case.average:
            self.average.update_parameters(self.net.last)

    def save(self, path):
        def write(to):
            states = {key: part.state_dict() for key, part in self.parts.items()}
            torch.save({"step": self.step + 1, **states}, to)
            self.strike("save")

        if (self.step + 1) % self.case.save_every:
            return
        if self.worker:
            self.worker.save(write, path)
            return
        dist.barrier()  # As ringsum's save, it begins only once all have come to it.
        if self.rank == 0:
            write(draft := self.folder / "draft")
            draft.replace(path)
        dist.barrier()

    def strike(self, place):
        name = f"{place}-{self.rank}-{self.step}"
        if name not in self.case.faults or (self.folder / name).exists():
            return
        (self.folder / name).touch()
        if self.case.faults[name] == "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        pause = f"kill -STOP {os.getpid()}; sleep {PAUSE_SECONDS}; kill -CONT {os.getpid()}"
        subprocess.run(pause, shell=True, check=True)

    def record(self, kind, value):
        with open(self.folder / f"{kind}-{self.rank}", "a") as file:
            file.write(json.dumps(value) + "\n")


if __name__ == "__main__":
    drawn = draw(int(sys.argv[2]))
    script = Script(Path(sys.argv[1]), drawn, "ddp" if sys.argv[3] == "ddp" else drawn.way)
    script.train()
    if dist.is_initialized():
        if script.worker:
            script.worker.close()
        dist.barrier()
        os._exit(0)  # Plain DDP on Gloo sometimes aborts while Python shuts down.
