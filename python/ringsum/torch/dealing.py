"""Which samples each worker trains on in each step, so that each counts once in an epoch.

Every worker runs the same `Dealer` on the same committed steps, so they need not talk about it.

An epoch is made of passes. A pass deals its samples to a fixed list of workers, all in advance, so
that loaders can prefetch. What did not count is the next pass's, and the epoch ends when nothing is
left. A worker that is not on the list ends the pass early, as does a sample that is dropped.

There are two exceptions. Samples too few for a step are postponed to the next epoch, and a sample
that keeps killing its readers is dropped.
"""

import base64
import dataclasses
import heapq
import logging
import math
import zlib
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from ringsum.core.errors import Error
from ringsum.core.exchanges import by_number

logger = logging.getLogger("ringsum")

Indices = NDArray[np.int64]

# A worker that is skipped for being late is absent for a step or two, and keeps its place.
ABSENT_STEPS = 4
SMALLEST_STEP = 1 / 8
"""Of a full one. The noise in a gradient grows as its samples get fewer."""
TRIES = 4
"""A sample is dropped when so many workers in a row have gone while they had it."""
_SHARED_TRIES = 2
"""A bad sample's neighbours share its first tries. One chance death more must not drop them."""
MISSES = 12
"""Or when it has been dealt out again so often in vain. A ring that waits for a worker to restart
never shows that it has gone."""


