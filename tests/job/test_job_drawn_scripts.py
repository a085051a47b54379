"""A drawn script trains as a plain PyTorch loop does: unbroken, resumed, and after a copy.

`DRAWS=100-1100` tries other seeds.
"""

import os
import random
import signal
from collections import Counter

import pytest
import torch
from crews import launch  # noqa: F401
from drawn_scripts import draw, script_of
from job_scripts import counts, history, replay, variant
from replica_crews import replicas  # noqa: F401
from ringsum.core.errors import LOST

SEEDS = range(*map(int, os.getenv("DRAWS", "0-24").split("-")))


def unbroken(start, script, _):
    return start(script, 2).ends()


def extended(start, script, dice):
    start(variant(script, steps=dice.randint(1, 3)), dice.randint(1, 2)).ends()
    return start(script, dice.randint(1, 3)).ends()


def paused(start, script, dice):
    def at(self, place):
        if place == "update" and self.job.step == step:
            self.job.request("pause")

    step, workers = dice.randint(0, 9), dice.randint(1, 2)
    first = start(variant(script, at=at, epochs=None), workers)
    assert {*first.codes()} == {LOST}, first.output()
    return start(variant(script, steps=step + 12, epochs=None), dice.randint(1, 3)).ends()


def copied(start, script, dice):
    fault = "w0", dice.choice(["loss", "update"]), dice.randint(1, 9), signal.SIGKILL
    script = variant(script, faults=[fault], steps=16, epochs=None, options={"min_workers": 2})
    crew = start(script, 2)
    for name in [name for name in crew.processes if name.startswith("w0")]:
        assert crew.code(name), crew.output()
    crew.start("w0")
    return crew.ends()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_drawn_script_ends_as_a_plain_loop_over_the_same_batches(launch, replicas, seed):
    def start(script, workers):
        layout = drawn["layout"]
        return replicas(script, layout, min(workers, 2)) if layout else launch(script, workers)

    def after_step(script):
        counted.update(
            (b[0], x) for b, items in steps[script.job.step - 1]["batches"] for x in items
        )
        epochs = len(script.scores)
        while all((epochs, item) in counted for item in range(script.items_in(epochs))):
            epochs += 1
        script.run_tasks_plainly(epochs)

    print(drawn := draw(seed))
    way = [unbroken, extended, paused, copied][seed % 4]
    crew = way(start, script_of(drawn), random.Random(f"faults {seed}"))
    steps, counted = history(crew), Counter()
    assert {*counts(crew).values()} == {1}
    first, *others = map(crew.result, crew.processes)
    torch.testing.assert_close(others, [first] * len(others), rtol=0, atol=0)
    torch.testing.assert_close(first, replay(crew, after_step).outcome(), rtol=1e-3, atol=1e-4)
