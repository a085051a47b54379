"""A folder that the last release left in the middle of an evaluation resumes."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from ringsum.core.errors import LOST

RELEASED = Path(__file__).parent / "released"


@pytest.mark.parametrize(
    ("step", "removes", "counts"),
    [
        *[(step, "0", [3, 3, 3, 3, 2, 2, 1, 1]) for step in (2, 6, 7)],
        (6, "1", [1, 2, 2, 2, 2, 2, 1, 1]),  # Shard 1 had counted in the second epoch already.
    ],
)
def test_a_changing_stream_of_the_last_release_resumes_with_the_batches_that_it_owes(
    tmp_path, step, removes, counts
):
    shutil.copytree(RELEASED / f"paused-stream-{step}", tmp_path / "paused-stream")
    command = [sys.executable, RELEASED / "paused_stream.py"]
    options = {"cwd": tmp_path, "env": os.environ | {"REMOVES": removes}}
    assert subprocess.run([*command, "11"], **options).returncode == LOST
    assert json.loads(subprocess.check_output(command, **options)) == counts


@pytest.mark.parametrize(("rate", "accept"), [(0.1, ""), (0.3, "hyperparameters.optimizer.0.lr")])
def test_each_item_counts_once_in_its_epochs_and_in_its_evaluations(tmp_path, rate, accept):
    shutil.copytree(RELEASED / "paused", tmp_path / "paused")
    command = [sys.executable, RELEASED / "paused.py", str(rate)]
    environment = os.environ | {"RINGSUM_ACCEPT": accept}
    assert json.loads(subprocess.check_output(command, cwd=tmp_path, env=environment)) == {
        "counts": [2] * 20,
        "scored": [[*range(20)]] * 4,
        "rate": pytest.approx(rate / 2**16),
        "is_thawed": True,
    }


def test_a_folder_of_the_last_codec_with_learned_scales_resumes_with_its_codecs_state(tmp_path):
    shutil.copytree(RELEASED / "paused-366eaa30", tmp_path / "paused")
    command = [sys.executable, RELEASED / "paused.py", "0.1"]
    ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)
    assert json.loads(ended.stdout)["counts"] == [2] * 20
    assert "afresh" not in ended.stderr


@pytest.mark.parametrize("turn", ["0", "1"], ids=["between turns", "between steps"])
@pytest.mark.parametrize("kind", ["batches", "mix"])
@pytest.mark.parametrize("release", ["a7a2fd91", "366eaa30", "02a09384"])
def test_a_gan_that_a_release_paused_in_mid_epoch_resumes_with_the_batches_that_it_owes(
    tmp_path, release, kind, turn
):
    """One worker with one micro-batch goes on from two that had four each."""
    shutil.unpack_archive(RELEASED / "paused-turns.tar.gz", tmp_path)
    words = f"{release}-{kind}-{turn}", kind, "none", "{}"
    command = [sys.executable, RELEASED / "paused_turns.py", *words]
    counts, (first, second), weight = json.loads(subprocess.check_output(command, cwd=tmp_path))
    assert counts == [1] and first[:5] == [16, 16, 16, 16, 2] and first == second
    assert weight in (None, sum(first) / 2)


@pytest.mark.parametrize("way", ["two_rounds", "plain"])
def test_a_folder_that_was_saved_under_carry_resumes_with_each_batch_once(tmp_path, way):
    shutil.copytree(RELEASED / "carried", tmp_path / "carried")
    command = [sys.executable, RELEASED / "carried.py", way]
    assert json.loads(subprocess.check_output(command, cwd=tmp_path)) == [True, [1] * 60]


@pytest.mark.parametrize(
    "way", [{"micro_batches": 3}, {"batches_per_step": 5}, {"step_seconds": 0.01}], ids=str
)
def test_buckets_of_the_last_release_finish_their_epoch_with_each_batch_once(tmp_path, way):
    shutil.copytree(RELEASED / "paused-durations", tmp_path / "exp")
    command = [sys.executable, RELEASED / "paused_durations.py", json.dumps(way)]
    ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=True)
    assert json.loads(ended.stdout) == {"first step": 2, "counts": [2]}
