"""A training loop that ringsum owns, and that goes on through faults. docs/job.md is the guide.

The job is a replicated state machine, and the ring is its log. Each round has two halves:

    work   reads the state, and hands in a gradient and a note. It may be dropped or repeated.
    apply  changes the state, as a function of the state and the committed round.

Start reading at `rounds.py`.
"""

from ringsum.job.batches import Batches
from ringsum.job.data import BatchId
from ringsum.job.errors import JobError, Paused
from ringsum.job.job import Job
from ringsum.job.seeds import seed_everything
from ringsum.job.state import load_checkpoint
from ringsum.job.stream import Stream

__all__ = [
    "BatchId",
    "Batches",
    "Job",
    "JobError",
    "Paused",
    "Stream",
    "load_checkpoint",
    "seed_everything",
]
