"""A run that another has replaced may live on, as after a requeue, and must spoil no save."""

import itertools
import os
import threading
from contextlib import suppress
from pathlib import Path

import pytest
from relay import relay
from ringsum import Collectives, Coordinator, JoinError, Ring, SaveFailed, WorkerLost
from ringsum.core import drafts, files
from ringsum.core.saving import Writer
from saved_files import FORMS, contents, file_of, kept, saver, start, visible
from support import until
from threaded_job import crash

LOCKSTEP = {"lockstep": True, "exit_on_loss": False}


@pytest.fixture
def out(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


def answers(*said):
    """As a store gives them, on whether the run has been replaced. The last is repeated."""
    return itertools.chain(said, itertools.repeat(said[-1])).__next__


@pytest.mark.parametrize("is_writing", [False, True], ids=["before its save", "inside its save"])
@pytest.mark.parametrize("workers", [1, 3])
def test_a_replaced_runs_save_raises_on_all_and_changes_nothing(job, out, workers, is_writing):
    _, old = start(job, workers)
    job.each(old, lambda group: group.save(file_of("10"), out / "10"))
    has_begun, is_released = threading.Event(), threading.Event()

    def write(draft):
        has_begun.set()
        is_released.wait()
        Path(draft).write_text("20")

    def save(group):
        is_writing or is_released.wait()
        group.save(write, out / "last", remove=[out / "10"])

    saves = [job.start(save, group) for group in old]
    until(lambda: has_begun.is_set() or not is_writing)
    try:
        start(job, workers, generation=1, state_dir=out.with_name("new"))
    finally:
        is_released.set()
    assert all(isinstance(each.exception(), SaveFailed | WorkerLost) for each in saves)
    assert visible(out) == {"10": "10"}


@pytest.mark.parametrize("renaming", ["MASTER_ADDR", "MASTER_PORT"])
def test_a_requeue_that_renames_the_job_still_fences_the_last_run(job, out, monkeypatch, renaming):
    def launch(allocation, requeues, place):
        variables = {"RANK": 0, "WORLD_SIZE": 1, "MASTER_ADDR": "first", "MASTER_PORT": 29500}
        variables |= {"SLURM_JOB_ID": allocation, "SLURM_RESTART_COUNT": requeues, renaming: place}
        for key, value in variables.items():
            monkeypatch.setenv(key, str(value))
        return start(job, 1)[1][0]

    monkeypatch.delenv("RINGSUM_JOB")
    monkeypatch.setenv("LOCAL_WORLD_SIZE", "1")
    old = launch(7, 0, 1)
    launch(8, 1, 2)
    old.save(file_of("10"), out / "10")
    new = launch(7, 1, 3)
    with pytest.raises(SaveFailed, match="another run has taken"):
        old.save(file_of("20"), out / "20", remove=[out / "10"])
    assert visible(out) == {"10": "10"}
    with pytest.raises(JoinError, match="has since requeued allocation 7"):
        launch(7, 0, 4)
    with pytest.raises(SaveFailed, match="another run has taken"):
        old.save(file_of("20"), out / "20")
    new.save(file_of("20"), out / "20")
    job.each(job._rings, Ring.close)
    launch(7, 0, 4).save(file_of("0"), out / "a later job with that id")


@pytest.mark.parametrize("case", ["has saved", "is renamed by a requeue", "has yet to save"])
def test_a_replaced_run_that_cannot_reach_the_store_saves_nothing(job, out, monkeypatch, case):
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    monkeypatch.setenv("RINGSUM_JOB", "first")
    with relay(job.coordinator.url) as url:
        _, old = start(job, 2, coordinator=url)
        if case != "has yet to save":
            job.each(old, lambda group: group.save(file_of("10"), out / "last"))
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    if case == "is renamed by a requeue":
        monkeypatch.setenv("RINGSUM_JOB", "second")
    _, [new] = start(job, 1, state_dir=out.with_name("new"))
    if case == "has yet to save":
        new.save(file_of("10"), out / "last")
    for path in out / "last", out / "20":
        errors = job.errors(old, lambda group, path=path: group.save(file_of("20"), path))
        assert all("another run has taken" in str(error) for error in errors)
    assert visible(out) == {"last": "10"}
    new.save(file_of("30"), out / "30")


def test_a_run_that_is_cut_off_before_either_run_has_saved_changes_nothing(job, out):
    (out / "last").write_text("10")
    with relay(job.coordinator.url) as url:
        _, old = start(job, 2, coordinator=url)
    old[0].writer.store_timeout = 1
    start(job, 1, generation=1, state_dir=out.with_name("new"))
    for path in out / "last", out / "20":
        with pytest.raises(SaveFailed):
            old[0].writer.save(file_of("20"), path)
    assert visible(out) == {"last": "10"}


@pytest.mark.parametrize("restart", ["SLURM_RESTART_COUNT", "RINGSUM_GENERATION"])
def test_a_later_start_fences_a_run_that_the_store_has_forgotten(job, out, monkeypatch, restart):
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    with Coordinator("127.0.0.1:0") as lost:
        _, old = start(job, 2, coordinator=lost.url)
        job.each(old, lambda group: group.save(file_of("10"), out / "10"))
    monkeypatch.setenv(restart, "1")
    _, [new] = start(job, 1, state_dir=out.with_name("new"))
    new.save(file_of("15"), out / "15")
    errors = job.errors(old, lambda it: it.save(file_of("20"), out / "20", remove=[out / "10"]))
    assert all("another run has taken" in str(error) for error in errors)
    new.save(file_of("30"), out / "30")
    assert visible(out) == {"10": "10", "15": "15", "30": "30"}

    monkeypatch.delenv(restart)
    with Coordinator("127.0.0.1:0") as fresh:
        _, [later] = start(job, 1, coordinator=fresh.url, state_dir=out.with_name("later"))
        later.save(file_of("0"), out / "a later job with that id")


@pytest.mark.parametrize("restart", ["SLURM_RESTART_COUNT", "RINGSUM_GENERATION"])
def test_a_requeue_that_shares_no_store_or_secret_fences_as_it_starts(
    job, out, monkeypatch, restart
):
    monkeypatch.setenv("SLURM_JOB_ID", "7")
    monkeypatch.setenv("SLURM_SUBMIT_DIR", str(out.parent))
    with Coordinator("127.0.0.1:0") as lost:
        _, [old] = start(job, 1, coordinator=lost.url)
        old.save(file_of("10"), out / "last")
    monkeypatch.setenv(restart, "1")
    monkeypatch.setenv("RINGSUM_SECRET", "a secret that this start has drawn")
    with Coordinator("127.0.0.1:0") as fresh:
        start(job, 1, coordinator=fresh.url, state_dir=out.with_name("new"))
        if restart == "RINGSUM_GENERATION":  # That may be another job of the allocation.
            old.save(file_of("10"), out / "last")
        else:
            with pytest.raises(SaveFailed, match="another run has taken"):
                old.writer.save(file_of("20"), out / "last")
    assert visible(out) == {"last": "10"}


def test_a_restart_marks_no_folder_if_it_knows_that_the_last_writer_has_ended(job, out):
    for generation in range(2):
        [ring], [group] = start(job, 1, generation=generation)
        group.save(file_of("1"), out / str(generation))
        crash(ring)
    assert contents(out) == {"0": "1", "1": "1"}


def test_with_no_store_a_run_saves_only_while_it_holds_its_lease(job, out, monkeypatch, caplog):
    monkeypatch.setenv("RINGSUM_REPLACE_AFTER", "16")
    # The writer is not among the first two members, which read the store in any case.
    rings = job.each(
        range(3), lambda n: job.join(f"w{n}", workers=3, rack=str(-n or "z"), **LOCKSTEP)
    )
    assert rings[0].members[-1] == "w0"
    writer = job.each(rings, lambda ring: Collectives(ring, timeout=2))[0].writer
    writer.save(file_of("0"), out / "last")
    job.coordinator.close()
    writer.save(file_of("1"), out / "last")
    with pytest.raises(SaveFailed, match="Start the store"):
        for last in itertools.count(1):
            writer.save(file_of(str(last + 1)), out / "last")
    assert visible(out) == {"last": str(last)}


def test_a_loss_inside_a_save_is_not_passed_off_as_a_failure_that_may_be_caught(out):
    with pytest.raises(WorkerLost), Writer("w0").drafting(out / "last"):
        raise WorkerLost("the job has lost w1", ("w1",), "died")
    assert not contents(out)


class Stall:
    """Stops one thread before its `n`th action on the disk."""

    def __init__(self, patch, n):
        self.thread, self.left = None, n
        self.has_stalled, self.may_go_on = threading.Event(), threading.Event()
        places = [(Path, name) for name in ("mkdir", "write_text", "symlink_to", "glob")]
        for owner, name in [*places, (os, "replace"), (files, "exchange"), (drafts, "delete")]:
            patch.setattr(owner, name, self._before(getattr(owner, name)))

    def _before(self, action):
        def act(*args, **kwargs):
            if threading.current_thread() is self.thread:
                self.left -= 1
                if self.left == -1:
                    self.has_stalled.set()
                    self.may_go_on.wait()
            return action(*args, **kwargs)

        return act

    def run(self, work, *args):
        self.thread = threading.current_thread()
        try:
            return work(*args)
        finally:
            self.thread = None


@FORMS
def test_a_writer_that_stalls_at_any_point_and_wakes_after_the_next_run_changes_nothing(
    job, out, monkeypatch, form
):
    """Until it wakes, it is as good as killed. By then both of its names stand for newer saves."""
    save, held = saver(form, monkeypatch)

    def lose_the_writer(out, stall):
        old = Writer("w0", (is_replaced := threading.Event()).is_set)
        for name, text in [("old", "0"), ("last", "0"), ("last", "1")]:
            save(old, out / name, text)
        rotation = job.start(
            stall.run, lambda: save(old, out / "last", "2") or old.remove([out / "old"])
        )
        until(lambda: stall.has_stalled.is_set() or rotation.done())
        if rotation.done():
            assert rotation.result() and visible(out) == {"last": held("2")}
            return False
        before = {"old": held("0"), "last": held("1")}
        assert visible(out) in (before, before | {"last": held("2")}, {"last": held("2")})
        is_replaced.set()
        for name in ("last", "old"):
            save(Writer("w0"), out / name, "3")
        stall.may_go_on.set()
        with suppress(SaveFailed):
            rotation.result()
        assert visible(out) == {"last": held("3"), "old": held("3")}
        return True

    for n in itertools.count():
        with pytest.MonkeyPatch.context() as patch:
            stall = Stall(patch, n)
            try:
                if not lose_the_writer(out / str(n), stall):
                    break
            finally:
                stall.may_go_on.set()
    assert n > 12


@FORMS
def test_with_no_store_a_run_replaces_its_own_saves_and_waits_at_others(out, monkeypatch, form):
    (save, held), store = saver(form, monkeypatch), answers(None)
    writer = Writer("w0", lambda: store())
    for text in "12":
        save(writer, out / "last", text)
    assert contents(out) == {"last": held("2")}
    save(Writer("w0"), out / "last", "100")
    store, writer.store_timeout = answers(None), 1
    with pytest.raises(SaveFailed, match=r"Start the store.*whole draft is kept"):
        save(writer, out / "last", "3")
    store, writer.store_timeout = answers(None, None, True), 60
    with pytest.raises(SaveFailed, match="another run has taken"):
        save(writer, out / "last", "3")
    assert visible(out) == {"last": held("100")}
    store = answers(None, False)
    save(writer, out / "last", "4")
    assert visible(out) == {"last": held("4")}


def test_with_no_store_a_file_from_before_the_run_holds_up_no_save(out):
    (out / "last").write_text("1")
    (clock := out / ".clock").touch()
    until(lambda: clock.touch() or clock.stat().st_mtime > (out / "last").stat().st_ctime + 3)
    Writer("w0", answers(None), store_timeout=0).save(file_of("2"), out / "last")
    assert visible(out) == {"last": "2"} and kept(out) == ["1"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_with_no_store_nothing_is_removed_until_it_answers(out, is_replaced):
    """The next run may have resumed from it."""
    store = answers(None)
    writer = Writer("w0", lambda: store())
    for name in "abc":
        writer.save(file_of("1"), out / name)
    assert writer.remove([out / "a", out / "b"]) == ()
    writer.save(file_of("anew"), out / "b")
    store = answers(is_replaced)
    with suppress(SaveFailed):
        writer.remove([])
    assert contents(out) == {"b": "anew", "c": "1"} | ({"a": "1"} if is_replaced else {})
