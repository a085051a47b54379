"""What a worker's bookkeeping costs in a job of a thousand, on thirty million utterances."""

import time
from dataclasses import replace
from statistics import median

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from ringsum.job.notes import Flag
from ringsum.job.rounds import Rounds
from ringsum.torch import Batches, Stream

CROWD = tuple(f"w{rank}" for rank in range(1000))
STEPS = 60


class Crowded(Script):
    """One real worker, to which each round seems to have had 999 more that said the same."""

    epochs, steps, micro_batches, options = None, STEPS, 4, {"save_every": None, "log": None}

    def _recording(self, turn, loss, update):
        return lambda items: loss(items % 1000), lambda: None

    def add_tasks(self):
        def apply(rounds, exchange, step, apply=Rounds._apply):
            note = step.notes["w0"]
            if self.job.step == 1:
                idle = bytes([note[0] & ~Flag.PLAYED]) + note[1:]
                step = replace(
                    step, skipped=CROWD[1:], notes=dict.fromkeys(CROWD, idle) | {"w0": note}
                )
            elif 1 < self.job.step < STEPS - 1:
                step = replace(step, members=CROWD, notes=dict.fromkeys(CROWD, note))
            began = time.thread_time()
            apply(rounds, exchange, step)
            if step.members == CROWD:
                self.record("round", seconds=time.thread_time() - began, note=len(note))

        Rounds._apply = apply


def shards(count):
    return Stream(range(count), lambda _: torch.arange(1000).split(16), key=list, min_items=0)


@pytest.mark.parametrize(
    "data",
    [
        lambda _: Batches(range(30_000_000), 16),
        lambda _: shards(30_000),
        lambda _: Stream.mix({shards(20_000): 0.8, shards(10_000): 0.2}),
    ],
    ids=["batches", "stream", "mix"],
)
def test_a_note_has_32_bytes_at_most_and_a_round_of_a_thousand_takes_under_5_ms(launch, data):
    rounds = launch(variant(Crowded, data=data), 1).ends().events("round")
    seconds, size = median(e["seconds"] for e in rounds), max(e["note"] for e in rounds)
    print(
        f"{1e3 * seconds:.2f} ms, at most {1e3 * max(e['seconds'] for e in rounds):.2f}; {size} B"
    )
    assert len(rounds) == STEPS - 3 and size <= 32 and seconds < 0.005
