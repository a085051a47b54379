"""A leader's own `torch.save` is fenced, and is otherwise what PyTorch makes it."""

import errno
import io
import os
import shutil
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
import ringsum.torch
import torch
from ringsum.core import drafts, own_saves, replaced
from threaded_job import crash

WEIGHTS = {"weight": torch.arange(4.0)}


@pytest.fixture
def out(tmp_path):
    (out := tmp_path / "out").mkdir()
    return out


def lead(job, rings):
    job.step(rings)
    calls = ringsum.Collectives(rings[0])
    assert calls.is_leader
    return calls


@pytest.fixture
def leader(job):
    return lead(job, job.found(1))


@pytest.fixture
def rivals(job):
    """One that led before it fell silent, and its successor."""
    first, *others = rings = job.found(3, min_workers=2)
    stale = lead(job, rings)
    stale.pin()
    successor = ringsum.Collectives(others[0])
    crash(first)
    job.step(others)
    return stale, successor


def save(calls, state, path):
    assert calls.is_leader
    torch.save(state, path)


class Calls:
    """While it is pickled."""

    def __init__(self, call):
        self.call = call

    def __reduce__(self):
        self.call()
        return set, ()


STAGES = ["before", "begin", "pickling", "seal", "others", "fence", "put_in_place"]


@contextmanager
def pausing(stage, meanwhile):
    """Gives the state to save. This thread's write calls `meanwhile` at that stage."""
    thread = threading.current_thread()

    def pause(*args):
        if threading.current_thread() is thread:
            meanwhile()
        return usual(*args)

    with pytest.MonkeyPatch.context() as patch:
        if usual := getattr(drafts.FileDraft, stage, None):
            patch.setattr(drafts.FileDraft, stage, pause)
        elif stage == "before":
            meanwhile()
        yield [Calls(meanwhile)] * (stage == "pickling")


@pytest.mark.parametrize("is_there", [False, True])
def test_a_leader_that_wakes_at_any_stage_leaves_its_successors_file(job, rivals, out, is_there):
    stale, successor = rivals
    for stage in STAGES:
        path = out / stage
        if is_there:
            path.write_text("old")
        with pausing(
            stage, lambda p=path: job.start(save, successor, WEIGHTS, p).result()
        ) as state:
            save(stale, state, path)
        assert torch.load(path, weights_only=True, mmap=True)["weight"].equal(WEIGHTS["weight"])
    assert sorted(os.listdir(out)) == sorted(STAGES) and successor._damage is None


def test_a_successors_file_stands_if_the_old_leader_wakes_at_any_stage_of_it(job, rivals, out):
    stale, successor = rivals
    for stage in STAGES:
        path = out / stage
        with pausing(stage, lambda p=path: job.start(save, stale, "old", p).result()) as state:
            save(successor, state, path)
        assert torch.load(path, weights_only=False) != "old"
    assert sorted(os.listdir(out)) == sorted(STAGES) and successor._damage is None


def test_an_evicted_leader_still_saves_what_no_other_has(rivals, out):
    save(rivals[1], 2, out / "other")
    save(rivals[0], 1, out / "last")
    assert torch.load(out / "last") == 1


def test_a_later_round_of_an_earlier_run_bars_nothing_and_its_draft_goes(job, rivals, out):
    save(rivals[1], 2, out / "last")
    (
        dead := drafts.FileDraft(str(out / "last"), f"w_{rivals[1]._set_up.ring._run}_9", "last")
    ).begin()
    dead.seal()
    save(lead(job, job.found(1, job="next")), 1, out / "last")
    assert torch.load(out / "last") == 1 and os.listdir(out) == ["last"]


def test_a_leader_of_a_replaced_run_spoils_no_file_of_the_next(job, leader, out, monkeypatch):
    leader.pin()
    crash(leader._set_up.ring)
    monkeypatch.setenv("SLURM_RESTART_COUNT", "1")
    job.start(lambda: save(lead(job, job.found(1)), 2, out / "last")).result()
    save(leader, 1, out / "last")
    save(leader, 1, out / "draft")
    with pytest.raises(ringsum.Error, match="has stalled"):
        os.replace(out / "draft", out / "last")
    assert torch.load(out / "last") == 2 and leader._damage


@pytest.mark.parametrize("name", ["last", "best"])
def test_a_replaced_leader_with_no_store_spoils_no_file_of_the_next(leader, out, monkeypatch, name):
    monkeypatch.setattr(replaced, "_ask", lambda _: None)
    leader.timeout = 0.01
    for step in 0, 1:
        through_a_draft(step, out / "last")
        save(leader, step, out / "last")
    assert torch.load(out / "last") == 1 and not leader._damage
    (next_run := threading.Thread(target=through_a_draft, args=(100, out / name))).start()
    next_run.join()
    save(leader, 2, out / name)
    assert torch.load(out / name) == 100


