"""Has an evaluation's loader give other samples than its rank's own."""

import copy
import gc
import math
import os
import sys
import weakref
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from itertools import count, islice
from typing import Any

import torch
import torch.distributed as dist
from torch.utils._pytree import tree_leaves
from torch.utils.data import BatchSampler, DataLoader, RandomSampler, SequentialSampler

from ringsum.core.settings import _LAUNCHERS
from ringsum.integrations.job import Job, overriding, portable
from ringsum.torch import shards
from ringsum.torch.reading import is_stream, ranked_layers
from ringsum.torch.support import Unsupported

_COUNTERS = (type(iter(range(0))), count)
_passes: "weakref.WeakSet[Iterator[Any]]" = weakref.WeakSet()


class Recut:
    """For a loader that the script loops over itself. Each pass that is an evaluation's is cut
    among the workers of the last step. So is its `len()`, from then on.

    `copier` is a loader that may keep an iterator, whose processes have copies of the last cut.
    """

    def __init__(self, job: Job, sampler: Any, copier: Any = None) -> None:
        self._job, self._sampler, self._copier = job, sampler, copier
        self._copied: dict[str, int] = {}
        """How the last pass's cut differed from the usual one."""
        self._usual: dict[str, Any] = {}
        self._was_evaluation = True
        self._read_at: int | None = None
        """The round of the last pass."""
        self._measured_at: int | None = None
        """The round in which the script last took the loader's `len()`."""
        self.ranks: list[int] = []
        """Those among which it was cut last."""
        self.length: int | None = None
        """Of the last pass, if that was cut again on its way."""

    def __reduce__(self) -> Any:
        return type(None), ()

    def begin_pass(self) -> None:
        self._read_at = self._job.round
        self._was_evaluation = not self._job.is_training()
        self.length = None
        self.deal_among(self._job.sharers() if self._was_evaluation else [])

    def read(self, usual: Callable[[Any], Any], loader: Any) -> Iterator[Any]:
        return usual(loader)  # type: ignore[no-any-return]

    def measure(self, is_for_show: bool) -> None:
        if not is_for_show:
            self._measured_at = self._job.round
        if self._read_at == self._job.round:
            return  # The script may divide by it, though a worker has gone since that pass began.
        self._was_evaluation |= not self._job.is_training()
        self.length = None
        self._cut(self._job.sharers() if self._was_evaluation else [])

    def deal_among(self, ranks: list[int]) -> None:
        values = self._cut(ranks)
        if values and int(dist.get_rank()) in {*range(dist.get_world_size())}.difference(ranks):
            self._job.collectives.note_repeat()  # It is on its way back.
        if self._copier is not None and values != self._copied:
            # The second is a StatefulDataLoader's, which makes its first iterator early.
            vars(self._copier).update(_iterator=None, _initial_iter_for_state_dict=False)
        self._copied = values

    def _cut(self, ranks: list[int]) -> dict[str, int]:
        """With no ranks it is the usual cut, for training."""
        vars(self._sampler).update(self._usual)
        self.ranks = ranks
        if not ranks or len(ranks) == dist.get_world_size():
            return {}
        sampler, own = self._sampler, int(dist.get_rank())
        # Any other worker only listens, and must make as many calls as these do.
        values = cut(sampler, ranks.index(own) if own in ranks else 0, len(ranks))
        self._usual = {name: getattr(sampler, name) for name in values}
        vars(sampler).update(values)
        return values


def recut_in_each_pass(kind: Any) -> None:
    """For a framework's class of loaders. It affects those that are given a `_recut`."""
    usual_batches, usual_length = kind.__iter__, kind.__len__

    def batches(loader: Any) -> Any:
        if not (recut := vars(loader).get("_recut")):
            return usual_batches(loader)
        recut.begin_pass()

        def checked() -> Iterator[Any]:
            """Whatever the pass is zipped with would stay as it was cut for this worker's rank."""
            is_checked = False
            for batch in recut.read(usual_batches, loader):
                if not is_checked and 0 < len(recut.ranks) < dist.get_world_size():
                    _refuse_a_zip(reference())
                    is_checked = True
                yield batch

        reference = weakref.ref(own := checked())
        _passes.add(own)
        return own

    def length(loader: Any) -> Any:
        if not (recut := vars(loader).get("_recut")):
            return usual_length(loader)
        caller = sys._getframe(1)
        place = caller.f_globals.get("__package__"), caller.f_code.co_name
        recut.measure(is_for_show=place == ("tqdm", "__init__"))
        return recut.length or usual_length(loader)

    kind.__iter__, kind.__len__ = batches, length


def _refuse_a_zip(batches: Any) -> None:
    """Unless it has only counters and other passes. A `zip` keeps its iterators in a tuple."""
    for parts in [each for each in gc.get_referrers(batches) if type(each) is tuple]:
        is_zip = zip in map(type, gc.get_referrers(parts))
        if is_zip and not all(isinstance(each, _COUNTERS) or each in _passes for each in parts):
            raise Unsupported(
                "a worker is gone, so the others are dealt other batches of this evaluation "
                "loader, and what it is zipped with would no longer match them. Keep the "
                "labels in the dataset, or in a loader that is prepared too"
            )


