"""A job tells its data by what the script declares, and reads it only to train or to score."""

import os
from pathlib import Path

import numpy as np
import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, check_each_item_once, counts, history, variant
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN
from ringsum.job import failures
from ringsum.job.manifest import Manifest
from ringsum.torch import Batches, JobError, Stream
from test_job_changes import Items


def named(item, **options):
    return Batches(Items(item), 4, ids=map(item, range(ITEMS)), **options)


@pytest.mark.parametrize(
    ("make", "advice"),
    [
        (lambda: Batches(Items(), 4), "only its own code can read them. Give Batches ids="),
        (lambda: Batches(range(9), 4, version=1), "it has a version=. Give Batches ids="),
        (lambda: Batches(Items(), 4, ids=range(5)), "ids= has 5 names"),
        (lambda: Batches(Items(), 4, ids="train"), "ids= takes a list"),
        (lambda: Batches(Items(), 4, ids=[object()] * ITEMS), "takes strings"),
        (lambda: Batches(Items(), 4, ids={*range(ITEMS)}), "a set has no order"),
        (lambda: Batches(range(9), 4, leave_out=[9]), "has 9, which is not"),
        (lambda: Batches.by_duration(range(2), [1, 1], 4, leave_out=["u1"]), "indices"),
        (lambda: Batches(range(9), 4, drop_on="OSError"), "classes of exceptions"),
        (lambda: Batches(range(9), 4, leave_out=["a.wav"]), "indices"),
        (lambda: Stream([0], range, key=int, min_items=0, leave_out=[1]), "not one of the shards"),
    ],
)
def test_data_that_does_not_say_what_it_holds_is_refused_when_it_is_made(make, advice):
    with pytest.raises(JobError, match=advice):
        make()


@pytest.mark.parametrize("kind", [list, np.array, iter])
def test_one_changed_id_is_refused(kind):
    def manifest(odd):
        ids = kind([f"{at}.wav {odd if at == 3 else 0}" for at in range(ITEMS)])
        return Manifest(Batches(Items(), 4, ids=ids), ["data.order"])

    manifest(0).load_state_dict(manifest(0).state_dict())
    with pytest.raises(JobError, match="other items"):
        manifest(1).load_state_dict(manifest(0).state_dict())


def test_the_same_ids_are_the_same_in_any_kind_of_list():
    kinds = range(ITEMS), [*range(ITEMS)], np.arange(ITEMS), dict.fromkeys(range(ITEMS)).keys()
    assert len({Batches(Items(), 4, ids=each).sources[0].ids for each in kinds}) == 1


def test_a_function_that_gives_no_count_of_items_ends_the_job_at_its_first_shards_end(launch):
    data = Stream([0], lambda _: torch.arange(8).split(2), key=list, min_items=lambda _: None)
    crew = launch(variant(Script, data=lambda _: data), 1).ends(BROKEN)
    assert "min_items must be a whole number" in crew.output()


@pytest.mark.parametrize("steps", [9, 5], ids=["longer", "finished"])
def test_other_data_of_the_same_length_is_refused_until_it_is_accepted(launch, steps):
    launch(variant(Script, data=lambda _: named(int), steps=5), 2).ends()
    other = variant(Script, data=lambda _: named(lambda index: index + 200), steps=steps)
    assert "RINGSUM_ACCEPT=data.values" in launch(other, 2).ends(BROKEN, BROKEN).output()
    launch(variant(other, steps=9), 2, RINGSUM_ACCEPT="data.values").ends()
    assert launch(variant(other, steps=11), 1).ends().result()["step"] == 11


def test_accepted_items_start_the_epoch_again_once_though_the_accept_stands(launch):
    script = variant(Script, data=lambda _: named(int), epochs=1, micro_batches=1)
    launch(variant(script, steps=3), 2).ends()
    script = variant(script, data=lambda _: named(lambda index: ITEMS - 1 - index))
    for steps in 10, None:
        crew = launch(variant(script, steps=steps), 1, RINGSUM_ACCEPT="data.values").ends()
    items = [item for event in history(crew)[3:] for _, some in event["batches"] for item in some]
    assert sorted(items) == [*range(ITEMS)]


@pytest.mark.parametrize("use", ["training", "scores"])
def test_a_ranks_part_is_refused_before_any_step_whatever_its_items_are(launch, use):
    class Split(Script):
        def part(self, is_split):
            first = int(self.name[1:]) * is_split
            noisy = Items(lambda _: int.from_bytes(os.urandom(4), "big") % ITEMS)
            return Batches(noisy, 4, ids=range(first, 2 * ITEMS, 2), num_workers=use == "scores")

        def data(self):
            return self.part(use == "training")

        def add_tasks(self):
            self.job.evaluate("valid", lambda _: {"n": 1}, self.part(use == "scores"), steps=2)

    crew = launch(Split, 2)
    advice = "no part for its rank" if use == "training" else "the data of valid"
    crew.wait_for(lambda: advice in crew.output())
    assert not crew.events("update") and not Folder(crew.folder / "exp").checkpoints()


