"""A restart that comes once the others have closed finds no member to name the job's saves."""

import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest
import ringsum
from support import until
from test_kept_saves import NO_STORE, errors_of, restart
from test_saving import contents, file_of, start
from threaded_job import crash

SCRIPT = """
import os, shutil, sys, time, numpy, ringsum
from pathlib import Path

def wait_for(*names):
    while not all(map(os.path.exists, names)):
        time.sleep(0.02)

rank, ending = os.environ["RANK"], sys.argv[1]
if os.path.exists(f"started-{rank}"):
    wait_for("closed-1", "closed-2")
    shutil.rmtree("out", ignore_errors=True)
    Path(f"cleared-{rank}").touch()
    sys.exit(3)
Path(f"started-{rank}").touch()
ring = ringsum.join({"w": (1,)}, min_workers=2)
calls = ringsum.Collectives(ring)
ring.allreduce({"w": numpy.ones(1, "f")})
calls.barrier()
if rank == "0":
    os._exit(3)
ring.allreduce({"w": numpy.ones(1, "f")})
calls.save(lambda to: Path(to).write_text("1"), "out/result", is_result=True)
calls.finish()
ring.close()
Path(f"closed-{rank}").touch()
wait_for("cleared-0")
sys.exit(int(ending))
"""


@pytest.mark.parametrize("ending", ["0", "3"])
def test_a_launchers_restart_deletes_no_save_of_a_run_that_has_ended(tmp_path, ending):
    (out := tmp_path / "out").mkdir()
    (out / "log").touch()
    launcher = [sys.executable, "-m", "ringsum", "run", "-n3", "--restarts=1", "--"]
    command = [*launcher, sys.executable, "-c", SCRIPT, ending]
    code = subprocess.run(command, cwd=tmp_path, timeout=120, check=False).returncode
    assert contents(out) == {"result": "1"} and code == int(ending)


def end_without_rank_0(job, out: Path, has_failed: bool = False) -> None:
    (first, *others), (_, *groups) = start(job, 3, min_workers=2)
    crash(first)
    job.step(others)
    job.each(groups, lambda group: group.save(file_of("1"), out / "best"))

    def close(ring):
        try:
            if has_failed:
                raise OSError("the disk is full")
        except OSError:
            ring.close()
        ring.close()

    job.each(others, close)


@pytest.fixture
def out(tmp_path):
    (out := tmp_path / "out").mkdir()
    return out


CLEAR = "open('../log', 'w'); shutil.rmtree('.', ignore_errors=True)"


@pytest.mark.parametrize("has_failed", [False, True])
def test_a_lone_restart_deletes_no_save_once_the_others_have_closed(job, out, has_failed):
    end_without_rank_0(job, out, has_failed)
    (out.parent / "log").touch()
    url, env = job.coordinator.url, {"RINGSUM_WORKERS": "3", "RINGSUM_JOIN_TIMEOUT": "0.01"}
    for restarted in ({}, {"RINGSUM_START_OVER": "1"}, {"RANK": "1"}):
        assert "has not started again" in errors_of(url, out, CLEAR, **env | restarted)
        assert contents(out) == {"best": "1"}
    for is_next_job in ({"SLURM_RESTART_COUNT": "1"}, {"RINGSUM_WORKERS": "1"}):
        (out / "best").touch()
        assert errors_of(url, out, CLEAR, **env | is_next_job) == "" and not contents(out)


@pytest.mark.parametrize("first_call", ["ringsum.join({'w': (1,)})", "ringsum.Collectives()"])
def test_the_next_jobs_rank_0_clears_its_folder_once_the_others_have_come(job, out, first_call):
    """They find no store at their import, and so show only at the rendezvous."""
    end_without_rank_0(job, out)
    url, env = job.coordinator.url, {"RINGSUM_WORKERS": "3", "RINGSUM_STATE_DIR": str(out.parent)}
    lines = f"os.environ['RINGSUM_COORDINATOR'] = '{url}'; {first_call}"
    with restart(url, out, CLEAR, **env) as first:
        assert "has not started again" in first.stderr.readline()
        others = [restart(NO_STORE, out, lines, RANK=rank, **env) for rank in "12"]
        try:
            until(lambda: any(each.poll() is not None for each in (first, *others)))
        finally:
            for each in first, *others:
                each.kill()
            for each in others:
                each.communicate()
    assert first.returncode == 0 and not contents(out)


