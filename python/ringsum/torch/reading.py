"""Reads a lane of the script's own sampler or stream, and finds out which kind that is."""

import copy
import heapq
import json
import logging
import math
import pickle
import random
import time
import zlib
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial
from itertools import chain, islice, takewhile, tee
from typing import Any

import torch
from torch.utils import data

from ringsum.core.collectives import Collectives
from ringsum.core.exchanges import by_number
from ringsum.core.settings import rank_in
from ringsum.torch import drawing, shards
from ringsum.torch.dealing import TRIES
from ringsum.torch.lanes import MARKS, Lanes, Layout, Task
from ringsum.torch.passing import Passing
from ringsum.torch.prefetch import Feed, follow_settings, loading_settings
from ringsum.torch.remembering import remembered
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

_RANKS = ("rank", "process_index")
_SIZES = ("num_replicas", "world_size", "num_processes", "num_samples", "total_size")
_MOST_PASSED = 16
"""Steps whose batches are read and dropped, if those steps were refused while we were away."""
_COMPARED, _COMPARED_IF_LAZY = 100_000, 4
"""Batches. Some samplers shuffle themselves only once they have been through them all."""
_LONG_PASS_SECONDS = 10
_SKETCHED = 64
"""Samples that stand for all those of a pass."""
_IN_STEP = (
    "the workers' samplers split the data anew in each pass, by a count or a generator that a "
    "restart would put out of step, so that their shares would overlap from then on. Have the "
    "order depend on set_epoch() alone, and keep that number as `epoch`"
)
_KEEPS = (
    "the workers split one random order, and the sampler keeps {} from one pass to the next, which "
    "a restart would put out of step. Have its __iter__ keep nothing, and go by a number that "
    "set_epoch() is given and keeps as `epoch`"
)
_FRAMEWORKS = ("accelerate", "lightning", "lightning_fabric", "pytorch_lightning")
_END = object()
_NOT_SEEN = {"first": 0, "again": 1, "other": 2, "remembers": False, "counts": 0, "sketches": []}


