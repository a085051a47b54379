"""The backend "ringsum" of torch.distributed."""

import os
import socket
import subprocess
import sys

import pytest
from launching import run
from support import hold_a_port

BATCH = {"SLURM_PROCID": 0, "SLURM_NTASKS": 1, "SLURM_JOB_ID": 70, "RINGSUM_JOB": ""}
START = "import os, sys, datetime, torch, torch.distributed as dist, ringsum.torch\n"
TRAIN = """
layer = torch.nn.Linear(2, 2)
model = ringsum.torch.DataParallel(layer, torch.optim.SGD(layer.parameters()), bits=32)
model(torch.full([2], 2.0 * rank)).sum().backward()
dist.all_reduce(count := torch.ones(()))
print(dist.get_rank(), int(count), *model.ring.members, layer.weight.grad.mean().item())
"""


def two_ranks(job, script, env=lambda rank: {}):
    """No launcher gives them a place."""

    def run_one(rank):
        given = {"RINGSUM_COORDINATOR": job.coordinator.url, "RINGSUM_STATE_DIR": job.state_dir}
        given = {key: str(value) for key, value in (os.environ | given | env(rank)).items()}
        command = [sys.executable, "-c", f"{START}rank = {rank}\n{script}"]
        return subprocess.run(command, env=given, capture_output=True, text=True)

    return job.each(range(2), run_one)


def assert_trained_together(ends):
    outputs = [(each.returncode, each.stdout.strip()) for each in ends]
    assert outputs == [(0, f"{rank} 2 w0 w1 1.0") for rank in range(2)], ends[0].stderr


@pytest.mark.usefixtures("stock_python")
def test_every_call_answers_as_on_gloo(tmp_path):
    run(3, "backend_calls.py", tmp_path)


def test_a_group_and_its_subgroups_take_a_patience_from_the_environment(job, tmp_path):
    init = f"'ringsum', 'file://{tmp_path}/meeting', rank=rank, world_size=2"
    script = f"dist.init_process_group({init})\ndist.barrier(dist.new_group([0, 1])){TRAIN}"
    assert_trained_together(two_ranks(job, script, lambda rank: {"RINGSUM_PATIENCE": 30}))


@pytest.mark.parametrize("ids", [(70, 70), (70, 71)], ids=["one allocation", "a job array"])
def test_what_the_script_tells_init_process_group_wins_over_slurm(job, ids):
    def slurm(rank):
        return BATCH | {"SLURM_JOB_ID": ids[rank]}

    with socket.socket() as held:
        init = f"'ringsum', 'tcp://{hold_a_port(held)}', rank=rank, world_size=2"
        assert_trained_together(two_ranks(job, f"dist.init_process_group({init}){TRAIN}", slurm))


@pytest.mark.parametrize("backend", ["gloo", "ringsum"])
def test_two_process_groups_in_one_allocation_share_no_ring(job, tmp_path, backend):
    def experiment(name):
        init = f"'{backend}', 'file://{tmp_path / name}', rank=rank, world_size=2"
        stay = f"""both = dist.FileStore("{tmp_path}/both")
both.set("{name}", "")
both.wait(["a", "b"], datetime.timedelta(seconds=60))"""
        return two_ranks(job, f"dist.init_process_group({init}){TRAIN}{stay}", lambda _: BATCH)

    for ends in job.each("ab", experiment):
        assert_trained_together(ends)


def test_a_sum_of_two_shapes_is_a_mismatch(job):
    init = "dist.init_process_group('ringsum', 'ringsum://', rank=rank, world_size=2)"
    ends = two_ranks(job, f"{init}\ndist.all_reduce(torch.ones(2 + rank, 3 - rank))")
    assert all(each.returncode for each in ends)
    assert "CallMismatch" in ends[0].stderr + ends[1].stderr


def test_a_job_takes_its_place_from_the_scripts_process_group(job, tmp_path):
    script = f"""
dist.init_process_group("gloo", "file://{tmp_path}/store", rank=rank, world_size=2)
layer = torch.nn.Linear(2, 2)
job = ringsum.torch.Job(layer, torch.optim.SGD(layer.parameters()), checkpoints="{tmp_path}/exp")
job.run(lambda batch: layer(batch).sum(), ringsum.torch.Batches(torch.ones(12, 2), 2), epochs=1)
print(job.step)
"""
    ends = two_ranks(job, script, lambda _: BATCH)
    assert [(each.returncode, each.stdout.strip()) for each in ends] == [(0, "3")] * 2, ends


def test_ranks_may_meet_at_the_coordinator_with_no_master_address(job):
    init = "dist.init_process_group('ringsum', 'ringsum://', rank=rank, world_size=2)"
    assert_trained_together(two_ranks(job, init + TRAIN))


@pytest.mark.parametrize(
    ("fault", "call", "error"),
    [
        ("os.kill(os.getpid(), 9)", "dist.all_reduce(torch.ones(9))", "WorkerLost"),
        (
            "__import__('signal').pause()",
            "dist.monitored_barrier(timeout=datetime.timedelta(seconds=0.2))",
            "CollectiveTimeout",
        ),
    ],
    ids=["dead", "late"],
)
@pytest.mark.usefixtures("stock_python")
def test_a_lost_rank_is_named_and_the_other_exits_for_a_restart(job, fault, call, error):
    init = "dist.init_process_group('ringsum', 'ringsum://', rank=rank, world_size=2)"
    lost, other = two_ranks(job, f"{init}\ndist.barrier()\n{call} if rank else {fault}")
    assert lost.returncode in (-9, 75) and other.returncode == 75
    assert any(error in line and "w0" in line for line in other.stderr.splitlines())
