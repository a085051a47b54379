"""The study of pretrained recognizers compares like with like, and resumes from its results."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch
from threaded_job import gradient, total
from transformers import Wav2Vec2Config, Wav2Vec2Model

from benchmarks.accuracy.pretrained import runs
from benchmarks.accuracy.pretrained.prepared import Prepared
from benchmarks.accuracy.pretrained.recognizers import Utterance, Wav2Vec2Top
from benchmarks.accuracy.pretrained.recordings import is_held_out
from benchmarks.accuracy.pretrained.table import interval
from benchmarks.accuracy.pretrained.worker import Holdback


@pytest.mark.long
def test_the_arms_see_the_same_batches_and_a_finished_run_is_not_repeated(tmp_path):
    torch.manual_seed(0)
    config = Wav2Vec2Config(hidden_size=48, intermediate_size=48, num_hidden_layers=1)
    top = Wav2Vec2Top(Wav2Vec2Model(config).encoder.layers, 48, "abc ")
    texts = [f"{'a' * (at % 7 + 1)} {'b' * (at // 7)}c" for at in range(49)]
    spoken = [Utterance("cs", text, torch.randn(32, 48)) for text in texts]
    Prepared(tmp_path, runs.WAV2VEC2, 2).save(top, spoken)
    path = tmp_path / "results.jsonl"

    def study(*arms):
        command = [sys.executable, "-m", "benchmarks.accuracy.pretrained", "wav2vec2-top"]
        command += ["--steps", "10", "--seeds", "1", "--work", tmp_path, "--results", path]
        root = Path(__file__).parents[2]
        return subprocess.check_output([*command, "--arms", *arms], cwd=root, text=True)

    study("16x")
    assert "| 16x against float32 | 1 |" in study("16x", "float32")
    assert len(path.read_text().splitlines()) == 2
    compressed, exact = runs.load(path).values()
    assert compressed.training_loss[0] == pytest.approx(exact.training_loss[0], abs=2e-4)
    assert compressed.training_loss[-1] != exact.training_loss[-1]
    assert compressed.training_loss == pytest.approx(exact.training_loss, rel=0.1)
    assert compressed.words == 2 * sum(is_held_out(text, 1) for text in texts) > 0


def test_the_filter_on_float32_is_the_codecs_holdback(job):
    shapes = {"weight": (128, 256)}
    rings = job.found(2, shapes, bits=2)
    holdback = Holdback([parameter := torch.zeros(128 * 256)])
    lasting = gradient(shapes, 1000, 0)["weight"]
    gains = []
    for step in range(130):
        fresh = [gradient(shapes, step, rank)["weight"] for rank in range(2)]
        gradients = [{"weight": each + lasting / 8} for each in fresh]
        sums = total([job.step(rings, gradients)])
        parameter.grad = torch.tensor(total(gradients) / 3, dtype=torch.float32)
        holdback.apply(step, 3.0)
        filtered = 3 * parameter.grad.numpy()
        gains.append(sums @ filtered / (filtered @ filtered))
    assert np.abs(np.array(gains) - 1).max() < 0.03


def test_the_interval_is_students():
    assert interval(np.array([0.0, 1, 2, 3, 4])) == "+2.00% (+0.04 to +3.96)"
