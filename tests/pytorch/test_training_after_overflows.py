"""One overflow costs a loop with several optimizers a turn or two, and never the rest."""

from contextlib import nullcontext

import pytest
import torch
from ringsum.torch import Unsupported
from torch import nn

FACTORS = torch.inf, 1, 1, 1


def begin(wrap):
    module, scaler = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 1)), torch.amp.GradScaler("cpu")
    optimizers, updates = [torch.optim.SGD(each.parameters(), 0.1) for each in module], []
    for each in optimizers:
        each.register_step_post_hook(lambda optimizer, *_: updates.append(optimizer))
    return wrap(module, optimizers, scaler=scaler), optimizers, scaler, updates


def test_a_loop_that_calls_autograd_grad_before_zero_grad_trains_on(wrap):
    model, optimizers, scaler, updates = begin(wrap)
    for factor in FACTORS:
        loss = model(torch.ones(2)) * factor
        torch.autograd.grad(loss, [*model.parameters()], retain_graph=True)
        model.zero_grad()
        scaler.scale(loss).backward()
        for each in optimizers:
            scaler.step(each)
        scaler.update()
    assert updates == optimizers * 3


@pytest.mark.parametrize("overflowing", [0, 1])
def test_a_gan_that_freezes_each_network_in_turn_trains_on(wrap, overflowing):
    model, optimizers, scaler, updates = begin(wrap)
    for factor in FACTORS:
        for number, optimizer in enumerate(optimizers):
            model.module.requires_grad_(False)[number].requires_grad_(True)
            optimizer.zero_grad()
            scaler.scale(model(torch.ones(2)) * (factor if number == overflowing else 1)).backward()
            scaler.step(optimizer)
        scaler.update()
    assert updates[-4:] == optimizers * 2


@pytest.mark.parametrize("has_scaler", [True, False])
def test_passes_that_span_another_optimizers_step_are_refused_under_a_scaler(wrap, has_scaler):
    module, scaler = nn.Linear(1, 1), torch.amp.GradScaler("cpu", enabled=has_scaler)
    each_pass, both = optimizers = [torch.optim.SGD([p], 1) for p in module.parameters()]
    model, before = wrap(module, optimizers, scaler=scaler), module.bias.item()
    for _ in range(2):
        if model.step:
            scaler.update()
        each_pass.zero_grad()
        scaler.scale(model(torch.ones(1))).backward()
        scaler.step(each_pass)
    with pytest.raises(Unsupported, match="another optimizer's") if has_scaler else nullcontext():
        scaler.step(both)
    assert round(before - module.bias.item()) == (0 if has_scaler else 2)
