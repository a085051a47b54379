"""An export holds all of the part that it names."""

import json
import subprocess
import sys

import pytest
import torch
from ringsum.tools.cli import app
from safetensors import safe_open
from typer.testing import CliRunner

SCRIPT = """
import collections, numpy, torch
from ringsum.torch import Batches, Job

class Model(torch.nn.Linear):
    def get_extra_state(self):
        return {"vocabulary": collections.deque("ab"), "scale": torch.ones(2), numpy.int64(1): 2}
    def set_extra_state(self, state):
        pass

model = Model(1, 1)
norm = {"count": 7, "sums": {"mean": numpy.ones(2), "most": numpy.float32(3)}}
job = Job(model, torch.optim.SGD(model.parameters(), 0.1), checkpoints="exp",
          state={"norm": norm, "normal": torch.ones(3)})
job.run(lambda x: model(x).square().mean(), Batches(torch.ones(8, 1), 4), steps=1)
"""


@pytest.fixture(scope="module")
def export(tmp_path_factory):
    folder = tmp_path_factory.mktemp("exports")
    subprocess.run([sys.executable, "-c", SCRIPT], cwd=folder, check=True)

    def export(name, part):
        words = ["export", str(folder / "exp"), str(folder / name), "--part", part]
        CliRunner().invoke(app, words, catch_exceptions=False)
        return folder / name

    return export


def test_a_pt_file_has_the_values_that_are_no_tensors(export):
    extra = torch.load(export("model.pt", "model"))["_extra_state"]
    assert (extra["vocabulary"], extra["scale"].tolist()) == (["a", "b"], [1, 1])
    assert torch.load(export("norm.pt", "norm"))["count"] == 7
    sums = torch.load(export("sums.pt", "norm/sums"))
    assert (sums["mean"].tolist(), sums["most"]) == ([1, 1], 3)
    assert torch.load(export("all.pt", ""))["norm"]["count"] == 7


def test_a_safetensors_file_has_them_in_its_metadata(export):
    with safe_open(export("norm.safetensors", "norm"), "pt") as file:
        assert file.keys() == ["sums/mean"]
        assert json.loads(file.metadata()["values"]) == {"count": 7, "sums/most": 3}


def test_a_part_may_be_one_tensor(export):
    assert torch.load(export("normal.pt", "normal")).tolist() == [1, 1, 1]