class Reader:
    """Holds each batch until it has counted. A batch's *name* is what the sampler yields for it."""

    def __init__(self, loader: Any, is_trimmed_to: int) -> None:
        """The last batches are left out, unless they make that many."""
        self._loader, self._unit, self._feed = loader, is_trimmed_to, Feed()
        self.sampler: Any = None
        if isinstance(loader, data.DataLoader) and not is_stream(loader):
            self.sampler = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
        self._layers = _layers(loader if self.sampler is None else self.sampler)
        self._ranked = next(((x, a) for x in self._layers for a in _RANKS if hasattr(x, a)), None)
        self._seeded: Any = next((x for x in self._layers if hasattr(x, "set_epoch")), None)
        if self._seeded is None and self.sampler is not None:
            held = ((x, getattr(x, "__dict__", {}).get("epoch")) for x in self._layers)
            self._seeded = next((x for x, epoch in held if isinstance(epoch, int)), None)
        self._own = self._attributes(*_RANKS, *_SIZES)
        self._replaced: dict[str, int] = {}
        """The sampler's own attributes, while it is set to be another rank's."""
        self.counts = 0
        """How much the sampler adds to its own epoch in each pass."""
        self._counters = [(x, x.epoch) for x in self._layers if _counts_epochs(x)]
        self._counted_to: int | None = 0
        """The epoch for which those stages are as the other workers'."""
        self.reads_through: bool | None = None
        """Whether the stream is next opened by reading up to its place, and not with another seed.
        By default it is, unless it says that it may begin again."""
        self.is_anew = False
        """It was opened in mid-epoch in another order, so its batches only stand in for
        those that it owed."""
        self._is_reordered = False
        """The sampler has another order than in this worker's first process."""
        self._order: Any = _END
        """Its `order` when this pass was last read, if it has been."""
        self._seed: int | None = None
        """By which the sampler's passes are drawn, if not by its generators as they are."""
        self._spare: list[Any] = []
        self._place: tuple[int, str, int] | None = None
        self._sought: tuple[tuple[int, str], int, Iterator[Any]] | None = None
        """The epoch and lane in which `seek` has passed so many batches, and the rest of them."""
        self._next, self._passing = 0, Passing(())
        self.close()

    @property
    def length(self) -> int | None:
        try:
            length = len(self._loader if self.sampler is None else self.sampler)
        except (TypeError, NotImplementedError):
            return None
        return length - length % self._unit

    @property
    def order(self) -> int | None:
        """What the sampler's `set_epoch` was last given."""
        values = (getattr(self._seeded, name, None) for name in ("epoch", "_epoch"))
        return next((int(value) for value in values if isinstance(value, int)), None)

    def set_epoch(self, epoch: int) -> None:
        if hasattr(self._seeded, "set_epoch"):
            self._seeded.set_epoch(epoch)
        elif self._seeded is not None:
            self._seeded.epoch = epoch

    def agree(
        self,
        collectives: Collectives,
        accumulation: int,
        is_whole: bool | None,
        *,
        may_seed: bool = False,
    ) -> Layout:
        """A restart is given the first workers' answers, and looks only at its own order."""
        ours: dict[str, Any] = {"accumulation": accumulation, "batches": self.length}
        size = getattr(self._loader, "batch_size", None)
        ours["batch_size"] = size if type(size) is int else self._stated_size()
        ours |= {"own": self._own, "rows": 0, "ignores": None, **_NOT_SEEN}
        if self.sampler is None:
            cut = [getattr(self._loader, name, None) for name in ("batch_size", "num_workers")]
            ours["first"] = zlib.crc32(repr(cut).encode())
        elif not collectives._set_up.is_complete:
            ours |= shards.in_a_child(self._try_out)
            if may_seed and ours["sketches"] and self._is_cut_by_a_framework():
                ours["as_rank_0"] = self._digest_in_a_child(None, {}, 0)
            is_sized = is_whole is None and hasattr(self._loader.dataset, "__len__")
            ours["rows"] = shards.digest(self._loader.dataset) if is_sized else 0
            if (indices := ours.pop("indices")) and is_whole is None and self._ranked is None:
                ours["ignores"] = shards.ignores_first(self._loader, indices)
        has_looked = not collectives._set_up.is_complete
        theirs, workers = compare(collectives, ours)
        if any(each["accumulation"] != accumulation for each in theirs.values()):
            raise Unsupported("the workers' loaders differ in accumulation")
        seed = None
        drawn = [each for each in theirs.values() if each["sketches"]]
        if may_seed and (_are_in_step([x["sketches"] for x in drawn]) or _cut_one_order(drawn)):
            theirs, workers = compare(
                collectives, ours | self._try_seeds(has_looked, ours["counts"])
            )
            if kept := next((each["keeps"] for each in theirs.values() if "keeps" in each), None):
                raise Unsupported(_KEEPS.format(kept))
            if not all(each["follows_seed"] for each in theirs.values()):
                raise Unsupported(_IN_STEP)
            seed = next(iter(theirs.values()))["seed"]
        layout = _layout(theirs, workers, self.sampler is None, is_whole)
        if layout.batches == 0:
            raise ValueError("the loader has too few batches for a step")
        self.counts = next(iter(theirs.values()))["counts"] if layout.is_repeatable else 0
        if layout.is_repeatable and not has_looked and collectives.name in theirs:
            self._check_order(layout, collectives.name, theirs[collectives.name]["first"])
        size = max(each["batch_size"] for each in theirs.values())
        return replace(layout, batch_size=size, seed=seed, is_split=self._is_split(workers))

    def _is_split(self, workers: Sequence[str]) -> bool:
        """Whether a framework deals out one stream, which has not said that it may repeat."""
        is_shared = self.sampler is None and len(workers) > 1 and self._is_cut_by_a_framework()
        return is_shared and not any(map(_may_begin_again, self._layers))

    def _is_cut_by_a_framework(self) -> bool:
        """Its rank then only picks a share of the order that the script's sampler has drawn."""
        module = type(self._ranked[0]).__module__ if self._ranked else ""
        return module.partition(".")[0] in _FRAMEWORKS

    def _stated_size(self) -> int:
        """Of its batches, if no `len()` tells. Only its ratio to a checkpoint's is used."""
        layers = self._layers if self.length is None else []
        sizes = [getattr(each, "batch_size", None) for each in layers]
        # As in lhotse's samplers. Elsewhere that may be a single sample's.
        sizes += (getattr(x, "max_duration", None) for x in layers if hasattr(x, "max_cuts"))
        return next((int(x) for x in sizes if isinstance(x, int | float) and 1 <= x < math.inf), 0)

    def _try_seeds(self, looks: bool, counts: int) -> dict[str, Any]:
        """A restart would put the workers' generators out of step, so each pass gets a seed.
        Digests are all by seed 0."""
        self._seed = 0
        if not looks or self.length is None or counts:
            return {"follows_seed": False}
        if kept := shards.in_a_child(partial(remembered, self.sampler, digest_of)):
            return {"follows_seed": False, "keeps": kept}
        seen = shards.in_a_child(self._try_out) | {"seed": drawing.seed_of(self.sampler)}
        del seen["indices"]
        other = self._digest_in_a_child(1, {}, None)
        return dict(seen, follows_seed=seen["first"] == seen["again"] != other)

    def _check_order(self, layout: Layout, worker: str, first: int) -> None:
        """One that is shuffled once, as it is made, looks repeatable within a process."""
        rank = layout.ranks[worker] if layout.kind == "ranked" else None
        sizes = layout.sizes if layout.kind == "ranked" else {}
        self._is_reordered = self._digest_in_a_child(self._seed, sizes, rank) != first
        if self._is_reordered and layout.is_named:
            raise Unsupported(
                f"{worker} cannot restart, since its sampler has another order than it had, and "
                "its share would overlap the others'. Seed it alike in every process"
            )

    def keep_order(self, lanes: Lanes, *, is_told: bool) -> None:
        """A framework sets the next epoch at its own epoch's start, which a fault puts in our pass.

        It `is_told` then, though it may not show that. A worker that takes a copy is told later.
        """
        if self._order is _END or not (is_told or self.order != self._order):
            return
        self.set_epoch(lanes.epoch if self._order is None else self._order)
        self.keep_place(lanes)

    def keep_place(self, lanes: Lanes) -> None:
        """A pass that `set_epoch` has rewound, as by refilling a queue, is opened again."""
        is_in_a_thread = self.sampler is None and not self._batches
        if lanes.position and lanes.layout.kind != "random" and not is_in_a_thread:
            place, self._place = self._place, None  # After an exception, it starts again.
            if self._watched.is_rewound():
                self.close()
            else:
                self._place = place

    def forget_look(self, lanes: Lanes, *, may_be_in_use: bool) -> None:
        """A look may have opened this epoch's pass, before the script's `set_epoch`.

        If the look is only now, from inside the first step, a new pass must have the same batches.
        """
        if not may_be_in_use or lanes.layout.is_repeatable or self.order != self._order:
            self.close()

    def follow(self) -> None:
        """The script may have changed how its DataLoader loads, as by another `collate_fn`."""
        if "_inner" in vars(self) and follow_settings(self._inner, self._loader):
            self._spare = []

    def can_name(self, layout: Layout) -> bool:
        """Whether the sampler gives the batches that it gave to a checkpoint's workers."""
        if self.sampler is None or not layout.is_named:
            return False
        if self._seeded is not None and self.order is None and self._resized(layout.sizes):
            return False  # What its `set_epoch` works out from them could not be worked out again.
        seed = None if layout.seed is None else 0
        return self._digest_in_a_child(seed, layout.sizes, 0) == layout.digest

    def seek(self, lanes: Lanes, task: Task, seconds: float) -> bool:
        """Runs a named sampler towards the task's next batch. False if it needs another call."""
        is_first = task.next < task.stride
        if not lanes.layout.is_named or is_first or self._passed(lanes, task) is not None:
            return True
        lane, sought, self._sought = (lanes.epoch, task.lane), self._sought, None
        if sought is None or sought[0] != lane or sought[1] > task.next:
            self._prepare(lanes, task)
            sought = lane, 0, self._watch()
        (_, at, names), deadline = sought, time.monotonic() + seconds
        while at < task.next:
            at = task.next if next(names, _END) is _END else at + 1
            if time.monotonic() > deadline:
                break
        self._sought, self._order = (lane, at, names), self.order
        return at == task.next

    def read_towards(
        self, lanes: Lanes, task: Task, seconds: float, is_late: Callable[[], bool]
    ) -> bool:
        """Reads a stream up to the task's next batch. False if that goes on in the background."""
        if self.sampler is not None:
            return True
        if self._passed(lanes, task) is None:
            self._open(lanes, task)
            self._place, self._next = (lanes.epoch, task.lane, task.stride), task.next
        # While most have no batch, steps must not go by at full speed.
        is_needed = 2 * sum(not each.waited for each in lanes.plan) < len(lanes.workers)
        place, self._place = self._place, None  # After an exception, it starts again.
        is_there = self._passing.wait(seconds * is_needed, is_late)
        self._place = place
        return is_there

    def look(self, lanes: Lanes, task: Task, count: int) -> tuple[int, bool]:
        """How many of the task's next `count` batches there are, and whether they are its last."""
        if (done := self._passed(lanes, task)) is not None:
            self._fill(done, done)
            del self._names[:done], self._batches[:done]
        else:
            self._open(lanes, task)
        self._place, self._next = (lanes.epoch, task.lane, task.stride), task.next
        self._fill(count + 1, 0)
        return min(count, len(self._names)), len(self._names) <= count

    def mark(self) -> int:
        """Of the first of those, in a stream. By it another process knows that order again."""
        return _mark(self._batches[0])

    def take(self, index: int) -> tuple[list[Any], Any]:
        """One of those batches, with its samples. The script may change it, so a copy is kept."""
        self._fill(0, index + 1)
        name, batch = self._names[index], self._batches[index]
        self._batches[index] = _copy(batch)
        self._spare = self._spare or [_copy(batch)]
        return [*name] if isinstance(name, Iterable) else [name], batch

    def spare(self, lanes: Lanes) -> Any:
        """The first batch that was loaded. Until one has counted, that may be what killed us."""
        self._spare = self._spare or self._batches[:1]
        if not self._spare:
            self.close()
            if self.sampler is None:
                self._spare, self._counted_to = [*islice(self._loader, 1)], None
            else:
                is_safe = not any(task.next < task.stride for task in lanes.plan)
                names = [*islice(self._source(), 1 if is_safe else 8)]
                self._spare = [*self._load(random.SystemRandom().sample(names, min(1, len(names))))]
        if not self._spare:
            raise Unsupported("this worker's loader has no batch. Give every worker some shards")
        return _copy(self._spare[0])

    def close(self) -> None:
        self._place = None
        self._sought = None
        self._passing.stop()
        self._passing = Passing(())
        self._watched = _Watched((), _mark)
        self._unnamed: Iterator[Any] = iter(())
        self._unloaded: Iterator[Any] = iter(())
        self._names: list[Any] = []
        self._batches: list[Any] = []
        self._order = _END
        self.is_anew = False
        self._put_back()

    def _fill(self, names: int, batches: int) -> None:
        """Until so many are held. A stream's batch is named by its number, once it is loaded."""
        place, self._place = self._place, None  # After an exception, it starts again.
        self._passing.wait()
        for name in islice(self._unnamed, max(0, names - len(self._names))):
            if self.sampler is None:
                self._batches.append(name)
            self._names.append(self._next + len(self._names) if self.sampler is None else name)
        self._batches += islice(self._unloaded, max(0, batches - len(self._batches)))
        self._place, self._order = place, self.order

    def _passed(self, lanes: Lanes, task: Task) -> int | None:
        """The task's batches since the last look, unless it has to be opened again."""
        done = (task.next - self._next) / task.stride
        is_open = self._place == (lanes.epoch, task.lane, task.stride)
        return int(done) if is_open and done in range(_MOST_PASSED * lanes.accumulation) else None

    def _prepare(self, lanes: Lanes, task: Task) -> None:
        self.close()
        if getattr(self.sampler, "_just_restored_state", False):
            raise Unsupported("load the loader's state_dict() in place of its sampler's")
        if lanes.layout.kind == "ranked":
            self._set(lanes.layout.sizes, lanes.layout.ranks[task.lane])
        if lanes.order is not None:
            self.set_epoch(lanes.order)
        self._seed = None if (seed := lanes.layout.seed) is None else seed + lanes.epoch

    def _source(self) -> Any:
        """Names are read ahead, and a sampler may refill the list that it has yielded."""
        names = self.sampler if self._seed is None else drawing.drawn(self.sampler, self._seed)
        return map(lambda name: [*name] if type(name) is list else name, chain(names))

    def _watch(self) -> Iterator[Any]:
        self._watched = _Watched(() if self.sampler is None else self._source(), _spelled)
        return self._watched

    def _open(self, lanes: Lanes, task: Task) -> None:
        sought, self._sought, at = self._sought, None, 0
        if sought is not None and sought[:2] == ((lanes.epoch, task.lane), task.next):
            _, at, source = sought
        else:
            self._prepare(lanes, task)
            source = self._watch()
        if self.sampler is None:
            way = partial(self._way, lanes, copy.copy(task), self.reads_through)
            self._passing, self.reads_through = Passing(way(), again=way), None
            return
        if lanes.layout.is_named:
            lanes.forecast = self.length
        # An epoch that it reads from the start has each batch once, in whatever order.
        self.is_anew = self._is_reordered = self._is_reordered and task.next > 0
        if self.is_anew:
            logger.warning(
                "this worker's sampler has another order than before its restart. It may repeat "
                "samples of this epoch, and loader.lost counts the batches it owed. Seed it"
            )

        def names() -> Iterator[Any]:
            """A DataLoader draws its own seed before its sampler draws any."""
            length = self.length if self._unit > 1 else None
            stop = None if length is None else max(0, length - at)
            yield from islice(source, task.next - at, stop, task.stride)

        self._unnamed, to_load = tee(names())
        self._unloaded = self._load(to_load)

    def _load(self, names: Iterable[Any]) -> Iterator[Any]:
        self._feed.batches = iter(names)
        return iter(self._inner)

    @cached_property
    def _inner(self) -> "data.DataLoader[Any]":
        """Made once, or persistent workers would be seeded alike for every epoch."""
        order: dict[str, Any] = {"batch_sampler": self._feed}
        if self._loader.batch_sampler is None:
            order = {"sampler": self._feed, "batch_size": None}
        return data.DataLoader(self._loader.dataset, **order, **loading_settings(self._loader))

    def _way(self, lanes: Lanes, task: Task, reads_through: bool | None) -> Iterator[Any]:
        """Opens the stream, and returns what is to be passed over."""
        rest = self._stream(lanes, task, reads_through)
        self._unnamed = chain.from_iterable(zip(*[rest] * self._unit, strict=False))
        return iter(rest.__next__, _END)

    def _stream(self, lanes: Lanes, task: Task, reads_through: bool | None) -> Iterator[Any]:
        """A None for each batch that is passed over, then `_END`, and then the task's batches.

        Ranks that shuffle their shards alike must be in the same epoch, or they overlap.
        """
        epoch = lanes.epoch
        if is_unsure := reads_through is None:
            # A batch that it must pass over may be what keeps killing this worker.
            reads_through = task.tries < TRIES and not any(map(_may_begin_again, self._layers))
        if task.next and not reads_through:
            logger.warning(
                "this worker's stream begins again in another order. It may repeat samples of this "
                "epoch, and loader.lost counts the batches it owed%s",
                "" if lanes.length else ". It is read to its end, which is not yet known",
            )
            self.is_anew = True
            yield _END
            yield from self._reseeded(zlib.crc32(f"{task.worker} {lanes.steps}".encode()) >> 2)
            return
        if task.next:
            logger.warning(
                "a stream cannot seek, so its first %d batches are read and passed over. If it may "
                "repeat samples instead, as an endless one may, give it may_begin_again = True",
                task.next,
            )
        if self._counted_to != epoch:
            self._set_counters(epoch)
        # Some count an epoch only at its end, which a worker that lags may never reach.
        self._counted_to = None if self._counters and not lanes._limit else epoch + 1
        rest = self._again(lanes) if task.next and is_unsure else chain(self._loader)
        if not (isinstance(self._loader, data.DataLoader) and self._loader.num_workers):
            rest = map(_copy, rest)  # It is read ahead, and may refill what it has yielded.
        rest = self._watched = _Watched(rest, _mark)
        marked, mark = task.marked, task.mark
        for at, batch in enumerate(islice(rest, task.next)):
            if mark and at == marked and _mark(batch) != mark:
                self.is_anew = True
            self._spare = self._spare or [_copy(batch)]  # `spare` would open it again.
            yield None
        yield _END
        yield from rest
        self._counted_to = epoch + 1

    def _again(self, lanes: Lanes) -> Iterator[Any]:
        """One that begins otherwise each time may not have the order that it had."""
        first = _mark([*islice(self._loader, 1)], 8)
        if (order := self.order if lanes.order is None else lanes.order) is not None:
            self.set_epoch(order)  # It may begin again only then.
        self._set_counters(lanes.epoch)
        second = [*islice(rest := iter(self._loader), 1)]
        self.is_anew = first != _mark(second, 8)
        return chain(second, rest)

    def _reseeded(self, seed: int) -> Iterator[Any]:
        order = self.order
        self._set_counters(seed, is_seed=True)
        self.set_epoch(seed)
        first = [*islice(rest := iter(self._loader), 1)]
        self.set_epoch(order or 0)  # The script may never set another.
        self._counted_to = None
        return chain(first, rest)

    def _set_counters(self, epoch: int, *, is_seed: bool = False) -> None:
        """Processes that are forked for each epoch count only in their own copies."""
        loaders = [each for each in self._layers if isinstance(each, data.DataLoader)]
        counts = is_seed or all(each.persistent_workers or not each.num_workers for each in loaders)
        for each in loaders:
            each._iterator = None
        for stage, first in self._counters:
            stage.epoch = first + epoch * counts
            if hasattr(stage, "set_epoch"):
                stage.set_epoch(stage.epoch)

    def _attributes(self, *names: str) -> dict[str, int]:
        held = vars(self._ranked[0]) if self._ranked and self.sampler is not None else {}
        return {name: held[name] for name in names if isinstance(held.get(name), int)}

    def _resized(self, sizes: Mapping[str, int]) -> bool:
        """Whether they are for another number of workers, and have more than that number."""
        return _place_in(sizes)[1] != _place_in(self._own)[1] and len(sizes) > 1

    def _set(self, sizes: Mapping[str, int], rank: int | None) -> None:
        """Sizes may change with the epoch, so they are left alone unless the workers are others."""
        if self._ranked is not None:
            layer, name = self._ranked
            changes = dict(sizes) if _place_in(sizes)[1] != _place_in(self._own)[1] else {}
            changes |= {} if rank is None else {name: rank}
            self._replaced = self._attributes(*changes) | self._replaced
            vars(layer).update(changes)

    def _put_back(self) -> None:
        replaced, self._replaced = self._replaced, {}
        if self._ranked is not None:
            vars(self._ranked[0]).update(replaced)

    def _digest(
        self, epoch: int | None, sizes: Mapping[str, int] = {}, rank: int | None = None
    ) -> int:
        self._set(sizes, rank)
        if epoch is not None:
            self.set_epoch(epoch)
        return digest_of(self._pass())

    def _digest_in_a_child(
        self, seed: int | None, sizes: Mapping[str, int], rank: int | None
    ) -> int:
        def digest() -> int:
            self._seed = seed
            return self._digest(1, sizes, rank)

        return int(shards.in_a_child(digest))

    def _pass(self) -> list[Any]:
        return [*islice(self._source(), _COMPARED if self.length else _COMPARED_IF_LAZY)]

    def _long_pass(self) -> list[Any]:
        deadline = time.monotonic() + _LONG_PASS_SECONDS
        return [*takewhile(lambda _: time.monotonic() < deadline, islice(self.sampler, _COMPARED))]

    def _try_out(self) -> dict[str, Any]:
        """Digests of this rank's batches, of those again and of another rank's, as `_open` would
        get them. Some samplers do not shuffle epoch 0."""
        self.set_epoch(1)
        epoch = 1 if self.order == 1 else None
        passes = [self._pass()]
        counts = (self.order or 0) - 1 if epoch else 0
        passes.append(self._pass())
        first, repeated = map(digest_of, passes)
        self.set_epoch(2)
        reset, (rank, size) = self._digest(1), _place_in(self._own)
        other = self._digest(epoch, {}, int(rank == 0)) if size > 1 else first
        again, batch = reset if epoch else repeated, passes[0] and passes[0][0]
        if first != again and not self.length:
            passes = [self._long_pass(), self._long_pass()]  # A few batches show no overlap.
        is_indices = isinstance(batch, list | tuple) and all(type(x) in (int, str) for x in batch)
        return {
            **{"first": first, "again": again, "other": other, "counts": counts},
            "remembers": first == repeated != reset,
            "sketches": [] if first == again else [*map(_sketch, passes)],
            "indices": batch if is_indices else [],
        }


