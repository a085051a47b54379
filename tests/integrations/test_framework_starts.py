"""The integrations under real launchers, their examples, and what they refuse."""

import json
import os
import shutil
import subprocess
import sys

import pytest
import ringsum
import torch
from framework_trials import COMMON, FRAMEWORKS, HERE, SECRET, Outcome, run, script

KILLED = {"TRIAL": json.dumps({"fault": [0, "pass", 23]})}


def under_ddp(framework, folder):
    return run(framework, folder / "stock", stock=True, fault=[0, "pass", 23], restarts=1)


def assert_ends_as(stock, folder):
    ours = Outcome(folder, [[-9], [0]])
    assert ours.recorded("samples") == stock.succeeded().recorded("samples")
    torch.testing.assert_close(ours.weights, stock.weights, rtol=0, atol=1e-6)


def test_ringsum_run_starts_trainer_again_whole(tmp_path):
    launcher = [sys.executable, "-m", "ringsum", "run", "-n", "3", "--restarts", "1"]
    command = [*launcher, "--", sys.executable, script("transformers")]
    subprocess.run(command, cwd=tmp_path, env=os.environ | COMMON | KILLED, check=True)
    assert_ends_as(under_ddp("transformers", tmp_path), tmp_path)


def test_torchrun_starts_accelerate_again_whole(request, tmp_path):
    # The warm launcher outlives this test, so it must not be used from inside the namespace.
    stock = under_ddp("accelerate", tmp_path)
    request.getfixturevalue("own_loopback")
    launcher = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=3"]
    launcher += ["--max-restarts=1", "--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0"]
    with ringsum.Coordinator("127.0.0.1:0", secret=SECRET) as store:
        env = {"RINGSUM_COORDINATOR": store.url, "RINGSUM_SECRET": SECRET}
        env |= {"TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1"}
        command = [*launcher, "--local-addr=127.0.0.1", script("accelerate")]
        subprocess.run(command, cwd=tmp_path, env=os.environ | COMMON | KILLED | env, check=True)
    assert_ends_as(stock, tmp_path)


@pytest.mark.parametrize("framework", ["transformers", "lightning"])
def test_a_launch_that_numbers_each_replica_apart_is_refused(framework, tmp_path):
    apart = run(framework, tmp_path, workers=2, env={"RINGSUM_REPLICA": "1"})
    assert apart.codes == [[1, 1]] and "--group job" in apart.log


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_a_job_needs_only_the_variables_of_the_kubernetes_manifest(framework, tmp_path):
    pods = run(framework, tmp_path / "pods", pods=True, habits=True).succeeded()
    usual = run(framework, tmp_path / "usual", habits=True).succeeded()
    assert pods.recorded("samples") == usual.recorded("samples")
    assert pods.weights.equal(usual.weights)


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_an_example_trains_and_resumes_on_another_number_of_workers(framework, tmp_path):
    example = HERE.parents[1] / "examples" / "frameworks" / f"with_{framework}.py"
    command = [str(example), "--recordings", "48", "--folder", "out", "--epochs", "2"]

    def checkpoints():
        return sorted(each for each in (tmp_path / "out").glob("[!.]*[0-9]*"))

    run(framework, tmp_path, workers=2, command=command).succeeded()
    first, second = checkpoints()
    shutil.move(second, tmp_path)
    written = first.stat().st_mtime_ns
    run(framework, tmp_path, workers=3, command=command).succeeded()
    assert len(checkpoints()) == 2 and first.stat().st_mtime_ns == written


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_importing_an_integration_patches_nothing(framework, tmp_path):
    command = [str(HERE / "scripts" / "importing.py"), framework]
    run(framework, tmp_path, workers=1, command=command).succeeded()


@pytest.mark.parametrize(
    ("framework", "options", "advice"),
    [
        ("transformers", {"more": {"save_on_each_node": True}}, "one shared folder"),
        ("transformers", {"more": {"fsdp": "full_shard"}}, "whole model"),
        ("accelerate", {"ringsum": {"job": "speech"}}, "as RINGSUM_JOB"),
        ("accelerate", {"lengths": True, "data": "lazy"}, "Leave one of the two out"),
        ("lightning", {"ringsum": {"also": []}}, "unexpected keyword argument 'also'"),
    ],
)
def test_a_refusal_comes_before_the_first_batch_and_says_what_to_do(
    framework, options, advice, tmp_path
):
    job = run(framework, tmp_path, **options)
    assert all(job.codes[0]) and advice in job.log
    assert not job.recorded("samples")
