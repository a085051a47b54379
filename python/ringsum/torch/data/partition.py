"""Cuts an epoch of an indexed dataset into steps, and each step into every worker's batches.

All of it is a pure function of a `Deal`, so workers agree without a message, and a checkpoint need
hold only that and a count of steps.
"""

import base64
import heapq
import math
import zlib
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
import torch
from numpy.typing import NDArray

Indices = NDArray[np.int64]
Lengths = NDArray[np.float64]

_SMALLEST_STEP = 1 / 8
"""Of a full one. The noise in a gradient grows as its samples get fewer."""


@dataclass(frozen=True, kw_only=True)
class Deal:
    samples: int
    workers: int
    batch_size: int
    accumulation: int
    drop_last: bool
    lengths: int | None
    """A checksum of the samples' lengths, if steps are made by those."""
    shuffle: bool
    seed: int
    epoch: int = 0
    shift: int = 0
    """From the epoch to what the script gives its sampler's `set_epoch`."""
    number: int = 0
    """How often this epoch has been dealt anew, as for another number of workers."""
    left: str | None = None
    """Then, a bit for each sample that it had left."""
    extra: list[int] = field(default_factory=list)
    """Samples that an earlier epoch owes, in a checkpoint from before lockstep."""
    leaves_none_idle: bool = False
    """False in an epoch that began before lockstep, which must keep its steps."""

    @property
    def share(self) -> int:
        """A worker's samples in a full step."""
        return self.batch_size * self.accumulation

    @property
    def least_share(self) -> int:
        """Two samples to a batch, for BatchNorm, if half a step has so many."""
        return (2 if self.batch_size > 3 else 1) * self.accumulation


def as_bits(samples: Indices, count: int) -> str:
    is_left = np.bincount(samples, minlength=count) > 0
    return base64.b64encode(zlib.compress(np.packbits(is_left).tobytes())).decode()


def order_of(deal: Deal) -> Indices:
    """That of DistributedSampler."""
    if deal.shuffle:
        generator = torch.Generator().manual_seed(deal.seed + deal.epoch + deal.shift)
        order = torch.randperm(deal.samples, generator=generator, device="cpu").numpy()
    else:
        order = np.arange(deal.samples)
    if deal.left is not None:
        bits = np.frombuffer(zlib.decompress(base64.b64decode(deal.left)), np.uint8)
        order = order[np.unpackbits(bits)[order] == 1]
    return np.concatenate([np.array(deal.extra, np.int64), order])


