"""A step ends at the update, however many summed passes it has, and whatever became of them."""

import copy
import gc
import weakref
from contextlib import suppress

import launching
import pytest
import ringsum
import torch
from launching import DEVICES, assert_identical
from ringsum.torch import Diverged, Unsupported
from torch import nn

WIDTH = 128


def batch(*seeds):
    return torch.randn(32, WIDTH, generator=torch.Generator().manual_seed(hash(seeds) % 2**32))


@pytest.mark.parametrize("place", DEVICES)
@pytest.mark.parametrize("calls_wrapper", [True, False])
def test_the_error_of_compression_does_not_grow_with_the_passes(job, wrap, place, calls_wrapper):
    def gradient(rank):
        model = wrap(nn.Linear(WIDTH, WIDTH, device=place), None, rank, 2)
        forward = model if calls_wrapper else model.module
        for _ in range(16):
            (forward(batch(rank, 0).to(place)) * batch(rank, 1).to(place)).sum().backward()
        return model.module.weight.grad.cpu()

    assert_identical(gradients := job.each(range(2), gradient))
    one = sum(batch(rank, 1).T @ batch(rank, 0) for rank in range(2)) / 2
    assert (gradients[0] - 16 * one).norm() / one.norm() < 3


def test_a_pass_leaves_the_average_of_a_parameter_that_it_does_not_use(job, wrap):
    def run(rank):
        parts = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(2))
        model = wrap(parts, None, rank, 2)
        parts[0](batch(rank)).square().mean().backward()
        before = parts[0].weight.grad.clone()
        with model.no_sync():
            parts[1](batch(rank)).square().mean().backward()
        parts[1](batch(rank)).square().mean().backward()
        return parts[0].weight.grad.equal(before)

    assert all(job.each(range(2), run))


def test_all_stop_if_one_worker_clears_the_earlier_passes(job, wrap):
    def run(rank):
        model = wrap(nn.Linear(WIDTH, WIDTH), None, rank, 2, check_replicas=False)
        model(batch(rank)).square().mean().backward()
        if rank:
            model.zero_grad()
        model(batch(rank)).square().mean().backward()

    assert [*map(type, job.errors(range(2), run))] == [Diverged] * 2


@pytest.mark.parametrize("end", ["update", "zero_grad", "discard"])
def test_a_weight_holds_for_all_the_passes_of_its_step_and_no_longer(job, wrap, end):
    def run(rank):
        model, seen = wrap(nn.Linear(1, 1), None, rank, 2, bits=32), []
        model.weigh(0 if rank else 100)
        for _ in range(2):
            for _ in range(3):
                model(torch.tensor([1.0 + 2 * rank])).backward()
            seen.append(model.module.weight.grad.item())
            {"update": model.optimizer.step, "zero_grad": tuple, "discard": model.discard}[end]()
            model.zero_grad(set_to_none=False)
        return seen

    assert job.each(range(2), run) == [[3, 6]] * 2


def test_a_later_pass_that_has_no_weight_anywhere_is_refused(wrap):
    model = wrap(nn.Linear(1, 1), bits=32)
    model(torch.ones(1)).backward()
    model.weigh(0)
    with pytest.raises(Unsupported, match="a step has one weight"):
        model(torch.ones(1)).backward()


PASSES = {"one": lambda _: 1, "three": lambda _: 3, "varying": lambda step: 1 + (step % 4 == 3)}


@pytest.mark.parametrize("period", [1, 2, 4])
@pytest.mark.parametrize("passes", PASSES)
def test_a_flushed_checkpoint_is_exact_whatever_a_turn_holds(job, wrap, passes, period):
    def run(rank, saved=None):
        model, saves = wrap(nn.Linear(WIDTH, WIDTH), None, rank, 2, job=f"j{bool(saved)}"), {}
        if saved:
            model.load_state_dict(saved[0])
            model.ringsum_state.load_state_dict(saved[1])
        model.flush_every(period)
        for step in model.steps(11):
            model.flush_every(period if step < 8 else 0)
            for number in range(PASSES[passes](step)):
                model(batch(rank, step, number)).square().mean().backward()
            model.optimizer.step()
            model.zero_grad()
            saves[model.step] = copy.deepcopy(model.state_dict()), model.ringsum_state.state_dict()
        assert not model.ring.write_offs
        return saves

    whole = job.each(range(2), run)[0]
    assert all(whole[step][1]["exact"] for step in range(max(period, 2), 9, period))
    assert not whole[11][1]["exact"]
    assert_identical([whole[11][0], job.each(range(2), lambda r: run(r, whole[4]))[0][11][0]])


