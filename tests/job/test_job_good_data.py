"""A batch is dropped only after it has failed alone, on workers that could just then do another."""

import functools
import os
import re
import shutil
import threading
import time
from pathlib import Path
from signal import SIGKILL

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, check_each_item_once, history, variant
from ringsum.checkpoints import Folder
from ringsum.core.errors import BROKEN
from ringsum.job import failures
from ringsum.torch import Batches, Stream
from test_job_changes import Items
from test_job_checkpoints import ringsum
from test_job_survival import in_pairs, restarting
from torch import nn


def dropped(crew):
    return {tuple(event["dropped"]) for event in crew.events("log") if "dropped" in event}


def through_an_outage(crew):
    """It lasts until batches have failed often enough for several verdicts."""
    crew.wait_for(lambda: crew.output().count("has failed") >= 6)
    (crew.folder / "away").unlink()
    return crew.ends()


def stored(value):
    if Path("away").exists():
        raise OSError("stale file handle")
    return value


class Unmounting(Script):
    def add_tasks(self):
        self.job.every(lambda: self.once("outage") and Path("away").touch(), steps=2)


def test_an_outage_in_a_launchs_first_evaluation_costs_none_of_its_batches(launch):
    class Scoring(Unmounting):
        steps = 2

        def add_tasks(self):
            super().add_tasks()
            valid = Batches(Items(stored), 4, ids=range(ITEMS))
            self.job.evaluate("valid", lambda items: {"items": len(items)}, valid, steps=2)

    records = through_an_outage(launch(Scoring, 2)).events("log")
    assert [each["valid"]["items"] for each in records if "valid" in each] == [ITEMS]


def test_an_outage_of_one_source_of_a_mix_costs_none_of_its_shards(launch):
    def data(_):
        shards = [(first, first + 4) for first in range(0, 40, 4)]
        remote = Stream(shards, lambda shard: stored(in_pairs(shard)), key=list, min_items=0)
        return Stream.mix({remote: 1, Stream([(100, 104)], in_pairs, key=list, min_items=0): 3})

    assert not dropped(through_an_outage(launch(variant(Unmounting, data=data, epochs=1), 1)))


def test_a_job_whose_last_three_batches_are_bad_finishes_and_saves(launch):
    def loss(self, items):
        assert items[0] < 28
        return Script.loss(self, items)

    data = Batches(range(40), 4, shuffle=False)
    script = variant(Script, data=lambda _: data, loss=loss, epochs=1, micro_batches=1)
    check_each_item_once(crew := launch(script, 1).ends(), 1, range(28))
    assert Folder(crew.folder / "exp").newest("final").step == 7


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_a_deadly_batch_takes_none_of_its_workers_other_batches_with_it(launch, kind):
    class Poisoned(Script):
        epochs, micro_batches = 1, 4

        def data(self):
            if kind == "batches":
                return Batches(range(ITEMS), 2, shuffle=False)
            return Stream([(0, 60), (60, 120), (120, ITEMS)], in_pairs, key=list, min_items=0)

        def loss(self, items):
            if 42 in items:
                os.kill(os.getpid(), SIGKILL)
            return super().loss(items)

    check_each_item_once(restarting(launch(Poisoned, 2)), 1, {*range(ITEMS)} - {42, 43})


class Large(Script):
    """Its steps are so large that a worker is evicted once it has missed eight."""

    epochs, micro_batches = 1, 1
    options = {"min_workers": 1, "straggler_wait": 0.2, "save_every": None}

    def make_model(self):
        (model := nn.Linear(8, 4)).ballast = nn.Parameter(torch.zeros(1 << 23))
        return model

    def make_optimizer(self):
        return torch.optim.SGD(self.model.parameters())

    def make_state(self):
        return {}

    def data(self):
        return Batches(range(200), 1, shuffle=False)

    def loss(self, items):
        if 20 in items:
            self.linger()
        return super().loss(items)[0] + self.model.ballast[0]

    def update(self):
        pass

    def outcome(self):
        return {}


