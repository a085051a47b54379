"""What a job's time can go to."""

from enum import Enum


class Cause(Enum):
    """The first five are goodput. Each has its label and its colour."""

    COMPUTE = "Computing", "#7fbf96"
    DATA = "The usual wait for data", "#5aa377"
    UPDATE = "The update", "#93cba7"
    UNEVEN = "The usual wait for the last worker", "#a9d6b8"
    SUM = "The usual wait for the sum", "#cfe8d7"
    SLOW = "Waiting for a slow worker", "#e69f00"
    SKIPPED = "Late workers that were skipped", "#f0d264"
    NETWORK = "Slow sums, as over a slow link", "#9c27b0"
    FAULT = "A worker died, froze or joined", "#d62728"
    ABSENT = "Training with fewer workers", "#f4a6a0"
    REPEATED = "Steps that were repeated or refused", "#8c564b"
    RESTART = "Down after a failure", "#6d0f1c"
    STOPPED = "Paused, or between launches", "#7b8494"
    STALLED = "All workers busy with something else", "#17a2b0"
    SAVING = "Saving", "#2563c9"
    EVALUATING = "Evaluating", "#9ec1f5"
    STARTING = "Starting and ending", "#b8bec9"
    UNRECORDED = "Not in the record", "#e3dccb"

    def __init__(self, label: str, colour: str) -> None:
        self.label, self.colour, self.key = label, colour, self.name.lower()


USEFUL = Cause.COMPUTE, Cause.DATA, Cause.UPDATE, Cause.UNEVEN, Cause.SUM

_LATE = "Look at its accelerator, data loader and batch size."
_FAILS = "Read its workers' logs, and drain it if that recurs."
ADVICE = {
    Cause.SLOW: _LATE,
    Cause.SKIPPED: _LATE,
    Cause.NETWORK: "Check its cable, card and switch port.",
    Cause.FAULT: _FAILS,
    Cause.ABSENT: "A spare host would have taken its place.",
    Cause.REPEATED: "More frequent saves would have lost less.",
    Cause.RESTART: _FAILS,
}
"""For each cause that a host can be blamed for."""