@pytest.mark.parametrize("passes", PASSES)
def test_one_worker_alone_may_ask_for_flushes(job, wrap, passes):
    def run(rank):
        model, exact = wrap(nn.Linear(WIDTH, WIDTH), None, rank, 2), {}
        model.flush_every(0 if rank else 4)
        for step in model.steps(3, 12):
            for number in range(PASSES[passes](step)):
                model(batch(rank, step, number)).square().mean().backward()
            model.optimizer.step()
            model.zero_grad()
            exact[model.step] = model.ringsum_state.state_dict()["exact"]
        return exact[8], exact[10], exact[12]

    assert job.each(range(2), run) == [(True, False, True)] * 2


def test_an_optimizer_that_is_made_after_wrapping_is_neither_kept_nor_refused(wrap):
    model = wrap(nn.Linear(1, 1))
    model(torch.ones(1)).backward()
    (later := torch.optim.SGD([*model.parameters(), nn.Parameter(torch.ones(1))])).step()
    later = weakref.ref(later)
    gc.collect()
    assert later() is None


def overflow(model, scaler):
    model.zero_grad()
    scaler.scale(model(torch.ones(1)) * torch.inf).backward()


def test_a_state_can_be_saved_straight_after_an_overflow(wrap):
    model = wrap(nn.Linear(1, 1), scaler=(scaler := torch.amp.GradScaler("cpu")))
    for step in model.steps(2):
        overflow(model, scaler) if step else scaler.scale(model(torch.ones(1))).backward()
        scaler.step(model.optimizer)
        scaler.update()
        in_optimizer = model.optimizer.state_dict()["param_groups"][0]["ringsum_step"]
        assert model.ringsum_state.state_dict()["step"] == in_optimizer == step + 1


@pytest.mark.parametrize("mending", ["clamp_", "nan_to_num_"])
def test_no_update_is_made_of_the_gradients_that_stand_for_an_overflow(wrap, mending):
    module, scaler = nn.Linear(1, 1), torch.amp.GradScaler("cpu")
    optimizer, before = torch.optim.AdamW(module.parameters(), fused=True), module.weight.item()
    overflow(wrap(module, optimizer, scaler=scaler), scaler)
    for parameter in module.parameters():
        getattr(parameter.grad, mending)(-5, 5)
    if mending == "clamp_":
        scaler.step(optimizer)
    else:
        with pytest.raises(ringsum.BadInput):
            scaler.step(optimizer)
    assert module.weight.item() == before


@pytest.mark.parametrize("device", ["", "1e9,0.002"], ids=["cpu", "simulated"])
@pytest.mark.parametrize(
    "case",
    [
        "a_nan_leaves_the_gradients_that_ddp_would",
        "a_sparse_gradient_survives_a_nan_on_our_own_backend",
        "a_sparse_bucket_may_take_the_number_of_a_dense_one",
        "an_addition_to_one_value_between_passes_is_averaged",
        "a_scaler_does_not_apply_zeros_that_stand_for_an_overflow",
        "what_earlier_passes_have_left_is_not_compressed_again",
    ],
)
def test_under_the_hook(case, device):
    launching.run(2, "hook_passes.py", case, RINGSUM_SIMULATED_DEVICE=device)


def test_a_script_that_keeps_discarding_gradients_resumes_bit_for_bit(job, wrap):
    def run(rank, saved=None):
        maker, critic = module = nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(2)))
        optimizers = [torch.optim.SGD(each.parameters(), 0.1) for each in (critic, maker)]
        model, saves = wrap(module, optimizers, rank, 2, job=f"j{bool(saved)}"), {}
        if saved:
            model.load_state_dict(saved[0])
            model.ringsum_state.load_state_dict(saved[1])
        model.flush_every(5)
        for step in model.steps(8):
            for optimizer, forward in zip(optimizers, (critic, module), strict=True):
                optimizer.zero_grad()
                forward(batch(rank, step)).square().mean().backward()
                optimizer.step()
            saves[model.step] = copy.deepcopy(model.state_dict()), model.ringsum_state.state_dict()
        return saves

    whole = job.each(range(2), run)[0]
    assert_identical([whole[8][0], job.each(range(2), lambda r: run(r, whole[5]))[0][8][0]])


