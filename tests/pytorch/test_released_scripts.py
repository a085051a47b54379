"""The scripts and checkpoints of the release before lockstep keep working."""

import json
import subprocess
import sys

import pytest
import ringsum
import torch
from launching import HERE, run
from released_checkpoints import (
    EPOCHS,
    EXPERTS,
    FILE,
    KINDS,
    LAST_OLD_CODEC,
    SAMPLES,
    Model,
    experts,
    train,
)

SAVED = torch.load(FILE, weights_only=True)
LATER = torch.load(LAST_OLD_CODEC, weights_only=True)
GUIDES = sorted(path.name for path in (HERE / "released").glob("guide-*.txt"))


@pytest.mark.parametrize("name", GUIDES)
@pytest.mark.usefixtures("stock_python")
def test_an_example_of_the_released_guides_runs_unchanged(name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run(2, f"released/{name}")
    if (checkpoint := tmp_path / "checkpoint.pt").exists():
        run(3, f"released/{name}")
        assert torch.load(checkpoint)["ringsum"]["step"] == 40


@pytest.mark.parametrize(
    ("name", "workers"),
    [(name, 3) for name in SAVED["cases"]]
    + [(name, 2) for name in SAVED["cases"] if name not in ("own inside", "stream inside")],
)
def test_a_released_checkpoint_resumes_with_the_samples_that_were_left(job, name, workers):
    case, kind = SAVED["cases"][name], name.split()[0]
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "exit_on_loss": False}
    saved = case["checkpoint"]
    if "without" in name:  # The upgrade step of a job whose faults have added steps.
        saved = saved | {"data": {"may_overrun": True} | saved["data"]}
    (steps, ends), *_ = job.each(
        range(workers), lambda rank: train(kind, rank, workers, saved, **place)
    )
    seen = case["seen"] + [sample for _, samples, _ in steps for sample in samples]
    assert sorted(seen) == sorted([*range(SAMPLES)] * EPOCHS)
    assert (steps[0][2]["ringsum"]["step"], ends) == (case["step"] + 1, [0, 1])
    if workers == 3 and "without" not in name and case["checkpoint"]["ringsum"]["exact"]:
        start, ours = (
            each["model"]["module.weight"] for each in (case["checkpoint"], steps[-1][2])
        )
        # That release's last flush delivered into the weights what is now owed.
        if not isinstance(codec := steps[-1][2]["ringsum"]["codec"], str):
            ours = ours - 0.01 * sum(codec[1].values()) / workers
        assert (ours - case["final"]).norm() < 0.1 * (case["final"] - start).norm()


@pytest.mark.parametrize("state", [SAVED["hook"], LATER["hook"]], ids=["first", "later"])
def test_a_released_hooks_state_loads_and_another_models_does_not(wrap, state):
    model = wrap(Model(), exact=["counts"], bits=4)
    model.ringsum_state.load_state_dict(state)
    assert next(model.steps(9)) == 3
    other = wrap(torch.nn.Linear(512, 512), bits=4, job="other")
    with pytest.raises(ringsum.Error):
        other.ringsum_state.load_state_dict(state)


@pytest.mark.parametrize("has_stacks", [False, True])
def test_a_released_state_of_stacked_experts_loads(wrap, has_stacks):
    released = LATER["experts"] if has_stacks else torch.load(EXPERTS, weights_only=True)
    model = wrap(experts())
    model.ringsum_state.load_state_dict(released)
    assert next(model.steps(9)) == 3
    model.module[0].sum().backward()
    assert model.module[0].grad.mean().item() == pytest.approx(1, abs=0.3)


WATCHING = """
import signal, sys, torch, torch._dynamo, torch.distributed.checkpoint, torch.utils.data
from types import FunctionType

def functions():
    modules = [each for name, each in [*sys.modules.items()] if name.startswith("torch")]
    classes = [x for each in modules for x in [*vars(each).values()] if type(x) is type]
    tables = [*map(vars, modules + classes), {n: signal.getsignal(n) for n in range(1, 32)}]
    values = (getattr(x, "func", x) if type(x).__name__ == "partial" else x
              for table in tables for x in [*table.values()])
    return [x.__code__.co_filename for x in values if type(x) is FunctionType]

import ringsum.torch
optimizer = torch.optim.SGD((module := torch.nn.Linear(8, 8)).parameters())
model = ringsum.torch.DataParallel(
    module, optimizer, coordinator=sys.argv[1], state_dir=sys.argv[2], name="w0", workers=1
)
for batch in ringsum.torch.Loader(model, torch.utils.data.DataLoader(torch.ones(2, 8))):
    model(batch).sum().backward()
    optimizer.step()
found = functions()
assert len(found) > 10_000
assert not (ours := [name for name in found if name.startswith(ringsum.__path__[0])]), ours
"""


@pytest.mark.usefixtures("stock_python")
def test_neither_importing_nor_training_replaces_a_function_of_pytorch(job):
    subprocess.run([sys.executable, "-c", WATCHING, job.coordinator.url, job.state_dir], check=True)


@pytest.mark.parametrize("version", ["0.2.0", "366eaa30"])
@pytest.mark.parametrize("kind", KINDS)
def test_a_later_releases_loader_state_resumes_with_the_samples_that_were_left(job, kind, version):
    saved = json.loads((HERE / "released" / f"loaders-{version}.json").read_text())
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "exit_on_loss": False}

    def resume(where):
        case = saved[f"{kind} {where}"]
        (steps, ends), *_ = job.each(
            range(3), lambda rank: train(kind, rank, 3, {"data": case["state"]}, job=where, **place)
        )
        return sorted(case["seen"] + [each for _, samples, _ in steps for each in samples]), ends

    assert resume("inside") == resume("end") == (sorted([*range(SAMPLES)] * EPOCHS), [0, 1])
