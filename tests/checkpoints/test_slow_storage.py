"""Storage that is slow for all costs time, and is given no more to do for being slow."""

import errno
import threading
import time
from types import SimpleNamespace

import pytest
from ringsum.checkpoints import Folder, Unavailable, driver, layout, saving, stage
from simulated_run import assert_at, assert_readable, warnings_in

DEADLINE = 0.05


def outlast(run, deadlines):
    end, rounds = time.monotonic() + deadlines * DEADLINE, iter(range(5 * deadlines))
    run.until(lambda: next(rounds, None) is None and time.monotonic() > end)


def hold(workers, verb, part, gate):
    """Returns the names that are asked for, each of which waits at the gate."""
    asked = []

    def before(its_verb, name):
        if its_verb == verb and part in name:
            asked.append(name)
            gate.wait()

    for worker in workers:
        worker.mount.before = before
    return asked


def hurry(run, deadline=DEADLINE):
    """Only once it has opened its folder, which a loaded machine may be slow to do."""
    for worker in run:
        worker.checkpoints._member.deadline = deadline
    return run


@pytest.fixture(autouse=True)
def quick_rounds(monkeypatch):
    monkeypatch.setattr(driver, "_LONGEST_PAUSE", 0)


@pytest.fixture
def gate():
    yield (gate := threading.Event())
    gate.set()


@pytest.mark.parametrize("workers", [3, 8, 14])
def test_a_slow_resume_reads_no_more_than_a_few_files_twice(launch, gate, workers):
    launch(8).start().save(10).close()
    asked = hold(run := launch(workers), "read", "slice", gate)
    outlast(hurry(run.reach("Loading")), 40)
    assert len(asked) <= 8 + 2
    gate.set()
    assert_at(run.start()[0].arrays, 10)


def test_workers_that_come_and_go_move_no_other_reads_of_a_slow_resume(launch, gate):
    launch(8).start().save(10).close()
    asked = hold(run := launch(9, deadline=600), "read", "slice", gate)
    run.reach("Loading").until(lambda: len(asked) == 8)
    for rank in 1, 2, 3:
        run.kill(rank)
        run.round()
        run.join(10 + rank)
        run[10 + rank].mount.before = run[0].mount.before
        outlast(run, 2)
    assert len(asked) <= 8 + 3
    gate.set()
    assert_at(run.start()[13].arrays, 10)


@pytest.mark.parametrize("hung", [(0,), (1, 2, 3), (0, 1, 2, 3)])
def test_a_resume_outlasts_neighbours_whose_mounts_hang(launch, monkeypatch, hung):
    monkeypatch.setattr(layout, "SLICE_BYTES", 5_000)
    launch().start().save(10).close()
    run = launch(5)
    for rank in hung:
        run[rank].mount.hang(lambda verb, name: "safetensors" in name)
    assert_at(hurry(run.reach("Loading")).start()[0].arrays, 10)


@pytest.mark.parametrize(("workers", "hung"), [(7, 3), (9, 5)])
def test_a_resume_outlasts_a_host_that_hangs_with_all_the_readers(launch, workers, hung):
    launch(1).start().save(10).close()
    run = launch(workers)
    for rank in range(hung):
        run[rank].mount.hang(lambda verb, name: "safetensors" in name)
    for worker in hurry(run.reach("Loading")):
        worker.checkpoints._member.overdue = 15
    assert_at(run.start()[0].arrays, 10)


def test_a_worker_that_joins_a_resume_waits_for_slow_storage(
    launch,
    gate,
):
    launch().start().save(10).close()
    run = launch().reach("Loading")
    run.until(lambda: run.any.state_dict()["stage"][1]["done"][0]).join(3)
    hold([hurry(run)[3]], "read", "index", gate)
    threading.Timer(20 * DEADLINE, gate.set).start()
    assert_at(run.start()[3].arrays, 10)


def test_newcomers_do_not_have_a_slow_save_written_again(launch, location, gate, caplog):
    asked = hold(run := hurry(launch(2).start()), "create", "slice", gate)
    run.begin(10)
    run.until(lambda: run.any.state_dict()["stage"][1]["agreed"])
    run.options["deadline"] = DEADLINE
    for rank in 2, 3:
        run.join(rank)
    outlast(run, 20)
    assert len(asked) <= 2 and "failed" not in warnings_in(caplog)
    hurry(run, 600)
    gate.set()
    assert run.confirm(10).confirmed[0].name.endswith("save-1")


def test_a_newcomer_saves_in_place_of_a_lone_writer_that_hangs(launch, location):
    run = launch(1, deadline=0.5, overdue=20).start()
    run[0].mount.hang(lambda verb, name: verb == "create" and "slice" in name)
    run.begin(10)
    run.round()
    run.join(1)
    assert run.confirm(10) and assert_readable(location) == [10]


def test_a_save_that_was_given_up_uploads_no_further(launch, monkeypatch, gate):
    monkeypatch.setattr(layout, "SLICE_BYTES", 2_000)
    run = hurry(launch(4).start(), 0.5)
    asked = hold([run[0], run[2]], "create", "slice", gate)
    run.save(10)
    threads, begun = [*threading.enumerate()], len(asked)
    gate.set()
    for thread in (each for each in threads if each.name == "ringsum-checkpoint"):
        thread.join(5)
    assert len(asked) == begun


def test_a_confirmation_that_gets_answers_asks_no_more_workers(launch, monkeypatch):
    def before(verb, name):
        if verb == "stat" and "slice" in name and run.any.state_dict()["stage"][0] == "Confirming":
            answers.acquire()

    monkeypatch.setattr(layout, "SLICE_BYTES", 4_000)
    run, answers, now = launch(8).start(), threading.Semaphore(0), [time.monotonic()]
    clock = SimpleNamespace(monotonic=lambda: now[0], time=time.time)
    for module in stage, saving:
        monkeypatch.setattr(module, "time", clock)
    for worker in run:
        worker.mount.before = before
    run.begin(10)
    run.reach("Confirming")
    for _ in range(30):
        now[0] += 2
        answers.release()
        outlast(run, 1)
    assert run.any.state_dict()["stage"][1]["asked"] == 2
    answers.release(1000)
    run.confirm(10)


def test_restarts_in_turn_do_not_keep_a_save_from_becoming_overdue(launch):
    run = hurry(launch().start())
    run.options |= {"deadline": DEADLINE, "overdue": 3}
    for worker in run:
        worker.checkpoints._member.overdue = 3
        worker.mount.fail(errno.EROFS)
    run.begin(10)
    with pytest.raises(Unavailable, match="overdue"):
        for restart in range(150):
            outlast(run, 4)
            run.kill(restart % 3)
            run.join(restart % 3)
            run[restart % 3].mount.fail(errno.EROFS)
    assert not Folder(run.location).checkpoints()