def test_an_optimizer_that_is_made_after_wrapping_ends_steps_too(job, wrap):
    def run(rank):
        model = wrap(nn.Linear(WIDTH, WIDTH), None, rank, 2)
        later = torch.optim.SGD(model.parameters(), 0.01)
        for step in model.steps(8):
            model(batch(rank, step)).square().mean().backward()
            (later if step > 1 else model.optimizer).step()
            model.zero_grad()
        return model.ring.write_offs, model.last_step.flushed

    assert job.each(range(2), run) == [([], False)] * 2


def test_a_second_scaler_may_replace_the_first_but_not_join_it(wrap):
    first, second = (torch.amp.GradScaler("cpu") for _ in range(2))
    model = wrap(nn.Linear(WIDTH, WIDTH), scaler=first, bits=2)

    def step(scaler):
        scaler.scale(model(batch(0)).mean()).backward()
        scaler.step(model.optimizer)
        scaler.update()
        model.zero_grad()

    model.track(second)
    for scaler in second, second, first:
        step(scaler)
    with pytest.raises(Unsupported, match="Use one for all"):
        step(second)


def test_a_resume_is_exact_though_the_saving_step_was_skipped(wrap):
    def run(saved=None):
        model, saves = wrap(nn.Linear(128, 128), job=f"j{bool(saved)}"), {}
        if saved:
            model.load_state_dict(saved[0])
            model.ringsum_state.load_state_dict(saved[1])
        model.flush_every(6)
        for step in model.steps(9):
            model(batch(step)).square().mean().backward()
            if step not in (3, 5):
                model.optimizer.step()
            model.zero_grad()
            saves[model.step] = copy.deepcopy(model.state_dict()), model.ringsum_state.state_dict()
        return saves

    whole = run()
    assert_identical([whole[9][0], run(whole[6])[9][0]])


@pytest.mark.parametrize("place", DEVICES)
def test_a_workers_own_addition_between_two_passes_is_averaged(job, wrap, place):
    def run(rank):
        model = wrap(nn.Linear(WIDTH, WIDTH, device=place), None, rank, 2)
        for _ in range(2):
            model.zero_grad()
            model.weigh(1 + 2 * rank)
            model(batch(rank).to(place)).square().mean().backward()
            model.module.weight.grad[0, 7] += 4000 * rank
            model(batch(rank).to(place)).square().mean().backward()
        return model.module.weight.grad.cpu()

    assert_identical(gradients := job.each(range(2), run))
    assert gradients[0][0, 7] == pytest.approx(3000, abs=1)


def test_an_early_overflow_in_a_parameter_of_no_optimizer_skips_the_whole_step(wrap):
    module, scaler = nn.Linear(1, 1), torch.amp.GradScaler("cpu")
    model = wrap(module, torch.optim.SGD([module.bias], 1), scaler=scaler)
    before, moves = module.bias.item(), []
    for inputs in (torch.inf, 1.0), (1.0, 1.0):
        for each in inputs:
            scaler.scale(model(torch.tensor([each]))).backward()
        scaler.step(model.optimizer)
        scaler.update()
        model.optimizer.zero_grad()
        moves.append(before - module.bias.item())
    assert moves == pytest.approx([0, 2])


def test_a_resume_is_exact_though_the_saving_steps_last_pass_was_refused(wrap):
    def run(saved=None):
        model, saves = wrap(nn.Linear(WIDTH, WIDTH), job=f"j{bool(saved)}"), {}
        if saved:
            model.load_state_dict(saved[0])
            model.ringsum_state.load_state_dict(saved[1])
        model.flush_every(4)
        for step in model.steps(6):
            with suppress(ringsum.BadInput):
                for factor in 1, torch.nan if step == 3 else 1:
                    (model(batch(step)) * factor).square().mean().backward()
                model.optimizer.step()
            model.zero_grad()
            saves[model.step] = copy.deepcopy(model.state_dict()), model.ringsum_state.state_dict()
        return saves

    whole = run()
    assert whole[4][1]["exact"]
    assert_identical([whole[6][0], run(whole[4])[6][0]])


