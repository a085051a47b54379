"""What a launcher tells its workers: ringsum's variables, and all that torchrun would set."""

import os
import secrets
import sys
from collections.abc import Sequence
from enum import Enum
from pathlib import Path
from typing import NamedTuple

from ringsum.core.reporting import REPORTS, WORKER
from ringsum.core.warm import WARM
from ringsum.launch import replica, scratch

OF_A_PLACE = ("RINGSUM_NAME", "RINGSUM_RANK", "RINGSUM_WORKERS", "RINGSUM_REPLICA")
PER_HOST = "_RINGSUM_PER_HOST"
"""A host's workers. In a replica, LOCAL_WORLD_SIZE counts only its own processes."""
SHARED_STATE_DIR = "_RINGSUM_SHARED_STATE_DIR"
"""If RINGSUM_STATE_DIR is this, a residual must leave room there for data loaders."""


class Group(str, Enum):
    """What `torch.distributed`'s default group covers, if each worker has several processes."""

    JOB = "job"
    REPLICA = "replica"


class Layout(NamedTuple):
    """What runs on each host."""

    workers: int
    processes: int | None = None
    group: Group = Group.REPLICA

    @property
    def is_one_group(self) -> bool:
        """A process group cannot take a member back, so such a job restarts whole."""
        return bool(self.processes) and self.group is Group.JOB

    def command(self, command: Sequence[str]) -> list[str]:
        front = [sys.executable, "-I", "-S", replica.__file__, str(self.processes)]
        return [*front, *command] if self.processes else [*command]

    def shared(self, folder: Path, hosts: int) -> dict[str, str]:
        """For all workers of a host. `folder` is the launcher's own."""
        scratch.restore(folder)
        (folder / "state").mkdir(exist_ok=True)
        processes = self.workers * (self.processes or 1)
        defaults = {
            "RINGSUM_STATE_DIR": str(folder / "state"),
            # Otherwise NumPy and PyTorch start a thread for every core in every worker.
            "OMP_NUM_THREADS": str(max(1, len(os.sched_getaffinity(0)) // processes)),
            "PYTHONUNBUFFERED": "1",
        }
        local = processes if self.is_one_group else self.workers
        return {
            **{key: os.environ.get(key, value) for key, value in defaults.items()},
            **({} if self.is_one_group else {"RINGSUM_WORKERS": str(hosts * self.workers)}),
            replica.LANES: str(self.processes or 0),
            SHARED_STATE_DIR: str(folder / "state") if scratch.is_in_shared_memory(folder) else "",
            REPORTS: str(folder),
            PER_HOST: str(self.workers),
            "WORLD_SIZE": str(hosts * local),
            "LOCAL_WORLD_SIZE": str(local),
        }

    def own(self, host: int, index: int) -> dict[str, str]:
        """For one worker of a host. A script that has one group says itself what a worker is."""
        rank = host * self.workers + index
        step = self.processes if self.processes and self.is_one_group else 1
        local_rank = index * (self.processes or 1)
        env = {WORKER: f"w{rank}", "RANK": str(rank * step), "LOCAL_RANK": str(local_rank)}
        if not self.is_one_group:
            env |= {"RINGSUM_NAME": f"w{rank}", "RINGSUM_RANK": str(rank)}
            env |= {"RINGSUM_REPLICA": str(rank)} if self.processes else {}
        return env

    def unplaced(self, index: int, folder: Path) -> dict[str, str]:
        """For a warm spare's worker. A script that reads its rank too early must fail at that."""
        env = dict.fromkeys([*self.own(0, index), "GROUP_RANK"], "unknown-in-a-warm-spare")
        env |= {WORKER: f"spare{index}", "LOCAL_RANK": self.own(0, index)["LOCAL_RANK"]}
        place = folder / f"place-{secrets.token_hex(8)}"
        return env | {"RINGSUM_RESTART_COUNT": "1", WARM: str(place)}
