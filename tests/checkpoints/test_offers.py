"""Which survivors' save a launch adopts, and how long it is kept."""

from dataclasses import replace

import pytest
from ringsum.checkpoints import Folder, InUse
from ringsum.checkpoints.layout import File
from ringsum.checkpoints.log import SURVIVORS, Checkpoint, name_of, thinned
from ringsum.checkpoints.offers import Offer, Offers


@pytest.fixture
def folder(tmp_path):
    folder = Folder(tmp_path)
    folder.take(folder.log.last().child("claim", "run"))
    return folder


def offer(folder, step, serial, *, is_whole=True):
    checkpoint = Checkpoint(name_of(step, 1, serial), step, (), {SURVIVORS: True}, 1)
    folder.storage.create((file := File(0, 1, "hash")).path(checkpoint.name), b"x")
    (offers := Offers(folder.storage)).make(made := Offer("run", checkpoint, [file], {}))
    if is_whole:
        offers.mark_whole(made)


def confirm(folder, step, serial):
    last = folder.log.last()
    newest = Checkpoint(name_of(step, 1, serial), step, (), {}, 0, last.number + 1, serial)
    folder.take(last.child("checkpoint", "run", serial=serial, kept=[*last.kept, newest]))


def step_after_adoption(folder):
    folder.adopt(folder.log.last(), last := folder.last())
    newest = last.newest()
    assert newest == folder.newest() == folder.log.last().newest()
    return newest and newest.step


@pytest.mark.parametrize(("serial", "step"), [(1, 17), (2, 20), (3, 20)])
def test_a_save_that_the_majority_began_later_rules_the_offer_out(folder, serial, step):
    offer(folder, 17, 2)
    confirm(folder, 10 if serial == 1 else 20, serial)
    assert step_after_adoption(folder) == step


def test_the_latest_whole_offer_is_adopted_once(folder):
    offer(folder, 3, 1)
    offer(folder, 5, 1)
    offer(folder, 8, 1, is_whole=False)
    assert [step_after_adoption(folder) for _ in range(2)] == [5, 5]
    assert folder.log.last().number == 2


def test_an_offer_with_a_later_serial_follows_an_adopted_one(folder):
    offer(folder, 3, 1)
    step_after_adoption(folder)
    offer(folder, 5, 2)
    assert step_after_adoption(folder) == 5


def test_another_launch_rules_the_offer_out_even_in_a_race(folder):
    offer(folder, 3, 1)
    before, offered = folder.log.last(), folder.last()
    folder.take(before.child("claim", "another"))
    with pytest.raises(InUse):
        folder.adopt(before, offered)
    assert step_after_adoption(folder) is None


def test_an_adopted_save_is_kept_as_any_other(folder):
    for serial in 1, 2:
        confirm(folder, 10 * serial, serial)
    offer(folder, 27, 3)
    step_after_adoption(folder)
    *_, adopted = kept = folder.checkpoints()
    later = replace(adopted, name="later", step=30, info={}, ordinal=adopted.ordinal + 1)
    assert [each.step for each in thinned([*kept, later], 3, False)] == [20, 27, 30]
