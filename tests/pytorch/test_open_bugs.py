"""Bugs that are known and not fixed. Each has a file in the journal."""

import pytest
import torch
from ringsum import Error
from ringsum.torch import Diverged, Unsupported
from torch import nn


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
