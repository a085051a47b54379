"""What the scripts of the sweep share. Two workers make four steps in each of three epochs.

`options.data` names the loader, and `options.stops` has a signal and a step for each start.
"""

import os
import random
import signal

import numpy as np
import torch
import trial
from torch.utils import data
from trial import options

EPOCHS, STEPS, BATCH = 3, 4, 2
ACCUMULATION = options.more.pop("accumulation", 1)
COUNT = 2 * STEPS * BATCH * ACCUMULATION
TRAINING, HELD_OUT = trial.Samples(COUNT), trial.Samples(8)
torch.manual_seed(0)
np.random.seed(0)


class Net(torch.nn.Module):
    """Its score is best in mid-run, since the held-out labels are smaller."""

    def __init__(self):
        super().__init__()
        self.linear = torch.nn.Linear(8, options.width, bias=False)
        torch.nn.init.zeros_(self.linear.weight)

    def forward(self, x, labels, index):
        trial.visit("pass" if torch.is_grad_enabled() else "validation")
        labels = labels if torch.is_grad_enabled() else 0.45 * labels
        return {"loss": (self.linear(x).sum(1) / options.width**0.5 - labels).square().mean()}


def optimizer(module):
    return torch.optim.SGD(module.parameters(), 0.04, momentum=0.3)


def begin_batch(step, batch):
    """`step` counts from 1."""
    trial.record("batch", [step, batch["index"].tolist()])
    for name, at in getattr(options, "stops", [])[trial.generation() :][:1]:
        if (trial.rank(), step) == (1, at):
            os.kill(os.getpid(), getattr(signal, name))


def finish(module, best=None):
    trial.record("best", best and os.path.basename(best))
    torch.save(next(module.parameters()).detach(), f"weights-{trial.rank()}.pt")


class Counting(data.Sampler):
    def __init__(self):
        self.passes, self.dice = 0, np.random.default_rng(3)

    def __len__(self):
        return COUNT

    def __iter__(self):
        self.passes += 1
        return iter(np.roll(self.dice.permutation(COUNT), self.passes).tolist())


class Unrepeatable(Counting):
    def __init__(self):
        super().__init__()
        self.order = [*range(COUNT)]

    def __iter__(self):
        self.dice.shuffle(self.order)
        return iter(self.order)


class ByTheModulesGenerator(Counting):
    def __iter__(self):
        self.passes += 1
        return iter(_hidden.sample(range(COUNT), COUNT))


_hidden = random.Random(1)


class Stream(data.IterableDataset):
    def __init__(self, part=slice(None)):
        self.epoch, self.part = 0, part

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        dice = random if options.data == "random stream" else random.Random(self.epoch)
        return (TRAINING[index] for index in dice.sample(range(COUNT), COUNT)[self.part])


class Shrinking:
    """As with batches by duration, later epochs have fewer."""

    epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __len__(self):
        return STEPS - bool(self.epoch)

    def __iter__(self):
        order = np.random.default_rng(self.epoch).permutation(COUNT).reshape(-1, BATCH)
        return iter(order[trial.rank() :: 2][: len(self)].tolist())


class Cuts(data.Dataset):
    def __getitem__(self, cuts):
        return data.default_collate([TRAINING[int(cut.id[-4:])] for cut in cuts])


def loader(part=slice(None)):
    if "stream" in options.data:
        return data.DataLoader(Stream(part), BATCH)
    if options.data == "shrinking":
        return data.DataLoader(TRAINING, batch_sampler=Shrinking())
    if options.data == "lhotse":
        from lhotse import CutSet
        from lhotse.dataset import SimpleCutSampler
        from lhotse.testing.dummies import dummy_cut

        cuts = CutSet.from_cuts(map(dummy_cut, range(COUNT)))
        return data.DataLoader(
            Cuts(), None, sampler=SimpleCutSampler(cuts, max_cuts=2, shuffle=True)
        )
    seeded = {"shuffle": True, "generator": torch.Generator().manual_seed(5)}
    settings = {
        "plain": {"shuffle": True},
        "processes": {"shuffle": True, "num_workers": 1},
        "generator": seeded,
        "persistent": seeded | {"num_workers": 1, "persistent_workers": True},
        "subset": {"sampler": data.SubsetRandomSampler(range(COUNT))},
        "counting": {"sampler": Counting()},
        "module's generator": {"sampler": ByTheModulesGenerator()},
        "unrepeatable": {"sampler": Unrepeatable()},
    }
    return data.DataLoader(TRAINING, BATCH, **settings[options.data])
