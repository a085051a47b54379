"""A short step's real batches count as a full step's do, however the script groups its passes."""

import itertools
from contextlib import nullcontext

import pytest
import torch
from open_bugs import is_open
from ringsum.torch import Loader, Unsupported
from torch import nn
from torch.utils.data import DataLoader


def begin(wrap, samples, groups, rank=0, workers=1):
    model = wrap(nn.Embedding(12, 1), None, rank, workers, bits=32)
    settings = {"is_whole": False, "accumulation": sum(groups), "spare_batches": True}
    return model, iter(Loader(model, DataLoader(samples), **settings))


def make_passes(model, batches, groups):
    for number, size in enumerate(groups, 1):
        with model.no_sync() if number < len(groups) else nullcontext():
            model(torch.cat([*itertools.islice(batches, size)])).sum().backward()


def one_ahead(batches, groups):
    padded = itertools.chain(itertools.islice(batches, sum(groups)), [None])
    return (batch for batch, _ in itertools.pairwise(padded))


@pytest.mark.parametrize(
    ("groups", "real", "is_ahead"),
    [
        ((2, 1), 1, False),
        ((2, 2), 1, False),
        ((2, 2), 2, False),
        ((3, 3), 3, False),
        pytest.param((1, 2), 1, True, marks=is_open("a-short-step-in-pairs")),
    ],
)
def test_passes_of_several_batches_count_each_real_one_alike(job, wrap, groups, real, is_ahead):
    def run(rank):
        samples = range(real, real + sum(groups)) if rank else range(real)
        model, batches = begin(wrap, samples, groups, rank, 2)
        make_passes(model, one_ahead(batches, groups) if is_ahead else batches, groups)
        return model.module.weight.grad.flatten()[: real + sum(groups)].tolist()

    shares, _ = job.each(range(2), run)
    assert shares[-1] and shares == pytest.approx([shares[-1]] * len(shares))


@pytest.mark.parametrize(("groups", "real", "is_ahead"), [((2, 2, 2), 3, False), ((2, 2), 1, True)])
def test_passes_that_would_miscount_a_short_step_are_refused(wrap, groups, real, is_ahead):
    model, batches = begin(wrap, range(real), groups)
    with pytest.raises(Unsupported, match="repeats that fill it"):
        make_passes(model, one_ahead(batches, groups) if is_ahead else batches, groups)
    assert model.step == 0


@pytest.mark.parametrize("to_none", [False, True])
def test_a_runs_first_step_may_be_short_and_interrupted_in_its_last_pass(wrap, to_none):
    def interrupt(_):
        if next(passes) == 2:
            raise KeyboardInterrupt

    (model, batches), passes = begin(wrap, range(2), groups := (1, 1, 1)), itertools.count()
    model.module.weight.register_hook(interrupt)
    first, again = itertools.tee(batches)
    with pytest.raises(KeyboardInterrupt):
        make_passes(model, first, groups)
    model.zero_grad(to_none)
    make_passes(model, again, groups)
    assert model.module.weight.grad.flatten()[:3].tolist() == [1, 1, 0]
