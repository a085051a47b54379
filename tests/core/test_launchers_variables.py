"""Who is in a job, and what it is called, under each mix of launchers."""

import os
import socket
from datetime import timedelta

import pytest
import ringsum
from ringsum.core.errors import SettingError
from ringsum.core.settings import resolve

BATCH = "SLURM_JOB_ID=70 SLURM_PROCID=0 SLURM_NTASKS=1"
SRUN = "SLURM_JOB_ID=70 SLURM_STEP_ID=2 SLURM_PROCID=3 SLURM_NTASKS=4"
TORCHRUN = "RANK=5 WORLD_SIZE=8 MASTER_ADDR=head MASTER_PORT=29500 TORCHELASTIC_RUN_ID="
MPIRUN = "OMPI_COMM_WORLD_RANK=1 OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=991"


@pytest.fixture
def settings(monkeypatch):
    def under(variables, **given):
        environment = dict(pair.split("=") for pair in variables.split())
        monkeypatch.setattr(os, "environ", environment | {"HOME": "/home/lark"})
        try:
            return resolve(coordinator="ringsum://127.0.0.1:1", **given)
        finally:
            monkeypatch.undo()

    return under


@pytest.mark.parametrize(
    ("variables", "given", "expected"),
    [
        (BATCH, {}, ("w0", 1, "70")),
        (BATCH, {"rank": 1, "workers": 2}, ("w1", 2, "70")),
        (f"{BATCH} SLURM_NTASKS=2 RANK=1 WORLD_SIZE=2", {}, ("w1", 2, "70")),
        (SRUN, {}, ("w3", 4, "70.2")),
        (SRUN, {"name": "lark"}, ("lark", 4, "70.2")),
        (SRUN, {"rank": 13, "workers": 16}, ("w13", 16, "70")),
        (f"{SRUN} RANK=3 WORLD_SIZE=4", {}, ("w3", 4, "70.2")),
        (f"{SRUN} PMI_RANK=3 PMI_SIZE=4", {}, ("w3", 4, "70.2")),
        (f"{SRUN} RANK=-1", {}, ("w3", 4, "70.2")),
        (f"{SRUN} {TORCHRUN}A", {}, ("w5", 8, "70.A")),
        (f"{SRUN} {TORCHRUN}A RINGSUM_JOB=speech", {}, ("w5", 8, "speech")),
        (f"{TORCHRUN}none", {}, ("w5", 8, "head.29500")),
        (f"{BATCH} {MPIRUN}", {}, ("w1", 2, "70.991")),
        ("RINGSUM_NAME=w0 RINGSUM_WORKERS=1", {"rank": 1, "workers": 2}, ("w1", 2, "default")),
        ("RINGSUM_NAME=w7 RINGSUM_WORKERS=32", {}, ("w7", 32, "default")),
        ("RANK=5 WORLD_SIZE=4", {}, ("w5", 4, "default")),
    ],
)
def test_the_script_and_then_the_innermost_launcher_place_a_worker(
    settings, variables, given, expected
):
    found = settings(variables, **given)
    assert (found.name, found.workers, found.job) == expected


@pytest.mark.parametrize(
    ("variables", "given", "named"),
    [
        (BATCH, {"workers": 2}, "SLURM_NTASKS=1"),
        (BATCH, {"name": "w1"}, "SLURM_PROCID=0"),
        (f"{BATCH} RINGSUM_NAME=w1", {}, "SLURM_PROCID=0"),
        (f"{SRUN} RANK=0 WORLD_SIZE=1", {}, "RANK=0 and WORLD_SIZE=1 contradict SLURM_PROCID=3"),
        (f"{SRUN} RANK=0 WORLD_SIZE=4", {}, "contradict"),
        (f"{MPIRUN} RANK=0 WORLD_SIZE=1", {}, "contradict OMPI_COMM_WORLD_RANK=1"),
        (f"{TORCHRUN}A RINGSUM_NAME=w0", {}, "torchrun says RANK=5"),
        ("RANK=two WORLD_SIZE=4", {}, "RANK cannot be 'two'"),
    ],
)
def test_sources_that_disagree_on_a_workers_place_are_named(settings, variables, given, named):
    with pytest.raises(ringsum.JoinError, match=named):
        settings(variables, **given)


