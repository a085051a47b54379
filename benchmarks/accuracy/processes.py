"""Runs the workers of one `Job` as processes on loopback."""

import multiprocessing
import os
import tempfile
import time
from collections.abc import Callable
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any, TypeVar

import ringsum

T = TypeVar("T")

PROCESSES = multiprocessing.get_context("forkserver")
"""Workers share the memory and the time of the imports that are named to `preload`."""
# Many workers share a few cores, and a study may be suspended. Nobody is to be skipped for that.
PATIENCE = dict.fromkeys(
    ("heartbeat_timeout", "step_timeout", "join_timeout", "quorum_timeout"), 86_400.0
) | {"straggler_wait": float("inf")}
# Or a sixth of a worker's time goes on page faults.
_KEEP_FREED_MEMORY = {"MALLOC_MMAP_THRESHOLD_": f"{2**25}", "MALLOC_TRIM_THRESHOLD_": f"{2**30}"}


def preload(*modules: str) -> None:
    PROCESSES.set_forkserver_preload(["torch._dynamo", *modules])


def run_workers(
    train: Callable[..., T], workers: int, seed: int, work: Path, deadline: float | None = None
) -> list[T] | None:
    """Calls `train` in each worker, with the keywords for its `Job`, and gives what they return.

    `None` if they have not ended by `deadline`, on the monotonic clock.
    """
    os.environ |= _KEEP_FREED_MEMORY
    processes, pipes, results = [], [], []
    with (
        ringsum.Coordinator("127.0.0.1:0") as store,
        tempfile.TemporaryDirectory(dir=work) as folder,
        tempfile.TemporaryDirectory(dir="/dev/shm") as residuals,
    ):
        # A job's name seeds its rotations.
        options = {"coordinator": store.url, "job": f"seed-{seed}", "seed": seed}
        options |= {"checkpoints": folder, "state_dir": residuals, "save_every": None}
        options |= {"workers": workers, "min_workers": workers, "threads": 1, "progress": False}
        try:
            for rank in range(workers):
                ours, theirs = PROCESSES.Pipe(duplex=False)
                arguments = theirs, train, options | PATIENCE | {"rank": rank}
                (process := PROCESSES.Process(target=_work, args=arguments, daemon=True)).start()
                theirs.close()
                processes.append(process)
                pipes.append(ours)
            while pipes:
                if not (ready := wait(pipes, deadline and deadline - time.monotonic())):
                    return None
                pipes.remove(ready[0])
                results.append(ready[0].recv())
        except EOFError:
            raise SystemExit(f"a worker has failed in {train}") from None
        finally:
            for process in processes:
                # The fork server reaps a worker that has ended, so its id may be another's by now.
                if process.is_alive():
                    process.kill()
                process.join()
    return results


def _work(pipe: Connection, train: Callable[..., object], options: dict[str, Any]) -> None:
    pipe.send(train(**options))
