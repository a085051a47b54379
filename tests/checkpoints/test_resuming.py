"""A launch gets back exactly what was saved, or says why it will not."""

import errno
import json
import shutil
from argparse import Namespace
from collections import Counter
from pathlib import Path

import pytest
from ringsum.checkpoints import Changed, Damaged, Folder, Refused, layout, resuming
from ringsum.core.rows import stand_in_size
from simulated_run import assert_at, assert_readable

both_kinds = pytest.mark.parametrize("location", ["disk", "s3"], indirect=True)


@pytest.fixture
def small_parts(monkeypatch):
    monkeypatch.setattr(layout, "SLICE_BYTES", 20_000)
    monkeypatch.setattr(resuming, "_ROW_BYTES", 1_000)
    monkeypatch.setattr(resuming, "_FEWEST_VALUES", stand_in_size(9, 250))  # 9,000 bytes a round.


@both_kinds
@pytest.mark.parametrize(("before", "after"), [(3, 3), (1, 5), (7, 2), (2, 1)])
def test_a_resume_at_any_size_reads_each_file_once(launch, small_parts, location, before, after):
    first = launch(before).start()
    assert first.started.checkpoint is None
    first.save(10, 20).close()
    second = launch(after).start()
    assert second.started.checkpoint == first.confirmed[-1]
    for worker in second:
        assert_at(worker.arrays, 20)
    calls = (call for worker in second for call in worker.mount.calls)
    reads = Counter(name for verb, name in calls if verb == "read" and "safetensors" in name)
    assert set(reads.values()) == {1}
    assert len(reads) == len(Folder(location).storage.children(first.confirmed[-1].name))


@pytest.mark.parametrize("rounds", [0, 1, 2, 4, 9])
def test_a_resume_outlasts_a_death_and_a_join(launch, small_parts, rounds):
    launch().start().save(10).close()
    run = launch().reach("Loading")
    for _ in range(rounds):
        run.round()
    run.kill(0)
    run.round()
    run.join(0)
    for worker in run.start():
        assert_at(worker.arrays, 10)


@pytest.mark.parametrize("fault", ["hung", "failing"])
def test_a_slice_that_one_worker_cannot_read_is_read_by_another(launch, fault):
    launch().start().save(10).close()
    run = launch(deadline=0.5).reach("Claiming")
    mount, when = run[1].mount, lambda verb, name: "slice" in name
    mount.hang(when) if fault == "hung" else mount.fail(errno.ENOENT, when)
    for worker in run.start():
        assert_at(worker.arrays, 10)


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[-5] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("workers", [1, 2, 5])
@pytest.mark.parametrize("file", ["index-*", "slice-00002-*"])
@pytest.mark.parametrize("damage", [flip_a_bit, Path.unlink])
def test_a_damaged_checkpoint_is_refused_until_a_rollback(launch, location, workers, file, damage):
    launch().start().save(10, 20).close()
    (path,) = location.glob(f"step-00000020-*/{file}")
    damage(path)
    with pytest.raises(Damaged, match=f"{path.name}.*ringsum rollback"):
        (run := launch(workers)).start()
    run.close()
    with pytest.raises(Damaged):
        Folder(location).rollback(20)
    Folder(location).rollback(10)
    assert_at(launch(workers).start()[0].arrays, 10)


@pytest.mark.parametrize("entry", ["00000005.json", ""])
def test_a_log_without_the_newest_checkpoints_entry_is_refused_and_nothing_is_removed(
    launch, location, entry
):
    launch().start().save(10, 20, 30, 40).close()
    launch().start().close()
    saves, path = sorted(location.glob("step-*/*")), location / "_ringsum/log" / entry
    path.unlink() if entry else shutil.rmtree(path)
    with pytest.raises(Damaged, match="is missing"):
        launch().start()
    assert sorted(location.glob("step-*/*")) == saves


@pytest.mark.parametrize("entries", [[2], [4], [1, 3], [2, 3, 4]])
def test_holes_before_the_newest_checkpoints_entry_do_no_harm(launch, location, entries):
    launch().start().save(10, 20, 30, 40).close()
    saves = sorted(location.glob("step-*/*"))
    for entry in entries:
        (location / f"_ringsum/log/{entry:08}.json").unlink()
    assert Folder(location).find().step == 40
    assert_at((run := launch().start().settle())[0].arrays, 40)
    assert sorted(location.glob("step-*/*")) == saves
    run.save(50).close()
    assert_at(launch().start()[0].arrays, 50)


