"""Compressed, atomic, fault-tolerant gradient sums over ordinary Ethernet.

    with ringsum.join({"weight": (1024, 512), "bias": (1024,)}) as ring:
        step = ring.allreduce(gradients)
        step.sums["weight"] / len(step.members)

Every member gets the same bits, or none gets any. Start at `join`.
"""

from ringsum._core import NOTES_BYTES, VERSION, simd_level
from ringsum.core.collectives import Collectives
from ringsum.core.coordinator import Coordinator
from ringsum.core.errors import (
    BadInput,
    CallMismatch,
    Cancelled,
    CollectiveTimeout,
    Error,
    JoinError,
    OutcomeUnknown,
    RingDead,
    SaveFailed,
    StaleGradient,
    StepAborted,
    TooFarBehind,
    Unfinished,
    WorkerLost,
)
from ringsum.core.joining import join
from ringsum.core.pending import Pending
from ringsum.core.ring import Ring, WriteOff
from ringsum.core.saving import Saved
from ringsum.core.state import SharedState
from ringsum.core.step import Report, Step, TensorReport

__version__ = VERSION

__all__ = [
    "NOTES_BYTES",
    "BadInput",
    "CallMismatch",
    "Cancelled",
    "CollectiveTimeout",
    "Collectives",
    "Coordinator",
    "Error",
    "JoinError",
    "OutcomeUnknown",
    "Pending",
    "Report",
    "Ring",
    "RingDead",
    "SaveFailed",
    "Saved",
    "SharedState",
    "StaleGradient",
    "Step",
    "StepAborted",
    "TensorReport",
    "TooFarBehind",
    "Unfinished",
    "WorkerLost",
    "WriteOff",
    "join",
    "simd_level",
]
