"""Under DDP and the hook at 2 bits: checks conservation, a resumed run and refusals."""

import copy
import os
from functools import partial
from unittest import TestCase

import pytest
import torch
import torch.distributed as dist
from ringsum.torch import DataParallel, HookState, Unsupported, ddp_hook
from torch import nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel


def hooked(module, job):
    model = DistributedDataParallel(copy.deepcopy(module), bucket_cap_mb=0.01)
    state, bucket_counts = HookState(model, job=job), []

    def counting_hook(state, bucket):
        if bucket.is_last():
            bucket_counts.append(bucket.index() + 1)
        return ddp_hook(state, bucket)

    model.register_comm_hook(state, counting_hook)
    return model, state, bucket_counts


def gradients(model, step, factor=1.0):
    generator = torch.Generator().manual_seed(10 * step + dist.get_rank())
    model.zero_grad()
    (model(torch.randn(8, 64, generator=generator)).square().mean() * factor).backward()
    return nn.utils.parameters_to_vector(p.grad for p in model.parameters())


def regrouping_buckets_loses_no_residual(module):
    model, state, bucket_counts = hooked(module, "regrouped")
    owed = sum(gradients(module, step) - gradients(model, step) for step in range(4))
    residuals = state.ring.residuals()
    ours = (torch.from_numpy(residuals[name]) for name in sorted(residuals) if name[0].isdigit())
    residual = nn.utils.parameters_to_vector(ours)
    assert bucket_counts[0] != bucket_counts[-1]
    lost = owed - residual
    dist.all_reduce(lost)
    assert lost.norm() < 1e-4 * residual.norm()


def a_resumed_run_continues_bit_for_bit(module):
    model, state, _ = hooked(module, "first")
    state.ring.request_flush(2)
    for step in range(3):
        gradients(model, step)
    with pytest.raises(Unsupported, match=r"after optimizer\.step"):
        state.state_dict()
    torch.optim.SGD(model.parameters(), lr=0).step()
    resumed, resumed_state, _ = hooked(module, "second")
    resumed_state.load_state_dict(state.state_dict())
    for step in range(3, 6):
        assert torch.equal(gradients(resumed, step), gradients(model, step))
        torch.optim.SGD([*model.parameters(), *resumed.parameters()], lr=0).step()


def the_residual_of_a_parameter_that_nobody_used_waits(module):
    class Droppable(nn.Sequential):
        def forward(self, inputs, layers):
            return nn.Sequential(*[*self][:layers])(inputs).square().mean()

    model = DistributedDataParallel(Droppable(*copy.deepcopy(module)), find_unused_parameters=True)
    model.register_comm_hook(state := HookState(model, job="unused"), ddp_hook)
    residuals = []
    for layers in (4, 3):
        model.zero_grad()
        model(torch.randn(8, 64), layers).backward()
        residuals.append(torch.from_numpy(state.ring.residuals()["6:3.weight"]))
    assert model.module[3].weight.grad is None
    assert residuals[0].any() and torch.equal(*residuals)


def a_nan_reaches_every_rank_as_under_ddp_and_the_job_goes_on(module):
    model, *_ = hooked(module, "nan")
    assert not gradients(model, 0, [1.0, torch.nan][dist.get_rank()]).isfinite().any()
    assert gradients(model, 1).isfinite().all()


def a_rank_that_has_run_out_of_data_counts_as_join_says(module):
    for divides in (True, False):
        seen = []
        for is_hooked in (False, True):
            model = DistributedDataParallel(copy.deepcopy(module))
            if is_hooked:
                model.register_comm_hook(HookState(model, job=f"join-{divides}", bits=32), ddp_hook)
            with model.join(divide_by_initial_world_size=divides):
                seen.append([gradients(model, step) for step in range(2 + dist.get_rank())])
        torch.testing.assert_close(*seen)


def an_optimizer_and_a_scaler_that_were_not_named_are_met_when_they_step(module):
    model, *_ = hooked(module, "untold")
    optimizer, scaler = torch.optim.Muon([model.module[0].weight]), torch.amp.GradScaler("cpu")
    with (
        TestCase().assertLogs("ringsum") as logs,
        pytest.raises(Unsupported, match="scaler=scaler"),
    ):
        for _ in range(2):
            scaler.scale(model(torch.randn(8, 64)).mean()).backward()
            scaler.step(optimizer)
            scaler.update()
    assert str(logs.output).count("Muon updates matrices that travel at 2 bits") == 1


def the_wrapper_takes_the_groups_place_and_a_sharded_optimizer(module):
    os.environ.update(RANK="0", WORLD_SIZE="1", RINGSUM_WORKERS="1")
    models = []
    for is_ours in (False, True):
        own = copy.deepcopy(module)
        optimizer = ZeroRedundancyOptimizer(own.parameters(), torch.optim.SGD, lr=1, momentum=0.9)
        ours = partial(DataParallel, optimizer=optimizer, bits=32)
        models.append(model := (ours if is_ours else DistributedDataParallel)(own))
        for step in range(3):
            gradients(model, step)
            optimizer.step()
    torch.testing.assert_close(*(model.state_dict() for model in models))


if __name__ == "__main__":
    dist.init_process_group("gloo")
    torch.manual_seed(0)
    layers = nn.Sequential(*(nn.Linear(64, 64) for _ in range(4)))
    regrouping_buckets_loses_no_residual(layers)
    a_resumed_run_continues_bit_for_bit(layers)
    the_residual_of_a_parameter_that_nobody_used_waits(layers)
    a_nan_reaches_every_rank_as_under_ddp_and_the_job_goes_on(layers)
    a_rank_that_has_run_out_of_data_counts_as_join_says(layers)
    an_optimizer_and_a_scaler_that_were_not_named_are_met_when_they_step(layers)
    the_wrapper_takes_the_groups_place_and_a_sharded_optimizer(layers)
    dist.destroy_process_group()
