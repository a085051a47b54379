"""A copy of a folder loses nothing at a launch, and resumes, whenever each part was copied."""

import re
import shutil

import pytest
from ringsum.checkpoints import Damaged, Folder, Refused
from simulated_run import assert_at, warnings_in

TWO = {"keep": 2, "keep_older": False}


def copy(source, target, pattern):
    for each in source.glob(pattern):
        shutil.copytree(each, target / each.relative_to(source), dirs_exist_ok=True)


def follow_the_advice(launch, backup):
    saves = sorted(backup.glob("step-*/*"))
    with pytest.raises(Damaged) as refusal:
        (run := launch(at=backup, **TWO)).start()
    run.close()
    assert sorted(backup.glob("step-*/*")) == saves
    which, where = re.search(r"`ringsum rollback (\S+) (\S+)`", str(refusal.value)).groups()
    Folder(where).rollback(which)
    return launch(at=backup, **TWO).start()


def test_a_backup_whose_log_was_copied_last_resumes_from_its_newest_save(
    launch, location, tmp_path
):
    launch(**TWO).start().save(10, tag="best").save(20, 30, 40).close()
    copy(location, backup := tmp_path / "backup", "step-*")
    launch(**TWO).start().save(50, tag="best").save(60, 70).close()
    copy(location, backup, "_ringsum")
    assert_at(follow_the_advice(launch, backup)[0].arrays, 40)
    assert Folder(backup).find("best").step == 10


@pytest.mark.parametrize("case", ["newest is thinned", "a later run", "a gap"])
def test_a_backup_with_an_old_log_keeps_its_later_saves(launch, location, tmp_path, case):
    run = launch(**TWO).start().save(10, tag="best").save(20, 30)
    copy(location, backup := tmp_path / "backup", "_ringsum/log")
    if case == "a later run":
        run.close()
        run = launch(**TWO).start()
    run.save(40, 50).close()
    copy(location, backup, "step-*")
    if case == "a gap":
        shutil.copy(location / "_ringsum/log/00000005.json", backup / "_ringsum/log")
        (backup / "_ringsum/log/00000004.json").unlink()
    later = sorted(backup.glob("step-00000050*/*"))
    run = launch(at=backup, **TWO).start() if case == "a gap" else follow_the_advice(launch, backup)
    assert_at(run[0].arrays, 40 if case == "a gap" else 10)
    run.save(40, 50, 60, 70).close()
    assert all(each.exists() for each in later)
    assert_at(launch(at=backup).start()[0].arrays, 70)


def test_saves_that_the_log_does_not_know_stay_and_are_named(launch, location, caplog):
    launch().start().save(10, 20).close()
    (location / "_ringsum/log/00000003.json").unlink()
    later = sorted(location.glob("step-00000020*/*"))
    launch(**TWO).start().save(11, 12, 13).close()
    assert all(each.exists() for each in later) and later[0].parent.name in warnings_in(caplog)


def test_two_copies_that_went_on_apart_and_were_synced_are_not_mixed(launch, location, tmp_path):
    launch().start().save(10).close()
    copy(location, other := tmp_path / "other", "*")
    launch().start().save(20, tag="best").save(30).close()
    run = launch(at=other).start()
    for worker in run:
        worker.arrays["step"][...] = 20
    run.want()
    run.confirm(20).close()
    copy(other, location, "*")
    with pytest.raises(Damaged, match="two copies"):
        (folder := Folder(location)).tensors(folder.find("best"))


def test_a_search_that_fails_says_what_there_is_to_find(launch, location):
    launch(1).start().save(3).save(4, tag="best").close()
    with pytest.raises(Refused, match=r"no checkpoint 5\. It has steps 3, 4 \(best\)$"):
        Folder(location).find(5)
    with pytest.raises(Refused, match="the job's folder"):
        Folder(f"{location}/{Folder(location).find(4).name}").find()


def test_after_a_rollback_no_older_checkpoint_inherits_a_thinned_ones_tag(launch, location, caplog):
    launch(1, keep=1).start().save(1, 2, 3, tag="best").save(4).save(5, 6, tag="best").close()
    (folder := Folder(location)).rollback(4)
    assert "best was then step 3" in warnings_in(caplog)
    assert folder.newest("best") is None and folder.find("best").step == 6
    assert "a rollback has set aside" in warnings_in(caplog)
    with pytest.raises(Refused, match="no checkpoint 3"):
        folder.rollback(3)
    folder.rollback(2)
    assert folder.find("best").step == 2


def test_a_rollback_that_is_undone_has_not_cost_the_first_line_its_best(launch, location):
    launch(1, **TWO).start().save(70, tag="best").save(160, 200).close()
    (folder := Folder(location)).rollback(160)
    launch(1, **TWO).start().save(170, tag="best").save(175).close()
    folder.rollback(200)
    assert folder.find("best").step == 70 and folder.tensors(folder.find("best"))


def test_a_rollback_that_is_undone_has_not_cost_the_trial_its_best(launch, location):
    first = launch(1, keep=3, keep_older=False).start().save(180, tag="best").save(190)
    first.save(200, tag="best").close()
    (folder := Folder(location)).rollback(190)
    launch(1, **TWO).start().save(191, 192, 193, 194).close()
    folder.rollback(200)
    launch(1, **TWO).start().save(210, 220).close()
    folder.rollback(194)
    assert folder.find("best").step == 180 and folder.tensors(folder.find("best"))


def test_a_second_rollback_to_a_step_undoes_the_first_ones_skip(launch, location):
    (first := launch(1).start().save(80)).close()
    Folder(location).rollback(80, skip_batches=50)
    launch(1).start().save(80, tag="epoch").close()
    assert Folder(location).rollback(80).name == first.confirmed[0].name


@pytest.mark.parametrize("entry", [3, 4])
def test_a_damaged_entry_bars_no_rollback_to_an_earlier_checkpoint(launch, location, entry):
    for steps in (10,), (20,), ():
        launch(1).start().save(*steps).close()
    (location / f"_ringsum/log/{entry:08}.json").write_text("{")
    Folder(location).rollback(10)
    assert_at(launch(1).start()[0].arrays, 10)


@pytest.mark.parametrize("purged", [1, 3, 6])
def test_a_job_resumes_and_rolls_back_after_a_purge_of_its_oldest_files(launch, location, purged):
    launch().start().save(10, tag="best").save(*range(20, 90, 10)).close()
    (location / "_ringsum/README").unlink()
    for entry in range(1, purged + 1):
        (location / f"_ringsum/log/{entry:08}.json").unlink()
        for save in location.glob(f"step-*-save-{entry - 1}"):
            shutil.rmtree(save)
    assert Folder(location).find().step == 80
    assert_at((run := launch().start())[0].arrays, 80)
    run.save(90, 100).close()
    Folder(location).rollback(90)
    assert_at(launch().start()[0].arrays, 90)
