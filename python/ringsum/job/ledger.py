"""Who holds which batch. Every worker derives that from the committed rounds, so it is never sent.

A *card* is a unit that has yet to count in full: its epoch, its number, a checksum of what has
counted, and for each optimizer's turn the position of its next batch. A card is in one worker's
*hand*, in the *pool* of those that came back, or beyond its source's *cursor*. It leaves only when
its last batch has counted, which is why each batch counts once. All hands are one array, so that a
round's loops over workers are native. Each process of a replica has its own *seat*, and so a hand.

A hand counts its *draws* from streams, and a draw's number chooses its source and its lane. The
count moves only when a draw has counted, so a mix keeps its shares whatever is late or fails.
"""

from bisect import bisect
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from functools import partial
from itertools import compress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ringsum import _core
from ringsum.core.names import by_number
from ringsum.job.data import BatchId, Catalogue, alone
from ringsum.job.errors import JobError, blaming, whole
from ringsum.job.order import Checksums
from ringsum.job.seeds import Integers, Permutation, number_of

Flags = NDArray[np.bool_]

_EPOCH, _UNIT, _CHECKSUM, _POSITIONS = 0, 1, 2, 3
"""A card's columns, as in crates/python/src/job.rs. An indexed card's checksum is its shape."""
_NONE = 1 << 62
"""The epoch of an empty slot, which therefore sorts last."""
_MOST_DRAWS = (1 << 16) - 1
"""What a note can say."""
_MOST_ROUNDS_UNREAD = 64
"""A shard then goes to another worker, which must read past its first part."""
_DRAWS_APART = 1_737_287
"""Between the hands' first numbers. Times the golden ratio it ends in .41421, as the root of 2
does, so one step's draws have a mix's shares on any number of seats."""
_SAVED = ("seats", "present", "epoch", "to_skip", "hands", "pool", "cursors", "orders", "lineage")


def seat_of(worker: str, rank: int) -> str:
    return f"{worker}.{rank}" if rank else worker


def _size_of(size: int | Callable[[int], int], steps: int | None, step: int) -> int:
    """Hands are dealt ahead, and so also for steps that the job will not make."""
    step = min(step, steps - 1) if steps else step
    with blaming(f"batches_per_step, for step {step},"):
        return whole("batches_per_step", size(step) if callable(size) else size)


def _are_between_turns(cards: Integers) -> Flags:
    return cards[..., _POSITIONS] > cards[..., -1]


