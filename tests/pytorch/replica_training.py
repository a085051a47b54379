"""A sharded or whole model in replicas, with accumulation, clipping, a schedule and checkpoints."""

import os
import signal
import sys
import time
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
from torch.utils.data import DataLoader, DistributedSampler

WIDTH, MICRO_BATCHES, FAULT_STEP, SAVE_STEP = 63, 2, 5, 4


def process():
    return dist.get_rank(dist.group.WORLD)


class Trainer:
    def __init__(self, is_sharded, ballast=0):
        torch.manual_seed(0)
        layers = [nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, 1)]
        self.module = nn.Sequential(*layers)
        if ballast:
            self.module.ballast = nn.Parameter(torch.zeros(ballast))
        if is_sharded:
            mesh = init_device_mesh("cpu", (dist.get_world_size(),))
            for part in (layers[0], layers[3], self.module):
                fully_shard(part, mesh=mesh)
        self.optimizer = torch.optim.SGD(self.module.parameters(), lr=0.05, momentum=0.8)
        self.scheduler = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(self.optimizer, 7)

    def loss(self, model, rank, step, micro):
        generator = torch.Generator().manual_seed((step * 100 + rank) * MICRO_BATCHES + micro)
        x = torch.randn(16, WIDTH, generator=generator)
        return (model(x)[:, 0] - x[:, 0] - rank).square().mean()

    def update(self):
        nn.utils.clip_grad_norm_(self.module.parameters(), 0.5)
        self.optimizer.step()
        self.scheduler.step()
        self.optimizer.zero_grad()

    def step(self, model, step):
        for micro in range(MICRO_BATCHES):
            self.module.set_requires_gradient_sync(micro == MICRO_BATCHES - 1)
            self.loss(model, ringsum.replicas.rank(), step, micro).backward()
        self.update()

    def state(self, model):
        weights, optimizer = get_state_dict(self.module, self.optimizer)
        others = {"scheduler": self.scheduler, "ringsum": model.ringsum_state}
        return {"model": weights, "optimizer": optimizer, **others}

    def load(self, model, path):
        if path.exists():
            checkpoints.load(loaded := self.state(model), checkpoint_id=path)
            parts = {"model_state_dict": loaded["model"], "optim_state_dict": loaded["optimizer"]}
            set_state_dict(self.module, self.optimizer, **parts)

    def save(self, model, path, **more):
        weights = {key: value.full_tensor() for key, value in self.module.state_dict().items()}
        write_offs = [*map(tuple, model.ring.write_offs)]
        if process() == 0:
            torch.save({"weights": weights, "write_offs": write_offs, **more}, path)


def faults(directory, fault, ballast=0):
    """One process of replica 2 freezes or dies, while the other waits for it in Gloo."""
    trainer, counted, backward = Trainer(True, int(ballast)), {}, set()
    model = ringsum.replicas.DataParallel(trainer.module, trainer.optimizer)
    trainer.module[0].weight.register_post_accumulate_grad_hook(lambda _: backward.add(model.step))
    trainer.load(model, path := directory / "checkpoint")  # A restart must not go back to it.
    for step in model.steps(10_000):
        if step == 2 and model.leads:
            checkpoints.save(trainer.state(model), checkpoint_id=path)
        if step == FAULT_STEP and ringsum.replicas.rank() == 5 and fault == "die":
            signal.raise_signal(signal.SIGKILL)
        if step == FAULT_STEP and ringsum.replicas.rank() == 4 and fault == "freeze":
            print("frozen", os.getpid(), flush=True)
            signal.raise_signal(signal.SIGSTOP)
        trainer.step(model, step)
        counted[model.step - 1] = members = model.last_step.members
        if model.is_leader:
            print("step", step, len(members), flush=True)
        if step > FAULT_STEP and len(members) == 3:
            break
        time.sleep(0.1 * (step > FAULT_STEP and model.ring.name in members))
    trainer.save(model, directory / f"{model.ring.name}.pt", counted=counted, backward=backward)


def resume(directory, label):
    trainer = Trainer(True)
    model = ringsum.replicas.DataParallel(trainer.module, trainer.optimizer)

    trainer.load(model, path := directory / "checkpoint")
    first = model.step
    model.flush_every(SAVE_STEP)
    for step in model.steps(SAVE_STEP + 3):
        trainer.step(model, step)
        if model.step == SAVE_STEP and model.leads:
            checkpoints.save(trainer.state(model), checkpoint_id=path)
    trainer.save(model, directory / f"{label}-{model.ring.name}.pt", first=first)