@pytest.mark.parametrize("use", ["training", "scores"])
def test_a_stream_that_keeps_its_ranks_part_fails_at_its_first_shards_end(launch, use):
    class Split(Script):
        epochs = 1

        def stream(self):
            def read(first):
                return torch.arange(first, first + 40).split(4)[int(self.name[1:]) :: 2]

            failures._SECONDS_OF_OUTAGE = 0.0
            return Stream([0, 40], read, key=list, min_items=40)

        def data(self):
            return self.stream() if use == "training" else super().data()

        def add_tasks(self):
            if use == "scores":
                self.job.evaluate("valid", lambda _: {"n": 1}, self.stream(), steps=2)

    crew = launch(Split, 2)
    assert 0 not in crew.codes() and "no part for its rank" in crew.output()
    assert not any("valid" in each or "saved" in each for each in crew.events("log"))


def test_a_shard_that_has_all_of_its_items_passes(launch):
    def data(_):
        shards = [range(100), range(100, ITEMS)]
        return Stream(shards, lambda at: torch.tensor(at).split(4), key=list, min_items=len)

    check_each_item_once(launch(variant(Script, data=data, epochs=1), 2).ends(), 1)


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_a_job_without_faults_reads_each_item_once_and_each_shard_to_its_end(launch, kind):
    class Counting(Script):
        epochs, options = 1, {"straggler_wait": float("inf")}

        def item(self, index):
            with Path("reads").open("a") as file:
                print(index, file=file)
            return index

        def read(self, first):
            for items in torch.arange(first, first + 95).split(5):
                yield torch.tensor([*map(self.item, items.tolist())])

        def data(self):
            if kind == "batches":
                return Batches(Items(self.item), 4, ids=range(ITEMS))
            return Stream([0, 95], self.read, key=list, min_items=95)

        def add_tasks(self):
            self.job.evaluate("valid", lambda _: {"n": 1}, self.data(), epochs=1)

    reads = (launch(Counting, 1).ends().folder / "reads").read_text().split()
    assert sorted(map(int, reads)) == sorted(2 * [*range(ITEMS)])


def test_items_may_be_augmented_in_another_way_on_each_machine_and_in_each_launch(launch):
    def data(self):
        return Batches(Items(lambda at: (at + os.getpid()) % ITEMS), 4, ids=range(ITEMS))

    launch(variant(Script, data=data, steps=2), 2).ends()
    assert launch(variant(Script, data=data, steps=4), 2).ends().result()["step"] == 4


def test_a_later_launch_may_score_other_items_once_that_is_accepted(launch):
    def scoring(value, steps):
        def add_tasks(self):
            valid = named(lambda _: value)
            self.job.evaluate("valid", lambda items: {"sum": items.sum()}, valid, steps=2)

        return variant(Script, add_tasks=add_tasks, steps=steps)

    launch(scoring(1, 2), 2).ends()
    crew = launch(scoring(2, 4), 2, RINGSUM_ACCEPT="data.valid").ends()
    assert [e["valid"]["sum"] for e in crew.events("log") if "valid" in e] == [ITEMS, 2 * ITEMS]


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_what_a_resume_leaves_out_is_not_read_and_all_else_counts_once(launch, kind):
    def script(left_out, steps):
        def data(_):
            if kind == "batches":
                return Batches(
                    range(40), 4, shuffle=False, leave_out=range(30, 38) if left_out else ()
                )
            options = {"min_items": 20, "shuffle": False, "leave_out": [0] * left_out}
            return Stream(
                [0, 20], lambda at: torch.arange(at, at + 20).split(2), key=list, **options
            )

        return variant(Script, data=data, epochs=1, steps=steps, micro_batches=1)

    launch(script(False, 3), 1).ends()
    lost = range(30, 38) if kind == "batches" else range(6, 20)
    assert counts(launch(script(True, None), 2).ends()) == {
        (0, at): 1 for at in {*range(40)} - {*lost}
    }


def test_an_object_that_all_items_share_is_read_only_a_few_times():
    class Vocabulary(dict):
        reads = 0

        def items(self):
            self.reads += 1
            return super().items()

    words = Vocabulary.fromkeys(map(str, range(5000)))
    Batches([(index, words) for index in range(100)], 4)
    assert words.reads < 10
