"""Only a worker that has just succeeded at the same work may condemn a batch, and no job spins."""

import math
import os
import re
import subprocess
import sys
import threading
from itertools import groupby
from pathlib import Path
from signal import SIGKILL

import pytest
import torch
from crews import launch  # noqa: F401
from job_scripts import ITEMS, Script, check_each_item_once, variant
from open_bugs import is_open
from replica_crews import OnReplicas, replicas  # noqa: F401
from ringsum.core.errors import BROKEN, Error
from ringsum.torch import Batches, JobError, Stream
from support import until
from table_top import Killed, Plain, clock, numbers, shards  # noqa: F401
from test_job_survival import in_pairs

ON_A_TABLE = pytest.mark.usefixtures("clock")
KINDS = pytest.mark.parametrize("kind", ["batches", "stream"])


def data_of(kind, count=40):
    return numbers(count) if kind == "batches" else shards("all", 2, count // 2)


def failing(condition, error=ValueError):
    def at(worker, place, batch):
        if condition(worker, place, batch):
            raise error("it has failed")

    return at


@ON_A_TABLE
@KINDS
@pytest.mark.parametrize("workers", [1, 2, 5])
def test_a_passing_fault_after_a_launch_or_a_resume_drops_nothing(kind, workers):
    job = Plain(data_of(kind), at=failing(lambda worker, *_: worker.calls <= 4), epochs=1)
    job.launch(workers).play(lambda: len(job.updates) == 3).launch(workers).play()
    assert len(job.counted()) == 40 and not job.table.dropped


@ON_A_TABLE
@KINDS
def test_a_passing_fault_in_a_first_evaluation_leaves_its_totals_whole(kind):
    at = failing(lambda worker, *_: worker.calls <= 3)
    job = Plain(numbers(40), valid=data_of(kind, 12), at=at, steps=5).launch(3).play()
    assert job.totals == [12, 12]


@ON_A_TABLE
@pytest.mark.parametrize("faulty", [2, 20])
@pytest.mark.parametrize("where", [0, "score"])
def test_a_faulty_host_condemns_no_batch_and_does_not_end_the_job(where, faulty):
    at = failing(lambda worker, place, _: place == where and int(worker.name[1:]) >= 3)
    job = Plain(shards("all", 30, 2), valid=numbers(60), at=at, epochs=1).launch(3 + faulty).play()
    assert len(job.counted()) == 60 and {*job.totals} == {60} and not job.table.dropped


@ON_A_TABLE
def test_a_worker_that_fails_only_in_a_second_turn_leaves():
    at = failing(lambda worker, turn, _: turn == 1 and worker.name == "w2")
    job = Plain(numbers(90), turns=2, at=at, epochs=1).launch(3).play()
    assert [*job.table.workers] == ["w0", "w1"] and len(job.counted(1)) == 90


@ON_A_TABLE
@pytest.mark.parametrize("good_calls", [0, 1])
def test_a_host_whose_workers_keep_crashing_condemns_none_of_a_streams_batches(good_calls):
    def crashes(worker, *_):
        return int(worker.name[1:]) >= 4 and len(job.updates) >= 5 and worker.calls > good_calls

    def restart():
        """Under another name, as the restarts of a host's workers take each other's seats."""
        for _, name in zip(job.table.gone, names, strict=False):
            job.table.start(name)

    names = iter(f"w{rank}" for rank in range(7, 25))
    job = Plain(shards("all", 100, 100), at=failing(crashes, Killed), steps=60)
    job.launch(7).play(restart)
    assert len(job.table.workers) == 4 and not job.table.dropped


@ON_A_TABLE
@KINDS
@pytest.mark.parametrize("place", [0, 19])
def test_a_deadly_batch_has_four_victims_though_all_workers_are_new(kind, place):
    def kills(worker, _, batch):
        victims.extend([worker.name] * (is_deadly := batch in (place, ("all", 0, place))))
        return is_deadly

    victims, data = [], numbers(20) if kind == "batches" else shards("all", 1, 20)
    job = Plain(data, at=failing(kills, Killed), epochs=1).launch(2).play(restarts=9)
    assert len(victims) == 4 and len(job.counted()) == 19


@ON_A_TABLE
@KINDS
def test_a_lone_worker_drops_the_first_batches_if_those_are_bad(kind):
    at = failing(lambda _, __, batch: (batch if kind == "batches" else batch[2]) < 3)
    data = numbers(20) if kind == "batches" else shards("all", 1, 20)
    assert len(Plain(data, at=at, epochs=1).launch(1).play().counted()) == 17


@ON_A_TABLE
@pytest.mark.parametrize("bad", [0, 5])
def test_a_batch_that_fails_only_a_second_turn_is_dropped(bad):
    at = failing(lambda _, turn, batch: (turn, batch) == (1, bad))
    job = Plain(numbers(20), turns=2, at=at, epochs=1).launch(1).play()
    assert len(job.counted(0)) == 20 and {*range(20)} - {*job.counted(1)} == {bad}


@ON_A_TABLE
def test_scattered_bad_batches_do_not_end_a_job_with_large_steps():
    at = failing(lambda _, __, batch: batch % 10 == 7)
    job = Plain(numbers(400), at=at, epochs=1, batches_per_step=400).launch(2).play()
    assert len(job.counted()) == 360


@ON_A_TABLE
@KINDS
@pytest.mark.parametrize(("workers", "size"), [(2, 1), (4, 2)])
def test_adjacent_bad_batches_get_their_second_try_in_steps_of_few_batches(kind, workers, size):
    at = failing(lambda _, __, batch: 8 <= batch < 12 if kind == "batches" else batch[2] == 2)
    data = numbers(20) if kind == "batches" else shards("all", 4, 5)
    job = Plain(data, at=at, epochs=1, batches_per_step=size).launch(workers).play()
    assert len(job.counted()) == 16


@ON_A_TABLE
@pytest.mark.parametrize("where", [0, "score"])
def test_a_script_that_always_fails_ends_the_job_and_drops_nothing(where):
    job = Plain(numbers(99), valid=numbers(99), at=failing(lambda _, at, __: at == where), steps=9)
    with pytest.raises(JobError, match=r"(?s)the script's or the model's.*it has failed"):
        job.launch(3).play()
    assert not job.table.dropped


@ON_A_TABLE
@pytest.mark.parametrize("score", [math.inf, math.nan, torch.tensor([1, math.inf])], ids=str)
def test_a_score_that_is_not_finite_is_dropped(score):
    def at(worker, place, batch):
        return score if (place, batch) == ("score", 3) else None

    job = Plain(numbers(40), valid=numbers(12), at=at, steps=5)
    assert job.launch(2).play().totals == [11, 11]


@ON_A_TABLE
@pytest.mark.parametrize("event", ["restarts", "a resume"])
def test_new_processes_do_not_renew_the_ten_minutes_of_an_unreadable_batch(clock, event):
    def stored(batch):
        if batch[2] == 3:
            raise OSError("not a WAV file")
        return batch

    def wait(minutes):
        for _ in range(minutes):
            clock.now += 60
            job.table.round()

    job = Plain(shards("all", 1, 9, stored), epochs=1).launch(2)
    job.play(lambda: len(job.updates) == 3), wait(6)
    for name in ["w0", "w1"] * (event == "restarts"):
        job.table.start(name), job.table.round()
    if event == "a resume":
        job.launch(2)
    wait(3)
    with pytest.raises(Error, match="unreadable for 600 s"):
        wait(4)


@ON_A_TABLE
@pytest.mark.parametrize("workers", [1, 4, 30])
def test_an_epoch_whose_batches_all_fail_ends_the_job_and_is_not_passed_over(workers):
    at = failing(lambda worker, *_: worker.job.batch.epoch > 0)
    job = Plain(shards("all", 4, 10), at=at, epochs=3).launch(workers)
    with pytest.raises(JobError, match="the script's or the model's"):
        job.play()
    assert not job.table.dropped


@ON_A_TABLE
@pytest.mark.parametrize("length", [1, 3])
@pytest.mark.parametrize("shard", [70, 85, 100])
def test_a_deadly_batch_among_short_shards_has_only_four_victims(length, shard):
    def kills(worker, _, batch):
        victims.extend([worker.name] * (is_deadly := batch == ("all", shard, length - 1)))
        return is_deadly

    victims = []
    job = Plain(shards("all", 200, length), at=failing(kills, Killed), epochs=1, micro_batches=48)
    assert len(job.launch(4).play(restarts=99).counted()) == 200 * length - 1
    assert len([*groupby(victims)]) == 4, "one worker twice in a row counts once"


@ON_A_TABLE
def test_a_corrupt_last_shard_has_its_second_try_though_that_makes_its_worker_late():
    def stored(batch):
        if batch[1] == 19:
            raise EOFError("it is corrupt")
        return batch

    job = Plain(shards("all", 20, 2, stored, drop_on=EOFError), epochs=1).launch(4)
    job.table.skips_empty_rounds = True
    assert len(job.play(is_late=lambda _, note: "failed" in note.details).counted()) == 38


def test_a_loss_that_fails_in_every_replicas_second_process_ends_the_job(replicas):
    def loss(self, items):
        assert "." not in self.name, "on another device"
        return OnReplicas.loss(self, items)

    crew = replicas(variant(OnReplicas, loss=loss), "whole", 2).ends(*[BROKEN] * 4)
    assert "rounds in a row have all failed" in crew.output()


def test_a_deadly_batch_takes_no_batch_of_its_replicas_other_process_with_it(replicas):
    class Poisoned(OnReplicas):
        epochs, micro_batches, options = 1, 1, {"straggler_wait": math.inf}

        def data(self):
            return Stream([(at, at + 20) for at in range(0, 120, 20)], in_pairs, key=list)

        def loss(self, items):
            if 66 in items:
                os.kill(os.getpid(), SIGKILL)
            return super().loss(items)

    def has_ended():
        for name in "w0", "w1", "w2":
            codes = [crew.processes[seat].exitcode for seat in crew.seats(name)]
            if None not in codes and -SIGKILL in codes:
                crew.start(name)
        return all(each.exitcode == 0 for each in crew.processes.values())

    crew = replicas(Poisoned, "whole", 3)
    until(has_ended)
    check_each_item_once(crew, 1, {*range(120)} - {66, 67})


def test_workers_that_a_batch_hangs_exit_so_that_a_small_job_keeps_its_quorum(launch):
    class Hanging(Script):
        epochs, micro_batches, options = 1, 1, {"step_timeout": 10}

        def data(self):
            return Batches(range(ITEMS), 2, shuffle=False)

        def loss(self, items):
            if 100 in items:
                threading.Event().wait()
            return super().loss(items)

    def has_ended():
        for name, process in [*crew.processes.items()]:
            if process.exitcode == 1:
                crew.start(name)
        return sum(each.exitcode == 0 for each in crew.processes.values()) >= 2

    crew = launch(Hanging, 3, TORCHELASTIC_MAX_RESTARTS="9")
    until(has_ended)
    assert "has hung for 10 s on the batch of train with the items [100, 101]" in crew.output()
    check_each_item_once(crew, 1, {*range(ITEMS)} - {100, 101})


def test_workers_that_stall_on_batches_of_their_own_name_them_and_live_on(launch):
    class Stalling(Script):
        epochs, options = 1, {"step_timeout": 10}

        def loss(self, items):
            if self.name != "w0" and self.job.step >= 3:
                until(Path("go").exists)
            return super().loss(items)

    crew = launch(Stalling, 3, TORCHELASTIC_MAX_RESTARTS="9")
    crew.wait_for(lambda: "and goes on waiting" in crew.output())
    (crew.folder / "go").touch()
    check_each_item_once(crew.ends(), 1)


@is_open("a-hang-in-a-read-ahead-names-a-sound-batch")
def test_a_worker_whose_loader_hangs_as_it_reads_ahead_names_the_batch_that_hangs(launch):
    def read(first):
        if first == 80:  # w0's second shard.
            threading.Event().wait()
        return in_pairs((first, first + 40))

    def data(_):
        return Stream([0, 40, 80, 120], read, key=list, min_items=40, shuffle=False, num_workers=1)

    options = {"step_timeout": 10, "straggler_wait": math.inf}
    crew = launch(variant(Script, data=data, micro_batches=1, options=options), 2)
    named = crew.wait_for(lambda: re.search(r"has hung for .* of the shard (\d+)", crew.output()))
    assert named[1] == "80"


@pytest.mark.parametrize("restarts", ["0", "2"])
def test_the_launcher_tells_a_worker_whether_it_would_be_restarted(restarts):
    words = "run", "-n1", f"--restarts={restarts}", "--", "printenv", "TORCHELASTIC_MAX_RESTARTS"
    said = subprocess.check_output([sys.executable, "-m", "ringsum", *words], text=True)
    assert said.split()[-1] == restarts
