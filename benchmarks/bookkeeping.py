"""The CPU time that a worker of a `Job` takes to apply one round of many workers' notes.

One worker is real. The others' notes are made from its own, and all differ: in their paces and
checksums, and in where their shards end. In each round a few are late, and a few draw less.
"""

import sys
import tempfile
import time
from dataclasses import replace
from statistics import median
from typing import Any
from unittest.mock import patch

import numpy as np
import torch
from ringsum.job.data import Data
from ringsum.job.notes import Flag, Note, Notes
from ringsum.job.rounds import Rounds
from ringsum.torch import Batches, Job, Stream

STEPS, MICRO_BATCHES, ODD_SHARE = 60, 4, 0.01


def time_rounds(data: Data, workers: int, is_constant: bool) -> float:
    dice, apply, seconds = np.random.default_rng(0), Rounds._apply, list[float]()

    def note_like(own: Notes) -> Note:
        return Note(
            Flag.PLAYED * (job.step > 1),  # The first round only seats them.
            tuple(own.digests[0]),
            ended=dice.random(MICRO_BATCHES) < ODD_SHARE,
            checksums=dice.integers(1 << 32, size=MICRO_BATCHES),
            taken=2 if dice.random() < ODD_SHARE else MICRO_BATCHES,
            seconds=dice.uniform(0.2, 0.4),
        )

    def crowded(rounds: Rounds, exchange: Any, step: Any) -> None:
        if 0 < job.step < STEPS - 1:
            form, names = rounds._format, [f"w{rank}" for rank in range(1, workers)]
            own, heard = Notes(form, step.notes), [n for n in names if dice.random() > ODD_SHARE]
            notes = step.notes | {name: form.write(note_like(own), b"") for name in heard}
            members = tuple(notes if job.step > 1 else step.notes)
            skipped = tuple(set(names) - set(members))
            step = replace(step, members=members, skipped=skipped, notes=notes)
        began = time.thread_time()
        apply(rounds, exchange, step)
        if step.members:
            seconds.append(time.thread_time() - began)

    model = torch.nn.Linear(1, 1)
    with tempfile.TemporaryDirectory() as folder, patch.object(Rounds, "_apply", crowded):
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        job = Job(model, optimizer, checkpoints=folder, progress=False)
        job.run(
            lambda _: model(torch.ones(1)),
            data,
            steps=STEPS,
            update=lambda: None,
            **(
                {"batches_per_step": MICRO_BATCHES * workers}
                if is_constant
                else {"micro_batches": MICRO_BATCHES}
            ),
        )
    return median(seconds)


def shards(count: int) -> Stream:
    return Stream(range(count), lambda _: torch.arange(1000).split(16), key=list, min_items=0)


if __name__ == "__main__":
    seconds = np.random.default_rng(0).gamma(4, 3, 5_000_000).clip(0.3, 40)
    kinds = {
        "durations": Batches.by_duration(range(len(seconds)), seconds, 200.0),
        "batches": Batches(range(30_000_000), 16),
        "stream": shards(30_000),
        "mix": Stream.mix({shards(20_000): 0.8, shards(10_000): 0.2}),
    }
    for workers in map(int, sys.argv[1:] or ["1", "1000"]):
        for is_constant in False, True:
            ms = {k: 1e3 * time_rounds(data, workers, is_constant) for k, data in kinds.items()}
            way = f"{workers} workers{', batches_per_step' * is_constant}:"
            print(way, ", ".join(f"{kind} {each:.2f} ms" for kind, each in ms.items()))
