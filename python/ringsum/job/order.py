"""Checks that a shard yields the same items in the same order each time that it is read.

A *checksum* covers the keys of a shard's batches up to some position. The ledger keeps that of the
batches which have counted, and whoever reads past them must come to the same.
"""

import json
import os
from typing import Any

import numpy as np
import torch
from xxhash import xxh32_intdigest

from ringsum.job.data import BatchId, Catalogue

SHARD_ORDER = "shard-order"
"""The name that a launch accepts to have its half-read shards start again."""

CHECKSUM_BITS = (1 << 31) - 1
"""Those that a note has room for."""

Checksums = dict[BatchId, int]
"""Of all that comes before each batch in its shard."""


class Reordered(Exception):
    """One worker finds this, and its note ends the job for all."""


def extended(checksum: int, key: Any) -> int:
    def plain(each: Any) -> Any:
        if isinstance(each, np.ndarray | np.generic | torch.Tensor):
            return each.tolist()
        if isinstance(each, bytes | os.PathLike):
            return os.fsdecode(each)
        if isinstance(each, range):
            return list(each)
        raise TypeError(
            "a Stream's key(batch) must return strings or numbers, in lists or tensors, and not "
            f"a {type(each).__name__}"
        )

    text = json.dumps(plain(key) if key is None else key, default=plain, sort_keys=True)
    return xxh32_intdigest(text.encode(), checksum)


def count_of(key: Any) -> int:
    """How many items a batch's key names."""
    is_many = isinstance(key, list | tuple | range) or getattr(key, "ndim", 0) > 0
    return len(key) if is_many else 1


def check_order(
    catalogue: Catalogue, known: Checksums, batch: BatchId, checksums: tuple[int, int] | None
) -> None:
    """Compares the checksums before and after a batch with those known, and adds them to those."""
    for position, checksum in enumerate(checksums or (), batch.position):
        expected = known.setdefault(batch._replace(position=position), checksum)
        if (expected ^ checksum) & CHECKSUM_BITS:
            raise Reordered(
                f"the items up to {catalogue.describe(batch)} are not those that the job had read, "
                "so going on would repeat some and miss others. Has the shard changed? If read() "
                "shuffles, seed that, as in .shuffle(1000, seed=random.getrandbits(30)). If a "
                f"resume is then refused too, launch it once with RINGSUM_ACCEPT={SHARD_ORDER}, "
                "which starts the half-read shards again"
            )
