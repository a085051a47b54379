"""Under the hook, on two ranks: a gradient that is not finite, and several summed passes."""

import copy
import itertools
import os
import sys

import pytest
import ringsum
import torch
import torch.distributed as dist
from ringsum.torch import HookState, ddp_hook
from torch import nn
from torch.nn.parallel import DistributedDataParallel

JOBS = itertools.count()


def made(is_hooked, **options):
    torch.manual_seed(0)
    module = nn.Sequential(*(nn.Linear(128, 128) for _ in range(3)))
    model = DistributedDataParallel(module, bucket_cap_mb=0.01, **options)
    optimizer = torch.optim.SGD(model.parameters(), lr=0)
    if is_hooked:
        state = HookState(model, optimizer=optimizer, job=f"j{next(JOBS)}")
        model.register_comm_hook(state, ddp_hook)
    torch.manual_seed(dist.get_rank())
    return model, optimizer


def backward(model):
    model(torch.randn(8, 128)).square().mean().backward()
    return copy.deepcopy([p.grad for p in model.parameters()])


def a_nan_leaves_the_gradients_that_ddp_would():
    for is_view in False, True:
        seen = []
        for is_hooked in False, True:
            model, optimizer = made(is_hooked, gradient_as_bucket_view=is_view)
            for _ in range(2):
                backward(model)
                optimizer.step()
                optimizer.zero_grad()
            with model.module[0].bias.register_hook(lambda g: g * [1, torch.nan][dist.get_rank()]):
                seen.append(backward(model))
        if is_view and os.environ["RINGSUM_SIMULATED_DEVICE"]:
            assert all(each.isnan().all() for each in seen[1])
            with pytest.raises(ringsum.BadInput):
                optimizer.step()
        else:
            torch.testing.assert_close(*seen, equal_nan=True)
        optimizer.zero_grad()
        assert all(each.isfinite().all() for each in backward(model))
        optimizer.step()


def what_earlier_passes_have_left_is_not_compressed_again():
    exact, ours = ([backward(model) for _ in range(16)][-1][2] for model, _ in map(made, (0, 1)))
    assert (ours - exact).norm() / exact.norm() < 0.3
    for left in (500, 1500), (None, 2000):
        model, _ = made(True)
        backward(model)
        own = left[dist.get_rank()]
        model.zero_grad() if own is None else model.module[1].weight.grad.fill_(own)
        for _ in range(2):
            assert ((backward(model)[2] - 1000).abs() < 1).all()


def a_sparse_gradient_survives_a_nan_on_our_own_backend():
    model = DistributedDataParallel(nn.Embedding(4, 1, sparse=True))
    model.register_comm_hook(HookState(model), ddp_hook)
    (model(torch.tensor([dist.get_rank()])) * [2, torch.nan][dist.get_rank()]).sum().backward()
    assert str(model.module.weight.grad.to_dense().flatten().tolist()) == "[1.0, nan, 0.0, 0.0]"


def a_sparse_bucket_may_take_the_number_of_a_dense_one():
    class Mixed(nn.Sequential):
        def forward(self, indices):
            return self[1](self[0](self[2](indices)).bfloat16())

    torch.manual_seed(0)
    layers = nn.Linear(128, 128), nn.Linear(128, 128).bfloat16(), nn.Embedding(4, 128, sparse=True)
    model = DistributedDataParallel(Mixed(*layers), bucket_cap_mb=0.01)
    model.register_comm_hook(HookState(model, bits=8), ddp_hook)
    for _ in range(3):
        model(torch.tensor([0])).sum().backward()
        model.zero_grad()
    for each in layers[:2]:
        each.weight.register_hook(lambda gradient: gradient * [1, torch.nan][dist.get_rank()])
    model(torch.tensor([0])).sum().backward()
    assert all(each.weight.grad.isnan().all() for each in layers[:2])


def an_addition_to_one_value_between_passes_is_averaged():
    model, _ = made(True)
    backward(model)
    model.module[1].weight.grad[0, 7] += 2000 * dist.get_rank()
    assert abs(backward(model)[2][0, 7] - 1000) < 1


def a_scaler_does_not_apply_zeros_that_stand_for_an_overflow():
    model, optimizer = made(False, gradient_as_bucket_view=True)
    scaler = torch.amp.GradScaler("cpu")
    model.register_comm_hook(HookState(model, optimizer=optimizer, scaler=scaler), ddp_hook)
    model.module[0].bias.register_hook(lambda gradient: gradient * torch.nan)
    scaler.scale(model(torch.randn(8, 128)).mean()).backward()
    for parameter in model.parameters():
        parameter.grad.nan_to_num_()
    if not model.module[1].weight.grad.any():
        with pytest.raises(ringsum.BadInput):
            scaler.step(optimizer)


if __name__ == "__main__":
    dist.init_process_group("ringsum" if "our_own" in sys.argv[1] else "gloo")
    globals()[sys.argv[1]]()
    dist.destroy_process_group()
