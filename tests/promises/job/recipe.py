"""What a user would write: a model, its losses, updates and tasks. It knows nothing of ringsum.

A worker gives it a `Job`, and the replay gives it a plain object with the same attributes.
"""

import base64
import random

import numpy as np
import torch
from torch import nn
from torch.nn.functional import cross_entropy, softplus
from torch.optim.swa_utils import AveragedModel, get_ema_avg_fn, get_ema_multi_avg_fn
from xxhash import xxh3_64

VALID, VALID_BATCH = 45, 4
MIX = 0.7, 0.3
SPIKES_EVERY, SPIKE = 97, range(14, 26)
"""A spike of so many steps is quantized, and so leaves a residual of its own size."""


class Utterances:
    """Each has from two to five frames. A batch is a list of their numbers."""

    def __init__(self, size, seed):
        dice = torch.Generator().manual_seed(seed)
        self.lengths = torch.randint(2, 6, (size,), generator=dice).tolist()
        self.frames = torch.randn(sum(self.lengths), 6, generator=dice).split(self.lengths)

    def read(self, items):
        frames = torch.cat([self.frames[item] for item in items])
        return frames, frames[:, :3].argmax(1)


class Numbers:
    """A dataset that is no mere container, so that a job reads a few items to check them."""

    def __init__(self, size):
        self.items = range(size)

    def __len__(self):
        return len(self.items)

    def __getitem__(self, index):
        return self.items[index]


class Stamped(list):
    """A batch that says which state its reader saw."""

    def __init__(self, trail, items):
        super().__init__(items)
        self.saw = trail["id"]


class Net(nn.Module):
    def __init__(self, case):
        super().__init__()
        self.first, self.last = nn.Linear(6, case.width, bias=False), nn.Linear(case.width, 3)
        self.norm = nn.BatchNorm1d(case.width) if case.batch_norm else nn.Identity()
        self.dropout, self.rare = nn.Dropout(0.1), nn.Parameter(torch.zeros(3))
        self.first.requires_grad_(False)

    def forward(self, frames, is_rare=False):
        scores = self.last(self.dropout(self.norm(self.first(frames)).tanh()))
        return scores + self.rare if is_rare else scores