def test_equal_values_that_workers_put_in_unlike_places_are_averaged(job, wrap):
    def run(rank):
        model = wrap(nn.Linear(WIDTH, WIDTH), None, rank, 2)
        model(batch(rank)).square().mean().backward()
        model.module.weight.grad.zero_()[8 * rank] = 1024
        model(batch(rank)).square().mean().backward()
        return model.module.weight.grad

    assert_identical(gradients := job.each(range(2), run))
    assert gradients[0][8, 0] == pytest.approx(512, abs=1)


@pytest.mark.parametrize("flushes", [False, True])
def test_the_first_plain_step_of_a_script_that_keeps_discarding_gets_no_residual(wrap, flushes):
    kept, cleared = module = nn.ModuleList(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2))
    optimizers = [torch.optim.SGD(each.parameters(), 0) for each in module]
    model, errors = wrap(module, optimizers), []
    for step in model.steps(8):
        loss = (kept(batch(step)) + cleared(batch(step))).square().mean()
        (exact,) = torch.autograd.grad(loss, kept.weight, retain_graph=True)
        loss.backward()
        errors.append(float((kept.weight.grad - exact).norm() / exact.norm()))
        for optimizer in optimizers[: 1 if step > 1 else 2]:
            optimizer.step()
        model.zero_grad()
        if flushes:
            model.flush()
    assert min(errors[:5]) > 0.01 and max(errors[5:]) < 1e-6


def discarding_for_a_while(wrap, rank, workers, saved=None, **settings):
    """One layer's gradient is cleared in steps 2 to 4. Gives the other's errors, and the states."""
    kept, cleared = module = nn.ModuleList(nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2))
    for each in module:
        nn.init.eye_(each.weight)
    optimizers = [torch.optim.SGD(each.parameters(), 0, momentum=0.5) for each in module]
    model, errors, saves = wrap(module, optimizers, rank, workers, **settings), {}, {}
    if saved:
        model.ringsum_state.load_state_dict(saved)
    for step in model.steps(42):
        inputs = batch(step * workers + rank)
        loss = (kept(inputs) + cleared(inputs)).square().mean()
        (exact,) = torch.autograd.grad(loss, kept.weight, retain_graph=True)
        loss.backward()
        errors[step] = exact.double() - kept.weight.grad
        for optimizer in optimizers[: 1 if 2 <= step < 5 else 2]:
            optimizer.step()
        model.zero_grad()
        saves[model.step] = model.ringsum_state.state_dict()
    model.flush()
    return errors, saves, model.ring.state_dict()["owed"]


def test_a_script_that_keeps_discarding_keeps_the_residuals_of_what_it_applies(job, wrap):
    runs = job.each(range(3), lambda rank: discarding_for_a_while(wrap, rank, 3))
    errors = [sum(run[0][step] for run in runs) for step in range(42)]
    is_plain = [float(each.norm()) < 1e-4 * float(errors[0].norm()) for each in errors]
    assert all(is_plain[6:30]) and not is_plain[-1]
    owed = torch.from_numpy(runs[0][2][min(runs[0][2])])
    assert (sum(errors) - owed).norm() < 1e-4 * owed.norm()

    discarded = runs[0][1][10]["codec"][1][max(runs[0][2])]
    assert not discarded.any()


@pytest.mark.parametrize("step", [5, 10])
def test_a_resume_among_plain_steps_keeps_the_bits_of_the_owed_sum(job, wrap, step):
    whole = job.each(range(3), lambda rank: discarding_for_a_while(wrap, rank, 3))[0]
    resumed = job.each(
        range(3), lambda rank: discarding_for_a_while(wrap, rank, 3, whole[1][step], job="again")
    )[0]
    assert all((resumed[2][name] == each).all() for name, each in whole[2].items())
