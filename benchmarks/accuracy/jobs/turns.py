"""Why the smaller of two optimizers' losses ends above float32's. It prints both losses' gaps.

It trains the task `two-optimizers` on real members under `join`, so that each optimizer can have a
ring of its own. See journal/studies-on-the-frozen-bits.md.
"""

import argparse
from contextlib import ExitStack

import numpy as np
import torch

from ..large.ring import Ring
from ..large.star import MEMBERS
from .tasks import TASKS, _words

TASK, RATIO = TASKS["two-optimizers"], 32
ARMS = {
    "as it is": (1, RATIO, {}),
    "no holdback": (1, RATIO, {"shrink": 0}),
    "losses of one size": (1, 1, {}),
    # Each ring has half the rounds, and the holdback begins when it does in one ring.
    "a ring for each": (2, RATIO, {"early_steps": 50}),
}
"""The number of rings, how many times larger the first loss is, and the codec's tuning."""


def train(seed: int, count: int, ratio: float, tuning: dict[str, float]) -> np.ndarray:
    """Both held-out losses. With no rings the sums are exact."""
    torch.manual_seed(seed)
    parameters = [*(network := TASK.network()).parameters()]
    optimizers = [TASK.optimizer(network, TASK.rate) for _ in range(2)]

    def gradient(step: int, turn: int, share: slice) -> tuple[torch.Tensor, ...]:
        loss = TASK.loss(network, seed, step, turn, share) * (1 if turn else ratio / RATIO)
        return torch.autograd.grad(loss / share.step, parameters, materialize_grads=True)

    with ExitStack() as stack:
        rings = [Ring(parameters, seed, stack, tuning) for _ in range(count)]
        for step, turn in np.ndindex(TASK.steps, 2):
            if rings:
                ring = rings[turn % count]
                for member in range(MEMBERS):
                    ring.hand_in(member, gradient(step, turn, slice(member, None, MEMBERS)))
            sums = ring.sum() if rings else gradient(step, turn, slice(0, None, 1))
            for parameter, its_sum in zip(parameters, sums, strict=True):
                parameter.grad = its_sum if its_sum.any() else None
            optimizers[turn].param_groups[0]["lr"] = TASK.rate * TASK.schedule(step)
            optimizers[turn].step()
    with torch.no_grad():
        parts = np.array_split(_words(TASK, held_out=True), 8)
        return np.mean([[TASK._loss(network, it, turn) for turn in range(2)] for it in parts], 0)


def main() -> None:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}.turns", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 9))
    seeds = parser.parse_args().seeds
    torch.set_num_threads(1)
    TASK.prepare()
    exact = np.array([train(seed, 0, RATIO, {}) for seed in seeds])
    print("| | the larger loss | the smaller |\n|---|--:|--:|")
    for name, arm in ARMS.items():
        gaps = 100 * (np.array([train(seed, *arm) for seed in seeds]) / exact - 1)
        cells = (f"{it.mean():+.2f}% ± {it.std(ddof=1) / len(it) ** 0.5:.2f}" for it in gaps.T)
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