@pytest.mark.parametrize(
    ("text", "address"),
    [
        ("::1", "[::1]:0"),
        ("[::1]:7500", "[::1]:7500"),
        (":7500", "0.0.0.0:7500"),
        ("*:7500", "0.0.0.0:7500"),
        (7500, "0.0.0.0:7500"),
        ("lo", "127.0.0.1:0"),
        (" lo:7500 ", "127.0.0.1:7500"),
        ("127.0.0.2", "127.0.0.2:0"),
    ],
)
def test_an_address_is_read_as_people_write_it(settings, text, address):
    assert settings(BATCH, listen=text).listen == address


@pytest.mark.parametrize("text", ["lo:http", "127.0.0.1:70000", "a..b"])
def test_a_wrong_address_is_told_how_to_write_one(settings, text):
    with pytest.raises(ringsum.JoinError, match="Write an IP address"):
        settings(BATCH, listen=text)


def test_a_state_dir_may_begin_with_a_tilde_and_is_no_url(settings):
    assert settings(f"{BATCH} RINGSUM_STATE_DIR=~/state").state_dir == "/home/lark/state"
    with pytest.raises(ringsum.JoinError, match="not a URL"):
        settings(BATCH, state_dir="s3://bucket/state")


def test_a_worker_that_waits_alone_says_what_named_its_job(monkeypatch):
    for pair in SRUN.split():
        monkeypatch.setenv(*pair.split("="))
    words = "name comes from SLURM_JOB_ID and SLURM_STEP_ID.* RINGSUM_JOB"
    with ringsum.Coordinator() as store, pytest.raises(ringsum.JoinError, match=words):
        ringsum.join({"w": (4,)}, store.url, join_timeout=1)


AGENTS = f"{BATCH} SLURM_NTASKS=2 SLURM_STEP_NUM_TASKS=2 GROUP_WORLD_SIZE=2 {TORCHRUN}70"
BY_HAND = "RANK=1 WORLD_SIZE=2 MASTER_ADDR=head"


@pytest.mark.parametrize(
    ("shared", "differing"),
    [(AGENTS, "SLURM_STEP_ID"), (f"{BATCH} {BY_HAND}", "MASTER_PORT"), (BY_HAND, "MASTER_PORT")],
)
def test_two_launches_side_by_side_are_two_jobs(settings, shared, differing):
    assert settings(f"{shared} {differing}=1").job != settings(f"{shared} {differing}=2").job


def test_a_torchrun_with_one_srun_for_each_machine_is_one_job(settings):
    steps = [f"{AGENTS} SLURM_STEP_NUM_TASKS=1 SLURM_STEP_ID={step}" for step in (1, 2)]
    assert len({settings(step).job for step in steps}) == 1


@pytest.mark.parametrize("launch", [f"{TORCHRUN}none", f"{BY_HAND} MASTER_PORT=29500"])
@pytest.mark.parametrize("loopback", ["127.0.0.1", "localhost"])
def test_launches_that_each_meet_on_their_own_machine_are_two_jobs(
    settings, monkeypatch, launch, loopback
):
    def job_on(machine):
        monkeypatch.setattr(socket, "gethostname", lambda: machine)
        return settings(f"{BATCH} {launch} MASTER_ADDR={loopback}").job

    assert job_on("one") != job_on("another")


def test_a_setting_of_the_wrong_type_is_named(settings):
    with pytest.raises(SettingError, match="step_timeout cannot be"):
        settings(BATCH, step_timeout=timedelta(minutes=30))


@pytest.mark.parametrize("variables", ["", "SLURM_JOB_ID=70", BATCH])
def test_a_launch_by_mpich_needs_a_name(monkeypatch, variables):
    for pair in f"{variables} PMI_RANK=0 PMI_SIZE=1".split():
        monkeypatch.setenv(*pair.split("="))
    with ringsum.Coordinator() as store:
        with pytest.raises(SettingError, match=r"PMI_RANK=0.*RINGSUM_JOB"):
            ringsum.join({"w": (4,)}, store.url).close()
        ringsum.join({"w": (4,)}, store.url, job="speech").close()
