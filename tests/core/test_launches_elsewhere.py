"""Workers that are started elsewhere find their job, and never run beside it."""

import os
import select

import pytest
import ringsum
from lockstep_crew import Crew
from open_bugs import is_open
from relay import relay
from ringsum.core import launchers
from support import needs_root, until
from threaded_job import crash


@is_open("an-empty-store-hides-a-silent-run")
def test_no_launch_steps_beside_a_cut_off_run_that_the_store_has_forgotten(job, tmp_path, caplog):
    """The two know the store by different addresses, so each seems to be on another machine."""
    with relay(job.coordinator.url) as url:
        # A member that a busy machine has held up for this long would ask the store first.
        old = job.found(2, coordinator=url, heartbeat_timeout=120)
        job.step(old)
    job.coordinator.close()
    job.coordinator = ringsum.Coordinator(job.coordinator.url.removeprefix("ringsum://"))
    launch = job.start(job.found, 2, state_dir=tmp_path / "another machine's")
    until(lambda: launch.done() or "may have forgotten a run" in caplog.text)
    runs = [old, launch.result()] if launch.done() else [old]
    for rings in runs * 2:
        job.step(rings)
    job.each(old, crash)
    assert len(runs) == 1, "two runs of one job have committed steps in turn"


@needs_root
@is_open("a-relaunch-elsewhere-waits-ten-minutes")
def test_a_killed_job_starts_again_soon_on_wholly_other_machines(tmp_path):
    with Crew(tmp_path, hosts=2) as crew:
        [old], [new] = crew.launch(1, lockstep=False), crew.start([1])
        old.kill()
        old.wait()
        new.tell("join(workers=1, lockstep=False, join_timeout=5)")
        answer = select.poll()
        answer.register(new.stdout)
        assert answer.poll(10_000) and isinstance(new.answer(), int)


PLAIN = {"RANK": "0", "WORLD_SIZE": "2", "MASTER_ADDR": "head", "MASTER_PORT": "29500"}
TORCHRUN = PLAIN | {"TORCHELASTIC_RUN_ID": "speech", "GROUP_WORLD_SIZE": "2", "SLURM_JOB_ID": "7"}


@is_open("one-job-gets-two-names")
@pytest.mark.parametrize(
    ("first", "second"),
    [
        (PLAIN, {"MASTER_ADDR": "head.example"}),
        (
            TORCHRUN | {"SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "2"},
            {"SLURM_STEP_ID": "1", "SLURM_STEP_NUM_TASKS": "1"},
        ),
    ],
    ids=["two spellings of an address", "a second srun replaces a torchrun"],
)
def test_the_workers_of_one_job_get_one_default_name(monkeypatch, first, second):
    def name_under(variables):
        with monkeypatch.context() as patch:
            patch.setattr(os, "environ", variables)
            return launchers.job_name(2)

    assert name_under(first) == name_under(first | second | {"RANK": "1"})
