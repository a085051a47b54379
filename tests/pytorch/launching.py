"""Starts the training scripts that lie beside this file, as real processes."""

import re
import sys
from pathlib import Path

import pytest
import torch
from ringsum.lab import Fleet
from ringsum.lab.site import print_prefixed

# The models are tiny, and PyTorch's idle threads would spin against the other tests' processes.
torch.set_num_threads(1)

HERE = Path(__file__).parent
NEEDS_GPU = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no CUDA device")
SIMULATED = pytest.param("cpu", id="simulated", marks=pytest.mark.simulated_device)
DEVICES = ["cpu", SIMULATED, pytest.param("cuda", marks=NEEDS_GPU)]


def command(script, *arguments):
    return [sys.executable, str(HERE / script), *map(str, arguments)]


def run(workers, script, *arguments, **env):
    errors = []

    def output(name, line, is_error):
        print_prefixed(name, line, is_error)
        if name == "ringsum" or re.search(r"Error\b|terminate called", line):
            errors.append(f"{name}: {line}")

    env = {"OMP_NUM_THREADS": "1", **env}
    with Fleet(command(script, *arguments), workers, env=env, output=output) as fleet:
        fleet.start()
        code = fleet.wait()
    assert code == 0, " | ".join(errors[:6])


def assert_identical(replicas):
    for replica in replicas[1:]:
        torch.testing.assert_close(replica, replicas[0], rtol=0, atol=0)
