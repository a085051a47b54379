"""A load gives back what was saved. What no checkpoint could hold is refused when it appears."""

import copy as copying
import tracemalloc

import numpy as np
import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, variant
from open_bugs import is_open
from ringsum.checkpoints import Folder, Refused
from ringsum.checkpoints.pool import Pool
from ringsum.checkpoints.snapshot import Snapshot
from ringsum.core.errors import BROKEN
from ringsum.job import load_checkpoint
from ringsum.job.manifest import Manifest
from ringsum.job.state import State
from ringsum.tools.export import Part
from ringsum.torch import Batches, ByValue, InPlace, JobError, Unsupported
from safetensors.torch import load_file
from torch import nn


def state_with(model=None, optimizer=None, **parts):
    model = nn.Linear(2, 2) if model is None else model
    optimizer = optimizer or torch.optim.SGD(model.parameters())
    return State({"model": model, "optimizer": optimizer, **parts})


def copy(theirs, ours):
    header, tensors = theirs.tensors()
    for room, tensor in zip(ours.prepare(header), tensors, strict=True):
        room[:] = tensor.buffer
    ours.loaded()
    assert ours.tensors()[0] == header


def copied(value):
    """It enters a declared dict while the job runs."""
    theirs, ours = {}, {}
    states = state_with(part=theirs), state_with(part=ours)
    theirs["value"] = value
    copy(*states)
    return ours["value"]


@pytest.mark.parametrize(
    "value", [np.datetime64("2020-01-01T00:00:00.000000001"), np.timedelta64(5, "ns")]
)
def test_a_numpy_time_comes_back_with_its_unit(value):
    assert repr(copied(value)) == repr(value)


@pytest.mark.parametrize("order", [(1, 0, 2), (2, 1, 0), (1, 2, 0)])
def test_a_new_tensor_or_array_comes_back_with_its_strides(order):
    tensor = torch.randn(2, 3, 4).permute(order)
    ours, array = copied(tensor), copied(tensor.numpy())
    assert ours.equal(tensor) and ours.stride() == tensor.stride()
    assert (array == tensor.numpy()).all() and array.strides == tensor.numpy().strides


class Whitening:
    def __init__(self, basis, loaded):
        self.basis, self.loaded = basis, loaded

    def state_dict(self):
        return {"basis": self.basis}

    def load_state_dict(self, state):
        self.basis = self.loaded(state["basis"])


def whitening_after_a_copy(loaded):
    theirs, ours = Whitening(torch.randn(3, 3).T, loaded), Whitening(torch.eye(3), loaded)
    copy(state_with(part=ByValue(theirs)), state_with(part=ByValue(ours)))
    return theirs.basis, ours.basis


def test_an_object_whose_load_changes_strides_has_the_jobs_header():
    assert torch.equal(*whitening_after_a_copy(torch.Tensor.contiguous))


@is_open("a-load-changes-a-tensors-strides")
def test_an_object_with_its_own_load_is_handed_its_strides():
    theirs, ours = whitening_after_a_copy(lambda basis: basis)
    assert ours.stride() == theirs.stride()


def test_a_block_sparse_tensor_comes_back_with_its_values():
    assert copied(torch.eye(4).to_sparse_bsr((2, 2))).to_dense().equal(torch.eye(4))


def test_a_new_tensor_comes_back_needing_its_gradient():
    assert copied(torch.ones(2, requires_grad=True)).requires_grad


@pytest.mark.parametrize("layout", [torch.sparse_coo, torch.sparse_csr, torch.sparse_csc])
def test_a_sparse_tensor_comes_back_with_its_stored_zeros(layout):
    stored = torch.sparse_coo_tensor([[0, 1, 2], [1, 0, 2]], [0.0, 3.0, 0.0], (3, 4)).coalesce()
    ours = copied(stored.to_sparse(layout=layout))
    assert ours.layout == layout and ours.to_sparse().coalesce().indices().equal(stored.indices())
    assert ours.values().sum() == 3


