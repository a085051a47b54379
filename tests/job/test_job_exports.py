"""An export holds all of the part that it names."""

import inspect
import json
import subprocess
import sys

import pytest
import torch
from ringsum.tools.cli import app
from safetensors import safe_open
from safetensors.torch import load_file, load_model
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


def tied():
    model = torch.nn.Sequential(torch.nn.Embedding(5, 3), torch.nn.Linear(3, 5))
    model[1].weight = model[0].weight
    model.register_buffer("count", torch.tensor(2**40 + 1))
    model.register_buffer("nothing", torch.zeros(0))
    return model


TIED_SCRIPT = """
model = tied()
ema = torch.optim.swa_utils.AveragedModel(model)
optimizer = torch.optim.SGD(model.parameters(), 0.1)
state = {"ema": ema, "large": {"x": torch.tensor(1e6)}}
job = Job(model, optimizer, checkpoints="exp", state=state)
job.run(lambda x: model(x).square().mean(), Batches(torch.arange(5), 2), steps=3,
        update=lambda: (optimizer.step(), ema.update_parameters(model)))
torch.save({"model": model.state_dict(), "ema/module": ema.module.state_dict()}, "truth.pt")
"""


@pytest.fixture(scope="module")
def tied_job(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tied")
    head = f"import torch\nfrom ringsum.torch import Batches, Job\n{inspect.getsource(tied)}"
    subprocess.run([sys.executable, "-c", head + TIED_SCRIPT], cwd=folder, check=True)
    return folder


@pytest.mark.parametrize("suffix", [".pt", ".safetensors"])
@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float16"])
@pytest.mark.parametrize("part", ["model", "ema/module"])
def test_an_export_loads_into_the_model_with_its_ties_once(tied_job, tmp_path, part, dtype, suffix):
    path, model, kind = tmp_path / f"out{suffix}", tied(), getattr(torch, dtype)
    words = ["export", str(tied_job / "exp"), str(path), "--part", part, "--dtype", dtype]
    said = CliRunner().invoke(app, words, catch_exceptions=False).output
    if suffix == ".pt":
        model.load_state_dict(found := torch.load(path))
        assert found["0.weight"].data_ptr() == found["1.weight"].data_ptr()
    else:
        load_model(model, path)
        assert "1.weight" not in (found := load_file(path)) and "1.weight as 0.weight" in said
    assert (found["0.weight"].dtype, found["count"].dtype) == (kind, torch.int64)
    for name, true in torch.load(tied_job / "truth.pt")[part].items():
        expected = true.to(kind).float() if true.is_floating_point() else true
        assert torch.equal(model.state_dict()[name], expected)


@pytest.mark.parametrize("suffix", [".pt", ".safetensors"])
def test_a_value_that_the_dtype_cannot_hold_is_refused(tied_job, tmp_path, suffix):
    path = tmp_path / f"out{suffix}"
    words = ["export", str(tied_job / "exp"), str(path), "--part", "large", "--dtype", "float16"]
    assert "too large for float16" in str(CliRunner().invoke(app, words).exception)
    assert not path.exists()
