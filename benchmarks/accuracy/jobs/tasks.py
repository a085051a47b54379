"""What is trained. A step's batch depends on the seed and the step, and not on the workers."""

import re
from collections import Counter
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import ClassVar, Protocol

import numpy as np
import torch
from torch import Tensor, nn

from .. import corpora
from .networks import Layer, Transformer
from .plain import PLAIN

WARM_UP, DECAY = 0.1, 0.5
"""Their shares of the steps."""


class Task(Protocol):
    rate: float
    """Float32's best, on seeds 1 and 2, in steps of about 1.4 times."""
    steps: int
    clip: float | None
    turns: int
    """How many losses and optimizers take turns on each batch."""

    def prepare(self) -> None:
        """Writes the data once, to files that all workers then read."""

    def network(self) -> nn.Module:
        """A `ModuleList` has a network for each turn, which that turn alone trains."""

    def optimizer(self, network: nn.Module, rate: float) -> torch.optim.Optimizer: ...

    def schedule(self, step: int) -> float:
        """The share of the rate in this step."""

    def loss(self, network: nn.Module, seed: int, step: int, turn: int, share: slice) -> Tensor:
        """Of this share of the step's batch. The mean of all shares' is the batch's."""

    def score(self, network: nn.Module) -> float:
        """The loss by which a run is judged."""


@dataclass(frozen=True)
class Recipe:
    """What the tasks that train a transformer have in common."""

    rate: float
    clip: float | None = 0.3
    steps: int = 600
    is_sgd: bool = False
    has_buckets: bool = False
    """Lengths differ 16-fold from step to step, and the loss is summed over each sequence."""
    spike: float = 1
    """One step in a hundred is so many times larger."""
    turns: int = 1

    def optimizer(self, network: nn.Module, rate: float) -> torch.optim.Optimizer:
        if self.is_sgd:
            return torch.optim.SGD(network.parameters(), rate, 0.9)
        return torch.optim.AdamW(network.parameters(), rate, (0.9, 0.98), fused=True)

    def schedule(self, step: int) -> float:
        return min((step + 1) / (WARM_UP * self.steps), 1, (1 - step / self.steps) / DECAY)

    def spike_in(self, step: int) -> float:
        return self.spike if step % 100 == 50 else 1


@dataclass(frozen=True)
class Text(Recipe):
    """One layer of width 64 predicts the next word of Python's standard library."""

    LENGTH: ClassVar = 32
    WORDS_IN_A_STEP: ClassVar = 1024
    CLASSES: ClassVar = 256
    WIDTH: ClassVar = 64
    LAYERS: ClassVar = 1
    FILES: ClassVar = 170

    vocabulary: int = 256
    turn_steps: int | None = None
    """Two tasks that are 16-fold apart take turns of this length, or at random if it is 0."""

    @property
    def outputs(self) -> int:
        """The second predicts the word before. Its loss is the smaller, and is the one scored."""
        return 2 if self.turns == 2 or self.turn_steps is not None else 1

    def network(self) -> nn.Module:
        nn.init.normal_((words := nn.Embedding(self.vocabulary, self.WIDTH)).weight, std=0.02)
        layers = [Layer(self.WIDTH, 4 * self.WIDTH, False) for _ in range(self.LAYERS)]
        return Transformer(words, layers, self.LENGTH, self.CLASSES, self.outputs)

    def prepare(self) -> None:
        if not (path := _path(f"words-{self.FILES}")).exists():
            files = sorted(corpora.standard_library(), key=lambda it: len(it.parts))[: self.FILES]
            words = re.findall(r"[A-Za-z]+|\S|\n", "".join(map(corpora.read, files)))
            ranks = {word: rank for rank, (word, _) in enumerate(Counter(words).most_common())}
            _save(path, np.array([ranks[word] for word in words]))

    def loss(self, network: nn.Module, seed: int, step: int, turn: int, share: slice) -> Tensor:
        rng = np.random.default_rng([seed, step])
        length, output, factor = self.LENGTH, turn, self.spike_in(step)
        if self.has_buckets:
            length = factor = 2 << int(rng.integers(5))
        if self.turn_steps is not None:
            output = step // self.turn_steps % 2 if self.turn_steps else int(rng.integers(2))
        if self.outputs == 2 and output == 0:
            factor = 16 * self.turns
        rows, count = _words(self, held_out=False), self.WORDS_IN_A_STEP // length
        places = rng.integers(self.LENGTH - length + 1, size=(count, 1)) + np.arange(length + 1)
        batch = rows[rng.integers(len(rows), size=(count, 1)), places]
        return factor * self._loss(network, _part(batch, share), output)

    def score(self, network: nn.Module) -> float:
        parts = np.array_split(_words(self, held_out=True), 8)
        return float(np.mean([self._loss(network, it, self.outputs - 1).item() for it in parts]))

    def _loss(self, network: nn.Module, words: np.ndarray, output: int) -> Tensor:
        batch = torch.tensor(words).flip(1) if output else torch.tensor(words)
        return network(batch[:, :-1], batch[:, 1:] % self.CLASSES, output)


