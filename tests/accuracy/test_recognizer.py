"""The benchmark's recognizer is scored as others are, and its Adafactor is PyTorch's."""

import numpy as np
import pytest
import torch

from benchmarks.accuracy import conformer
from benchmarks.accuracy.optimizers import Adafactor


@pytest.mark.parametrize("phones", [[3], [1, 1, 2, 2], [4, 1, 4, 2, 3, 3]])
def test_ctc_is_pytorchs(phones):
    scores = torch.randn(12, 5, generator=torch.Generator().manual_seed(0)).log_softmax(1)
    theirs = torch.nn.functional.ctc_loss(
        scores, torch.tensor(phones), [12], [len(phones)], 0, "sum"
    )
    padded = np.pad(phones, (0, 6 - len(phones)))
    assert float(conformer.ctc(scores.numpy(), padded)) == pytest.approx(float(theirs), rel=1e-5)


@pytest.mark.parametrize(
    ("heard", "said", "errors"),
    [
        ("kitten", "sitting", 3),
        ("", "abc", 3),
        ("abcd", "ad", 2),
        ("ad", "abcd", 2),
        ("ab", "ab", 0),
    ],
)
def test_substitutions_insertions_and_deletions_count_once_each(heard, said, errors):
    assert conformer.edit_distance([*heard.encode()], np.array([*said.encode()])) == errors


@pytest.mark.parametrize("shape", [(7,), (5, 9)])
def test_adafactor_is_pytorchs(shape):
    rng = np.random.default_rng(0)
    ours = Adafactor(rng.standard_normal(shape, "f4"))
    weight = torch.nn.Parameter(torch.tensor(ours.values))
    theirs = torch.optim.Adafactor([weight], lr=0.02)
    for size in (1, 3, 0.1, 1):
        weight.grad = torch.tensor(size * rng.standard_normal(shape, "f4"))
        ours.step(weight.grad.numpy(), 0.02)
        theirs.step()
    assert ours.values == pytest.approx(weight.detach().numpy(), abs=1e-5)
