"""What tells other data, or a rank's part, from a job's own, and cannot be compared exactly.

That is its floats, which machines may round differently, and a few items of data that is not in
memory. An item may be unreadable on one machine, or augmented by a generator that is not seeded.
"""

import logging
import os
from collections.abc import Sequence
from concurrent import futures
from contextlib import closing
from typing import Any

import numpy as np
import torch

from ringsum.core.launchers import is_restart
from ringsum.job.contents import differ_by_rounding
from ringsum.job.data import BatchId, Catalogue, Data, digest_of
from ringsum.job.errors import JobError
from ringsum.job.loaders import Loaders, Read
from ringsum.job.order import SHARD_ORDER
from ringsum.torch.contents import tensors_in

logger = logging.getLogger("ringsum")

_NAME = "data.sample"
_READS = 3
"""Of each item. Random augmentation is most unlikely to give every item so often alike."""
_SECONDS_FOR_A_READ = 20.0


class Sample:
    """A part of the state. A copy or a checkpoint whose items are not this worker's is refused."""

    def __init__(self, data: Data, accept: Sequence[str]) -> None:
        self._is_accepted = any(name.partition(".")[0] in ("data", SHARD_ORDER) for name in accept)
        self._data = data
        self._ours: dict[str, Any] = {"items": _read(data)}
        if (contents := data.sources[0].contents) and contents.first_floats:
            self._ours |= {"bits": contents.bits, "sums": contents.sums.tobytes()}
        self._jobs = self._launch = self._ours

    def state_dict(self) -> dict[str, Any]:
        return self._jobs

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """The script's objects have been loaded. Items that follow those cannot be compared."""
        ours = self._ours["items"]
        differing = [a != b for a, b in zip(ours, state["items"], strict=False)]
        is_other = 2 * sum(differing) > len(differing)
        if not self._is_accepted and (
            self._has_other_floats(state) or (is_other and _read(self._data) == ours)
        ):
            raise JobError(
                "this worker's data gives other items than the job's did, at the same places. "
                "Give every worker all of the same data, and no part for its rank. If it is meant "
                f"to differ, set RINGSUM_ACCEPT={_NAME}. To start again, give the job a new folder"
            )
        self._launch, self._jobs = self._jobs, state

    def resume(self) -> None:
        """From now on the job's items are those that this launch's first workers agreed on."""
        is_read = self._launch["items"] or self._is_accepted
        self._jobs = self._launch if is_read else self._launch | {"items": self._jobs["items"]}

    def _has_other_floats(self, state: dict[str, Any]) -> bool:
        if "bits" not in state or self._ours.get("bits") in (None, state["bits"]):
            return False
        sums = (np.frombuffer(each["sums"]).reshape(2, -1) for each in (state, self._ours))
        if not differ_by_rounding(*sums):
            return True
        logger.warning("this worker's data has other floats than the job's, but only by rounding")
        return False


def _read(data: Data) -> list[str]:
    """A digest of each item, or nothing unless all can be read again and again alike."""
    digests, catalogue = [], Catalogue(data, 0, "train", is_training=True)
    places = [(BatchId(0, 0, 0), unit) for unit in data.sources[0].sample]
    # A shard's first batch may take many seconds, to fill a shuffle's buffer. So our launcher's
    # restarts are spared it. Another's are not, since torchrun restarts a worker that was refused.
    if not (is_restart() and os.getenv("RINGSUM_RESTART_COUNT")):
        firsts = [BatchId(0, at, 0) for at, source in enumerate(data.sources) if source.key]
        places += zip(firsts, map(catalogue.unit, firsts), strict=True)
    with closing(Loaders(catalogue)) as loaders:
        loaders.renew(_NAME, keeps_shards=False)
        for place in places:
            reads = (loaders.read(*place) for _ in range(_READS))
            try:
                found = {_digest(each.result(_SECONDS_FOR_A_READ)) for each in reads}
            except futures.TimeoutError:
                return []
            if len(found) > 1 or not (digest := found.pop()):
                return []
            digests.append(digest)
    return digests


def _digest(read: Read) -> str | None:
    """Two machines may compute a value's last bits differently, and name a file differently."""
    if read.pickled is None:
        return None
    if read.checksums:
        return str(read.checksums)
    if tensors := tensors_in(batch := read.batch()):
        return digest_of(sorted([[*each.shape], _roughly(each)] for each in tensors))
    return digest_of(batch)


def _roughly(tensor: torch.Tensor) -> str:
    """Each value has its own weight, since normalized items have the same mean and variance."""
    values = (tensor.abs() if tensor.is_complex() else tensor).cpu().reshape(-1).double().abs()
    total = float(values @ torch.arange(1, len(values) + 1, device="cpu").double().sin().abs())
    return f"{total:.3e}" if tensor.is_floating_point() or tensor.is_complex() else f"{total:.9e}"
