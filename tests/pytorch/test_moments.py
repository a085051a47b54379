"""Compression's error is taken out of Adam's second moment, within a bound on the update."""

import copy
import math

import numpy as np
import pytest
import torch
from open_bugs import is_open
from ringsum.torch import moments
from torch import nn
from torch.optim import Adam, AdamW

SHAPE, STEPS = (128, 256), 30


def layer(dtype=torch.float32):
    module = nn.Linear(*SHAPE[::-1], bias=False, dtype=dtype)
    nn.init.zeros_(module.weight)
    return module


def gradient(*seed):
    """Its columns differ 30-fold."""
    drawn = np.random.default_rng(seed).standard_normal(SHAPE, np.float32)
    return torch.from_numpy(drawn) * torch.logspace(0, -1.5, SHAPE[1])[torch.arange(256) * 37 % 256]


def loss(model, rank, step, part=0):
    return (model(torch.eye(SHAPE[1])).T * gradient(rank, step, part)).sum()


def excess(optimizer, parameter, passes=1):
    """Of the second moment over float32's, in the mean over the columns."""
    exact = torch.zeros(SHAPE)
    for step in range(STEPS):
        average = sum(gradient(rank, step, part) for rank, part in np.ndindex(2, passes)) / 2
        exact.lerp_(average.square(), 1 - optimizer.defaults["betas"][1])
    return (optimizer.state[parameter]["exp_avg_sq"].sum(0) / exact.sum(0)).mean().item() - 1


def plain_step(model, optimizer, rank, step):
    optimizer.zero_grad()
    loss(model, rank, step).backward()
    optimizer.step()


@pytest.fixture
def trained(job, wrap):
    """Two workers' optimizer and weights, which must be alike."""

    def trained(make=Adam, step=plain_step, given=lambda it: it, **settings):
        def work(rank):
            optimizer = make([*(module := layer()).parameters()])
            model = wrap(module, given(optimizer), rank, 2, **settings)
            for number in range(STEPS):
                step(model, optimizer, rank, number)
            return optimizer, module.weight

        (optimizer, weight), (theirs, their_weight) = job.each(range(2), work)
        assert optimizer.state[weight]["exp_avg_sq"].equal(theirs.state[their_weight]["exp_avg_sq"])
        return optimizer, weight

    return trained


@pytest.mark.parametrize(
    "make",
    [
        Adam,
        lambda p: AdamW(p, fused=True),
        lambda p: AdamW(p, betas=(0.9, 0.95), amsgrad=True, foreach=True),
        lambda p: Adam(p, weight_decay=1e-3, maximize=True),
    ],
    ids=["Adam", "fused", "AMSGrad", "decay"],
)
def test_adams_second_moment_is_about_float32s(trained, make):
    assert abs(excess(*trained(make))) < 0.1


def test_the_update_may_make_the_step_in_a_closure(trained):
    def step(model, optimizer, rank, number):
        optimizer.zero_grad()
        optimizer.step(lambda: loss(model, rank, number).backward())

    assert abs(excess(*trained(step=step))) < 0.1


def test_a_hook_of_the_scripts_may_clear_the_gradients_after_the_update(trained):
    def make(parameters):
        (optimizer := Adam(parameters)).register_step_post_hook(lambda it, *_: it.zero_grad())
        return optimizer

    assert abs(excess(*trained(make))) < 0.1


def test_a_hook_of_the_scripts_may_reset_the_optimizer_after_the_update(wrap):
    def reset(optimizer, *_):
        for each in optimizer.state[module.weight].values():
            each.zero_()

    optimizer = Adam((module := layer()).parameters())
    optimizer.register_step_post_hook(reset)
    plain_step(wrap(module, optimizer), optimizer, 0, 0)
    assert not optimizer.state[module.weight]["exp_avg_sq"].any()


def test_a_compiled_update_is_corrected_as_a_plain_one_is(wrap):
    def train(prepare):
        optimizer = Adam((module := layer()).parameters())
        model, update = wrap(module, optimizer), prepare(lambda: optimizer.step())
        for step in range(3):
            optimizer.zero_grad()
            loss(model, 0, step).backward()
            update()
        model.close()
        return optimizer.state[module.weight]["exp_avg_sq"]

    compiled = train(lambda it: torch.compile(it, backend="eager"))
    torch.testing.assert_close(compiled, train(lambda it: it), rtol=1e-4, atol=0)


