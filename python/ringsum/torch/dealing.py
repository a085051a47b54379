"""Which samples each worker trains on in each step, so that each counts once in an epoch.

Every worker runs the same `Dealer` on the same committed steps, so they need not talk about it.

An epoch is made of passes. A pass deals its samples to a fixed list of workers, all in advance, so
that loaders can prefetch. What did not count is the next pass's, and the epoch ends when nothing is
left. A worker that is not on the list ends the pass early.
"""

import base64
import heapq
import zlib
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from ringsum.collectives import by_number

Indices = NDArray[np.int64]

# A worker that is skipped for being late is absent for a step or two, and keeps its place.
_ABSENT_STEPS = 4


@dataclass(frozen=True)
class Rules:
    samples: int
    batch_size: int
    accumulation: int = 1
    shuffle: bool = True
    drop_last: bool = False
    seed: int = 0
    lengths: NDArray[np.float64] | None = None

    @property
    def share(self) -> int:
        """A worker's samples in a full step."""
        return self.batch_size * self.accumulation


class Pass:
    """Some samples, cut into steps, and each step into a share for every worker."""

    def __init__(self, rules: Rules, samples: Indices, workers: int, seed: Sequence[int]) -> None:
        self._rules, self._workers = rules, workers
        if rules.lengths is None:
            size = workers * rules.share
            self.rows = np.split(samples, range(size, len(samples), size))
        else:
            self.rows = _rows_of_like_length(rules, rules.lengths, samples, workers, seed)

    def shares(self, step: int) -> list[Indices]:
        """By the workers' places on the list. The last ones may have nothing."""
        row, rules = self.rows[step], self._rules
        if rules.lengths is not None:
            return _balance(row, rules.lengths, self._workers)
        # Few samples make a few full batches, and not many tiny ones.
        busy = -(-len(row) // rules.share)
        return [row[place::busy] if place < busy else row[:0] for place in range(self._workers)]

    def batches(self, share: Indices) -> list[list[int]]:
        """A share as micro-batches."""
        count, lengths = self._rules.accumulation, self._rules.lengths
        if len(share) < count:
            # No micro-batch may be empty, and the mean of equal gradients is that gradient.
            return [share.tolist()] * count
        parts = np.array_split(share, count) if lengths is None else _balance(share, lengths, count)
        return [part.tolist() for part in parts]


class Dealer:
    def __init__(self, rules: Rules, workers: Sequence[str]) -> None:
        self.rules = rules
        self._founders = sorted(workers, key=by_number)
        self.steps = 0
        """Since training began."""
        self.epoch = 0
        self._last_seen = dict.fromkeys(self._founders, 0)
        self._lost: dict[int, list[int]] = {}
        """For some steps of this pass, the places whose shares did not count."""
        self._start_pass(0, self._founders, None)
        self.steps_per_epoch = len(self.plan.rows)
        """If the first workers all count in every step."""

    def advance(self, members: Sequence[str] | None, counted: Collection[int]) -> None:
        """Takes a step's members, and the places on the list of those whose share counted.

        A refused step has no members. Its samples are skipped, or one bad one would come for ever.
        """
        self.steps += 1
        if members is not None:
            self._last_seen |= dict.fromkeys(members, self.steps)
            lost = [place for place in range(len(self.workers)) if place not in counted]
            if lost:
                self._lost[self.position] = lost
                shares = self.plan.shares(self.position)
                self.samples_left += sum(len(shares[place]) for place in lost)
        self.samples_left -= len(self.plan.rows[self.position])
        self.position += 1
        if self.position == len(self.plan.rows) or not set(members or ()) <= set(self.workers):
            latest = max(self._last_seen.values())
            self._last_seen = {
                name: step
                for name, step in self._last_seen.items()
                if step > latest - _ABSENT_STEPS
            }
            # Those that are surely there come first, since a short pass may reach no others.
            order = sorted(self._last_seen, key=lambda n: (-self._last_seen[n], by_number(n)))
            self._deal_the_rest(order)

    def skip(self, steps: int) -> None:
        """As if that many steps had gone by without a fault."""
        self.steps, (self.epoch, position) = steps, divmod(steps, self.steps_per_epoch)
        self._last_seen = dict.fromkeys(self._founders, steps)
        self._start_pass(0, self._founders, None)
        self.position = position
        self.samples_left = sum(map(len, self.plan.rows[position:]))

    def resume(self) -> None:
        """The state came from a checkpoint, which other workers may have made."""
        self._last_seen = dict.fromkeys(self._founders, self.steps)
        if set(self.workers) != set(self._founders):
            self._deal_the_rest(self._founders)

    def state_dict(self) -> dict[str, Any]:
        """Text and numbers: at most a bit for each sample, and a number for each lost share."""
        return {
            "samples": self.rules.samples,
            "steps": self.steps,
            "epoch": self.epoch,
            "pass": self._number,
            "workers": list(self.workers),
            "left": self._left,
            "position": self.position,
            "samples_left": self.samples_left,
            "lost": [[step, list(places)] for step, places in self._lost.items()],
            "last_seen": dict(self._last_seen),
        }

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        if state["samples"] != self.rules.samples:
            raise ValueError(
                f"the loader's state is for {state['samples']} samples, and the dataset has "
                f"{self.rules.samples}"
            )
        self.steps, self.epoch = state["steps"], state["epoch"]
        self._start_pass(state["pass"], state["workers"], state["left"])
        self.position, self._lost = state["position"], dict(state["lost"])
        self._last_seen, self.samples_left = dict(state["last_seen"]), state["samples_left"]

    def _deal_the_rest(self, workers: Sequence[str]) -> None:
        left = np.zeros(self.rules.samples, bool)
        for row in self.plan.rows[self.position :]:
            left[row] = True
        for step, places in self._lost.items():
            shares = self.plan.shares(step)
            left[np.concatenate([shares[place] for place in places])] = True
        if left.any():
            packed = base64.b64encode(zlib.compress(np.packbits(left).tobytes())).decode()
            self._start_pass(self._number + 1, workers, packed)
        else:
            self.epoch += 1
            self._start_pass(0, workers, None)

    def _start_pass(self, number: int, workers: Sequence[str], left: str | None) -> None:
        """`left` has a bit for each sample, and is None for a whole epoch."""
        rules = self.rules
        if rules.shuffle:
            # The order of DistributedSampler, and of Accelerate's and Trainer's samplers.
            generator = torch.Generator().manual_seed(rules.seed + self.epoch)
            order = torch.randperm(rules.samples, generator=generator, device="cpu").numpy()
        else:
            order = np.arange(rules.samples)
        if left is not None:
            bits = np.frombuffer(zlib.decompress(base64.b64decode(left)), np.uint8)
            order = order[np.unpackbits(bits)[order] == 1]
        elif rules.drop_last and len(order) >= (full := len(workers) * rules.batch_size):
            order = order[: len(order) // full * full]
        self.workers = list(workers)
        self.plan = Pass(rules, order, len(workers), (rules.seed, self.epoch, number))
        self.position = 0
        """The next step, within the pass."""
        self.samples_left = len(order)
        """In this epoch."""
        self._number, self._left = number, left
        self._lost = {}


def _rows_of_like_length(
    rules: Rules, lengths: NDArray[np.float64], samples: Indices, workers: int, seed: Sequence[int]
) -> list[Indices]:
    """A step's samples are of like length, so that batches are even once padded too."""
    descending = np.sort(lengths[samples])[::-1]
    totals = np.concatenate([[0], np.cumsum(descending)])
    # A little noise in the order gives a sample other neighbours in each epoch.
    noise = min(0.1, 0.01 * rules.share)
    # The odd ones go to the first step, whose lengths differ most and so are easiest to balance.
    ends, start, end = [], 0, len(samples) % workers
    while (end := end + workers * rules.share) < len(samples):
        # One very long sample is a worker's whole share, and the others need as much.
        needed = totals[start] + workers * descending[start] * (1 + noise)
        end += -(-max(0, int(np.searchsorted(totals, needed)) - end) // workers) * workers
        if end < len(samples):
            ends.append(start := end)
    # A few short samples cannot be balanced, so they join the step before if that has room.
    are_few = len(ends) > 1 and len(samples) - ends[-1] < workers * rules.share / 2
    if are_few and totals[-1] - totals[ends[-2]] <= totals[ends[0]]:
        ends.pop()
    rng = np.random.default_rng(seed)
    keys = lengths[samples] * (1 + noise * rng.random(len(samples)) * rules.shuffle)
    rows = np.split(samples[np.argsort(-keys, kind="stable")], ends)
    return [rows[index] for index in rng.permutation(len(rows))] if rules.shuffle else rows


def _balance(samples: Indices, lengths: NDArray[np.float64], parts: int) -> list[Indices]:
    """The longest sample first, each to the part that has least so far."""
    ordered = samples[np.argsort(-lengths[samples], kind="stable")]
    loads = [(0.0, 0, part) for part in range(parts)]
    shares: list[list[int]] = [[] for _ in range(parts)]
    for sample, length in zip(ordered.tolist(), lengths[ordered].tolist(), strict=True):
        load, count, part = loads[0]
        shares[part].append(sample)
        heapq.heapreplace(loads, (load + length, count + 1, part))
    return [np.array(share, np.int64) for share in shares]
