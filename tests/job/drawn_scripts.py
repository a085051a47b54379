"""Draws a training script from a seed: its optimizer, schedule, state, tasks, data and weights."""

import random
from functools import partial

import torch
from job_scripts import Script, variant
from replica_crews import OnReplicas
from ringsum.job import seed_everything
from ringsum.torch import Batches, InPlace, Stream
from test_job_objects import FORMS, KINDS, giving
from torch import nn
from torch.nn.functional import cross_entropy
from torch.optim import lr_scheduler
from torch.optim.swa_utils import AveragedModel

VALID = 10

# A large `eps` keeps the order of a sum from showing in the weights.
OPTIMIZERS = {
    "sgd": partial(torch.optim.SGD, lr=0.05),
    "nesterov": partial(torch.optim.SGD, lr=0.02, momentum=0.9, nesterov=True),
    "adamw": partial(torch.optim.AdamW, lr=0.01, eps=1e-3),
    "amsgrad": partial(torch.optim.Adam, lr=0.01, eps=1e-3, amsgrad=True),
    "nadam": partial(torch.optim.NAdam, lr=0.01, eps=1e-3),
    "rmsprop": partial(torch.optim.RMSprop, lr=0.002, eps=1e-2, momentum=0.5, centered=True),
    "adagrad": partial(torch.optim.Adagrad, lr=0.03, eps=1e-2),
    "asgd": partial(torch.optim.ASGD, lr=0.05, t0=3),
}
SCHEDULERS = {
    "by hand": None,
    "steps": partial(lr_scheduler.MultiStepLR, milestones=[2, 5, 5]),
    "restarts": partial(lr_scheduler.CosineAnnealingWarmRestarts, T_0=3, T_mult=2),
    "function": partial(lr_scheduler.LambdaLR, lr_lambda=lambda place: 1 / (1 + place)),
    "sequence": lambda optimizer: lr_scheduler.SequentialLR(
        optimizer,
        [lr_scheduler.LinearLR(optimizer), lr_scheduler.ExponentialLR(optimizer, 0.8)],
        [2],
    ),
    "plateau": partial(lr_scheduler.ReduceLROnPlateau, factor=0.5, patience=1),
}
WEIGHTS = {
    "items": len,
    "one": lambda _: 1,
    "uneven": lambda items: 1 + int(items.sum()) % 7,
    "some are 0": lambda items: 4 * int(items.sum() % 3),
}
OBJECTS = {kind.__name__: kind for kind in KINDS}
OBJECTS |= {f"{form} {bare}": giving(form, bare) for form in FORMS for bare in (False, True)}


def draw(seed):
    dice = random.Random(seed)
    layout = dice.choice([None] * 4 + ["whole", "sharded"])
    return {
        "layout": layout,
        "optimizer_kind": dice.choice([*OPTIMIZERS][:4] if layout else [*OPTIMIZERS]),
        "schedule": dice.choice([*SCHEDULERS]),
        "is_by_epoch": dice.random() < 0.4,
        "objects": dice.sample([*OBJECTS], 3),
        "average": dice.choice(["dict", "zipped"] + ["module"] * (not layout)),
        "weights": dice.choice([*WEIGHTS]),
        "listing": dice.choice(["size", "order", "stream"]),
        "growth": dice.choice([0, 0, 8, 16]),
        "loaders": dice.choice([0, 0, 1]),
        "micro_batches": dice.randint(1, 3),
        "period": dice.randint(1, 4),
        "thaws_at": dice.choice([0, 0, 2, 5]),
    }


def script_of(drawn):
    bases = (Drawn, OnReplicas) if drawn["layout"] else (Drawn,)
    return variant(type("Drawn", bases, {}), **drawn)


class Zipped:
    """An average that relies on the order of its dict."""

    meaning = InPlace

    def __init__(self, shadow):
        self.shadow = shadow

    def values(self):
        return self.shadow.values()

    def state_dict(self):
        return self.shadow

    def load_state_dict(self, state):
        self.shadow = state