def test_passes_that_are_each_summed_are_corrected_as_one(trained):
    def step(model, optimizer, rank, number):
        optimizer.zero_grad()
        for part in range(4):
            loss(model, rank, number, part).backward()
        optimizer.step()

    assert abs(excess(*trained(step=step), passes=4)) < 0.15


def test_a_subclass_of_adam_is_left_alone(trained):
    assert excess(*trained(type("Adam", (Adam,), {}))) > 0.3


def test_a_job_that_asks_for_the_holdback_is_not_corrected_as_well(trained):
    assert excess(*trained(tuning={"shrink": 5})) > 0.3


def test_each_of_two_optimizers_that_apply_one_step_is_corrected(trained):
    def make(parameters):
        (first := Adam(parameters)).other = AdamW(parameters)
        first.register_step_post_hook(lambda *_: first.other.step())
        return first

    optimizer, weight = trained(make, given=lambda it: [it, it.other])
    assert all(abs(excess(each, weight)) < 0.1 for each in (optimizer, optimizer.other))


@pytest.mark.parametrize("fused", [False, True])
def test_a_loss_scale_and_the_steps_that_it_skips_change_nothing(wrap, fused):
    def train(scaler, factors):
        optimizer = Adam((module := layer()).parameters(), fused=fused)
        model = wrap(module, optimizer, scaler=scaler)
        for step, factor in factors:
            optimizer.zero_grad()
            scaler.scale(loss(model, 0, step)).backward()
            module.weight.grad[0, 0] *= factor
            scaler.step(optimizer)
            scaler.update()
        model.close()
        return optimizer.state[module.weight]["exp_avg_sq"]

    scaled = train(torch.amp.GradScaler("cpu"), [(0, 1), (1, math.inf)])
    assert scaled.equal(train(torch.amp.GradScaler("cpu", enabled=False), [(0, 1)]))


def test_a_step_in_float32_and_a_gradient_of_the_scripts_own_are_not_corrected(wrap):
    optimizer = Adam((module := layer()).parameters())
    model = wrap(module, optimizer)
    plain_step(model, optimizer, 0, 0)
    for make in lambda: setattr(module.weight, "grad", gradient(1)), model.ring.request_plain_step:
        theirs = Adam((other := layer()).parameters())
        theirs.load_state_dict(copy.deepcopy(optimizer.state_dict()))
        optimizer.zero_grad()
        make()
        if module.weight.grad is None:
            model.ring.make_next_step_plain()
            loss(model, 0, 1).backward()
        other.weight.grad = module.weight.grad.clone()
        optimizer.step()
        theirs.step()
        assert optimizer.state[module.weight]["exp_avg_sq"].equal(
            theirs.state[other.weight]["exp_avg_sq"]
        )


@pytest.mark.parametrize(
    "settings",
    [
        {"tuning": {"shrink": 5}},
        pytest.param({}, marks=is_open("a-tuned-predictor-ends-worse-without-the-holdback")),
    ],
    ids=["holdback", "default"],
)
def test_adam_without_momentum_has_float32s_noise_floor(job, wrap, settings):
    def floor(rank):
        module, found = layer(), []
        optimizer = Adam(module.parameters(), 0.3, betas=(0.0, 0.95), eps=1)
        model = module if rank is None else wrap(module, optimizer, rank, 2, **settings)
        for step in range(300):
            noise = torch.randn(2, *SHAPE, generator=torch.Generator().manual_seed(step))
            target = noise.mean(0) if rank is None else noise[rank]
            optimizer.zero_grad()
            (model(torch.eye(SHAPE[1])).T - target).square().sum().backward()
            optimizer.step()
            found.append(module.weight.detach().square().mean().item())
        return np.mean(found[200:])

    assert job.each(range(2), floor)[0] < 1.07 * floor(None)


# ---- The correction by itself, with estimates that may be as wrong as they can be


