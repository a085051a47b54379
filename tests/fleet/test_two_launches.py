"""Under each launcher, two launches that share a coordinator and a secret keep their own sums."""

import guide
import pytest
from machine_room import Room
from slurm_cluster import Slurm
from support import needs_root

pytestmark = needs_root

TRAIN = """
import os, sys, time, numpy, ringsum
from pathlib import Path
from ringsum.core import launchers

value, rank = int(os.environ["VALUE"]), launchers.place().rank
Path(f"came-{value}-{rank}").touch()
# Rank 0 of one launch and rank 1 of the other are alone at first, and would make a whole ring.
if "OTHER" in os.environ and rank == value % 2:
    while not Path(f"came-{os.environ['OTHER']}-{rank}").exists():
        time.sleep(0.05)
    time.sleep(2)
with ringsum.join({"w": (1,)}, bits=32, lockstep=True) as ring:
    total = 0
    while ring.next_step < 10:
        total += int(ring.allreduce({"w": numpy.full(1, value, "f")}).sums["w"][0])
        if (rank, ring.next_step) == (1, 5) and Path("die").exists():
            Path("die").unlink()
            os.kill(os.getpid(), 9)
Path(f"sum-{value}-{rank}").write_text(str(total))
"""
TORCHRUN = "python -m torch.distributed.run --nproc-per-node 2"
LAUNCHERS = {
    "ringsum run": "ringsum run -n 2 -- python train.py",
    "agents": "RINGSUM_JOB=job$VALUE ringsum run --hosts 1 --per-host 2 -- python train.py",
    "torchrun alone": f"{TORCHRUN} --standalone --max-restarts 1 train.py",
    "torchrun at a port": f"{TORCHRUN} --master-port $((29500 + VALUE)) train.py",
    "mpirun": "mpirun --allow-run-as-root --oversubscribe -n 2 python train.py",
    "srun": "srun -N 2 python train.py",
}


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_launches_at_once_and_in_a_row_with_a_restart_do_not_mix(tmp_path, launcher):
    with Room(tmp_path, ["n1", "n2", "n3", "n4"] if launcher == "srun" else []) as room:
        if launcher == "srun":
            Slurm(room)
        guide.start_the_store(room)
        (room.home / "train.py").write_text(TRAIN)
        room.head.run(f"""{guide.LOAD} unset RINGSUM_JOB
            launch() {{ export TMPDIR=$(mktemp -d -p /run); {LAUNCHERS[launcher]}; }}
            VALUE=1 OTHER=100 launch & first=$!
            VALUE=100 OTHER=1 launch
            wait $first
            touch die
            VALUE=10000 launch || VALUE=10000 launch""")
        sums = {each.name: int(each.read_text()) for each in room.home.glob("sum-*")}
        assert sums == {f"sum-{v}-{rank}": 20 * v for v in (1, 100, 10000) for rank in (0, 1)}
        assert not (room.home / "die").exists()
