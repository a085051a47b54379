"""`ringsum fork` starts a new job from a checkpoint, and leaves the old one as it was."""

import shutil

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, history, variant
from ringsum.checkpoints import Folder
from ringsum.checkpoints.errors import Damaged
from ringsum.checkpoints.folder import fork
from s3_server import client_of, s3_environment  # noqa: F401
from watching import command


class Repeatable(Script):
    steps, epochs = 30, None
    options = {"bits": 2, "exact_saves": True, "straggler_wait": float("inf")}


def in_folder(location, **attributes):
    options = Repeatable.options | {"checkpoints": str(location)} | attributes.pop("options", {})
    return variant(Repeatable, options=options, **attributes)


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("place", ["disk", "s3"])
def test_a_fork_goes_on_with_the_bits_and_batches_of_its_source(launch, tmp_path, place, request):
    environment = request.getfixturevalue("s3_environment") if place == "s3" else {}
    new = f"s3://tests/{tmp_path.name}" if environment else str(tmp_path / "new")
    crew = launch(Repeatable, 2).ends()
    whole, before = crew.result(), contents(tmp_path / "exp")
    batches = [each["batches"] for each in history(crew)]
    done = command("fork", str(tmp_path / "exp"), new, "--step", "20", **environment)
    assert done.returncode == 0, done.stderr
    again = command("fork", str(tmp_path / "exp"), new, **environment)
    assert again.returncode == 1 and "holds a job already" in again.stderr
    assert contents(tmp_path / "exp") == before

    shutil.rmtree(tmp_path / "exp")
    for path in [*tmp_path.glob("update-*"), tmp_path / "w0.pt"]:
        path.unlink()
    crew = launch(in_folder(new), 2, **environment).ends()
    assert [each["batches"] for each in history(crew)] == batches[20:]
    torch.testing.assert_close(crew.result()["model"], whole["model"], rtol=0, atol=0)
    with client_of(environment):
        assert Folder(new).newest().step == 30


def test_a_finished_jobs_fork_cools_down_at_another_rate(launch, tmp_path):
    launch(Repeatable, 2).ends()
    assert command("fork", str(tmp_path / "exp"), str(tmp_path / "cool")).returncode == 0

    def slower(script):
        return torch.optim.AdamW(script.model.parameters(), 0.001)

    accept = {"accept": ["hyperparameters"]}
    crew = launch(in_folder("cool", steps=35, make_optimizer=slower, options=accept), 3).ends()
    assert crew.result()["step"] == 35 and Folder(tmp_path / "exp").newest().step == 30
    assert crew.result()[0]["param_groups"][0]["lr"] == pytest.approx(0.001 * 0.9**3)


def test_a_fork_of_a_damaged_checkpoint_leaves_no_job_and_can_be_made_again(launch, tmp_path):
    launch(Repeatable, 2).ends()
    source, target = Folder(tmp_path / "exp"), Folder(tmp_path / "new")
    file = max((tmp_path / "exp" / source.newest().name).glob("slice-*"))
    file.rename(aside := tmp_path / "aside")
    with pytest.raises(Damaged):
        fork(source, None, target)
    assert not target.checkpoints()
    aside.rename(file)
    assert fork(source, None, target) == target.newest()
    assert target.tensors(target.newest())[0] == source.tensors(source.newest())[0]


def test_a_running_job_is_forked_and_exported_and_goes_on(launch, tmp_path):
    crew, exp, new = launch(variant(Repeatable, steps=None), 2), tmp_path / "exp", tmp_path / "new"
    crew.wait_for(lambda: Folder(exp).newest())
    assert command("fork", str(exp), str(new), "--step", "10").returncode == 0
    for each in exp, new:
        assert command("export", str(each), f"{each}.pt", "--step", "10").returncode == 0
    torch.testing.assert_close(torch.load(f"{new}.pt"), torch.load(f"{exp}.pt"), rtol=0, atol=0)
    crew.wait_until_it_counts("w0")
    crew.release()
    crew.ends()
