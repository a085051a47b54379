"""Deals an indexed dataset out, so that each sample counts once in an epoch, across resumes too."""

import zlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import asdict, replace
from typing import Any

import numpy as np
from torch.utils import data

from ringsum.core.collectives import Collectives
from ringsum.torch.data import partition
from ringsum.torch.data.partition import Deal, Indices
from ringsum.torch.data.prefetch import Turn
from ringsum.torch.data.same_data import check_same_data
from ringsum.torch.errors import Unsupported

_CUT = "workers", "batch_size", "accumulation", "drop_last", "lengths"


class Dealer:
    """A `Source`."""

    lost = 0
    position: int
    _samples_left: int

    def __init__(
        self,
        collectives: Collectives,
        loader: Any,
        accumulation: int,
        lengths: Sequence[float] | None,
        seed: int | None,
        is_whole: bool,
    ) -> None:
        self._loader, self._seed, self._rank = loader, seed, collectives.rank
        self._batching = _batching(loader)
        if not (samples := len(loader.dataset)):
            raise ValueError("a loader cannot have 0 samples")
        self.lengths = frames = None if lengths is None else np.asarray(lengths, np.float64)
        if frames is not None and not (frames.shape == (samples,) and (frames >= 0).all()):
            raise ValueError(f"lengths must be {samples} numbers, one a sample, none negative")
        self._first = Deal(
            samples=samples,
            workers=collectives.size,
            batch_size=self._batching["batch_size"],
            accumulation=accumulation,
            drop_last=self._batching["drop_last"],
            lengths=None if frames is None else zlib.crc32(frames.tobytes()),
            leaves_none_idle=True,
            **self._shuffling(),
        )
        _agree(collectives, self._first, loader, is_whole)
        self._start(self._first)
        self.steps_per_epoch = len(self._steps)
        self.has_short_steps = self._is_short()
        """In some step of each epoch, a worker may have a few batches but not `accumulation`."""
        shortest = min(map(len, self._steps)) // (self._first.workers * self._first.batch_size)
        are_level = self._first.drop_last and frames is None and shortest > 0
        self.needs_spares = self.has_short_steps and not are_level
        """Some step may lack batches that `DistributedSampler` would not have padded it with."""

    @property
    def epoch(self) -> int:
        return self._deal.epoch

    @property
    def steps_left(self) -> int:
        return len(self._steps) - self.position

    @property
    def is_over(self) -> bool:
        return not self.steps_left

    @property
    def is_at_top(self) -> bool:
        return not (self.position or self._deal.number)

    @property
    def is_recut(self) -> bool:
        """Whether this epoch may end in a short step because it has resumed at another size."""
        return not self.is_over and self._is_short()

    @property
    def fraction(self) -> float:
        return 1 - min(1, self._samples_left / self._deal.samples)

    def turns(self) -> Iterator[Turn]:
        self._follow_the_script()
        deal, lengths = self._deal, self.lengths

        def turn(step: Indices) -> Turn:
            share = partition.share_of(deal, step, lengths, self._rank)
            own = partition.into_batches(deal, share, lengths)
            spare = np.resize(step, deal.batch_size).tolist()
            return Turn(own, own, spare, len(share) / max(1, len(own) * deal.batch_size))

        return map(turn, self._steps[self.position :])

    def advance(self, notes: Sequence[bytes]) -> None:
        self._samples_left -= len(self._steps[self.position])
        self.position, self._is_order_open = self.position + 1, False

    def next_epoch(self) -> None:
        order = {"epoch": self.epoch + 1, "shift": self._deal.shift, **self._shuffling()}
        self._start(replace(self._first, **order))

    def skip(self, steps: int) -> None:
        epoch, position = divmod(steps, self.steps_per_epoch)
        self._start(replace(self._first, epoch=epoch), position)
        self._is_order_open = True

    def place(self) -> object:
        deal = self._deal
        return deal.epoch, deal.shift, deal.shuffle, deal.seed, self._samples_left

    def state_dict(self) -> dict[str, Any]:
        return {"deal": asdict(self._deal), "position": self.position}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        saved, ours = Deal(**state["deal"]), self._first
        self.check(saved)
        cut = {key: getattr(ours, key) for key in _CUT}
        if (deal := replace(saved, **cut)) == saved or not state["position"]:
            return self._start(deal, state["position"])
        lengths = None if saved.lengths is None else self.lengths
        steps = partition.into_steps(saved, partition.order_of(saved), lengths)
        self._start(deal_anew(deal, steps[state["position"] :]))

    def check(self, saved: Deal) -> None:
        if saved.samples != self._first.samples:
            raise ValueError(
                f"the loader's state is for {saved.samples} samples, and the dataset has "
                f"{self._first.samples}"
            )
        if saved.lengths not in (None, self._first.lengths):
            raise ValueError(
                "the loader's state was saved with other lengths=, so which samples have counted "
                "cannot be told. Give those lengths, or call resume_at() in place of loading it"
            )

    def _is_short(self) -> bool:
        return self._deal.accumulation > 1 and not partition.fills_steps(self._deal, self._steps)

    def _start(self, deal: Deal, position: int = 0) -> None:
        self._steps = partition.into_steps(deal, partition.order_of(deal), self.lengths)
        self._deal, self.position = deal, position
        self._samples_left = sum(map(len, self._steps[position:]))
        self._is_order_open = self.is_at_top
        """An epoch that has begun keeps its order."""

    def _shuffling(self) -> dict[str, Any]:
        sampler, seed = self._loader.sampler, self._seed
        if not isinstance(sampler, data.DistributedSampler):
            return {"shuffle": type(sampler) is data.RandomSampler, "seed": int(seed or 0)}
        return {
            "shuffle": bool(sampler.shuffle),
            "seed": int(sampler.seed if seed is None else seed),
        }

    def _follow_the_script(self) -> None:
        loader, deal = self._loader, self._deal
        if changed := [key for key, now in _batching(loader).items() if now != self._batching[key]]:
            raise Unsupported(
                f"the script has changed batch_sampler.{changed[0]}, by which a Loader plans all "
                "its epochs when it is made. Save a checkpoint, and resume it with the new value"
            )
        if len(loader.dataset) != deal.samples:
            raise Unsupported(
                f"the dataset had {deal.samples} samples, and now has {len(loader.dataset)}. A "
                "Loader deals out a fixed number: run a job for each size, or use a plain loop"
            )
        order = self._shuffling()
        # Zero may be a script that never calls set_epoch(), which gets a new order all the same.
        if isinstance(loader.sampler, data.DistributedSampler) and loader.sampler.epoch > 0:
            order["shift"] = int(loader.sampler.epoch) - deal.epoch
        if self._is_order_open and (deal := replace(deal, **order)) != self._deal:
            self._start(deal, self.position)
            self._is_order_open = True