def test_the_next_job_clears_its_folder_though_its_ports_are_the_last_ones(job, out):
    """A socket that is bound, and does not listen, keeps the port from others meanwhile."""
    url, env = job.coordinator.url, {"RINGSUM_WORKERS": "2", "RINGSUM_STATE_DIR": str(out.parent)}
    step = "ring.allreduce({'w': numpy.ones(1, 'f')}); "
    join = "import numpy; ring = ringsum.join({'w': (1,)}, min_workers=1); "
    with socket.socket() as held:
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        fixed = env | {"RANK": "1", "RINGSUM_LISTEN": f"127.0.0.1:{held.getsockname()[1]}"}
        both = f"{join}{step}print(flush=True); input(); "
        closes = f"{both}{step}ring.close()"
        with restart(url, out, both, **env) as first, restart(url, out, closes, **fixed) as second:
            assert first.stdout.readline() == second.stdout.readline() == "\n"
            first.kill()
            first.wait()
            second.communicate("\n")
        assert second.returncode == 0
        (out / "log").touch()
        with restart(url, out, CLEAR, RINGSUM_JOIN_TIMEOUT="60", **env) as first:
            assert "has not started again" in first.stderr.readline()
            with restart(url, out, join, **fixed) as second:
                first.wait()
                second.kill()
    assert first.returncode == 0 and not contents(out)


def test_the_next_job_clears_its_folder_once_it_has_met_over_gloo(job, out):
    pytest.importorskip("torch")
    end_without_rank_0(job, out)
    lines = f"""
import torch.distributed as dist
rank = int(os.environ["RANK"])
dist.init_process_group("gloo", "file://{out.parent}/gloo", rank=rank, world_size=3)
if rank == 0:
    {CLEAR}
dist.barrier()
"""
    env = {"RINGSUM_WORKERS": "3", "RINGSUM_JOIN_TIMEOUT": "0.01", "GLOO_SOCKET_IFNAME": "lo"}
    workers = [restart(job.coordinator.url, out, lines, RANK=rank, **env) for rank in "012"]
    errors = [worker.communicate()[1] for worker in workers]
    assert not contents(out), errors


def test_a_lone_replicas_own_gloo_group_is_no_company(job, out):
    """It has as many processes as the job has replicas."""
    pytest.importorskip("torch")
    end_without_rank_0(job, out)
    (out.parent / "log").touch()
    lines = f"""
import torch.distributed as dist
rank = int(os.environ["RANK"])
dist.init_process_group("gloo", "file://{out.parent}/gloo", rank=rank, world_size=3)
try:
    if rank == 0:
        {CLEAR}
finally:
    dist.barrier()
"""
    env = {"RINGSUM_WORKERS": "3", "RINGSUM_JOIN_TIMEOUT": "0.01", "GLOO_SOCKET_IFNAME": "lo"}
    env["RINGSUM_REPLICA"] = "0"
    processes = [restart(job.coordinator.url, out, lines, RANK=rank, **env) for rank in "012"]
    errors = [process.communicate()[1] for process in processes]
    assert contents(out) == {"best": "1"} and "has not started again" in errors[0], errors


def test_a_replicas_process_goes_by_its_replicas_number_and_not_its_rank(job, out):
    end_without_rank_0(job, out)
    (out.parent / "log").touch()
    url, env = job.coordinator.url, {"RINGSUM_WORKERS": "3", "RINGSUM_JOIN_TIMEOUT": "0.01"}
    errors = errors_of(url, out, CLEAR, RINGSUM_REPLICA="0", RANK="1", **env)
    assert contents(out) == {"best": "1"} and "w1 has not started again" in errors
    errors = errors_of(url, out, CLEAR, RINGSUM_REPLICA="1", RANK="0", **env)
    assert contents(out) == {"best": "1"} and "w2 has not started again" in errors
    assert errors_of(url, out, CLEAR, RINGSUM_REPLICA="2", RANK="0", **env) == ""
    assert not contents(out)


