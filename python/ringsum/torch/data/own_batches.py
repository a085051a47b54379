"""Follows a sampler or stream of the script's own, whose batches ringsum does not choose.

The place in an epoch is a count of batches, as if they were handed round by rank. Nobody need know
how many a worker has: it reads one ahead, and says in its note when it has come to the end.
"""

import copy
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain, islice
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from ringsum.core.collectives import Collectives
from ringsum.torch import fingerprint
from ringsum.torch.data.other_orders import OtherOrders
from ringsum.torch.data.other_ranks import MOST_COPIES, OtherRanks
from ringsum.torch.data.prefetch import Turn
from ringsum.torch.data.same_data import fixed_random_numbers, tensors_in
from ringsum.torch.data.samplers import is_stream, order_of, seeded_part, set_order
from ringsum.torch.errors import Unsupported

_HAS_MORE, _IS_REORDERED, _ENDED_EARLIER = 1, 2, 4
"""A note's first byte. The rest is a checksum of the last batch that its worker has had."""
_RESIZED, _RESEEDED = "other batches", "another seed"
"""In place of such a checksum."""
_MARK_BYTES = 4
_PLAIN = torch.Tensor, np.ndarray, np.generic, int, float, str, bytes, type(None)
_REMEDY = "Have the order depend on set_epoch() alone"


