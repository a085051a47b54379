"""The study through `Job` pairs its runs, and measures their errors and bytes truly."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.accuracy.jobs import runs


def test_two_workers_that_send_float32_have_one_workers_loss_no_error_and_no_compression(tmp_path):
    path = tmp_path / "results.jsonl"
    command = [sys.executable, "-m", "benchmarks.accuracy.jobs", "exact", "--results", path]
    command += ["--tasks", "noise-floor", "--seeds", "1", "--rates", "1", "--workers", "2"]
    env = os.environ | {"RINGSUM_UNCOMPRESSED": "1"}
    printed = subprocess.check_output(command, cwd=Path(__file__).parents[2], env=env, text=True)
    alone, shared = runs.load(path).values()
    assert shared.loss == pytest.approx(alone.loss, abs=2e-5)
    assert shared.worst_error == 0
    assert shared.compression == pytest.approx(1, abs=0.03)
    assert "| noise-floor | 0.2 | exact | 2 | 1 |" in printed
