"""What a script's state shares with its model or optimizer is still shared after a load."""

from copy import deepcopy

import pytest
import torch
from open_bugs import is_open
from ringsum.job.state import State
from test_job_objects import copy
from torch.utils._pytree import tree_map_only


class Holder:
    def __init__(self):
        self.best = {}

    def state_dict(self):
        return dict(self.best)

    def load_state_dict(self, state):
        self.best.update(state)


class Worker:
    """It keeps its best states in steps 1 and 6, and goes back to them in steps 3, 5 and 8."""

    def __init__(self, keep, take, is_object):
        torch.manual_seed(0)
        self.model, holder = torch.nn.Linear(2, 2), Holder()
        self.optimizer = torch.optim.Adam(self.model.parameters(), 0.1)
        self.best, self.keep, self.take = holder.best, keep, take
        self.trained = {"model": self.model, "optimizer": self.optimizer}
        self.state = State(self.trained | {"best": holder if is_object else holder.best})

    def train(self, steps):
        for step in steps:
            self.model(torch.ones(2)).square().sum().backward()
            self.optimizer.step()
            self.optimizer.zero_grad()
            for name, each in self.trained.items():
                if step in (1, 6):
                    self.best[name] = self.keep(each.state_dict())
                elif step in (3, 5, 8):
                    each.load_state_dict(self.take(self.best[name]))

    def saved(self):
        header, tensors = self.state.tensors()
        return header, [bytes(each.buffer) for each in tensors]


@pytest.mark.parametrize("is_object", [False, True])
@pytest.mark.parametrize(("keep", "take"), [(deepcopy, dict), (dict, dict), (deepcopy, deepcopy)])
def test_a_worker_that_took_a_copy_goes_back_to_its_best_as_the_others_do(keep, take, is_object):
    for step in range(9):
        for own_steps in range(step + 1):
            unbroken, late = (Worker(keep, take, is_object) for _ in range(2))
            unbroken.train(range(step))
            late.train(range(own_steps))
            copy(unbroken.state, late.state)
            for later in range(step, 10):
                unbroken.train([later])
                late.train([later])
                assert late.saved() == unbroken.saved(), (own_steps, step, later)


def views_of(holder):
    return tree_map_only(torch.Tensor, torch.detach, holder.best)


@pytest.mark.parametrize(
    "method",
    [
        ("load_state_dict", lambda self, state: self.best.update(deepcopy(state))),
        pytest.param(
            ("state_dict", views_of),
            marks=is_open("a-load-unties-the-best-state-from-its-optimizer"),
        ),
    ],
    ids=["copies", "views"],
)
def test_an_object_that_makes_new_tensors_is_still_tied(monkeypatch, method):
    monkeypatch.setattr(Holder, *method)
    unbroken, late = (Worker(deepcopy, dict, is_object=True) for _ in range(2))
    unbroken.train(range(4))
    copy(unbroken.state, late.state)
    for each in unbroken, late:
        each.train(range(4, 8))
    assert late.model.weight.equal(unbroken.model.weight)


def test_a_declared_average_is_still_the_scripts_after_a_load_while_it_was_swapped_in():
    models, averages = [torch.nn.Linear(2, 2) for _ in range(2)], [torch.ones(2), torch.zeros(2)]
    held = [[each] for each in averages]
    states = [State({"model": models[at], "average": held[at]}) for at in range(2)]
    models[0].bias.data = averages[0]
    copy(*states)
    averages[1].add_(1)
    assert held[1][0].tolist() == models[1].bias.tolist() == [2, 2]


def test_a_tied_object_is_not_handed_its_own_set_to_load():
    class Seen(Holder):
        def load_state_dict(self, state):
            self.best.get("steps", set()).clear()
            super().load_state_dict(state)

    theirs, ours = ({"model": torch.nn.Linear(2, 2), "seen": Seen()} for _ in range(2))
    states = State(theirs), State(ours)
    theirs["seen"].best.update(steps={3}, model=theirs["model"].state_dict())
    copy(*states)
    assert ours["seen"].best["steps"] == {3}


def test_two_uncopied_states_with_buffers_are_described_alike_after_a_copy():
    objects = [{"model": torch.nn.BatchNorm1d(2), "kept": []} for _ in range(2)]
    theirs, ours = map(State, objects)
    objects[0]["kept"] += [objects[0]["model"].state_dict() for _ in range(2)]
    copy(theirs, ours)
    assert ours.tensors()[0] == theirs.tensors()[0]


def test_a_second_uncopied_state_of_an_optimizer_is_described_alike_after_a_copy():
    unbroken, late = (Worker(dict, dict, is_object=False) for _ in range(2))
    unbroken.train(range(2))
    copy(unbroken.state, late.state)
    for each in unbroken, late:
        each.best["last"] = each.optimizer.state_dict()
    assert late.saved() == unbroken.saved()


@is_open("a-copy-into-a-swapped-in-average")
def test_a_copy_parts_an_average_that_is_no_longer_swapped_in():
    theirs, ours = ({"model": torch.nn.Linear(2, 2), "average": [torch.ones(2)]} for _ in range(2))
    states = State(theirs), State(ours)
    ours["model"].bias.data = ours["average"][0]
    copy(*states)
    assert ours["model"].bias.equal(theirs["model"].bias)


@is_open("a-kept-parameter-comes-back-as-a-tensor")
def test_a_parameter_that_a_list_has_gained_is_described_alike_after_a_copy():
    objects = [{"model": torch.nn.Linear(2, 2), "kept": []} for _ in range(2)]
    theirs, ours = map(State, objects)
    objects[0]["kept"].append(objects[0]["model"].weight)
    copy(theirs, ours)
    for each in objects:
        each["kept"].append(each["model"].weight)
    assert ours.tensors()[0] == theirs.tensors()[0]
