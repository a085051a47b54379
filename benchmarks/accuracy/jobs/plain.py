"""Small, plain recipes that are not cross-entropy near its best rate. 16x once harmed each of them.

They are tasks as in tasks.py. journal/the-second-moment.md has their figures.
"""

import math
from collections.abc import Callable
from itertools import pairwise
from typing import Any

import numpy as np
import torch
from numpy.random import Generator, default_rng
from torch import Tensor, nn
from torch.nn import functional

from . import samples
from .samples import gaussian_rows, normal

HELD_OUT_SEED, HELD_OUT, ALL = 9, 50_000, slice(None)


def perceptron(*sizes: int, between: Callable[[], nn.Module] = nn.GELU) -> nn.Sequential:
    layers = [it for pair in pairwise(sizes) for it in (nn.Linear(*pair), between())]
    return nn.Sequential(*layers[:-1])


class Plain:
    rate: float
    steps, batch, turns = 600, 512, 1
    clip: float | None = None
    momentum: float | None = None
    """Of SGD. Without one, the optimizer is AdamW."""
    betas = 0.9, 0.999
    data: tuple[Callable[[], object], ...] = (samples.gaussians,)

    def prepare(self) -> None:
        for load in self.data:
            load()

    def optimizer(self, network: nn.Module, rate: float) -> torch.optim.Optimizer:
        trained = [it for it in network.parameters() if it.requires_grad]
        if self.momentum is not None:
            return torch.optim.SGD(trained, rate, self.momentum)
        return torch.optim.AdamW(trained, rate, self.betas, weight_decay=0, fused=True)

    def schedule(self, step: int) -> float:
        warm_up, done = (step + 1) / (0.05 * self.steps), step / self.steps
        return min(warm_up, 0.5 + 0.5 * math.cos(math.pi * done))

    def loss(self, network: Any, seed: int, step: int, turn: int, share: slice) -> Tensor:
        return self.mean(network, default_rng([seed, step]), self.batch, share)

    def score(self, network: Any) -> float:
        return self.mean(network, default_rng(HELD_OUT_SEED), HELD_OUT, ALL).item()

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        """The loss of a share of a batch of this size."""
        raise NotImplementedError


class Gan(Plain):
    """A critic, with an R1 penalty, and a maker take turns. The score is the Fréchet distance."""

    rate, steps, batch, betas, turns = 3e-3, 700, 256, (0.0, 0.99), 2
    MIXING, MEAN = (normal(default_rng(0), 9, 8) * torch.tensor([[8**-0.5]] * 8 + [[1]])).split(8)

    def network(self) -> nn.Module:
        leaky = nn.LeakyReLU(0.2)
        return nn.ModuleList(perceptron(8, 64, 64, n, between=lambda: leaky) for n in (1, 8))

    def loss(self, network: Any, seed: int, step: int, turn: int, share: slice) -> Tensor:
        critic, maker = network
        noise, real = normal(default_rng([seed, step]), 2, self.batch, 8)[:, share]
        if turn:
            return functional.softplus(-critic(maker(noise))).mean()
        scores = critic(real := (real @ self.MIXING + self.MEAN).requires_grad_())
        (slopes,) = torch.autograd.grad(scores.sum(), real, create_graph=True)
        fooled = functional.softplus(-scores) + functional.softplus(critic(maker(noise).detach()))
        return fooled.mean() + slopes.square().sum(1).mean() / 2

    def score(self, network: Any) -> float:
        made = network[1](normal(default_rng(HELD_OUT_SEED), 100_000, 8)).double()
        ours, theirs = made.T.cov(), (self.MIXING.T @ self.MIXING).double()
        shared = torch.linalg.eigvals(ours @ theirs).real.clamp(min=0).sqrt().sum()
        return float(
            (made.mean(0) - self.MEAN).square().sum() + (ours + theirs).trace() - 2 * shared
        )


class Autoencoder(Plain):
    rate, data = 3e-3, (samples.patches,)

    def network(self) -> nn.Module:
        return nn.Sequential(perceptron(192, 256, 32), perceptron(32, 256, 192))

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        patches = samples.patches()[0]
        x = patches[rng.integers(len(patches), size=size)[share]]
        return functional.mse_loss(network(x), x)

    def score(self, network: Any) -> float:
        return functional.mse_loss(network(x := samples.patches()[1]), x).item()