def test_a_batch_that_outlasts_the_eviction_of_one_worker_after_another_still_counts(launch):
    crew = launch(variant(Large, linger=lambda _: time.sleep(8)), 5).ends()
    assert "evicted" in crew.output() and not dropped(crew)
    check_each_item_once(crew, 1, range(200))


def test_a_batch_that_hangs_its_workers_is_dropped_after_four_have_outstayed_the_timeout(launch):
    options = Large.options | {"step_timeout": 20}
    crew = launch(variant(Large, linger=lambda _: threading.Event().wait(), options=options), 5)
    crew.wait_for(lambda: any("final" in each.get("tags", ()) for each in crew.events("log")))
    check_each_item_once(crew, 1, {*range(200)} - {20})


def test_a_batch_that_is_slow_to_kill_has_only_four_victims(launch):
    class Swelling(Script):
        epochs, micro_batches, options = 1, 1, {"min_workers": 1, "straggler_wait": 0.2}

        def data(self):
            return Batches(range(40), 2, shuffle=False)

        def loss(self, items):
            if 30 in items:
                self.record("victim")
                time.sleep(4)
                os.kill(os.getpid(), SIGKILL)
            return super().loss(items)

    check_each_item_once(crew := restarting(launch(Swelling, 6)), 1, {*range(40)} - {30, 31})
    assert len(crew.events("victim")) == 4


def test_an_outage_costs_no_batch_though_a_cache_has_those_that_were_last_read(launch):
    def data(_):
        return Batches(Items(functools.lru_cache(32)(stored)), 2, ids=range(ITEMS))

    crew = launch(variant(Unmounting, data=data, epochs=1, micro_batches=1), 2)
    check_each_item_once(through_an_outage(crew), 1)


def test_a_worker_that_lacks_half_of_the_files_is_no_second_opinion_on_them(launch):
    class Lacking(Script):
        epochs = 1

        def data(self):
            def read(first):
                assert self.name != "w2" or not first % 20
                return in_pairs((first, first + 10))

            return Stream(
                range(0, ITEMS, 10), read, key=list, min_items=0, shuffle=False, num_workers=2
            )

    crew = launch(variant(Lacking, micro_batches=1))
    assert crew.codes()[:2] == [0, 0] and "w2: " in crew.output()
    check_each_item_once(crew, 1)


def test_a_read_that_kills_its_loader_process_does_not_cost_the_batch_before_it(launch):
    def read(shard):
        for batch in in_pairs(shard):
            if 10 in batch:
                os.kill(os.getpid(), SIGKILL)
            yield batch

    stream = Stream(
        [(0, 20)], read, key=list, min_items=0, num_workers=1, drop_on=ChildProcessError
    )
    crew = launch(variant(Script, data=lambda _: stream, epochs=1), 1).ends()
    check_each_item_once(crew, 1, range(10))
    assert dropped(crew) == {(0, 0, 5)}


@pytest.mark.parametrize(("workers", "steps"), [(1, 1), (2, 3), (4, 9)])
def test_a_rollback_passes_over_the_same_batches_on_another_number_of_workers(
    launch, workers, steps
):
    def batches(events):
        return {batch for event in events for batch, _ in event["batches"]}

    script = variant(Script, options={"straggler_wait": float("inf")})
    before = history(crew := launch(script).ends())
    suspects = batches(before[10 : 10 + steps])
    ringsum("rollback", 10, crew.folder / "exp", "--skip-batches", len(suspects))
    for path in crew.folder.glob("update-*"):
        path.unlink()
    assert batches(history(launch(script, workers).ends())) == batches(before[10:]) - suspects


def test_an_outage_costs_no_shard_though_a_cache_has_those_that_were_last_read(launch):
    def data(_):
        shards = [(first, first + 4) for first in range(0, 40, 4)]
        return Stream(
            shards, functools.cache(lambda shard: stored(in_pairs(shard))), key=list, min_items=0
        )

    assert not dropped(through_an_outage(launch(variant(Unmounting, data=data, epochs=1), 1)))