def refusals(directory):
    def meet(words):
        """Or a replica might be refused, and end the job, while the other is still joining."""
        folder = directory.with_name(f"{directory.name}-joined") / words
        folder.mkdir(parents=True, exist_ok=True)
        (folder / os.environ["RINGSUM_REPLICA"]).touch()
        while len(os.listdir(folder)) < 2:
            time.sleep(0.01)

    def refused(words, is_sharded=True, before=None, after=None, wrap=None):
        trainer, model = Trainer(is_sharded), None
        try:
            kept = [before and before(trainer)]
            wrap = wrap or ringsum.replicas.DataParallel
            model = wrap(trainer.module, trainer.optimizer, job=words.replace(" ", "-"))
            meet(words)
            kept += [after and after(model)]
            trainer.loss(model, 0, 0, 0).backward()
        except ringsum.Error as error:
            assert words in str(error), error
        else:
            raise AssertionError(f"nothing was refused with '{words}'")
        finally:
            if model is not None:
                model.close()
        (directory / words).touch()

    def apart(model):
        model.collectives.barrier() if process() else model.collectives.sum(1)

    def raising_alone(model):
        hook = model.module[0].weight.register_hook(lambda _: 1 / process() * _)
        try:
            model(torch.ones(WIDTH)).backward()
        except ZeroDivisionError:
            hook.remove()

    def asking_alone(model):
        return process() and model.ringsum_state.state_dict()

    class LikeLhotses(torch.utils.data.Sampler):
        def __init__(self):
            self.rank, self.world_size = process(), dist.get_world_size()

    def with_zero(trainer):
        parameters = trainer.module.parameters()
        trainer.optimizer = ZeroRedundancyOptimizer(parameters, torch.optim.AdamW)
        zero.append(trainer.optimizer)

    def resuming(model):
        for _ in model.steps(1):
            model(torch.ones(WIDTH)).backward()
            zero[0].step()
        zero[0].consolidate_state_dict()
        dist.broadcast_object_list(saved := [process() or zero[0].state_dict()])
        zero[0].load_state_dict(saved[0])
        next(model.steps(2))

    data, zero = range(100), []
    refused("own_ranks=True")
    ringsum.replicas.rank()
    refused("for how many steps", False, before=with_zero, after=resuming)
    refused("to the end of a backward pass", False, after=raising_alone)
    refused("to ringsum_state", False, after=asking_alone)
    refused("divide_factor", before=lambda t: t.module.set_gradient_divide_factor(1))
    refused("only ringsum.replicas.DataParallel", False, wrap=ringsum.torch.DataParallel)
    refused("the same samples", after=lambda _: DistributedSampler(data))
    refused("Give samplers and seeds", after=lambda _: LikeLhotses())
    refused("one weight", after=lambda model: model.weigh(1 + process()))
    refused("Loader", after=lambda model: ringsum.torch.Loader(model, DataLoader(data)))
    refused("sparse=False", False, lambda t: t.module.append(nn.Embedding(2, 2, sparse=True)))
    refused("not sharded by fully_shard alone", before=lambda t: t.module.append(nn.Linear(1, 1)))
    refused("must do the same", after=apart)
    refused("GradScaler", after=lambda _: torch.amp.GradScaler("cpu"))


def leave(directory):
    trainer = Trainer(True)
    model = ringsum.replicas.DataParallel(trainer.module, trainer.optimizer, min_workers=1)
    for step in model.steps(6):
        if (model.ring.name, step) == ("w1", 2):
            assert model.ring.leave()
            return
        trainer.step(model, step)
    assert (model.last_step.members, model.ring.write_offs) == (("w0",), [])


def differ(directory):
    trainer = Trainer(True)
    # On a busy machine, one replica's imports may take longer than the other would wait.
    (directory / f"ready-{dist.get_world_size()}-{dist.get_rank(dist.group.WORLD)}").touch()
    while len([*directory.glob("ready-*")]) < 3:
        time.sleep(0.01)
    ringsum.replicas.DataParallel(trainer.module, trainer.optimizer, join_timeout=5)


if __name__ == "__main__":
    dist.init_process_group("gloo")
    globals()[sys.argv[1]](Path(sys.argv[2]), *sys.argv[3:])
    dist.destroy_process_group()
