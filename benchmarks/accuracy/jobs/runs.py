"""What a run is, and the file that keeps finished ones."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

FLOAT32 = "float32"


@dataclass(frozen=True)
class Run:
    """Runs that are equal have the same result, so a finished one is never repeated."""

    task: str
    rate: float
    seed: int
    workers: int = 1
    build: str = FLOAT32
    """A name for the ringsum that compressed the sums."""
    tuning: str = ""
    """The codec's settings, as `key=value` with commas between them."""

    def in_float32(self) -> "Run":
        """An exact sum does not depend on who adds it up, so one worker takes all of a step."""
        return Run(self.task, self.rate, self.seed)


@dataclass(frozen=True)
class Result:
    run: Run
    loss: float
    mean_error: float
    """A step's squared error, over the energy of its exact sum."""
    worst_error: float
    compression: float
    """A float32 ring's bytes, over all that the workers handed to their sockets."""
    core_seconds: int


def load(path: Path) -> dict[Run, Result]:
    records = map(json.loads, path.read_text().splitlines() if path.exists() else [])
    results = [Result(**record | {"run": Run(**record["run"])}) for record in records]
    return {result.run: result for result in results}


def append(path: Path, result: Result) -> None:
    """One line in one write, so that several processes can share the file."""
    with path.open("a") as file:
        file.write(json.dumps(asdict(result), separators=(",", ":")) + "\n")