class LargeText(Text):
    """Six layers of width 384, with 12e6 values, on all of that library. It wants a GPU."""

    WORDS_IN_A_STEP, CLASSES, WIDTH, LAYERS, FILES = 4096, 2048, 384, 6, 1000


@dataclass(frozen=True)
class Speech(Recipe):
    """Two layers of width 192 predict acoustic units of recorded speech, with a summed loss."""

    LENGTH: ClassVar = 64
    SEQUENCES: ClassVar = 16

    clip: float | None = 700
    steps: int = 300

    def network(self) -> nn.Module:
        layers = [Layer(192, 576, True) for _ in range(2)]
        return Transformer(nn.Linear(corpora.MELS, 192), layers, self.LENGTH, corpora.UNITS, 1)

    def prepare(self) -> None:
        if _path("training-units").exists():
            return
        corpus = corpora.load("speech")
        whole = len(corpus.targets) // self.LENGTH * self.LENGTH
        frames, units, held = (
            it[:whole].reshape(-1, self.LENGTH, *it.shape[1:])
            for it in (corpus.inputs, corpus.targets, corpus.held_out)
        )
        for name, rows in {"held-out": held.all(axis=1), "training": ~held.any(axis=1)}.items():
            rows = np.random.default_rng(0).permutation(np.flatnonzero(rows))
            _save(_path(f"{name}-frames"), frames[rows])
            _save(_path(f"{name}-units"), units[rows])

    def loss(self, network: nn.Module, seed: int, step: int, turn: int, share: slice) -> Tensor:
        rng = np.random.default_rng([seed, step])
        length = 4 << int(rng.integers(5)) if self.has_buckets else 32
        frames, units = _speech(held_out=False)
        rows = _part(rng.integers(len(units), size=self.SEQUENCES), share)
        at = slice(first := int(rng.integers(self.LENGTH - length + 1)), first + length)
        mean = network(torch.tensor(frames[rows, at]), torch.tensor(units[rows, at]))
        return self.spike_in(step) * self.SEQUENCES * length * mean

    def score(self, network: nn.Module) -> float:
        frames, units = (torch.tensor(it[:1024, :32]).chunk(8) for it in _speech(held_out=True))
        return float(np.mean([network(*it).item() for it in zip(frames, units, strict=True)]))


