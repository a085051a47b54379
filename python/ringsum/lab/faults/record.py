"""The record of a job: a folder with one file of JSON lines for each run of each worker.

Every line has a `kind` and a `time`. A worker writes, in the order that they happen:

    start     worker, min_workers, launch
              and weighs                                whether straggler_wait is auto
    submit    step, model, tickets, gradient, bad, behind   before the call is made
              and spike, abstains, asks_for_flush, if so  NaN in `gradient` is an absent tensor
    step      number, digest, model, tickets, sums      and members if they changed
              and skipped, flushed, owed, if so         the sum of an owed round, which is flushed
    state     number, digest, exact                     state_dict, after each step
    refusal   step, worker                              BadInput
    aborted, unknown, stale                             StepAborted, OutcomeUnknown, StaleGradient
    loaded    step, model                               load_state
    residual  digest, norm, values, behind              whenever the outcome of every call is known
    told      write_offs                                those that are new
    restored  step, saved_after, announced              load_state_dict, and if it wrote off
    leaving   step, and hands_over unless it closes     leave, or close
    left      step, flushed                             whether leave returned True
    interrupted, forked                                 a call is made again; a child is forked
    done, failed

Steps are numbered apart for each launch of the job: see `launch`.

Gradients, sums and residuals appear as a digest and a few sampled values, so that a step costs each
worker about 800 bytes however large the job is. The lab adds `FAULTS`, and the workers' `LOG`.
"""

import base64
import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

Entry = dict[str, Any]

FAULTS = "faults.jsonl"
LOG = "log.txt"
RUNS = "*.run.jsonl"


class Writer:
    """Each entry is one unbuffered write, so a process that is killed loses none."""

    def __init__(self, path: Path) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def write(self, kind: str, **fields: object) -> None:
        entry = {"kind": kind, "time": round(time.time(), 4), **fields}
        os.write(self._descriptor, json.dumps(entry, separators=(",", ":")).encode() + b"\n")

    def close(self) -> None:
        os.close(self._descriptor)


def run_path(folder: Path, worker: str) -> Path:
    """A worker's runs sort by the time of their start."""
    return folder / f"{worker}.{time.time_ns()}.run.jsonl"


def read(path: Path) -> Iterator[Entry]:
    """Leaves out a last line that was cut short."""
    with path.open() as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


def pack(values: NDArray[np.float32]) -> str:
    return base64.b64encode(values.astype("<f4").tobytes()).decode()


def unpack(text: str) -> NDArray[np.float64]:
    return np.frombuffer(base64.b64decode(text), "<f4").astype(np.float64)
