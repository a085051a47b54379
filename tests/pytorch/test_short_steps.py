"""`loader.steps()` gives a step's real batches, so no way of making its passes counts a repeat."""

import itertools
from contextlib import nullcontext

import pytest
import torch
from ringsum.torch import Loader, Unsupported
from test_loader import counting, flat, saved, step_on, steps_of, update
from torch import nn
from torch.utils.data import DataLoader


def short_last_step(model, samples=range(20), processes=0):
    """No worker is ever without a batch, so the script need not know of spare ones."""
    inner = DataLoader(samples, 4, drop_last=True, num_workers=processes)
    return Loader(model, inner, accumulation=3)


def one_ahead(batches):
    return (batch for batch, _ in itertools.pairwise([*batches, None]))


@pytest.mark.parametrize("processes", [0, 1])
def test_a_last_step_that_is_short_of_batches_has_ddps_gradient(wrap, processes):
    loader = short_last_step(model := counting(wrap), processes=processes)
    for _ in loader.epochs(2):
        full, short = ((len(each), step_on(model, each, 3)) for each in loader.steps())
        assert full == (3, pytest.approx(dict.fromkeys(range(12), 1 / 12)))
        assert short == (2, pytest.approx(dict.fromkeys(range(12, 20), 1 / 12)))


def test_a_flat_loop_that_would_meet_a_short_step_is_refused_at_its_first(wrap):
    loader = short_last_step(model := counting(wrap))
    with pytest.raises(Unsupported, match=r"loader\.steps\(\)"):
        next(steps_of(model, iter(loader), 3))
    assert model.step == 0


def test_a_look_at_a_batch_costs_a_loop_over_steps_nothing(wrap):
    loader = short_last_step(model := counting(wrap))
    assert next(iter(loader)).tolist() == [0, 1, 2, 3]
    assert flat(steps_of(model, loader, 3)) == [*range(20)]


def test_a_flat_loop_is_refused_where_a_resume_at_another_size_has_made_a_short_step(wrap):
    def begin(batch, name, **choice):
        model, inner = counting(wrap, job=name), DataLoader(range(24), batch, drop_last=True)
        return model, Loader(model, inner, accumulation=2, **choice)

    model, loader = begin(2, "first")
    next(steps_of(model, iter(loader), 2))
    state = saved(loader)
    model, loader = begin(4, "refused")
    loader.load_state_dict(state)
    with pytest.raises(Unsupported, match=r"loader\.steps\(\)"):
        next(steps_of(model, iter(loader), 2))
    model, loader = begin(4, "going-on", on_other_order="go on")
    loader.load_state_dict(state)
    assert flat(steps_of(model, iter(loader), 2)) == [*range(4, 24)]


@pytest.mark.parametrize("groups", [(2, 1), (1, 2), (2, 2), (3, 3), (2, 2, 2), (3,)], ids=str)
@pytest.mark.parametrize("real", [1, 2])
def test_passes_of_several_batches_count_each_real_one_alike(job, wrap, groups, real):
    def run(rank):
        model, count = wrap(nn.Embedding(12, 1), None, rank, 2, bits=32), sum(groups)
        inner = DataLoader(range(real, real + count) if rank else range(real))
        loader = Loader(model, inner, is_whole=False, accumulation=count, spare_batches=True)
        batches = one_ahead(next(_open := loader.steps()))
        passes = [*filter(None, ([*itertools.islice(batches, size)] for size in groups))]
        for number, each in enumerate(passes, 1):
            with model.no_sync() if number < len(passes) else nullcontext():
                model(torch.cat(each)).sum().backward()
        return model.module.weight.grad.flatten()[: real + count].tolist()

    assert job.each(range(2), run)[0] == [0.5] * (real + sum(groups))


@pytest.mark.parametrize("calls_a_part", [False, True])
def test_running_statistics_have_no_repeat_if_batches_are_read_ahead(wrap, calls_a_part):
    samples, expected = torch.arange(16.0)[:, None], nn.BatchNorm1d(1)
    model = wrap(nn.BatchNorm1d(1))
    called = model.module if calls_a_part else model
    for batches in short_last_step(model, samples).steps():
        sum(called(batch).sum() for batch in one_ahead(batches)).backward()
    for batch in samples.split(4):
        expected(batch)
    torch.testing.assert_close(model.module.state_dict(), expected.state_dict())


def test_a_spare_batch_leaves_nothing_in_a_workers_own_running_statistics(job, wrap):
    def train(rank):
        model = wrap(nn.BatchNorm1d(1), None, rank, 2, broadcast_buffers=False)
        own = [*torch.arange(2.0 + 4 * rank).view(-1, 2, 1)]
        loader = Loader(model, own, is_whole=False, accumulation=2, spare_batches=True)
        sizes = []
        for batches in loader.steps():
            sizes.append((len(batches), len(loader.samples)))
            sum(model(batch).sum() for batch in batches).backward()
        return sizes, int(model.module.num_batches_tracked)

    assert job.each(range(2), train) == [([(1, 1), (1, 0)], 1), ([(2, 2), (1, 1)], 3)]


def test_a_short_step_keeps_what_the_script_has_carried_in_its_gradients(wrap):
    for batches in short_last_step(model := counting(wrap)).steps():
        sum(map(model, batches)).backward()
    assert update(model) == dict.fromkeys(range(20), 0.25)


@pytest.mark.parametrize("to_none", [False, True])
@pytest.mark.parametrize("is_first", [False, True], ids=["a later step", "a run's first step"])
@pytest.mark.parametrize("struck", [[0], [1], [1, 2], [1, 3]], ids=str)
@pytest.mark.parametrize("in_backward", [False, True])
def test_a_short_step_survives_ctrl_c_in_any_pass(wrap, in_backward, struck, is_first, to_none):
    def interrupt(*_):
        if next(passes) in struck:
            raise KeyboardInterrupt

    steps = (loader := short_last_step(model := counting(wrap))).steps()
    loader.resume_at(1) if is_first else step_on(model, next(steps), 3)
    passes, module, batches, step = itertools.count(), model.module, next(steps), None
    (module.weight.register_hook if in_backward else module.register_forward_hook)(interrupt)
    while step is None:
        try:
            step = step_on(model, batches, 3)
        except KeyboardInterrupt:
            model.zero_grad(to_none)
    assert step == pytest.approx(dict.fromkeys(range(12, 20), 1 / 12))


def test_a_step_whose_passes_are_each_summed_is_refused_before_an_update(wrap):
    steps = short_last_step(model := counting(wrap)).steps()
    first, second, _ = next(steps)
    model(first).backward()
    with pytest.raises(Unsupported, match="no_sync"):
        model(second).backward()