def test_with_no_store_a_leader_replaces_what_its_own_threads_saved(leader, out, monkeypatch):
    monkeypatch.setattr(replaced, "_ask", lambda _: None)
    leader.timeout = 0.01
    (thread := threading.Thread(target=torch.save, args=(1, out / "best"))).start()
    thread.join()
    save(leader, 2, out / "best")
    assert torch.load(out / "best") == 2 and not leader._damage


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be its predecessor's")
def test_a_replaced_successor_with_no_store_spoils_no_file_of_the_next(rivals, out, monkeypatch):
    monkeypatch.setattr(replaced, "_ask", lambda _: None)
    rivals[1].timeout = 0.01
    (next_run := threading.Thread(target=through_a_draft, args=(100, out / "best"))).start()
    next_run.join()
    save(rivals[1], 2, out / "best")
    assert torch.load(out / "best") == 100


@contextmanager
def clock_off_by(seconds):
    now, now_ns = time.time, time.time_ns
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "time", lambda: now() + seconds)
        patch.setattr(time, "time_ns", lambda: now_ns() + seconds * 10**9)
        yield


def test_a_new_run_saves_though_the_last_ones_clock_was_ahead(job, rivals, out):
    with clock_off_by(3600):
        save(rivals[1], 2, out / "last")
    save(lead(job, job.found(1, job="next")), 1, out / "last")
    assert torch.load(out / "last") == 1


def test_a_successors_file_stands_though_its_clock_lags(rivals, out):
    with clock_off_by(-3600):
        save(rivals[1], 2, out / "last")
    save(rivals[0], 1, out / "last")
    assert torch.load(out / "last") == 2


def test_a_leader_that_seldom_asks_does_not_take_itself_for_the_only_one(job, out):
    calls = lead(job, rings := job.found(1))
    save(calls, 1, out / "last")
    assert not own_saves._stamp(out / "last")
    job.step(rings)
    job.step(rings)
    save(calls, 3, out / "last")
    assert own_saves._stamp(out / "last")


def test_a_draft_that_the_script_has_renamed_is_not_written_into(job, rivals, out):
    def save_and_rename():
        save(rivals[1], WEIGHTS, out / "draft")
        (out / "draft").replace(out / "last")

    save(rivals[0], [Calls(lambda: job.start(save_and_rename).result())], out / "draft")
    assert os.listdir(out) == ["last"] and [*torch.load(out / "last")] == ["weight"]


def through_a_draft(step, last):
    torch.save(step, last.with_name("draft"))
    last.with_name("draft").replace(last)


def through_an_open_draft_of_its_own(step, last):
    with tempfile.NamedTemporaryFile(dir=last.parent, delete=False) as file:
        torch.save(step, file)
    shutil.move(file.name, last)


def through_an_open_file(step, last):
    with open(last, "wb") as file:
        torch.save(step, file)


def as_a_copy(step, last):
    torch.save(step, last.with_name(str(step)))
    shutil.copyfile(last.with_name(str(step)), last)


def behind_a_link(step, last):
    torch.save(step, last.with_name(str(step)))
    last.unlink(missing_ok=True)
    last.symlink_to(str(step))


def after_a_rotation(step, last):
    if last.exists():
        last.rename(last.with_name("before"))
    torch.save(step, last)


def in_a_new_folder(step, last):
    shutil.rmtree(last.parent, ignore_errors=True)
    last.parent.mkdir()
    torch.save(step, last)


def with_a_second_name(step, last):
    torch.save(step, last)
    os.link(last, last.with_name(str(step)))


HABITS = [
    *(through_a_draft, through_an_open_draft_of_its_own, through_an_open_file, as_a_copy),
    *(behind_a_link, after_a_rotation, in_a_new_folder, with_a_second_name),
]


def test_a_leader_that_wakes_before_its_draft_renames_none_over_a_later_file(rivals, out):
    stale, successor = rivals
    for write in HABITS:
        (folder := out / write.__name__).mkdir()
        for calls, step in ((stale, 0), (successor, 2), (successor, 3)):
            assert calls.is_leader
            write(step, folder / "last")
        assert stale.is_leader
        with suppress(ringsum.Error):
            write(1, folder / "last")
        assert torch.load(folder / "last") == 3, write
    assert stale._damage and not successor._damage


