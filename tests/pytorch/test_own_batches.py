"""A script's own sampler or stream: DDP's batches without faults, and an account of them with."""

import json
import os
import random
from collections import Counter
from functools import partial
from unittest import mock

import pytest
import torch
from launching import command
from loader_training import Marks
from own_batches import EPOCHS, SAMPLES, Numbers, plain_loader, prepare
from ringsum.lab import Fleet
from ringsum.torch import DataParallel, Loader, Unsupported
from ringsum.torch.lanes import LAST, RESTARTED, Lanes, Layout, Task
from ringsum.torch.reading import Reader
from torch.utils import data

KINDS = ["whole", "sharded", "lhotse", "webdataset"]


@pytest.fixture
def folder(tmp_path):
    prepare(tmp_path)
    return tmp_path


def train(kind, folder, what, workers=3, restarts=0, **env):
    """Each rank's records."""
    env |= {"OMP_NUM_THREADS": "1", "RINGSUM_BITS": "32"}
    with Fleet(command("own_batches.py", kind, folder, what), workers, env=env) as fleet:
        fleet.start()
        # One that dies in the last steps comes back to a finished job. `ringsum run` excuses it.
        assert fleet.wait(restarts) == 0 or ("UNREADABLE" in env and fleet.has_succeeded())
    paths = (folder / f"{what}-{rank}.jsonl" for rank in range(workers))
    return [[*map(json.loads, path.read_text().splitlines())] for path in paths]


def counted(records, epoch):
    return sorted(
        sample for each in records if each["epoch"] == epoch for sample in each["counted"]
    )


def under_ddp(kind, folder, size, epoch):
    """Each rank's batches."""
    batches = []
    for rank in range(size):
        with mock.patch.dict(os.environ, RANK=str(rank), WORLD_SIZE=str(size)):
            plain = plain_loader(kind.replace("whole", "sharded"), folder, rank, size)
            if kind == "lhotse":
                plain.sampler.set_epoch(epoch + 1)
            batches.append([batch.tolist() for batch in plain])
    return batches


def samples_of(ranks):
    return sorted(sample for batches in ranks for batch in batches for sample in batch)


@pytest.mark.parametrize("kind", KINDS)
def test_a_rank_gets_the_batches_of_ddp_and_other_workers_resume_with_the_rest(kind, folder):
    """The lists give rank 0 a batch more than the others."""
    before, after = train(kind, folder, "stop"), train(kind, folder, "resume", workers=2)
    first, second = under_ddp(kind, folder, 3, 0), under_ddp(kind, folder, 2, 1)
    assert [[each["own"] for each in rank] for rank in before] == [rank[:11] for rank in first]
    assert [[x["own"] for x in rank if x["epoch"] and x["own"]] for rank in after] == second
    assert counted(after[0], 1) == samples_of(second)
    if kind != "webdataset":
        assert counted(before[0] + after[0], 0) == samples_of(first)
    else:  # Other ranks have other shards, so only the epoch's length is kept.
        samples = counted(before[0] + after[0], 0)
        assert len(samples) == SAMPLES
        assert SAMPLES - len(set(samples)) <= 4 * after[0][-1]["lost"] == SAMPLES - 4 * 3 * 11


@pytest.mark.parametrize("kind", KINDS)
def test_each_sample_counts_once_or_is_reported_through_a_kill_and_a_freeze(kind, folder):
    w0, w1, w2 = train(kind, folder, "faults", restarts=1)
    first, second = (samples_of(under_ddp(kind, folder, 3, epoch)) for epoch in range(EPOCHS))
    assert [each["counted"] for each in w1] == [each["counted"] for each in w2]
    assert all((folder / f"back in epoch {epoch}").exists() for epoch in range(EPOCHS))
    assert counted(w2, 1) == second
    if kind == "webdataset":
        assert 0 < w2[-1]["lost"] == (len(first) - len(counted(w2, 0))) / 4
        return
    assert counted(w2, 0) == first
    assert w2[-1]["lost"] == 0
    # The restarted worker reads one batch to replay with, and none of those that it passes over.
    restarted = [each for each in w0 if each["pid"] != w0[0]["pid"]]
    back = next(each for each in restarted if each["own"])
    assert back["reads"] - restarted[0]["reads"] == (1 if kind == "lhotse" else len(back["own"]))
    away = [each["reads"] for each in w1 if each["epoch"] and "w1" not in each["members"]]
    assert len(set(away[:6])) == 1