def cut(sampler: Any, rank: int, size: int) -> dict[str, int]:
    """The attributes with which a DistributedSampler, or Accelerate's shard, gives that part."""
    if hasattr(sampler, "process_index"):
        return {"process_index": rank, "num_processes": size}
    samples = len(sampler.dataset)
    own = samples // size if sampler.drop_last else math.ceil(samples / size)
    return {"rank": rank, "num_replicas": size, "num_samples": own, "total_size": own * size}


def rows_of(loader: Any) -> int | None:
    """A digest of its dataset, if it reads all of that."""
    if not isinstance(loader, DataLoader) or is_stream(loader):
        return None
    batches: Any = getattr(loader.batch_sampler, "_batch_sampler", loader.batch_sampler)
    outer = loader.sampler if batches is None else batches
    sampler: Any = outer.sampler if type(outer) is BatchSampler else outer
    if type(sampler) not in (SequentialSampler, RandomSampler):
        return None
    return hash((len(sampler), shards.digest(loader.dataset)))


def whole_ones(job: Job, loaders: Sequence[Any]) -> set[int]:
    """The indexes of those with which every rank reads the same rows, and not a shard of its own.

    What was seen while more ranks were there is remembered.
    """
    own = {at: rows for at, each in enumerate(loaders) if (rows := rows_of(each)) is not None}
    said = {at: (rows, job.were_copies.get(rows)) for at, rows in own.items()}
    parts = job.collectives.gather_objects(said, what="evaluators' rows").values()
    whole = set()
    for at in own:
        theirs, before = zip(*(part.get(at, (None, None)) for part in parts), strict=True)
        if len(theirs) > 1 or before[0] is not None:
            job.were_copies[own[at]] = len({*theirs}) == 1 and False not in before
            whole |= {at} if job.were_copies[own[at]] else set()
    return whole


def stand_ins(
    gather: Callable[[Any, str], Mapping[int, Any]],
    loaders: Mapping[int, Any],
    ranks: Sequence[int],
) -> tuple[set[int], set[int]]:
    """The loaders of which every worker has all, and those in which it can read any rank's part.

    It can if each of those `ranks` finds the next one's first batch.
    """
    own, gone = dist.get_rank(), min({*range(dist.get_world_size())} - {*ranks})
    others = [ranks[ranks.index(own) - 1] if own in ranks else own, gone]
    firsts = {
        index: [first_batch_as(rank, loader) for rank in (own, *others)]
        for index, loader in loaders.items()
    }
    parts = gather(firsts, "evaluators' first batches").values()
    covered, readable = set(), set()
    for index in loaders if parts else ():
        owns, neighbours, lost = zip(*(part[index] for part in parts), strict=True)
        if None in owns or owns != (*neighbours[1:], neighbours[0]):
            continue
        if len(owns) > 1 and len({*owns, *lost}) == 1 and rows_of(loaders[index]) is None:
            covered.add(index)
        elif len({*lost}) == 1 and lost[0] not in (None, *owns):
            readable.add(index)
    return covered, readable


def read_as(rank: int, loader: Any) -> Iterator[Any]:
    """That rank's batches, if the loader looks up its rank in each pass."""
    loader = copy.copy(loader)
    vars(loader).update(persistent_workers=False, _iterator=None)  # They know their own rank.
    with _as(rank, loader):
        batches = iter(loader)
    while True:
        with _as(rank, loader):
            batch = [*islice(batches, 1)]
        if not batch:
            return
        yield batch[0]


def first_batch_as(rank: int, loader: Any) -> int | None:
    """A digest of it. None if there is none, or the loader cannot stand being told so."""
    try:
        with torch.random.fork_rng(devices=[]):
            return zlib.crc32(b"".join(map(_bytes, tree_leaves(next(read_as(rank, loader))))))
    except Exception:
        return None


def _bytes(leaf: Any) -> bytes:
    if isinstance(leaf, torch.Tensor):
        return portable(leaf).reshape(-1).view(torch.uint8).numpy().tobytes()
    return leaf.tobytes() if hasattr(leaf, "tobytes") else repr(leaf).encode()


@contextmanager
def _as(rank: int, loader: Any) -> Iterator[None]:
    own = dist.get_rank()
    with ExitStack() as stack:
        for layer, name in ranked_layers(loader):
            if vars(layer).get(name) == own:
                stack.enter_context(overriding(layer, **{name: rank}))
        stack.enter_context(overriding(dist, get_rank=lambda *_, **__: rank))
        for name in (name for name, _ in _LAUNCHERS if os.environ.get(name) == str(own)):
            stack.callback(os.environ.__setitem__, name, str(own))
            os.environ[name] = str(rank)
        yield
