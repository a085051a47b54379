"""Shards, mixes and endless sources, in real jobs."""

import os
import random
from signal import SIGKILL

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import (
    ITEMS,
    Script,
    check_against_plain_pytorch,
    check_each_item_once,
    counts,
    history,
    variant,
)
from ringsum.torch import Batches, Stream
from torch.utils.data import DataLoader

SHARDS = [(0, 50), (50, 53), (53, 53), (53, 100), (100, 131), (131, 170), (170, ITEMS)]
KILL = [("w1", "loss", 2, SIGKILL)]


def items_in(shard):
    return len(range(*shard))


def shuffled(shard):
    items = list(range(*shard))
    random.shuffle(items)
    yield from torch.tensor(items).split(4) if items else ()


def through_a_kill_and_a_resume(launch, data):
    script = variant(Script, data=lambda _: data(), faults=KILL, epochs=2)
    launch(variant(script, steps=7)).ends(0, -SIGKILL, 0)
    crew = launch(variant(script, micro_batches=3), 2).ends()
    check_each_item_once(crew, epochs=2)
    check_against_plain_pytorch(crew)


@pytest.mark.parametrize("processes", [0, 2])
def test_uneven_shards_count_once_through_a_kill_and_a_resume_at_another_size(launch, processes):
    through_a_kill_and_a_resume(
        launch,
        lambda: Stream(SHARDS, shuffled, key=list, min_items=items_in, num_workers=processes),
    )


def test_a_shard_may_be_read_by_a_data_loader_with_processes_of_its_own(launch):
    def read(shard):
        return DataLoader(range(*shard), 4, num_workers=1)

    through_a_kill_and_a_resume(
        launch, lambda: Stream(SHARDS, read, key=list, min_items=items_in, num_workers=1)
    )


def test_webdataset_shards_count_once(launch, tmp_path):
    import webdataset

    paths = [str(tmp_path / f"{start}-{stop}.tar") for start, stop in SHARDS]
    for path, shard in zip(paths, SHARDS, strict=True):
        with webdataset.TarWriter(path) as writer:
            for item in range(*shard):
                writer.write({"__key__": f"utterance{item}", "cls": item})

    def read(path):
        samples = webdataset.WebDataset(path, shardshuffle=False, empty_check=False)
        samples = samples.shuffle(20, seed=random.getrandbits(30)).decode()
        return (torch.tensor(items) for (items,) in samples.to_tuple("cls").batched(4))

    through_a_kill_and_a_resume(
        launch, lambda: Stream(paths, read, key=list, min_items=0, num_workers=1)
    )


def test_lhotse_shards_count_once_though_its_sampler_looks_for_a_rank(launch, tmp_path):
    from lhotse import CutSet
    from lhotse.dataset import DynamicCutSampler
    from lhotse.testing.dummies import dummy_cut

    shards = {tmp_path / f"{a}.jsonl.gz": range(a, b) for a, b in SHARDS if b > a}
    for path, items in shards.items():
        CutSet([dummy_cut(item, duration=1.0 + item % 3) for item in items]).to_file(path)

    def read(path):
        sampler = DynamicCutSampler(CutSet.from_file(path), max_cuts=4, shuffle=True, seed=1)
        return (torch.tensor([int(cut.id.split("-")[-1]) for cut in cuts]) for cuts in sampler)

    through_a_kill_and_a_resume(
        launch, lambda: Stream(list(shards), read, key=list, min_items=0, num_workers=1)
    )


def test_lhotse_does_not_split_a_shard_by_a_process_group_that_no_variable_names(launch):
    def data(_):
        from lhotse import CutSet
        from lhotse.dataset import DynamicCutSampler
        from lhotse.testing.dummies import dummy_cut

        def read(items):
            sampler = DynamicCutSampler(CutSet([*map(dummy_cut, items)]), max_cuts=4)
            return (
                torch.tensor([int(cut.id.split("-")[3][:4]) for cut in cuts]) for cuts in sampler
            )

        place = {
            "rank": int(os.environ.pop("RANK")),
            "world_size": int(os.environ.pop("WORLD_SIZE")),
        }
        torch.distributed.init_process_group("gloo", f"file://{os.getcwd()}/group", **place)
        return Stream([range(96), range(96, 192)], read, key=list, min_items=0)

    script = variant(Script, data=data, epochs=1)
    check_each_item_once(launch(script, 2, GLOO_SOCKET_IFNAME="lo").ends(), 1, range(192))


def test_an_order_that_would_split_itself_by_rank_is_listed_whole(launch):
    def order(seed, epoch):
        batches = torch.randperm(ITEMS).split(5)
        return batches[int(os.environ["RANK"]) :: int(os.environ["WORLD_SIZE"])]

    crew = launch(variant(Script, data=lambda _: Batches(range(ITEMS), order))).ends()
    check_each_item_once(crew, epochs=3)


def test_a_mix_with_an_endless_source_keeps_its_shares_and_repeats_no_batch(launch):
    def noise(seed):
        generator = torch.Generator().manual_seed(seed)
        while True:
            yield torch.randint(200, 1000, (4,), generator=generator)

    def data(_):
        return Stream.mix(
            {
                Stream.endless(noise, batches=7): 0.8,
                Stream(SHARDS, shuffled, key=list, min_items=items_in): 0.2,
            }
        )

    crew = launch(variant(Script, data=data, faults=KILL, epochs=1)).ends(0, -SIGKILL, 0)
    batches = [tuple(items) for event in history(crew) for _, items in event["batches"]]
    endless = [items for items in batches if items[0] >= 200]
    assert len(endless) / len(batches) == pytest.approx(0.8, abs=0.02)
    assert len(set(endless)) == len(endless)
    counted = counts(crew)
    assert [counted[0, item] for item in range(ITEMS)] == [1] * ITEMS
    check_against_plain_pytorch(crew)


def test_a_truncated_shard_is_named_and_only_its_rest_is_dropped(launch):
    def read(shard):
        for items in torch.arange(*shard).split(4) if shard[1] > shard[0] else ():
            if 20 in items:
                raise EOFError("unexpected end of data")
            yield items

    data = Stream(SHARDS, read, key=list, min_items=0, drop_on=EOFError)
    crew = launch(variant(Script, data=lambda _: data, epochs=2)).ends()
    assert "dropped batch 5 of the shard (0, 50) of train, with the rest" in crew.output()
    check_each_item_once(crew, epochs=2, items=[*range(20), *range(50, ITEMS)])


def test_a_batch_that_work_changes_in_place_is_whole_when_the_work_is_repeated(launch):
    class Careless(Script):
        def data(self):
            return Stream(SHARDS, shuffled, key=list, min_items=items_in)

        def loss(self, items):
            self.job.add(**{f"new at {self.job.step % 3}": 1})  # A new name repeats the work.
            result = super().loss(items.clone())
            items.zero_()
            return result

    crew = launch(Careless).ends()
    assert len(crew.events("loss")) > sum(len(event["batches"]) for event in history(crew))
    check_each_item_once(crew, epochs=3)
