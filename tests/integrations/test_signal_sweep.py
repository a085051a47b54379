"""After signals at any steps, a job ends as the same script does on stock DDP with no fault.

Each case runs with the stops that are listed for it. `make framework-sweep` tries every step.
"""

import os
import random

import pytest
from sweeping import assert_ends_alike, swept

TERM, KILL = "SIGTERM", "SIGKILL"
BY_STEPS = {"save_strategy": "steps", "save_steps": 3, "eval_strategy": "steps", "eval_steps": 1}
BEST = {"save_strategy": "best", "eval_strategy": "steps", "eval_steps": 1}
THIRDS = {"saving": {"every_n_train_steps": 3}}
CASES = [
    ("transformers", "plain", {}, [(TERM, 4), (TERM, 8)]),
    ("transformers", "plain", BY_STEPS | {"stops early": True}, [(TERM, 2), (TERM, 6)]),
    ("transformers", "plain", BEST, [(TERM, 10)]),
    ("transformers", "grouped", {}, [(TERM, 6), (TERM, 7)]),
    ("transformers", "counting", BY_STEPS | {"accumulation": 2}, [(KILL, 7)]),
    ("transformers", "stream", BY_STEPS, [(KILL, 7)]),
    ("transformers", "random stream", {}, [(TERM, 6), (KILL, 10)]),
    ("transformers", "lhotse", {}, [(TERM, 6)]),
    ("transformers", "shrinking", {}, [(TERM, 7), (TERM, 9)]),
    ("accelerate", "plain", {"accumulation": 2}, [(KILL, 5), (KILL, 7)]),
    ("accelerate", "plain", {"habit": "own count"}, [(KILL, 7)]),
    ("accelerate", "plain", {"habit": "break"}, [(KILL, 5)]),
    ("accelerate", "plain", {"habit": "example"}, [(KILL, 6)]),
    ("accelerate", "plain", {"habit": "scores"}, [(KILL, 7)]),
    ("accelerate", "generator", {"dispatch_batches": True}, [(KILL, 7)]),
    ("accelerate", "persistent", {}, [(KILL, 7)]),
    ("accelerate", "subset", {"use_seedable_sampler": True}, [(KILL, 7)]),
    ("accelerate", "random stream", {}, [(KILL, 7)]),
    ("accelerate", "lhotse", {}, [(KILL, 7)]),
    ("lightning", "plain", {"val_check_interval": 2} | THIRDS, [(TERM, 2), (KILL, 7)]),
    ("lightning", "plain", {"val_check_interval": 1, "habit": "stops early"}, [(TERM, 7)]),
    ("lightning", "plain", {"max_epochs": -1, "max_steps": 12}, [(TERM, 4), (KILL, 10)]),
    ("lightning", "plain", {"habit": "link"}, [(KILL, 10)]),
    ("lightning", "plain", {"habit": "two loaders", "accumulation": 2} | THIRDS, [(KILL, 7)]),
    ("lightning", "stream", {"habit": "two loaders", "accumulation": 2} | THIRDS, [(KILL, 7)]),
    ("lightning", "plain", {"habit": "counts steps"} | THIRDS, [(KILL, 7)]),
    ("lightning", "counting", {}, [(TERM, 6)]),
    ("lightning", "processes", {"reload_dataloaders_every_n_epochs": 1}, [(KILL, 6), (TERM, 7)]),
    ("lightning", "stream", {"saving": {"every_n_train_steps": 2}}, [(KILL, 5), (KILL, 7)]),
    ("lightning", "subset", THIRDS, [(KILL, 7)]),
    ("lightning", "random stream", THIRDS, [(KILL, 7)]),
    ("lightning", "lhotse", {"use_distributed_sampler": False} | THIRDS, [(KILL, 7)]),
]


def name_of(case):
    framework, data, more, _ = case
    return " ".join([framework, data, *(more[key] if key == "habit" else key for key in more)])


def every_step(case):
    """Then a few runs with three stops each."""
    signals = [KILL] if case[0] == "accelerate" else [TERM, KILL]  # It has no handler.
    dice, steps = random.Random(name_of(case)), range(1, 10)
    drawn = [[(dice.choice(signals), at) for at in sorted(dice.sample(steps, 3))] for _ in range(2)]
    return [[(name, step)] for name in signals for step in steps] + drawn


@pytest.mark.parametrize("case", CASES, ids=name_of)
def test_a_job_that_signals_have_stopped_ends_as_an_unbroken_one_on_ddp(case, tmp_path):
    framework, data, more, listed = case
    stock = swept(framework, tmp_path / "stock", data, more, stock=True).succeeded()
    last = stock.recorded("batch")[0][-1][0]
    for stops in every_step(case) if "FRAMEWORK_SWEEP" in os.environ else [listed]:
        print(name := "-".join(f"{signal}-{step}" for signal, step in stops))
        assert_ends_alike(ours := swept(framework, tmp_path / name, data, more, stops), stock)
        for codes, (signal, step) in zip(ours.codes, stops, strict=False):
            paused = {"transformers": 75, "lightning": 143}.get(framework)
            if step < last:
                assert codes[1] == -9 if signal == KILL else codes == [paused] * 2
