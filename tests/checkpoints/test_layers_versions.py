"""A model's state leaves a checkpoint with the versions that its layers need to load it."""

import torch
from ringsum.checkpoints import Checkpoints, Folder
from ringsum.job.state import State, load_checkpoint
from ringsum.tools.export import Part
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