class _Watched:
    """One pass over something, which shows whether that has gone back to its beginning."""

    def __init__(self, source: Iterable[Any], mark: Callable[[Any], object]) -> None:
        # A sampler may be its own iterator, as lhotse's are, and begin again at each `iter()`.
        self._rest, self._mark = chain(source), mark
        self._ahead: deque[Any] = deque()
        self._marks: list[object] = []
        """Of the first two. If those are alike, marks do not tell its batches apart."""

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        batch = self._ahead.popleft() if self._ahead else next(self._rest)
        if len(self._marks) < 2:
            self._marks.append(self._mark(batch))
        return batch

    def is_rewound(self) -> bool:
        if not self._marks or self._marks[0] in self._marks[1:]:
            return False
        self._ahead += (ahead := [*islice(self._rest, 1)])
        return self._marks[0] in map(self._mark, ahead)


def compare(collectives: Collectives, ours: Mapping[str, Any]) -> tuple[dict[str, Any], list[str]]:
    """What those that are there say of their loaders, and all the job's first workers.

    One of those may be away just now, and its part of the data is the job's all the same.
    """
    ring = collectives._set_up.ring
    said = {**ours, "first_workers": 0 if ring is None else ring._first_workers}
    gathered = collectives.gather_bytes(json.dumps(said).encode(), "Loader")
    theirs = {name: json.loads(gathered[name]) for name in sorted(gathered, key=by_number)}
    size, names = max(each["first_workers"] for each in theirs.values()), [*theirs]
    if len(names) < size and None in map(rank_in, names):
        known = json.dumps([*collectives._known]).encode()
        lists = collectives.gather_bytes(known, "Loader's workers").values()
        names = [*{name for each in lists for name in json.loads(each)}.union(names)]
    absent = [name for rank in range(size) if (name := f"w{rank}") not in names]
    return theirs, sorted(names + absent[: max(0, size - len(names))], key=by_number)


