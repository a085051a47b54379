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


def first_step_of(step: int) -> int:
    """Of the launch that a step of the record belongs to."""
    return step - step % _STEPS_APART


def save(folder: Path, checkpoint: dict[str, Any]) -> None:
    """One worker writes it, in one file."""
    path = folder / _CHECKPOINTS / f"{checkpoint['model']}.draft"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(pickle.dumps(checkpoint))
    path.replace(path.with_suffix(".state"))


def load(folder: Path, model: str) -> Any:
    return pickle.loads((folder / _CHECKPOINTS / f"{model}.state").read_bytes())


def checkpoints(folder: Path) -> set[str]:
    """The digests of the models that have been saved."""
    return {path.stem for path in folder.glob(f"{_CHECKPOINTS}/*.state")}
