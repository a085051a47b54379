"""What a save and a removal do on the disk, with workers that are threads of this process."""

import errno
import itertools
import os
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

import pytest
import ringsum
from ringsum import CallMismatch, CollectiveTimeout, SaveFailed
from ringsum.core import drafts, joining, saving
from support import needs_root, until
from threaded_job import SHAPES, Job, crash, gradient


@pytest.fixture
def out(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


def start(job, workers=3, timeout=1800.0, **settings):
    rings = job.found(workers, **settings)
    job.step(rings)
    return rings, [ringsum.Collectives(ring, timeout=timeout) for ring in rings]


def file_of(text):
    return lambda draft: Path(draft).write_text(text)


def folder_of(**texts):
    def write(draft):
        Path(draft).mkdir(exist_ok=True)
        for name, text in texts.items():
            Path(draft, name).write_text(text)

    return write


def contents(folder):
    """Hidden entries too, so that a draft that is left over shows."""
    return {p.name: contents(p) if p.is_dir() else p.read_text() for p in folder.iterdir()}


def test_one_worker_writes_and_all_are_told_which(job, out):
    _, groups = start(job)
    drafts_given = []

    def write(draft):
        drafts_given.append(Path(draft))
        Path(draft).write_text("1")
        return {"size": 1}

    saves = job.each(groups, lambda group: group.save(write, out / "new" / "last.npy"))
    assert contents(out) == {"new": {"last.npy": "1"}}
    assert [draft.name for draft in drafts_given] == ["last.npy"]
    assert [saved.is_writer for saved in saves] == [True, False, False]
    assert all((saved.writer, saved.value) == ("w0", {"size": 1}) for saved in saves)


@pytest.mark.parametrize("can_exchange", [True, False])
def test_a_folder_is_replaced_and_removed_whole(job, out, monkeypatch, can_exchange):
    if not can_exchange:
        monkeypatch.setattr(drafts, "_exchange", lambda *_: False)
    _, groups = start(job)
    for text in "123":
        job.each(groups, lambda g, t=text: g.save(folder_of(a=t, b=t), out / "last"))
        assert contents(out / "last") == {"a": text, "b": text}
    assert contents(out) == {"last": {"a": "3", "b": "3"}} and not (out / "last").is_symlink()
    job.each(groups, lambda group: group.remove([out / "last", out / "never" / "there"]))
    assert contents(out) == {}


def test_a_folder_that_holds_other_things_is_never_replaced(job, out):
    _, groups = start(job)
    folder_of(model="old", log="kept")(out)
    errors = job.errors(groups, lambda group: group.save(folder_of(model="new"), out))
    assert all(isinstance(error, SaveFailed) and "merge=True" in str(error) for error in errors)
    assert contents(out) == {"model": "old", "log": "kept"}
    assert contents(Path(errors[1].draft)) == {"model": "new"}
    job.each(groups, lambda group: group.save(folder_of(model="new"), out, merge=True))
    assert contents(out) == {"model": "new", "log": "kept"}


def test_a_merge_shows_no_folder_until_that_is_whole(job, out):
    _, groups = start(job)

    def write(draft):
        folder_of(model="new")(draft)
        return {"shown": visible(out)}

    saves = job.each(groups, lambda group: group.save(write, out / "last", merge=True))
    assert saves[1].value == {"shown": {}} and contents(out) == {"last": {"model": "new"}}


def test_only_what_most_name_is_removed_and_never_what_was_saved(job, out):
    _, groups = start(job)
    folder_of(a="a", b="b")(out)
    (out / "alias").symlink_to(out)
    path = out / "run" / "c"
    usual = [out / "a", path, path.parent, out / "alias" / "run" / "c"]
    lists = [[*usual, out / "b"], usual, []]
    saves = job.each(range(3), lambda r: groups[r].save(file_of("c"), path, remove=lists[r]))
    (out / "alias").unlink()
    assert contents(out) == {"b": "b", "run": {"c": "c"}}
    assert {saved.removed for saved in saves} == {(str(out / "a"),)}


class Stall:
    """Stops one thread before its `n`th action on the disk or call to the others."""

    def __init__(self, patch, n):
        self.thread, self.left = None, n
        self.has_stalled, self.may_go_on = threading.Event(), threading.Event()
        actions = ["mkdir", "write_text", "rename", "replace", "symlink_to"]
        places = [(Path, name) for name in actions] + [(ringsum.Collectives, "_call")]
        for owner, name in [*places, (drafts, "_exchange"), (drafts, "delete")]:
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


def visible(folder):
    return {p.name: visible(p) if p.is_dir() else p.read_text() for p in folder.glob("[!.]*")}


@pytest.mark.parametrize("form", ["file", "folder", "link", "merge"])
def test_a_writer_that_is_lost_at_any_point_and_wakes_later_changes_nothing(tmp_path, form):
    """Until it wakes, it is as good as killed. By then both of its names stand for newer saves."""

    def held(text):
        return text if form == "file" else {"a": text, "b": text}

    def save(group, out, name, text, remove=()):
        write = file_of(text) if form == "file" else folder_of(**held(text))
        return group.save(write, out / name, remove=remove, merge=form == "merge")

    def lose_the_writer(job, out, stall):
        rings, groups = start(job, min_workers=2)
        for name, text in [("old", "0"), ("last", "0"), ("last", "1")]:
            job.each(groups, lambda group, args=(out, name, text): save(group, *args))
        rotation = out, "last", "2", [out / "old"]
        writer = job.start(stall.run, save, groups[0], *rotation)
        others = [job.start(save, group, *rotation) for group in groups[1:]]
        until(lambda: stall.has_stalled.is_set() or writer.done())
        if writer.done():
            assert writer.result().is_writer
            return False
        if form != "merge":
            before = {"old": held("0"), "last": held("1")}
            assert visible(out) in (before, before | {"last": held("2")}, {"last": held("2")})
        crash(rings[0])
        assert len({other.result().writer for other in others}) == 1
        assert visible(out) == {"last": held("2")}
        for name in ("last", "old"):
            job.each(groups[1:], lambda group, name=name: save(group, out, name, "3"))
        stall.may_go_on.set()
        assert isinstance(writer.exception(), ringsum.Error)
        assert visible(out) == {"last": held("3"), "old": held("3")}
        return True

    for n in itertools.count():
        with Job(tmp_path / f"state-{n}") as job, pytest.MonkeyPatch.context() as patch:
            if form == "link":
                patch.setattr(drafts, "_exchange", lambda *_: False)
            stall = Stall(patch, n)
            try:
                if not lose_the_writer(job, tmp_path / f"out-{n}", stall):
                    break
            finally:
                stall.may_go_on.set()
    assert n > 12


def refuse(number):
    def fail(*_, **__):
        raise OSError(number, os.strerror(number))

    return fail


@pytest.mark.parametrize("fault", ["full", "full at sync", "read-only", "nothing", "still open"])
def test_a_write_that_fails_raises_on_all_and_leaves_the_old_files(job, out, monkeypatch, fault):
    _, groups = start(job)
    folder_of(last="old", older="older")(out)
    opened = []

    def write(draft):
        if fault == "still open":
            opened.append(open(draft, "w"))  # noqa: SIM115
        elif fault != "nothing":
            Path(draft).write_text("half")
        if fault == "full":
            refuse(errno.ENOSPC)()

    def save(group, write=write):
        return group.save(write, out / "last", remove=[out / "older"], is_result=True)

    with monkeypatch.context() as patch:
        if fault == "full at sync":
            patch.setattr(os, "fsync", refuse(errno.ENOSPC))
        if fault == "read-only":
            patch.setattr(Path, "mkdir", refuse(errno.EROFS))
        errors = job.errors(groups, save)
    for file in opened:
        file.close()
    assert [(type(error), error.workers) for error in errors] == [(SaveFailed, ("w0",))] * 3
    assert contents(out) == {"last": "old", "older": "older"}
    job.each(groups, lambda group: save(group, file_of("new")))
    assert contents(out) == {"last": "new"}


ON_A_SMALL_DISK = """
import json, sys
from pathlib import Path
from ringsum.core import drafts

def write(to):
    json.dump("new" * 2000, open(Path(to, "state") if sys.argv[1] == "model" else to, "w"))
    if sys.argv[1] == "freed":
        Path("other").unlink()

Path("state").write_text('"old"')
Path("other").write_bytes(bytes(62 * 4096))
try:
    if sys.argv[1] == "model":
        from ringsum.integrations.lone_saves import Turn, write_into
        write_into(Path.cwd(), Turn("run", 1, 2), write)
    else:
        drafts.save_alone(write, "state")
except OSError as error:
    print(error.errno, Path("state").read_text())
"""


FREED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that close")


@needs_root
@pytest.mark.parametrize("kind", ["file", "model", pytest.param("freed", marks=FREED)])
def test_a_full_disk_fails_a_save_whose_function_drops_the_error_of_its_close(out, kind):
    mount = f'mount -t tmpfs -o size=256k small {out} && cd {out} && exec "$@"'
    command = ["unshare", "-m", "sh", "-c", mount, "-", sys.executable, "-c", ON_A_SMALL_DISK, kind]
    assert subprocess.check_output(command, text=True).split() == [str(errno.ENOSPC), '"old"']


def test_a_write_in_the_background_is_waited_for(job, out):
    _, groups = start(job)
    with ThreadPoolExecutor() as pool:
        job.each(groups, lambda g: g.save(lambda to: pool.submit(file_of("1"), to), out / "last"))
    assert contents(out) == {"last": "1"}


def test_a_writer_is_waited_for_beyond_the_step_timeout(job, out, monkeypatch):
    monkeypatch.setattr(saving, "_POLL_SECONDS", 0.05)
    _, groups = start(job, step_timeout=3.0)

    def write(draft):
        until(lambda: groups[1]._place.index > 4)
        Path(draft).write_text("1")

    saves = job.each(groups, lambda group: group.save(write, out / "last"))
    assert {saved.writer for saved in saves} == {"w0"}
    assert contents(out) == {"last": "1"}


def test_a_writer_that_hangs_times_out_on_all_and_its_draft_is_kept(job, out):
    _, groups = start(job, timeout=2.0)
    is_released = threading.Event()

    def write(draft):
        is_released.wait()
        Path(draft).write_text("1")

    saves = [job.start(group.save, write, out / "last") for group in groups]
    try:
        until(lambda: sum(each.done() for each in saves) == 2)
        (writer,) = (each for each in saves if not each.done())
    finally:
        is_released.set()
    assert [type(each.exception()) for each in saves] == [CollectiveTimeout] * 3
    (draft,) = out.glob(".*/whole/last")
    assert str(draft) in str(writer.exception()) and not (out / "last").exists()


def test_a_worker_that_saves_alone_or_elsewhere_is_told_so(job, out):
    rings, groups = start(job)
    saves = [job.start(groups[r].save, file_of(str(r)), out / "abb"[r]) for r in range(3)]
    assert isinstance(saves[0].exception(), CallMismatch)
    going_on = job.start(lambda: rings[0].begin().finish())
    assert [each.result().writer for each in saves[1:]] == ["w1", "w1"]
    assert contents(out) == {"b": "1"}
    job.each(rings[1:], lambda ring: ring.begin().finish())
    going_on.result()
    ends = [job.start(group.finish) for group in groups[1:]]
    with pytest.raises(CallMismatch, match="on every worker"):
        groups[0].save(file_of("0"), out / "a")
    groups[0].finish()
    assert [end.result() for end in ends] == [None, None]


@pytest.mark.parametrize("is_result", [True, False])
def test_a_job_survives_rank_0_only_if_it_declares_its_result(job, out, is_result):
    rings, groups = start(job, min_workers=2)
    crash(rings[0])
    job.step(rings[1:])
    assert [group.is_leader for group in groups[1:]] == [True, False]
    job.each(groups[1:], lambda group: group.save(file_of("1"), out / "a", is_result=is_result))
    job.step(rings[1:])
    errors = job.errors(groups[1:], lambda group: group.finish())
    assert [error and error.workers for error in errors] == [None if is_result else ("w0",)] * 2


@pytest.mark.parametrize("has_ranks", [True, False])
def test_rank_0_leads_after_a_step_in_which_it_had_no_gradient(job, monkeypatch, has_ranks):
    """With no ranks it might have been late, so the next one leads. The job still succeeds."""
    resolve = joining.resolve

    def with_rank(**given):
        settings = resolve(**given)
        return replace(settings, rank=int(settings.name[1:]) if has_ranks else None)

    monkeypatch.setattr(joining, "resolve", with_rank)
    rings = job.found(3)
    groups = [ringsum.Collectives(ring) for ring in rings]
    idle = job.start(lambda: rings[0].begin().finish())
    job.each(rings[1:], lambda ring: ring.allreduce(gradient(SHAPES, 0)))
    assert idle.result().members == ("w1", "w2")
    assert [group.is_leader for group in groups] == [has_ranks, not has_ranks, False]
    job.each(groups, lambda group: group.finish())


@pytest.mark.parametrize("is_folder", [False, True])
def test_a_save_follows_a_link_to_another_volume(job, out, tmp_path, is_folder):
    _, groups = start(job)
    (volume := tmp_path / "volume").mkdir()
    (out / "final").symlink_to(volume / "final")
    for text in "12":
        write = folder_of(model=text) if is_folder else file_of(text)
        job.each(groups, lambda group, write=write: group.save(write, out / "final"))
        assert contents(volume) == {"final": {"model": text} if is_folder else text}
        assert os.listdir(out) == ["final"] and (out / "final").is_symlink()


def test_a_save_replaces_no_device_or_pipe_that_a_link_leads_to(job, out, tmp_path):
    """A link to /dev/null is a way to discard a file."""
    _, (group,) = start(job, 1)
    os.mkfifo(pipe := tmp_path / "pipe")
    (out / "last").symlink_to(pipe)
    group.save(file_of("1"), out / "last")
    assert pipe.is_fifo() and contents(out) == {"last": "1"}


def test_a_save_spares_a_checkpoint_in_another_folder_that_its_name_leads_to(job, out, tmp_path):
    _, (group,) = start(job, 1)
    group.save(file_of("9"), earlier := tmp_path / "steps" / "9")
    (out / "best").symlink_to(earlier)
    group.save(file_of("20"), out / "best")
    assert earlier.read_text() == "9"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a link to a volume")
def test_a_save_spares_a_file_of_the_scripts_own_that_its_name_leads_to(job, out, tmp_path):
    _, (group,) = start(job, 1)
    (earlier := tmp_path / "9").write_text("9")
    (out / "best").symlink_to(earlier)
    group.save(file_of("20"), out / "best")
    assert earlier.read_text() == "9"


@pytest.fixture(params=["attributes", "times"])
def marks(request, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOTSUP, "no extended attributes")

    if request.param == "times":
        monkeypatch.setattr(os, "setxattr", refuse)


@pytest.mark.parametrize("is_folder", [False, True])
def test_a_link_is_followed_only_to_what_was_saved_through_it(job, out, tmp_path, marks, is_folder):
    _, (group,) = start(job, 1)
    (volume := tmp_path / "volume").mkdir()
    (out / "own").symlink_to(volume / "own")
    (out / "last").symlink_to(volume / "last")
    for path, text in (volume / "last", "1"), *itertools.product([out / "own", out / "last"], "23"):
        group.save(folder_of(model=text) if is_folder else file_of(text), path)
    one, three = ({"model": text} if is_folder else text for text in "13")
    assert contents(volume) == {"last": one, "own": three} and contents(out)["last"] == three


def test_a_save_raises_at_a_link_to_a_checkpoint_on_another_file_system(job, out, marks):
    """To replace the link might leave the result on a disk that goes with its container."""
    _, (group,) = start(job, 1)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as volume:
        if os.stat(volume).st_dev == out.stat().st_dev:
            pytest.skip("it needs two file systems")
        group.save(file_of("9"), earlier := Path(volume, "9"))
        (out / "best").symlink_to(earlier)
        with pytest.raises(ringsum.SaveFailed, match=r"Remove the link.*whole draft is kept"):
            group.save(file_of("20"), out / "best")
        assert earlier.read_text() == "9" and (out / "best").is_symlink()


def test_a_merge_through_a_link_replaces_no_save_of_another_name(job, out, marks):
    _, (group,) = start(job, 1)
    group.save(folder_of(model="9"), out / "9")
    (out / "last").symlink_to("9")
    for text in "12":
        group.save(folder_of(notes=text), out / "last", merge=True)
    with pytest.raises(ringsum.SaveFailed, match="Remove the link"):
        group.save(folder_of(model="20"), out / "last", merge=True)
    assert visible(out / "9") == {"model": "9", "notes": "2"}


@pytest.mark.parametrize("merge", [False, True])
def test_a_save_follows_a_link_to_where_it_has_been_moved(job, out, tmp_path, merge):
    _, (group,) = start(job, 1)
    group.save(folder_of(model="1"), out / "last", merge=merge)
    (out / "last").symlink_to(moved := (out / "last").rename(tmp_path / "moved"))
    if not os.listxattr(moved / "model"):
        pytest.skip("only an attribute has room for the name")
    for text in "23":
        group.save(folder_of(model=text), out / "last", merge=merge)
        assert contents(moved) == {"model": text}


@pytest.mark.parametrize("merge", [False, True])
def test_a_folder_is_not_replaced_at_the_cost_of_a_save_deep_inside_it(job, out, merge):
    _, groups = start(job)

    def save(group, name):
        def write(draft):
            Path(draft, "ckpt/model").mkdir(parents=True)
            Path(draft, "ckpt/model", name).write_text(name)

        group.save(write, out / "run", merge=merge)

    for _ in range(2):
        job.each(groups, lambda group: save(group, "1"))
    errors = job.errors(groups, lambda group: save(group, "2"))
    assert all(isinstance(error, SaveFailed) and "model/1" in str(error) for error in errors)
    assert contents(out / "run/ckpt") == {"model": {"1": "1"}}


def test_a_worker_that_the_job_has_passed_replaces_no_later_save(job, out):
    """As when each saves on its own SIGTERM, and a skipped worker hears that in an earlier step."""
    rings, groups = start(job, straggler_wait=0.1)
    for _ in range(2):
        job.each(rings[:2], lambda ring: ring.allreduce(gradient(SHAPES)))
    job.each(groups[:2], lambda group: group.save(file_of("3"), out / "last"))
    job.each(rings[:2], ringsum.Ring.close)
    with pytest.raises(SaveFailed, match="has made later steps"):
        groups[2].save(file_of("1"), out / "last")
    assert contents(out) == {"last": "3"}


def test_a_worker_that_was_once_found_current_replaces_no_later_save(job, out, monkeypatch):
    """A replica keeps that answer for the whole step."""
    monkeypatch.setattr(ringsum.Collectives, "_is_current", lambda *_: True)
    test_a_worker_that_the_job_has_passed_replaces_no_later_save(job, out)


def test_each_launch_may_have_its_own_link_to_one_volume(job, out, tmp_path):
    _, (group,) = start(job, 1)
    (volume := tmp_path / "volume").mkdir()
    for text in "12":
        (out / text).mkdir()
        (link := out / text / "ckpt").symlink_to(volume)
        group.save(folder_of(model=text, extra=""), link)
        group.save(file_of(text), link / "extra")
        assert link.is_symlink() and contents(volume) == {"model": text, "extra": text}


@pytest.mark.parametrize("how", ["renamed", "scratch", "ckpt"])
def test_a_link_to_another_runs_folder_of_the_same_name_is_not_followed(job, out, tmp_path, how):
    _, (group,) = start(job, 1)
    (scratch := tmp_path / how).symlink_to(out)
    first = (out if how == "renamed" else scratch) / "first"
    group.save(file_of("1"), first / "ckpt" / "model")
    first = first.rename(out / "baseline") if how == "renamed" else first
    (out / "second").mkdir()
    (out / "second" / "ckpt").symlink_to(first / "ckpt")
    group.save(folder_of(model="2"), out / "second" / "ckpt")
    assert contents(first) == {"ckpt": {"model": "1"}}


def link_to_a_volume(group, tmp_path):
    """A launch's link, through which it has saved a file. A second launch has an empty folder."""
    for name in "volume", "first", "second":
        (tmp_path / name).mkdir()
    (link := tmp_path / "first" / "ckpt").symlink_to(volume := tmp_path / "volume")
    group.save(file_of("1"), link / "last")
    if not os.listxattr(link / "last"):
        pytest.skip("only an attribute has room for the name")
    return volume, link, tmp_path / "second" / "ckpt"


_IS_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mark says too little")


@_IS_OPEN
@pytest.mark.parametrize("first_link", ["stays", "goes"])
def test_a_file_that_is_renamed_on_a_volume_costs_no_launch_its_link(job, tmp_path, first_link):
    _, (group,) = start(job, 1)
    volume, first, second = link_to_a_volume(group, tmp_path)
    (volume / "last").rename(volume / "best")
    if first_link == "goes":
        first.unlink()
    second.symlink_to(volume)
    group.save(folder_of(last="2", best="2"), second)
    assert second.is_symlink() and contents(volume) == {"last": "2", "best": "2"}


@pytest.mark.xfail(strict=True, raises=SaveFailed, reason="it looks like a copy of another's link")
def test_a_launch_may_merge_through_its_own_link_over_an_earlier_ones_file(job, tmp_path):
    _, (group,) = start(job, 1)
    volume, _, second = link_to_a_volume(group, tmp_path)
    second.symlink_to(volume)
    group.save(folder_of(last="2"), second, merge=True)
    assert contents(volume) == {"last": "2"}


@pytest.mark.parametrize("saved", ["file", pytest.param("folder", marks=_IS_OPEN)])
def test_a_link_to_another_runs_link_is_not_followed_to_its_saves(job, tmp_path, saved):
    _, (group,) = start(job, 1)
    volume, first, second = link_to_a_volume(group, tmp_path)
    if saved == "folder":
        group.save(folder_of(last="1"), first)
    second.symlink_to("../first/ckpt")
    group.save(folder_of(last="2"), second)
    assert contents(volume) == {"last": "1"}


@pytest.mark.parametrize("merge", [False, True])
def test_nor_to_a_folder_that_has_been_moved_to_where_that_link_was(job, tmp_path, merge):
    _, (group,) = start(job, 1)
    volume, first, second = link_to_a_volume(group, tmp_path)
    first.unlink()
    second.symlink_to(volume.rename(first))
    with pytest.raises(SaveFailed, match="another name") if merge else nullcontext():
        group.save(folder_of(last="2"), second, merge=merge)
    assert (first / "last").read_text() == "1"


def test_a_merge_through_a_copy_of_another_runs_link_spares_its_saves(job, tmp_path):
    _, (group,) = start(job, 1)
    volume, first, second = link_to_a_volume(group, tmp_path)
    second.symlink_to(os.readlink(first))
    with pytest.raises(SaveFailed, match="another name"):
        group.save(folder_of(last="2"), second, merge=True)
    assert (volume / "last").read_text() == "1"


@_IS_OPEN
def test_a_link_to_the_link_of_a_renamed_run_is_not_followed_to_its_saves(job, tmp_path):
    _, (group,) = start(job, 1)
    volume, first, second = link_to_a_volume(group, tmp_path)
    second.symlink_to(first.parent.rename(tmp_path / "baseline") / "ckpt")
    group.save(folder_of(last="2"), second)
    assert (volume / "last").read_text() == "1"


def test_launches_may_link_to_one_link_that_leads_to_their_volume(job, tmp_path):
    _, (group,) = start(job, 1)
    (volume := tmp_path / "volume").mkdir()
    (tmp_path / "ckpt").symlink_to(volume)
    for text in "12":
        (tmp_path / text).mkdir()
        (link := tmp_path / text / "ckpt").symlink_to(tmp_path / "ckpt")
        group.save(folder_of(model=text, extra=""), link)
        group.save(file_of(text), link / "extra")
        assert link.is_symlink() and contents(volume) == {"model": text, "extra": text}


def save_with_room_for_two(group, out):
    """Beside the last save and the whole draft that a preemption has left. Returns the error."""

    def write(draft):
        if sum(each.is_file() for each in out.rglob("*")) >= 2:
            raise OSError(errno.ENOSPC, "no space left")
        Path(draft).write_text("3")

    group.save(write, out / "last")
    (left := drafts.Draft(str(out / "last"), drafts.new_token())).open()
    left.new.write_text("2")
    left.seal()
    try:
        group.save(write, out / "last")
    except SaveFailed as error:
        return error


def test_a_failed_save_names_an_earlier_whole_draft_that_takes_room(job, out, caplog):
    _, (group,) = start(job, 1)
    assert save_with_room_for_two(group, out)
    (kept,) = out.glob(".ringsum-*/whole/last")
    assert kept.read_text() == "2" and str(kept.parents[1]) in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be the newest checkpoint")
def test_a_whole_draft_of_a_preempted_run_blocks_no_later_save(job, out):
    _, (group,) = start(job, 1)
    assert save_with_room_for_two(group, out) is None