def test_a_leader_that_wakes_in_the_rename_of_a_shared_draft_spoils_nothing(job, rivals, out):
    def succeed():
        assert rivals[1].is_leader
        through_a_draft(2, out / "last")

    save(rivals[0], 1, out / "draft")
    with pausing_in_rename(out / "draft", lambda: job.start(succeed).result()), suppress(OSError):
        (out / "draft").replace(out / "last")
    assert torch.load(out / "last") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the call has passed the hook")
def test_a_leader_that_wakes_in_the_rename_of_its_own_draft_spoils_nothing(job, rivals, out):
    save(rivals[0], 1, out / "own")
    with pausing_in_rename(
        out / "own", lambda: job.start(save, rivals[1], 2, out / "last").result()
    ):
        (out / "own").replace(out / "last")
    assert torch.load(out / "last") == 2


@contextmanager
def pausing_in_rename(source, meanwhile):
    """Between the audit hook and the call itself."""
    usual, waiting = own_saves._spare_later, [meanwhile]

    def pause(calls, paths):
        usual(calls, paths)
        if waiting and paths[0] == str(source):
            waiting.pop()()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(own_saves, "_spare_later", pause)
        yield


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing can stop such a write")
def test_a_leader_that_wakes_writes_nothing_by_other_means_over_a_later_file(rivals, out):
    for step, calls in (("2", rivals[1]), ("1", rivals[0])):
        if calls.is_leader:
            (out / "last").write_text(step)
    assert (out / "last").read_text() == "2"


def test_with_no_fault_the_file_has_pytorchs_bytes_and_keeps_its_link_and_mode(job, leader, out):
    (out / "plain").mkdir()
    job.start(torch.save, WEIGHTS, plain := out / "plain" / "last.pt").result()
    (link := out / "last.pt").symlink_to("real")
    torch.save(WEIGHTS, link)
    assert link.stat().st_mode == plain.stat().st_mode
    link.chmod(0o640)
    os.utime(link, (0, 0))
    torch.save(WEIGHTS, link)
    assert link.is_symlink() and link.read_bytes() == plain.read_bytes()
    assert link.stat().st_mode & 0o777 == 0o640 and link.stat().st_mtime > 0
    assert sorted(os.listdir(out)) == ["last.pt", "plain", "real"]


def test_what_is_no_plain_file_is_written_in_place(leader, out):
    torch.save(0, os.devnull)
    assert Path(os.devnull).is_char_device()
    os.mkfifo(fifo := out / "fifo")
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        torch.save(1, fifo)
        assert torch.load(io.BytesIO(reader.read())) == 1 and fifo.is_fifo()
    torch.save(1, out / "one")
    os.link(out / "one", out / "two")
    torch.save(2, out / "two")
    assert torch.load(out / "one") == 2
    with tempfile.NamedTemporaryFile(dir=out) as file:
        for value in (3, 4):
            torch.save(value, file.name)
            assert torch.load(io.BytesIO(os.pread(file.fileno(), 1 << 16, 0))) == value


def test_a_file_that_cannot_be_renamed_is_copied(leader, out, monkeypatch):
    def refuse(*_):
        raise OSError(errno.EBUSY, "it is a mount")

    monkeypatch.setattr(Path, "replace", refuse)
    torch.save(1, out / "last")
    assert torch.load(out / "last") == 1 and os.listdir(out) == ["last"]


def test_errors_are_pytorchs_and_leave_the_old_file(leader, out):
    with pytest.raises(RuntimeError, match="missing does not exist"):
        torch.save(1, out / "missing" / "last")
    with pytest.raises(RuntimeError):
        torch.save(1, out)
    torch.save(1, out / "last")
    with pytest.raises(ZeroDivisionError):
        torch.save(Calls(lambda: 1 / 0), out / "last")
    assert torch.load(out / "last") == 1 and os.listdir(out) == ["last"]


def first_step_after_a_death_in_torch_save(job, path, before):
    def die():
        crash(ring)
        raise SystemExit

    (ring,) = job.found(1)
    calls = lead(job, [ring])
    before(state := ring.state_dict())
    with pytest.raises(SystemExit):
        save(calls, [state, Calls(die)], path)
    job.step(job.found(1))


def test_a_death_in_torch_save_after_a_checkpoint_by_other_means_must_be_resumed_from(job, out):
    """Ringsum is told the same as in the next test."""
    with pytest.raises(ringsum.Error, match="would start from step 0"):
        first_step_after_a_death_in_torch_save(
            job, out / "export", lambda state: (out / "checkpoint").write_text(str(state))
        )


@pytest.mark.xfail(strict=True, raises=ringsum.Error, reason="taking a state counts as saving it")
def test_a_script_that_dies_in_its_first_torch_save_starts_again(job, out):
    first_step_after_a_death_in_torch_save(job, out / "checkpoint", lambda _: None)
