"""Tells a save that a run has gone on from, and so outgrown, from one that may be irreplaceable.

A save is outgrown if the model had this run's first weights when it was made, and it holds them.
The first is told by a label in an extended attribute, and the second by reading the save. On a file
system that has no such attributes, no save is ever known to be outgrown.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from ringsum.core import files
from ringsum.core.searching import missing_from

_WEIGHTS, _OUTGROWN = "user.ringsum.weights", "user.ringsum.outgrown"


class Lineage:
    def __init__(self) -> None:
        self.weights: Callable[[], int | None] = lambda: None
        """Gives the digest of the model's weights as they are now, if it can."""
        self.origin: int | None = None
        """That digest when this run began to train."""
        self.excerpts: list[bytes] = []
        """And some bytes of those weights."""

    def label(self, save: Path) -> None:
        has_trained = self.origin is not None and (weights := self.weights()) != self.origin
        _write(save, _WEIGHTS, weights if has_trained else None)

    def is_origin(self, save: Path) -> bool:
        """Whether this run began with the weights that another has saved there."""
        if self.origin is not None and _says(save, _WEIGHTS, self.origin):
            with suppress(OSError):
                return not missing_from(save, self.excerpts)
        return False

    def note_kept(self, save: Path) -> None:
        _write(save, _OUTGROWN, self.is_origin(save))


def is_outgrown(kept: Path) -> bool:
    return _says(kept, _OUTGROWN, True)


def _labels(save: Path, value: object) -> dict[Path, bytes]:
    """With each file's size and time, so that a change to it voids its label."""
    return {save / name: f"{value} {size} {at}".encode() for name, size, at in files.stamp(save)}


def _write(save: Path, key: str, value: object) -> None:
    with suppress(OSError):
        for path, label in _labels(save, value).items():
            os.setxattr(path, key, label, follow_symlinks=False)


def _says(save: Path, key: str, value: object) -> bool:
    with suppress(OSError):
        labels = _labels(save, value)
        found = {path: os.getxattr(path, key, follow_symlinks=False) for path in labels}
        return bool(found) and found == labels
    return False
