"""Whether a way to deal batches costs accuracy. It trains the runs that its results still lack.

A small CTC recognizer learns to spell from the frames of Whisper's frozen front. All arms have the
same batches, and a rate that follows `job.total_weight`. Only the first has float32 sums.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import groupby
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import jiwer
import numpy as np
import torch
from ringsum.job import pace
from ringsum.torch import Batches, Job
from torch import Tensor, nn
from torch.nn.functional import ctc_loss
from torch.nn.utils.rnn import pad_sequence

from .. import processes
from .prepared import Prepared
from .recognizers import Utterance
from .recordings import is_held_out
from .runs import FLOAT32, WHISPER
from .table import interval

BATCH_FRAMES, STEP_BATCHES, EPOCHS, WARM_UP, DECAY, CLIP_NORM = 512, 16, 4, 0.1, 0.5, 1.0
FRAMES_A_SECOND = 420
"""Of the simulated device, so that a batch takes about a second."""
ARMS: dict[str, tuple[int, dict[str, Any]]] = {
    FLOAT32: (1, {"micro_batches": STEP_BATCHES}),
    "by cost": (4, {"micro_batches": 4}),
    "batches_per_step": (3, {"batches_per_step": STEP_BATCHES}),
    "step_seconds": (4, {"step_seconds": 4.47}),  # So that its mean step has 16 batches too.
    "two_rounds": (4, {"micro_batches": 4, "two_rounds": True}),
}


class Clock:
    """The time of a simulated device. Runs with a deadline so repeat."""

    now = 0.0

    def pass_by(self, seconds: float, *_: object) -> None:
        self.now += seconds


class Speller(nn.Module):
    WIDTH, KERNEL = 128, 5

    def __init__(self, inputs: int, letters: str) -> None:
        super().__init__()
        self.letters, width = ["", *letters], self.WIDTH
        self.first = nn.Sequential(nn.LayerNorm(inputs), nn.Linear(inputs, width))
        self.norms = nn.ModuleList(nn.LayerNorm(width) for _ in range(2))
        self.blocks = nn.ModuleList(
            nn.Sequential(
                nn.Linear(self.KERNEL * width, 2 * width), nn.GELU(), nn.Linear(2 * width, width)
            )
            for _ in self.norms
        )
        self.last = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, len(self.letters)))

    def forward(self, batch: list[Utterance]) -> tuple[Tensor, Tensor]:
        """The summed loss, and each frame's chances."""
        x = self.first(pad_sequence([each.frames for each in batch], batch_first=True).float())
        for norm, block in zip(self.norms, self.blocks, strict=True):
            padded = nn.functional.pad(norm(x), (0, 0, self.KERNEL // 2, self.KERNEL // 2))
            x = x + block(padded.unfold(1, self.KERNEL, 1).mT.flatten(2))
        chances = self.last(x).log_softmax(-1)
        said = torch.tensor([self.letters.index(letter) for each in batch for letter in each.text])
        lengths = [len(each.frames) for each in batch], [len(each.text) for each in batch]
        return ctc_loss(chances.transpose(0, 1), said, *lengths, reduction="sum"), chances

    @torch.no_grad()
    def scores(self, test: list[Utterance]) -> dict[str, float]:
        losses, chances = zip(*(self([each]) for each in test), strict=True)
        best = (groupby(each[0].argmax(-1).tolist()) for each in chances)
        heard = ["".join(self.letters[letter] for letter, _ in runs) for runs in best]
        said = [each.text for each in test]
        return {
            "loss": round(float(sum(losses)) / sum(map(len, said)), 5),
            "letter_error_rate": round(jiwer.cer(said, heard), 5),
        }


def train(arm: str, rate: float, prepared: Prepared, **options: Any) -> dict[str, float]:
    """The first worker returns the held-out scores, and the number of steps."""
    torch.set_num_threads(1)
    torch.manual_seed(seed := options["seed"])
    utterances, clock = prepared.utterances(), Clock()
    pace.time = SimpleNamespace(monotonic=lambda: clock.now)
    seen = [each for each in utterances if not is_held_out(each.text, seed)]
    letters = "".join(sorted({letter for each in utterances for letter in each.text}))
    network = Speller(seen[0].frames.shape[1], letters)
    optimizer = torch.optim.AdamW(network.parameters(), rate, (0.9, 0.98), fused=True)
    job = Job(network, optimizer, **options | ({"bits": 32} if arm == FLOAT32 else {}))
    all_letters = EPOCHS * sum(len(each.text) for each in seen)

    def loss(batch: list[Utterance]) -> tuple[Tensor, int]:
        summed, chances = network(batch)
        clock.pass_by((seconds := chances[..., 0].numel() / FRAMES_A_SECOND) / 3)
        summed.register_hook(partial(clock.pass_by, 2 * seconds / 3))
        return summed, sum(len(each.text) for each in batch)

    def update() -> None:
        nn.utils.clip_grad_norm_(network.parameters(), CLIP_NORM)
        done = (job.total_weight + job.weight / 2) / all_letters
        optimizer.param_groups[0]["lr"] = rate * min(done / WARM_UP, 1, (1 - done) / DECAY)
        optimizer.step()

    data = Batches.by_duration(seen, [len(each.frames) for each in seen], BATCH_FRAMES, list)
    job.run(loss, data, epochs=EPOCHS, update=update, **ARMS[arm][1])
    test = [each for each in utterances if is_held_out(each.text, seed)]
    return network.scores(test) | {"steps": job.step} if options["rank"] == 0 else {}


def main() -> None:
    options = _options()
    (prepared := Prepared(options.work, WHISPER, 2)).make()
    processes.preload(f"{__package__}.prepared", "ringsum.job")

    def load() -> dict[tuple[str, int], dict[str, Any]]:
        rows = map(json.loads, options.results.read_text().splitlines())
        return {(row["arm"], row["seed"]): row for row in rows if row["rate"] == options.rate}

    def finish(arm: str, seed: int) -> None:
        if (arm, seed) not in load():
            work = partial(train, arm, options.rate, prepared)
            scores = max(processes.run_workers(work, ARMS[arm][0], seed, options.work), key=len)
            row = json.dumps({"arm": arm, "seed": seed, "rate": options.rate} | scores)
            with options.results.open("a") as file:
                print(row, file=file)
            print(row, flush=True)

    options.results.touch()
    with ThreadPoolExecutor(options.at_once) as pool:
        runs = [pool.submit(finish, arm, seed) for seed in options.seeds for arm in options.arms]
        for run in runs:
            run.result()
    print(table(load(), options.seeds))


def table(rows: dict[tuple[str, int], dict[str, Any]], seeds: list[int]) -> str:
    lines = ["| against float32 | seeds | loss | letter error rate | steps |", "|---" * 5 + "|"]
    for arm in [*ARMS][1:]:
        pairs = [(rows.get((arm, seed)), rows.get((FLOAT32, seed))) for seed in seeds]
        if pairs := [*filter(all, pairs)]:
            cells = [
                interval(np.array([100 * (ours[key] / exact[key] - 1) for ours, exact in pairs]))
                for key in ("loss", "letter_error_rate", "steps")
            ]
            lines.append(f"| {arm} | {len(pairs)} | {' | '.join(cells)} |")
    return "\n".join(lines)


def _options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=f"python -m {__package__}.dealing", description=__doc__)
    parser.add_argument("--arms", nargs="+", choices=ARMS, default=[*ARMS])
    parser.add_argument("--seeds", type=int, nargs="+", default=[201, 202, 203, 204, 205])
    parser.add_argument("--rate", type=float, default=2e-3, help="float32's best, on seed 1")
    parser.add_argument("--at-once", type=int, default=2, help="runs at the same time")
    parser.add_argument("--results", type=Path, default=Path(__file__).with_name("dealing.jsonl"))
    parser.add_argument("--work", type=Path, default=Path("build/pretrained"))
    return parser.parse_args()


if __name__ == "__main__":
    main()