def is_stream(loader: object) -> bool:
    if isinstance(loader, data.DataLoader):
        return isinstance(loader.dataset, data.IterableDataset)
    if isinstance(loader, Iterator) or not isinstance(loader, Iterable):
        raise Unsupported(f"a Loader needs batches that it can read again, not a {type(loader)}")
    return True


def ranked_layers(outer: object) -> list[tuple[Any, str]]:
    """Those of a sampler that keep a rank, each with that attribute's name."""
    return [(x, name) for x in _layers(outer) for name in _RANKS if hasattr(x, name)]


def has_rank(loader: object) -> bool:
    return bool(ranked_layers(loader))


def digest_of(names: Iterable[Any]) -> int:
    return zlib.crc32(b"".join(map(_spelled, names)))


def samples_in(names: Iterable[Any]) -> set[int]:
    """A hash of each sample in those batches."""
    listed = (name.tolist() if hasattr(name, "tolist") else name for name in names)
    batches = (x if isinstance(x, Iterable) and not isinstance(x, str) else [x] for x in listed)
    return {zlib.crc32(_spelled(sample)) for batch in batches for sample in batch}


def _sketch(names: Sequence[Any]) -> list[int]:
    """Two passes that have a sample in common are likely to choose it both, or neither.
    The last batch may be filled up with other workers' samples."""
    return heapq.nsmallest(_SKETCHED, samples_in(names[:-1] or names))


