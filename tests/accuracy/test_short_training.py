"""The short form of `make accuracy`: real training through a real ring."""

import os
import subprocess
import sys

import pytest

from benchmarks.accuracy import runs
from benchmarks.accuracy.report import Report
from benchmarks.accuracy.studies import STUDIES


@pytest.mark.timeout(1200)
def test_the_defaults_train_like_float32_unlike_the_textbook_or_muon_at_2_bits(tmp_path):
    results = tmp_path / "results.jsonl"
    subprocess.run(
        [sys.executable, "-m", "benchmarks.accuracy", "short", results],
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        check=True,
    )
    report = Report(STUDIES["short"], runs.load(results))
    assert {row.label: report.passes(row) for row in report.study.rows} == {
        "AdamW, speech": True,
        "AdamW, speech, textbook": False,
        "Muon, text": True,
        "Muon, text, 2 bits": False,
    }
