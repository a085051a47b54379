"""Restarts that meet the script's set-up: its collectives, its files and its process group."""

import sys

import pytest
import torch
from ringsum.lab import Fleet
from ringsum.torch import rotation
from support import until

START = """
import os, pathlib, shutil, sys, time, torch, torch.distributed as dist, ringsum.torch
os.chdir(sys.argv[1])
rank, is_restart = int(os.environ["RANK"]), os.path.exists("died")
def after_step(step): pass
"""
TRAIN = """
net = torch.nn.Linear(4, 4)
optimizer = torch.optim.SGD(net.parameters(), 0.1)
model = ringsum.torch.DataParallel(net, optimizer, min_workers=2)
for step in model.steps(6):
    if step == 3 and rank == 0 and not is_restart:
        pathlib.Path("died").touch()
        os._exit(9)
    model(torch.ones(4)).sum().backward()
    optimizer.step()
    after_step(step)
model.save(net.state_dict(), "final.pt", is_result=True)
if dist.is_initialized():
    dist.destroy_process_group()
"""


def run(program, folder):
    """Rank 0 dies once, and the job cannot end without it."""
    command = [sys.executable, "-c", START + program + TRAIN, str(folder)]
    with Fleet(command, 2, env={"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}) as fleet:
        fleet.start()
        return fleet.wait(restarts=1)


def test_a_worker_restarts_though_the_checkpoint_that_was_broadcast_is_gone(tmp_path):
    program = """
dist.init_process_group("ringsum")
if rank == 0 and not is_restart:
    torch.save(0, "step-9.pt")
dist.broadcast_object_list(box := ["step-9.pt" if rank == 0 else None, "log-1.pt"])
assert torch.load(box[0]) == is_restart and box[1] == "log-1.pt"
def after_step(step):
    if step == 1:
        model.save(1, "step-10.pt", remove=["step-9.pt"])
        model.save(1, "log-2.pt")
"""
    assert run(program, tmp_path) == 0


def test_a_frozen_layer_is_no_second_model(tmp_path):
    program = """
dist.init_process_group("ringsum")
if rank == 0 and not is_restart:
    torch.save(0, "step-9.pt")
dist.broadcast_object_list(box := ["step-9.pt"])
assert torch.load(box[0]) == is_restart
def after_step(step):
    if step == 1:
        model.save(1, "step-10.pt", remove=["step-9.pt"])
"""
    train = TRAIN.replace("net.parameters()", "[net.weight]")
    train = train.replace("optimizer =", "net.bias.requires_grad_(False)\noptimizer =")
    command = [sys.executable, "-c", START + program + train, str(tmp_path)]
    with Fleet(command, 2, env={"OMP_NUM_THREADS": "1"}) as fleet:
        fleet.start()
        assert fleet.wait(restarts=1) == 0


def test_a_restart_that_may_have_loaded_a_later_checkpoint_into_a_teacher_is_refused(tmp_path):
    program = """
dist.init_process_group("ringsum")
if rank == 0 and not is_restart:
    torch.save(torch.nn.Linear(4, 4).state_dict(), "teacher-1.pt")
dist.broadcast_object_list(box := ["teacher-1.pt"])
teacher = torch.nn.Linear(4, 4)
teacher.load_state_dict(torch.load(box[0]))
sys.excepthook = lambda kind, error, _: pathlib.Path(f"error-{rank}").write_text(str(error))
def after_step(step):
    if step == 1:
        model.save(torch.nn.Linear(4, 4).state_dict(), "teacher-2.pt", remove=["teacher-1.pt"])
"""
    command = [sys.executable, "-c", START + program + TRAIN, str(tmp_path)]
    with Fleet(command, 2, env={"OMP_NUM_THREADS": "1"}) as fleet:
        fleet.start()
        first = fleet.workers["w0"]
        until(lambda: not first.running)
        first.start()
        until(lambda: not first.running)
    assert "teacher-2.pt" in (tmp_path / "error-0").read_text()


def test_only_the_latest_of_a_series_of_checkpoints_has_a_successor(tmp_path):
    for name in ("epoch-1.pt", "epoch-2.pt", "shard-1.tar", "teacher.pt"):
        (tmp_path / name).touch()
    latest = [each.name for each in tmp_path.iterdir() if rotation.is_latest_checkpoint(each)]
    assert latest == ["epoch-2.pt"]
    assert rotation.successor(tmp_path / "epoch-1.pt").name == "epoch-1.pt"
    assert rotation.successor(tmp_path / "epoch-3.pt").name == "epoch-3.pt"


def test_a_list_of_data_files_is_not_searched_for_checkpoints(tmp_path, monkeypatch):
    """Another shard would stand for the last, and a large folder would be listed for each."""
    shards, listed = [tmp_path / f"shard-{at}.pt" for at in range(9)], []
    (checkpoint := tmp_path / "out" / "step-5.pt").parent.mkdir()
    for path in [*shards, checkpoint]:
        path.touch()
    latest = rotation._latest
    monkeypatch.setattr(rotation, "_latest", lambda path: listed.append(path) or latest(path))
    assert rotation.latest_checkpoints({"data": shards, "resume": checkpoint}) == [str(checkpoint)]
    assert listed == [checkpoint]


def test_a_checkpoint_that_is_named_by_its_loss_has_a_successor(tmp_path):
    (tmp_path / "loss-0.4.pt").touch()
    assert rotation.successor(tmp_path / "loss-0.5.pt").exists()


def test_a_worker_restarts_though_the_best_checkpoint_in_its_settings_is_gone(tmp_path):
    program = """
import argparse
dist.init_process_group("ringsum")
if rank == 0 and not is_restart:
    torch.save(0, "loss-1.25.pt")
dist.broadcast_object_list(box := [{"args": argparse.Namespace(resume="loss-1.25.pt")}])
assert torch.load(box[0]["args"].resume) == is_restart
def after_step(step):
    if step == 1:
        model.save(1, "loss-0.5.pt", remove=["loss-1.25.pt"])
"""
    assert run(program, tmp_path) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a series is known by its numbers")
def test_a_checkpoint_that_is_named_by_a_hash_has_a_successor(tmp_path):
    (tmp_path / "model-fe.pt").touch()
    assert rotation.successor(tmp_path / "model-ab.pt").exists()


def test_a_worker_restarts_in_a_script_whose_default_group_is_gloo(tmp_path):
    program = """
import datetime
dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=60))
dist.barrier()
assert (dist.get_rank(), dist.get_world_size()) == (rank, 2)
try:
    dist.all_reduce(total := torch.ones(()))
    assert total == 2 and not is_restart
except ringsum.torch.Unsupported as error:
    assert is_restart and 'init_process_group("ringsum")' in str(error)
"""
    assert run(program, tmp_path) == 0


def test_the_stand_in_for_gloo_passes_no_barrier_after_the_set_up(tmp_path):
    program = """
dist.init_process_group("gloo")
def after_step(step):
    if is_restart:
        try:
            dist.barrier()
        except ringsum.torch.Unsupported:
            pathlib.Path("refused").touch()
"""
    assert run(program, tmp_path) == 0
    assert (tmp_path / "refused").exists()


def test_a_new_job_does_not_begin_on_the_stand_in_that_a_lingering_one_has_caused(tmp_path):
    program = """
ask, notes = ringsum.core.keeping.ask_job, ringsum.core.keeping.Notes(has_foreign_group=True)
ringsum.core.keeping.ask_job = lambda: notes
dist.init_process_group("gloo")
ringsum.core.keeping.ask_job = ask
try:
    ringsum.torch.DataParallel(net := torch.nn.Linear(4, 4), torch.optim.SGD(net.parameters()))
except ringsum.torch.Unsupported as error:
    pathlib.Path("refused").write_text(str(error))
"""
    with Fleet([sys.executable, "-c", START + program, str(tmp_path)], 1) as fleet:
        fleet.start()
        fleet.wait()
    assert "Launch the job again" in (tmp_path / "refused").read_text()


CLEARS = """
def after_step(step):
    if step == 1:
        model.save(1, "out/best.pt")
        model.save(lambda to: os.mkdir(to) or torch.save(1, f"{to}/part"), "out/folder")
        if rank == 0:
            torch.save(1, "own.pt")
        model.save(1, "shell.pt")
def clear():
    shutil.rmtree("out", ignore_errors=True)
    os.makedirs("out", exist_ok=True)
    pathlib.Path("out/log").write_text("begun")
    pathlib.Path("own.pt").unlink(missing_ok=True)
    torch.save(0, "scratch.pt")
    os.remove("scratch.pt")
    for harm in is_restart * [
        lambda: os.system("rm -f shell.pt"),
        lambda: os.remove("out/best.pt"),
        lambda: os.rename("out", "old"),
        lambda: os.replace("out/log", "out/best.pt"),
        lambda: open("out/folder/part", "w"),
        lambda: torch.save(0, "out/best.pt"),
    ]:
        try:
            harm()
        except (ringsum.Error, FileNotFoundError) as error:
            assert "joined_late()" in str(error)
if rank == 0:
    clear()  # Before it has looked for the job.
dist.init_process_group("ringsum")
if rank == 0:
    clear()
"""


@pytest.fixture(scope="module")
def cleared(tmp_path_factory):
    if run(CLEARS, folder := tmp_path_factory.mktemp("job")):
        raise RuntimeError("the job failed")
    return folder


def test_a_restarts_set_up_destroys_no_save_by_any_of_pythons_calls(cleared):
    assert [torch.load(cleared / "out" / name) for name in ("best.pt", "folder/part")] == [1, 1]


def test_a_restart_deletes_no_checkpoint_that_the_script_wrote_itself(cleared):
    assert (cleared / "own.pt").exists()


def test_a_restart_deletes_no_save_through_another_program(cleared):
    assert (cleared / "shell.pt").exists()