class Units(Plain):
    """A classifier whose features have sizes from 0.03 to 30."""

    rate, batch = 0.02, 1024
    FIRST, SECOND = normal(default_rng(0), 64, 32) / 8, normal(default_rng(1), 32, 10)
    UNITS = 10 ** (3 * torch.from_numpy(default_rng(2).random(64, np.float32) - 0.5))

    def network(self) -> nn.Module:
        return perceptron(64, 256, 256, 10, between=nn.ReLU)

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        x, luck = gaussian_rows(rng, size, 64, share), rng.gumbel(size=(size, 10))[share]
        labels = ((x @ self.FIRST).tanh() @ self.SECOND + torch.from_numpy(luck)).argmax(1)
        return functional.cross_entropy(network(x * self.UNITS), labels)


class OneRow(Plain):
    """A logistic regression whose features differ 30-fold."""

    rate, steps, batch = 0.1, 400, 1024

    def __init__(self, features: int) -> None:
        self._truth = normal(default_rng(0), features, 1) * 4 / features**0.5
        self._units = 10 ** (
            1.5 * torch.from_numpy(default_rng(1).random(features, np.float32) - 1)
        )

    def network(self) -> nn.Module:
        return nn.Linear(len(self._truth), 1)

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        x = gaussian_rows(rng, size, len(self._truth), share)
        labels = torch.from_numpy(rng.random((size, 1))[share]) < (x @ self._truth).sigmoid()
        return functional.binary_cross_entropy_with_logits(network(x * self._units), labels.float())


class RareRows(Plain):
    """A matrix factorization, whose ids follow Zipf's law."""

    rate, steps, batch, data = 0.03, 500, 2048, ()
    ROWS = 3000
    LIMITS = np.cumsum(1 / np.arange(1, ROWS + 1))
    PLACES, TRUTH = default_rng(0).permutation(ROWS), normal(default_rng(1), 2, ROWS, 8) * 8**-0.25

    def network(self) -> nn.Module:
        tables = nn.ModuleDict({side: nn.Embedding(self.ROWS, 16) for side in ("users", "films")})
        for table in tables.parameters():
            nn.init.normal_(table, std=0.1)
        return tables

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        ranks = np.searchsorted(self.LIMITS, self.LIMITS[-1] * rng.random((2, size))[:, share])
        i, j = torch.from_numpy(self.PLACES[ranks])
        ratings = (self.TRUTH[0, i] * self.TRUTH[1, j]).sum(1) + 0.3 * normal(rng, size)[share]
        return functional.mse_loss((network["users"](i) * network["films"](j)).sum(1), ratings)


class RareRowsBySgd(RareRows):
    rate, momentum, batch = 10, 0.9, 8192


class SteepSgd(Plain):
    """A linear regression, at about 0.8 of the rate at which float32 diverges."""

    rate, steps, batch, momentum = 18, 300, 256, 0.9
    TRUTH = normal(default_rng(0), 256, 128) / 16

    def network(self) -> nn.Module:
        return nn.Linear(256, 128)

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        x, noise = (gaussian_rows(rng, size, width, share) for width in (256, 128))
        return functional.mse_loss(network(x), x @ self.TRUTH + noise)


class Languages(Plain):
    """The network tells four languages apart. Of four or eight workers, each hears only one."""

    rate, data = 3e-3, (samples.voices,)
    TRAINING_FRAMES = 90_000

    def network(self) -> nn.Module:
        return perceptron(200, 256, 256, 4)

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        return self._of(network, rng.integers(self.TRAINING_FRAMES, size=size), share)

    def score(self, network: Any) -> float:
        return self._of(network, np.arange(self.TRAINING_FRAMES, 99_996).repeat(4), ALL).item()

    def _of(self, network: Any, places: np.ndarray, share: slice) -> Tensor:
        labels = torch.arange(len(places))[share] % 4
        frames = samples.voices().unfold(1, 5, 1)[labels, places[share]]
        return functional.cross_entropy(network(frames.flatten(1)), labels)


