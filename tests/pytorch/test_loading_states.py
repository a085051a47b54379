"""A load means the same in a job's resume or copy, in `start_from`, and in the first copy."""

import json
from collections import defaultdict, namedtuple
from types import SimpleNamespace

import pytest
import torch
from launching import assert_identical
from ringsum.job import start_from
from ringsum.job.state import State
from ringsum.torch import ByValue, InPlace, JobError, Unsupported
from ringsum.torch.replica import Replica
from ringsum.torch.states import bare, state_of
from torch import nn


class Holder:
    def __init__(self, held):
        self.held = held

    def state_dict(self):
        return self.held

    def load_state_dict(self, state):
        self.held = state


def objects(dtype=torch.float32, kind=torch.optim.AdamW, lr=0.1, **more):
    model = nn.Linear(4, 4, dtype=dtype)
    groups = [{"params": [model.weight]}, {"params": [model.bias]}]
    return {"model": model, "optimizer": kind(groups, lr=lr), **more}


def trained(parts):
    parts["model"](torch.ones(4, dtype=parts["model"].bias.dtype)).sum().backward()
    parts["optimizer"].step()
    parts["model"].zero_grad()
    return parts


def copy_state(theirs, ours, edit=lambda header: header):
    header, tensors = theirs.tensors()
    for room, tensor in zip(ours.prepare(edit(header)), tensors, strict=True):
        room[:] = tensor.buffer
    ours.loaded()


@pytest.fixture(params=["job", "start_from", "wrapper"])
def load(request, job, wrap):
    def load(theirs, ours, meanwhile=tuple):
        states = State(theirs), State(ours)
        meanwhile()

        def start(rank):
            model, optimizer, *also = (theirs, ours)[rank].values()
            return wrap(model, optimizer, rank, 2, also=also)

        if request.param == "job":
            copy_state(*states)
        elif request.param == "wrapper":
            job.each(job.each(range(2), start), lambda model: model.close())
        else:
            saved = {name: state_of(each) for name, each in theirs.items()} | {"step": 1}
            names = {"objects": ours, "declared": ours, "optimizers": []}
            start_from.load(SimpleNamespace(start_from=lambda: saved, **names), State(ours))

    return load


def test_an_object_gets_its_state_in_the_order_that_was_saved(load):
    theirs, ours = (Holder({key: torch.randn(2) for key in keys}) for keys in ("qkvo", "vk"))
    load(objects(average=ByValue(theirs)), objects(average=ByValue(ours)))
    assert [*ours.held] == [*"qkvo"]
    assert_identical([theirs.held, ours.held])


def test_a_constant_that_an_objects_state_names_is_not_overwritten(load):
    first, their_first = torch.zeros(2), torch.zeros(2)
    theirs = Holder({"weights": their_first})
    ours = objects(stage=ByValue(Holder({"weights": first})))
    load(objects(stage=ByValue(theirs)), ours, lambda: theirs.held.update(weights=torch.ones(2)))
    assert bare(ours["stage"]).held["weights"].tolist() == [1, 1] and first.tolist() == [0, 0]


def test_a_tensor_that_an_object_shares_stays_shared(load):
    theirs, ours = (Holder({"weights": torch.randn(2)}) for _ in range(2))
    shared = ours.held["weights"]
    load(objects(part=InPlace(theirs)), objects(part=InPlace(ours)))
    assert ours.held["weights"] is shared and shared.equal(theirs.held["weights"])


def test_a_constant_in_a_dict_that_is_by_value_is_not_overwritten(load):
    theirs, ours = {"weights": torch.ones(2)}, {"weights": (constant := torch.zeros(2))}
    load(objects(stage=ByValue(theirs)), objects(stage=ByValue(ours)))
    assert ours["weights"].tolist() == [1, 1] and constant.tolist() == [0, 0]


def test_workers_save_the_same_header_though_an_object_swaps_its_tensors():
    holders = [Holder([torch.zeros(2), torch.ones(2)]) for _ in range(2)]
    theirs, ours = (State(objects(part=ByValue(each))) for each in holders)
    holders[0].held.reverse()
    copy_state(theirs, ours)
    for each in holders:
        each.held.reverse()
    assert ours.tensors()[0] == theirs.tensors()[0]


def test_a_constant_in_a_layers_extra_state_is_not_overwritten(load):
    class Staged(nn.Module):
        get_extra_state, set_extra_state = Holder.state_dict, Holder.load_state_dict

    theirs, ours, their_constant, constant = Staged(), Staged(), torch.zeros(2), torch.zeros(2)
    theirs.held, ours.held = their_constant, constant
    both = objects(stage=ByValue(theirs)), objects(stage=ByValue(ours))
    load(*both, lambda: setattr(theirs, "held", torch.ones(2)))
    assert ours.held.tolist() == [1, 1] and constant.tolist() == [0, 0]


