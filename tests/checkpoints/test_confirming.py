"""Only a state that workers agree on is confirmed, and no fault loses one that was."""

import errno
import itertools
import shutil
import threading

import numpy as np
import pytest
from ringsum.checkpoints import Diverged, Folder, NotFinite, Refused, Unavailable
from ringsum.core.storage import Disk
from simulated_run import WRITES, assert_at, assert_readable, warnings_in


def test_a_healthy_save_has_short_notes_and_holds_nothing_up(launch, caplog):
    run = launch(5).start()
    run.longest_note = 0
    run.begin(10)
    run.until(lambda: run.any.holds_training or run.confirmed)
    assert run.confirmed and not run.any.holds_training
    assert run.longest_note <= 24
    assert run.any.note() == b""
    assert not warnings_in(caplog)


def test_training_waits_for_a_save_that_is_due_behind_another(launch):
    run = launch().start()
    run.begin(10)
    run.round()
    run.begin(20)
    assert run.any.holds_training
    assert [each.step for each in run.confirm(20).confirmed] == [10, 20]


@pytest.mark.parametrize("rank", range(3))
def test_a_flipped_bit_is_named_at_the_first_save_and_is_not_saved(launch, location, rank):
    run = launch().start()
    for worker in run:
        worker.set_step(10)
    run[rank].arrays["model/weight"].view(np.uint32)[200, 3] ^= 1
    run.want()
    assert run.confirm(10).differing == [f"w{rank}"]
    assert assert_readable(location) == [10]


def test_two_workers_that_differ_save_nothing(launch, location):
    run = launch(2).start().save(10)
    run[1].arrays["moments"][-1] += 1
    run.want()
    with pytest.raises(Diverged):
        run.until(lambda: False)
    assert assert_readable(location) == [10]


@pytest.mark.parametrize("name", ["model/weight", "model/half", "moments"])
@pytest.mark.parametrize("value", [np.nan, -np.inf])
def test_weights_that_are_not_finite_are_never_confirmed(launch, location, name, value):
    run = launch().start().save(10)
    for worker in run:
        worker.arrays[name].flat[-1] = value
    run.want("final")
    with pytest.raises(NotFinite, match=name):
        run.until(lambda: False)
    assert assert_readable(location) == [10]


def test_old_checkpoints_thin_out_but_a_collapse_cannot_rotate_all_away(launch, location):
    run = launch(1).start().save(*range(1, 11)).save(11, tag="best").save(*range(12, 101))
    run.close()
    kept = [1, 2, 4, 8, 11, 16, 32, 64, 80, 88, 96, 98, 99, 100]
    assert assert_readable(location) == kept
    assert len(list(location.glob("step-*"))) == len(kept)


def test_files_of_the_users_own_are_left_alone(launch, location):
    mine = [location / "log/train.txt", location / "step-00000001/model.pt"]
    for path in mine:
        path.parent.mkdir(parents=True)
        path.touch()
    launch(keep=1, keep_older=False).start().save(1, 2, 3).close()
    assert all(path.exists() for path in mine)


def sicken(mount, sickness, location):
    if sickness == "hung":
        mount.hang()
    elif sickness == "read-only":
        mount.fail(errno.EROFS)
    elif sickness == "full":
        mount.fail(errno.ENOSPC, lambda verb, name: verb == "create" and "step-" in name)
    else:
        elsewhere = location.with_name("elsewhere")
        if sickness == "stale":
            shutil.copytree(location, elsewhere, ignore=shutil.ignore_patterns("leases", "probes"))
        mount.storage = Disk(elsewhere)


SICKNESSES = ["hung", "read-only", "full", "stale", "unmounted"]


@pytest.mark.parametrize("sickness", SICKNESSES)
@pytest.mark.parametrize(("workers", "rank"), [(2, 0), (3, 0), (4, 3)])
def test_one_mount_that_sickens_stops_no_save(launch, location, caplog, sickness, workers, rank):
    run = launch(workers, deadline=1).start().save(10)
    sicken(run[rank].mount, sickness, location)
    run.save(20, 30)
    assert assert_readable(location) == [10, 20, 30]
    assert f"w{rank}" in warnings_in(caplog)
    assert "overdue" not in warnings_in(caplog)


def test_a_stale_mount_that_wrote_every_slice_cannot_confirm_them_alone(launch, location):
    run = launch(2, deadline=1).start()
    run[1].mount.fail(errno.ESTALE)
    run.save(10)
    run[1].mount.heal()
    sicken(run[0].mount, "stale", location)
    run.save(20)
    assert assert_readable(location) == [10, 20]
    run[0].mount.storage = Disk(location)
    run.save(30)
    assert assert_readable(location) == [10, 20, 30]


@pytest.mark.parametrize("workers", [2, 3, 5])
def test_a_stale_mount_cannot_confirm_alone_when_the_other_confirmer_dies(
    launch, location, workers
):
    def appends(verb, name):
        return verb == "create" and "/log/" in name

    def go_stale(verb, name):
        if appends(verb, name):
            mount.heal()
            sicken(mount, "stale", location)

    run = launch(workers, deadline=1).start().save(10)
    (mount := run[0].mount).before = go_stale
    run[1].mount.hang(appends)
    run.begin(20)
    run.reach("Confirming").kill(1)
    if workers == 2:
        run.join(1)
    run.confirm(20)
    assert assert_readable(location)[-1] == 20