def deal_anew(deal: Deal, parts: Sequence[Indices]) -> Deal:
    """The same epoch, of which only those samples are left."""
    left = np.concatenate([np.empty(0, np.int64), *parts])
    counts = np.bincount(left, minlength=deal.samples)
    twice = np.flatnonzero(counts > 1)
    extra = np.repeat(twice, counts[twice] - 1).tolist()
    bits = partition.as_bits(left, deal.samples)
    return replace(deal, number=deal.number + 1, left=bits, extra=extra)


def is_plain(loader: Any) -> bool:
    """Whether it only shuffles and cuts a dataset with indices, which a `Dealer` does as well."""
    if not isinstance(loader, data.DataLoader) or loader.batch_size is None:
        return False
    sampler: Any = loader.sampler
    dataset: Any = loader.dataset
    if type(sampler).__iter__ is data.DistributedSampler.__iter__:
        return sampler.dataset is dataset and not sampler.drop_last
    if type(sampler) is data.RandomSampler:
        return not sampler.replacement and len(sampler) == len(dataset)
    return type(sampler) is data.SequentialSampler and len(sampler) == len(dataset)


def _batching(loader: Any) -> dict[str, Any]:
    """The DataLoader's own attributes of these names have no effect once it is made."""
    keys = "batch_size", "drop_last", "sampler"
    return {key: getattr(loader.batch_sampler, key, getattr(loader, key)) for key in keys}


def _agree(collectives: Collectives, deal: Deal, loader: Any, is_whole: bool) -> None:
    dataset, sampler = loader.dataset, loader.sampler
    indices = dataset.indices if isinstance(dataset, data.Subset) else ()
    ours = asdict(deal) | {"subset": zlib.crc32(np.asarray(indices, np.int64).tobytes())}
    is_placed = isinstance(sampler, data.DistributedSampler) and not is_whole
    place = (sampler.rank, sampler.num_replicas) if is_placed else (collectives.rank, deal.workers)
    gathered = collectives.gather_objects((ours, place))
    for name, (theirs, _) in gathered.items():
        if differing := {key: (ours[key], theirs[key]) for key in ours if ours[key] != theirs[key]}:
            raise Unsupported(
                f"the loaders of this worker and {name} differ in {differing}. Every worker must "
                "give the whole dataset with the same settings, or its own with is_whole=False"
            )
    places = sorted(tuple(place) for _, place in gathered.values())
    if places != [(rank, deal.workers) for rank in range(deal.workers)]:
        raise Unsupported(
            f"the job has {deal.workers} workers, and their DistributedSamplers' (rank, "
            f"num_replicas) are {places[:8]}. If each has a shard, give is_whole=False. If each "
            "has the whole dataset, give is_whole=True or the job's own rank and size"
        )
    if deal.workers > 1 and not (is_placed or is_whole):
        check_same_data(collectives, loader)