def test_an_optimizers_statistics_come_back_as_they_were_wherever_they_lie():
    def made():
        model = nn.Linear(3, 3, bias=False).bfloat16()
        return model, torch.optim.SGD(model.parameters())

    (model, optimizer), (other, ours) = made(), made()
    states = state_with(model, optimizer), state_with(other, ours)
    basis = torch.linalg.eigh(torch.randn(3, 3)).eigenvectors
    saved = {"sides": [torch.randn(3), {"counts": (torch.arange(300),)}], "basis": basis}
    optimizer.state[model.weight].update(saved, kind="eigen")
    copy(*states)
    loaded = dict(ours.state[other.weight])
    assert loaded.pop("kind") == "eigen"
    torch.testing.assert_close(loaded, saved, rtol=0, atol=0, check_stride=True)


def test_moments_follow_their_parameter_into_another_memory_format():
    def made(form):
        model = nn.Conv2d(2, 2, 2, bias=False).to(memory_format=form)
        return model, torch.optim.AdamW(model.parameters())

    (model, optimizer), (other, ours) = made(torch.channels_last), made(torch.contiguous_format)
    model.weight.grad = torch.randn_like(model.weight)
    optimizer.step()
    copy(state_with(model, optimizer), state_with(other, ours))
    assert ours.state[other.weight]["exp_avg"].is_contiguous()


@pytest.mark.parametrize(
    "first, later",
    [
        (None, torch.full((4,), 0.5)),
        (torch.zeros(4, dtype=torch.int64), torch.full((4,), 0.5)),
        (torch.zeros(0), torch.ones(3)),
        (torch.ones(4), None),
    ],
    ids=["was none", "was whole numbers", "was empty", "has gone"],
)
def test_a_buffer_that_a_task_has_made_anew_comes_back(first, later):
    def made():
        model = nn.Sequential(nn.Linear(2, 2))
        model[0].register_buffer("mean", copying.deepcopy(first))
        return model, state_with(model)

    (model, theirs), (other, ours), (_, unchanged) = made(), made(), made()
    model[0].mean = later
    model.register_buffer("new", torch.arange(3))
    copy(theirs, ours)
    torch.testing.assert_close(other.state_dict(), model.state_dict(), rtol=0, atol=0)
    copy(unchanged, ours)
    torch.testing.assert_close(other[0].mean, first)
    assert "new" not in other.state_dict()


def test_buffers_that_a_task_has_added_come_back_in_their_order():
    model, other = nn.Linear(2, 2), nn.Linear(2, 2)
    states = state_with(model), state_with(other)
    for name in "mean", "istd":
        model.register_buffer(name, torch.rand(2))
    copy(*states)
    assert [*other.state_dict()] == [*model.state_dict()]


def test_an_evaluation_may_resume_with_smaller_batches_by_duration():
    def manifest(most):
        scored = Batches.by_duration(torch.arange(50.0), np.linspace(1, 10, 50), most)
        return Manifest(Batches(torch.zeros(4), 2), [], {"valid": scored})

    (ours := manifest(20)).load_state_dict(manifest(40).state_dict())
    assert not ours.resume()


class Prior:
    """It gives a copy, as `.cpu()` does on a GPU."""

    def __init__(self):
        self.weights, self.parts = torch.ones(4), [torch.zeros(2)]
        self.criterion = nn.CrossEntropyLoss(self.weights)

    def state_dict(self):
        return {"w": self.weights.clone(), "part": self.parts[0].clone()}

    def load_state_dict(self, state):
        self.weights, self.parts = state["w"], [state["part"]]


def test_in_place_fills_the_tensors_of_an_object_that_gives_copies():
    theirs, ours = Prior(), Prior()
    states, part = [state_with(part=InPlace(each)) for each in (theirs, ours)], ours.parts[0]
    theirs.weights += 1
    theirs.parts[0] += 3
    copy(*states)
    assert ours.criterion.weight is ours.weights and ours.weights.tolist() == [2] * 4
    assert ours.parts[0] is part and part.tolist() == [3, 3]
    ours.weights = ours.weights + 1
    with pytest.raises(JobError, match="part/weights was replaced"):
        states[1].tensors()


def test_an_object_that_gives_copies_and_replaces_its_tensors_must_say_what_it_means():
    with pytest.raises(Unsupported, match="replaces the tensor part/weights"):
        state_with(part=Prior())


