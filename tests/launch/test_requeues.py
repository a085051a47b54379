"""A job that is warned of its time limit ends with the code for a requeue, and requeues itself."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
import yaml
from open_bugs import given
from ringsum.core.errors import LOST
from ringsum.core.reporting import Pulse
from staged_fleet import fleet  # noqa: F401

BATCH_SCRIPT = Path(__file__).parents[2] / "examples/fleet/job.sbatch"
SECONDS_LEFT = 300


def results(fleet):
    """What `ringsum hosts --result` goes by."""
    return [(outcome.code, outcome.is_held) for outcome in fleet.roster.outcomes]


def test_a_job_that_saves_at_the_warning_asks_for_a_requeue(fleet):
    fleet.start("abc")
    fleet.signal_all()
    fleet.wait(SECONDS_LEFT)
    assert results(fleet) == [(LOST, False)]


def test_a_job_asks_for_a_requeue_though_its_store_stalls_at_the_warning(fleet):
    fleet.start("abc")
    fleet.has_a_store = False
    fleet.signal_all()
    fleet.wait(20)
    fleet.has_a_store = True
    fleet.wait(SECONDS_LEFT - 20)
    assert results(fleet) == [(LOST, False)]


def test_a_job_asks_for_a_requeue_in_time_though_one_worker_hangs(fleet):
    fleet.start("abc")
    fleet.stepping[1].hangs = True
    fleet.signal_all()
    fleet.wait(SECONDS_LEFT)
    assert results(fleet) == [(LOST, False)]


def test_no_agent_says_that_the_job_has_failed_when_a_worker_dies_after_a_warning(fleet):
    hosts = fleet.start("abc")
    for host in hosts:
        host.agent.warn(signal.SIGUSR1)
    fleet.wait(2)
    fleet.stepping[2].exit(-signal.SIGKILL)
    fleet.wait(60)
    assert {host.code for host in hosts} <= {None, 0, LOST, 128 + signal.SIGTERM}


@pytest.mark.parametrize(
    ("code", "steps_for", "has_quit"), [(1, 0, True), (-signal.SIGKILL, 0, False), (1, 20, False)]
)
def test_a_worker_has_not_quit_on_a_warning_if_it_was_killed_or_had_gone_on(
    fleet, code, steps_for, has_quit
):
    host, *_ = fleet.start("abc")
    (worker,) = host.workers
    worker.warn, worker.handles = lambda _: True, lambda _: True
    host.agent.warn(signal.SIGUSR1)
    fleet.wait(steps_for)
    worker.call(Pulse().note_a_step)
    for word in host.directory.glob("stepped-*"):
        os.utime(word, (fleet.now, fleet.now))
    worker.exit(code)
    fleet.wait(20)
    assert (worker.starts, fleet.roster.phase == "running") == (2 - has_quit, not has_quit)


def test_the_last_task_of_an_array_requeues_only_itself(tmp_path):
    """Its job id is also the array's. Only stand-ins for the commands are on the path."""
    for name, body in {"srun": "exit 75", "ringsum": "exit 75", "scontrol": 'echo "$@"'}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "fleet.env").touch()
    task = {"SLURM_JOB_ID": "7", "SLURM_ARRAY_JOB_ID": "7", "SLURM_ARRAY_TASK_ID": "1"}
    done = subprocess.run(
        ["/bin/bash", BATCH_SCRIPT],
        cwd=tmp_path,
        env=task | {"PATH": str(tmp_path)},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    given(done.stdout.startswith("requeue"), done)
    assert done.stdout == "requeue 7_1\n"


def test_the_cleaner_of_dead_nodes_may_get_what_it_patches():
    """kubectl gets a subresource before it patches it."""
    documents = yaml.safe_load_all(BATCH_SCRIPT.with_name("dead-nodes.yaml").read_text())
    (role,) = (each for each in documents if each["kind"] == "Role")
    (verbs,) = (rule["verbs"] for rule in role["rules"] if "pods/status" in rule["resources"])
    assert {"get", "patch"} <= {*verbs}
