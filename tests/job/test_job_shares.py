"""A draw that was missed is owed, so steps keep their size, mixes their shares, and epochs end."""

import math
import random

import numpy as np
import pytest
import torch
from ringsum.job.data import BatchId, Catalogue
from ringsum.job.loaders import Loaders
from ringsum.torch import Batches, Stream
from table_top import Plain, clock, numbers, shards  # noqa: F401
from test_job_ledger import Table

pytestmark = pytest.mark.usefixtures("clock")


def mix(share, rare=None, common=None):
    rare, common = rare or shards("rare", 20, 50), common or shards("common", 20, 50)
    return Stream.mix({common: 1 - share, rare: share})


def share_of_rare(batches):
    return np.mean([name == "rare" for name, *_ in batches])


def late_until_the_third_try(is_slow):
    tries = {}

    def is_late(worker, note):
        is_late = any(map(is_slow, note.finished)) and tries.get(worker.name, 0) < 2
        tries[worker.name] = tries.get(worker.name, 0) + 1 if is_late else 0
        return is_late

    return is_late


def test_a_source_whose_batches_make_their_workers_late_keeps_its_share():
    job = Plain(mix(0.1), steps=100).launch(4)
    job.play(is_late=late_until_the_third_try(lambda batch: batch.unit % 2))
    assert share_of_rare(job.counted()) == pytest.approx(0.1, abs=0.015)


def test_a_deadline_that_cuts_off_a_costly_source_keeps_its_share(clock):
    def at(worker, place, batch):
        clock.now += 0.006 if batch[0] == "rare" else 0.001

    job = Plain(mix(0.2), at=at, steps=80, step_seconds=0.008).launch(2).play()
    assert share_of_rare(job.counted()) == pytest.approx(0.2, abs=0.01)


def test_a_source_that_was_down_has_its_share_afterwards():
    def stored(batch):
        if 10 <= job.table.machine.course.round < 50:
            raise OSError("stale file handle")
        return batch

    job = Plain(mix(0.3, shards("rare", 20, 50, stored)), steps=80)
    assert share_of_rare(job.launch(2).play().counted()) == pytest.approx(0.3, abs=0.015)


def test_a_rare_source_that_a_resume_must_read_past_keeps_its_share(clock):
    def slowly(batch):
        clock.now += 0.2
        return batch

    job = Plain(mix(0.1, shards("rare", 4, 500, slowly)), steps=200).launch(2).play()
    after = job.launch(2, steps=280).play().counted()[400:]
    assert share_of_rare(after) == pytest.approx(0.1, abs=0.02)


def test_workers_that_are_lost_at_a_sources_batches_leave_their_draws_to_their_successors():
    job, dice, lost = Plain(mix(0.2), steps=150).launch(3), random.Random(0), []

    def is_late(worker, note):
        if any(batch.unit % 2 for batch in note.finished) and not lost and dice.random() < 0.5:
            lost.append(worker.name)
        return worker.name in lost

    def replace_the_lost():
        if lost:
            job.table.start(f"w{3 + job.table.machine.course.round}")
            del job.table.workers[lost.pop()]

    job.play(replace_the_lost, is_late)
    assert share_of_rare(job.counted()) == pytest.approx(0.2, abs=0.015)


@pytest.mark.parametrize("seats", [1, 13, 144, 987, 1000])
def test_each_step_and_each_seat_has_the_shares_though_a_source_has_few_shards(seats):
    few, many = (Stream([50] * count, range, key=int, min_items=0) for count in (5, 2000))
    table, crew = Table(Stream.mix({many: 1, few: 1}), 8, epochs=None), [*map(str, range(seats))]
    table.play(crew, crew)
    for _ in range(3):
        batches = table.play(crew, crew)
        assert len(batches) == 8 * seats
        assert abs(sum(batch.unit % 2 for batch in batches) - 4 * seats) <= 1 + seats**0.5 / 2
        assert {sum(it.unit % 2 for it in own) for own in table.members.values()} <= {3, 4, 5}


@pytest.mark.parametrize("way", [{"micro_batches": 64}, {"batches_per_step": 128}], ids=str)
@pytest.mark.parametrize("length", [1, 3])
def test_short_shards_make_only_the_first_step_short(way, length):
    job = Plain(shards("short", 1000, length), steps=6, **way).launch(2).play()
    sizes = [len(batches) for _, _, batches, _ in job.updates]
    assert min(sizes[1:]) == 128
    assert "micro_batches" in way or sum(sizes) == 6 * 128


def test_a_source_with_short_shards_keeps_its_share():
    job = Plain(mix(0.5, shards("rare", 300, 1)), steps=5, micro_batches=48).launch(2).play()
    assert share_of_rare(job.counted()) == pytest.approx(0.5, abs=0.01)
    assert len(job.updates[-1][2]) == 96