def test_a_replica_asks_its_own_job_whatever_its_torchrun_calls_the_run(job, out):
    _, (group,) = start(job, 1)
    group.save(file_of("1"), out / "best")
    env = {"RINGSUM_WORKERS": "2", "RINGSUM_REPLICA": "1", "TORCHELASTIC_RUN_ID": "this-servers"}
    errors_of(job.coordinator.url, out, CLEAR, **env)
    assert contents(out) == {"best": "1"}


def test_the_next_job_deletes_a_file_while_the_others_wait_outside_ringsum(job, out):
    end_without_rank_0(job, out)
    (out / "log").touch()
    url, env = job.coordinator.url, {"RINGSUM_WORKERS": "3", "RINGSUM_JOIN_TIMEOUT": "0.01"}
    waiting = [restart(url, out, "print(); input()", RANK=rank, **env) for rank in "12"]
    assert [each.stdout.readline() for each in waiting] == ["\n"] * 2
    errors = errors_of(url, out, "os.remove('log')", **env)
    for each in waiting:
        each.communicate("\n")
    assert errors == ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a restart after the end")
def test_a_job_that_its_launcher_restarts_whole_may_prune_its_saves_before_it_joins(tmp_path):
    script = """
import os, ringsum
from pathlib import Path
if os.path.exists("new"):
    os.remove("old")
else:
    calls = ringsum.Collectives(ringsum.join({"w": (1,)}))
    for name in ("old", "new"):
        calls.save(lambda to: Path(to).write_text("1"), name)
    os._exit(3)
"""
    launcher = [sys.executable, "-m", "ringsum", "run", "-n1", "--restarts=1", "--"]
    subprocess.run([*launcher, sys.executable, "-c", script], cwd=tmp_path, check=False)
    assert os.listdir(tmp_path) == ["new"]


def test_another_launchers_restart_deletes_no_save_of_a_run_that_it_had_closed(job, out):
    rings, groups = start(job, 2)
    job.each(groups, lambda group: group.save(file_of("1"), out / "best.pt"))
    job.each(rings, ringsum.Ring.close)
    errors_of(job.coordinator.url, out, CLEAR, RINGSUM_WORKERS="2", RINGSUM_JOIN_TIMEOUT="0.01")
    assert contents(out) == {"best.pt": "1"}


def test_a_restart_that_inherits_leave_to_start_over_deletes_no_save(job, out, monkeypatch):
    monkeypatch.setenv("RINGSUM_START_OVER", "1")
    end_without_rank_0(job, out)
    env = {"RINGSUM_WORKERS": "3", "RINGSUM_JOIN_TIMEOUT": "0.01", "RINGSUM_START_OVER": "1"}
    errors_of(job.coordinator.url, out, CLEAR, **env)
    assert contents(out) == {"best": "1"}


@pytest.mark.parametrize(("workers", "end"), [(3, crash), (20, ringsum.Ring.close)])
def test_a_lone_restart_deletes_no_save_if_none_closed_or_if_many_did(job, out, workers, end):
    rings, groups = start(job, workers)
    job.each(groups, lambda group: group.save(file_of("1"), out / "best"))
    until(
        lambda: ringsum._core.Observer(job.coordinator.url, "default", None).yet_to_start(
            ["w1"], ""
        )
    )
    job.each(rings, end)
    env = {"RINGSUM_WORKERS": str(workers), "RINGSUM_JOIN_TIMEOUT": "0.01"}
    assert "has not started again" in errors_of(job.coordinator.url, out, CLEAR, **env)
    assert contents(out) == {"best": "1"}


def test_what_a_live_worker_has_started_is_no_company_for_a_later_restart(job, out):
    rings, groups = start(job, 2)
    url, env = job.coordinator.url, {"RINGSUM_WORKERS": "2", "RINGSUM_JOIN_TIMEOUT": "0.01"}
    assert errors_of(url, out, "", RANK="1", **env) == ""
    job.each(groups, lambda group: group.save(file_of("1"), out / "best"))
    job.each(rings, ringsum.Ring.close)
    assert "w1 has not started again" in errors_of(url, out, CLEAR, **env)
    assert contents(out) == {"best": "1"}