def test_what_a_script_names_of_its_optimizer_stays_the_optimizers(load):
    ours = objects(lr=(rate := torch.tensor(0.5)))
    optimizer = ours["optimizer"]
    groups, head, moments = optimizer.param_groups, optimizer.param_groups[1], optimizer.state
    load(trained(objects(lr=torch.tensor(0.25))), ours)
    assert optimizer.param_groups is groups and groups[1] is head and optimizer.state is moments
    assert head["lr"] is rate and rate == 0.25 and len(moments) == 2


def test_an_optimizer_around_another_goes_on_sharing_its_groups(load):
    class Outer(torch.optim.Optimizer):
        def __init__(self, groups, lr):
            super().__init__(groups, {"lr": lr})
            self.inner = torch.optim.SGD(self.param_groups)
            self.param_groups = self.inner.param_groups

        def load_state_dict(self, state):
            super().load_state_dict(state)
            self.inner.param_groups = self.param_groups

    ours = objects(kind=Outer)
    groups = ours["optimizer"].param_groups
    load(objects(kind=Outer, lr=0.5), ours)
    assert ours["optimizer"].inner.param_groups is ours["optimizer"].param_groups is groups
    assert groups[0]["lr"] == 0.5


@pytest.mark.parametrize(
    "types", [(torch.bfloat16, torch.float32), (torch.float32, torch.bfloat16)]
)
def test_moments_follow_their_parameters_into_another_precision(load, types):
    load(trained(objects(types[0])), ours := objects(types[1]))
    moments = trained(ours)["optimizer"].state[ours["model"].weight]
    assert (moments["exp_avg"].dtype, moments["step"].dtype) == (types[1], torch.float32)
    assert moments["step"] == 2


def test_a_worker_whose_object_keeps_its_own_order_saves_the_same_bytes():
    class Attributes(Holder):
        def load_state_dict(self, state):
            self.held.update(state)

    theirs, ours = (State(objects(part=Attributes(dict.fromkeys(k, 1)))) for k in ("cab", "bc"))
    copy_state(theirs, ours)
    assert ours.tensors()[0] == theirs.tensors()[0]


def as_released(header):
    codes = json.loads(header)
    codes.pop("(is ordered)", None)
    return json.dumps(codes).encode()


def test_a_state_that_was_saved_sorted_comes_back_in_the_objects_order():
    theirs, ours = (Holder({key: torch.randn(2) for key in keys}) for keys in ("koqv", "qkvo"))
    copy_state(*(State(objects(average=InPlace(each))) for each in (theirs, ours)), as_released)
    assert [*ours.held] == [*"qkvo"]
    assert_identical([theirs.held, ours.held])


def test_a_sorted_state_whose_order_is_lost_is_refused_until_that_is_accepted():
    theirs = State(objects(average=Holder({"k": 1, "q": 2})))
    ours = State(objects(average=(empty := Holder({}))))
    with pytest.raises(JobError, match="RINGSUM_ACCEPT=sorted-keys"):
        copy_state(theirs, ours, as_released)
    ours.accepts_sorted_keys = True
    copy_state(theirs, ours, as_released)
    assert empty.held == {"k": 1, "q": 2}


def test_the_first_copy_keeps_the_types_of_tracked_containers(job, wrap):
    Best = namedtuple("Best", "loss step")

    def start(rank):
        held = Holder({"seen": defaultdict(int, a=rank), "best": Best(rank, 0)})
        plain = {"seen": (seen := defaultdict(int, a=rank))}
        model = wrap(nn.Linear(4, 4), None, rank, 2, also=[held, plain])
        model.collectives.barrier()
        assert plain["seen"] is seen
        return seen["a"], held.held["seen"]["new"], held.held["best"].loss

    assert job.each(range(2), start) == [(0, 0, 0)] * 2


@pytest.mark.parametrize("is_persistent", [False, True])
@pytest.mark.parametrize("is_shared", [False, True])
def test_buffers_start_as_rank_0s_only_if_they_are_broadcast(job, wrap, is_shared, is_persistent):
    def start(rank):
        module = nn.Linear(4, 4)
        module.register_buffer("mean", torch.tensor(1.0 + rank), persistent=is_persistent)
        wrap(module, None, rank, 2, broadcast_buffers=is_shared).collectives.barrier()
        return module.mean.item()

    assert job.each(range(2), start) == [1, 1 if is_shared else 2]


def test_the_first_copy_asks_what_an_object_means_only_if_its_tensor_differs():
    def first_copy(theirs, ours):
        replicas = [Replica(nn.Linear(1, 1), [], [], True, True) for _ in range(2)]
        for replica, each in zip(replicas, (theirs, ours), strict=True):
            replica.track(Holder({"weights": each}))
        header, buffers = replicas[0].describe()
        for room, buffer in zip(replicas[1].prepare(header), buffers, strict=True):
            room[:] = buffer
        replicas[1].loaded()

    first_copy(torch.ones(2), torch.ones(2))
    with pytest.raises(Unsupported, match=r"Holder/weights.*InPlace\(Holder\)"):
        first_copy(torch.ones(2), torch.zeros(2))
