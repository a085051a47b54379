"""Carries out a run, with each of its workers as a process on loopback."""

import multiprocessing
import os
import tempfile
import time
from dataclasses import replace
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

import ringsum

from . import worker
from .prepared import Prepared
from .runs import COMPRESSED, Result, Run

# Workers then share the memory that PyTorch's import takes, and its time.
_PROCESSES = multiprocessing.get_context("forkserver")
_PROCESSES.set_forkserver_preload(
    [
        worker.__name__,
        "torch._dynamo",
        "transformers.models.wav2vec2.modeling_wav2vec2",
        "transformers.models.whisper.modeling_whisper",
    ]
)
# Or a sixth of a worker's time goes on page faults.
_KEEP_FREED_MEMORY = {"MALLOC_MMAP_THRESHOLD_": f"{2**25}", "MALLOC_TRIM_THRESHOLD_": f"{2**30}"}


def execute(run: Run, work: Path, deadline: float | None) -> Result | None:
    """`None` if it has not ended by then, on the monotonic clock.

    An exact sum does not depend on who adds it up, so one worker takes all of such a step.
    """
    os.environ |= _KEEP_FREED_MEMORY
    workers = run.members if run.arm == COMPRESSED else 1
    prepared, processes, pipes, results = Prepared(work, run.model, run.trained), [], [], []
    with (
        ringsum.Coordinator("127.0.0.1:0") as store,
        tempfile.TemporaryDirectory(dir=work) as folder,
        tempfile.TemporaryDirectory(dir="/dev/shm") as residuals,
    ):
        # A job's name seeds its rotations.
        place = {"coordinator": store.url, "job": f"seed-{run.seed}"}
        place |= {"checkpoints": folder, "state_dir": residuals}
        try:
            for rank in range(workers):
                ours, theirs = _PROCESSES.Pipe(duplex=False)
                arguments = theirs, run, prepared, workers, place | {"rank": rank}
                (process := _PROCESSES.Process(target=_work, args=arguments, daemon=True)).start()
                theirs.close()
                processes.append(process)
                pipes.append(ours)
            while pipes:
                if not (ready := wait(pipes, deadline and deadline - time.monotonic())):
                    return None
                pipes.remove(ready[0])
                results.append(ready[0].recv())
        except EOFError:
            raise SystemExit(f"a worker has failed in {run}") from None
        finally:
            for process in processes:
                process.kill()
                process.join()
    return replace(
        max(results, key=lambda result: result.compression or 0),
        core_seconds=sum(result.core_seconds for result in results),
    )


def _work(
    pipe: Connection, run: Run, prepared: Prepared, workers: int, place: dict[str, Any]
) -> None:
    pipe.send(worker.train(run, prepared, workers, **place))
