"""`ringsum compare`: what compression costs a job of the user's own."""

import math
import os
import re
import statistics
import subprocess
import sys
import uuid
from collections import deque
from collections.abc import Sequence
from typing import Annotated

import typer

from ringsum.core.comparison import SEED, proof
from ringsum.core.errors import Error

_NUMBER = r"[-+]?(?:(?:\d+\.?\d*|\.\d+)(?:e[-+]?\d+)?|nan\b|inf\b)"
_LOSS = rf"(?i)loss[\"']?\s*[=:]?\s*(?:[a-z][\w.]*\((?:\[(?=[^], ]*\]))?)?[\"']?({_NUMBER})"
_OWN_PROGRESS = re.compile(r"epoch \d+:.*\[[\d:]+.*(?:step/s|s/step).*")
"""A `Job`'s bar has the last batch's training loss."""
_GATE_PERCENT = 0.4
# Student's t for 95%, with 1, 2, 3... degrees of freedom. The last serves for any more.
_STUDENT = (12.71, 4.30, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31, 2.26, 2.23, 2.20, 2.18, 2.16, 2.14)


def compare(
    command: Annotated[
        list[str], typer.Argument(help="Starts the whole job. {seed} becomes 1, 2, 3...")
    ],
    seeds: Annotated[int, typer.Option(min=2, help="How many pairs of runs.")] = 5,
    metric: Annotated[
        str, typer.Option(help="Finds the loss in the output: a pattern with one group.")
    ] = _LOSS,
    last: Annotated[int, typer.Option(min=1, help="Average this many of the last losses.")] = 1,
) -> None:
    """Train with and without compression, and report the gap in loss with its error bar.

    ringsum compare -- ringsum run -n 8 -- python train.py --resume CKPT --steps 500 --seed {seed}

    The script must end by itself, print its validation loss, and leave the checkpoint as it is.
    The seed, which is also in RINGSUM_COMPARE_SEED, should choose the order of its data.
    A Job needs a new folder each time: put {run} in its name, as in /tmp/compare/{run}.
    """
    pattern = _compile(metric)
    gaps = []
    for seed in range(1, seeds + 1):
        exact, compressed = (_train(command, seed, flag, pattern, last) for flag in (True, False))
        gaps.append(100 * (compressed - exact) / abs(exact))
        typer.echo(
            f"seed {seed}: float32 {exact:.6g}, compressed {compressed:.6g}, {gaps[-1]:+.2f}%"
        )
    typer.echo(conclusion(gaps))
    if not any(gaps):
        raise typer.Exit(1)


def conclusion(gaps: Sequence[float]) -> str:
    if not all(map(math.isfinite, gaps)):
        return "A run diverged. If only compressed runs did, give the job more bits."
    if not any(gaps):
        return (
            "Every pair of runs ended alike. Print more digits, and check that the script sets "
            "neither bits=32 nor RINGSUM_UNCOMPRESSED."
        )
    gap, error = statistics.fmean(gaps), statistics.stdev(gaps) / math.sqrt(len(gaps))
    if error == 0:
        return (
            f"The gap is {gap:+.2f}%, but there is no error bar, since every seed gave the same "
            "runs. Let {seed} choose the order of the data."
        )
    margin = error * _STUDENT[min(len(gaps) - 1, len(_STUDENT)) - 1]
    if gap + margin <= _GATE_PERCENT:
        verdict = f"That is within ringsum's own gate of {_GATE_PERCENT}%."
    elif gap - margin > _GATE_PERCENT:
        verdict = f"That is over {_GATE_PERCENT}%: give the job more bits, as with RINGSUM_BITS=4."
    else:
        verdict = f"That may be on either side of {_GATE_PERCENT}%: run more --seeds."
    return (
        f"Compression changes the loss by {gap:+.2f}% ± {error:.2f} (standard error of {len(gaps)} "
        f"pairs; 95% sure of {gap - margin:+.2f}% to {gap + margin:+.2f}%).\n{verdict}"
    )


def _compile(metric: str) -> re.Pattern[str]:
    try:
        pattern = re.compile(metric)
    except re.error as error:
        raise Error(f"--metric is no regular expression: {error}") from None
    if pattern.groups != 1:
        raise Error("--metric needs one group around the number, as in 'val_loss=([0-9.]+)'")
    return pattern


def _train(
    command: Sequence[str], seed: int, is_exact: bool, pattern: re.Pattern[str], last: int
) -> float:
    """Runs the job, shows its output on stderr, and returns its loss."""
    kind = "float32" if is_exact else "compressed"
    name, run = f"the {kind} run of seed {seed}", f"{seed}-{kind}-{uuid.uuid4().hex[:8]}"
    words = [word.replace("{seed}", str(seed)).replace("{run}", run) for word in command]
    told = {SEED: str(seed), "RINGSUM_UNCOMPRESSED": "1" if is_exact else "0"}
    values: deque[str] = deque(maxlen=last)
    has_trained, source = False, ""
    try:
        job = subprocess.Popen(
            words,
            env=os.environ | told,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )
    except OSError as error:
        raise Error(f"cannot start {words[0]}: {error.strerror}") from None
    with job:
        try:
            for line in job.stdout or ():
                sys.stderr.write(line)
                has_trained |= proof(is_exact=is_exact) in line
                if found := pattern.findall(_OWN_PROGRESS.sub("", line)):
                    values.extend(found)
                    source = line.strip()
        except BaseException:
            job.terminate()
            raise
    if job.returncode != 0:
        raise Error(f"{name} failed, with exit code {job.returncode}")
    if not has_trained:
        raise Error(
            f"{name} summed no {kind} gradient. A script that resumes needs a new folder each "
            "time, so put {run} in its name. The launcher must pass the environment on to the "
            "workers, and their standard error back"
        )
    try:
        loss = statistics.fmean(map(float, values))
    except ValueError:
        raise Error(f"{name} printed no loss; give --metric a pattern that finds it") from None
    if loss == 0:
        raise Error(f"{name} ended at a loss of zero, and a gap is relative to that")
    typer.echo(f"The result of {name} is taken from: {source}", err=True)
    return loss
