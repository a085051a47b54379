"""Real launchers, told no more than the coordinator's address and the secret."""

import os
import subprocess
import sys

import pytest
import ringsum
import torch
from launching import HERE, assert_identical, run

TORCHRUN = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]
MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "2", sys.executable]


@pytest.mark.parametrize(
    ("launcher", "way"),
    [(TORCHRUN, "wrapper"), (TORCHRUN, "hook"), (TORCHRUN, "accelerate"), (MPIRUN, "wrapper")],
    ids=["torchrun-wrapper", "torchrun-hook", "torchrun-accelerate", "mpirun-wrapper"],
)
@pytest.mark.usefixtures("stock_python")
def test_replicas_learn_and_stay_identical(tmp_path, launcher, way):
    with ringsum.Coordinator(secret="open sesame") as coordinator:
        told = {"RINGSUM_COORDINATOR": coordinator.url, "RINGSUM_SECRET": "open sesame"}
        env = {**os.environ, **told, "OMP_NUM_THREADS": "1"}
        subprocess.run(
            [*launcher, HERE / "launched_training.py", tmp_path, way], env=env, check=True
        )
    results = [torch.load(tmp_path / f"w{rank}.pt") for rank in range(2)]
    assert_identical([result["weights"] for result in results])
    assert results[0]["members"] == ("w0", "w1")
    assert results[0]["losses"][-1] < results[0]["losses"][0] / 2


def test_the_hook_conserves_across_regrouped_buckets_resumes_and_refuses():
    run(2, "hook_training.py")