def _spelled(name: Any) -> bytes:
    """A `repr` may say no more of a batch than its length."""
    name = getattr(name, "id", name)
    name = name.tolist() if hasattr(name, "tolist") else name
    if isinstance(name, int | str):
        return repr(name).encode() + b","
    if isinstance(name, Iterable) and not isinstance(name, Mapping):
        return b"[" + b"".join(map(_spelled, name)) + b"]"
    return pickle.dumps(name)


def _copy(batch: Any) -> Any:
    """By itself, `deepcopy` would take the whole tensor that a slice was cut from."""
    slices = [*_slices(batch)]  # Held, so that no other object is given one's id.
    return copy.deepcopy(batch, {id(each): each.clone() for each in slices})


def _slices(batch: Any, depth: int = 3) -> Iterator[torch.Tensor]:
    if type(batch) is torch.Tensor:
        is_plain = batch.layout == torch.strided and not (batch.is_nested or batch.requires_grad)
        if is_plain and not vars(batch) and batch.nbytes < batch.untyped_storage().nbytes():
            yield batch
    elif depth and isinstance(batch, list | tuple | dict):
        for each in batch.values() if isinstance(batch, dict) else batch:
            yield from _slices(each, depth - 1)


def _mark(batch: Any, depth: int = 3) -> int:
    """It looks only a few levels deep, since each sample may refer to a whole dataset."""
    with suppress(Exception):  # A nested tensor has no plain bytes, and a mapping may be lazy.
        return 1 + shards.checksum(batch, depth) % MARKS
    return 0


