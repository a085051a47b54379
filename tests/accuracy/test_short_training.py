"""The short form of `make accuracy`: real training through a real ring."""

import os
import subprocess
import sys

import pytest

from benchmarks.accuracy import runs
from benchmarks.accuracy.report import Report
from benchmarks.accuracy.studies import STUDIES


@pytest.mark.timeout(1200)
def test_the_defaults_train_like_float32_and_the_textbook_settings_do_not(tmp_path):
    results = tmp_path / "results.jsonl"
    subprocess.run(
        [sys.executable, "-m", "benchmarks.accuracy", "short", results],
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        check=True,
    )
    report = Report(STUDIES["short"], runs.load(results))
    defaults, textbook = report.study.rows
    assert report.passes(defaults)
    assert not report.passes(textbook)
