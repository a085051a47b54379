"""Bugs that are known and not fixed. Each has a file in the journal."""

import itertools

import pytest
import torch
from ringsum import Error
from ringsum.torch import Diverged, Loader, Unsupported
from torch import nn
from torch.utils.data import DataLoader


def is_open(name, error):
    return pytest.mark.xfail(strict=True, raises=error, reason=f"journal/bugs/{name}.md")


@is_open("a-kept-exception-holds-a-pass-open", Unsupported)
def test_a_pass_follows_one_whose_exception_is_kept(wrap):
    model = wrap(nn.Linear(1, 1))

    class Reentrant(torch.autograd.Function):
        @staticmethod
        def forward(_, x):
            return x.clone()

        @staticmethod
        def backward(_, gradient):
            with torch.enable_grad():
                model.module(gradient).backward()
            raise MemoryError

    with pytest.raises(MemoryError) as kept:
        Reentrant.apply(torch.ones(1, requires_grad=True)).backward()
    model.zero_grad()
    model.module(torch.ones(1)).backward()
    assert kept and model.step == 1


@is_open("ctrl-c-ends-a-short-step", Error)
def test_a_collective_can_be_repeated_after_ctrl_c(wrap):
    class Interrupting:
        def __reduce__(self):
            raise KeyboardInterrupt

    collectives = wrap(nn.Linear(1, 1)).collectives
    with pytest.raises(KeyboardInterrupt):
        collectives.gather_objects(Interrupting())
    assert collectives.gather_objects(1) == {"w0": 1}


@is_open("running-statistics-saw-repeats", AssertionError)
def test_running_statistics_have_no_repeat_if_a_part_is_called_on_batches_read_ahead(wrap):
    model = wrap(nn.BatchNorm1d(1))
    inner = DataLoader(torch.arange(16.0)[:, None], 4, drop_last=True)
    batches = iter(Loader(model, inner, accumulation=3, spare_batches=True))
    for _ in range(2):
        ahead = itertools.pairwise(itertools.chain(itertools.islice(batches, 3), [None]))
        sum(model.module(batch).sum() for batch, _ in ahead).backward()
    assert model.module.num_batches_tracked == 4


@is_open("an-addition-between-passes-was-not-averaged", Diverged)
def test_one_worker_may_drop_a_gradient_between_two_passes(job, wrap):
    def run(rank):
        model = wrap(nn.Linear(128, 128), None, rank, 2)
        model(torch.ones(128)).sum().backward()
        if rank:
            model.module.weight.grad = None
        model(torch.ones(128)).sum().backward()
        return model.module.weight.grad

    assert torch.equal(*job.each(range(2), run))


@is_open("a-scaler-missed-an-overflow", AssertionError)
def test_one_optimizers_overflow_leaves_another_all_its_passes_or_none(wrap):
    module, scaler = nn.Linear(1, 1), torch.amp.GradScaler("cpu")
    each_pass, both = optimizers = [torch.optim.SGD([p], 1) for p in module.parameters()]
    model, before = wrap(module, optimizers, scaler=scaler), module.bias.item()
    for value in torch.inf, 1.0:
        scaler.scale(model(torch.tensor([value]))).backward()
        for optimizer in (each_pass, both) if value == 1 else [each_pass]:
            scaler.step(optimizer)
        each_pass.zero_grad()
        scaler.update(scaler.get_scale())
    assert round(before - module.bias.item()) in (0, 2)
