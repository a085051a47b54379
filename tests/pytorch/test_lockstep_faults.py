"""At 32 bits, the wrapper and the hook end as DDP does under the same faults."""

import threading
import time

import pytest
import torch
from launching import command
from ringsum.lab import Fleet
from support import needs_root

KILLS = "kill:2:backward:6", "kill:0:save:7", "kill:1:backward:10"
OUTAGE_SECONDS = 5


def result(folder, way, *faults, hurt=None, heal=None, **lab):
    def outage(name):
        hurt(fleet, name)
        (folder / faults[0].partition(":")[0]).touch()
        time.sleep(OUTAGE_SECONDS)
        heal(fleet, name)

    def watch(name, line, _):
        print(name, line)
        if line.startswith("waiting for"):
            threading.Thread(target=outage, args=(name,)).start()

    folder.mkdir()
    script = command("lockstep_training.py", folder, way, *faults)
    with Fleet(script, 3, env={"OMP_NUM_THREADS": "1"}, output=watch, **lab) as fleet:
        fleet.start()
        assert fleet.wait() == 0
    assert all((folder / fault).exists() for fault in faults)
    return torch.load(folder / "result.pt")
