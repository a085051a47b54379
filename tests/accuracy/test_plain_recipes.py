"""At the defaults, plain recipes end about where float32 does, through a real `Job`.

`make job-accuracy OPTIONS="--plain --workers 4 --rates 1"` has more recipes and seeds.
"""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from open_bugs import is_open

from benchmarks.accuracy.jobs import runs


def gap(folder, task, *seeds, workers=2):
    """The mean share by which the task's score is worse than float32's."""
    command = [sys.executable, "-m", "benchmarks.accuracy.jobs", "tested", "--tasks", task]
    command += ["--seeds", *seeds, "--rates", 1, "--workers", workers, "--at-once", 1]
    command += ["--results", path := folder / "results.jsonl"]
    subprocess.run([*map(str, command)], cwd=Path(__file__).parents[2], check=True)
    found = runs.load(path)
    ours = [run for run in found if run.build != runs.FLOAT32]
    return np.mean([found[run].loss / found[run.in_float32()].loss - 1 for run in ours])


# Each limit lies well above what another processor's rounding does to one seed.
@pytest.mark.parametrize(
    ("task", "limit"),
    [
        ("gan", 1.0),
        ("autoencoder", 0.03),
        ("units", 0.01),
        ("rare-rows", 0.005),
        ("one-row", 0.005),
        pytest.param("steep-sgd", 0.005, marks=is_open("sgd-near-its-highest-rate-blows-up")),
    ],
)
def test_a_plain_recipe_ends_near_float32(tmp_path, task, limit):
    assert gap(tmp_path, task, 1) < limit