@dataclass(frozen=True)
class Rules:
    samples: int
    batch_size: int
    accumulation: int = 1
    shuffle: bool = True
    drop_last: bool = False
    seed: int = 0
    lengths: NDArray[np.float64] | None = None
    sharding: str = ""
    """How a framework shares out an epoch on DDP, which an undisturbed one then follows: by samples
    that are "padded" or "trimmed", as by a DistributedSampler, or by whole "batches"."""
    workers: int = 0
    """Over how many it does that."""
    tail: str = "short"
    """Batches too few for a step make a "short" one, or are "dropped". If it is "fixed", the short
    one comes at the end of the framework's epoch, wherever the data's ends."""

    @property
    def share(self) -> int:
        """A worker's samples in a full step."""
        return self.batch_size * self.accumulation

    @cached_property
    def shard(self) -> int:
        """With `sharding`, a worker's samples in an epoch."""
        unit = self.batch_size if self.sharding == "batches" else 1
        is_trimmed = self.sharding == "trimmed" or (self.sharding == "batches" and self.drop_last)
        count = unit * (math.floor if is_trimmed else math.ceil)(self.samples / unit / self.workers)
        count -= count % self.batch_size * self.drop_last
        whole_steps = -(-count // self.batch_size) // self.accumulation
        return min(count, whole_steps * self.share) if self.tail == "dropped" else count

    @property
    def shard_batches(self) -> int:
        return -(-self.shard // self.batch_size)

    @property
    def shard_steps(self) -> int:
        return -(-self.shard // self.share)

    @cached_property
    def summary(self) -> dict[str, Any]:
        """Small enough to save, and to compare between workers."""
        values = {field.name: getattr(self, field.name) for field in dataclasses.fields(self)}
        checksum = None if self.lengths is None else zlib.crc32(self.lengths.tobytes())
        return values | {"lengths": checksum}

    def fewest(self, workers: int, founders: int) -> int:
        """Samples for a step of their own. A full step is one of all the job's workers.

        Under a quarter of those need only half of what they can take, or none could ever be late.
        """
        full = min(max(workers, founders) * self.share, self.samples)
        return math.ceil(min(SMALLEST_STEP * full, workers * self.share / 2))


class Pass:
    """Some samples, cut into steps, and each step into a share for every worker."""

    def __init__(
        self, rules: Rules, samples: Indices, deal: "_Deal", seed: Sequence[int], place: int
    ) -> None:
        """`place` is that of its first step, in the framework's epoch."""
        workers = len(deal.workers)
        self._rules, self._workers, self._deal = rules, workers, deal
        self.fewest = rules.fewest(workers, deal.founders)
        self._is_usual = workers == rules.workers and deal == _Deal(0, deal.workers)
        is_dealt_again = bool(deal.number or rules.sharding) and not self._is_usual
        ends_short = rules.accumulation > 1 and not (
            self._is_usual or len(samples) % rules.batch_size
        )
        self._is_full = rules.drop_last and rules.lengths is None and (is_dealt_again or ends_short)
        """The script relies on full batches, which would not come about by themselves."""
        self._counts = np.full(len(samples) // (workers * rules.batch_size) + 1, rules.accumulation)
        if rules.sharding and (self._is_usual or rules.tail == "fixed"):
            short = (rules.shard_batches - 1) % rules.accumulation + 1
            self._counts[rules.shard_steps - 1 - place :: rules.shard_steps] = short
        ends = np.cumsum(self._counts) * workers * rules.batch_size
        ends = ends[ends < len(samples)].tolist()
        if self._is_usual and rules.sharding == "batches":
            samples = samples.reshape(-1, workers, rules.batch_size).swapaxes(1, 2).ravel()
        if rules.lengths is not None:
            self.rows = _rows_of_like_length(
                rules, rules.lengths, samples, workers, seed, self.fewest
            )
        elif self._is_usual or self._counts[: len(ends) + 1][-2:].min() < rules.accumulation:
            self.rows = np.split(samples, ends)
        else:
            # A fault must not make the batch of one that the script was spared without it.
            least = 2 * rules.accumulation if deal.number and rules.batch_size > 2 else 0
            unit = rules.share if self._is_full else 1
            self.rows = _cut(samples, ends, max(least, self.fewest), unit)

    def batch_count(self, step: int) -> int:
        """The same on every worker."""
        return int(self._counts[step]) if self._rules.sharding else self._rules.accumulation

    def shares(self, step: int) -> list[Indices]:
        """By the workers' places on the list. The last ones may have nothing."""
        row, rules = self.rows[step], self._rules
        if rules.lengths is not None:
            return _balance(row, rules.lengths, self._workers)
        # Few samples make a few full batches, unless a bad one is to be told from its neighbours.
        # Some layers refuse a batch of one sample, so that is the last resort.
        suspects, count = self._deal.suspects if step == 0 else [], self.batch_count(step)
        on_trial, share = self._deal.on_trial if suspects else 0, count * rules.batch_size
        if self._is_full and not on_trial:
            full = len(row) // share
            parts = [*row[: full * share].reshape(share, full).T, row[full * share :]]
            return [*parts, *[row[:0]] * self._workers][: self._workers]
        on_trial = on_trial if self._deal.may_be_alone else min(on_trial, len(row) // 2)
        apart = max(min(len(suspects), len(row) // (2 * count)), on_trial)
        busy = min(self._workers, max(apart, -(-len(row) // share)))
        busy = self._workers if self._is_usual else busy
        return [row[place::busy] if place < busy else row[:0] for place in range(self._workers)]

    def repeats(self, share: Indices) -> int:
        """How many of a share's batches only fill its step. They come first, and are taken back."""
        batches, rest = divmod(len(share), self._rules.batch_size)
        is_filled = self._is_full and batches and not (rest or self._rules.sharding)
        return max(0, self._rules.accumulation - batches) if is_filled else 0

    def batches(self, share: Indices, step: int = 0) -> list[list[int]]:
        """A share as micro-batches."""
        count, lengths, size = self.batch_count(step), self._rules.lengths, self._rules.batch_size
        if self._is_usual and -(-len(share) // size) == count:
            return [share[at : at + size].tolist() for at in range(0, len(share), size)]
        if self._is_full and len(share) < count * size:
            return np.resize(share, (count, size)).tolist()
        if self._deal.on_trial and len(share) < 2 * count and 0 < len(share) <= size:
            return [share.tolist()] * count  # Or a pair would be two batches of one.
        if len(share) < count:
            # No micro-batch may be empty, and the mean of equal gradients is that gradient.
            whole = share.tolist()
            return [whole] * count if len(whole) <= size else np.resize(share, (count, 1)).tolist()
        parts = np.array_split(share, count) if lengths is None else _balance(share, lengths, count)
        return [part.tolist() for part in parts]


@dataclass(frozen=True)
class _Deal:
    """All that a pass is made from, besides the rules and the epoch."""

    number: int
    workers: list[str]
    left: str | None = None
    """A bit for each sample, or None for a whole epoch."""
    extra: list[int] = dataclasses.field(default_factory=list)
    """Samples that an earlier epoch still owes. They come first."""
    dropped: list[int] = dataclasses.field(default_factory=list)
    suspects: list[int] = dataclasses.field(default_factory=list)
    """Samples that a worker has gone with. They come first of all, so each goes to another."""
    on_trial: int = 0
    """How many of those, from the first, are near to being dropped."""
    may_be_alone: bool = False
    """Pairs have not told them apart, so a share may have only one."""
    founders: int = dataclasses.field(default=0, compare=False)
    """How many the job began with, if `workers` may be fewer. A checkpoint's job had its own."""


class Dealer:
    def __init__(self, rules: Rules, workers: Sequence[str]) -> None:
        self.rules = rules
        self._founders = sorted(workers, key=by_number)
        self.steps = 0
        """Since training began."""
        self.epoch = self._epoch_began = 0
        self.lost = 0
        """Batches that were owed when the script ended an epoch at its usual length."""
        self.postponed: list[int] = []
        """What the last epoch left to this one."""
        self.readable: list[int] = []
        """A batch that has counted, and so is safe to give to a worker that has none."""
        self._last_seen = dict.fromkeys(self._founders, 0)
        self._lost: dict[int, list[int]] = {}
        """For some steps of this pass, the places whose shares did not count."""
        self._first_miss: dict[str, list[int]] = {}
        """For some workers, the first share that they have missed since they last counted."""
        self._tries: dict[int, int] = {}
        """For some samples, how many workers have gone with them since they last counted."""
        self._misses: dict[int, int] = {}
        """For some samples, how often they have been dealt out again and lost."""
        self._unproven: set[str] = set()
        """Workers that have gone with some samples, and have finished none since."""
        self._voids = 0
        """The latest steps in a row that came to nothing, for too few of their samples."""
        self._limit = 0
        self._shift = 0
        """From the epoch to what the script gives its sampler's `set_epoch`."""
        self._start_pass(_Deal(0, self._founders))
        self.steps_per_epoch = len(self.plan.rows)
        """If the first workers all count in every step."""
        self.surplus = 0
        """How many more steps were planned for the epochs so far, when those had another length."""
        self.last_epoch: int | None = None
        """It has no other to leave samples to."""
        self.is_open_ended = False
        """The script has not said which epoch is its last, so any may be."""
        self.repeated_calls: list[int] = []
        """For a restarted worker: the set-up's calls that have come again at an epoch's top."""
        self.top_seed: list[int] = []
        """An epoch, the sampler's first seed, and the one that it had at that epoch's top."""
        self.counts_apart = False
        """The job began its first epoch without asking which that was, and so counts them."""

    @property
    def workers(self) -> list[str]:
        return self._deal.workers

    @property
    def dropped(self) -> list[int]:
        return sorted(sample for sample, tries in self._tries.items() if tries >= TRIES)

    @property
    def planned_steps(self) -> int | None:
        """Up to the end of the last epoch, had there been no fault."""
        last = self.epoch if self.is_open_ended else self.last_epoch
        return None if last is None else (last + 1) * self.steps_per_epoch + self.surplus

    @property
    def batch_count(self) -> int:
        """In the next step."""
        return self.plan.batch_count(self.position)

    @property
    def least(self) -> int:
        """With fewer samples the next step is void. One that was dealt fewer needs them all.

        A framework's steps are DDP's, and a sample on trial must not hold up the others.
        """
        if self.rules.sharding or self._deal.on_trial or self._voids > ABSENT_STEPS:
            return 0
        return min(self.plan.fewest, len(self.plan.rows[self.position]))

    @property
    def batches_per_epoch(self) -> int:
        rules = self.rules
        return rules.shard_batches if rules.sharding else self.steps_per_epoch * rules.accumulation

    @property
    def progress(self) -> float:
        return self.epoch + 1 - min(1, self.samples_left / self.rules.samples)

    @property
    def steps_in_epoch(self) -> int:
        return self.steps - self._epoch_began

    def has_steps_left(self, steps: int) -> bool:
        """Just so many in this epoch, if nothing more is lost."""
        return self.position == len(self.plan.rows) - steps and not self._lost

    def limit(self, steps: int) -> None:
        """Ends every epoch after so many steps, if it has more."""
        if steps < self.steps_per_epoch:
            self.steps_per_epoch = self._limit = steps

    def set_epoch(self, epoch: int) -> None:
        """An epoch that has begun keeps its order."""
        if epoch != self.epoch + self._shift and self._is_order_open:
            self._shift = epoch - self.epoch
            self._start_pass(self._deal, self.position)

    def reorder(self, changes: Mapping[str, Any]) -> None:
        """Takes another `shuffle` or `seed`, for what is left of this epoch too."""
        if all(getattr(self.rules, key) == value for key, value in changes.items()):
            return
        self.rules = dataclasses.replace(self.rules, **changes)
        if self.position:
            self._deal_the_rest(self._next_workers(), may_wait=False)
        else:
            self._start_pass(self._deal)

    def share_of(self, worker: str, position: int) -> Indices:
        if worker not in self.workers:
            return np.empty(0, np.int64)
        return self.plan.shares(position)[self.workers.index(worker)]

    def advance(
        self, members: Collection[str] | None, skipped: Collection[str] = (), is_void: bool = False
    ) -> None:
        """Takes the workers whose gradients counted in a step, and the rest of its ring.

        A refused step has neither. Its samples are skipped, or one bad one would come for ever.
        Those of a void step are all dealt again, though its members have shown theirs to be sound.
        """
        self.steps, self._is_order_open = self.steps + 1, False
        present, dropped = {*(members or ()), *skipped}, self.dropped
        if members is not None:
            self._settle(set(members), present, is_void)
        self._voids = self._voids + 1 if is_void else 0
        self.samples_left -= len(self.plan.rows[self.position])
        self.position += 1
        # What was lost joins the last step's samples, or it might be too little for a step.
        is_over = is_void or self.position >= len(self.plan.rows) - bool(self._lost)
        if self._limit and self.steps % self._limit == 0:
            self.cut_epoch_short()
        elif is_over or self.dropped != dropped or not present <= set(self.workers):
            is_last = self.is_open_ended or self.epoch == self.last_epoch
            self._deal_the_rest(self._next_workers(), may_wait=not is_last)

    def let_the_rest_go(self, why: str) -> None:
        """Before `cut_epoch_short`."""
        self.lost += (batches := -(-self.samples_left // self.rules.batch_size))
        logger.warning("%d batches are let go, %d so far: %s", batches, self.lost, why)

    def cut_epoch_short(self) -> None:
        self.epoch, self.postponed, self._epoch_began = self.epoch + 1, [], self.steps
        deal = _Deal(0, self._next_workers(), dropped=self.dropped, founders=len(self._founders))
        self._start_pass(deal)

    def skip(self, steps: int) -> None:
        """As if that many steps had gone by without a fault."""
        self.steps, (self.epoch, position) = steps, divmod(steps, self.steps_per_epoch)
        self._last_seen, self.surplus = dict.fromkeys(self._founders, steps), 0
        self._epoch_began = steps - position
        self.postponed, self._first_miss, self._tries, self._misses = [], {}, {}, {}
        self._start_pass(_Deal(0, self._founders), position)
        self._is_order_open = True

    def recount(self, steps: int) -> None:
        """After `resume`, if a framework counts otherwise. The place in the data stays."""
        self._epoch_began += steps - self.steps
        self.steps, self._last_seen = steps, dict.fromkeys(self._founders, steps)
        # The framework's short step has moved.
        if self.position:
            self._deal_the_rest(self._founders, may_wait=False)
        else:
            self._start_pass(self._deal)

    def resume(self, state: Mapping[str, Any]) -> None:
        """From a checkpoint, which other workers may have made, with other batches."""
        ours = self.rules
        try:
            self.load_state_dict(state)
        finally:
            saved, self.rules = self.rules, ours
        self._last_seen, self._first_miss = dict.fromkeys(self._founders, self.steps), {}
        self._unproven = set()
        theirs = state["steps_per_epoch"]
        epochs = self.epoch + self.position / theirs
        self.surplus += math.ceil(epochs * (theirs - self.steps_per_epoch))
        if ours.sharding and not self.position and self._deal == _Deal(0, self.workers):
            self._start_pass(_Deal(0, self._founders))
        elif saved.summary != ours.summary or set(self.workers) != set(self._founders):
            self._deal_the_rest(self._founders, may_wait=False)  # This may be the last epoch.
        if self.dropped:
            logger.warning("the checkpoint has dropped samples %s as unreadable", self.dropped)

    def fingerprint(self) -> bytes:
        """Differs between two dealers that have come apart."""
        place = (self.steps, self.epoch, self._deal.number, self.position, self.samples_left)
        return repr((place, self._shift, self.rules.shuffle, self.rules.seed)).encode()

    def state_dict(self) -> dict[str, Any]:
        """Text and numbers: at most a bit for each sample, and a number for each lost share."""
        return {
            "rules": dict(self.rules.summary),
            "steps": self.steps,
            "epoch": self.epoch,
            "shift": self._shift,
            "steps_per_epoch": self.steps_per_epoch,
            "surplus": self.surplus,
            "deal": dataclasses.asdict(self._deal),
            "position": self.position,
            "samples_left": self.samples_left,
            "postponed": list(self.postponed),
            "readable": list(self.readable),
            "lost": [[step, list(places)] for step, places in self._lost.items()],
            "last_seen": dict(self._last_seen),
            "first_miss": dict(self._first_miss),
            "unproven": sorted(self._unproven),
            "repeated_calls": list(self.repeated_calls),
            "counts_apart": self.counts_apart,
            "top_seed": [*self.top_seed],
            "tries": [list(each) for each in self._tries.items()],
            "misses": [list(each) for each in self._misses.items()],
            "voids": self._voids,
            "epoch_began": self._epoch_began,
            "let_go": self.lost,
        }

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Takes the state's rules too, since its place is a count of their steps."""
        theirs, lengths = state["rules"], self.rules.lengths
        if theirs["samples"] != self.rules.samples:
            raise ValueError(
                f"the loader's state is for {theirs['samples']} samples, and the dataset has "
                f"{self.rules.samples}"
            )
        if theirs["lengths"] not in (None, self.rules.summary["lengths"]):
            raise ValueError(
                "the loader's state was saved with other lengths=, so which samples have counted "
                "cannot be told. Give those lengths, or call resume_at() in place of loading it"
            )
        self.rules = Rules(**{**theirs, "lengths": None if theirs["lengths"] is None else lengths})
        self.steps, self.epoch, self._shift = state["steps"], state["epoch"], state["shift"]
        self._start_pass(_Deal(**state["deal"]), state["position"])
        self._lost = dict(state["lost"])
        self._last_seen, self.samples_left = dict(state["last_seen"]), state["samples_left"]
        self.postponed, self.readable = list(state["postponed"]), list(state["readable"])
        self._first_miss, self._tries = dict(state["first_miss"]), dict(state["tries"])
        self._misses, self.surplus = dict(state["misses"]), state["surplus"]
        self._unproven, self._voids = set(state.get("unproven", ())), state.get("voids", 0)
        self.repeated_calls = list(state.get("repeated_calls", ()))
        self.top_seed = [*state.get("top_seed", ())]
        self.counts_apart, self.lost = state.get("counts_apart", False), state.get("let_go", 0)
        self._epoch_began = state.get("epoch_began", self.steps - self.position)

    def _next_workers(self) -> list[str]:
        latest = max(self._last_seen.values())
        self._last_seen = {
            name: step for name, step in self._last_seen.items() if step > latest - ABSENT_STEPS
        }
        # Those that surely count come first, since a short pass may reach no others.
        return sorted(self._last_seen, key=lambda name: (self._doubt(name), by_number(name)))

    def _doubt(self, worker: str) -> tuple[int, bool, bool]:
        return -self._last_seen[worker], worker in self._unproven, worker in self._first_miss

    def _settle(self, members: set[str], present: set[str], is_void: bool) -> None:
        shares = self.plan.shares(self.position)
        counted, latest = [], max(self._last_seen.values())
        for place, (name, share) in enumerate(zip(self.workers, shares, strict=True)):
            if len(share) and (is_void or name not in members):
                self._lost.setdefault(self.position, []).append(place)
                self.samples_left += len(share)
            if name in members:
                self._first_miss.pop(name, None)
                if len(share):
                    counted.append(share)
                    self._unproven.discard(name)
            elif len(share) and self._last_seen.get(name) == latest:
                self._first_miss.setdefault(name, share.tolist())
                again = share if self._deal.number else np.intersect1d(share, self._deal.extra)
                self._miss(name, again.astype(np.int64).tolist())
        if counted:
            self.readable = self.plan.batches(counted[0], self.position)[0]
        if counted and (self._tries or self._misses or self._first_miss):
            read = set(np.concatenate(counted).tolist())
            for counts in (self._tries, self._misses):
                for sample in read.intersection(counts):
                    del counts[sample]
            for name, missed in self._first_miss.items():
                self._first_miss[name] = [sample for sample in missed if sample not in read]
        # A worker that is dying may be skipped for some steps first. One that is only late returns.
        for name in sorted(self._first_miss.keys() - present):
            missed = self._first_miss.pop(name)
            # One that finishes nothing may be a bad machine, as long as there are better ones.
            if name not in self._unproven or present <= self._unproven:
                self._blame(name, missed)
            self._unproven.add(name)
        self._last_seen |= dict.fromkeys(present, self.steps)

    def _blame(self, worker: str, samples: Sequence[int]) -> None:
        """A later try that two samples shared does not say which is bad, and counts for neither."""
        on_trial = {sample for sample in samples if self._tries.get(sample, 0) >= _SHARED_TRIES}
        blamed = set(samples) - on_trial if len(on_trial) > 1 else set(samples)
        what = f"{TRIES} workers, lastly {worker}, went"
        self._drop(_count(self._tries, sorted(blamed), TRIES), what)

    def _miss(self, worker: str, samples: Sequence[int]) -> None:
        what = f"{MISSES} workers, lastly {worker}, gave no gradient"
        self._drop(_count(self._misses, samples, MISSES), what)

    def _drop(self, samples: Sequence[int], what: str) -> None:
        if samples:
            self._tries |= dict.fromkeys(samples, TRIES)
            logger.error(
                "samples %s of the dataset are dropped for good: %s at the step that had them. "
                "See that worker's log for why",
                *(samples, what),
            )

    def _deal_the_rest(self, workers: Sequence[str], *, may_wait: bool) -> None:
        parts = [np.empty(0, np.int64), *self.plan.rows[self.position :]]
        for step, places in self._lost.items():
            shares = self.plan.shares(step)
            parts += [shares[place] for place in places]
        left, dropped = np.concatenate(parts), self.dropped
        left = left[~np.isin(left, dropped)]
        missed = {sample for sample, misses in self._misses.items() if misses >= MISSES // 2}
        trial = missed | {sample for sample, tries in self._tries.items() if tries >= _SHARED_TRIES}
        known = left[np.isin(left, [*missed, *self._tries])].tolist()
        suspects = sorted(set(known), key=lambda sample: (sample not in trial, sample))
        trial = trial.intersection(suspects)
        order = suspects, len(trial), any(self._misses.get(x, 0) >= _SHARED_TRIES for x in trial)
        # Postponed, such a sample would be in the next epoch twice, and cost two workers at once.
        is_on_trial = not missed.isdisjoint(suspects)
        may_wait &= not is_on_trial
        if suspects:
            # At random, since machines are drained and fail in the order of their ranks.
            shuffled = np.random.default_rng(self.steps).permutation(len(workers))
            workers = sorted((workers[at] for at in shuffled), key=self._doubt)
        founders = len(self._founders)
        if not len(left) or (may_wait and len(left) < self.rules.fewest(len(workers), founders)):
            self.epoch, self.postponed, self._epoch_began = (
                self.epoch + 1,
                left.tolist(),
                self.steps,
            )
            if self.postponed:
                logger.warning(
                    "epoch %d ends without %d samples that were lost, too few for a step. They "
                    "open the next epoch, and if there is none they are not trained on",
                    *(self.epoch - 1, len(left)),
                )
            deal = _Deal(0, list(workers), None, self.postponed, dropped, *order, founders)
        else:
            counts = np.bincount(left, minlength=self.rules.samples)
            bits = base64.b64encode(zlib.compress(np.packbits(counts > 0).tobytes())).decode()
            twice = np.flatnonzero(counts > 1)
            extra = np.repeat(twice, counts[twice] - 1).tolist()
            deal = _Deal(self._deal.number + 1, list(workers), bits, extra, [], *order, founders)
        self._start_pass(deal)

    def _start_pass(self, deal: _Deal, position: int = 0) -> None:
        rules, workers = self.rules, len(deal.workers)
        if rules.shuffle:
            # The order of DistributedSampler, and of Accelerate's and Trainer's samplers.
            generator = torch.Generator().manual_seed(rules.seed + self.epoch + self._shift)
            order = torch.randperm(rules.samples, generator=generator, device="cpu").numpy()
        else:
            order = np.arange(rules.samples)
        if deal.left is not None:
            bits = np.frombuffer(zlib.decompress(base64.b64decode(deal.left)), np.uint8)
            order = order[np.unpackbits(bits)[order] == 1]
        elif rules.sharding:
            order = np.resize(order, rules.workers * rules.shard)
        order = np.concatenate(
            [np.array(deal.extra, np.int64), order[~np.isin(order, deal.dropped)]]
        )
        if not len(order):
            raise Error("every sample of the dataset has been dropped as unreadable")
        if deal.suspects:
            # One that is owed twice comes last too, and so does not kill two workers at once.
            is_suspect = np.isin(order, deal.suspects)
            suspects, counts = np.unique(order[is_suspect], return_counts=True)
            again = np.repeat(suspects, counts - 1)
            order = np.concatenate([deal.suspects, order[~is_suspect], again])
        full = workers * rules.batch_size
        if deal.left is None and rules.drop_last and not rules.sharding and len(order) >= full:
            order = order[: len(order) // full * full]
        self._deal, self._is_order_open = deal, not (deal.number or position)
        seed = (rules.seed, self.epoch, deal.number)
        is_fixed = rules.sharding and rules.tail == "fixed"
        place = (self.steps - position) % (self._limit or rules.shard_steps) if is_fixed else 0
        self.plan = Pass(rules, order, deal, seed, place)
        self.position = position
        """The next step, within the pass."""
        self.samples_left = sum(map(len, self.plan.rows[position:]))
        """In this epoch."""
        self._lost = {}


def _count(counts: dict[int, int], samples: Sequence[int], limit: int) -> list[int]:
    """Adds one for each, and returns those that have just reached the limit."""
    counts |= {sample: counts.get(sample, 0) + 1 for sample in samples}
    return sorted({sample for sample in samples if counts[sample] == limit})


def _cut(samples: Indices, ends: Sequence[int], least: int, unit: int = 1) -> list[Indices]:
    """Into steps. If the last would be tiny, the last two share alike, in whole units."""
    if ends and len(samples) - ends[-1] < least:
        start = ends[-2] if len(ends) > 1 else 0
        ends = [*ends[:-1], start + -(-(len(samples) - start) // (2 * unit)) * unit]
    return np.split(samples, ends)


def _rows_of_like_length(
    rules: Rules,
    lengths: NDArray[np.float64],
    samples: Indices,
    workers: int,
    seed: Sequence[int],
    fewest: int,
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
    rows = _cut(samples[np.argsort(-keys, kind="stable")], ends, fewest)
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
