"""`model.steps()` counts as `range` does, and goes on from where a checkpoint was."""

import copy
import sys
from contextlib import suppress

import pytest
import torch
from ringsum.torch import Unsupported
from torch import nn


def backward(model):
    model(torch.randn(2, 64)).square().mean().backward()


def update(model):
    backward(model)
    model.optimizer.step()
    model.optimizer.zero_grad()


def test_several_passes_are_one_turn_and_a_flush_comes_at_its_end(wrap):
    model, flushed = wrap(nn.Linear(64, 64)), []
    model.flush_every(3)
    for step in model.steps(7):
        update(model), update(model)
        flushed += [step + 1] * model.last_step.flushed
    assert flushed == [3, 6]


def test_a_turn_that_only_accumulates_counts(wrap):
    model, turns = wrap(nn.Linear(64, 64)), []
    for step in model.steps(4):
        model.require_backward_grad_sync = step % 2 == 1
        update(model) if step % 2 else backward(model)
        turns.append(step)
    assert (turns, model.ring.next_step) == ([0, 1, 2, 3], 2)


def test_a_dry_run_takes_no_step_from_the_loop(wrap):
    backward(model := wrap(nn.Linear(64, 64)))
    model.zero_grad()
    assert [update(model) or step for step in model.steps(2)] == [0, 1]


def test_a_warm_up_that_is_undone_takes_no_step_from_the_loop(wrap):
    model = wrap(nn.Linear(64, 64))
    weights, moments = copy.deepcopy((model.module.state_dict(), model.optimizer.state_dict()))
    update(model), update(model)
    model.module.load_state_dict(weights)
    model.optimizer.load_state_dict(moments)
    assert [update(model) or step for step in model.steps(4)] == [0, 1, 2, 3]


def test_an_interrupt_at_any_call_in_no_sync_leaves_syncing_on(wrap):
    model = wrap(nn.Linear(64, 64))
    for calls in range(12):
        left = iter(range(calls))

        def interrupt(_frame, event, _argument, left=left):
            if event == "call" and next(left, None) is None:
                raise KeyboardInterrupt  # Which also ends the tracing.

        with suppress(KeyboardInterrupt):
            try:
                sys.settrace(interrupt)
                with model.no_sync():
                    pass
            finally:
                sys.settrace(None)
        assert model.require_backward_grad_sync, calls


def test_a_step_that_is_always_left_out_is_refused(wrap):
    with pytest.raises(Unsupported, match="no backward pass"):
        [*wrap(nn.Linear(64, 64)).steps(2)]


def test_a_loop_that_counts_from_0_in_each_epoch_is_refused(wrap):
    model = wrap(nn.Linear(64, 64))
    with pytest.raises(Unsupported, match="step to stop at"):
        [update(model) for _ in range(2) for _ in model.steps(3)]


def optimizer_after_each_step(model):
    loops = (step for epoch in range(3) for step in model.steps(model.step, 2 * epoch + 2))
    return {step: update(model) or copy.deepcopy(model.optimizer.state_dict()) for step in loops}


@pytest.mark.parametrize("last", [0, 1, 2, 4])
def test_a_script_with_a_loop_for_each_epoch_resumes_from_its_optimizer(wrap, last):
    saved = optimizer_after_each_step(wrap(nn.Linear(64, 64), job="first"))
    model = wrap(nn.Linear(64, 64))
    model.optimizer.load_state_dict(saved[last])
    assert [*optimizer_after_each_step(model)] == [*range(last + 1, 6)]


@pytest.mark.parametrize("stop", [3, 100])
def test_another_loops_optimizer_does_not_shorten_a_loop_in_silence(wrap, stop):
    saved = optimizer_after_each_step(wrap(nn.Linear(64, 64), job="first"))
    model = wrap(nn.Linear(64, 64))
    model.optimizer.load_state_dict(saved[4])
    with pytest.raises(Unsupported, match=rf"model\.steps\(model\.step, {stop}\)"):
        next(model.steps(stop))
    assert next(model.steps(0, stop)) == 0


@pytest.mark.parametrize("where", ["inside the loop", "after it"])
@pytest.mark.parametrize("then", ["nothing", "a restart", "a warm-up"])
def test_an_optimizer_of_the_same_loop_is_taken_for_neither_a_resume_nor_a_warm_start(
    wrap, monkeypatch, where, then
):
    first, model = wrap(nn.Linear(64, 64), job="first"), wrap(nn.Linear(64, 64))
    saved = [update(first) or first.optimizer.state_dict() for _ in first.steps(4)][1]
    model.optimizer.load_state_dict(first.optimizer.state_dict() if where == "after it" else saved)
    if then == "a restart":
        monkeypatch.setenv("TORCHELASTIC_RESTART_COUNT", "1")
    elif then == "a warm-up":
        update(model)
    with pytest.raises(Unsupported, match=r"steps\(model\.step, 4\).*steps\(0, 4\)"):
        next(model.steps(4))
    assert [update(model) or step for step in model.steps(0, 4)] == [0, 1, 2, 3]


@pytest.mark.parametrize("is_checked", [True, False])
def test_a_worker_that_repeats_a_step_which_the_others_applied_stops_all(job, wrap, is_checked):
    """As one that catches Ctrl-C at the very end of `backward()` may."""

    def train(rank):
        model = wrap(nn.Linear(64, 64), None, rank, 2, check_replicas=is_checked)
        update(model)
        (backward if rank else update)(model)
        model.zero_grad()
        update(model)

    assert all("last step was applied" in str(error) for error in job.errors(range(2), train))
