"""Draws a job's data, its way of dealing and its faults, and holds it against a plain model.

Every sound batch counts once an epoch in each turn, only bad ones are dropped, steps have their
size and a mix its shares, turns have the same batches, and every epoch ends.
"""

import math
import random
import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial
from itertools import count, pairwise

import pytest
from ringsum.torch import Batches, Stream
from table_top import Killed, TableTop, on_a_table

SECONDS = 1e-4
FAULTS = "bad", "deadly", "host", "hiccup", "late", "slow", "churn", "resume", "outage", "left out"
VALID, MOST_ROUNDS, ROUNDS_TO_SETTLE = 12, 10_000, 4


@dataclass
class Update:
    step: int
    turn: int
    batches: list
    size: int | None
    """What the step should have, if nothing has disturbed it."""


class Case:
    """A batch is its source, its shard and its position. Indexed data has shards of one batch."""

    def __init__(self, seed, clock, seats=None):
        self.dice, self.clock = (dice := random.Random(seed)), clock
        self.seats, self.is_large = seats or dice.choice([1, 1, 2, 3, 4, 6, 9]), bool(seats)
        self.kind = "mix" if seats else dice.choice(["batches", "stream", "mix", "mix"])
        self.turns, self.lanes = 1 if seats else dice.choice([1, 1, 2, 3]), dice.randrange(4)
        self.faults = [fault for fault in FAULTS if dice.random() < 0.35]
        self.shares = dice.choice([[0.5, 0.5], [0.9, 0.1], [0.6, 0.25, 0.15]])
        self.shares = self.shares if self.kind == "mix" else [1.0]
        self.lengths = [self._draw_lengths(share) for share in self.shares]
        self.epochs = 1 if seats else dice.randint(2, 3)
        self.end, self.period = {"epochs": self.epochs}, {"epochs": 1}
        if self.seats >= 1000:  # Every seat applies every note, so an epoch would take an hour.
            self.epochs, self.end, self.period = 0, {"steps": 8}, {"steps": 8}
        self.left_out = [(0, 0)] * (self.kind != "batches" and "left out" in self.faults)
        self.batches = [
            (source, shard, position)
            for source, lengths in enumerate(self.lengths)
            for shard, length in enumerate(lengths)
            for position in range(length * ((source, shard) not in self.left_out))
        ]
        self._draw_faults()
        self.table, self.names = TableTop(self.turns), map("w{}".format, count())
        self.updates, self.scored, self.weights = [], [], []
        self.seen, self.tries, self.restarts = set(), Counter(), Counter()
        self.late_on = defaultdict(set)
        self.between_turns, self.last_turn, self.whole_from = set(), set(), -1
        self.rounds = self.disturbed_at = self.parted_at = self.played_at = self.most_seats = 0

    def _draw_lengths(self, share):
        least = 1 if self.kind == "batches" else self.dice.choice([1, 1, 3, 8])
        total = share * (4 if self.is_large else 40) * (self.seats + 2)
        shards = max(2, int(total / least))
        return [self.dice.randint(least, least * 3 // 2) for _ in range(shards)]

    def _draw_faults(self):
        dice, self.bad = self.dice, {}
        if "bad" in self.faults:
            at, how = dice.choice([0, dice.randrange(len(self.batches))]), ["raise", "loss", "grad"]
            for batch in self.batches[at : at + 2] + dice.sample(self.batches, 2):
                self.bad[batch] = dice.choice(how), dice.randrange(self.turns)
            self.bad["valid", dice.randrange(VALID), 0] = dice.choice(how[:2]), 0
        is_faulty = "host" in self.faults and self.seats >= 4
        self.host = [f"w{self.seats - at}" for at in range(1, self.seats // 2 + 1)] * is_faulty
        if "deadly" in self.faults and self.seats - len(self.host) >= 3:  # Someone must live.
            self.bad[dice.choice(self.batches)] = "kill", 0
        self.host_fault = dice.choice(["raise", "loss", "kill"]), dice.choice(["train", "valid"])
        first = dice.randrange(3, 20)
        self.outage = range(first, first + 12 * ("outage" in self.faults))

    # ---- The script

    def data(self):
        if self.kind == "batches":
            return Batches(self.batches, 1, self.fetch, version=1, ids=range(len(self.batches)))
        streams = {
            Stream(
                [(source, shard) for shard in range(len(self.lengths[source]))],
                self.read,
                key=str,
                min_items=1,
                version=1,
                num_workers=self.lanes,
                leave_out=self.left_out * (not source),
            ): share
            for source, share in enumerate(self.shares)
        }
        return Stream.mix(streams) if self.kind == "mix" else next(iter(streams))

    def fetch(self, batches):
        if self.rounds in self.outage and self.updates and batches[0][0] == len(self.shares) - 1:
            raise OSError("stale file handle")
        return batches[0]

    def read(self, shard):
        for position in range(self.lengths[shard[0]][shard[1]]):
            yield self.fetch([(*shard, position)])
            # Reading past half a shard takes several rounds.
            self.clock.now += 0.02 * ("resume" in self.faults and (*shard, position) in self.seen)

    def work(self, worker, data, turn, batch):
        worker.calls += 1
        self.clock.now += SECONDS * (6 if batch[0] == 1 else 1)
        how, its_turn = self.bad.get(batch, (None, None))
        how = how if its_turn == turn else None
        if worker.name in self.host and self.host_fault[1] == data and self.updates:
            how = self.host_fault[0]
        if "hiccup" in self.faults and worker.calls <= 3 and self.rounds < self.played_at + 8:
            how = "raise"
        if how:
            self.disturb()
        if how in ("raise", "kill"):
            raise (Killed if how == "kill" else ValueError)(f"at {batch}")
        return how

    def loss(self, worker, turn, batch):
        how, loss = self.work(worker, "train", turn, batch), worker.weights[turn] + 1
        if how == "grad":
            loss.register_hook(lambda gradient: gradient * math.nan)
        return loss + (math.nan if how == "loss" else 0), 2

    def score(self, worker, batches):
        how = self.work(worker, "valid", 0, ("valid", batches[0], 0))
        return {"loss": math.inf if how else 1, "items": batches}

    def update(self, worker, turn):
        if (job := worker.job) is not next(iter(self.table.workers.values())).job:
            return
        batches = []
        for batch in job.batches:
            unit = job.unit(batch)
            name = self.batches[unit[0]] if self.kind == "batches" else (*unit, batch.position)
            batches.append((batch.epoch, name))
            self.seen.add(name)
        assert job.total_weight == sum(weight for step, weight in self.weights if step < job.step)
        self.weights += [(job.step, job.weight)] * (not turn)
        self.updates.append(Update(job.step, turn, batches, self.due_size()))
        sound, before = {each for each in batches if each[1] not in self.bad}, self.last_turn
        self.last_turn = sound
        if not turn:
            self.whole_from = -1 if self.between_turns else self.rounds
            self.between_turns |= sound
        elif self.parted_at < self.whole_from:
            assert sound == before, "the turns have parted"
        if turn == self.turns - 1:
            self.between_turns -= sound

    def script(self, way, worker):
        def judge(totals):
            worker.calls = 0  # The hiccup returns.
            self.scored.append(totals["items"])

        valid = Batches(range(VALID), 1, list, ids=range(VALID), version=1)
        worker.job.evaluate("valid", partial(self.score, worker), valid, then=judge, **self.period)
        losses = [partial(self.loss, worker, turn) for turn in range(self.turns)]
        updates = [partial(self.update, worker, turn) for turn in range(self.turns)]
        worker.job.run(losses, self.data(), update=updates, **self.end, **way)

    # ---- The events

    def launch(self, names):
        dice, self.most_seats = self.dice, max(self.most_seats, len(names))
        sizes = [1, 2] if self.is_large else [1, 2, 3, 6, 20]
        self.way = dice.choice(
            [
                {"micro_batches": dice.choice(sizes)},
                {"batches_per_step": len(names) * dice.choice(sizes)},
                {"batches_per_step": max(1, len(names) // 2)},
                {"step_seconds": SECONDS * 4.5 * dice.choice(sizes)},
            ]
        )
        self.disturbed_at = self.rounds
        self.table.launch(partial(self.script, self.way), names)

    def disturb(self):
        """Only a fault may part a step's turns, and no resume."""
        self.disturbed_at = self.parted_at = self.rounds

    def is_late(self, worker, note):
        """The ring waits for a third try in a row, and the job for a batch that two had late."""
        slow = [batch for batch in note.finished if batch.unit % len(self.shares) == 1]
        has_slow = any(len(self.late_on[batch]) < 2 for batch in slow)
        is_late = "slow" in self.faults and has_slow and self.tries[worker.name] < 2
        for batch in slow * is_late:
            self.late_on[batch].add(worker.name)
        is_late |= "late" in self.faults and self.dice.random() < 0.1
        self.tries[worker.name] = self.tries[worker.name] + 1 if is_late else 0
        if is_late or note.details.keys() & {"seeking", "failed", "missing", "proven"}:
            self.disturb()
        return is_late

    def run(self):
        dice, table = self.dice, self.table
        self.launch([next(self.names) for _ in range(self.seats)])
        while not table.machine.is_done:
            assert self.rounds < MOST_ROUNDS, "an epoch does not end"
            self.rounds += 1
            table.round(self.is_late)
            self.played_at = self.rounds if table.played else self.played_at
            failures = table.machine._failures  # A doubted batch takes the place of others.
            if failures.suspects("train") or failures.last_victims("train"):
                self.disturbed_at = self.rounds
            for name in table.gone:
                self.restarts[name] += 1
                if name not in table.workers and (name not in self.host or self.restarts[name] < 4):
                    table.start(name)
            sound = [name for name in table.workers if name not in self.host]
            if "churn" in self.faults and len(sound) < self.seats + 3 and dice.random() < 0.08:
                table.start(next(self.names))
                # A fourth loss at one batch would condemn it, whatever the cause.
                most = max(map(len, failures._victims.values()), default=0)
                if len(sound) >= self.seats - len(self.host) and most < 3:
                    del table.workers[dice.choice(sound)]
                self.most_seats = max(self.most_seats, len(table.workers))
                self.disturb()
            if table.gone or any(each.is_new for each in table.workers.values()):
                self.disturb()
            elif "resume" in self.faults and dice.random() < 0.06:
                fewest = min(self.seats, 3)
                self.launch(sound[: dice.randint(fewest, max(fewest, len(sound)))] + self.host[:2])
        return self

    # ---- The model

    def due_size(self):
        settled = self.disturbed_at + ROUNDS_TO_SETTLE * self.turns
        if self.rounds <= settled or self.between_turns:
            return None
        size = self.way.get("micro_batches", 0) * len(self.table.workers)
        return size or self.way.get("batches_per_step")

    def check(self):
        for warning in self.table.dropped:
            assert self.named_in(warning) in self.bad, warning
        counted = defaultdict(list)
        for update in self.updates:
            for batch in update.batches:
                counted[batch].append(update.turn)
        for (_, batch), turns in counted.items():
            most = self.bad.get(batch, (None, self.turns))[1]
            assert turns == [*range(min(most, len(turns)))], f"{batch} has had the turns {turns}"
        sound = [batch for batch in self.batches if batch not in self.bad]
        for epoch in range(self.epochs):
            assert not [each for each in sound if len(counted[epoch, each]) != self.turns]
        valid = [item for item in range(VALID) if ("valid", item, 0) not in self.bad]
        assert self.scored and all(items == valid for items in self.scored)
        firsts = [update for update in self.updates if not update.turn]
        self.check_sizes(firsts)
        if self.kind == "mix":
            self.check_shares([batch for update in firsts for batch in update.batches])

    def named_in(self, warning):
        if found := re.match(r"dropped batch (\d+) of the shard \((\d+), (\d+)\)", warning):
            return int(found[2]), int(found[3]), int(found[1])
        data, item = re.match(
            r"dropped the batch of (\w+) with the items \[(\d+)", warning
        ).groups()
        return self.batches[int(item)] if data == "train" else ("valid", int(item), 0)

    def check_sizes(self, firsts):
        """Only the end of an epoch of `Batches`, or of a stream's last, may make a step short."""
        for update, following in pairwise(firsts):
            epochs = {epoch for epoch, _ in update.batches + following.batches}
            is_at_end = {"batches": len(epochs) > 1, "stream": self.epochs - 1 in epochs}
            if update.size and not is_at_end.get(self.kind):
                most = math.ceil(update.size * (1.5 if "batches_per_step" in self.way else 1))
                assert update.size <= len(update.batches), f"step {update.step} is short"
                assert "resume" in self.faults or len(update.batches) <= most

    def check_shares(self, batches):
        """A hand is within two draws of its shares. A bad batch or a left-out shard uses up one."""
        sources = Counter(source for _, (source, *_) in batches)
        epochs = 1 + max(epoch for epoch, _ in batches)
        slack = 3 * self.most_seats**0.5 + epochs * (len(self.bad) + len(self.left_out))
        for source, share in enumerate(self.shares):
            assert abs(sources[source] - share * len(batches)) <= slack, (sources, self.shares)


def play(seed, seats=None):
    with on_a_table() as clock:
        Case(seed, clock, seats).run().check()


@pytest.mark.parametrize("seed", range(40))
def test_a_drawn_job_counts_each_sound_batch_once_in_its_sizes_and_shares(seed):
    play(seed)


def test_a_drawn_job_of_many_seats_does_so_too():
    play(1, 144)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(40, 600))
def test_many_more_drawn_jobs_do(seed):
    play(seed)


@pytest.mark.long
@pytest.mark.parametrize(("seed", "seats"), [(0, 144), (2, 144), (3, 144), (3, 1000)])
def test_drawn_jobs_of_up_to_a_thousand_seats_do(seed, seats):
    play(seed, seats)
