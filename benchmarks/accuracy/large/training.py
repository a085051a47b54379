"""One run: a transformer learns to predict the bytes of Python source, in one pass over them."""

import sysconfig
import time
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import numpy as np
import torch
from torch import Tensor, nn

from ..jobs.networks import Layer, Transformer
from .star import MEMBERS, Star

BYTES, CORPUS_BYTES, HELD_OUT_STEPS = 256, 80_000_000, 16
WARM_UP, DECAY, CLIP_NORM = 0.1, 0.5, 1.0
FLOAT32, SIMULATED, REAL = "float32", "simulated", "real"


@dataclass(frozen=True)
class Run:
    width: int
    layers: int
    rate: float
    steps: int
    length: int
    sequences: int
    """Of each member, in a step."""
    seed: int = 0
    sums: str = FLOAT32


@dataclass(frozen=True)
class Result:
    run: Run
    loss: float
    """On held-out bytes."""
    mean_error: float
    """A step's squared error, over the energy of its exact sum."""
    values: int
    seconds: int
    device: str


def train(run: Run, deadline: float, stack: ExitStack) -> Result:
    """It raises `TimeoutError` at the deadline, on the monotonic clock."""
    started, is_gpu = time.monotonic(), torch.cuda.is_available()
    device = torch.device("cuda" if is_gpu else "cpu")
    torch.manual_seed(run.seed)
    with device:
        nn.init.normal_((first := nn.Embedding(BYTES, run.width)).weight, std=0.02)
        layers = [Layer(run.width, 4 * run.width, False) for _ in range(run.layers)]
        network = Transformer(first, layers, run.length, BYTES, 1)
    parameters = [*network.parameters()]
    optimizer = torch.optim.AdamW(parameters, run.rate, (0.9, 0.95), fused=True)
    star = Star(parameters, run.seed, is_compiled=True) if run.sums == SIMULATED else None
    if run.sums == REAL:
        # Imported here, since nothing else needs ringsum.
        from .ring import Ring

        star = Ring(parameters, run.seed, stack, tuning={})
    held_out, seen = (each.to(device) for each in _batches(run))
    errors = torch.zeros(run.steps, device=device)

    def loss(rows: Tensor) -> Tensor:
        with torch.autocast(device.type, torch.bfloat16):
            return network(rows[:, :-1].long(), rows[:, 1:].long())

    for step, batch in enumerate(seen):
        if time.monotonic() > deadline:
            raise TimeoutError
        if star is None:
            sums = [*torch.autograd.grad(loss(batch), parameters)]
        else:
            exact = [torch.zeros_like(each) for each in parameters]
            for member, rows in enumerate(batch.chunk(MEMBERS)):
                star.hand_in(member, given := torch.autograd.grad(loss(rows) / MEMBERS, parameters))
                torch._foreach_add_(exact, given)
            norm, sums = nn.utils.get_total_norm, star.sum()
            errors[step] = (norm(torch._foreach_sub(sums, exact)) / norm(exact)) ** 2
        for parameter, its_sum in zip(parameters, sums, strict=True):
            parameter.grad = its_sum
        nn.utils.clip_grad_norm_(parameters, CLIP_NORM)
        done = (step + 0.5) / run.steps
        optimizer.param_groups[0]["lr"] = run.rate * min(done / WARM_UP, 1, (1 - done) / DECAY)
        optimizer.step()

    with torch.no_grad():
        score = float(np.mean([loss(batch).item() for batch in held_out]))
    return Result(
        run,
        loss=round(score, 5),
        mean_error=round(errors.mean().item(), 3),
        values=sum(map(Tensor.numel, parameters)),
        seconds=round(time.monotonic() - started),
        device=torch.cuda.get_device_name() if is_gpu else "cpu",
    )


def _batches(run: Run) -> tuple[Tensor, Tensor]:
    """Those that are held out, which no seed changes, and those of the steps."""
    text, size = _source(), MEMBERS * run.sequences
    rows = text[: len(text) - len(text) % (run.length + 1)].reshape(-1, run.length + 1)
    held, rest = np.split(np.random.default_rng(0).permutation(len(rows)), [HELD_OUT_STEPS * size])
    seen = np.random.default_rng(run.seed).choice(rest, run.steps * size, replace=False)
    return torch.tensor(rows[held.reshape(-1, size)]), torch.tensor(rows[seen.reshape(-1, size)])


@cache
def _source() -> np.ndarray:
    """Of the installed packages, so that a machine needs no network. Losses differ by machine."""
    paths = sorted(Path(sysconfig.get_path("purelib")).rglob("*.py"))
    text = bytearray()
    for at in np.random.default_rng(0).permutation(len(paths)):
        if len(text) < CORPUS_BYTES:
            text += paths[at].read_bytes()[:100_000]
    return np.frombuffer(text, np.uint8)
