"""A job removes only the files that it wrote and has thinned."""

import errno
import shutil

import pytest
from ringsum.checkpoints import Folder, Refused
from ringsum.core.storage import storage_at
from ringsum.tools.cli import app
from simulated_run import assert_readable, warnings_in
from typer.testing import CliRunner

both_kinds = pytest.mark.parametrize("location", ["disk", "s3"], indirect=True)
in_s3 = pytest.mark.parametrize("location", ["s3"], indirect=True)
ONE = {"keep": 1, "keep_older": False}


@both_kinds
def test_a_users_files_in_a_checkpoint_outlive_it_and_are_named(launch, location, caplog):
    run, storage = launch(**ONE).start().save(10), Folder(location).storage
    name = run.confirmed[0].name
    for own in "decoded/dev.txt", "release.safetensors":
        storage.create(f"{name}/{own}", b"mine")
    run.save(20, 30).close()
    assert sorted(storage.children(name)) == ["decoded", "release.safetensors"]
    assert not storage.children(run.confirmed[1].name)
    assert "decoded, release.safetensors" in warnings_in(caplog)


def test_a_branch_removes_nothing_through_its_links(launch, location, tmp_path):
    launch().start().save(10, 20).close()
    shutil.copytree(location / "_ringsum", (branch := tmp_path / "branch") / "_ringsum")
    for each in location.glob("step-*"):
        (branch / each.name).symlink_to(each)
    launch(at=branch, **ONE).start().save(30).close()
    assert (assert_readable(location), assert_readable(branch)) == ([10, 20], [30])


def test_a_removal_that_fails_stops_no_other_and_is_tried_again(launch, location):
    launch().start().save(10, 20, 30).close()
    run, failed = launch(1, **ONE).start(), []

    def is_the_first(verb, name):
        return verb == "remove_folder" and not failed and not failed.append(name)

    run[0].mount.fail(errno.EACCES, is_the_first)
    run.save(40).until(lambda: len([*location.glob("step-*")]) == 2)
    run.save(50).close()
    assert len([*location.glob("step-*")]) == 1


def test_a_resume_finishes_the_removal_that_a_kill_cut_short(launch, location):
    run = launch(1, **ONE).start()
    run[0].mount.fail(errno.ESRCH, lambda verb, name: verb == "remove_folder")
    run.save(10, 20).any.close(is_over=True)
    assert len([*location.glob("step-*")]) == 2
    launch(**ONE).start().close()
    assert len([*location.glob("step-*")]) == 1


@pytest.mark.parametrize("refused", ["slice-00002", "/log/"])
def test_a_run_removes_its_own_failed_saves(launch, location, refused):
    run = launch(deadline=1).start()
    for worker in run:
        worker.mount.fail(errno.ENOSPC, lambda verb, name: verb == "create" and refused in name)
    run.begin(10)
    for worker in run.reach("Resting"):
        worker.mount.heal()
    run.confirm(10).close()
    assert [each.name for each in location.glob("step-*")] == [run.confirmed[0].name]


@in_s3
@pytest.mark.parametrize("names", [("a#1", "a#2"), ("a", "a?b"), ("a b", "a%20b")])
def test_names_that_differ_in_any_way_are_different_folders_in_s3(launch, location, names):
    for step, name in enumerate(names, 1):
        run = launch(1, at=f"{location}/{name}", **ONE).start()
        assert run.started.checkpoint is None
        run.save(step).close()
    assert [assert_readable(f"{location}/{name}") for name in names] == [[1], [2]]
    assert sorted(storage_at(location).children("")) == sorted(names)


@in_s3
def test_a_name_that_an_earlier_release_cut_short_does_not_start_its_job_again(launch, location):
    text = b"The checkpoints beside this folder cannot be read without it.\n"
    storage_at(location).create("_ringsum/README", text)
    launch(1).start().save(10).close()
    with pytest.raises(Refused, match=f"to mean {location}, "):
        launch(1, at=f"{location}#1").start()


def test_an_export_whose_checkpoint_is_thinned_meanwhile_takes_the_next(
    launch, location, tmp_path, monkeypatch
):
    run, usual = launch(**ONE).start().save(10), Folder.tensors

    def tensors(*arguments):
        if run.workers:
            run.save(20).close()
        return usual(*arguments)

    monkeypatch.setattr(Folder, "tensors", tensors)
    result = CliRunner().invoke(app, ["export", str(location), str(tmp_path / "model.pt")])
    assert "of step 20" in result.output, result.exception