def drawn_optimizer(dice, parameter):
    def pick(*choices):
        return choices[dice.integers(len(choices))]

    betas = pick((0.9, 0.999), (0.9, 0.95), (0.9, 0.9), (0.95, 0.95), (0.0, 0.99), (0.5, 0.3))
    settings = {"lr": pick(1e-3, 0.1), "betas": betas, "eps": pick(1e-30, 1e-8, 1.0)}
    settings |= {"weight_decay": pick(0, 1e-4, 0.1), "amsgrad": pick(False, False, True)}
    settings |= {"maximize": pick(False, True), **pick({}, {"fused": True}, {"foreach": True})}
    return pick(Adam, AdamW)([parameter], **settings)


EDITS = {
    "none": lambda values, *_: values,
    "masked": lambda values, mask, _: values * mask,
    "nearly masked": lambda values, mask, _: values * (mask + 1e-12),
    "fallen": lambda values, *_: values * 1e-6,
    "cancels the decay": lambda values, mask, decayed: torch.where(mask > 0, values, -decayed),
}


@pytest.mark.parametrize("seed", range(60))
def test_no_settings_or_gradients_give_an_update_far_above_adams_own_largest(seed):
    dice, shape = np.random.default_rng(seed), (24, 70)
    weights = nn.Parameter(torch.from_numpy(dice.standard_normal(shape, np.float32)))
    optimizer, edit = drawn_optimizer(dice, weights), [*EDITS.values()][seed % len(EDITS)]
    [group], mask = optimizer.param_groups, torch.from_numpy(dice.random(shape) < 0.5).float()
    (first, second), decay = group["betas"], group["weight_decay"] * (-1) ** group["maximize"]
    largest = (1 - first) / math.sqrt((1 - second) * (1 - first**2 / second))
    for step in range(300):
        values = torch.from_numpy(dice.standard_normal(shape, np.float32))
        weights.grad = edit(values, mask, decay * weights.detach()) if step >= 40 else values
        optimizer.step()
        moments.correct(optimizer, {weights: 0.75}, weights.numel())
        state = optimizer.state[weights]
        assert (state["exp_avg_sq"] >= 0).all(), (step, group)
        # Squares underflow below the floor.
        roots = state["exp_avg_sq"].sqrt().clamp(min=1e-18)
        assert (state["exp_avg"].abs() <= 10**0.5 * largest * roots).all(), (step, group)


def test_a_value_whose_gradient_is_zero_keeps_its_moment():
    optimizer = Adam([weights := nn.Parameter(torch.zeros(SHAPE))])
    for mask in torch.ones(SHAPE), gradient(1) > 0:
        weights.grad = gradient(0) * mask
        optimizer.step()
    before = (moment := optimizer.state[weights]["exp_avg_sq"]).clone()
    moments.correct(optimizer, {weights: 0.3}, weights.numel())
    assert (moment < before).equal(mask)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16], ids=str)
@pytest.mark.parametrize(
    "shape",
    [(70, 100), (5000,), (9,), (4200, 9), (40, 16, 3, 3), (3, 70, 80), (5, 20_000)],
    ids=str,
)
@pytest.mark.parametrize("decay", [0, 0.1])
def test_a_device_takes_out_what_the_fused_kernel_does(shape, dtype, decay):
    generator = torch.Generator().manual_seed(0)
    values, sizes, weights = (torch.randn(shape, generator=generator) for _ in range(3))
    weights = nn.Parameter(weights.to(dtype))
    if len(shape) == 4:
        weights.data = weights.data.contiguous(memory_format=torch.channels_last)
    optimizer = Adam([weights], betas=(0.5, 0.9), eps=1e-3, weight_decay=decay)
    weights.grad = (values * sizes.exp() * (sizes > -1)).to(dtype)
    weights.grad[: len(weights) // 2] = 0
    optimizer.step()
    state = optimizer.state[weights]
    before = state["exp_avg_sq"].clone(memory_format=torch.contiguous_format)
    moments.correct(optimizer, {weights: 0.3}, weights.numel())

    limits = moments._Rule(optimizer.param_groups[0], Adam).limits(0.3, state["step"])
    given = weights.grad.contiguous(), weights.detach().contiguous() if decay else None
    moments.correct_by_pytorch(*given, theirs := before.clone(), limits, weights.numel())
    assert state["exp_avg_sq"].float().sum() < 0.9 * before.float().sum()
    torch.testing.assert_close(theirs, state["exp_avg_sq"])
