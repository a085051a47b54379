"""`EvalLoader`: keeps a validation set whole while workers are away."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from typing import Any

from torch.utils.data import DataLoader

from ringsum.core.collectives import ROLL_CALL
from ringsum.core.settings import rank_in
from ringsum.torch import shards
from ringsum.torch.parallel import DataParallel
from ringsum.torch.reading import ranked_layers, samples_in
from ringsum.torch.support import Unsupported

_SIZES = ("num_replicas", "world_size", "num_processes")
_COMPARED = 100_000


class EvalLoader:
    """The workers that are there read their own batches, and then those of ranks that are not.

    Every worker iterates it, at the same place, since they tell each other what they have read.
    Sum the metric and its count once, after the loop. If a worker is lost between the two, that sum
    raises `WorkerMissing` on all, and they can validate again. The sampler must look at its `rank`
    in each pass, as DistributedSampler and lhotse's do.
    """

    def __init__(self, model: DataParallel, loader: "DataLoader[Any]") -> None:
        self._model, self._loader, self.dataset = model, loader, loader.dataset
        self.sampler: Any = loader.sampler
        self._order: Any = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
        self._layers, rank = ranked_layers(self._order), rank_in(model.ring.name)
        sizes = (getattr(layer, name, 0) for layer, _ in self._layers for name in _SIZES)
        self._size: int = next(filter(None, sizes), 0)
        if rank is None or not self._size or any(getattr(*x) != rank for x in self._layers):
            raise Unsupported(
                "an EvalLoader needs a sampler with this worker's `rank`, and `num_replicas` or "
                "`world_size`, and workers with their default names"
            )
        self._rank = rank
        if self._size > 1 and not shards.in_a_child(self._follows_its_rank):
            raise Unsupported(
                "the sampler gives the same samples when its `rank` is changed, or other ones each "
                "time, so it cannot read an absent worker's. Have it choose them by rank in "
                "__iter__, as DistributedSampler does"
            )

    def __iter__(self) -> Iterator[Any]:
        """A share has been read only as long as its reader is there, since that has its metric."""
        name, read, was_whole = self._model.ring.name, list[int](), False
        while True:
            done, size = self._roll_call(read)
            if name not in done and read:
                self._model.collectives.only_listen()  # Others read its shares again.
            unread = {*range(size)}.difference(*done.values())
            if not done or (was_whole and not unread):
                return self._model.collectives.expect_parts(name for name in done if done[name])
            # One that answered early may have died while it waited, so all are called once more.
            if (was_whole := not unread) or name not in done:
                continue
            own = unread.intersection(map(rank_in, done))
            others = sorted(unread - own)[[*done].index(name) :: len(done)]
            for rank in [*own.intersection([self._rank]), *others]:
                with self._as(rank):
                    yield from self._loader
                read.append(rank)

    def _roll_call(self, read: list[int]) -> tuple[dict[str, list[int]], int]:
        """Who has read which shares, and how many there are. A newcomer may have cut more."""
        said = self._model.collectives.gather_objects((self._size, read), what=ROLL_CALL)
        size = next(iter(said.values()))[0]
        return {name: ranks for name, (of, ranks) in said.items() if of == size}, size

    def _follows_its_rank(self) -> bool:
        """In one process, as it is read after a loss. Of a small set, later ranks may get alike."""

        def share(rank: int) -> set[int]:
            with self._as(rank):
                return samples_in(islice(self._order, _COMPARED))

        return share(1) != share(0) == share(0)

    @contextmanager
    def _as(self, rank: int) -> Iterator[None]:
        """A wrapper may have copied the rank of the sampler in it, so all are changed.

        One that counts its passes would cut the next share from another order, so it is put back.
        """
        epochs = [(x, vars(x).get("epoch")) for x, _ in self._layers if hasattr(x, "__dict__")]
        try:
            for layer, name in self._layers:
                setattr(layer, name, rank)
            yield
        finally:
            for layer, name in self._layers:
                setattr(layer, name, self._rank)
            for layer, epoch in epochs:
                if isinstance(epoch, int):
                    layer.epoch = epoch
