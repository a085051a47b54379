"""What a run is, the studies that are made of runs, and the file that keeps finished ones."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

FLOAT32, FILTERED, COMPRESSED = ARMS = ("float32", "filtered", "16x")
TRUE_MOMENT = "true-moment"
"""An arm that runs only when asked for: see `moments`."""
# Rates were chosen on seeds below 100.
SEEDS = (101, 102, 103, 104, 105)
UTTERANCES_IN_A_STEP = 32


@dataclass(frozen=True)
class Run:
    """Runs that are equal have the same result, so a finished one is never repeated."""

    model: str
    trained: int
    """How many layers are trained, from the top of each of the model's stacks."""
    rate: float
    steps: int = 300
    members: int = 32
    """The workers that share a step's utterances at 16x."""
    has_buckets: bool = False
    """A step's utterances are of like duration, so steps differ in size about fivefold."""
    arm: str = FLOAT32
    seed: int = 0
    corpus: str = ""
    """A digest of the transcripts."""
    codec: str = ""
    """A digest of the codec's behaviour, if the arm uses it."""
    tuning: str = ""
    """The codec's settings in that arm, as `key=value` with commas between them."""
    compression: float = 16
    """What that arm asks for."""
    revision: int = 1
    """Raise this with any other change that moves results: to the worker, or to `Job`'s update."""


@dataclass(frozen=True)
class Result:
    run: Run
    word_error_rate: float
    letter_error_rate: float
    loss: float
    """On the held-out utterances, for each letter or token."""
    words: int
    training_loss: list[float]
    """The mean of each tenth of the steps."""
    values: int
    """That are trained."""
    compression: float | None
    core_seconds: int
    device: str


WAV2VEC2, WHISPER = "facebook/wav2vec2-base-960h", "openai/whisper-base"
STUDIES = {
    "whisper-buckets": Run(WHISPER, 2, 2e-4, members=8, has_buckets=True),
    "whisper-top": Run(WHISPER, 2, 2e-4),
    # The rates below have yet to be tuned.
    "wav2vec2-top": Run(WAV2VEC2, 2, 5e-4, steps=600),
    "whisper": Run(WHISPER, 6, 1e-4),
    "wav2vec2": Run(WAV2VEC2, 12, 2e-4, steps=600),
}


def load(path: Path) -> dict[Run, Result]:
    records = map(json.loads, path.read_text().splitlines() if path.exists() else [])
    results = [Result(**record | {"run": Run(**record["run"])}) for record in records]
    return {result.run: result for result in results}


def append(path: Path, result: Result) -> None:
    """One line in one write, so that several processes can share the file."""
    with path.open("a") as file:
        file.write(json.dumps(asdict(result), separators=(",", ":")) + "\n")