class Predictor(Plain):
    """The next frame of speech, from the five before."""

    rate, data = 0.01, (samples.voices,)

    def network(self) -> nn.Module:
        return perceptron(200, 192, 192, 40)

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        return self._of(network, rng.integers(90_000, size=size)[share])

    def score(self, network: Any) -> float:
        return self._of(network, slice(90_000, None)).item()

    def _of(self, network: Any, places: Any) -> Tensor:
        frames = samples.voices()[0].unfold(0, 6, 1)[places]
        return functional.l1_loss(network(frames[..., :5].flatten(1)), frames[..., 5])


class Spectra(Plain):
    """A mask that takes noise out of speech. Its inputs are power spectra."""

    rate, data = 3e-3, (samples.spectra, samples.gaussians)

    def network(self) -> nn.Module:
        return perceptron(129, 256, 256, 129, between=nn.ReLU)

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        return self._of(
            network, rng.integers(len(samples.spectra()) * 9 // 10, size=size), rng, share
        )

    def score(self, network: Any) -> float:
        places = np.arange((frames := len(samples.spectra())) * 9 // 10, frames)
        return self._of(network, places, default_rng(HELD_OUT_SEED), ALL).item()

    def _of(self, network: Any, places: np.ndarray, rng: Generator, share: slice) -> Tensor:
        clean, level = samples.spectra()[places[share]], 0.1 / (1 + torch.arange(129) / 8)
        real, imaginary = (level * gaussian_rows(rng, len(places), 129, share) for _ in range(2))
        power = (clean + real) ** 2 + imaginary**2
        return functional.mse_loss(network(power).sigmoid(), (clean / power.sqrt()).clamp(max=1))


class Images(Plain):
    """A perceptron reads signs, at about a sixth of its best rate."""

    rate, data = 3e-3, (samples.glyphs,)
    SHIFT = 0

    def network(self) -> nn.Module:
        return perceptron(256, 256, 256, len(samples.SIGNS))

    def mean(self, network: Any, rng: Generator, size: int, share: slice) -> Tensor:
        return self._of(network, rng.integers(50_000, size=size)[share])

    def score(self, network: Any) -> float:
        return self._of(network, slice(50_000, None)).item()

    def _of(self, network: Any, places: Any) -> Tensor:
        images, labels = samples.glyphs()
        return functional.cross_entropy(network(images[places].roll(self.SHIFT, 1)), labels[places])


@samples.cached
def trained_reader() -> dict[str, Tensor]:
    with torch.random.fork_rng():
        torch.manual_seed(0)
        network = (task := Images()).network()
    optimizer = task.optimizer(network, 1)
    for step in range(task.steps):
        optimizer.param_groups[0]["lr"] = 0.015 * task.schedule(step)
        optimizer.zero_grad()
        task.loss(network, 0, step, 0, ALL).backward()
        optimizer.step()
    return network.state_dict()


class Adapted(nn.Module):
    def __init__(self, base: nn.Linear, rank: int = 8) -> None:
        super().__init__()
        self.base = base.requires_grad_(False)
        self.down = nn.Linear(base.in_features, rank, bias=False)
        self.up = nn.Linear(rank, base.out_features, bias=False)
        nn.init.zeros_(self.up.weight)

    def forward(self, x: Tensor) -> Tensor:
        return self.base(x) + 2 * self.up(self.down(x))


class Lora(Images):
    """Rank 8 adapts that perceptron to signs that lie a pixel lower and to the right."""

    rate, steps, data = 5e-3, 300, (samples.glyphs, trained_reader)
    SHIFT = 17

    def network(self) -> nn.Module:
        (base := super().network()).load_state_dict(trained_reader())
        layers = (Adapted(it) if isinstance(it, nn.Linear) else it for it in base.children())
        return nn.Sequential(*layers)


PLAIN: dict[str, Any] = {
    "gan": Gan(),
    "autoencoder": Autoencoder(),
    "units": Units(),
    "languages": Languages(),
    "lora": Lora(),
    "rare-rows": RareRows(),
    "rare-rows-sgd": RareRowsBySgd(),
    "one-row": OneRow(1024),
    "images": Images(),
    "spectra": Spectra(),
    "predictor": Predictor(),
    "steep-sgd": SteepSgd(),
}
