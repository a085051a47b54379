"""At 32 bits, the wrapper and the hook end as DDP does, through pauses, cuts and kills."""

import os
import subprocess
import sys
import threading
import time

import pytest
import torch
from launching import command
from ringsum.lab import Fleet, Topology
from support import needs_root

OUTAGE_SECONDS = 5
"""Longer than a ring that is not in lockstep would wait."""


def with_restarts(folder, way, *faults):
    launcher = [sys.executable, "-m", "ringsum", "run", "-n", "3", f"--restarts={len(faults)}"]
    words = [*launcher, "--", *command("lockstep_training.py", folder, way, *faults)]
    subprocess.run(words, env=os.environ | {"OMP_NUM_THREADS": "1"}, check=True)
    assert all((folder / fault).exists() for fault in faults)
    return torch.load(folder / "result.pt")


@pytest.fixture(scope="module")
def of_ddp(tmp_path_factory):
    return with_restarts(tmp_path_factory.mktemp("ddp"), "ddp")


@pytest.mark.parametrize("way", ["wrapper", "hook"])
def test_kills_in_a_backward_pass_and_in_a_save_end_with_ddps_weights(tmp_path, of_ddp, way):
    result = with_restarts(tmp_path, way, "kill:2:backward:6", "kill:0:save:11")
    assert len(result["losses"]) == 4, "the last run resumed from the save before the torn one"
    torch.testing.assert_close(result, of_ddp | {"losses": of_ddp["losses"][-4:]})


@pytest.mark.parametrize("way", ["wrapper", "hook"])
@pytest.mark.parametrize("fault", ["pause", pytest.param("cut", marks=needs_root)])
def test_an_outage_is_waited_out_and_changes_no_result(tmp_path, of_ddp, way, fault):
    def outage():
        fleet.workers["w1"].pause() if fault == "pause" else fleet.network.isolate(["w1"])
        (tmp_path / fault).touch()
        time.sleep(OUTAGE_SECONDS)
        fleet.workers["w1"].resume() if fault == "pause" else fleet.network.heal()

    def watch(name, line, _):
        print(name, line)
        if line.startswith("waiting for"):
            threading.Thread(target=outage).start()

    script = command("lockstep_training.py", tmp_path, way, f"{fault}:1:backward:6")
    topology, interface = (Topology(), "eth0") if fault == "cut" else (None, "lo")
    env = {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": interface}
    with Fleet(script, 3, topology=topology, env=env, output=watch) as fleet:
        fleet.start()
        assert fleet.wait() == 0
    assert (tmp_path / fault).exists()
    torch.testing.assert_close(torch.load(tmp_path / "result.pt"), of_ddp)