def _may_begin_again(stage: object) -> bool:
    """WebDataset's resampled shards are drawn with replacement, and so have no place to find."""
    return getattr(stage, "may_begin_again", type(stage).__name__ == "ResampledShards")


def _counts_epochs(stage: object) -> bool:
    """WebDataset's stages do so by themselves, and lhotse's stream may."""
    is_webdatasets = any(kind.__module__.startswith("webdataset") for kind in type(stage).__mro__)
    counts = is_webdatasets or getattr(stage, "auto_increment_epoch", False)
    return counts and isinstance(getattr(stage, "epoch", None), int)


def _layers(outer: Any) -> list[Any]:
    """A sampler or stream, and those that it wraps."""
    held = getattr(outer, "__dict__", {})
    inner = [held.get("sampler"), held.get("batch_sampler")]
    if isinstance(held.get("dataset"), data.IterableDataset):
        inner = [held["dataset"]]
    inner += held["pipeline"] if isinstance(held.get("pipeline"), list) else []
    return [outer, *(layer for each in inner if each is not None for layer in _layers(each))]


def _place_in(attributes: Mapping[str, int]) -> tuple[int, int]:
    rank = next((attributes[name] for name in _RANKS if name in attributes), 0)
    return rank, next((attributes[name] for name in _SIZES[:3] if name in attributes), 0)


