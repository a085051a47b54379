"""What the integrations add to a framework's loader: even frames, and a place to resume at."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import torch.distributed as dist
from torch.utils.data import DataLoader, IterableDataset

from ringsum.torch.data import partition
from ringsum.torch.data.other_orders import OtherOrders
from ringsum.torch.data.prefetch import loading_settings
from ringsum.torch.errors import Unsupported


class BalancedBatches:
    """This worker's batches for `lengths=`. In each turn all workers have about as many frames."""

    def __init__(self, loader: Any, lengths: Sequence[float], size: int | None, **order: Any):
        """`order` is `shuffle` and `seed`, which must be the same on every worker."""
        if size is None or isinstance(loader.dataset, IterableDataset):
            raise Unsupported("lengths= needs an indexed dataset, and a loader with a batch_size")
        if len(lengths) != len(loader.dataset):
            raise ValueError(f"there are {len(lengths)} lengths for {len(loader.dataset)} samples")
        self._lengths, self._rank = np.asarray(lengths, np.float64), dist.get_rank()
        self._deal = partition.Deal(
            samples=len(lengths),
            workers=dist.get_world_size(),
            batch_size=size,
            accumulation=1,
            drop_last=False,
            lengths=0,
            **order,
        )
        self.initial_seed = self._deal.seed
        """Named as in Accelerate's own sampler. A resume under Accelerate puts it back."""
        self.batch_size, self._count = size, len(self._turns(self._deal.workers, size))
        self.deals: Sequence[Sequence[int]] = ()
        """Those of the `Mark` from which the next pass goes on."""

    @property
    def sampler(self) -> "BalancedBatches":
        """Frameworks look here for `set_epoch`."""
        return self

    def set_epoch(self, epoch: int) -> None:
        self._deal = replace(self._deal, epoch=epoch)

    def __len__(self) -> int:
        return self._count

    def __iter__(self) -> Iterator[list[int]]:
        deals, self.deals = self.deals, ()
        return self._batches(deals)

    def batch_after(self, workers: int, size: int, batches: int, accumulation: int) -> int:
        """Where a pass goes on, after so many batches at that other size."""
        if batches >= (count := len(self._turns(workers, size))):
            return self._count + 1
        return batches * self._count // count // accumulation * accumulation

    def _batches(self, deals: Sequence[Sequence[int]]) -> Iterator[list[int]]:
        workers = self._deal.workers
        sizes = [*(each[:2] for each in deals), (workers, self.batch_size)]
        turns = self._turns(*sizes[0])
        for (*_, counted, first), size in zip(deals, sizes[1:], strict=True):
            turns = self._with_the_rest(self._turns(*size), first, turns[counted:])
        for turn in turns:
            padded = np.resize(turn, max(len(turn), workers))
            yield partition.balance(padded, self._lengths, workers)[self._rank].tolist()

    def _with_the_rest(
        self, turns: list[partition.Indices], first: int, rest: list[partition.Indices]
    ) -> list[partition.Indices]:
        """From `first` on, they have the samples of `rest`, again those of like length together."""
        if not rest or (count := len(turns) - first) < 1:
            return turns
        samples = np.concatenate(rest)
        samples = np.resize(samples, max(len(samples), count))
        rows = np.array_split(samples[np.argsort(-self._lengths[samples], kind="stable")], count)
        dice = np.random.default_rng((self.initial_seed, self._deal.epoch))
        order = dice.permutation(count) if self._deal.shuffle else range(count)
        return turns[:first] + [rows[at] for at in order]

    def _turns(self, workers: int, size: int) -> list[partition.Indices]:
        deal = replace(self._deal, seed=self.initial_seed, workers=workers, batch_size=size)
        return partition.into_steps(deal, partition.order_of(deal), self._lengths)


def rebatched(
    loader: Any, batches: Any, kind: type[DataLoader[Any]] = DataLoader
) -> DataLoader[Any]:
    """A loader of that `kind` that loads as `loader` does, with another batch sampler."""
    return kind(loader.dataset, batch_sampler=batches, **loading_settings(loader))


def check_is_plain(sampler: Any, *kinds: type) -> None:
    if type(sampler) not in kinds or getattr(sampler, "replacement", False):
        raise Unsupported(
            f"lengths= makes the batches, and would ignore the loader's {type(sampler).__name__}. "
            "Leave one of the two out"
        )


class OldPlace(NamedTuple):
    epoch: int
    batches: int
    seed: int | None
    """By which that epoch's order was drawn, unless the sampler drew it by itself."""


def old_place(
    saved: Mapping[str, Any], others: OtherOrders, accumulation: int = 1
) -> OldPlace | None:
    """Where in the data a checkpoint is, if it is from before lockstep, when ringsum dealt."""
    if (loader := saved.get("loader")) is None:
        return None
    if "rules" in loader:
        rules, deal = loader["rules"], loader["deal"]
        is_uneven = deal["number"] or deal["extra"] or loader["lost"] or rules["lengths"]
        steps = loader["steps"] - loader.get("epoch_began", loader["steps"] - loader["position"])
        workers, accumulation = len(deal["workers"]), rules["accumulation"]
        seed = rules["seed"] + loader["shift"]
    else:
        is_uneven, steps, workers = False, loader["position"], len(loader["layout"]["ranks"])
        seed = loader["layout"].get("seed")
    if steps and (is_uneven or workers != dist.get_world_size()):
        others.meet(
            "an older ringsum dealt the checkpoint's epoch in its own way, for a fault, lengths= "
            "or other workers",
            "End that epoch with that release",
        )
    epoch, batches = loader["epoch"], steps * accumulation * workers // dist.get_world_size()
    return OldPlace(epoch, batches, None if seed is None else seed + epoch)