def into_steps(
    deal: Deal, order: Indices, lengths: Lengths | None, most_workers: int = 0
) -> list[Indices]:
    """A full step is one of `most_workers`, if the job has had more than it has now."""
    row = deal.workers * deal.batch_size
    if deal.left is None and deal.drop_last and len(order) >= row:
        order = order[: len(order) // row * row]
    if not len(order):
        return []
    full = min(max(deal.workers, most_workers) * deal.share, deal.samples)
    fewest = math.ceil(min(_SMALLEST_STEP * full, deal.workers * deal.share / 2))
    if deal.leaves_none_idle and deal.batch_size > 1 and not deal.drop_last:
        fewest = max(fewest, deal.workers * deal.least_share)
    if lengths is not None:
        return _steps_of_like_length(deal, lengths, order, fewest)
    # A resume must not make the batch of one that the script was spared without it.
    least = 2 * deal.accumulation if deal.number and deal.batch_size > 2 else 0
    ends = range(0, len(order), deal.workers * deal.share)[1:]
    unit = deal.share if keeps_batches_whole(deal, len(order)) else 1
    return _cut(order, ends, max(least, fewest), unit)


def keeps_batches_whole(deal: Deal, samples: int) -> bool:
    """Whether the script relies on full batches, which would not come about by themselves."""
    ends_short = deal.accumulation > 1 and not samples % deal.batch_size
    return deal.drop_last and deal.lengths is None and bool(deal.number or ends_short)


def fills_steps(deal: Deal, steps: Sequence[Indices]) -> bool:
    """Whether every worker has `accumulation` batches in each. One long sample may be a share."""
    least = deal.share if deal.drop_last else deal.accumulation
    return deal.lengths is None and min(map(len, steps)) >= deal.workers * least


def share_of(deal: Deal, step: Indices, lengths: Lengths | None, rank: int) -> Indices:
    """The last ranks have nothing if there are too few samples for all."""
    if lengths is not None:
        return balance(step, lengths, deal.workers)[rank]
    if not deal.drop_last:
        busy = min(deal.workers, -(-len(step) // deal.share))
        if deal.leaves_none_idle and len(step) >= deal.workers * deal.least_share:
            busy = deal.workers
        return step[rank::busy] if rank < busy else step[:0]
    even = len(step) - len(step) % (deal.workers * deal.batch_size)
    odd = step[even + rank * deal.batch_size :][: deal.batch_size]
    return np.concatenate([step[rank : even : deal.workers], odd])


def into_batches(deal: Deal, share: Indices, lengths: Lengths | None) -> list[list[int]]:
    """As many as `accumulation`, unless there are too few samples for so many, or for full ones."""
    count, size = deal.accumulation, deal.batch_size
    if not len(share):
        return []
    if deal.drop_last and lengths is None:
        parts = [np.resize(share[at : at + size], size) for at in range(0, len(share), size)]
    elif len(share) < count:
        parts = [share] if len(share) <= size else [*share[:, None]]
    else:
        parts = np.array_split(share, count) if lengths is None else balance(share, lengths, count)
    return [part.tolist() for part in parts]


def _cut(samples: Indices, ends: Sequence[int], least: int, unit: int = 1) -> list[Indices]:
    """Into steps. If the last would be tiny, the last two share alike, in whole units."""
    if ends and len(samples) - ends[-1] < least:
        start = ends[-2] if len(ends) > 1 else 0
        ends = [*ends[:-1], start + -(-(len(samples) - start) // (2 * unit)) * unit]
    return np.split(samples, ends)


def _steps_of_like_length(
    deal: Deal, lengths: Lengths, samples: Indices, fewest: int
) -> list[Indices]:
    """A step's samples are of like length, so that batches are even once padded too."""
    workers, descending = deal.workers, np.sort(lengths[samples])[::-1]
    totals = np.concatenate([[0], np.cumsum(descending)])
    # A little noise in the order gives a sample other neighbours in each epoch.
    noise = min(0.1, 0.01 * deal.share)
    # The odd ones go to the first step, whose lengths differ most and so are easiest to balance.
    ends, start, end = [], 0, len(samples) % workers
    while (end := end + workers * deal.share) < len(samples):
        # One very long sample is a worker's whole share, and the others need as much.
        needed = totals[start] + workers * descending[start] * (1 + noise)
        end += -(-max(0, int(np.searchsorted(totals, needed)) - end) // workers) * workers
        if end < len(samples):
            ends.append(start := end)
    # A few short samples cannot be balanced, so they join the step before if that has room.
    are_few = len(ends) > 1 and len(samples) - ends[-1] < workers * deal.share / 2
    if are_few and totals[-1] - totals[ends[-2]] <= totals[ends[0]]:
        ends.pop()
    rng = np.random.default_rng((deal.seed, deal.epoch, deal.number))
    keys = lengths[samples] * (1 + noise * rng.random(len(samples)) * deal.shuffle)
    rows = _cut(samples[np.argsort(-keys, kind="stable")], ends, fewest)
    return [rows[index] for index in rng.permutation(len(rows))] if deal.shuffle else rows


def balance(samples: Indices, lengths: Lengths, parts: int) -> list[Indices]:
    """The longest sample first, each to the part that has least so far."""
    ordered = samples[np.argsort(-lengths[samples], kind="stable")]
    loads = [(0.0, 0, part) for part in range(parts)]
    shares: list[list[int]] = [[] for _ in range(parts)]
    for sample, length in zip(ordered.tolist(), lengths[ordered].tolist(), strict=True):
        load, count, part = loads[0]
        shares[part].append(sample)
        heapq.heapreplace(loads, (load + length, count + 1, part))
    return [np.array(share, np.int64) for share in shares]
