"""Compressed, atomic, fault-tolerant gradient sums over ordinary Ethernet.

    with ringsum.join({"weight": (1024, 512), "bias": (1024,)}) as ring:
        step = ring.allreduce(gradients)
        step.sums["weight"] / len(step.members)

Every member gets the same bits, or none gets any. Start at `join`.
"""

import os
import sys

from ringsum import keeping
from ringsum._core import VERSION, simd_level
from ringsum.collectives import Collectives
from ringsum.coordinator import Coordinator
from ringsum.errors import (
    BadInput,
    CallMismatch,
    CollectiveTimeout,
    Error,
    JoinError,
    OutcomeUnknown,
    SaveFailed,
    StaleGradient,
    StepAborted,
    TooFarBehind,
    Unfinished,
    WorkerMissing,
)
from ringsum.joining import join
from ringsum.ring import Pending, Ring, WriteOff
from ringsum.saving import Saved
from ringsum.state import SharedState
from ringsum.step import Report, Step, TensorReport

__version__ = VERSION

__all__ = [
    "BadInput",
    "CallMismatch",
    "CollectiveTimeout",
    "Collectives",
    "Coordinator",
    "Error",
    "JoinError",
    "OutcomeUnknown",
    "Pending",
    "Report",
    "Ring",
    "SaveFailed",
    "Saved",
    "SharedState",
    "StaleGradient",
    "Step",
    "StepAborted",
    "TensorReport",
    "TooFarBehind",
    "Unfinished",
    "WorkerMissing",
    "WriteOff",
    "join",
    "simd_level",
]

# A data loader's process has its worker's environment, and never comes to a loop.
if keeping.is_worker() and "--multiprocessing-fork" not in sys.orig_argv:
    keeping.keeper.start()

if "RINGSUM_DRILL" in os.environ:
    from ringsum.drill import probe

    probe.install()
