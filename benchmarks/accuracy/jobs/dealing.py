"""`python -m benchmarks.accuracy.jobs.dealing`: whether a way to deal batches costs accuracy.

The small speech model trains on utterances of 6 to 64 frames, in buckets. All arms have the same
batches, and a rate that follows `job.total_weight`. Only the first has float32 sums.
"""

import argparse
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from ringsum.job import pace
from ringsum.torch import Batches, Job
from torch import Tensor, nn

from .. import corpora, processes
from .tasks import DECAY, TASKS, WARM_UP, utterances

TASK, BATCH_FRAMES, BATCHES, STEP_BATCHES = TASKS["speech"], 64, 4800, 16
ARMS: dict[str, tuple[int, dict[str, Any]]] = {
    "float32": (1, {"micro_batches": STEP_BATCHES}),
    "by cost": (4, {"micro_batches": 4}),
    "batches_per_step": (3, {"batches_per_step": STEP_BATCHES}),
    "step_seconds": (4, {"step_seconds": 4.15}),  # So that its mean step has 16 batches too.
}


class Clock:
    """The time of a simulated device, on which a batch takes about a second. Runs so repeat."""

    now = 0.0

    def pass_by(self, seconds: float, *_: object) -> None:
        self.now += seconds


def train(arm: str, **options: Any) -> tuple[float, int]:
    """Returns the validation loss, and the number of steps."""
    torch.set_num_threads(1)
    torch.manual_seed(seed := options["seed"])
    (frames, units), network, clock = utterances(), TASK.network(), Clock()
    pace.time = SimpleNamespace(monotonic=lambda: clock.now)
    dice = np.random.default_rng(seed)
    lengths = dice.gamma(4, 5, 10 * BATCHES).clip(6, BATCH_FRAMES).astype(int)
    lengths = lengths[: np.searchsorted(lengths.cumsum(), 0.8 * BATCH_FRAMES * BATCHES)]
    rows, all_frames = dice.integers(len(units), size=len(lengths)), lengths.sum()
    optimizer = TASK.optimizer(network, TASK.rate)
    job = Job(network, optimizer, **options | ({"bits": 32} if arm == "float32" else {}))

    def loss(items: list[int]) -> tuple[Tensor, int]:
        longest = lengths[items].max()
        at = rows[items], slice(first := random.randint(0, BATCH_FRAMES - longest), first + longest)
        weight = int(lengths[items].sum())
        total = weight * network(torch.tensor(frames[at]), torch.tensor(units[at]))
        seconds = len(items) * longest * (longest + 24) / 2650
        clock.pass_by(seconds / 3)
        total.register_hook(partial(clock.pass_by, 2 * seconds / 3))
        return total, weight

    def update() -> None:
        nn.utils.clip_grad_norm_(network.parameters(), 1.4)
        done = (job.total_weight + job.weight / 2) / all_frames
        optimizer.param_groups[0]["lr"] = TASK.rate * min(done / WARM_UP, 1, (1 - done) / DECAY)
        optimizer.step()

    data = Batches.by_duration(list(range(len(rows))), lengths, BATCH_FRAMES, list)
    job.run(loss, data, epochs=1, update=update, **ARMS[arm][1])
    with torch.no_grad():
        return TASK.score(network) if options["rank"] == 0 else 0.0, job.step


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[201, 202, 203, 204, 205])
    parser.add_argument("--at-once", type=int, default=2, help="runs at the same time")
    options, losses = parser.parse_args(), dict[tuple[str, int], float]()
    TASK.prepare()
    processes.preload(f"{__package__}.tasks", "ringsum.job")

    def finish(arm: str, seed: int) -> None:
        results = processes.run_workers(partial(train, arm), ARMS[arm][0], seed, corpora.CACHE)
        losses[arm, seed], steps = max(results or [])
        print(f"{arm}, seed {seed}: loss {losses[arm, seed]:.4f} after {steps} steps", flush=True)

    with ThreadPoolExecutor(options.at_once) as pool:
        for each in [pool.submit(finish, arm, seed) for seed in options.seeds for arm in ARMS]:
            each.result()
    for arm in [*ARMS][1:]:
        gaps = [100 * (losses[arm, seed] / losses["float32", seed] - 1) for seed in options.seeds]
        print(f"{arm}: {np.mean(gaps):+.2f}% ({min(gaps):+.2f} to {max(gaps):+.2f})")


if __name__ == "__main__":
    main()
