"""Checkpoints in a folder that ringsum owns. docs/checkpoints.md has the rules and the format."""

from ringsum.checkpoints.driver import Checkpoints
from ringsum.checkpoints.errors import (
    Changed,
    Damaged,
    Diverged,
    InUse,
    NotFinite,
    Refused,
    Unavailable,
)
from ringsum.checkpoints.folder import Folder
from ringsum.checkpoints.log import Checkpoint
from ringsum.checkpoints.stage import News, Start
from ringsum.checkpoints.state import NamedArrays, Shard, State, Tensor

__all__ = [
    "Changed",
    "Checkpoint",
    "Checkpoints",
    "Damaged",
    "Diverged",
    "Folder",
    "InUse",
    "NamedArrays",
    "News",
    "NotFinite",
    "Refused",
    "Shard",
    "Start",
    "State",
    "Tensor",
    "Unavailable",
]