@dataclass(frozen=True)
class NoiseFloor:
    """A linear fit by plain SGD at a constant rate, half of whose inputs are zero until step 400.

    The weights are what the fit still misses. Its score is the mean loss from that step on, most
    of which is the noise of the steps.
    """

    INPUTS: ClassVar = 512
    OUTPUTS: ClassVar = 128
    SAMPLES: ClassVar = 256
    WAKING: ClassVar = 400

    rate: float = 0.2
    steps: int = 500
    clip: float | None = None
    turns: int = 1

    def prepare(self) -> None:
        """Its data is drawn as it goes."""

    def network(self) -> nn.Module:
        network = nn.Linear(self.INPUTS, self.OUTPUTS, bias=False)
        nn.init.normal_(network.weight, std=self.INPUTS**-0.5)
        network.register_buffer("mean_loss", torch.zeros(()))
        return network

    def optimizer(self, network: nn.Module, rate: float) -> torch.optim.Optimizer:
        return torch.optim.SGD(network.parameters(), rate)

    def schedule(self, step: int) -> float:
        return 1

    def loss(self, network: nn.Module, seed: int, step: int, turn: int, share: slice) -> Tensor:
        rng = np.random.default_rng([seed, step])
        drawn = rng.standard_normal((self.SAMPLES, self.INPUTS + self.OUTPUTS), np.float32)
        x, noise = network.weight.new_tensor(_part(drawn, share)).split(self.INPUTS, 1)
        if step < self.WAKING:
            x[:, 1::2] = 0
        else:
            expected = 1 + network.weight.detach().square().sum() / self.OUTPUTS
            network.mean_loss += expected / (self.steps - self.WAKING)
        return (network(x) + noise).square().sum() / (2 * len(x))

    def score(self, network: nn.Module) -> float:
        return network.mean_loss.item()


TASKS: dict[str, Task] = {
    "steady": Text(0.005),
    "sgd": Text(0.25, clip=1, is_sgd=True),
    "buckets": Text(0.005, has_buckets=True),
    "unclipped-buckets": Text(0.005, clip=None, has_buckets=True),
    "random-turns": Text(0.007, turn_steps=0),
    "long-turns": Text(0.007, turn_steps=25),
    "two-optimizers": Text(0.005, clip=None, steps=300, turns=2),
    "spikes": Text(0.005, clip=1, spike=30),
    "huge-spikes": Text(0.005, clip=1, spike=1e4),
    "table": Text(0.007, vocabulary=2048),
    "speech": Speech(1.4e-3),
    "speech-buckets": Speech(1.4e-3, clip=100, has_buckets=True),
    "speech-spikes": Speech(1.4e-3, spike=30),
    "noise-floor": NoiseFloor(),
    "large": LargeText(0.001, steps=500, vocabulary=2048),
    "large-buckets": LargeText(0.001, steps=500, vocabulary=2048, has_buckets=True),
    **PLAIN,
}


def _save(path: Path, array: np.ndarray) -> None:
    with corpora.atomically(path) as file:
        np.save(file, array)


def _path(name: str) -> Path:
    return corpora.CACHE / "jobs" / f"{name}.npy"


@cache
def _speech(held_out: bool) -> tuple[np.ndarray, np.ndarray]:
    name = "held-out" if held_out else "training"
    return np.load(_path(f"{name}-frames"), "r"), np.load(_path(f"{name}-units"), "r")


@cache
def _words(task: Text, held_out: bool) -> np.ndarray:
    """In rows of one sequence. Rare words share the upper half of the vocabulary."""
    ranks, vocabulary = np.load(_path(f"words-{task.FILES}")), task.vocabulary
    half, row = vocabulary // 2, task.LENGTH + 1
    folded = np.where(ranks < vocabulary, ranks, half + ranks % half)
    words = np.random.default_rng(0).permutation(vocabulary)[folded]
    rows = words[: len(words) // row * row].reshape(-1, row)
    return rows[(np.arange(len(rows)) % 20 == 0) == held_out]


def _part(batch: np.ndarray, share: slice) -> np.ndarray:
    if len(batch) % share.step:
        raise SystemExit(f"{share.step} workers cannot share a batch of {len(batch)} sequences")
    return batch[share]
