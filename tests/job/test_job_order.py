"""A shard that yields another order when it is read again ends the job before an item repeats."""

import os
import random
from signal import SIGKILL

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, check_each_item_once, counts, variant
from ringsum.torch import Stream

SHARDS = [(0, 60), (60, 120), (120, ITEMS)]
KILL = [("w1", "loss", 2, SIGKILL)]
REFUSAL = "are not those that the job had read"


def seeded(shard, generator=random):
    items = list(range(*shard))
    generator.shuffle(items)
    return torch.tensor(items).split(4)


def unseeded(shard):
    return seeded(shard, random.SystemRandom())


def reading(read, shards=SHARDS, key=list, processes=0, **attributes):
    def data(_):
        return Stream(shards, read, key=key, min_items=1, num_workers=processes)

    return variant(Script, data=data, epochs=1, **attributes)


@pytest.mark.parametrize("processes", [0, 1])
def test_webdatasets_unseeded_shuffle_ends_the_job_at_a_takeover(launch, tmp_path, processes):
    import webdataset

    paths = [str(tmp_path / f"{start}.tar") for start, _ in SHARDS]
    for path, shard in zip(paths, SHARDS, strict=True):
        with webdataset.TarWriter(path) as writer:
            for item in range(*shard):
                writer.write({"__key__": f"utterance{item}", "cls": item})

    def read(path):
        samples = webdataset.WebDataset(path, shardshuffle=False).shuffle(20).decode()
        return (torch.tensor(items) for (items,) in samples.to_tuple("cls").batched(4))

    crew = launch(reading(read, paths, processes=processes, faults=KILL)).ends(70, -SIGKILL, 70)
    assert all(REFUSAL in crew.output(name) for name in ("w0", "w2"))
    assert set(counts(crew).values()) == {1}


def test_a_resume_in_another_order_is_refused_until_its_shards_may_start_again(launch):
    before = counts(launch(reading(unseeded, steps=3)).ends())
    refused = launch(reading(seeded), 2).ends(70, 70)
    assert "RINGSUM_ACCEPT=shard-order" in refused.output() and counts(refused) == before

    crew = launch(reading(seeded), 2, RINGSUM_ACCEPT="shard-order").ends()
    assert f"so {len(before) // 4} batches of half-read shards count again" in crew.output()
    assert {item for _, item in counts(crew)} == set(range(ITEMS))
    assert counts(crew).total() == ITEMS + len(before)


@pytest.mark.parametrize("read", [seeded, unseeded])
def test_an_accept_that_stays_set_starts_shards_again_only_if_their_order_is_new(launch, read):
    for steps in 1, 3, None:
        crew = launch(reading(read, steps=steps), 1, RINGSUM_ACCEPT="shard-order").ends()
    repeats = [each["repeated"] for each in crew.events("log") if "repeated" in each]
    assert len(repeats) == 1 + (read is unseeded)
    trained = [item for each in crew.events("loss") for item in each["items"]]
    assert {*trained} == {*range(ITEMS)} and len(trained) == ITEMS + 4 * sum(repeats)


@pytest.mark.parametrize("use", ["train", "valid"])
def test_another_order_is_found_when_one_worker_reopens_a_shard_after_a_blink(launch, use):
    class Blinking(Script):
        epochs = 1

        def read(self, shard):
            for position, batch in enumerate(unseeded(shard)):
                if position == 3 and self.once("blink"):
                    raise OSError("a stale file handle")
                yield batch

        def data(self):
            return Stream(SHARDS, self.read if use == "train" else seeded, key=list, min_items=1)

        def add_tasks(self):
            data = Stream(SHARDS, self.read, key=list, min_items=1)
            self.job.evaluate("valid", lambda items: {"items": len(items)}, data, epochs=1)

    assert f"of {use} {REFUSAL}" in launch(Blinking, 2).ends(70, 70).output()


def test_augmentation_may_differ_while_the_keys_do_not(launch):
    def read(shard):
        return (items + ITEMS * (os.urandom(1)[0] % 4) for items in seeded(shard))

    script = reading(read, key=lambda items: items % ITEMS, faults=KILL)
    counted = counts(launch(script).ends(0, -SIGKILL, 0))
    assert sorted(item % ITEMS for _, item in counted.elements()) == list(range(ITEMS))


def test_any_order_serves_while_no_shard_is_read_twice(launch):
    check_each_item_once(launch(reading(unseeded), 1).ends(), epochs=1)


@pytest.mark.parametrize("name", [None, object()], ids=["None", "an object"])
def test_a_key_that_names_nothing_is_refused(launch, name):
    crew = launch(reading(seeded, key=lambda _: name), 2).ends(70, 70)
    assert "must return strings or numbers" in crew.output()