def _layout(
    theirs: Mapping[str, Any], workers: Sequence[str], is_stream: bool, is_whole: bool | None
) -> Layout:
    """`theirs` may lack some of the `workers`."""
    said, size = [*theirs.values()], len(workers)
    lengths = [each["batches"] for each in said]
    batches = None if None in lengths else max(lengths)
    first, again = ([each[key] for each in said] for key in ("first", "again"))
    ranks = {name: rank for rank, name in enumerate(workers)}
    if is_stream:
        return Layout("stream", ranks, batches, {}, first[0])
    if any(first) and not any(again):
        raise Unsupported("the sampler can be read only once; give one that each epoch can read")
    if any(each["remembers"] for each in said) and size > 1:
        raise Unsupported(
            "the sampler's order depends on earlier calls of set_epoch(), so a restarted worker's "
            "would overlap the others'. Shuffle a copy of the batches, and not the list itself"
        )
    places = [_place_in(each["own"]) for each in said]
    is_ranked = are_ranks(places, size)
    if is_whole is not False and first == again and is_ranked and (digest := _of_rank_0(said)):
        ranks = {name: rank for name, (rank, _) in zip(theirs, places, strict=True)}
        free = sorted({*range(size)}.difference(ranks.values()))
        ranks.update(zip((name for name in workers if name not in theirs), free, strict=True))
        sizes = {name: said[0]["own"][name] for name in _SIZES if name in said[0]["own"]}
        return Layout("ranked", {name: ranks[name] for name in workers}, batches, sizes, digest)
    is_shared = is_whole is not False and len(set(first)) == 1 and not (is_ranked and size > 1)
    if is_shared and is_whole is None and len(said) == 1 < size:
        raise Unsupported(
            "the other workers were away when the Loader was made, so it cannot tell whether they "
            "have this same sampler. Start the job again, or give is_whole=True or False"
        )
    if is_shared and len({each["rows"] for each in said}) > 1:
        raise Unsupported(f"the workers have one sampler and other samples. {shards.ADVICE}")
    if is_shared and first == again:
        shards.check_whole_batches([each["ignores"] for each in said])
        return Layout("whole", ranks, batches, {}, first[0])
    if is_shared and size > 1:
        raise Unsupported(
            "the sampler gives every worker the same batches, and other ones each time, so they "
            "cannot be dealt out. Have its order depend on set_epoch() alone, or seed it by rank"
        )
    if is_whole is None and _are_in_step([each["sketches"] for each in said if each["sketches"]]):
        raise Unsupported(_IN_STEP)
    return Layout("own" if first == again else "random", ranks, batches, {}, first[0])