def test_an_outage_from_the_launch_to_the_first_evaluation_costs_none_of_its_batches(
    launch, tmp_path
):
    def add_tasks(self):
        self.job.evaluate(
            "valid",
            lambda x: {"items": len(x)},
            Batches(Items(stored), 4, ids=range(ITEMS)),
            steps=2,
        )

    (tmp_path / "away").touch()
    records = through_an_outage(launch(variant(Script, add_tasks=add_tasks, steps=2), 1)).events(
        "log"
    )
    assert [each["valid"]["items"] for each in records if "valid" in each] == [ITEMS]


def test_a_resume_that_begins_in_an_outage_of_one_source_costs_none_of_its_shards(launch, tmp_path):
    def data(_):
        remote = Stream(
            [(0, 20), (20, 40)], lambda shard: stored(in_pairs(shard)), key=list, min_items=0
        )
        return Stream.mix({remote: 1, Stream([(100, 104)], in_pairs, key=list, min_items=0): 3})

    launch(variant(Script, data=data, steps=2), 1).ends()
    (tmp_path / "away").touch()
    assert not dropped(through_an_outage(launch(variant(Script, data=data, epochs=1), 1)))


@pytest.mark.parametrize("workers", [2, 3])
def test_a_batch_that_kills_an_evaluations_workers_is_dropped_alone(launch, workers):
    class Poisoned(Script):
        steps, options = 2, {"min_workers": workers}

        def score(self, items):
            if 30 in items and len([*Path().glob("victim-*")]) < 8:
                self.record("victim")
                os.kill(os.getpid(), SIGKILL)
            return {"items": items.tolist()}

        def add_tasks(self):
            self.job.evaluate("valid", self.score, Batches(range(40), 2), steps=2)

    records = restarting(launch(Poisoned, workers)).events("log")
    scored = {tuple(each["valid"]["items"]) for each in records if "valid" in each}
    assert scored == {(*range(30), *range(32, 40))}


def test_a_batch_that_kills_a_jobs_only_worker_is_named_and_can_be_left_out(launch, tmp_path):
    def run(left_out):
        def loss(self, items):
            if 30 in items:
                os.kill(os.getpid(), SIGKILL)
            return Script.loss(self, items)

        shutil.rmtree(tmp_path / "exp/_ringsum/leases", ignore_errors=True)
        data = Batches(range(ITEMS), 4, leave_out=left_out)
        return launch(variant(Script, data=lambda _: data, loss=loss, epochs=1), 1)

    run([]).ends(-SIGKILL)
    crew = run([30]).ends()
    assert "30" in re.search(r"died while it worked on .* items \[(.*)\]", crew.output())[1].split(
        ", "
    )
    check_each_item_once(crew, 1, {*range(ITEMS)} - {30})


def test_a_shard_that_kills_the_workers_that_score_it_is_named_and_can_be_left_out(launch):
    class Poisoned(Script):
        steps, options = 1, {"min_workers": 2, "straggler_wait": float("inf")}

        def score(self, items):
            if 2 in items:
                os.kill(os.getpid(), SIGKILL)
            return {"items": items.tolist()}

        def add_tasks(self):
            valid = Stream([(0, 6), (6, 8)], in_pairs, key=list, min_items=2, leave_out=self.gone)
            self.job.evaluate("valid", self.score, valid, steps=1)

    crew = launch(variant(Poisoned, gone=[]), 2)
    crew.wait_for(lambda: -SIGKILL in [each.exitcode for each in crew.processes.values()])
    crew.close()
    shutil.rmtree(crew.folder / "exp/_ringsum/leases")
    crew = launch(variant(Poisoned, gone=[(0, 6)]), 2).ends()
    assert "died while it worked on batch 1 of the shard (0, 6) of valid" in crew.output()
    assert [each["valid"]["items"] for each in crew.events("log") if "valid" in each] == [[6, 7]]


