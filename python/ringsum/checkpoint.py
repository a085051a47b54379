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
    states = distinct(states)
    first, ours, missing = states[0], states[rank::workers], _missing(states)
    if any(isinstance(values, Mapping) for values in first["residuals"].values()):
        # PyTorch's states keep residuals by worker.
        saved = (each for state in ours for each in state["residuals"].items())
        residuals = {name: each for name, each in saved if name not in missing}
    else:
        residuals = {name: np.zeros_like(values) for name, values in first["residuals"].items()}
        for state in ours:
            for name, values in state["residuals"].items():
                residuals[name] += values
    # Without the names, a worker takes all that it is given.
    shared = {key: first[key] for key in first.keys() - {"worker", "workers", "lost", "inherited"}}
    return {**shared, "residuals": residuals, "missing": missing[rank::workers]}


def distinct(states: Sequence[Mapping[str, Any]]) -> list[Mapping[str, Any]]:
    """The states of one checkpoint, without any worker whose residual is part of another's.

    That worker saved and left, and its recipient saved only afterwards.
    """
    if not states:
        raise ValueError("there is no state to load")
    if len({(state.get("run"), state.get("step"), state.get("codec")) for state in states}) > 1:
        raise ValueError("these states were not all saved after the same step of the same run")
    heirs = [(s, {tuple(each) for each in s["inherited"]}) for s in states if s.get("inherited")]
    if not heirs:
        return list(states)
    gone = {name for _, leavers in heirs for name, _ in leavers}
    # A worker that left may be back, and hold anyone's, so recipients are told apart by what they
    # hold. A residual is passed on whole: of two that have a part in common, the larger is later.
    kept = [s for s, leavers in heirs if not any(leavers < other for _, other in heirs)]
    kept += [s for s in states if not s.get("inherited") and gone.isdisjoint(_savers(s))]
    gone -= {worker for state in kept for worker in _savers(state)}
    return [{**s, "workers": [w for w in s["workers"] if w not in gone]} for s in kept]


def _missing(states: Sequence[Mapping[str, Any]]) -> list[str]:
    """The workers that had a residual, which none of these states holds."""
    missing = {w for s in states for w in (*s.get("workers", ()), *s.get("missing", ()))}
    for state in states:
        lost = state.get("lost")
        missing -= {w for w in _savers(state) if not (lost[w] if isinstance(lost, dict) else lost)}
    return _in_order(missing)


def _savers(state: Mapping[str, Any]) -> list[str]:
    """PyTorch's states keep residuals by worker."""
    return [state["worker"]] if "worker" in state else list(state["residuals"])


def _in_order(names: Iterable[str]) -> list[str]:
    """w2 comes before w10."""
    return sorted(names, key=lambda name: (len(name), name))
