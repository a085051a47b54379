"""The benchmark's hand-written backward pass, against finite differences."""

import numpy as np
import pytest

from benchmarks.accuracy import model
from benchmarks.accuracy.corpora import SEQUENCE, Corpus


@pytest.mark.parametrize(
    ("input_kind", "network"),
    [("frames", "transformer"), ("words", "transformer"), ("frames", "convolutional")],
)
def test_each_worker_gets_the_gradient_of_its_own_sequences(input_kind, network):
    rng = np.random.default_rng(0)
    workers, length = 3, 6 * SEQUENCE
    inputs = (
        rng.normal(size=(length, 5)) if input_kind == "frames" else rng.integers(7, size=length)
    )
    corpus = Corpus(inputs, rng.permutation(length) % 7, np.zeros(length, bool))
    inputs, targets = corpus.batch(np.arange(2 * workers) * SEQUENCE)
    shapes = model.shapes_for(corpus, network, width=8, layers=2)
    weights = model.views(rng.normal(0, 0.5, model.value_count(shapes)), shapes)
    gradients = model.views(np.full((workers, model.value_count(shapes)), np.nan), shapes)
    model.loss(weights, inputs, targets, gradients)

    for name, weight in weights.items():
        nudge = rng.normal(0, 1e-7, weight.shape)
        for worker in range(workers):
            own = slice(2 * worker, 2 * worker + 2)
            above = model.loss(weights | {name: weight + nudge}, inputs[own], targets[own])
            below = model.loss(weights | {name: weight - nudge}, inputs[own], targets[own])
            predicted = np.vdot(gradients[name][worker], nudge)
            assert predicted == pytest.approx((above - below) / 2, rel=1e-4, abs=1e-14), name
