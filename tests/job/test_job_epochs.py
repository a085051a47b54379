"""An epoch is one event: its tasks run, and then the next epoch is listed."""

import random
from functools import partial
from pathlib import Path

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import Script, counts, variant
from ringsum.core.errors import BROKEN
from ringsum.torch import Batches, Stream


class Growing(Script):
    """It is its own dataset, whose length is in its state."""

    def make_state(self):
        return super().make_state() | {"curriculum": {"items": 32}}

    def __len__(self):
        return self.state["curriculum"]["items"]

    def __getitem__(self, index):
        return index

    def data(self):
        return Batches(self, 4, ids=range(len(self)))

    def grow(self, *_):
        self.state["curriculum"]["items"] += 16


def growing_in_a_task(script):
    script.job.every(script.grow, epochs=1)


def growing_after_a_score(script):
    valid = Batches(script, 4, ids=range(len(script)))
    script.job.evaluate("valid", lambda x: {"items": len(x)}, valid, then=script.grow, epochs=1)


def listed_by_a_function(script):
    return Batches(script, lambda *_: torch.randperm(len(script)).split(4), ids=range(len(script)))


def once_each(*sizes):
    return {(epoch, item): 1 for epoch, size in enumerate(sizes) for item in range(size)}


@pytest.mark.parametrize("data", [Growing.data, listed_by_a_function])
@pytest.mark.parametrize("add_tasks", [growing_in_a_task, growing_after_a_score])
def test_an_epoch_has_the_items_that_the_last_ones_tasks_left_and_resumes(launch, add_tasks, data):
    script = variant(Growing, add_tasks=add_tasks, data=data)
    launch(variant(script, steps=3), 2).ends()
    assert counts(launch(script, 2).ends()) == once_each(32, 48, 64)


def test_a_dataset_that_grows_within_an_epoch_resumes_with_the_length_that_it_began_with(launch):
    def add_tasks(self):
        self.job.every(lambda: self.job.step in (1, 5) and self.grow(), steps=1)

    script = variant(Growing, add_tasks=add_tasks)
    for steps in 2, 7:
        launch(variant(script, steps=steps), 1).ends()
    assert counts(launch(script, 2).ends()) == once_each(32, 48, 64)


def test_an_evaluation_scores_its_dataset_as_that_is_now(launch):
    crew = launch(variant(Growing, add_tasks=growing_after_a_score), 2).ends()
    assert [e["valid"]["items"] for e in crew.events("log") if "valid" in e] == [32, 48, 64]


def in_pairs(first):
    return torch.arange(first, first + 8).split(2)


@pytest.mark.parametrize("kind", ["task", "evaluation"])
def test_each_epoch_has_its_tasks_though_a_stream_ends_several_in_one_step(launch, kind):
    class FewShards(Script):
        epochs = 7

        def make_state(self):
            return super().make_state() | {"ends": []}

        def data(self):
            return Stream([0], in_pairs, key=list, min_items=1)

        def add_tasks(self):
            def note(*_):
                self.state["ends"].append(self.job.epoch)

            if kind == "task":
                self.job.every(note, epochs=1)
            else:
                self.job.evaluate("valid", lambda _: {"n": 1}, self.data(), then=note, epochs=1)

    assert launch(FewShards).ends().result()["ends"] == [*range(1, 8)]


@pytest.mark.parametrize("add_tasks", [growing_in_a_task, growing_after_a_score])
@pytest.mark.parametrize("pauses", [(), (5, 11)])
def test_a_streams_epoch_has_the_shards_that_the_last_ones_tasks_left(launch, add_tasks, pauses):
    def data(self):
        order = (lambda shards: random.sample(shards, len(shards))) if pauses else (lambda x: x)
        return Stream(lambda *_: order(range(0, len(self), 8)), in_pairs, key=list, min_items=0)

    script = variant(Growing, add_tasks=add_tasks, data=data)
    for steps in pauses:
        launch(variant(script, steps=steps), 2).ends()
    assert counts(launch(script, 2).ends()) == once_each(32, 48, 64)


def test_a_streams_epoch_lacks_the_shards_that_the_last_ones_tasks_removed(launch):
    def data(self):
        return Stream(lambda *_: range(len(self), 80, 8), in_pairs, key=list, min_items=0)

    crew = launch(variant(Growing, add_tasks=growing_in_a_task, data=data), 2).ends()
    assert counts(crew) == {(at, item): 1 for at in range(3) for item in range(32 + 16 * at, 80)}


@pytest.mark.parametrize(("most", "code"), [(8, 0), (2, BROKEN)])
def test_a_mix_may_lose_max_dropped_in_each_of_the_jobs_epochs(launch, most, code):
    class Mixed(Script):
        epochs, options = 5, {"max_dropped": most}

        def data(self):
            large, small = (
                Stream(each, in_pairs, key=list, min_items=0) for each in (range(0, 32, 8), [100])
            )
            return Stream.mix({large: 1, small: 1})

        def loss(self, items):
            assert 102 not in items
            return super().loss(items)

    crew = launch(Mixed, 1).ends(code)
    assert sum("dropped" in event for event in crew.events("log")) > most


def test_a_job_that_has_stopped_and_is_given_a_later_end_stops_again_when_asked(launch):
    def asking_from(step):
        return lambda self, _: self.job.step >= step and self.job.request("stop")

    assert launch(variant(Script, steps=20, at=asking_from(3)), 1).ends().result()["step"] == 4
    assert launch(variant(Script, steps=40, at=asking_from(8)), 1).ends().result()["step"] == 9


def test_a_shard_that_arrives_in_a_streams_folder_counts_in_a_later_epoch(launch):
    class Arriving(Script):
        epochs = 4

        def data(self):
            return Stream(
                lambda *_: range(0, 64 + 8 * self.has_arrived, 8), in_pairs, key=list, min_items=0
            )

        @property
        def has_arrived(self):
            return Path("once-arrived").exists()

        def at(self, place):
            return self.job.step == 15 and self.once("arrived")

        def add_tasks(self):
            self.job.every(lambda: None, epochs=1)

    assert counts(launch(Arriving, 1).ends())[3, 64] == 1


def test_shards_that_cannot_be_compared_count_once_though_a_task_adds_some(launch):
    def data(self):
        def shards(*_):
            return [partial(in_pairs, 8 * int(at)) for at in torch.randperm(len(self) // 8)]

        return Stream(shards, lambda shard: shard(), key=list, min_items=0)

    counted = counts(launch(variant(Growing, add_tasks=growing_in_a_task, data=data), 1).ends())
    assert counted == once_each(32, 48, 64)


def test_a_task_may_stop_the_job_and_leave_no_shards_to_list(launch):
    class Finishing(Growing):
        def add_tasks(self):
            self.job.every(lambda: (self.grow(), self.job.stop()), epochs=1)

        def data(self):
            return Stream(
                lambda *_: {32: range(0, 32, 8)}[len(self)], in_pairs, key=list, min_items=0
            )

    assert launch(Finishing, 1).ends().result()["curriculum"] == {"items": 48}
