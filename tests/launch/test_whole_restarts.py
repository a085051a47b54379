"""`ringsum run` starts a lockstep job again whole."""

import subprocess
import sys

import pytest
from ringsum.lab import Fleet

SCRIPT = """
import os, pathlib, sys, time
from ringsum.core.launchers import is_restart
from ringsum.core.reporting import LOCKSTEP, report
rank, generation = os.environ["RANK"], int(os.environ["RINGSUM_GENERATION"])
print(generation, is_restart())
pathlib.Path(f"{generation}-{rank}").touch()
while len([*pathlib.Path().glob(f"{generation}-*")]) < 3:
    time.sleep(0.01)
if generation < 2:
    exec(sys.argv[1] if rank == "1" else "time.sleep(600)")
"""


def run(folder, failure, restarts):
    options = ["-n3", f"--restarts={restarts}", sys.executable, "-c", SCRIPT, failure]
    command = [sys.executable, "-m", "ringsum", "run", *options]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


@pytest.mark.parametrize("failure", ["report(LOCKSTEP); os.kill(os.getpid(), 9)", "sys.exit(75)"])
def test_a_loss_ends_even_stuck_workers_and_starts_all_in_a_new_generation(tmp_path, failure):
    done = run(tmp_path, failure, restarts=2)
    assert done.returncode == 0
    starts = [f"[w{rank}] {n} {n > 0}" for rank in range(3) for n in range(3)]
    assert sorted(done.stdout.splitlines()) == starts


@pytest.mark.parametrize(("code", "generations"), [(3, 2), (70, 1)])
def test_a_lockstep_job_that_may_not_restart_ends_with_its_culprits_code(
    tmp_path, code, generations
):
    done = run(tmp_path, f"report(LOCKSTEP); sys.exit({code})", restarts=1)
    assert (done.returncode, len(done.stdout.splitlines())) == (code, 3 * generations)
    assert f"w1 exited with code {code}; the job is over" in done.stderr


SLOW_TO_END = """
import atexit, os, time
if os.environ["RANK"] == "1":
    atexit.register(time.sleep, 600)
import numpy, ringsum
ring = ringsum.join({"w": (4,)}, lockstep=True)
with %s:
    while True:
        ring.allreduce({"w": numpy.ones(4, "f")})
        assert ring.name != "w1"
"""


@pytest.mark.parametrize("block", ["ring", "open(os.devnull)"])
def test_a_scripts_own_error_gives_the_code_though_its_process_is_slow_to_end(block):
    with Fleet([sys.executable, "-c", SLOW_TO_END % block], 2) as fleet:
        fleet.start()
        assert fleet.wait() == 1


def test_a_job_that_has_paused_itself_is_not_restarted(tmp_path):
    script = f"""
import torch
from ringsum.torch import Batches, Job
model = torch.nn.Linear(2, 1)
job = Job(model, torch.optim.SGD(model.parameters(), 0.01), checkpoints={str(tmp_path)!r})
job.every(lambda: job.request("pause"), steps=3)
job.run(lambda x: model(x).square().mean(), Batches(torch.ones(64, 2), 2), steps=500)
"""
    with Fleet([sys.executable, "-c", script], 2) as fleet:
        fleet.start()
        assert fleet.wait(restarts=2) == 75
        assert [worker.starts for worker in fleet.workers.values()] == [1, 1]
