"""Who holds which batch. Every worker derives that from the committed rounds, so it is never sent.

A *card* is a unit that has yet to count in full: its epoch, its number, a checksum of what has
counted, and for each optimizer's turn the position of its next batch. A card is in one worker's
*hand*, in the *pool* of those that came back, or beyond its source's *cursor*. It leaves only when
its last batch has counted, which is why each batch counts once. All hands are one array, so that a
round takes no loop over workers. Each process of a replica has a *seat*, and so a hand, of its own.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ringsum.core.names import by_number
from ringsum.job.data import BatchId, Catalogue
from ringsum.job.errors import JobError
from ringsum.job.order import Checksums
from ringsum.job.seeds import Integers, Permutation, number_of

Flags = NDArray[np.bool_]
_Ends = Callable[[int, Integers, Integers], Flags]
"""From a draw's number, rows of hands, and their batches: which of those end their shards."""

_EPOCH, _UNIT, _CHECKSUM, _POSITIONS = 0, 1, 2, 3
_NONE = 1 << 62
"""The epoch of an empty slot, which therefore sorts last."""
_GOLDEN = np.uint64(0x9E3779B97F4A7C15)
_MOST_SHARDS_A_STEP = 8
_MOST_ROUNDS_UNREAD = 64
"""A shard then goes to another worker, which must read past its first part."""
_SAVED = ("seats", "present", "epoch", "to_skip", "hands", "pool", "cursors", "orders", "lineage")


def seat_of(worker: str, rank: int) -> str:
    return f"{worker}.{rank}" if rank else worker


