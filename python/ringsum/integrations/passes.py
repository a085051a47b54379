"""Follows the passes over a framework's training loader, and goes on with one from a `Mark`.

A resume draws the pass's order again, from the generators as they were, and leaves out what has
counted. It compares that with the mark's digests. journal/a-place-in-an-epoch.md has the options.
"""

import logging
from array import array
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from itertools import islice
from typing import Any

import torch.distributed as dist
from torch.utils.data import DataLoader

from ringsum.integrations.generators import (
    Generators,
    State,
    held_generators,
    keeping_globals,
    parts_of,
)
from ringsum.integrations.marks import Mark, digest
from ringsum.integrations.proxy import Proxy
from ringsum.torch.data.samplers import is_stream, order_of, seeded_part

logger = logging.getLogger("ringsum")

_END = object()
_ANOTHER_ORDER = (
    "w%d: the loader gives other batches than it had given in the checkpoint's epoch. Unless it "
    "keeps its own place, the rest of that epoch may repeat some samples and lack others. Have its "
    "order depend on set_epoch() alone"
)


class Passes:
    """Of one loader.

    Args:
        unit: How many of the loader's batches the framework makes into one.
    """

    def __init__(self, loader: Any, unit: int = 1) -> None:
        self.loader, self.generators = loader, Generators(loader)
        self.is_indexed = not is_stream(loader) and type(loader).__iter__ is DataLoader.__iter__
        """A batch can be left out without being loaded."""
        self.unit = unit if self.is_indexed else 1
        self._is_resumed = False
        self._told = 0
        self.early: State = {}
        """As a `Mark`'s."""

    def tell_epoch(self, epoch: int) -> None:
        """For a sampler or stream that the framework does not tell, unless the script does.

        A resume puts back the number of the checkpoint's epoch, which may be the one before.
        """
        part = seeded_part(self.loader)
        if hasattr(part, "set_epoch") and order_of(part) in (None, self._told, epoch - 1):
            part.set_epoch(epoch)
            self._told = epoch

    def open(
        self,
        begin: Callable[[], Iterator[Any]],
        mark: Mark | None = None,
        *,
        is_optional: bool = False,
    ) -> "Reading":
        """`begin` is the framework's `iter()`. If an optional mark does not fit, all start at 0."""
        mark = mark or Mark()
        if self._is_resumed and getattr(self.loader, "persistent_workers", False):
            # The first run's loader had its processes already, and drew no seed for them.
            mark = replace(mark, opening=mark.opening or self.generators.drawn_from())
        self._is_resumed = False
        for part in parts_of(self.loader) if mark.batches and not is_optional else ():
            # lhotse's sampler would also leave out what a state that it has loaded says.
            getattr(part, "allow_iter_to_reset_state", lambda: None)()
        return Reading(Pass(self, mark, is_optional), begin)

    def mark_between(self) -> Mark:
        return Mark(between=self.generators.to_keep(self.generators.state()))

    def resume_between(self, state: State) -> None:
        """Before anyone tells the loader the next epoch."""
        self.generators.restore(state)
        self._is_resumed = True

    def can_repeat(self, begin: Callable[[], Iterator[Any]], done: "Pass") -> bool:
        """Whether a resume would find that order on all workers. That pass cannot go on after."""
        before, mark = self.generators.state(), done.mark(done.given if self.is_indexed else 1)
        trial = Pass(self, replace(mark, opening=done.opening, first=done.first, draws=0), False)
        trial.is_quiet = True
        with keeping_globals({}):
            next(Reading(trial, begin), None)
        self.generators.restore(before)
        return not _on_any_worker(trial.differs)


class Pass:
    """What is known of one pass. It holds no iterator, so a `break` ends the loader's processes.

    Attributes:
        given: The batches that the framework has had, with those that a resume left out.
    """

    def __init__(self, passes: Passes, start: Mark, is_optional: bool) -> None:
        self.passes, self.start, self._is_optional = passes, start, is_optional
        self.given = self.skipped = start.batches
        self.is_over = self.differs = self.is_quiet = False
        self.opening: State = {}
        self.first: State = {}
        self.early: State = {}
        self._digests, self._draws = array("L"), 0

    def mark(self, batches: int) -> Mark:
        generators, counted = self.passes.generators, batches * self.passes.unit
        opening, first, now = map(
            generators.to_keep, (self.opening, self.first, generators.state())
        )
        is_known = 0 < counted <= len(self._digests)  # Not where rank 0 reads for all.
        digests = [self._digests[0], self._digests[counted - 1]] if is_known else []
        return Mark(batches, None, opening, first, now, self._draws, digests, early=self.early)

    def draw(self, begin: Callable[[], Iterator[Any]]) -> Iterator[Any]:
        """From a sampler, or else from the loader itself."""
        self.passes.generators.restore(self.start.opening)
        if self.start.seed is not None:
            self.passes.generators.seed(self.start.seed)
        with self.passes.generators.drawing(self.opening):
            items = begin()
        if self.start.seed is not None or (self.start.opening and not self.start.first):
            # The loader may yet draw a seed for its processes, which it then did not.
            self.start = replace(self.start, first=self.passes.generators.everything())
        items = self._noted(items)
        # All vote on an optional mark, even a worker that has nothing to leave out.
        return self._rest(items) if self.skipped or self._is_optional else items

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
            self._digests.append(latest := digest(item, latest, may_wait=self._draws == 1))
            yield item
            item = next(items, _END)

    def _rest(self, items: Iterator[Any]) -> Iterator[Any]:
        unit, expected = self.passes.unit, [*self.start.digests]
        head = [*islice(items, unit)]
        self.differs = bool(expected) and [*self._digests[:1]] != expected[:1]
        # A digest of 0 has seen nothing of its batch, and so shows nothing.
        self.differs |= self._is_optional and expected[:1] == [0]
        if self._is_optional and _on_any_worker(self.differs):
            self.given = self.skipped = 0
        elif self.skipped:
            deque(islice(items, (self.skipped - 1) * unit), maxlen=0)
            self.differs |= bool(expected) and [*self._digests[-1:]] != expected[1:]
        if self.differs and not self.is_quiet:
            logger.warning(_ANOTHER_ORDER, dist.get_rank())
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
            record.early = record.start.early
        elif getattr(loader, "_initial_iter_for_state_dict", False):
            record.early = record.passes.early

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
            if self.record.start.batches:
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


def _on_any_worker(is_so: bool) -> bool:
    answers = [is_so] * dist.get_world_size()
    dist.all_gather_object(answers, is_so)
    return any(answers)
