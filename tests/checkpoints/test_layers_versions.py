"""A model's state leaves a checkpoint with the versions that its layers need to load it."""

import json
from types import SimpleNamespace

import torch
from ringsum.checkpoints import Checkpoints, Folder
from ringsum.job.state import State, encoded, load_checkpoint
from ringsum.tools.export import Part
from ringsum.torch.packing import Unpacking
from torch import nn


def test_an_export_and_a_loaded_checkpoint_keep_the_layers_versions(
    launch, location, tmp_path, monkeypatch
):
    state = State({"model": (model := nn.Sequential(nn.Linear(1, 1), nn.BatchNorm1d(1)))})
    monkeypatch.setattr("simulated_run.Checkpoints", lambda folder, _: Checkpoints(folder, state))
    launch(1).start().save(1).close()
    Part(folder := Folder(location), folder.find(), "model").write_state_dict(tmp_path / "out.pt")
    for found in torch.load(tmp_path / "out.pt"), load_checkpoint(location)["model"]:
        assert found._metadata == model.state_dict()._metadata


def test_a_state_dict_that_has_passed_through_a_load_is_described_as_before():
    """Or a joiner would differ from the rest, once a task moves one from an object to a dict."""
    best = nn.BatchNorm1d(1).state_dict()
    code, _ = encoded("stopper", SimpleNamespace(state_dict=lambda: {"best": best}))
    loaded = Unpacking(json.dumps(code).encode()).state()
    assert encoded("kept", loaded)[0] == encoded("kept", {"best": best})[0]


def test_a_copy_of_a_state_dict_keeps_the_layers_versions():
    code, _ = encoded("kept", {"best": nn.BatchNorm1d(1).state_dict()})
    assert hasattr(Unpacking(json.dumps(code).encode()).state()["best"], "_metadata")