def test_a_batch_that_kills_its_reader_is_let_go(folder):
    batches = plain_loader("whole", folder, 0, 3).batch_sampler
    records = train("whole", folder, "plain", restarts=20, UNREADABLE=str(batches[40][0]))
    steps = {each["step"]: each for rank in records for each in rank}
    assert steps[max(steps)]["lost"] == EPOCHS
    assert counted(steps.values(), 1) == sorted({*range(SAMPLES)} - {*batches[40]})


class Stream(data.IterableDataset):
    def __init__(self, samples):
        self.samples, self.epoch, self.reads = samples, 0, 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        self.seed = self.epoch
        for sample in self.samples:
            self.reads += 1
            yield sample


@pytest.fixture
def models(job):
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "workers": 2}

    def wrap(rank):
        optimizer = torch.optim.SGD((module := Marks()).parameters())
        return DataParallel(module, optimizer, name=f"w{rank}", bits=32, **place)

    yield (models := job.each(range(2), wrap))
    job.each(models, DataParallel.close)


@pytest.mark.parametrize("is_stream", [False, True])
def test_shards_of_unequal_length_end_together_and_a_late_batch_comes_again(job, models, is_stream):
    def train(rank):
        model, shard, steps = models[rank], [range(7), range(10, 14)][rank], []
        plain = data.DataLoader(Stream(shard) if is_stream else shard)
        loader = Loader(model, plain, accumulation=2, is_whole=False)
        for index, samples in enumerate(loader):
            model.require_backward_grad_sync = index % 2
            model.weigh(1)
            model._is_idle |= (rank, model.step) == (1, 0)  # As if it were late.
            model(samples.clone()).backward()
            samples += 100
            if index % 2:
                steps.append(model.module.weight.grad.nonzero()[:, 0].tolist())
                model._replica.optimizers[0].step()
                model.zero_grad()
        return steps, loader.epoch, loader.lost

    steps = [[0, 1], [2, 3, 10, 11], [4, 5, 12, 13], [6]]
    assert job.each(range(2), train) == [(steps, 1, 0)] * 2


class Seeded(Stream):
    may_begin_again = True

    def __iter__(self):
        return (sample + self.seed for sample in super().__iter__())


def test_a_stream_that_resumes_is_reseeded_and_not_read_up_to_its_place(job, models):
    def look(rank):
        loader = Loader(models[rank], data.DataLoader(Seeded(range(1000))))
        loader.resume_at(500)
        next(iter(loader))
        return loader.dataset

    streams = job.each(range(2), look)
    assert len({0, *(stream.seed for stream in streams)}) == 3
    assert [stream.epoch for stream in streams] == [0, 0]
    assert [stream.reads for stream in streams] == [2, 2]


def test_a_sampler_that_is_the_same_everywhere_and_never_twice_is_refused(job, models):
    def make(rank):
        sampler = data.RandomSampler(range(99), generator=torch.Generator().manual_seed(0))
        batches = data.BatchSampler(sampler, 4, drop_last=False)
        Loader(models[rank], data.DataLoader(range(99), batch_sampler=batches))

    assert all(isinstance(error, Unsupported) for error in job.errors(range(2), make))


