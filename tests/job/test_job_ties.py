"""What a script's state shares with its model or optimizer is still shared after a load."""

from copy import deepcopy

import pytest
import torch
from open_bugs import is_open
from ringsum.job.state import State
from test_job_objects import copy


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


@is_open("a-load-unties-the-best-state-from-its-optimizer")
def test_an_object_that_copies_what_it_loads_is_still_tied(monkeypatch):
    monkeypatch.setattr(Holder, "load_state_dict", lambda self, x: self.best.update(deepcopy(x)))
    unbroken, late = (Worker(deepcopy, dict, is_object=True) for _ in range(2))
    unbroken.train(range(4))
    copy(unbroken.state, late.state)
    for each in unbroken, late:
        each.train(range(4, 8))
    assert late.model.weight.equal(unbroken.model.weight)