class OwnBatches:
    """A `Source`. If `is_whole`, every worker lists the same batches, and keeps its rank's."""

    first_busy: int
    """The first rank that has a batch for the next step."""
    is_recut: bool
    """This epoch has resumed with other workers or batches, and so may end in a short step."""
    _done: int
    _order: int | None
    """What the sampler's `set_epoch` was given for this epoch."""
    _marks: list[str]
    _dealt_for: int
    """The number of workers in whose order this epoch's batches come."""
    _unlike: Mapping[str, Any] | None
    """A state that was saved on other workers, until the sampler has been tried against it."""
    _owed: Mapping[str, Any] | None
    """From a state of 0.1.0 in which workers lagged: all that was left when `_done` was `since`.
    Each of its `series` is a rank, the number of one of its batches, and the stride from there."""

    def __init__(
        self,
        collectives: Collectives,
        loader: Any,
        accumulation: int,
        is_whole: bool,
        others: OtherOrders,
    ) -> None:
        self._others = others
        self._is_checked = others.goes_on
        self._loader, self._accumulation, self._is_whole = loader, accumulation, is_whole
        self._rank, self._workers = collectives.rank, collectives.size
        self.sampler: Any = None
        """What lists the batches. A stream has none."""
        if not is_stream(loader):
            self.sampler = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
        elif is_whole:
            raise Unsupported(
                "every worker would have to read all of a stream that is_whole. Split it by rank, "
                "as under DDP, and give is_whole=False"
            )
        self.seeded = seeded_part(loader)
        ours = [accumulation, is_whole, _length(loader), _batch_size(loader)]
        *settings, lengths, sizes = zip(*collectives.gather_objects(ours).values(), strict=True)
        if any(len(set(each)) > 1 for each in settings):
            raise Unsupported("the workers' loaders differ in accumulation or is_whole")
        self._total: int | None = None
        """All workers' batches in an epoch, if each had as many as the one with most."""
        if None not in lengths:
            self._total = max(lengths) * (1 if is_whole else self._workers)
        if self._total == 0:
            raise ValueError("the loader has too few batches for a step")
        self._batch_size: int = max(sizes)
        self._stride = accumulation * self._workers
        self.steps_per_epoch = self._total and -(-self._total // self._stride)
        is_even = self._total and len({*lengths}) == 1 and not self._total % self._stride
        self.needs_spares = self._stride > 1 and not is_even
        self.has_short_steps = accumulation > 1 and not is_even
        self.epoch = self.lost = 0
        self._start(0)
        self._counted_to: int | None = None
        """The epoch of a sampler that counts its own passes, after the last one."""

    @property
    def is_at_top(self) -> bool:
        return not (self._done or self.is_over or self._owed)

    @property
    def steps_left(self) -> int | None:
        return self._total and -(-(self._total - self._done) // self._stride)

    @property
    def fraction(self) -> float:
        if self._total is None:
            raise Unsupported("progress needs a sampler or stream with a len(); use model.step")
        return 1.0 if self.is_over else min(1.0, self._done / self._total)

    def turns(self) -> Iterator[Turn]:
        if self.is_at_top or self._order is None:
            self._order = order_of(self.seeded)
        elif order_of(self.seeded) != self._order:
            set_order(self.seeded, self._order)
        done = self._done - (self._owed["since"] if self._owed else 0)
        if self._is_whole:
            return self._listed_turns(done, self._stride, slice(self._rank, None, self._workers))
        start = -((self._rank - done) // self._workers)
        if self.sampler is None:
            return self._streamed_turns(start)
        if self._unlike and self._lists_batches_of(self._unlike):
            self._dealt_for, self._marks = _dealt_for(self._unlike), []
        self._unlike = None
        return self._listed_turns(start, self._accumulation, slice(None))

    def advance(self, notes: Sequence[bytes]) -> None:
        if self._is_whole and len({note[1:] for note in notes}) > 1:
            raise Unsupported(
                "the workers' samplers give other batches, so most would never be read. If each "
                "gives its own rank's, as under DDP, give is_whole=False. Otherwise seed them alike"
            )
        if all(note[0] & _ENDED_EARLIER for note in notes):
            raise Unsupported(
                "the stream ends before the step that resume_at() was given, and has no len(), so "
                "that step's epoch is unknown. Give the stream a __len__, or load the loader's "
                "state_dict(), or call resume_at(0) to begin the data afresh"
            )
        going = [rank for rank, note in enumerate(notes) if note[0] & _HAS_MORE]
        self._done += self._stride
        self.is_over, self.first_busy = not going, min(going, default=0)
        self.lost += self._accumulation * sum(bool(note[0] & _IS_REORDERED) for note in notes)
        self._marks = [note[1:].hex() for note in notes]

    def next_epoch(self) -> None:
        self._counted_to = self._own_count()
        self.epoch += 1
        self._start(0)

    def skip(self, steps: int) -> None:
        if steps and self.sampler is not None and self.steps_per_epoch is None:
            raise Unsupported(
                f"the sampler has no len(), so where step {steps} falls is unknown. Load the "
                "loader's state_dict(), or call resume_at(0) to begin the data afresh"
            )
        self.epoch, position = divmod(steps, self.steps_per_epoch or steps + 1)
        self._start(position * self._stride)

    def place(self) -> object:
        return self.epoch, self._done

    def state_dict(self) -> dict[str, Any]:
        if self._unlike:
            return {**self._unlike}
        return {
            "is_whole": self._is_whole,
            "workers": self._workers,
            "batch_size": self._batch_size,
            "epoch": self.epoch,
            "done": self._done,
            "is_over": self.is_over,
            "first_busy": self.first_busy,
            "order": self._order,
            "counted_to": self._own_count(),
            "marks": [*self._marks],
            "lost": self.lost,
            **({"owed": self._owed} if self._owed else {}),
            **({"dealt_for": self._dealt_for} if self._dealt_for != self._workers else {}),
        }

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        done, theirs, ours = state["done"], state["batch_size"], self._batch_size
        is_resized = bool(theirs and ours and theirs != ours)
        is_alike = (state["workers"], state["is_whole"]) == (self._workers, self._is_whole)
        is_alike &= _dealt_for(state) == self._workers
        self._start(done * theirs // ours if is_resized else done)
        self.epoch, self.lost, self._order = state["epoch"], state["lost"], state["order"]
        self.is_over = state["is_over"]
        if not is_resized and (is_alike or (state["is_whole"] and self._is_whole)):
            self._marks, self.first_busy = [*state["marks"]], state["first_busy"]
            self._owed = state.get("owed")
        elif done or "owed" in state:
            self._marks = [_RESIZED] * self._workers
            if not self.is_over and self._total is not None and self._done >= self._total:
                self._refuse_another_size()
                self.is_over = True
            if not (is_resized or self.is_over or state["is_whole"] or "owed" in state):
                self._unlike = state if self._knows_its_rank() else None
        self.is_recut = bool(self._done % self._stride or self._owed)
        self._counted_to = state["counted_to"]
        if self._counted_to is not None:
            set_order(self.seeded, self._counted_to)

    def _start(self, done: int) -> None:
        self._done, self.is_over, self.is_recut = done, False, False
        self.first_busy, self._order, self._marks, self._owed = 0, None, [], None
        self._dealt_for, self._unlike = self._workers, None

    def _check_order(self, first: Any) -> None:
        """In a launch's first pass, a copy of the sampler must begin with the same batch.

        A stream is not tried, since that would read its data.
        """
        if self._is_checked or self.sampler is None or self._dealt_for != self._workers:
            return
        mark, dataset = self._mark(first), self._loader.dataset
        with fixed_random_numbers(), suppress(Exception):  # It has never promised to bear a copy.
            sampler, seeded = copy.deepcopy((self.sampler, self.seeded), {id(dataset): dataset})
            if self._order is not None and order_of(seeded) != self._order:
                set_order(seeded, self._order)
            mark = self._mark(next(iter(sampler)))
        if mark != self._mark(first):
            cause = f"on rank {self._rank}, each pass over the sampler has another order"
            self._others.meet(cause, _REMEDY)
        self._is_checked = True

    def _refuse_another_size(self) -> None:
        self._others.meet(
            f"the loader's state is from inside epoch {self.epoch} of other workers, or of another "
            "batch size",
            "End that epoch with the same number of workers and the same batch size",
        )

    def _knows_its_rank(self) -> bool:
        """A `len()` would be wrong in another size's order."""
        place = [getattr(self.sampler, name, None) for name in ("rank", "world_size")]
        return place == [self._rank, self._workers] and not (self._is_whole or self._total)

    def _lists_batches_of(self, state: Mapping[str, Any]) -> bool:
        """Whether a copy of the sampler gives the last batch that another rank had in that run."""
        size, rank = _dealt_for(state), (self._rank + 1) % state["workers"]
        if size <= MOST_COPIES * self._workers:
            with suppress(Exception):  # It has never promised to bear such use.
                number = range(rank, state["done"], state["workers"])[-1]
                batch = OtherRanks(self.sampler, size).batch(number)
                return bool(self._mark(batch).hex() == state["marks"][rank])
        return False

    def _own_count(self) -> int | None:
        if self.is_at_top:
            return self._counted_to
        return None if (now := order_of(self.seeded)) == self._order else now

    def _listed_turns(self, start: int, count: int, ours: slice) -> Iterator[Turn]:
        listed = self.sampler
        if self._dealt_for != self._workers:
            listed = OtherRanks(self.sampler, self._dealt_for).share(self._rank, self._workers)
        for batches, first, note in self._rounds(map(_kept, listed), start, count):
            yield Turn(batches[ours], [*map(_samples_in, batches[ours])], first, note=note)

    def _streamed_turns(self, start: int) -> Iterator[Turn]:
        passed, stream = start, getattr(self._loader, "dataset", self._loader)
        if (start or self._owed) and getattr(stream, "may_begin_again", False):
            self._owed = None
            set_order(self.seeded, zlib.crc32(repr(self.place()).encode()) >> 1)
            passed, self._marks = 0, [_RESEEDED] * self._workers
        batches: Iterator[Any] = iter(self._loader)
        if passed != start and self._total:
            batches = islice(batches, max(1, self._total // self._workers - start))
        if not getattr(self._loader, "num_workers", 0):
            batches = map(copy.deepcopy, batches)  # It may refill one tensor, and we read ahead.
        for own, first, note in self._rounds(batches, passed, self._accumulation):
            yield Turn(own, [[start + at] for at in range(len(own))], first, note=note)
            start += self._accumulation

    def _rounds(
        self, batches: Iterator[Any], start: int, count: int
    ) -> Iterator[tuple[list[Any], Any, bytes]]:
        """For ever: the next `count` batches or fewer, the very first one, and a note."""
        if not (ahead := [*islice(batches, 1)]):
            raise Unsupported(f"rank {self._rank} has no batch in epoch {self.epoch}")
        first = copy.deepcopy(ahead[0])
        self._check_order(first)
        batches, last = self._uncounted(chain(ahead, batches)), []
        passed = 0
        for batch in islice(batches, start):
            last, passed = [batch], passed + 1
        is_past_the_end = passed < start and self._total is None and not self._marks
        mark = self._mark(last[0]) if last else b""
        saved = self._marks[0 if self._is_whole else self._rank] if self._marks else mark.hex()
        is_reordered = saved not in (mark.hex(), mark[:_MARK_BYTES].hex())  # 0.3.0 had no more.
        if saved == _RESIZED:
            self._refuse_another_size()
        elif is_reordered and saved != _RESEEDED:
            cause = f"rank {self._rank} resumes epoch {self.epoch} with other batches than it had"
            self._others.meet(cause, _REMEDY)
        ahead = [*islice(batches, 1)]
        while True:
            ahead += islice(batches, count)
            taken, ahead = ahead[:count], ahead[count:]
            mark = self._mark(taken[-1]) if taken else mark
            flags = _HAS_MORE * bool(ahead) + _IS_REORDERED * (is_reordered and bool(taken))
            yield taken, first, bytes([flags + _ENDED_EARLIER * is_past_the_end]) + mark

    def _uncounted(self, batches: Iterator[Any]) -> Iterator[Any]:
        if not self._owed:
            return batches
        ours = [
            rest for rank, *rest in self._owed["series"] if self._is_whole or rank == self._rank
        ]
        return (
            batch
            for number, batch in enumerate(batches if ours else ())
            if any(number >= first and (number - first) % stride == 0 for first, stride in ours)
        )

    def _mark(self, batch: Any) -> bytes:
        if self.sampler is not None:
            batch = [getattr(sample, "id", sample) for sample in _samples_in(batch)]
        # A digest sees only the name of a batch's own class.
        is_plain = all(isinstance(each, _PLAIN) for each in tree_leaves(batch))
        parts = [batch] if is_plain or self.sampler is not None else [batch, tensors_in(batch)]
        return b"".join(fingerprint.digest(it).to_bytes(_MARK_BYTES, "little") for it in parts)


def _dealt_for(state: Mapping[str, Any]) -> int:
    return int(state.get("dealt_for", state["workers"]))


def _kept(indices: Any) -> Any:
    """A sampler may refill one list, and we read ahead."""
    if isinstance(indices, list | np.ndarray):
        return indices.copy()
    return indices.clone() if torch.is_tensor(indices) else indices


def _samples_in(batch: Any) -> list[Any]:
    if torch.is_tensor(batch):
        batch = batch.tolist()
    return [*batch] if isinstance(batch, Iterable) and not isinstance(batch, str) else [batch]


def _length(loader: Any) -> int | None:
    try:
        return len(loader)
    except (TypeError, NotImplementedError):
        return None


def _batch_size(loader: Any) -> int:
    """In samples, or for lhotse in seconds. Only its ratio to a checkpoint's is used."""
    parts = loader, getattr(loader, "batch_sampler", None), getattr(loader, "sampler", None)
    sizes = (getattr(x, name, None) for name in ("batch_size", "max_duration") for x in parts)
    return next((int(x) for x in sizes if isinstance(x, int | float) and 1 <= x < 1e9), 0)
