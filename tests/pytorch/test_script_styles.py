"""Scripts that DDP accepts, and that frameworks write, although a plain loop would not."""

import copy

import pytest
import ringsum
import torch
from launching import DEVICES, assert_identical
from ringsum.torch import Unsupported
from ringsum.torch.bridges.cuda import CudaDevice
from torch import nn

WIDTH = 48


def network():
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH))


def gradient_of(module, x):
    return torch.autograd.grad(module(x).square().sum(), module.weight)[0]


def loss(model, seed=0):
    x = torch.randn(8, WIDTH, generator=torch.Generator().manual_seed(seed))
    return (model(x) - x).square().mean()


@pytest.mark.parametrize("keyword", [False, True])
def test_the_last_micro_batch_may_run_inside_the_optimizers_closure(wrap, keyword):
    module = network()
    alone = copy.deepcopy(module)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    model = wrap(module, optimizer, bits=32)

    def closure():
        (value := loss(model, 1)).backward()
        return value

    with model.no_sync():
        loss(model, 0).backward()
    returned = optimizer.step(closure=closure) if keyword else optimizer.step(closure)

    assert returned == loss(alone, 1)
    (loss(alone, 0) + loss(alone, 1)).backward()
    torch.optim.SGD(alone.parameters(), lr=0.1).step()
    torch.testing.assert_close(module.state_dict(), alone.state_dict())


def test_a_closure_that_only_accumulates_cannot_reach_the_weights(wrap):
    module = network()
    before = copy.deepcopy(module.state_dict())
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    model = wrap(module, optimizer)
    with model.no_sync(), pytest.raises(Unsupported, match="no_sync"):
        optimizer.step(lambda: loss(model).backward())
    assert_identical([before, module.state_dict()])


def test_parameters_that_exact_names_are_summed_uncompressed(wrap):
    module = network()
    model = wrap(module, torch.optim.SGD(module.parameters()), exact=["0.weight"])
    first, last = torch.autograd.grad(loss(model), [module[0].weight, module[2].weight])
    loss(model).backward()
    assert torch.equal(module[0].weight.grad, first)
    assert not torch.equal(module[2].weight.grad, last)


@pytest.mark.parametrize(
    "setting", [{"exact": ["1.weight"]}, {"save_state": bytes}, {"same_start": False}]
)
def test_a_setting_that_cannot_be_honoured_is_refused(wrap, setting):
    module = network()
    with pytest.raises(ringsum.Error, match=next(iter(setting))):
        wrap(module, torch.optim.SGD(module.parameters()), **setting)


def test_parameters_that_ddp_would_keep_local_are_refused(wrap):
    module = network()
    nn.parallel.DistributedDataParallel._set_params_and_buffers_to_ignore_for_model(
        module, ["0.bias"]
    )
    with pytest.raises(Unsupported, match="local"):
        wrap(module, torch.optim.SGD(module.parameters()))


def test_a_second_weight_for_one_step_is_refused(wrap):
    model = wrap(network())
    with model.no_sync():
        model.weigh(3)
        loss(model).backward()
    model.weigh(3)
    with pytest.raises(Unsupported, match="one weight"):
        model.weigh(5)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize(
    "view", [lambda g: g.view(-1), torch.Tensor.detach], ids=["view", "detach"]
)
def test_a_view_of_a_gradient_that_was_taken_once_shows_every_average(job, wrap, device, view):
    inputs = torch.randint(-3, 3, (4, 2, WIDTH), device=device).float()

    def train(rank):
        module, kept = nn.Linear(WIDTH, WIDTH, device=device), None
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 2, bits=32)
        for both in inputs:
            with torch.autograd.set_multithreading_enabled(False):
                model(both[rank]).square().sum().backward()
            kept = view(module.weight.grad) if kept is None else kept
            torch.testing.assert_close(kept.view(WIDTH, WIDTH), gradient_of(module, both) / 2)
            model.zero_grad(set_to_none=False)

    job.each(range(2), train)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("sets_to_none", [True, False])
def test_an_average_is_not_copied_when_the_script_has_no_view(
    wrap, device, sets_to_none, monkeypatch
):
    """PyTorch counts a real device's uploads as writes, and no other way of placing an average."""
    uploads, upload = [], CudaDevice.upload

    def noting(self, copies, after):
        uploads.extend(target.untyped_storage().data_ptr() for _, target in copies)
        return upload(self, copies, after)

    monkeypatch.setattr(CudaDevice, "upload", noting)
    module = nn.Linear(WIDTH, WIDTH, device=device)
    model = wrap(module, torch.optim.SGD(module.parameters()))
    for _ in range(4):
        seen = []
        hook = module.weight.register_post_accumulate_grad_hook(
            lambda p, seen=seen: seen.append((p.grad, p.grad._version))
        )
        model(torch.ones(WIDTH, device=device)).sum().backward()
        hook.remove()
        gradient, version = seen[0]
        assert gradient._version == version + uploads.count(gradient.untyped_storage().data_ptr())
        uploads.clear()
        model.zero_grad(sets_to_none)


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("calls", ["the wrapper", "the module"])
def test_a_hook_that_is_added_after_wrapping_changes_what_is_summed(wrap, device, calls):
    module, x = nn.Linear(WIDTH, WIDTH, device=device), torch.randn(WIDTH, device=device)
    model = wrap(module, torch.optim.SGD(module.parameters()), bits=32)
    module.weight.register_post_accumulate_grad_hook(lambda p: setattr(p, "grad", p.grad.tril()))
    (model if calls == "the wrapper" else module)(x).square().sum().backward()
    assert torch.equal(module.weight.grad, gradient_of(module, x).tril())


def test_an_optimizer_cannot_step_from_a_hook(wrap):
    module = nn.Linear(WIDTH, WIDTH, bias=False)
    optimizer = torch.optim.SGD(module.parameters())
    module.weight.register_post_accumulate_grad_hook(lambda _: optimizer.step())
    with pytest.raises(Unsupported, match="inside backward"):
        wrap(module, optimizer)(torch.ones(WIDTH)).sum().backward()