def test_a_save_copies_only_its_shares_of_a_large_plain_tensor():
    def taken(shares):
        return Snapshot(state, 8, shares, None, Pool(), wait=False)

    state = state_with(best=(best := torch.ones(20 << 20)))
    digest = taken({0}).digest.result()
    tracemalloc.start()
    snapshot = taken({1})
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    best += 1
    assert snapshot.digest.result() == digest and peak < best.nbytes / 4


class Late(Script):
    steps, kind = 6, torch.complex128

    def make_state(self):
        self.model.register_buffer("mean", None)
        return super().make_state() | {"best": {}}

    def add_tasks(self):
        def calibrate():
            self.model.mean = torch.full((8,), 0.5)
            self.state["best"]["response"] = torch.arange(32, dtype=torch.uint8).view(self.kind)

        self.job.every(calibrate, steps=2)

    def update(self):
        self.optimizer.step()


@pytest.mark.parametrize("kind", [torch.complex128, torch.float8_e4m3fnuz])
def test_a_job_saves_and_resumes_what_a_task_has_added(launch, tmp_path, kind):
    launch(variant(Late, kind=kind), 2).ends()
    result = launch(variant(Late, kind=kind, steps=7), 2).ends().result()
    assert result["model"]["mean"].tolist() == [0.5] * 8
    for each in result["best"]["response"], load_checkpoint(tmp_path / "exp")["best"]["response"]:
        assert each.dtype == kind and each.view(torch.uint8).tolist() == [*range(32)]
    folder = Folder(tmp_path / "exp")
    assert all(map(load_file, (tmp_path / "exp" / folder.find(None).name).glob("index*")))
    with pytest.raises(Refused, match=r"Export to \.pt"):
        Part(folder, folder.find(None), "best").write_safetensors(tmp_path / "best.safetensors")


def test_a_type_that_no_checkpoint_holds_is_refused_in_the_step_after_it_appears(launch):
    crew = launch(variant(Late, kind=torch.bits8), 1).ends(BROKEN)
    assert "best/response is torch.bits8" in crew.output() and len(crew.events("update")) == 2


class Merging(nn.Linear):
    """As loralib's layers, it adds its adapter to its frozen weight for an evaluation."""

    def __init__(self):
        super().__init__(8, 4)
        self.weight.requires_grad_(False)
        self.adapter = nn.Parameter(torch.randn(4, 8))

    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += -self.adapter.data if mode else self.adapter.data
        return super().train(mode)

    def forward(self, x):
        return super().forward(x) + self.training * x @ self.adapter.T


def test_an_evaluation_leaves_the_bits_of_a_layer_that_merges_its_adapter(launch):
    class Merged(Script):
        steps, make_model, make_state = 6, staticmethod(Merging), dict

        def add_tasks(self):
            score = lambda items: {"sum": self.model(self.x[items]).sum()}  # noqa: E731
            self.job.evaluate("valid", score, self.data(), steps=2)

        def update(self):
            self.optimizer.step()

    assert launch(Merged, 2).ends().result()["model"]["weight"].equal(Merged().model.weight)


def test_an_export_of_an_inner_module_has_its_layers_versions(launch, tmp_path):
    launch(variant(Script, steps=1), 1).ends()
    folder = Folder(tmp_path / "exp")
    Part(folder, folder.find(None), "ema/module").write_state_dict(tmp_path / "ema.pt")
    assert torch.load(tmp_path / "ema.pt")._metadata["1"] == {"version": nn.BatchNorm1d._version}


@is_open("an-export-of-a-copied-state-repeats-tied-weights")
def test_an_export_of_a_copied_state_dict_has_a_tied_weight_once(launch, tmp_path):
    class Tied(Script):
        steps = 1

        def make_state(self):
            pair = nn.Sequential(nn.Linear(2, 2, bias=False), nn.Linear(2, 2, bias=False))
            pair[1].weight = pair[0].weight
            return super().make_state() | {"best": copying.deepcopy(pair.state_dict())}

    launch(Tied, 1).ends()
    folder = Folder(tmp_path / "exp")
    Part(folder, folder.find(None), "best").write_safetensors(tmp_path / "best.safetensors")
    assert len(load_file(tmp_path / "best.safetensors")) == 1
