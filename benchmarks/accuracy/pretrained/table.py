"""Compares a study's arms on the seeds that both have finished."""

from dataclasses import replace

import numpy as np
from scipy import stats

from .runs import COMPRESSED, FILTERED, FLOAT32, TRUE_MOMENT, Result, Run

PAIRS = (COMPRESSED, FLOAT32), (COMPRESSED, FILTERED), (FILTERED, FLOAT32), (TRUE_MOMENT, FLOAT32)
SCORES = "word_error_rate", "letter_error_rate", "loss"


def table(runs: list[Run], results: dict[Run, Result]) -> str:
    """In Markdown. A gap is relative, and is followed by its 95% interval."""
    plain = {"codec": "", "tuning": "", "compression": 16}
    done = {replace(run, **plain): results[run] for run in runs if run in results}
    lines = [["", "seeds", *(name.replace("_", " ") for name in SCORES)], ["---", *["--:"] * 4]]
    for arm in dict.fromkeys(run.arm for run in done):
        scores = np.array([_scores(each) for run, each in done.items() if run.arm == arm])
        lines.append([arm, f"{len(scores)}", *(f"{mean:.4f}" for mean in scores.mean(axis=0))])
    for arm, reference in PAIRS:
        gaps = [
            100 * (_scores(result) / _scores(other) - 1)
            for run, result in done.items()
            if run.arm == arm and (other := done.get(replace(run, arm=reference)))
        ]
        if gaps:
            cells = map(interval, np.transpose(gaps))
            lines.append([f"{arm} against {reference}", f"{len(gaps)}", *cells])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def interval(gaps: np.ndarray) -> str:
    """Student's, over the seeds."""
    if len(gaps) == 1:
        return f"{gaps[0]:+.2f}%"
    mean, half = gaps.mean(), stats.t.ppf(0.975, len(gaps) - 1) * stats.sem(gaps)
    return f"{mean:+.2f}% ({mean - half:+.2f} to {mean + half:+.2f})"


def _scores(result: Result) -> np.ndarray:
    return np.array([getattr(result, name) for name in SCORES])