class Recipe:
    def __init__(self, case, shard=lambda module: None, resumes=False):
        torch.manual_seed(case.seed)
        self.case, self.job = case, None
        self.train, self.valid = Utterances(case.items, 1), Utterances(VALID, 2)
        self.model = nn.ModuleDict({"net": Net(case)})
        if case.gan:
            self.model["critic"] = nn.Linear(3, 1)
        averaging = dict(multi_avg_fn=get_ema_multi_avg_fn(0.9))
        if "tp" in case.sharded:  # PyTorch's foreach calls want all tensors on one mesh.
            averaging = dict(avg_fn=get_ema_avg_fn(0.9))
        average = AveragedModel(self.model["net"], **averaging)
        for each in *self.model.values(), average.module:
            shard(each)
        self.optimizers = [
            torch.optim.AdamW(each.parameters(), 0.003)
            if case.adam
            else torch.optim.SGD(each.parameters(), 0.01, momentum=0.9)
            for each in self.model.values()
        ]
        # The script keeps its own names for these, and only a first launch computes the gain.
        self.history, self.stages = [], [{"noise": [0.1 + 0.01 * at]} for at in range(3)]
        gain = None if resumes else torch.linspace(0.9, 1.1, 6)
        self.state = dict(
            parts={"history": self.history, "stage": self.stages[0], "gain": gain},
            scheduler=torch.optim.lr_scheduler.ExponentialLR(self.optimizers[0], 0.999),
            best={"loss": float("inf"), "evaluations": 0},
            centre=torch.zeros(6),
            ballast=np.zeros(case.ballast, np.float32),
            draws=[0.0],
            trail={"id": "start"},
        )
        if case.average:
            self.state["average"] = average
        when = {"steps": 11} if case.script == "endless" else case.evaluates
        self.tasks = {"valid": when, "thaw": {"steps": 10}}

    def loss(self, turn, items):
        frames, labels = self.train.read(items)
        if self.case.adds:
            self.job.add(frames=frames.sum(0), count=len(frames), items=sum(items) * 1_000_003)
        level = self.state["parts"]["stage"]["noise"][0] * self.state["parts"]["gain"]
        noise = level * torch.randn_like(frames) * random.random() * np.random.rand()
        # Under fully_shard, all of a step's batches must use the same parameters.
        is_rare = (self.job.step if any(self.case.sharded) else items[0]) % 9 == 0
        scores = self.model["net"](frames + noise - self.state["centre"], is_rare)
        if turn:
            real, critic = torch.eye(3)[labels], self.model["critic"]
            return (softplus(critic(scores.detach())) + softplus(-critic(real))).sum(), len(items)
        loss = cross_entropy(scores, labels, reduction="sum")
        if self.case.gan:
            loss = loss + 0.1 * softplus(-self.model["critic"](scores)).sum()
        if self.case.spikes and self.job.step % SPIKES_EVERY in SPIKE:
            loss = loss * self.case.spikes
        for item in set(items) & set(self.case.bad_items):
            if item % 2:
                raise ValueError(f"utterance {item} is bad")
            loss = loss * float("nan")
        return loss, len(frames)

    def update(self, turn):
        job, state = self.job, self.state
        if self.case.discards and job.step % 23 == 22:
            return job.discard()
        clip = clip_as_whole if any(self.case.sharded) else nn.utils.clip_grad_norm_
        clip(self.parameters(turn).values(), 0.5)
        self.optimizers[turn].step()
        state["draws"][0] += random.random() + torch.rand(()).item()
        state["ballast"][job.step * 7919 % self.case.ballast] += 1
        if self.case.adds:
            state["centre"].lerp_((job.sums["frames"] / job.sums["count"]).float(), 0.05)
        if turn == 0:
            state["scheduler"].step()
            if self.case.average:
                state["average"].update_parameters(self.model["net"])

    def score(self, items):
        frames, labels = self.valid.read(items)
        scores = self.state.get("average", self.model["net"])(frames - self.state["centre"])
        loss = cross_entropy(scores, labels, reduction="sum")
        return {"loss": loss, "errors": (scores.argmax(1) != labels).sum(), "items": list(items)}

    def judge(self, totals):
        best = self.state["best"]
        best["evaluations"] += 1
        if (loss := float(totals["loss"]) * random.uniform(1, 1.05)) < best["loss"]:
            best["loss"] = loss
            self.job.save("best")

    def thaw(self):
        self.model["net"].first.requires_grad_(self.job.step % 70 >= 20)
        self.state["draws"][0] += random.random()
        self.history[:] = [*self.history[-4:], self.job.step]
        self.state["parts"]["stage"] = self.stages[self.job.step // 10 % 3]

    def parameters(self, turn):
        part = [*self.model][turn]
        return dict(self.model[part].named_parameters(part))

    def digest(self):
        parts = {"model": self.model, **self.state}
        parts = {k: v.state_dict() if hasattr(v, "state_dict") else v for k, v in parts.items()}
        return digest(parts | {"optimizers": [each.state_dict() for each in self.optimizers]})


def clip_as_whole(parameters, most):
    """A norm of shards would not round as the replay's does."""
    gradients = [each.grad for each in parameters if each.grad is not None]
    norm = nn.utils.get_total_norm([*map(whole, gradients)]).item()
    for each in gradients:
        each.mul_(min(1.0, most / (norm + 1e-6)))


def whole(tensor):
    """All the processes of a sharded replica call it together."""
    return tensor.full_tensor() if hasattr(tensor, "full_tensor") else tensor


def digest(value):
    """Of every bit of nested containers, tensors and plain values."""

    def pieces(value):
        if isinstance(value, torch.Tensor):
            value = whole(value.detach()).numpy()
        if isinstance(value, np.ndarray):
            yield f"{value.dtype.char}{value.shape}".encode() + value.tobytes()
        elif isinstance(value, dict):
            for key in sorted(value):
                yield repr(key).encode()
                yield from pieces(value[key])
        elif isinstance(value, list | tuple):
            yield b"%d[" % len(value)
            for each in value:
                yield from pieces(each)
        else:
            yield repr(value).encode()

    return xxh3_64(b",".join(pieces(value))).hexdigest()


def pack(tensors):
    """For a record, to the bit. What is None is left out."""
    arrays = {name: np.asarray(whole(each)) for name, each in tensors.items() if each is not None}
    return {
        name: [each.dtype.char, each.shape, base64.b64encode(each.tobytes()).decode()]
        for name, each in arrays.items()
    }


def unpack(packed):
    return {
        name: torch.tensor(np.frombuffer(base64.b64decode(text), dtype).reshape(shape))
        for name, (dtype, shape, text) in packed.items()
    }