def _of_rank_0(said: Sequence[Mapping[str, Any]]) -> int | None:
    """The digest of its batches, if the workers are seen to name each other's.

    A sampler may keep a rank that it no longer looks at. So rank 0 has tried to name rank 1's
    batches, and the others rank 0's.
    """
    digests: dict[int, list[int]] = {}
    for each in said:
        rank, size = _place_in(each["own"])
        digests.setdefault(rank, []).append(each["first"])
        digests.setdefault(int(rank == 0 and size > 1), []).append(each["other"])
    is_seen = len(digests[0]) > 1 and all(len(set(each)) == 1 for each in digests.values())
    return digests[0][0] if is_seen else None


def are_ranks(places: Sequence[Sequence[int]], size: int) -> bool:
    """Whether each rank and number of replicas is a place of its own among so many workers."""
    return len({rank for rank, of in places if 0 <= rank < of == size}) == len(places)


def _are_in_step(sketches: Sequence[Sequence[Sequence[int]]]) -> bool:
    """Whether workers' samples meet only if they are of different passes."""
    earlier = Counter(sample for first, _ in sketches for sample in first)
    within = sum(earlier[sample] > 1 for first, _ in sketches for sample in first)
    across = sum(earlier[x] > (x in first) for first, second in sketches for x in second)
    # Workers that each draw a few samples of many have some in common by chance.
    chance = min(_SKETCHED // 2, sum(len(second) for _, second in sketches) // 4)
    return across > max(4, chance) + 4 * within


def _cut_one_order(said: Sequence[Mapping[str, Any]]) -> bool:
    """Whether all would give rank 0 the same batches, and no sample is seen in two shares.

    That shows them to be in step even if two passes have too little in common for `_are_in_step`.
    """
    digests = {each.get("as_rank_0") for each in said}
    samples = [sample for each in said for sample in each["sketches"][0]]
    is_one = len(said) > 1 and len(digests) == 1 and None not in digests
    return is_one and len({*samples}) == len(samples)