class Drawn(Script):
    """It is its own dataset, whose length is in its state."""

    def make_optimizer(self):
        self.model[0].requires_grad_(not self.thaws_at)
        if self.layout:
            self.shard(self.model)
        first, *rest = self.model.parameters()
        optimizer = OPTIMIZERS[self.optimizer_kind]([{"params": [first]}, {"params": rest}])
        self.groups = [*optimizer.param_groups]
        return optimizer

    def make_state(self):
        shadow = {k[::-1]: v.detach().clone() for k, v in self.model.named_parameters()}
        averages = {"dict": shadow, "zipped": Zipped(shadow)}
        self.notes = {"items": 40, "ends": [], "scores": [], "seen": torch.zeros((), dtype=int)}
        self.scores = self.notes["scores"]
        state = {"average": averages.get(self.average) or AveragedModel(self.model)}
        if make := SCHEDULERS[self.schedule]:
            state["scheduler"] = make(self.optimizer)
        return state | {"notes": self.notes} | {name: OBJECTS[name]() for name in self.objects}

    def __len__(self):
        return self.notes["items"]

    def __getitem__(self, index):
        return index

    def items_in(self, epoch):
        return 40 + self.growth * min(epoch, 4)

    def data(self):
        if self.listing == "stream":
            return Stream(self.shards, self.read, key=list, min_items=0, num_workers=self.loaders)
        size = 4 if self.listing == "size" else lambda *_: torch.randperm(len(self)).split(4)
        return Batches(self, size, num_workers=self.loaders, ids=range(len(self)))

    def shards(self, *_):
        return (8 * torch.randperm(len(self) // 8)).tolist()

    def read(self, first):
        return (first + torch.randperm(8)).split(2 + first % 16 // 4)

    def loss(self, items):
        self.job.add(seen=items.sum())
        return super().loss(items)[0], WEIGHTS[self.weights](items)

    def update(self):
        nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        self.optimizer.step()
        self.notes["seen"] += self.job.sums["seen"]
        if not self.is_by_epoch:
            self.move_rates()
        if self.average == "module":
            self.state["average"].update_parameters(self.model)
        else:
            for mean, each in zip(
                self.state["average"].values(), self.model.parameters(), strict=True
            ):
                mean.lerp_(each.detach(), 0.2)
        for name in self.objects:
            self.state[name].step(self.job.step) if self.job.step < 20 else None

    def move_rates(self):
        if self.schedule == "by hand":
            for group in self.groups:
                group["lr"] *= 0.9
        else:
            self.state["scheduler"].step(*[self.job.step % 3] * (self.schedule == "plateau"))

    def add_tasks(self):
        self.job.every(self.shake, steps=self.period)
        valid = Batches(range(VALID), 4)
        self.job.evaluate("valid", self.score, valid, then=self.end_epoch, epochs=1)

    def shake(self):
        self.model[0].requires_grad_(self.job.step >= self.thaws_at)
        self.notes["seen"] += random.randrange(100)

    def score(self, items):
        return {"loss": cross_entropy(self.model(self.x[items]), self.y[items], reduction="sum")}

    def end_epoch(self, totals):
        self.scores.append(float(totals["loss"]))
        self.notes["ends"].append(self.job.step)
        self.notes["items"] = self.items_in(len(self.scores))
        if self.is_by_epoch:
            self.move_rates()

    def run_tasks_plainly(self, epochs):
        """After a step of the plain loop, which has completed so many epochs."""
        if self.job.step % self.period == 0:
            seed_everything(0, "task", "shake", self.job.step)
            self.shake()
        while len(self.scores) < epochs:
            self.model.eval()
            with torch.no_grad():
                totals = self.score(torch.arange(VALID))
            self.model.train()
            self.end_epoch(totals)

    def outcome(self):
        """With what the script sees through its own names for parts of the state."""
        states = {k: v for k, v in super().outcome().items() if k != "scheduler"}
        shown = [self.state[name].shown() for name in self.objects]
        return states | {"named": [shown, self.scores, [group["lr"] for group in self.groups]]}