class Ledger:
    def __init__(
        self, catalogue: Catalogue, draws: int, turns: int, epochs: int | None, processes: int = 1
    ) -> None:
        """Each seat has `draws` batches in a step, on which `turns` optimizers take turns."""
        self.processes = self._seats_each = processes
        """A worker has so many seats in a row. A checkpoint's may have had another number."""
        sources = catalogue.data.sources
        self._catalogue, self._draws, self._turns = catalogue, draws, turns
        self._is_indexed = catalogue.data.is_indexed
        self._last_epoch = epochs - 1 if epochs and len(sources) == 1 else _NONE - 1
        self._finite = [index for index, source in enumerate(sources) if not source.is_endless]
        self._shares = np.cumsum([source.weight for source in sources])[:-1] * 2.0**64
        self._lanes = max(1, catalogue.data.num_workers)
        """How many shards of a source a worker reads by turns."""
        shards = max(self._lanes + 1, min(draws, _MOST_SHARDS_A_STEP))
        self._shape = len(sources), 2 * draws if self._is_indexed else shards, _POSITIONS + turns

        self.seats: list[str] = []
        self.present: Flags = np.zeros(0, bool)
        """For each seat, whether the last round heard from it."""
        self.epoch = 0
        """All batches of earlier epochs have counted."""
        self.to_skip = 0
        self.hands: Integers = np.full((0, *self._shape), _NONE)
        """By seat, source and slot."""
        self.pool: Integers = np.full((0, self._shape[-1]), _NONE)
        self.cursors: Integers = np.zeros((len(sources), 2), np.int64)
        self.orders: dict[tuple[int, int], str] = {}
        """The digest of each epoch that has cards out, by source and epoch."""
        self.lineage = 0
        """A digest of all the orders so far."""
        self._unread: dict[str, int] = {}
        """By seat: the rounds that lacked its shards, less those that had them."""
        self.epochs_dealt = 0.0
        """For the progress bar."""
        self._seat_of: dict[str, int] = {}
        self.fewer: Mapping[str, int] = {}
        """How many batches slow seats have drawn, in the round that is being applied."""

    def state_dict(self) -> dict[str, Any]:
        return {key: getattr(self, key) for key in (*_SAVED, "_seats_each", "_unread")}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._seat_of = {name: seat for seat, name in enumerate(self.seats)}

    def marks(self) -> list[Any]:
        """What workers compare in every round."""
        return [self.hands, self.pool, self.cursors, b"%d %d" % (self.lineage, self.to_skip)]

    def resume(self, *, has_new_data: bool) -> None:
        """Fits a checkpoint's ledger to this launch. With new data, the epoch starts again."""
        if self._seats_each != self.processes:
            self._give_back(self.hands)
            self.seats, self._seat_of, self._seats_each = [], {}, self.processes
            self.hands, self.present = self.hands[:0], self.present[:0]
        if has_new_data:
            self.hands = np.full((len(self.seats), *self._shape), _NONE)
            self.pool, self.orders = np.full((0, self._shape[-1]), _NONE), {}
            self.cursors = np.array([[self.epoch, 0]] * self._shape[0])
        elif self.hands.shape[1:] != self._shape:
            self._give_back(self.hands)
            self.hands = np.full((len(self.seats), *self._shape), _NONE)
        beyond = self.hands[..., _EPOCH] > self._last_epoch
        self._give_back(self.hands[beyond])
        self.hands[beyond] = _NONE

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
        return (self.seats_of(workers)[:, None] + np.arange(self.processes)).reshape(-1)

    @property
    def workers(self) -> list[str]:
        return self.seats[:: self._seats_each]

    def names_of(self, workers: Iterable[str]) -> list[str]:
        """Of all their seats."""
        return [seat_of(name, rank) for name in workers for rank in range(self.processes)]

    # ---- Work: one worker's view, which changes nothing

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
            for ahead in range(2 * self._draws // self._lanes + 1)
            for epoch, unit, position in fronts
        ]

    def draw(
        self, name: str, step: int, turn: int, is_last: Callable[[BatchId], bool], most: int = _NONE
    ) -> tuple[list[BatchId], Flags]:
        """A worker's batches, and all that `count` cannot derive: which draws ended a shard."""
        ended = np.zeros(self._draws, bool)
        if name not in self._seat_of:
            return [], ended

        def ends(draw: int, _: Integers, batches: Integers) -> Flags:
            ended[draw] = is_last(BatchId(*batches[0].tolist()))
            return ended[draw : draw + 1]

        seats = self.seats_of([name])
        drawn = self._play(self.hands[seats], seats, step, turn, ends, most)
        return [BatchId(*batch) for batch in drawn[:, 1:].tolist()], ended

    def following(self, name: str, step: int, ended: Flags, most: int) -> list[BatchId]:
        """A worker's likely batches in the next step, if those that it has drawn count."""
        hands = self.hands[seats := self.seats_of([name])]
        self._play(hands, seats, step, 0, lambda draw, *_: ended[draw : draw + 1], most)
        for source in range(self._shape[0]):
            self._tidy(hands[:, source])
        drawn = self._play(hands, seats, step + 1, 0, lambda *_: np.zeros(1, bool), _NONE)
        return [BatchId(*batch) for batch in drawn[:, 1:].tolist()]

    # ---- Apply: the same on every worker

    def count(
        self, seats: Integers, ended: Flags, step: int, turn: int, checksums: Integers | None = None
    ) -> Integers:
        """These seats' draws have counted. Returns each batch's seat, epoch, unit and position.

        A seat's `checksums` are in the order of the batches that `draw` gave it.
        """
        hands, most = self.hands[seats], self._most()[seats]
        drawn = self._play(
            hands, seats, step, turn, lambda draw, rows, _: ended[rows, draw], most, checksums
        )
        self.hands[seats] = hands
        if len(seats) and not self._is_indexed:
            self._note_unread(seats)
        self.to_skip = max(0, self.to_skip - len(drawn))
        self.epoch = min(map(self._oldest_epoch, self._finite), default=0)
        return drawn[np.argsort(drawn[:, 0], kind="stable")]

    def seat(self, crew: Iterable[str], present: Iterable[str]) -> None:
        """Takes back the cards of those who have left the ring, and seats those who have come."""
        if (names := set(crew)) != set(workers := self.workers):
            stays = np.array([name in names for name in workers], bool).repeat(self.processes)
            come = self.names_of(sorted(names - set(workers), key=by_number))
            self._give_back(self.hands[~stays])
            empty = np.full((len(come), *self._shape), _NONE)
            self.hands = np.concatenate([self.hands[stays], empty])
            self.seats = self.names_of(name for name in workers if name in names) + come
            self._seat_of = {name: seat for seat, name in enumerate(self.seats)}
        self.present = np.zeros(len(self.seats), bool)
        self.present[self.all_seats_of(present)] = True

    def pass_on(self, names: Sequence[str]) -> None:
        """Swaps these seats' hands with those before them, of other workers if there are any."""
        seats = self.seats_of(names)
        others = np.setdiff1d(np.flatnonzero(self.present), seats)
        is_afar = ~np.isin(others // self.processes, seats // self.processes)
        others = others[is_afar] if is_afar.any() else others
        others = np.roll(others, -np.searchsorted(others, seats[0]))[-len(seats) :]
        seats = np.concatenate([seats, others])
        self.hands[seats] = self.hands[np.roll(seats, max(1, len(others)))]

    def deal(self, *, is_shuffled: bool = False) -> None:
        """Fills every hand, slot by slot, so that a healthy step takes an epoch's next batches.

        Shuffle after a loss, or workers that are lost in order would all be holding the same card.
        """
        if stuck := [name for name, count in self._unread.items() if count >= _MOST_ROUNDS_UNREAD]:
            self._unread = {k: v for k, v in self._unread.items() if k not in stuck}
            if seated := [name for name in stuck if name in self._seat_of]:
                self.pass_on(seated)
        for source in np.flatnonzero((self.hands[..., _EPOCH] == _NONE).any(axis=0).any(axis=1)):
            hands = self.hands[:, source]
            self._tidy(hands)
            slots, seats = np.nonzero(hands[..., _EPOCH].T == _NONE)
            cards = self._take(int(source), len(seats))
            if is_shuffled:
                cards = cards[Permutation(len(cards), self.cursors.tolist()).between(0, len(cards))]
            hands[seats[: len(cards)], slots[: len(cards)]] = cards
        if self._shape[0] == 1:  # The sources of a mix never run out.
            self._tidy(self.hands[:, 0])
            self._share_the_last(self.hands[:, 0])

    def _play(
        self,
        hands: Integers,
        seats: Integers,
        step: int,
        turn: int,
        ends: _Ends,
        most: Integers | int,
        checksums: Integers | None = None,
    ) -> Integers:
        """Moves `hands` on by one turn of a step. Every turn of a step draws the same batches.

        A batch is due if the turn before has had it, and this one has not. So one whose worker was
        lost between two turns has only the later ones on the worker that takes it over.
        """
        first, last = (0, self._turns - 1) if self.to_skip else (turn, turn)
        is_held = hands[..., _EPOCH] <= self._playable_epoch
        positions, left = hands[..., -1].copy(), self.to_skip or _NONE
        drawn, everyone = [np.zeros((0, 4), np.int64)], np.arange(len(seats))
        due_so_far = np.zeros(len(seats), np.int64)
        for draw in range(self._draws):
            sources = self._sources(seats, tick := step * self._draws + draw)
            slots = np.full(len(seats), draw)
            if not self._is_indexed:
                ranks = is_held[everyone, sources].cumsum(axis=1)
                lanes = tick % np.clip(ranks[:, -1], 1, self._lanes)
                slots = (ranks > lanes[:, None]).argmax(axis=1)
            places = (everyone * self._shape[0] + sources) * self._shape[1] + slots
            rows = np.flatnonzero(is_held.reshape(-1)[places] & (draw < most))[:left]
            if not len(rows):
                continue
            places, left = places[rows], left - len(rows)
            flat = hands.reshape(-1, self._shape[2])
            cards, at = flat.take(places, axis=0), positions.reshape(-1)[places]
            batches = np.column_stack([seats[rows], cards[:, _EPOCH], cards[:, _UNIT], at])
            is_last = at >= 0 if self._is_indexed else ends(draw, rows, batches[:, 1:])
            positions.reshape(-1)[places] += 1
            is_held.reshape(-1)[places[is_last]] = False

            is_due = cards[:, _POSITIONS + last] == at
            if first:
                is_due &= cards[:, _POSITIONS + first - 1] > at
            if checksums is not None and checksums.size and not first:
                flat[places[is_due], _CHECKSUM] = checksums[rows, due_so_far[rows]][is_due]
                due_so_far[rows] += is_due
            for column in range(_POSITIONS + first, _POSITIONS + last + 1):
                flat[places, column] = np.maximum(cards[:, column], (at + 1) * is_due)
            if last == self._turns - 1:
                flat[places[is_due & is_last]] = _NONE
            drawn.append(batches.compress(is_due, axis=0))
        return np.concatenate(drawn)

    def _note_unread(self, played: Integers) -> None:
        """Or a worker that is too slow ever to count would keep its shards, and so their epoch."""
        holds = (self.hands[:, :, 0, _EPOCH] != _NONE).any(axis=1)
        holds[played] = False
        names, before = [self.seats[seat] for seat in np.flatnonzero(holds)], self._unread
        self._unread = {name: count - 1 for name, count in before.items() if count > 1}
        self._unread |= {name: before.get(name, 0) + 1 for name in names}

    def _most(self) -> Integers:
        most = np.full(len(self.seats), self._draws)
        for name in self.fewer.keys() & self._seat_of.keys():
            most[self._seat_of[name]] = self.fewer[name]
        return most

    def _sources(self, seats: Integers, tick: int) -> Integers:
        """Multiples of the golden ratio spread evenly, so that every step has the mix's shares."""
        numbers = (tick * len(self.seats) + seats).astype(np.uint64)
        return np.searchsorted(self._shares, numbers * _GOLDEN)

    @property
    def _playable_epoch(self) -> int:
        """Shards end at different times, so a stream's next epoch begins while the last ends."""
        return self.epoch if self._is_indexed else self._last_epoch

    def _next_batches(self, hand: Integers) -> list[BatchId]:
        cards = hand[hand[..., _EPOCH] != _NONE].tolist()
        for epoch, source in {(card[_EPOCH], card[_UNIT] % self._shape[0]) for card in cards}:
            self._check_order(source, epoch)
        return [BatchId(card[_EPOCH], card[_UNIT], card[-1]) for card in cards]

    def _oldest_epoch(self, source: int) -> int:
        pooled = self.pool[self.pool[:, _UNIT] % self._shape[0] == source, _EPOCH]
        held = self.hands[:, source, :, _EPOCH].min(initial=self.cursors[source, _EPOCH])
        return int(pooled.min(initial=held))

    def _tidy(self, hands: Integers) -> None:
        """Puts the oldest cards first, but behind the shards that are being read."""
        keys = hands[..., _EPOCH].copy()
        if not self._is_indexed:
            reading = keys[:, : self._lanes]
            reading[reading != _NONE] = -1
        rows = np.flatnonzero((keys[:, 1:] < keys[:, :-1]).any(axis=1))
        order = np.argsort(keys[rows], axis=1, kind="stable")
        hands[rows] = hands[rows[:, None], order]

    def _give_back(self, cards: Integers) -> None:
        pool = np.concatenate([self.pool, cards[cards[..., _EPOCH] != _NONE]])
        self.pool = pool[np.lexsort((pool[:, _UNIT], pool[:, _EPOCH]))]

    def _from_pool(self, source: int, most: int, last_epoch: int) -> Integers:
        is_ours = self.pool[:, _UNIT] % self._shape[0] == source
        rows = np.flatnonzero(is_ours & (self.pool[:, _EPOCH] <= last_epoch))[:most]
        cards, self.pool = self.pool[rows], np.delete(self.pool, rows, axis=0)
        return cards

    def _take(self, source: int, most: int) -> Integers:
        """Cards that came back, and then new ones."""
        last_epoch = min(self._last_epoch, self._playable_epoch + 1)
        taken = [self._from_pool(source, most, last_epoch)]
        epoch, place = self.cursors[source].tolist()
        while (most := most - len(taken[-1])) and epoch <= last_epoch:
            if not place:
                self._open(source, epoch)
            self._check_order(source, epoch)
            count = self._catalogue.count(source, epoch)
            stop = min(count, place + most)
            cards = np.zeros((stop - place, self._shape[-1]), np.int64)
            cards[:, _EPOCH] = epoch
            cards[:, _UNIT] = np.arange(place, stop) * self._shape[0] + source
            taken.append(cards)
            self.epochs_dealt = epoch + stop / count if self._is_indexed else self.epoch
            epoch, place = (epoch + 1, 0) if stop == count else (epoch, stop)
        cards = np.concatenate(taken)
        if epoch > self.cursors[source, _EPOCH]:
            self._close(source, int(cards[:, _EPOCH].min(initial=self._oldest_epoch(source))))
        self.cursors[source] = epoch, place
        return cards

    def _open(self, source: int, epoch: int) -> None:
        self.orders[source, epoch] = digest = self._catalogue.digest(source, epoch)
        self.lineage = number_of(self.lineage, digest)

    def _close(self, source: int, before: int) -> None:
        self.orders = {k: v for k, v in self.orders.items() if k[0] != source or k[1] >= before}
        self._catalogue.forget(source, before)

    def _check_order(self, source: int, epoch: int) -> None:
        if self.orders[source, epoch] != self._catalogue.digest(source, epoch):
            raise JobError(
                f"this worker lists other batches or shards for epoch {epoch} than the job did. "
                "The function that lists them must depend only on its seed and epoch, and not on "
                "a rank, the model or a generator of its own"
            )

    def _share_the_last(self, hands: Integers) -> None:
        """At the data's end, idle workers take what others are too busy or too late to play."""
        is_playable = hands[..., _EPOCH] <= self._playable_epoch
        is_next = np.arange(self._shape[1]) < (self._most()[:, None] if self._is_indexed else 1)
        is_next = self.present[:, None] & is_next
        slots, seats = np.nonzero((is_next & ~is_playable).T)
        if not len(seats):
            return
        pooled = self._from_pool(0, len(seats), self._playable_epoch)
        from_back, owners = np.nonzero((is_playable & ~is_next).T[::-1])
        spare = owners[: len(seats) - len(pooled)], -1 - from_back[: len(seats) - len(pooled)]
        cards = np.concatenate([pooled, hands[spare]])
        hands[spare] = _NONE
        wanting = seats[: len(cards)], slots[: len(cards)]
        self._give_back(hands[wanting])
        hands[wanting] = cards
        self._tidy(hands)
