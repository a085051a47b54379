"""What the conductor tells the training scripts: files in the record's folder, each with a step."""

import math
from pathlib import Path

FORWARD_S, BACKWARD_S = 0.5, 1.0
CHECKPOINTS = "checkpoints"


def give(folder: Path, order: str, step: int) -> None:
    draft = folder / f"{order}.draft"
    draft.write_text(str(step))
    draft.replace(folder / f"{order}.order")


def step_of(folder: Path, order: str) -> float:
    path = folder / f"{order}.order"
    return int(path.read_text()) if path.exists() else math.inf
