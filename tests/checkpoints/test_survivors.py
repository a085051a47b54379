"""A survivors' save: how it is written, and what it leaves in the folder."""

import errno
import threading
import time

import pytest
from open_bugs import is_open
from ringsum.checkpoints import Changed, Folder, InUse, Unavailable
from ringsum.checkpoints.errors import Thinned
from simulated_run import assert_at, assert_readable, warnings_in


def saves_in(location):
    return sorted(int(path.name.split("-")[1]) for path in location.glob("step-*"))


def is_a_slice(verb, name):
    return verb == "create" and "slice" in name


@pytest.mark.parametrize("fate", [Changed, Unavailable])
def test_a_launch_that_fails_does_not_have_a_later_save_confirmed_in_vain(
    launch, location, short_lease, caplog, fate
):
    run = launch(identity={"rate": 1}).start().save(10).survive(20, [0])
    rival = launch(1, identity={"rate": 2 if fate is Changed else 1})
    rival[0].mount.fail(errno.ESRCH, lambda verb, name: verb == "create" and "log/00000004" in name)
    with run.frozen(), pytest.raises(fate):
        rival.start()
    assert Folder(location).log.last().number == (2 if fate is Changed else 3)
    run.save(30, tag="final")
    assert Folder(location).find("final").name == run.confirmed[-1].name
    assert assert_readable(location)[-1] == 30
    assert not run.any.state_dict()["ledger"]["sick"]


def test_a_rollback_sets_it_aside_and_another_returns_to_it(launch, location, short_lease):
    launch().start().save(10).survive(20, [0]).kill()
    Folder(location).rollback(10)
    launch().start().save(11).close()
    Folder(location).rollback(20)
    assert_at(launch().start()[0].arrays, 20)


def test_one_with_a_file_cut_short_is_passed_over(launch, location, short_lease):
    launch().start().save(10).survive(20, [0]).kill()
    next(location.glob("step-00000020-*/slice-*")).write_bytes(b"half")
    assert Folder(location).find().step == 10
    assert_at(launch().start()[0].arrays, 10)


def test_a_job_that_survivors_have_ended_is_seen_to_have_ended(launch):
    launch().start().save(10).survive(20, [0], "final").kill()
    newest, is_ours = launch().any.peek()
    assert (newest.step, newest.tags, is_ours) == (20, ("final",), True)


def test_a_ring_that_sticks_again_and_again_leaves_only_its_last_save(launch, location):
    run = launch().start().save(10)
    for step in range(11, 16):
        run.survive(step, [0, 1]).round()
        assert saves_in(location) == assert_readable(location) == [10, step]


def test_launches_that_only_survivors_save_keep_no_more_than_keep(launch, location, short_lease):
    for step in range(1, 6):
        launch(keep=2, keep_older=False).start().settle().survive(step, [0]).kill()
    launch(keep=2, keep_older=False).start().settle()
    assert saves_in(location) == assert_readable(location) == [4, 5]


def test_a_save_that_fails_makes_room_but_keeps_the_survivors_whole_one(launch, location):
    run = launch(deadline=1).start().survive(10, [0])
    run.round()
    for worker in run:
        worker.mount.fail(
            errno.EROFS, lambda verb, name: verb == "create" and "slice-00002" in name
        )
    run.survive(11, [0])
    assert saves_in(location) == [10, 11]
    run.begin(12)
    run.reach("Resting").settle()
    assert 11 not in saves_in(location) and assert_readable(location) == [10]


@pytest.mark.parametrize("pauses_at", [".fate", "log/00000002"])
def test_a_launch_never_adopts_what_a_woken_run_removes(launch, location, short_lease, pauses_at):
    def pause(verb, name):
        if verb == "create" and pauses_at in name:
            is_there.set()
            rival[0].mount.woken.wait()

    run, rival, is_there = launch().start().survive(10, [0]), launch(1), threading.Event()
    rival[0].mount.before = pause
    with run.frozen():
        rival.until(is_there.is_set)
    run.round()
    run.survive(20, [0])
    rival[0].mount.heal()
    if pauses_at == ".fate":
        with pytest.raises(InUse):
            rival.start()
        assert assert_readable(location) == [20]
    else:
        assert_at(rival.start()[0].arrays, 10)


def test_a_reader_is_told_to_try_again_if_a_later_save_has_replaced_it(launch, location):
    run = launch().start().survive(10, [0])
    found = Folder(location).find()
    run.save(20)
    with pytest.raises(Thinned):
        Folder(location).tensors(found)


def test_survivors_go_back_to_their_ring_while_slow_storage_takes_their_save(launch, location):
    run = launch().start()
    for worker in run:
        worker.checkpoints._member.deadline = 0.01
        worker.mount.hang(is_a_slice)
        worker.set_step(10)
    assert all(run.refuse(10, [0, 1]) for _ in range(2))
    for worker in run:
        worker.checkpoints._member.deadline = 10
        worker.mount.heal()
    assert run.survive(10, [0, 1]) and assert_readable(location) == [10]


def test_survivors_give_up_aloud_once_their_save_is_overdue(launch, caplog):
    run = launch().start()
    run[0].checkpoints._member.overdue = 0.5
    run[0].mount.hang(is_a_slice)
    run.survive(10, [0])
    assert "cannot save step 10" in warnings_in(caplog)


def test_a_survivor_whose_reply_was_lost_is_not_its_own_witness(launch, location, caplog):
    def create_twice(verb, name):
        if verb == "create" and name.endswith(".json"):
            mount.storage.create = lambda *given: create(*given) and False

    run = launch(2).start()
    create, mount.before = (mount := run[0].mount).storage.create, create_twice
    for worker in run:
        worker.checkpoints._member.deadline = 0.05
        worker.set_step(10)
    run[0].arrays["moments"][0] += 1
    end = time.monotonic() + 60
    while run.refuse(10, [0, 1]):
        assert time.monotonic() < end
    assert not [*location.glob("_ringsum/survivors/*.whole")]
    assert "no two of them agree" in warnings_in(caplog)


def test_a_survivor_takes_over_the_shares_of_one_that_dies(launch, location):
    run = launch(4).start()
    for worker in run:
        worker.checkpoints._member.deadline = 0.05
        worker.set_step(10)
    run[1].mount.fail(errno.ESRCH, lambda verb, name: True)
    run.refuse(10, [0, 1])
    assert run.survive(10, [0]) and assert_readable(location) == [10]


def test_two_survivors_of_forty_save_in_turns_that_each_copy_a_few_shares(launch, location):
    run = launch(40).start()
    assert run.survive(10, [0, 1]) and assert_readable(location) == [10]


@is_open("some-survivors-cannot-save")
def test_the_last_survivor_of_nine_saves(launch, location):
    assert launch(9).start().survive(10, [0]) and assert_readable(location) == [10]


def test_survivors_of_a_run_that_has_lost_its_folder_do_not_say_saved(launch, short_lease, caplog):
    with (run := launch().start()).frozen():
        launch().start()
    run.survive(10, [0])
    assert "have saved" not in warnings_in(caplog) and "cannot save" in warnings_in(caplog)
