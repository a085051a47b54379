"""`EvalLoader`: keeps a validation set whole while workers are away."""

from collections.abc import Iterable, Iterator
from typing import Any, cast

from torch.utils.data import DataLoader

from ringsum.settings import rank_in
from ringsum.torch.parallel import DataParallel
from ringsum.torch.support import Unsupported


class EvalLoader:
    """Those in the last step's ring read their own batches, and then those of absent ranks.

    Any other worker reads none. So sum the metric and its count once, after the loop. The sampler
    must look at its `rank` in each pass, as DistributedSampler and lhotse's do.
    """

    def __init__(self, model: DataParallel, loader: "DataLoader[Any]") -> None:
        self._model, self._loader, self.dataset = model, loader, loader.dataset
        self.sampler = cast(Any, loader.sampler)
        self._rank = rank_in(model.ring.name)
        self._size = getattr(self.sampler, "num_replicas", getattr(self.sampler, "world_size", 0))
        if not self._size or getattr(self.sampler, "rank", -1) != self._rank:
            raise Unsupported(
                "an EvalLoader needs a sampler with this worker's `rank`, and `num_replicas` or "
                "`world_size`, and workers with their default names"
            )
        rank = self.sampler.rank
        if self._size > 1 and self._first(rank) == self._first((rank + 1) % self._size):
            raise Unsupported(
                "the sampler gives the same samples when its `rank` is changed, so it cannot read "
                "an absent worker's. Have it choose them in __iter__, as DistributedSampler does"
            )

    def __iter__(self) -> Iterator[Any]:
        step, ranks = self._model.last_step, range(self._size)
        members = {*map(rank_in, (*step.members, *step.skipped))} if step else set()
        present = [rank for rank in ranks if rank in members] or [*ranks]
        if self._rank not in present:
            return
        absent = [rank for rank in ranks if rank not in present]
        try:
            for rank in [self._rank, *absent[present.index(self._rank) :: len(present)]]:
                self.sampler.rank = rank
                yield from self._loader
        finally:
            self.sampler.rank = self._rank

    def _first(self, rank: int) -> list[Any]:
        self.sampler.rank = rank
        try:
            first = next(iter(self.sampler), ())
        finally:
            self.sampler.rank = self._rank
        return [getattr(x, "id", x) for x in first] if isinstance(first, Iterable) else [first]
