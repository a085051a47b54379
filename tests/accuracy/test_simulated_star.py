"""The simulated members of the study of large models err as the real ones do."""

import numpy as np
import pytest
import torch

from benchmarks.accuracy.large.star import MEMBERS, Star

SHAPE, STEPS = (128, 256), 160


def gradients(rng, lasting, spread, step):
    """Of low rank, with unlike lines, a lasting part, steps 8-fold apart, and a spike."""
    size = 30 if step == 120 else 2 ** rng.integers(4)
    fresh = rng.normal(size=(MEMBERS, SHAPE[0], 4)) @ rng.normal(size=(MEMBERS, 4, SHAPE[1]))
    return (size * spread * (lasting + fresh / 2)).astype("f4")


def figures(sums, truths, spread):
    """What training depends on, for these steps."""
    sizes = np.sqrt(np.square(truths).sum((1, 2), keepdims=True))
    errors, is_quiet = (sums - truths) / sizes, spread < np.median(spread)
    return {
        "error": np.square(errors).sum() / len(sums),
        "error of quiet values": np.square(errors[:, is_quiet]).sum() / len(sums),
        "share delivered": (sums * truths / sizes**2).sum() / len(sums),
        "error that lasts, in each step's units": np.square(errors.sum(0)).sum(),
        "error that lasts": np.square((sums - truths).sum(0)).sum(),
    }


def test_its_errors_are_the_codecs_before_the_holdback_and_with_it_and_after_a_spike(job):
    torch.set_num_threads(1)
    rng = np.random.default_rng(0)
    spread = rng.lognormal(0, 0.7, (SHAPE[0], 1)) * rng.lognormal(0, 0.7, SHAPE[1])
    lasting = 0.1 * rng.normal(size=SHAPE)
    rings, star = job.found(MEMBERS, {"weight": SHAPE}), Star([torch.zeros(SHAPE)], seed=0)
    truths, real, simulated = np.zeros((3, STEPS, *SHAPE))
    for step in range(STEPS):
        given = gradients(rng, lasting, spread, step)
        truths[step] = given.sum(0)
        real[step] = job.step(rings, [{"weight": each} for each in given])["weight"]
        for member, each in enumerate(given):
            star.hand_in(member, [torch.from_numpy(each)])
        [simulated[step]] = star.sum()

    for steps in slice(100), slice(100, 120), slice(121, STEPS):
        ours, theirs = (figures(it[steps], truths[steps], spread) for it in (simulated, real))
        for name, figure in ours.items():
            # What lasts is one draw, in which a few loud values outweigh the rest.
            assert figure == pytest.approx(theirs[name], rel=0.1 if "lasts" in name else 0.04), name
