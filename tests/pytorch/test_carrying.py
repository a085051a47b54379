"""A step with no gradient leaves in `.grad` what the script has carried over, and nothing else."""

import pytest
import torch
from test_replicas import wrap  # noqa: F401
from torch import nn

LEFT = {"replay": 1, "autograd.grad": 1, "halved": 0.5, "cleared": 0, "cleared between": 0}
MIXED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pass has added to it")


@pytest.mark.parametrize("habit", [*LEFT, pytest.param("halved between", marks=MIXED)])
def test_an_empty_step_of_two_passes_leaves_what_the_script_has_carried(job, wrap, habit):  # noqa: F811
    def train(rank):
        module = nn.Linear(1, 1, bias=False)
        model = wrap(module, torch.optim.SGD(module.parameters()), rank, 2, bits=32, min_workers=2)
        model(torch.ones(1)).backward()
        model.weigh(0)
        with model.no_sync():
            loss = model(torch.full([1], 5.0 + rank))
            torch.autograd.grad(loss, module.weight, retain_graph=True)
            module.weight.grad *= {"halved": 0.5, "cleared": 0}.get(habit, 1)
            loss.backward()
        assert not (habit == "replay" and model.replay())
        if habit == "cleared between":
            model.zero_grad()
        elif habit == "halved between":
            module.weight.grad *= 0.5
        model(torch.ones(1)).backward()
        return module.weight.grad.item()

    assert job.each(range(2), train) == [LEFT.get(habit, 0.5)] * 2


def test_a_step_with_no_member_holds_back_only_an_optimizer_that_has_carried_nothing(job, wrap):  # noqa: F811
    def train(rank):
        parts = nn.Sequential(*(nn.Linear(1, 1, bias=False) for _ in "ab"))
        slow, fast = (torch.optim.Adam(each.parameters()) for each in parts)
        model = wrap(parts, [slow, fast], rank, 2, bits=32, min_workers=2)
        model(torch.ones(1)).backward()
        fast.step()
        before = [each.weight.item() for each in parts]
        model._is_idle = True
        model(torch.ones(1)).backward()
        assert not model.last_step.members
        slow.step()
        fast.step()
        return [each.weight.item() != was for each, was in zip(parts, before, strict=True)]

    assert job.each(range(2), train) == [[True, False]] * 2


def test_it_does_not_hold_back_an_optimizer_of_master_copies(job, wrap):  # noqa: F811
    def train(rank):
        module = nn.Linear(1, 1, bias=False)
        optimizer = torch.optim.SGD([master := torch.zeros(1, 1)], 1.0)
        model = wrap(module, optimizer, rank, 2, bits=32, min_workers=2)
        for model._is_idle in (False, True):
            model(torch.ones(1)).backward()
        assert not model.last_step.members
        master.grad = module.weight.grad
        optimizer.step()
        return master.item()

    assert job.each(range(2), train) == [-1, -1]


@pytest.mark.parametrize(
    ("habit", "moved"), [("keeps a sum", -1), ("adds a decay", 0), ("divides by zero", 0)]
)
def test_it_holds_back_no_sum_that_the_script_has_kept_itself(job, wrap, habit, moved):  # noqa: F811
    def train(rank):
        module = nn.Linear(1, 1, bias=False)
        nn.init.zeros_(weight := module.weight)
        optimizer = torch.optim.SGD([weight], 1.0)
        model = wrap(module, optimizer, rank, 2, bits=32, min_workers=2)
        for model._is_idle in (False, False, True):
            before = weight.item()
            model(torch.ones(1)).backward()
            if model.step != 2 or habit == "adds a decay":
                if model.step == 3:
                    weight.grad += 1
                    weight.grad /= float(habit != "divides by zero")
                optimizer.step()
            optimizer.zero_grad()
        assert not model.last_step.members
        return weight.item() - before

    assert job.each(range(2), train) == [moved] * 2


@pytest.mark.parametrize("turn", [0, 1])
def test_a_script_that_goes_round_the_wrapper_keeps_what_it_carries_within_a_turn(job, wrap, turn):  # noqa: F811
    def train(rank):
        parts, kept = nn.Sequential(*(nn.Linear(1, 1, bias=False) for _ in "ab")), []
        fast, slow = (torch.optim.SGD(each.parameters(), 0.0) for each in parts)
        model = wrap(parts, [fast, slow], rank, 2, bits=32, min_workers=2)
        for _ in model.steps(2):
            for weight in (1, 0):
                model.weigh(weight)
                sum(each(torch.ones(1)) for each in parts).backward()
                fast.step()
                fast.zero_grad()
            kept.append(parts[1].weight.grad.item())
            slow.step()
            slow.zero_grad()
        return kept[turn]

    assert job.each(range(2), train) == [1, 1]
