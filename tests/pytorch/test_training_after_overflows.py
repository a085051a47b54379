"""One overflow costs a loop with several optimizers a turn or two, and never the rest."""

import torch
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
