"""Compares a worker's data with the job's, by what the script has declared. No item is read.

The folder's record has the data's exact facts. This part of the state has the rest: the items'
ids, which older checkpoints lack, and the floats in memory, which machines may round differently.
"""

import logging
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from ringsum.job.contents import differ_by_rounding
from ringsum.job.data import Data, digest_of
from ringsum.job.errors import JobError

logger = logging.getLogger("ringsum")

_NAME = "data.values"


class Manifest:
    def __init__(
        self, data: Data, accept: Sequence[str], scored: Mapping[str, Data] | None = None
    ) -> None:
        """`scored` is the data of each evaluation."""
        self._accept = {*accept}
        self._is_accepted = bool({"data", _NAME}.intersection(accept))
        source = data.sources[0]
        self._ours: dict[str, Any] = {"ids": source.ids} if source.ids else {}
        if (contents := source.contents) and contents.first_floats:
            self._ours |= {"bits": contents.bits, "sums": contents.sums.tobytes()}
        self._ours["scored"] = {name: _items_of(each) for name, each in (scored or {}).items()}
        self._jobs = self._launch = self._ours
        """That of the state, and the one before the last load."""

    def state_dict(self) -> dict[str, Any]:
        return self._jobs

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if _differ(self._ours, state):
            if not self._is_accepted:
                raise JobError(
                    "this worker's data has other items than the job's, at the same places. Give "
                    "every worker all of the same data, and no part for its rank. If it is a new "
                    f"version, set RINGSUM_ACCEPT={_NAME}, which starts the epoch again. To start "
                    "the job again, give it a new folder"
                )
        elif state.get("bits") != self._ours.get("bits") and "bits" in state.keys() & self._ours:
            logger.warning(
                "this worker's data has other floats than the job's, but only by rounding"
            )
        self._launch, self._jobs = self._jobs, state

    def resume(self) -> bool:
        """From now on the job's items are this launch's. Returns whether they are other items."""
        saved, self._jobs = self._jobs, self._launch
        for name, digest in self._launch["scored"].items():
            is_accepted = not self._accept.isdisjoint(["data", f"data.{name}"])
            if saved.get("scored", {}).get(name, digest) != digest and not is_accepted:
                raise JobError(
                    f"the data of {name} has other items, or another version, than at the "
                    "checkpoint, so its scores cannot be compared with a best one in the state. "
                    f"To go on all the same, set RINGSUM_ACCEPT=data.{name}"
                )
        return _differ(self._launch, saved)


def _items_of(data: Data) -> str:
    """A digest that leaves out how they are batched."""
    source = data.sources[0]
    return digest_of([{k: v for k, v in source.facts.items() if k != "durations"}, source.ids])


def _differ(ours: Mapping[str, Any], theirs: Mapping[str, Any]) -> bool:
    both = ours.keys() & theirs.keys()
    if "ids" in both and ours["ids"] != theirs["ids"]:
        return True
    if "bits" not in both or ours["bits"] == theirs["bits"]:
        return False
    sums = (np.frombuffer(each["sums"]).reshape(2, -1) for each in (theirs, ours))
    return not differ_by_rounding(*sums)
