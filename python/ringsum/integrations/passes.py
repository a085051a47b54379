"""Follows the passes over a framework's training loader, and goes on with one from a `Mark`.

A resume draws the pass's order again, from the generators as they were, and leaves out what has
counted. It compares that with the mark's digests, and refuses another order.
journal/a-place-in-an-epoch.md and journal/the-frameworks-resume-is-its-own.md have the options.
"""

import copy
import logging
from array import array
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from itertools import islice
from typing import Any

import torch.distributed as dist
from torch.utils.data import DataLoader

from ringsum.integrations import marks
from ringsum.integrations.batches import BalancedBatches
from ringsum.integrations.generators import (
    Generators,
    State,
    held_generators,
    keeping_globals,
    parts_of,
)
from ringsum.integrations.marks import Mark, digest
from ringsum.torch.data.other_orders import OtherOrders
from ringsum.torch.data.proxy import Proxy
from ringsum.torch.data.samplers import is_stream

logger = logging.getLogger("ringsum")

_END = object()
_TRIED_BATCHES = 16
_REMEDY = (
    "Have the loader's order depend only on set_epoch(), the global generators, and generators "
    "that are attributes of its sampler or stream"
)
_LIBRARIES = "torch", "accelerate", "lightning", "pytorch_lightning", "lightning_fabric", "ringsum"
_PLAIN = {"BatchSampler", "BatchSamplerShard", "DistributedSampler", "SequentialSampler"}
_PLAIN |= {"RandomSampler", "SeedableRandomSampler"}


