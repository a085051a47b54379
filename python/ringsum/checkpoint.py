"""Restores residuals that were saved by another number of workers."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np


def reshard(states: Sequence[Mapping[str, Any]], rank: int, workers: int) -> dict[str, Any]:
    """The state for worker `rank` of `workers`, from the `state_dict` of every worker that saved.

    Each saved residual goes to exactly one worker, so their sum is conserved, and with as many
    workers as before each gets its own back.
    """
    if not 0 <= rank < workers:
        raise ValueError(f"rank {rank} is not that of one of {workers} workers")
    if any(state["codec"] != states[0]["codec"] for state in states):
        raise ValueError("these states were not all saved after the same step")
    residuals = {name: np.zeros_like(values) for name, values in states[0]["residuals"].items()}
    for state in states[rank::workers]:
        for name, values in state["residuals"].items():
            residuals[name] += values
    return {**states[0], "residuals": residuals}
