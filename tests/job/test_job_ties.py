"""State that comes to share memory with a model or an optimizer is refused, before any fault."""

from copy import deepcopy

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script
from ringsum.job.state import State
from ringsum.torch import InPlace, JobError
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
def test_a_worker_that_took_a_copy_goes_back_to_its_best_as_the_others_do(is_object):
    for step in range(9):
        for own_steps in range(step + 1):
            unbroken, late = (Worker(deepcopy, deepcopy, is_object) for _ in range(2))
            unbroken.train(range(step))
            late.train(range(own_steps))
            copy(unbroken.state, late.state)
            for later in range(step, 10):
                unbroken.train([later])
                late.train([later])
                assert late.saved() == unbroken.saved(), (own_steps, step, later)


@pytest.mark.parametrize("is_object", [False, True])
@pytest.mark.parametrize(("keep", "step"), [(dict, 1), (deepcopy, 3)], ids=["kept", "loaded"])
def test_a_best_state_that_is_not_copied_is_refused_in_that_step(keep, step, is_object):
    (worker := Worker(keep, dict, is_object)).train(range(step))
    worker.saved()
    worker.train([step])
    with pytest.raises(JobError, match=r"best/.* now shares memory with .*deepcopy"):
        worker.saved()


def test_an_object_that_gives_new_views_of_its_optimizers_tensors_is_refused(monkeypatch):
    views = lambda holder: tree_map_only(torch.Tensor, torch.detach, holder.best)  # noqa: E731
    monkeypatch.setattr(Holder, "state_dict", views)
    (worker := Worker(deepcopy, dict, is_object=True)).train(range(4))
    with pytest.raises(JobError, match="shares memory with optimizer"):
        worker.saved()


@pytest.mark.parametrize("swapper", [0, 1], ids=["the donor", "the taker"])
def test_an_average_that_is_left_swapped_in_is_refused(swapper):
    objects = [{"model": torch.nn.Linear(2, 2), "average": [torch.ones(2)]} for _ in range(2)]
    states = [*map(State, objects)]
    objects[swapper]["model"].bias.data = objects[swapper]["average"][0]
    with pytest.raises(JobError, match="average/0 now shares memory with model"):
        copy(*states)


@pytest.mark.parametrize("part", [lambda model: model.weight, torch.nn.Module.state_dict])
def test_a_list_that_gains_the_models_own_tensors_is_refused(part):
    state = State(objects := {"model": torch.nn.Linear(2, 2), "kept": []})
    objects["kept"].append(part(objects["model"]))
    with pytest.raises(JobError, match=r"kept/0.* now shares memory with model"):
        state.tensors()


@pytest.mark.parametrize(("second", "view"), [("b", lambda x: x), ("a", lambda x: x[:1])])
def test_containers_may_gain_one_memory_twice_until_it_is_written_to(second, view):
    state = State(objects := {"model": torch.nn.Linear(2, 2), "a": [], "b": []})
    objects["a"].append(shared := torch.zeros(2))
    objects[second].append(view(shared))
    state.tensors(), state.tensors()
    shared.add_(1)
    with pytest.raises(JobError, match="share memory that has been written to"):
        state.tensors()


def test_what_the_script_shares_from_its_start_is_loaded_and_must_stay_shared():
    def objects():
        model = torch.nn.Sequential(torch.nn.Linear(2, 2))
        return {"model": model, "layer": model[0], "named": [model[0].bias]}

    theirs, ours = objects(), objects()
    copy(State(theirs), state := State(ours))
    assert ours["named"][0] is ours["layer"].bias and ours["named"][0].equal(theirs["named"][0])
    ours["named"][0] = torch.zeros(2)
    with pytest.raises(JobError, match="named/0 no longer shares"):
        state.tensors()


def test_an_object_that_passes_on_its_optimizers_state_loads_in_place():
    class Around(Worker):
        def __init__(self):
            super().__init__(deepcopy, deepcopy, is_object=False)
            self.state_dict = self.optimizer.state_dict
            self.load_state_dict = self.optimizer.load_state_dict
            self.state = State(self.trained | {"best": self.best, "around": InPlace(self)})

    unbroken, late = Around(), Around()
    unbroken.train(range(4))
    copy(unbroken.state, late.state)
    unbroken.train(range(4, 9)), late.train(range(4, 9))
    assert late.saved() == unbroken.saved()


def test_a_job_refuses_the_sharing_after_the_task_that_made_it(launch):
    class Keeping(Script):
        def make_state(self):
            return super().make_state() | {"best": {}}

        def add_tasks(self):
            self.job.every(lambda: self.state["best"].update(self.model.state_dict()), steps=3)

    crew = launch(Keeping, 2).ends(70, 70)
    assert "now shares memory with model" in crew.output()
    assert {event["step"] for event in crew.events("update")} == {0, 1, 2}
