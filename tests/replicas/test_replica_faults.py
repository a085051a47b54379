"""Replicas that are killed, paused and restarted end with what plain DDP or HSDP computes."""

import json
import os
import subprocess
import sys

import pytest
import torch

from benchmarks.replicas import trainee
from benchmarks.replicas.faults import Fault, Job, run, violations

CASES = {
    "sharded": [
        Fault("kill", 3, 5, "backward"),
        Fault("pause", 2, 6, "collective"),
        Fault("kill", 0, 11, "save", 0.01),
    ],
    "whole": [Fault("kill", 2, 5, "backward", 0.002), Fault("pause", 1, 7, "save")],
    "zero": [Fault("freeze", 3, 5, "update")],
}


@pytest.mark.parametrize("layout", CASES)
def test_at_32_bits_replicas_end_with_plain_pytorchs_weights_through_faults(layout):
    job, faults = Job(layout, 2, 2, 16, bits=32), CASES[layout]
    struck, plain = run(job, faults), run(job, [], is_plain=True)
    assert not violations(struck, struck, faults)
    torch.testing.assert_close(struck.weights, plain.weights, rtol=0, atol=1e-4)


def test_with_compression_faults_change_no_bit_of_any_step():
    job = Job("sharded", 2, 2, 12)
    faults = [Fault("pause", 0, 2, "backward"), Fault("freeze", 2, 6, "forward")]
    struck, unbroken = run(job, faults), run(job, [])
    assert not violations(struck, unbroken, faults)
    next(event for event in struck.record if event[0] == "stepped")[3] += 1
    assert violations(struck, unbroken, faults)


def test_torchrun_restarts_all_replicas_from_their_checkpoint(own_loopback, job, tmp_path):
    given = [str(tmp_path), "sharded", 2, False, [Fault("kill", 3, 5, "forward")._asdict()]]
    env = {"RINGSUM_COORDINATOR": job.coordinator.url, "RINGSUM_STATE_DIR": str(job.state_dir)}
    env |= {"RINGSUM_BITS": "32", "TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1"}
    options = ["--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=4", "--max-restarts=1"]
    command = [sys.executable, "-m", "torch.distributed.run", *options, trainee.__file__, "8"]
    said = subprocess.check_output([*command, json.dumps(given)], env=os.environ | env, text=True)
    assert all(json.dumps(["resumed", rank, 4]) in said for rank in range(4))
    plain = run(Job("sharded", 2, 2, 8), [], is_plain=True).weights
    torch.testing.assert_close(torch.load(tmp_path / "weights.pt"), plain, rtol=0, atol=1e-4)