def test_a_mix_goes_on_when_all_of_a_source_is_left_out():
    job = Plain(mix(0.4, shards("rare", 1, 10, leave_out=[0])), steps=30).launch(1).play()
    assert len(job.counted()) == 30


def test_one_slow_batch_does_not_keep_its_epoch_open():
    job = Plain(shards("all", 8, 10, num_workers=4), steps=1000)
    is_late = late_until_the_third_try(lambda batch: batch == (0, 0, 2))
    job.launch(2).play(lambda: len(job.counted()) >= 160, is_late)
    assert job.table.machine.ledger.epoch >= 1


def test_a_streams_batch_whose_gradient_alone_is_not_finite_is_dropped():
    def at(worker, place, batch):
        if batch == ("all", 0, 2):
            (loss := worker.weights[0] + 1).register_hook(lambda gradient: gradient * math.nan)
            return loss

    job = Plain(shards("all", 8, 10, num_workers=2), at=at, steps=10).launch(2).play()
    assert "batch 2 of the shard 0" in "".join(job.table.dropped)
    assert job.launch(2, steps=70).play().table.machine.ledger.epoch == 1


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_a_warned_workers_last_batches_go_to_the_others_at_once(kind):
    job = Plain(numbers(12) if kind == "batches" else shards("all", 4, 3), epochs=1).launch(4)
    job.play(lambda: job.updates)
    job.table.workers["w3"].is_signalled = True
    assert len(job.play().counted()) == 12


def test_a_schedule_of_step_sizes_is_not_asked_past_the_last_step():
    sizes = [1 + step % 3 for step in range(20)]
    job = Plain(numbers(100), steps=20, batches_per_step=sizes.__getitem__).launch(2).play()
    assert [len(batches) for _, _, batches, _ in job.updates] == sizes


@pytest.mark.parametrize("kind", ["batches", "mix"])
@pytest.mark.parametrize(
    ("before", "after", "workers"),
    [
        ({"batches_per_step": 12}, {}, 2),
        ({"micro_batches": 6}, {"micro_batches": 2}, 2),
        ({"micro_batches": 6}, {"micro_batches": 1}, 1),
        ({"micro_batches": 2}, {"micro_batches": 6}, 3),
    ],
    ids=str,
)
def test_turns_have_the_same_batches_through_a_resume_between_them(kind, before, after, workers):
    job = Plain(numbers(200) if kind == "batches" else mix(0.3), turns=3, steps=6, **before)
    job.launch(2).play(lambda: len(job.updates) == 7)
    batches = [sorted(each) for _, _, each, _ in job.launch(workers, **after).play().updates]
    assert len(batches) == 18 and batches[::3] == batches[1::3] == batches[2::3]


def test_total_weight_is_of_finished_steps_in_every_turn_and_through_a_resume():
    job = Plain(numbers(100), turns=2, steps=4, micro_batches=3).launch(1)
    job.play(lambda: len(job.updates) == 3).launch(1).play()
    assert [total for *_, total in job.updates] == [0, 0, 3, 3, 6, 6, 9, 9]
    assert job.table.machine.course.total_weight == 12


def test_a_read_that_fails_once_after_a_shards_last_batch_does_not_block_the_shard():
    failures = [OSError("stale file handle")]

    def read(shard):
        yield from ((shard, position) for position in range(3))
        if shard == 1 and failures:
            raise failures.pop()

    job = Plain(Stream(range(3), read, key=str, min_items=3, version=1), epochs=1)
    assert len(job.launch(2).play().counted()) == 9 and not failures


def test_a_shard_that_ends_before_the_batches_that_have_counted_is_still_found_short():
    loaders = Loaders(Catalogue(shards("all", 1, 3), 0, "train", is_training=True))
    assert loaders.get(BatchId(0, 0, 3)).pickled is None
    with pytest.raises(Exception, match="shorter than when it was last read"):
        loaders.get(BatchId(0, 0, 4))


def test_listing_an_epoch_leaves_the_generators_as_they_were():
    def draws(between):
        torch.manual_seed(1), random.seed(1), np.random.seed(1)
        between()
        return torch.rand(()).item(), random.random(), np.random.rand()

    data = Batches(range(4), lambda *_: torch.randperm(4).split(2))
    catalogue = Catalogue(data, 0, "train", is_training=True)
    assert draws(lambda: catalogue.unit(BatchId(3, 0, 0))) == draws(lambda: None)


def test_a_deadlines_steps_do_not_grow_while_gradients_are_examined(clock):
    def at(worker, place, batch):
        clock.now += 0.001
        if worker.name == "w2" and len(job.updates) >= 3:
            raise ValueError("it has failed")

    job = Plain(numbers(9000), at=at, steps=9, step_seconds=0.0045).launch(3)
    job.play(lambda: len(job.updates) == 3)
    for worker in job.table.workers.values():
        worker.machine.course.refusals = 1
    sizes = [len(batches) for _, _, batches, _ in job.play().updates]
    assert max(sizes[3:]) <= 2 * 8