def test_an_altered_entry_is_refused(launch, location):
    launch().start().save(10).close()
    entry = location / "_ringsum/log/00000002.json"
    entry.write_text(entry.read_text().replace('"step": 10', '"step": 11'))
    with pytest.raises(Damaged, match=entry.name):
        launch().start()


def test_a_later_format_asks_for_an_upgrade(launch, location):
    launch().start().save(10).close()
    (location / "_ringsum/log/00000003.json").write_text(json.dumps({"format": 2}))
    with pytest.raises(Refused, match="upgrade ringsum"):
        launch().start()


def job_with(rate=0.1, data="abc"):
    config = Namespace(layers=(1, 2), out=Path("exp"), limit=float("nan"))
    return {"config": config, "data": data, "hyperparameters": {"lr": rate, "lr_decay": 1}}


def test_a_changed_job_is_refused_until_each_change_is_accepted_by_name(launch, monkeypatch):
    launch(identity=job_with()).start().save(10, tag="final").close()
    changed = job_with(0.2, "xyz")
    assert launch(identity=job_with()).any.peek()[1]
    newest, is_ours = launch(identity=changed).any.peek()
    assert (newest.tags, is_ours) == (("final",), False)
    with pytest.raises(Changed, match=r"lr was 0\.1, and is 0\.2.*ACCEPT=data,hyperparameters\.lr"):
        launch(identity=changed).start()
    with pytest.raises(Changed, match=r"ACCEPT=data\."):
        launch(identity=changed, accept=["hyperparameters", "dat"]).start()
    monkeypatch.setenv("RINGSUM_ACCEPT", "data, hyperparameters.lr")
    assert launch(identity=changed).start().started.changed == ("data", "hyperparameters.lr")


def test_an_accepted_change_is_told_again_until_a_checkpoint_has_it(launch):
    launch(identity=job_with()).start().save(10).close()
    for steps in (), (20,):
        run = launch(identity=job_with(0.2), accept=["hyperparameters"]).start()
        assert run.started.changed == ("hyperparameters.lr",)
        run.save(*steps).close()
    assert launch(identity=job_with(0.2)).start().started.changed == ()


def test_a_joiner_with_other_settings_is_refused(launch):
    run = launch(identity=job_with()).start()
    run.options["identity"] = job_with(0.2)
    with pytest.raises(Changed, match="w3 differ"):
        run.join(3)


def test_a_setting_that_cannot_be_compared_is_named(launch):
    with pytest.raises(Refused, match=r"config\.thing is a object"):
        launch(identity={"config": {"thing": object()}})


def test_a_requeue_that_finds_no_folder_is_refused_each_time(launch, monkeypatch):
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    for _ in range(2):
        with pytest.raises(Refused, match="has been restarted"):
            launch().start()
    assert launch(accept=["new-folder"]).start().started.checkpoint is None


def test_a_stage_needs_no_folder_only_if_the_restart_was_in_an_earlier_one(
    launch, monkeypatch, tmp_path
):
    launch().start().save(10).close()
    monkeypatch.setenv("RINGSUM_RESTART_COUNT", "1")
    monkeypatch.setattr("ringsum.checkpoints.restarts._saved", set())
    launch().start().close()
    with pytest.raises(Refused, match="has been restarted"):
        launch(at=tmp_path / "unmounted").start()
    launch().start().save(20).close()
    assert launch(at=tmp_path / "tune").start().started.checkpoint is None


def test_a_restart_before_the_first_checkpoint_starts_again(launch, monkeypatch, short_lease):
    launch().start().kill()
    monkeypatch.setenv("RINGSUM_RESTART_COUNT", "1")
    assert launch().start().started.checkpoint is None


@both_kinds
def test_a_rollback_deletes_nothing_and_can_be_undone(launch, location):
    launch().start().save(10, 20).save(30, tag="best").close()
    Folder(location).rollback(10, skip_batches=7)
    for steps in (), (11, 12):  # The skip holds until a checkpoint has it.
        run = launch(keep=1, keep_older=False).start()
        assert (run.started.checkpoint.step, run.started.skip_batches) == (10, 7)
        run.save(*steps).close()
    assert Folder(location).newest("best") is None
    assert assert_readable(location) == [20, 30, 12]
    run = launch().start()
    assert (run.started.checkpoint.step, run.started.skip_batches) == (12, 0)
    run.close()
    Folder(location).rollback(30)
    assert Folder(location).newest("best").step == 30
    assert_at(launch().start()[0].arrays, 30)