@pytest.mark.parametrize("sickness", SICKNESSES)
def test_one_sick_mount_does_not_mislead_a_launch(launch, location, sickness):
    launch().start().save(10).close()
    run = launch(deadline=1)
    sicken(run[0].mount, sickness, location)
    launch().start().save(20).close()
    for worker in run.start():
        assert_at(worker.arrays, 20)
    run.save(30)
    assert assert_readable(location) == [10, 20, 30]


def test_a_mount_that_recovers_writes_again(launch):
    run = launch().start()
    run[1].mount.fail(errno.EROFS)
    assert run.save(1).any.state_dict()["ledger"]["sick"] == ["w1"]
    run[1].mount.heal()
    run.save(2).until(lambda: not run.any.state_dict()["ledger"]["sick"]).save(3)
    assert any(verb == "create" and "step-00000003" in name for verb, name in run[1].mount.calls)


def test_a_folder_that_machines_do_not_share_is_refused(launch, tmp_path):
    run = launch(4)
    for worker in run:
        worker.mount.storage = Disk(tmp_path / worker.name)
    with pytest.raises(Refused, match="that all machines share"):
        run.start()


def test_storage_that_creates_a_file_twice_is_refused(launch, monkeypatch):
    monkeypatch.setattr(Disk, "create", lambda self, name, data: not self.replace(name, data))
    with pytest.raises(Refused, match="create-if-absent"):
        launch().start()


def test_a_folder_that_nobody_can_write_fails_the_launch(launch, location):
    location.touch()
    with pytest.raises(Unavailable, match="Not a directory"):
        launch().start()


@pytest.mark.parametrize("sickness", ["hung", "full"])
def test_an_overdue_checkpoint_warns_and_then_fails_the_job(launch, location, caplog, sickness):
    run = launch(overdue=3).start().save(10)
    for worker in run:
        sicken(worker.mount, sickness, location)
    with pytest.raises(Unavailable, match="overdue.*" + "ENOSPC" * (sickness == "full")):
        run.save(20)
    assert "overdue" in warnings_in(caplog)
    assert assert_readable(location) == [10]


def test_a_tagged_save_waits_out_a_full_disk(launch, location):
    run = launch(deadline=1).start()
    for worker in run:
        sicken(worker.mount, "full", location)
    run.begin(10, "final")
    run.reach("Resting")
    for worker in run:
        worker.mount.heal()
    run.until(lambda: not run.any.holds_training)
    assert Folder(location).newest("final").step == 10


def test_a_worker_that_is_always_late_stops_no_save(launch, location):
    run = launch(deadline=1).start()
    run.silent = {"w0"}
    run.save(10, 20)
    assert assert_readable(location) == [10, 20]


@pytest.mark.parametrize("victims", [(0,), (3,), (0, 1), (0, 2)])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_save_outlasts_deaths_in_each_of_its_rounds(launch, location, victims, is_restarted):
    run = launch(5).start()
    for step in range(1, 9):
        run.begin(step, "best")
        for _ in range(step - 1):
            run.round()
        run.kill(*victims)
        if not is_restarted:
            run.confirm(step)
        for rank in victims:
            run.join(rank)
        assert run.confirm(step).confirmed[-1] == Folder(location).newest("best")
    run.close()
    assert assert_readable(location)[-1] == 8


def test_a_confirmation_that_was_given_up_may_still_land(launch, location):
    run = launch(deadline=1).start().save(10)
    for worker in run:
        worker.mount.fail(errno.EIO, lambda verb, name: verb == "create" and "/log/" in name)
    run[0].mount.hang(lambda verb, name: verb == "create" and "/log/" in name)
    run.begin(20)
    run.reach("Confirming").reach("Resting")
    for worker in run:
        worker.mount.heal()
    while not Folder(location).log.has(3):
        pass
    run.save(30).close()
    assert assert_readable(location) == [10, 20, 30]


@pytest.mark.parametrize("location", ["disk", "s3"], indirect=True)
def test_a_kill_at_each_write_of_a_claim_save_and_clean_up_loses_nothing(
    launch, location, short_lease, stride
):
    options = {"keep": 1, "keep_older": False}
    for fatal in itertools.count(0, stride):
        at = f"{location}/{fatal}"
        launch(at=at, **options).start().save(10).close()
        run, writes, is_dead = launch(at=at, **options), itertools.count(), threading.Event()

        def kills(verb, name, fatal=fatal, writes=writes, is_dead=is_dead):
            if verb in WRITES and ("step-" in name or "/log/" in name) and next(writes) == fatal:
                is_dead.set()
            return is_dead.is_set()

        for worker in run:
            worker.mount.fail(errno.ESRCH, kills)
        try:
            run.start()
            for step in 20, 30:
                if not is_dead.is_set():
                    run.begin(step)
                while not is_dead.is_set() and step not in [c.step for c in run.confirmed]:
                    run.round()
        except Unavailable:
            assert is_dead.is_set()
        for worker in run:
            worker.checkpoints.close()
        run.kill()
        resumed = launch(2, at=at, **options).start()
        step = resumed.started.checkpoint.step
        assert step >= max([10, *(each.step for each in run.confirmed)])
        assert_at(resumed[1].arrays, step)
        resumed.save(40).close()
        assert assert_readable(at) == [40]
        if not is_dead.is_set():
            break
    assert fatal >= 13