class Ledger:
    def __init__(
        self,
        catalogue: Catalogue,
        draws: int,
        turns: int,
        epochs: int | None,
        processes: int = 1,
        *,
        has_epoch_tasks: bool = False,
        per_step: int | Callable[[int], int] | None = None,
        steps: int | None = None,
        has_deadline: bool = False,
    ) -> None:
        """Each seat has `draws` batches in a step, on which `turns` optimizers take turns."""
        self.processes = self._seats_each = processes
        """A worker has so many seats in a row. A checkpoint's may have had another number."""
        sources = catalogue.data.sources
        self._catalogue, self._turns, self._per_step = catalogue, turns, per_step
        self._is_indexed = catalogue.data.is_indexed
        is_listed_anew = len(sources) == 1 and sources[0].is_listed_anew
        self._overlaps = not (self._is_indexed or (is_listed_anew and has_epoch_tasks))
        """Shards end at different times, so a stream's next epoch begins while the last ends. It
        cannot if that one's tasks may yet change its list."""
        self._last_epoch = epochs - 1 if epochs and len(sources) == 1 else _NONE - 1
        self._finite = [index for index, source in enumerate(sources) if not source.is_endless]
        self._shares = np.cumsum([source.weight for source in sources])[:-1] * 2.0**64
        self._lanes = 0 if self._is_indexed else max(1, catalogue.data.num_workers)
        """How many shards of a source a worker reads by turns."""
        size = partial(_size_of, per_step, steps) if per_step else None
        self.quotas = _core.Quotas(self._lanes or None, draws, size, has_deadline)
        self._shape = len(sources), self.quotas.slots, _POSITIONS + turns

        self._set_seats([])
        self.present: Flags = np.zeros(0, bool)
        """For each seat, whether the last round heard from it."""
        self.epoch = 0
        """All batches of earlier epochs have counted."""
        self.to_skip = 0
        self.hands: Integers = np.full((0, *self._shape), _NONE)
        """By seat, source and slot."""
        self._drawn: Integers = np.zeros(0, np.int64)
        """The number of each hand's next draw, and then those that leavers have left for others."""
        self._depths: Integers = np.zeros(len(sources), np.int64)
        """By source, how many cards a hand is dealt. It grows if shards are short."""
        self.pool: Integers = np.full((0, self._shape[-1]), _NONE)
        self.cursors: Integers = np.zeros((len(sources), 2), np.int64)
        self._furthest = 0
        """The furthest place of any source, in the data that the job had before."""
        self._early: dict[int, list[str]] | None = {}
        """For `list_again`: each shard's digest, by epoch. None from an earlier release."""
        self.orders: dict[tuple[int, int], str] = {}
        """The digest of each epoch that has cards out, by source and epoch."""
        self.lineage = 0
        """A digest of all the orders so far."""
        self._unread: dict[str, int] = {}
        """By seat: the rounds that lacked its shards, less those that had them."""
        self.epochs_dealt = 0.0
        """For the progress bar."""
        self._taken = np.zeros(0, np.int64)
        """How many draws each seat has said that it takes, in the round that is being applied."""
        self.seeking: set[str] = set()
        """The seats that are reading past the first part of a shard, in that round."""
        self.withheld: Sequence[BatchId] = ()
        """Their cards go to no other worker in this round's deal."""
        self.accusers: Set[str] = frozenset()
        """The seats on which a batch has failed. They get the last cards last, for a second try."""
        self._favoured: set[str] = set()
        """The seats that this round has passed a hand to, which are to play it next."""

    def _set_seats(self, seats: list[str]) -> None:
        self.seats, self._seat_of = seats, {name: seat for seat, name in enumerate(seats)}
        self._workers = seats[:: self._seats_each]
        self._crew = frozenset(self._workers)
        self._looked_up: tuple[list[str], Integers] = [], np.zeros(0, np.int64)

    def _number_new_hands(self, first: int = 0) -> None:
        more = first + _DRAWS_APART * np.arange(len(self._drawn), len(self.seats))
        self._drawn = np.concatenate([self._drawn, more])

    def state_dict(self) -> dict[str, Any]:
        private = "_seats_each", "_unread", "_furthest", "_early", "_drawn", "_depths"
        own = {key: getattr(self, key) for key in (*_SAVED, *private)}
        return own | {"items": self._catalogue.items, "places": self._catalogue.places}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._early, self._drawn = None, self._drawn[:0]
        vars(self).update({k: v for k, v in state.items() if k not in ("items", "places")})
        self._catalogue.items, self._catalogue.places = state.get("items"), state.get("places", {})
        self.hands = np.require(self.hands, np.int64, ["C", "ALIGNED", "WRITEABLE"])
        self._drawn, self._depths = np.array(self._drawn), np.array(self._depths)
        self._set_seats(self.seats)
        self._shape = self._shape[0], self.hands.shape[2], self._shape[2]

    def marks(self) -> list[Any]:
        """What workers compare in every round."""
        numbers = b"%d %d" % (self.lineage, self.to_skip)
        return [self.hands, self.pool, self.cursors, self._drawn, self.quotas.most, numbers]

    @property
    def has_other_turns(self) -> bool:
        """Before `resume`: the checkpoint is of a script with another number of losses."""
        return bool(self.pool.shape[-1] != self._shape[-1])

    def resume(self, *, has_new_data: bool, has_tasks_due: bool = False, step: int = 0) -> None:
        """Fits a checkpoint's ledger to this launch. With new data, the epoch starts again."""
        if self._seats_each != self.processes:
            self._give_back(self.hands)
            self._seats_each = self.processes
            self._set_seats([])
            self.hands, self.present = self.hands[:0], self.present[:0]
        self.quotas.resume(len(self.seats))
        self._number_new_hands(step * self.quotas.draws)  # Earlier releases drew by the step.
        if has_new_data:
            self._depths = np.zeros(self._shape[0], np.int64)
        if self.quotas.is_fixed:
            self._shape = self._shape[0], self._fit_depths(), self._shape[2]
        if has_new_data:
            self.hands = np.full((len(self.seats), *self._shape), _NONE)
            self.pool, self.orders = np.full((0, self._shape[-1]), _NONE), {}
            self._catalogue.places, self._early = {}, {}
            # An endless source has no epoch to start again, and goes on with seeds that are new.
            self._furthest = max(self._furthest, int(self.cursors[:, 1].max()))
            self.cursors = np.array([[self.epoch, self._furthest]] * self._shape[0])
            self.cursors[self._finite, 1] = 0
        elif self.hands.shape[1:] != self._shape:
            self._give_back(self.hands)
            self.hands = np.full((len(self.seats), *self._shape), _NONE)
        if self.has_other_turns:  # A batch has all of the new turns, or none.
            self.pool = self.pool.take([*range(_POSITIONS), *[-1] * self._turns], axis=1)
        beyond = self.hands[..., _EPOCH] > (
            self._last_epoch if self._is_indexed else self._playable_epoch
        )
        self._give_back(self.hands[beyond])
        self.hands[beyond] = _NONE
        if self._early is None:
            first = self.epoch + (not has_tasks_due)
            waits = not (self._is_indexed or self._overlaps)
            self._early = {}
            for _, epoch in sorted(key for key in self.orders if waits and key[1] >= first):
                self._check_order(0, epoch)
                # Shards that cannot be told apart keep their list, as they did in that release.
                if names := self._catalogue.names(epoch):
                    self._early[epoch] = names

    def list_again(self) -> None:
        """After an epoch's tasks: if the next had begun, it follows what they did to its list.

        Earlier releases began every stream's epoch before the last one's tasks had run. A shard
        that stays keeps its number and its card, so none of its batches counts again.
        """
        if not self._early or not (names := self._early.pop(epoch := self.epoch, None)):
            return
        places = np.array(self._catalogue.follow(epoch, names))
        if self._catalogue.digest(0, epoch) == self.orders[0, epoch]:
            return
        self._open(0, epoch)
        at, dealt = self.cursors[0].tolist()
        self.cursors[0] = max((at, dealt), (epoch + 1, 0))
        self._give_back(self.hands)
        self.hands[:] = _NONE
        self._give_back(self._cards(0, epoch, dealt if at == epoch else len(names), len(places)))
        is_gone = np.isin(self.pool[:, _UNIT], np.flatnonzero(places < 0))
        self.pool = self.pool[~(is_gone & (self.pool[:, _EPOCH] == epoch))]

    def skip_indexed(self) -> None:
        """Passes over the epoch's next batches, as the seats that now hold them would play them."""
        if not self.to_skip:
            return
        slots, seats = np.nonzero(self.hands[:, 0, :, _EPOCH].transpose() <= self.epoch)
        # The next step's come first. An earlier release's checkpoint has no quotas.
        quotas = np.pad(self.quotas.most, (0, len(self.seats)))
        skipped = np.argsort(slots >= quotas[seats], kind="stable")[: self.to_skip]
        self.hands[seats[skipped], 0, slots[skipped]] = _NONE
        if rest := max(0, self.to_skip - len(seats)):
            rest -= len(self._take(0, rest, may_list=False))
        self.to_skip = rest

    def rewind_shards(self) -> int:
        """Has the half-read shards start again. Returns how many batches will so count twice."""
        repeated = 0
        for cards in self.hands, self.pool:
            is_card = cards[..., _EPOCH] != _NONE
            repeated += int(cards[is_card, _POSITIONS].sum())
            cards[is_card, _CHECKSUM:] = 0
        return repeated

    def seats_of(self, names: Iterable[str]) -> Integers:
        return np.fromiter(map(self._seat_of.__getitem__, names), np.int64)

    def all_seats_of(self, workers: Iterable[str]) -> Integers:
        """Most rounds ask for the same workers, and more than once."""
        if (names := list(workers)) != self._looked_up[0]:
            seats = self.seats_of(names)[:, None] + np.arange(self.processes)
            self._looked_up = names, seats.reshape(-1)
        return self._looked_up[1]

    def names_in(self, counted: Integers) -> Iterator[str]:
        """The seats that have had these batches."""
        return compress(self.seats, np.bincount(counted[:, 0]).tolist())

    def flags_of(self, workers: list[str]) -> Flags:
        """For each seat, whether it is of one of these workers. Not all of them may be seated."""
        flags = np.zeros(len(self.seats), bool)
        is_seated = self._crew.issuperset(workers)
        flags[self.all_seats_of(workers if is_seated else self._crew.intersection(workers))] = True
        return flags

    def lacking_in(self, crew: frozenset[str]) -> list[str]:
        """The workers that are seated, and have left."""
        if crew == self._crew:
            self._crew = crew  # So `seat` need not compare them again.
            return []
        return [name for name in self._workers if name not in crew]

    def unheard_in(self, heard: list[str]) -> list[str]:
        return sorted(self._crew.difference(heard))

    def is_second_opinion(self, first: str, second: str) -> bool:
        """Those seats are of two workers, or there is only one."""
        workers = {
            self._seat_of.get(seat, -self.processes) // self.processes for seat in (first, second)
        }
        return len(workers) > 1 or len(self._workers) == 1

    def seats_before(self, name: str) -> list[str]:
        """Of the same worker."""
        seat = self._seat_of.get(name, 0)
        return self.seats[seat - seat % self.processes : seat]

    def names_of(self, workers: Iterable[str]) -> list[str]:
        """Of all their seats."""
        return [seat_of(name, rank) for name in workers for rank in range(self.processes)]

    # ---- Work: one worker's view, which changes nothing

    def quota(self, name: str) -> int:
        return int(self.quotas.most[self._seat_of[name]]) if name in self._seat_of else 0

    def left_over(self, name: str, turn: int) -> int:
        """How many batches of a worker's hand have had the turn before this one, and no more."""
        if not turn or name not in self._seat_of:
            return 0
        positions = self.hands[self._seat_of[name], ..., _POSITIONS:]
        return min(_MOST_DRAWS, int((positions[..., turn - 1] - positions[..., turn]).sum()))

    def held(self, name: str) -> list[BatchId]:
        """The next batch of each card in a worker's hand."""
        if name not in self._seat_of:
            return []
        return self._next_batches(self.hands[self._seat_of[name]])

    def checksums(self, name: str) -> Checksums:
        """Of the batches that have counted, in each shard of a worker's hand."""
        if self._is_indexed or name not in self._seat_of:
            return {}
        hand = self.hands[self._seat_of[name]]
        return {
            BatchId(card[_EPOCH], card[_UNIT], card[_POSITIONS]): card[_CHECKSUM]
            for card in hand[hand[..., _EPOCH] != _NONE].tolist()
        }

    def coming(self, name: str) -> list[BatchId]:
        """The batches that a worker should have read by the next step but one, soonest first."""
        if self._is_indexed or name not in self._seat_of:
            return self.held(name)
        fronts = self._next_batches(self.hands[self._seat_of[name], :, : self._lanes + 1])
        return [
            BatchId(epoch, unit, position + ahead)
            for ahead in range(2 * self.quota(name) // self._lanes + 1)
            for epoch, unit, position in fronts
        ]

    def draw(
        self, name: str, turn: int, is_last: Callable[[BatchId], bool], most: int
    ) -> tuple[list[BatchId], Flags]:
        """A worker's batches, and all that `count` cannot derive: which draws ended a shard."""
        ended = np.zeros(most, bool)
        if name not in self._seat_of:
            return [], ended

        def ends(draw: int, *batch: int) -> bool:
            ended[draw] = has_ended = is_last(BatchId(*batch))
            return has_ended

        return self._play_one(self._seat_of[name], turn, ends, most), ended

    def in_short_shards(self, name: str, turn: int, most: int) -> list[BatchId]:
        """If a step takes many shards: the batches that so many draws may come to, in any of them.

        Only the worker that reads a shard knows where it ends.
        """
        if turn or most < 2 or (depth := int(self._depths.max())) <= self.quotas.slots:
            return []
        aheads = range(min(most, 4 * self.quotas.draws // depth))
        return [it._replace(position=it.position + at) for it in self.held(name) for at in aheads]

    def draws_for(self, batches: Set[BatchId], name: str, ended: Flags) -> int:
        """The most draws of a step's first turn that give a worker no batches but these."""

        def has_others(most: int) -> bool:
            return not batches >= {*self._play_one(self._seat_of[name], 0, ended[None], most)}

        return bisect(range(1, len(ended) + 1), False, key=has_others)

    # ---- Apply: the same on every worker

    def count(
        self,
        seats: Integers,
        taken: Integers,
        ended: Flags,
        turn: int,
        checksums: Integers | None = None,
    ) -> Integers:
        """These seats' draws have counted. Returns each batch's seat, epoch, unit and position.

        A seat's `checksums` are in the order of the batches that `draw` gave it.
        """
        terms = self._terms(turn) | {"drawn": self._drawn, "depths": self._depths}
        drawn = _core.play_hands(self.hands, seats, terms, ended, taken, checksums)
        if len(seats) and not self._is_indexed:
            self._note_unread(seats)
        self.end_epoch()
        return drawn

    def end_epoch(self) -> bool:
        """Moves on by one if the epoch has counted in full. A round may complete several."""
        has_ended = min(map(self._oldest_epoch, self._finite), default=0) > self.epoch
        self.epoch += has_ended
        return has_ended

    def forget_lists(self) -> None:
        """Of the sources with no epoch under way, whose next list is to show the present data."""
        for source in {*range(self._shape[0])} - {source for source, _ in self._begun()}:
            self._catalogue.forget(source)

    def _begun(self) -> list[tuple[int, int]]:
        return sorted(key for key in self.orders if key[1] >= self._first_open(key[0]))

    def _first_open(self, source: int) -> int:
        """A stream's epoch may have counted in full before the last one's tasks have run."""
        is_one_stream = self._shape[0] == 1 and not self._is_indexed
        return self.epoch if is_one_stream else self._oldest_epoch(source)

    def is_due(self, batch: BatchId) -> bool:
        """It has been dealt, and has yet to count."""
        for cards in self.hands.reshape(-1, self._shape[-1]), self.pool:
            for row in (cards[:, _UNIT] == batch.unit).nonzero()[0].tolist():
                if cards[row, _EPOCH] == batch.epoch and cards[row, -1] <= batch.position:
                    return True
        return False

    def is_over(self, batch: BatchId) -> bool:
        """At an epoch's end. A mix's batch has its own source's epoch, and not the job's."""
        return batch.epoch < self.epoch if self._shape[0] == 1 else not self.is_due(batch)

    def seat(self, crew: Iterable[str], present: Iterable[str], taken: Integers) -> None:
        """Takes back the cards of those who have left the ring, and seats those who have come.

        The seats of those `present` have `taken` so many draws, or 0 if they had no such work.
        """
        if (names := frozenset(crew)) is not self._crew and names != self._crew:
            workers = self._workers
            stays = np.array([name in names for name in workers], bool).repeat(self.processes)
            come = self.names_of(sorted(names - self._crew, key=by_number))
            self._give_back(self.hands[~stays])
            self.quotas.reseat(stays, len(come))
            seated, spare = np.split(self._drawn, [len(stays)])
            self._drawn = np.concatenate([seated[stays], spare, seated[~stays]])
            empty = np.full((len(come), *self._shape), _NONE)
            self.hands = np.ascontiguousarray(np.concatenate([self.hands[stays], empty]))
            self._set_seats(self.names_of(name for name in workers if name in names) + come)
            self._number_new_hands()
        self.present = np.zeros(len(self.seats), bool)
        self.present[seats := self.all_seats_of(present)] = True
        self._taken = np.zeros(len(self.seats), np.int64)
        self._taken[seats] = taken

    def pass_on(self, names: Sequence[str], preferred: Set[str] = frozenset()) -> None:
        """Swaps these seats' hands with those before them, of other workers if there are any."""
        passing = seats = self.seats_of(names)
        others = np.setdiff1d(np.flatnonzero(self.present), seats)
        is_afar = ~np.isin(others // self.processes, seats // self.processes)
        others = others[is_afar] if is_afar.any() else others
        others = np.roll(others, -np.searchsorted(others, seats[0]))
        is_preferred = [self.seats[seat] in preferred for seat in others.tolist()]
        others = others[np.argsort(is_preferred, kind="stable")][-len(seats) :]
        seats = np.concatenate([seats, others])
        givers, workers = np.roll(seats, max(1, len(others))), np.unique(seats // self.processes)
        if len(workers) > 1 and (givers // self.processes == seats // self.processes).any():
            seats = (workers[:, None] * self.processes + np.arange(self.processes)).reshape(-1)
            givers = np.roll(seats, self.processes)  # Or a hand might never leave its replica.
        self.hands[seats], self._drawn[seats] = self.hands[givers], self._drawn[givers]
        self._favoured.update(self.seats[seat] for seat in seats[np.isin(givers, passing)].tolist())

    def deal(
        self,
        step: int,
        *,
        vacated: int | None = None,
        may_list: bool = True,
        feared: Set[BatchId] = frozenset(),
        proven: Set[str] = frozenset(),
    ) -> None:
        """Fills the hands, so that a healthy step takes an epoch's next batches, and sets quotas.

        After a loss, give the seat that it has `vacated`. The cards are then shuffled, and if they
        are few go far from it. Or workers that are lost in order would all hold the same card.
        Unless it `may_list`, it begins no epoch: a task that is due may yet change the data.
        A hand whose next batches include a `feared` one goes to a `proven` seat, if there is one.
        """
        if stuck := [name for name, count in self._unread.items() if count >= _MOST_ROUNDS_UNREAD]:
            self._unread = {k: v for k, v in self._unread.items() if k not in stuck}
            if seated := [name for name in stuck if name in self._seat_of]:
                self.pass_on(seated)

        def take(source: int, most: int) -> Integers:
            cards = self._take(source, most, may_list=may_list)
            if vacated is not None:
                cards = cards[Permutation(len(cards), self.cursors.tolist()).between(0, len(cards))]
            return cards.ravel()

        self.quotas.plan(step, self.present)
        self._fit_hands()
        first = self.epoch if vacated is None else vacated + len(self.seats) // 2
        has_costs = bool(self._catalogue.data.sources[0].shapes)
        hands = self.hands, self._depths.tolist()
        self.quotas.deal(hands, self.present, step, take, first, has_costs)
        self._deal_those_between_turns()
        if self._shape[0] == 1:  # The sources of a mix never run out.
            _core.tidy_hands(self.hands, self._lanes)
            self._share_the_last(self.hands[:, 0])
        if feared:
            self._pass_on_the_feared(feared, proven)
        favoured, self._favoured = self.seats_of(self._favoured & self._seat_of.keys()), set()
        self.quotas.share_out(self.hands, self.present, step, sorted(favoured.tolist()))

    def _pass_on_the_feared(self, feared: Set[BatchId], proven: Set[str]) -> None:
        """A seat that has just been passed a hand keeps it, or two hands might swap for ever."""
        present = [*compress(self.seats, self.present)]
        free = {name for name in present if name in proven} - self._favoured
        unproven = (name for name in present if free and name not in proven)
        if names := [name for name in unproven if not feared.isdisjoint(self.held(name))]:
            self.pass_on(names[: len(free)], free)

    def _fit_depths(self) -> int:
        """Returns how many slots a hand needs."""
        least = self.quotas.slots
        self._depths = self._depths.clip(least, max(least, 2 * self.quotas.draws))
        return int(self._depths.max())

    def _fit_hands(self) -> None:
        """They grow with the queues, and shrink only if those have become far shorter."""
        slots, needed = self._shape[1], self._fit_depths()
        if slots < needed or (slots > 2 * needed and not _are_between_turns(self.hands).any()):
            self._resize(needed)

    def _resize(self, slots: int) -> None:
        _core.tidy_hands(self.hands, self._lanes)
        self._give_back(self.hands[:, :, slots:])
        self._shape, kept = (self._shape[0], slots, self._shape[2]), self.hands[:, :, :slots]
        self.hands = np.full((len(self.seats), *self._shape), _NONE)
        self.hands[:, :, : kept.shape[2]] = kept

    def _deal_those_between_turns(self) -> None:
        """However many have come back, as at a resume on fewer workers, the next turn has all."""
        if self._turns == 1 or not len(self.pool) or not self.present.any():
            return
        is_due = _are_between_turns(self.pool) & ~self._are_withheld(self.pool)
        is_due &= self.pool[:, _EPOCH] <= self._playable_epoch
        if not is_due.any():
            return
        cards, self.pool = self.pool[is_due], self.pool[~is_due]
        seats, sources = np.flatnonzero(self.present), cards[:, _UNIT] % self._shape[0]
        slots, places = np.divmod(np.arange(len(cards)), len(seats))
        slots += (self.hands[seats, ..., _EPOCH] != _NONE).sum(axis=-1).max()
        self._resize(max(self._shape[1], int(slots[-1]) + 1))
        self.hands[seats[places], sources, slots] = cards

    def _terms(self, turn: int) -> dict[str, Any]:
        return {
            "optimizer": turn,
            "playable_epoch": self._playable_epoch,
            "lanes": self._lanes or None,
            "shares": self._shares.tolist(),
        }

    def _play_one(self, seat: int, turn: int, ends: Any, most: int) -> list[BatchId]:
        terms = self._terms(turn) | {"drawn": self._drawn[[seat]], "depths": self._depths.copy()}
        hand = self.hands.take([seat], axis=0)
        drawn = _core.play_hands(hand, np.array([0]), terms, ends, np.array([most]), None)
        return [BatchId(*batch) for _, *batch in drawn.tolist()]

    def _note_unread(self, played: Integers) -> None:
        """Or a worker that is too slow ever to count would keep its shards, and so their epoch."""
        names, before = [], self._unread
        if len(played) < len(self.seats):
            holds = (self.hands[:, :, 0, _EPOCH] != _NONE).any(axis=1)
            holds[played] = False
            names = [self.seats[seat] for seat in holds.nonzero()[0].tolist()]
            names = [name for name in names if name not in self.seeking]
        self._unread = {name: count - 1 for name, count in before.items() if count > 1}
        self._unread |= {name: before.get(name, 0) + 1 for name in names}

    @property
    def _playable_epoch(self) -> int:
        return self._last_epoch if self._overlaps else self.epoch

    def _next_batches(self, hand: Integers) -> list[BatchId]:
        cards = hand[hand[..., _EPOCH] != _NONE].tolist()
        for epoch, source in {(card[_EPOCH], card[_UNIT] % self._shape[0]) for card in cards}:
            self._check_order(source, epoch)
        return [BatchId(card[_EPOCH], card[_UNIT], card[-1]) for card in cards]

    def _oldest_epoch(self, source: int) -> int:
        oldest = min(_core.oldest_epoch(self.hands, source), int(self.cursors[source, _EPOCH]))
        if not len(self.pool):
            return oldest
        pooled = self.pool[self.pool[:, _UNIT] % self._shape[0] == source, _EPOCH]
        return int(pooled.min(initial=oldest))

    def _give_back(self, cards: Integers) -> None:
        pool = np.concatenate([self.pool, cards[cards[..., _EPOCH] != _NONE]])
        self.pool = pool[np.lexsort((pool[:, _UNIT], pool[:, _EPOCH]))]

    def _are_withheld(self, cards: Integers) -> Flags:
        found = np.zeros(cards.shape[:-1], bool)
        for epoch, unit, _ in self.withheld:
            found |= (cards[..., _EPOCH] == epoch) & (cards[..., _UNIT] == unit)
        return found

    def _from_pool(self, source: int, most: int, last_epoch: int) -> Integers:
        if not len(self.pool):
            return self.pool
        is_ours = self.pool[:, _UNIT] % self._shape[0] == source
        is_ours &= ~self._are_withheld(self.pool)
        rows = np.flatnonzero(is_ours & (self.pool[:, _EPOCH] <= last_epoch))[:most]
        cards, self.pool = self.pool[rows], np.delete(self.pool, rows, axis=0)
        return cards

    def _take(self, source: int, most: int, *, may_list: bool) -> Integers:
        """Cards that came back, and then new ones."""
        last_epoch = min(self._last_epoch, self._playable_epoch)
        taken = [self._from_pool(source, most, last_epoch)]
        epoch, place = self.cursors[source].tolist()
        while (most := most - len(taken[-1])) and epoch <= last_epoch and (place or may_list):
            if not place or (source, epoch) not in self.orders:
                self._open(source, epoch)
            self._check_order(source, epoch)
            count = self._catalogue.count(source, epoch)
            stop = min(count, place + most)
            taken.append(self._cards(source, epoch, place, stop))
            self.epochs_dealt = epoch + stop / count if self._is_indexed else self.epoch
            epoch, place = (epoch + 1, 0) if stop == count else (epoch, stop)
        cards = np.concatenate(taken)
        if epoch > self.cursors[source, _EPOCH]:
            self._close(source, int(cards[:, _EPOCH].min(initial=self._first_open(source))))
        self.cursors[source] = epoch, place
        return cards

    def _cards(self, source: int, epoch: int, start: int, stop: int) -> Integers:
        cards = np.zeros((stop - start, self._shape[-1]), np.int64)
        cards[:, _EPOCH], cards[:, _UNIT] = epoch, np.arange(start, stop) * self._shape[0] + source
        if shapes := self._catalogue.data.sources[source].shapes:
            cards[:, _CHECKSUM] = shapes(self._catalogue.units(source, epoch), start, stop)
        return cards

    def _open(self, source: int, epoch: int) -> None:
        if (dataset := self._catalogue.data.sources[source].dataset) is not None:
            with alone(), blaming("the dataset's len()"):
                self._catalogue.items = len(dataset)
        self.orders[source, epoch] = digest = self._catalogue.digest(source, epoch)
        self.lineage = number_of(self.lineage, digest)

    def _close(self, source: int, before: int) -> None:
        self.orders = {k: v for k, v in self.orders.items() if k[0] != source or k[1] >= before}
        self._catalogue.forget(source, before)
        self._catalogue.places = {
            k: v for k, v in self._catalogue.places.items() if k in self.orders
        }

    def _check_order(self, source: int, epoch: int) -> None:
        if self.orders[source, epoch] == self._catalogue.digest(source, epoch):
            return
        self._catalogue.forget(source)  # Our list may be older than the state that we have loaded.
        if self.orders[source, epoch] != self._catalogue.digest(source, epoch):
            raise JobError(
                f"this worker lists other batches or shards for epoch {epoch} than the job did. "
                "The function that lists them must depend only on its seed and epoch, and not on "
                "a rank, the model, what a task changes or a generator of its own"
            )

    def _share_the_last(self, hands: Integers) -> None:
        """At the data's end, idle workers take what others are too busy or too late to play."""
        draws, is_playable = self.quotas.draws, hands[..., _EPOCH] <= self._playable_epoch
        if not self._is_indexed:
            most, is_short = np.ones(len(hands)), not is_playable[:, 0].all()
        elif self._per_step:
            most = np.full(len(hands), self._shape[1])
            is_short = self.cursors[0, _EPOCH] > self._playable_epoch and not self.present.all()
        else:
            most = np.where(self._taken, self._taken, draws)
            is_short = not is_playable[:, draws - 1].all()
        if not is_short:
            return
        is_next = np.arange(self._shape[1]) < most[:, None]
        is_next = self.present[:, None] & is_next
        slots, seats = np.nonzero((is_next & ~is_playable).T)
        if not len(seats):
            return
        if self.accusers:
            order = np.argsort([self.seats[at] in self.accusers for at in seats], kind="stable")
            slots, seats = slots[order], seats[order]
        pooled = self._from_pool(0, len(seats), self._playable_epoch)
        from_back, owners = np.nonzero(
            (is_playable & ~is_next & ~self._are_withheld(hands)).T[::-1]
        )
        spare = owners[: len(seats) - len(pooled)], -1 - from_back[: len(seats) - len(pooled)]
        cards = np.concatenate([pooled, hands[spare]])
        hands[spare] = _NONE
        wanting = seats[: len(cards)], slots[: len(cards)]
        self._give_back(hands[wanting])
        hands[wanting] = cards
        _core.tidy_hands(self.hands, self._lanes)
