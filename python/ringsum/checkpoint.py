"""Deals the residuals of a checkpoint out to the workers that resume from it, each exactly once."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np


def share(saved: Iterable[str], worker: str, resuming: Iterable[str]) -> list[str]:
    """The `saved` workers whose residuals `worker` takes.

    Each takes its own. The rest go in turn to the workers that have none, and then to all.
    """
    saved, resuming = set(saved), set(resuming)
    if worker not in resuming:
        return []
    recipients = _in_order(resuming - saved) + _in_order(resuming & saved)
    own = [worker] if worker in saved else []
    return own + _in_order(saved - resuming)[recipients.index(worker) :: len(recipients)]


def reshard(states: Sequence[Mapping[str, Any]], rank: int, workers: int) -> dict[str, Any]:
    """The state for worker `rank` of `workers`, from the `state_dict` of every worker that saved.

    `load_state_dict(states)` deals them out by name. This does so by position, ahead of time.
    """
    if not 0 <= rank < workers:
        raise ValueError(f"rank {rank} is not that of one of {workers} workers")
    check_same_step(states)
    first, ours = states[0], states[rank::workers]
    if any(isinstance(values, Mapping) for values in first["residuals"].values()):
        # PyTorch's states keep residuals by worker.
        residuals = {name: each for state in ours for name, each in state["residuals"].items()}
    else:
        residuals = {name: np.zeros_like(values) for name, values in first["residuals"].items()}
        for state in ours:
            for name, values in state["residuals"].items():
                residuals[name] += values
    # Without the names, a worker takes all that it is given.
    shared = {key: first[key] for key in first.keys() - {"worker", "workers", "lost"}}
    return {**shared, "residuals": residuals}


def check_same_step(states: Sequence[Mapping[str, Any]]) -> None:
    if not states:
        raise ValueError("there is no state to load")
    if len({(state.get("step"), state.get("codec")) for state in states}) > 1:
        raise ValueError("these states were not all saved after the same step")


def _in_order(names: Iterable[str]) -> list[str]:
    """w2 comes before w10."""
    return sorted(names, key=lambda name: (len(name), name))
