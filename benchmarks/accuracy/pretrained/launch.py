"""Carries out a run, with each of its workers as a process on loopback."""

from dataclasses import replace
from functools import partial
from pathlib import Path

from .. import processes
from . import worker
from .prepared import Prepared
from .runs import COMPRESSED, Result, Run

processes.preload(
    worker.__name__,
    "transformers.models.wav2vec2.modeling_wav2vec2",
    "transformers.models.whisper.modeling_whisper",
)


def execute(run: Run, work: Path, deadline: float | None) -> Result | None:
    """`None` if it has not ended by then, on the monotonic clock.

    An exact sum does not depend on who adds it up, so one worker takes all of such a step.
    """
    workers = run.members if run.arm == COMPRESSED else 1
    train = partial(worker.train, run, Prepared(work, run.model, run.trained))
    if not (results := processes.run_workers(train, workers, run.seed, work, deadline)):
        return None
    return replace(
        max(results, key=lambda result: result.compression or 0),
        core_seconds=sum(result.core_seconds for result in results),
    )
