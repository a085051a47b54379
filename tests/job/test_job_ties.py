"""State that comes to share memory with a model or an optimizer is refused, before any fault."""

from copy import deepcopy

import numpy as np
import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script
from ringsum.job.state import State
from ringsum.torch import ByValue, InPlace, JobError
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
        return saved(self.state)


def saved(state):
    header, tensors = state.tensors()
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


@pytest.mark.parametrize("second", ["a", "b"])
@pytest.mark.parametrize(
    ("zeros", "view"),
    [
        (torch.zeros, lambda x: x[:1]),
        (torch.zeros, lambda x: x[:, 1]),
        (np.zeros, lambda x: x[1:]),
        (np.zeros, lambda x: x[::-1, 0]),
        (np.zeros, torch.from_numpy),
    ],
)
def test_containers_may_gain_a_view_of_one_memory_until_it_is_written_to(zeros, view, second):
    state = State(objects := {"model": torch.nn.Linear(2, 2), "a": [], "b": []})
    objects["a"].append(shared := zeros((2, 2)))
    objects[second].append(view(shared))
    state.tensors(), state.tensors()
    shared += 1
    with pytest.raises(JobError, match="share memory that has been written to"):
        state.tensors()


PARTS = {
    "list": lambda: [0.0],
    "dict": lambda: {0: 0.0},
    "nested": lambda: [0.0, {"inner": [1]}],
    "array": lambda: np.zeros(1),
    "tensor": lambda: torch.zeros(1),
}
SHARINGS = {
    "new in one": lambda a, b, new: a.update(x=new, y=new),
    "new in two": lambda a, b, new: (a.update(x=new), b.append(new)),
    "in a tuple": lambda a, b, new: (a.update(x=new), b.append((1, new))),
    "declared in the first": lambda a, b, new: b.append(a["x"]),
    "declared in the second": lambda a, b, new: a.update(x=b[0]),
    "a whole container": lambda a, b, new: a.update(x=b[0], whole=b),
}


@pytest.mark.parametrize("make", PARTS.values(), ids=PARTS)
@pytest.mark.parametrize("share", SHARINGS.values(), ids=SHARINGS)
@pytest.mark.parametrize("has_shared", [False, True], ids=["restarted", "late"])
def test_a_load_keeps_a_part_that_containers_have_under_two_keys(make, share, has_shared):
    def start(has_shared):
        torch.manual_seed(0)
        named = [make(), make()]
        objects = {"model": torch.nn.Linear(2, 2), "a": {"x": named[0]}, "b": [named[1]]}
        state = State(objects)
        if has_shared:
            share(objects["a"], objects["b"], make())
        return state, objects["a"], named

    unbroken, loaded = start(True), start(has_shared)
    copy(unbroken[0], loaded[0])
    for _, a, _ in unbroken, loaded:
        a["x"][0] += 1
    assert saved(loaded[0]) == saved(unbroken[0])
    assert repr(loaded[2]) == repr(unbroken[2])


@pytest.mark.parametrize("make", [PARTS["list"], PARTS["dict"], PARTS["array"]])
@pytest.mark.parametrize("other", ["holder", "plain"])
def test_an_object_may_gain_a_part_that_another_key_has_until_it_is_written_to(make, other):
    holder, plain, shared = Holder(), {}, make()
    state = State({"model": torch.nn.Linear(2, 2), "holder": holder, "plain": plain})
    holder.best["x"] = (holder.best if other == "holder" else plain)["y"] = shared
    if other == "plain" or not isinstance(shared, np.ndarray):
        state.tensors(), state.tensors()
    shared[0] += 1
    with pytest.raises(JobError, match="a load would part them"):
        state.tensors()


def test_a_list_that_an_object_shares_from_the_start_must_outlast_its_load():
    class Filling(Holder):
        def load_state_dict(self, state):
            self.best["x"][:] = state["x"]

    def start(holder, declare=lambda each: each):
        holder.best["x"] = shared = [0]
        return State({"model": torch.nn.Linear(2, 2), "holder": declare(holder), "plain": shared})

    with pytest.raises(JobError, match="holder/x and plain are one object, and a load parts"):
        start(Holder())
    start(Holder(), ByValue)
    state = start(filling := Filling())
    for _ in range(2):
        filling.best["x"].append(1)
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