def test_a_streams_rollback_refuses_a_count_and_leaves_out_named_shards_at_any_size(launch):
    class Streaming(Script):
        steps, epochs, micro_batches, gone = 20, 1, 1, ()

        def data(self):
            shards = [(first, first + 100) for first in range(0, 500, 100)]
            return Stream(shards, in_pairs, key=list, min_items=100, leave_out=self.gone)

        def update(self):
            self.record("shards", shards=[*map(self.job.unit, self.job.batches)])
            super().update()

    def batches(crew):
        return {batch for event in history(crew)[10:] for batch, _ in event["batches"]}

    suspects = batches(crew := launch(Streaming).ends())
    gone = {tuple(at) for e in crew.events("shards") if e["step"] >= 10 for at in e["shards"]}
    ringsum("rollback", 10, crew.folder / "exp", "--skip-batches", len(suspects))
    assert "name their shards" in launch(Streaming, 1).ends(BROKEN).output()
    ringsum("rollback", 10, crew.folder / "exp")
    later = batches(launch(variant(Streaming, steps=None, gone=gone), 1).ends())
    assert not suspects & later and len(later) == 50 * (5 - len(gone))


@pytest.mark.parametrize("kind", ["batches", "stream"])
def test_a_corrupt_file_that_the_script_has_not_named_fails_the_job_and_is_not_dropped(
    launch, kind
):
    def item(index):
        if index == 21:
            raise ValueError("not a WAV file")
        return index

    def read(shard):
        return (torch.tensor([*map(item, pair)]) for pair in in_pairs(shard))

    def data(_):
        failures._SECONDS_OF_OUTAGE = 2.0
        if kind == "batches":
            return Batches(Items(item), 4, ids=range(ITEMS), drop_on=EOFError)
        return Stream([(0, 40), (40, 80)], read, key=list, min_items=40, drop_on=EOFError)

    crew = launch(variant(Script, data=data), 2)
    assert 0 not in crew.codes() and not dropped(crew)
    assert "unreadable for 2 s" in crew.output() and "not a WAV file" in crew.output()


@pytest.mark.parametrize("processes", [0, 1])
def test_a_worker_that_reads_past_half_a_shard_stays_in_the_ring_and_holds_up_nobody(
    launch, processes
):
    class TakingOver(Script):
        epochs, micro_batches, options = 1, 1, {"min_workers": 2, "save_every": None}
        faults = [("w0", "loss", 100, SIGKILL)]

        def data(self):
            shards = [(0, 300), *((first, first + 2) for first in range(300, 1000, 2))]
            options = {"min_items": 2, "shuffle": False, "num_workers": processes}
            return Stream(shards, self.read, key=list, **options)

        def read(self, shard):
            for at, batch in enumerate(in_pairs(shard)):
                if not shard[0] and self.name != "w0" and at < 100:
                    with Path("passed").open("a") as file:
                        print(self.name, at, time.monotonic(), file=file)
                    time.sleep(0.1)
                yield batch

    crew = launch(TakingOver, 3).ends(-SIGKILL, 0, 0)
    check_each_item_once(crew, 1, range(1000))
    names, places, times = zip(
        *map(str.split, (crew.folder / "passed").read_text().splitlines()), strict=True
    )
    assert [*map(int, places)] == [*range(100)]
    own = (event["time"] for event in crew.events("update") if event["worker"] == names[0])
    assert sum(float(times[1]) < at < float(times[-1]) for at in own) > 2


def test_an_outage_costs_none_of_an_epochs_last_shards_though_a_cache_has_the_rest(launch):
    def data(_):
        read = functools.cache(lambda shard: stored(in_pairs(shard)))
        return Stream([(0, 8), (8, 16)], read, key=list, min_items=0)

    crew = launch(variant(Unmounting, data=data, epochs=1), 1)
    crew.wait_for(lambda: dropped(crew) or crew.output().count("has failed") >= 6)
    assert not dropped(crew)


def test_a_resume_outlasts_an_outage_of_an_evaluation(launch, tmp_path):
    def add_tasks(self):
        valid = Stream(
            [(0, 4), (4, 8)], lambda shard: stored(in_pairs(shard)), key=list, min_items=4
        )
        self.job.evaluate("valid", lambda items: {"items": len(items)}, valid, steps=2)

    launch(variant(Script, add_tasks=add_tasks, steps=2), 2).ends()
    (tmp_path / "away").touch()
    crew = launch(variant(Script, add_tasks=add_tasks, steps=4), 2)
    crew.wait_for(lambda: crew.output().count("has failed") >= 24)
    records = through_an_outage(crew).events("log")
    assert {each["valid"]["items"] for each in records if "valid" in each} == {8}