def test_another_program_is_neither_a_restart_nor_company_for_one(job, out):
    """As one that averages the checkpoints, in the job's own environment."""
    url, env = job.coordinator.url, {"RINGSUM_WORKERS": "3", "RINGSUM_JOIN_TIMEOUT": "0.01"}
    assert errors_of(url, out, "", **env) == ""
    end_without_rank_0(job, out)
    (tool := out.parent / "tool.py").write_text("import os, ringsum; os.remove('old.pt')")
    for rank in "012":
        (out / "old.pt").touch()
        own = os.environ | env | {"RANK": rank, "RINGSUM_COORDINATOR": url}
        done = subprocess.run([sys.executable, tool], cwd=out, env=own, check=False)
        assert done.returncode == 0 or rank != "0"
    assert "has not started again" in errors_of(url, out, CLEAR, **env)
    assert contents(out)["best"] == "1"


NO_MARKS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a log")


@pytest.mark.parametrize("marks", ["attributes", "none", pytest.param("seconds", marks=NO_MARKS)])
def test_a_lone_restart_overwrites_no_save_of_another_format(job, out, monkeypatch, marks):
    def in_seconds(path, times=None, *, ns=None, usual=os.utime):
        usual(path, tuple(each // 10**9 for each in ns) if ns else times)

    if marks != "attributes":
        monkeypatch.setattr(os, "setxattr", lambda *_: None)
    if marks == "seconds":
        monkeypatch.setattr(os, "utime", in_seconds)
    try:
        os.setxattr(out, "user.test", b"1")
    except OSError:
        pytest.skip("this file system has no extended attributes")
    end_without_rank_0(job, out)
    (out / "log").touch()
    env = {"RINGSUM_WORKERS": "3", "RINGSUM_JOIN_TIMEOUT": "0.01"}
    errors_of(job.coordinator.url, out, "open('log', 'w').write('2'); open('best', 'w')", **env)
    assert contents(out) == {"best": "1", "log": "2"}
    errors_of(NO_STORE, out, "os.remove('best')", **env)
    assert contents(out) == {"best": "1", "log": "2"}


@pytest.mark.parametrize("is_beside_the_worker", [False, True])
def test_a_restart_is_no_new_program_for_a_store_that_knows_only_of_a_tool(
    job, out, is_beside_the_worker
):
    """The worker's own start is not there, as after the store's restart."""
    url, env = job.coordinator.url, {"RINGSUM_WORKERS": "2", "RINGSUM_JOIN_TIMEOUT": "0.01"}
    observer = ringsum._core.Observer(url, "default", None)
    rings, groups = start(job, 2)
    job.each(groups, lambda group: group.save(file_of("1"), out / "best"))
    if is_beside_the_worker:
        observer.note_start("w0", "tool.py")
    job.each(rings, ringsum.Ring.close)
    if not is_beside_the_worker:
        observer.note_start("w0", "tool.py")
    assert "w1 has not started again" in errors_of(url, out, CLEAR, **env)
    assert contents(out) == {"best": "1"}


FINDS_NO_STORE_AT_FIRST = """
import os, pathlib, numpy
url, os.environ["RINGSUM_COORDINATOR"] = os.environ["RINGSUM_COORDINATOR"], os.environ["DOWN"]
import ringsum
os.environ["RINGSUM_COORDINATOR"] = url
with ringsum.join({"w": (1,)}) as ring:
    ring.allreduce({"w": numpy.ones(1, "f")})
"""


def test_a_worker_whose_start_the_store_missed_says_what_it_runs_once_it_has_joined(job):
    """Or its restart would pass for a new program, beside the tool that ran before it."""
    url = job.coordinator.url
    observer = ringsum._core.Observer(url, "default", None)
    observer.note_start("w0", "tool.py")
    env = {"RINGSUM_COORDINATOR": url, "RINGSUM_STATE_DIR": str(job.state_dir), "DOWN": NO_STORE}
    env |= {"RANK": "0", "WORLD_SIZE": "1"}
    command = [sys.executable, "-c", FINDS_NO_STORE_AT_FIRST]
    subprocess.run(command, env=os.environ | env, check=True, timeout=120)
    assert observer.note_start("w0", ascii("-c")) is False
    assert observer.note_start("w0", "another.py") is True
