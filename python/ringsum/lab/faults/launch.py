"""How the lab last launched its job under its one name, and the checkpoints to launch it from."""

import json
import pickle
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

# Each launch numbers its steps from 0 again. The record adds this much for each earlier launch.
_STEPS_APART = 1_000_000
_FILE = "launch.json"
_CHECKPOINTS = "checkpoints"


@dataclass(frozen=True)
class Launch:
    first_step: int = 0
    """What the record calls this launch's step 0."""
    checkpoint: str | None = None
    """The digest of the model that it resumes from."""

    @classmethod
    def read(cls, folder: Path) -> "Launch":
        path = folder / _FILE
        return cls(**json.loads(path.read_text())) if path.exists() else cls()

    @classmethod
    def announce_next(cls, folder: Path, checkpoint: str | None) -> "Launch":
        launch = cls(cls.read(folder).first_step + _STEPS_APART, checkpoint)
        (folder / _FILE).write_text(json.dumps(asdict(launch)))
        return launch


def save(folder: Path, model: str, worker: str, state: dict[str, Any]) -> None:
    draft = folder / _CHECKPOINTS / model / f"{worker}.draft"
    draft.parent.mkdir(parents=True, exist_ok=True)
    draft.write_bytes(pickle.dumps(state))
    draft.replace(draft.with_suffix(".state"))


def load(folder: Path, model: str) -> list[dict[str, Any]]:
    return [pickle.loads(path.read_bytes()) for path in _states(folder / _CHECKPOINTS / model)]


def checkpoints(folder: Path) -> list[Path]:
    return list(folder.glob(f"{_CHECKPOINTS}/*"))


def saved_by_all(folder: Path, workers: int) -> set[str]:
    """The models of which this many workers have saved their states."""
    return {path.name for path in checkpoints(folder) if len(_states(path)) == workers}


def _states(checkpoint: Path) -> list[Path]:
    return sorted(checkpoint.glob("*.state"))