class Passes:
    """Of one loader.

    Args:
        unit: How many of the loader's batches the framework makes into one.
    """

    def __init__(self, loader: Any, others: OtherOrders, unit: int = 1) -> None:
        self.loader, self.others, self.generators = loader, others, Generators(loader)
        self.is_indexed = not is_stream(loader) and type(loader).__iter__ is DataLoader.__iter__
        """A batch can be left out without being loaded."""
        self.unit = unit if self.is_indexed else 1
        self._is_resumed = self._is_checked = False

    @property
    def has_stock_order(self) -> bool:
        """Whether its samplers are all a library's, so that the script has no place of its own."""
        libraries = (type(each).__module__.partition(".")[0] for each in self._samplers())
        return self.is_indexed and all(each in _LIBRARIES for each in libraries)

    @property
    def batch_size(self) -> int | None:
        sizes = (getattr(each, "batch_size", None) for each in parts_of(self.loader))
        return next((each for each in sizes if type(each) is int), None)

    @property
    def is_plain(self) -> bool:
        """Whether the samples' order is the same for any workers and any batch size."""
        samplers = self._samplers()
        is_split = any(getattr(each, "split_batches", False) for each in samplers)
        kinds = {type(each).__name__ for each in samplers}
        return self.has_stock_order and kinds <= _PLAIN and not is_split

    @property
    def balanced(self) -> BalancedBatches | None:
        return next((each for each in self._samplers() if type(each) is BalancedBatches), None)

    def check_order(self) -> None:
        """Refuses, before any fault, a sampler whose order a resume could not draw again.

        It tries a copy of the sampler. A stream is not tried, since that would read its data.
        """
        if is_stream(self.loader):
            self.others.check_stream(self.loader)
        if self._is_checked or self.others.goes_on or self.has_stock_order or not self.is_indexed:
            return
        orders, dataset = [], self.loader.dataset
        with keeping_globals({}), suppress(Exception):  # It has never promised to bear a copy.
            sampler = copy.deepcopy(self.loader._index_sampler, {id(dataset): dataset})
            before = (generators := Generators(sampler)).everything()
            for _ in range(2):
                generators.restore(before)
                _forget_a_loaded_place(sampler)
                orders.append([*map(digest, islice(sampler, _TRIED_BATCHES))])
        if len(orders) == 2 and orders[0] != orders[1]:
            cause = "the sampler's order depends on something that no checkpoint has"
            self.others.meet(f"w{dist.get_rank()}: {cause}", _REMEDY)
        self._is_checked = True

    def take_up(
        self, saved: Sequence[Mapping[str, Any]], old_size: int | None, accumulation: int
    ) -> Mark:
        """This worker's mark, out of those of workers whose batches had `old_size` samples."""
        mark, workers, size = marks.own(saved), dist.get_world_size(), self.batch_size
        old_size, size = (old_size, size) if old_size and size else (1, 1)
        if not mark.batches or (len(saved), old_size) == (workers, size):
            return mark
        if self.balanced is not None:
            before = len(saved), old_size, mark.batches
            first = self.balanced.batch_after(*before, accumulation)
            return replace(mark.moved_to(first), deals=[*mark.deals, [*before, first]])
        samples, step = mark.batches * old_size * len(saved), accumulation * size * workers
        if not self.is_plain:
            refuse_another_size(self.others, len(saved))
        elif samples >= len(self.loader.dataset):
            return mark.moved_to(len(self.loader) // self.unit + 1)
        elif samples % step and not dist.get_rank():  # No more than DistributedSampler's padding.
            logger.warning(
                "with its new size of a step, this epoch repeats %d samples", samples % step
            )
        return mark.moved_to(samples // step * accumulation)

    def open(self, begin: Callable[[], Iterator[Any]], mark: Mark | None = None) -> "Reading":
        """`begin` is the framework's `iter()`."""
        mark = mark or Mark()
        if self._is_resumed and getattr(self.loader, "persistent_workers", False):
            # The first run's loader had its processes already, and drew no seed for them.
            mark = replace(mark, opening=mark.opening or self.generators.drawn_from())
        self._is_resumed = False
        if mark.batches:
            _forget_a_loaded_place(self.loader)
        return Reading(Pass(self, mark), begin)

    def mark_between(self) -> Mark:
        return Mark(between=self.generators.to_keep(self.generators.state()))

    def resume_between(self, state: State) -> None:
        """Before anyone tells the loader the next epoch."""
        self.generators.restore(state)
        self._is_resumed = True

    def can_repeat(self, begin: Callable[[], Iterator[Any]], done: "Pass") -> bool:
        """Whether a resume would find that order on all workers. That pass cannot go on after."""
        before, mark = self.generators.state(), done.mark(done.given if self.is_indexed else 1)
        trial = Pass(self, replace(mark, opening=done.opening, first=done.first, draws=0))
        trial.is_a_trial = True
        with keeping_globals({}):
            next(Reading(trial, begin), None)
        self.generators.restore(before)
        answers = [False] * dist.get_world_size()
        dist.all_gather_object(answers, trial.differs)
        return not any(answers)

    def _samplers(self) -> list[Any]:
        dataset = getattr(self.loader, "dataset", None)
        return [each for each in parts_of(self.loader)[1:] if each is not dataset]


class Pass:
    """What is known of one pass. It holds no iterator, so a `break` ends the loader's processes.

    Attributes:
        given: The batches that the framework has had, with those that a resume left out.
    """

    def __init__(self, passes: Passes, start: Mark) -> None:
        self.passes, self.start = passes, start
        self.given = self.skipped = start.batches
        self.is_over = self.differs = self.is_a_trial = False
        self.opening: State = {}
        self.first: State = {}
        self._digests, self._draws = array("L"), 0
        self._is_deep = start.has_deep_digests or not start.digests

    def mark(self, batches: int) -> Mark:
        generators, counted = self.passes.generators, batches * self.passes.unit
        opening, first, now = map(
            generators.to_keep, (self.opening, self.first, generators.state())
        )
        is_known = 0 < counted <= len(self._digests)  # Not where rank 0 reads for all.
        digests = [self._digests[0], self._digests[counted - 1]] if is_known else []
        kept: dict[str, Any] = {"deals": self.start.deals, "early": self.start.early}
        kept["has_deep_digests"] = self._is_deep
        return Mark(batches, None, opening, first, now, self._draws, digests, **kept)

    def draw(self, begin: Callable[[], Iterator[Any]]) -> Iterator[Any]:
        """From a sampler, or else from the loader itself."""
        self.passes.generators.restore(self.start.opening)
        if self.start.seed is not None:
            self.passes.generators.seed(self.start.seed)
        if (balanced := self.passes.balanced) is not None:
            balanced.deals = self.start.deals
        with self.passes.generators.drawing(self.opening):
            items = begin()
        if self.start.seed is not None or (self.start.opening and not self.start.first):
            # The loader may yet draw a seed for its processes, which it then did not.
            self.start = replace(self.start, first=self.passes.generators.everything())
        items = self._noted(items)
        return self._rest(items) if self.skipped else items

    def _noted(self, items: Iterator[Any]) -> Iterator[Any]:
        generators, latest = self.passes.generators, 0
        generators.restore(self.start.first)
        with generators.drawing(self.first):
            item = next(items, _END)
        while True:
            self._draws += 1
            if self._draws == self.start.draws:  # Another pass may have drawn from them too.
                generators.restore(held_generators(self.start.now))
            if item is _END:
                return
            latest = digest(item, latest, may_wait=self._draws == 1, is_deep=self._is_deep)
            self._digests.append(latest)
            yield item
            item = next(items, _END)

    def _rest(self, items: Iterator[Any]) -> Iterator[Any]:
        unit, expected = self.passes.unit, [*self.start.digests]
        head = [*islice(items, unit)]
        first = [*self._digests[:1]]
        deque(islice(items, (self.skipped - 1) * unit), maxlen=0)
        self.differs = bool(expected) and [*first, *self._digests[-1:]] != expected
        if self.differs and not self.is_a_trial:
            cause = "the loader gives other batches than it had given in the checkpoint's epoch"
            self.passes.others.meet(f"w{dist.get_rank()}: {cause}", _REMEDY)
        yield from head
        yield from items


class Reading:
    """The iterator of a pass.

    A resumed pass gives its first batch too, which is dropped here. Accelerate pads the last one
    from that, and fails on a pass that has none.
    """

    def __init__(self, record: Pass, begin: Callable[[], Iterator[Any]]) -> None:
        self.record, self._has_begun = record, False
        self._ahead: deque[Any] = deque()
        with self._beginning({}):
            self._follow_an_early_pass()
            self._batches = begin() if record.passes.is_indexed else record.draw(begin)

    def __iter__(self) -> "Reading":
        return self

    def __next__(self) -> Any:
        if not self.look_ahead(1):
            self.record.is_over = True
            raise StopIteration
        self.record.given += 1
        return self._ahead.popleft()

    def look_ahead(self, most: int) -> int:
        """How many batches are left, or else `most`."""
        if not self._has_begun:
            self._has_begun = True
            with self._beginning(self.record.start.now):
                self._go_to_the_mark()
        self._fill(most)
        return min(most, len(self._ahead))

    def _follow_an_early_pass(self) -> None:
        """A StatefulDataLoader begins a pass when it is first asked for its state."""
        record, loader = self.record, self.record.passes.loader
        if record.start.early and hasattr(loader, "load_state_dict"):
            loader.load_state_dict({})
            record.passes.generators.restore(record.start.early)
            loader.state_dict()

    def _go_to_the_mark(self) -> None:
        record = self.record
        self._fill(1)
        if record.skipped:
            self._ahead.clear()
            self._fill(0 if record.passes.is_indexed else record.start.draws - record.skipped)

    def _fill(self, count: int) -> None:
        while len(self._ahead) < count and (batch := next(self._batches, _END)) is not _END:
            self._ahead.append(batch)

    @contextmanager
    def _beginning(self, then: State) -> Iterator[None]:
        with ExitStack() as stack:
            if self.record.start.batches or self.record.start.draws:
                stack.enter_context(keeping_globals(then))
            if self.record.passes.is_indexed:
                stack.enter_context(_tapped(self.record))
            yield


@contextmanager
def _tapped(record: Pass) -> Iterator[None]:
    """A DataLoader takes its sampler as a pass begins. At other times the script sees its own."""
    loader = record.passes.loader
    name = "sampler" if loader.batch_sampler is None else "batch_sampler"

    def put(sampler: Any) -> None:
        vars(loader)[name] = sampler
        if loader._iterator is not None:
            loader._iterator._index_sampler = sampler

    usual = getattr(loader, name)
    put(Proxy(usual, lambda: record.draw(lambda: iter(usual))))
    try:
        yield
    finally:
        put(usual)


def refuse_another_size(others: OtherOrders, old_workers: int) -> None:
    others.meet(
        f"the checkpoint is from inside an epoch of {old_workers} workers, and this launch has "
        f"{dist.get_world_size()} or another batch size, for which the loader has another order",
        "End that epoch with the same number of workers and the same batch size",
    )


def _forget_a_loaded_place(loader: Any) -> None:
    """lhotse's sampler would also leave out what a state that it has loaded says."""
    for part in parts_of(loader):
        getattr(part, "allow_iter_to_reset_state", lambda: None)()