@pytest.mark.parametrize("kind", ["whole", "ranked", "own"])
@pytest.mark.parametrize("seed", range(20))
def test_no_batch_counts_twice_and_only_reported_ones_never(kind, seed):
    """Workers are late, die, restart and are replaced, and lanes are of unknown length."""
    rng = random.Random(seed)
    size, accumulation = rng.choice([2, 3, 8, 64]), rng.choice([1, 1, 3])
    names = [f"w{rank}" for rank in range(size)]
    lengths = {"": 40 * size + seed} if kind == "whole" else dict.fromkeys(names, 40 + seed)
    layout = Layout(kind, {name: rank for rank, name in enumerate(names)}, None, {}, 0)
    lanes, counts, away, new = Lanes(layout, accumulation, False), Counter(), {}, set()
    while not lanes.epoch:
        away = {name: steps - 1 for name, steps in away.items() if steps}
        if rng.random() < 0.1 and len(away) < size - 1:
            away[name := rng.choice(names)] = rng.choice([1, 10, 1000])
            new.add(name)
        present, notes = [name for name in names if name not in away], {}
        for task in lanes.plan:
            if task.worker in present and task.worker in lanes.workers and rng.random() > 0.05:
                left = range(task.next, lengths[task.lane], task.stride)
                notes[task.worker] = RESTARTED if task.worker in new else 0
                if task.worker not in new:
                    counts.update((task.lane, batch) for batch in left[:accumulation])
                    notes[task.worker] = LAST * (len(left) <= accumulation)
                new.discard(task.worker)
        sums = sum((lanes.write(*each) for each in notes.items()), lanes.write(lanes.workers[0], 0))
        lanes.advance(notes, set(present) - notes.keys(), lanes.read(sums))
        state, lanes = (
            json.loads(json.dumps(lanes.state_dict())),
            Lanes(layout, accumulation, False),
        )
        lanes.load_state_dict(state)
    missing = sum(lengths.values()) - len(counts)
    assert set(counts.values()) == {1}
    assert missing == 0 if kind != "own" else missing <= lanes.lost < missing + size * accumulation


@pytest.mark.parametrize(("kind", "seed"), [("ranked", 502), ("whole", 854), ("ranked", 1318)])
def test_no_good_batch_is_let_go_when_several_workers_return_at_an_epochs_end(kind, seed):
    test_no_batch_counts_twice_and_only_reported_ones_never(kind, seed)


class Sampler:
    """It has a rank, which it looks at only in `set_epoch`."""

    def __init__(self, rank, is_in_place):
        self.rank, self.world_size, self.is_in_place = rank, 2, is_in_place
        self.all = [[sample] for sample in range(40)]
        self.set_epoch(0)

    def set_epoch(self, epoch):
        order = self.all if self.is_in_place else self.all[:]
        random.Random(epoch).shuffle(order) if epoch else None
        self.batches = order[self.rank :: self.world_size]

    def __iter__(self):
        return iter(self.batches)


def test_only_a_sampler_that_can_name_anothers_batches_is_asked_to(job, models, folder):
    import lhotse

    def zipped(rank):
        cuts, place = lhotse.load_manifest(folder / "cuts.jsonl"), {"rank": rank, "world_size": 2}
        parts = [lhotse.dataset.DynamicCutSampler(cuts, max_cuts=2, **place) for _ in range(2)]
        return lhotse.dataset.ZipSampler(*parts, merge_batches=False)

    def kind(rank, make):
        plain = data.DataLoader(Numbers(), sampler=make(rank), batch_size=None)
        return Reader(plain, 1).agree(models[rank].collectives, 1, None).kind

    for make in (zipped, partial(Sampler, is_in_place=False)):
        assert job.each(range(2), partial(kind, make=make)) == ["own"] * 2
    errors = job.errors(range(2), partial(kind, make=partial(Sampler, is_in_place=True)))
    assert all("Shuffle a copy" in str(error) for error in errors)


def test_a_webdataset_that_was_reseeded_has_the_others_shards_in_the_next_epoch():
    import webdataset

    def second_epoch(first_batch):
        shards = webdataset.SimpleShardList([str(shard) for shard in range(20)])
        reader = Reader(webdataset.DataPipeline(shards, webdataset.detshuffle(100)), 1)
        lanes = Lanes(Layout("stream", {"w0": 0}, None, {}, 0), 1, False)
        reader.look(lanes, Task("w0", "w0", first_batch), 20)
        lanes.cut_epoch_short()
        reader.look(lanes, Task("w0", "w0"), 20)
        return [reader.take(index)[1] for index in range(20)]

    assert second_epoch(0) == second_epoch(5)


def test_persistent_workers_are_seeded_once():
    class Noise:
        def __getitem__(self, index):
            return random.random()

    settings = {"num_workers": 1, "persistent_workers": True, "worker_init_fn": random.seed}
    reader = Reader(data.DataLoader(Noise(), batch_sampler=[[0]], **settings), 1)
    lanes, seen = Lanes(Layout("own", {"w0": 0}, 1, {}, 0), 1, False), set()
    for _ in range(2):
        reader.look(lanes, Task("w0", "w0"), 1)
        seen.add(reader.take(0)[1].item())
        lanes.cut_epoch_short()
    assert len(seen) == 2
