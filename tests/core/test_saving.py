"""What a save and a removal do on the disk, with workers that are threads of this process."""

import errno
import itertools
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import threading
from concurrent.futures import wait
from pathlib import Path

import numpy as np
import pytest
from ringsum import CallMismatch, CollectiveTimeout, Error, SaveFailed, Unfinished
from ringsum.core import drafts, files
from ringsum.core.saving import Writer
from saved_files import (
    FORMS,
    contents,
    file_of,
    folder_of,
    kept,
    on_a_small_disk,
    refuse,
    saver,
    start,
    visible,
)
from support import needs_root, until


@pytest.fixture
def out(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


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
        monkeypatch.setattr(files, "exchange", lambda *_: False)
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
    assert visible(out) == {"model": "new", "log": "kept"} and kept(out) == ["old"]


def test_a_merge_shows_no_folder_until_that_is_whole(job, out):
    _, groups = start(job)

    def write(draft):
        folder_of(model="new")(draft)
        return {"shown": visible(out)}

    saves = job.each(groups, lambda group: group.save(write, out / "last", merge=True))
    assert saves[1].value == {"shown": {}} and contents(out) == {"last": {"model": "new"}}


@pytest.mark.parametrize("names", ["a", "ab"])
def test_a_merge_into_a_new_folder_leaves_what_others_put_there_meanwhile(out, names):
    def write(draft):
        folder_of(**dict.fromkeys(names, "new"))(draft)
        folder_of(predictions="rank 1")(out / "final")

    Writer("w0").save(write, out / "final", merge=True)
    assert contents(out) == {"final": dict.fromkeys(names, "new") | {"predictions": "rank 1"}}


def test_a_subfolder_that_a_merge_keeps_does_not_look_like_another_adapter(out):
    for text in "12":
        write = folder_of(weights=text)
        Writer("w0").save(lambda to, write=write: write(f"{to}/french"), out, merge=True)
    assert [*out.glob("*/weights")] == [out / "french/weights"]
    assert kept(out) == [{"french": {"weights": "1"}}]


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
    assert contents(out) == {"last": "new", ".ringsum-kept-0-last.1": "old"}


ON_A_SMALL_DISK = """
import json
from pathlib import Path
from ringsum.core.saving import SaveFailed, Writer

def write(to):
    json.dump("new" * 2000, open(to, "w"))

Path("state").write_text('"old"')
Path("other").write_bytes(bytes(62 * 4096))
try:
    Writer("w0").save(write, "state")
except SaveFailed as error:
    print(error.__cause__.errno, Path("state").read_text())
"""


@needs_root
def test_a_full_disk_fails_a_save_whose_function_drops_the_error_of_its_close(out):
    assert on_a_small_disk(out, ON_A_SMALL_DISK) == [str(errno.ENOSPC), '"old"']


def writer_from(origin, weights):
    writer = Writer("w0")
    writer.lineage.origin, writer.lineage.weights = origin, lambda: weights
    return writer


@FORMS
def test_of_the_saves_that_runs_have_gone_on_from_three_are_kept(out, monkeypatch, form):
    save, held = saver(form, monkeypatch)
    for origin, weights in (0, 9), (0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 6):
        save(writer_from(origin, weights), out / "last", str(weights))
    if form == "merge":
        assert kept(out / "last") == [*"9345"] * 2
    else:
        assert kept(out) == [*map(held, "9345")]


def test_a_save_that_was_changed_by_hand_is_never_outgrown(out):
    for weights in range(1, 7):
        writer_from(weights - 1, weights).save(file_of(str(weights)), out / "last")
        if weights == 1:
            (out / "last").write_text("by hand")
    assert kept(out) == ["by hand", *"345"]


@pytest.mark.parametrize(("origin", "drafts_left"), [(1, 0), (0, 1)])
def test_a_draft_of_a_new_name_makes_room_for_a_run_that_resumed_from_beside_it(
    out, monkeypatch, origin, drafts_left
):
    def write(draft):
        Path(draft).write_text("3")
        return {"left": len([*out.glob(".*.draft/whole/*")])}

    writer_from(0, 1).save(file_of("1"), out / "first")
    (left := drafts.Draft(out / "second")).open()
    left.new.write_text("2")
    left.seal()
    monkeypatch.setattr(files, "lacks_room", lambda *_: True)
    assert writer_from(origin, 3).save(write, out / "second") == {"left": drafts_left}


def test_an_array_that_lacks_its_end_is_not_confirmed_though_the_disk_has_room(out):
    def write(draft):
        np.save(draft, np.ones(2000))
        os.truncate(draft, 3 * 4096)

    (writer := Writer("w0")).save(lambda draft: np.save(draft, [{"step": 1}]), out / "last.npy")
    with pytest.raises(SaveFailed, match="lacks its end"):
        writer.save(write, out / "last.npy")
    assert np.load(out / "last.npy", allow_pickle=True).tolist() == [{"step": 1}]


def test_a_save_whose_pool_has_been_terminated_fails_and_does_not_hang(out):
    def write(draft):
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.apply_async(signal.pause)

    with pytest.raises(SaveFailed, match="pool was terminated"):
        Writer("w0").save(write, out / "last")


TERMINATED = """
import multiprocessing, signal, sys, time
from ringsum.core.saving import SaveFailed, Writer

def write(draft):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        tasks = pool.imap(time.sleep, [99, 99], int(sys.argv[1]))
    signal.alarm(int(sys.argv[2]))
    return tasks

try:
    Writer("w0").save(write, "last")
except SaveFailed as error:
    print(error)
"""


@pytest.mark.parametrize(
    ("arguments", "error"), [("1 60", b"pool was terminated"), ("2 60", b"may not have written")]
)
def test_a_save_does_not_wait_for_the_iterator_of_a_terminated_pool(out, arguments, error):
    command = [sys.executable, "-c", TERMINATED, *arguments.split()]
    assert error in subprocess.run(command, cwd=out, capture_output=True).stdout


def test_a_forked_childs_save_raises_and_changes_no_file(job, out):
    _, (group,) = start(job, 1)
    group.save(file_of("the parent's"), out / "last")

    def save():
        for saving in group, group.writer:
            with pytest.raises(Error, match="fork"):
                saving.save(file_of("the child's"), out / "last")

    (child := multiprocessing.get_context("fork").Process(target=save)).start()
    child.join()
    assert child.exitcode == 0 and visible(out) == {"last": "the parent's"}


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


def save_with_room_for_two(group, out):
    """Beside the last save and the whole draft that a preemption has left. Returns the error."""

    def write(draft):
        if sum(each.is_file() for each in out.rglob("*")) >= 2:
            raise OSError(errno.ENOSPC, "no space left")
        Path(draft).write_text("3")

    group.save(write, out / "last")
    (left := drafts.Draft(out / "last")).open()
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


AFTER_A_PREEMPTION = """
import sys
from contextlib import suppress
from pathlib import Path
from ringsum.core.drafts import Draft
from ringsum.core.saving import SaveFailed, Writer

earlier, later, kind, kilobytes = sys.argv[1:]
merge = kind == "merge"

def write(to, step):
    file = Path(to) if kind == "file" else Path(to, "model")
    file.parent.mkdir(exist_ok=True)
    file.write_text(step * 1000 * int(kilobytes))

if earlier in ("touch", "mkdir"):
    getattr(Path(later), earlier)()
else:
    Writer("w0").save(lambda to: write(to, "1"), earlier, merge=merge)
(left := Draft(Path(later), merge=merge)).open()
write(left.new, "2")
left.seal()

def show():
    print(*sorted({each.read_text()[:1] for each in Path().rglob("*") if each.is_file()}), sep="")

with suppress(SaveFailed):
    Writer("w0").save(lambda to: show() or write(to, "3"), later, merge=merge)
show()
"""


def steps_on_a_small_disk(out, *arguments):
    """As step 3 begins to be saved, and after. Step 1 is in place, and step 2 is a whole draft."""
    return on_a_small_disk(out, AFTER_A_PREEMPTION, *arguments)


@needs_root
@pytest.mark.parametrize("kind", ["file", "folder", "merge"])
def test_a_whole_draft_of_a_preempted_run_blocks_no_later_save(out, kind):
    assert steps_on_a_small_disk(out, "last", "last", kind, "50") == ["1", "13"]


@needs_root
def test_a_whole_draft_stays_during_a_save_that_has_room_beside_it(out):
    assert steps_on_a_small_disk(out, "last", "last", "file", "40") == ["12", "13"]


@needs_root
def test_a_whole_draft_is_not_removed_for_room_if_its_name_holds_no_save(out):
    assert steps_on_a_small_disk(out, "first", "second", "file", "50")[0] == "12"


@needs_root
@pytest.mark.parametrize("made_by", ["touch", "mkdir"])
def test_the_only_checkpoint_is_not_removed_for_room_if_its_name_is_empty(out, made_by):
    assert steps_on_a_small_disk(out, made_by, "last", "file", "100")[0] == "2"


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be the only checkpoint")
def test_a_whole_draft_of_a_new_name_blocks_no_later_save(out):
    assert "3" in steps_on_a_small_disk(out, "first", "second", "file", "50")[1]


def test_a_collective_inside_the_writers_function_fails_the_save_once(job, tmp_path):
    _, groups = start(job)
    writers = []

    def save(group):
        def write(draft):
            if not writers:  # Or the save would start again for ever.
                writers.append(group.name)
                group.barrier()
            Path(draft).write_text("1")

        group.save(write, tmp_path / "out" / "last")

    errors = job.errors(groups, save)
    assert all(isinstance(each, SaveFailed) and "no collective" in str(each) for each in errors)
    job.each(groups, save)
    assert contents(tmp_path / "out") == {"last": "1"}


def test_a_file_beside_the_draft_is_not_thrown_away_in_silence(job, tmp_path):
    _, groups = start(job)
    folder_of(last="old")(out := tmp_path / "out")

    def write(draft):
        Path(draft).write_text("graph")
        Path(f"{draft}.data").write_text("weights")

    errors = job.errors(groups, lambda group: group.save(write, out / "last"))
    assert all(isinstance(each, SaveFailed) and "last.data" in str(each) for each in errors)
    assert contents(out) == {"last": "old"}


@pytest.mark.parametrize("merge", [True, False])
def test_a_save_removes_none_of_the_files_that_it_has_written(job, out, merge):
    _, (group,) = start(job, 1)
    for text in "12":
        group.save(folder_of(model=text), out, merge=merge, remove=[*out.iterdir()])
    assert contents(out) == {"model": "2"}


@pytest.mark.parametrize("saved_as", ["real", "alias/../real"])
@pytest.mark.parametrize("removed_as", ["real", "alias"])
def test_a_merge_still_removes_what_it_has_not_written(job, out, monkeypatch, saved_as, removed_as):
    _, groups = start(job)
    monkeypatch.chdir(out)
    folder_of(model="1", old="1")(out / "real")
    (out / "alias").symlink_to("real")
    (out / "latest").symlink_to("real/model")

    def write(to):
        folder_of(model="2")(to)
        folder_of(shard="2")(f"{to}/shards")

    names = [out / removed_as / name for name in ("model", "old", "shards/shard")] + ["latest"]
    saves = job.each(groups, lambda group: group.save(write, saved_as, merge=True, remove=names))
    assert visible(out / "real") == {"model": "2", "shards": {"shard": "2"}}
    assert {saved.removed for saved in saves} == {(str(out / removed_as / "old"), "latest")}


def test_a_writer_is_waited_for_beyond_the_step_timeout(job, out):
    _, groups = start(job, step_timeout=3.0)
    is_released = threading.Event()

    def write(draft):
        is_released.wait()
        Path(draft).write_text("1")

    saves = [job.start(group.save, write, out / "last") for group in groups]
    early = wait(saves, timeout=4).done
    is_released.set()
    assert not early and {each.result().writer for each in saves} == {"w0"}
    assert contents(out) == {"last": "1"}


def test_a_writer_that_hangs_times_out_on_all_and_the_last_save_stays(job, out):
    _, groups = start(job, timeout=2.0)
    job.each(groups, lambda group: group.save(file_of("0"), out / "last"))
    is_released = threading.Event()

    def write(draft):
        is_released.wait()
        Path(draft).write_text("1")

    saves = [job.start(group.save, write, out / "last") for group in groups]
    try:
        until(lambda: sum(each.done() for each in saves) == 2)
        assert visible(out) == {"last": "0"}
    finally:
        is_released.set()
    errors = [each.exception() for each in saves]
    assert [(type(each), each.workers) for each in errors] == [(CollectiveTimeout, ("w0",))] * 3


def test_workers_that_name_different_paths_are_all_told_and_nothing_is_written(job, out):
    _, groups = start(job)
    errors = job.errors(groups, lambda group: group.save(file_of("1"), out / "abb"[group.rank]))
    assert all(isinstance(e, CallMismatch) and "w0 called a save of" in str(e) for e in errors)
    assert contents(out) == {}


@pytest.mark.parametrize("then", ["nothing", "another save"])
def test_a_job_whose_last_save_of_its_result_failed_has_not_succeeded(job, out, then):
    _, groups = start(job)

    def save(group, write):
        group.save(write, out / "final", is_result=True)

    job.each(groups, lambda group: save(group, file_of("1")))
    assert all(job.errors(groups, lambda group: save(group, refuse(errno.ENOSPC))))
    if then == "another save":
        job.each(groups, lambda group: save(group, file_of("2")))
    errors = job.errors(groups, lambda group: group.finish())
    assert [isinstance(each, Unfinished) for each in errors] == [then == "nothing"] * 3


@pytest.mark.parametrize("kind", [str, Path])
@pytest.mark.parametrize(
    "url",
    [
        "s3://bucket/a",
        "gs://b/a",
        "file:///a",
        "zip::s3://b/a",
        " S3://b/a",
        os.path.abspath("s3://b/a"),
        os.path.abspath("lakefs://b/a"),
        os.path.abspath("simplecache::tos://b/a"),
    ],
)
def test_a_url_is_refused_and_the_job_goes_on(job, out, monkeypatch, url, kind):
    _, groups = start(job, 2)
    monkeypatch.chdir(out)
    for call in (
        lambda group: group.save(file_of("1"), kind(url)),
        lambda group: group.save(file_of("1"), "last", remove=[kind(url)]),
        lambda group: group.remove([kind(url)]),
    ):
        errors = job.errors(groups, call)
        assert all(isinstance(each, SaveFailed) and "is a URL" in str(each) for each in errors)
    job.each(groups, lambda group: group.save(file_of("1"), "run:12:30"))
    assert contents(out) == {"run:12:30": "1"}


def test_a_name_with_two_colons_is_no_url(out, monkeypatch):
    monkeypatch.chdir(out)
    Writer("w0").save(file_of("1"), "exp::v1/last")
    assert contents(out) == {"exp::v1": {"last": "1"}}


def test_a_tilde_means_the_home_folder(out, monkeypatch):
    monkeypatch.setenv("HOME", str(out))
    Writer("w0").save(file_of("1"), "~/last")
    assert contents(out) == {"last": "1"}


@pytest.mark.parametrize("merge", [False, True])
@pytest.mark.parametrize("name", ["link", "link/", "link/."])
@pytest.mark.parametrize("target", ["file", "folder", "nothing"])
def test_a_name_that_is_a_link_is_refused_before_anything_is_written(job, out, target, name, merge):
    _, groups = start(job, 2)
    folder_of(file="9")(out), folder_of(model="9")(out / "folder")
    (link := out.with_name("link")).symlink_to(out / target)
    path = f"{out.parent}/{name}"
    errors = job.errors(groups, lambda group: group.save(pytest.fail, path, merge=merge))
    assert all(isinstance(each, SaveFailed) and "is a link" in str(each) for each in errors)
    assert link.is_symlink() and contents(out) == {"file": "9", "folder": {"model": "9"}}


def test_a_save_inside_a_linked_folder_keeps_what_another_run_wrote_there(out, tmp_path):
    for text in "12":
        (link := tmp_path / text).symlink_to(out)
        Writer("w0").save(file_of(text), link / "last")
    assert visible(out) == {"last": "2"} and kept(out) == ["1"]


@FORMS
def test_all_the_files_that_other_runs_wrote_are_kept(out, monkeypatch, caplog, form):
    save, held = saver(form, monkeypatch)
    for run in "abcde":
        writer = Writer("w0")
        for step in "12":
            save(writer, out / "last", run + step)
    assert visible(out) == {"last": held("e2")}
    if form == "merge":
        assert kept(out / "last") == ["a2", "b2", "c2", "d2"] * 2
    else:
        assert kept(out) == [held("a2"), held("b2"), held("c2"), held("d2")]
    assert caplog.text.count("this run did not write") == (8 if form == "merge" else 4)


def test_of_its_own_folder_a_run_keeps_only_what_the_script_has_changed(out):
    (writer := Writer("w0")).save(folder_of(model="1", notes="1"), out / "last")
    (out / "last/notes").write_text("by hand")
    writer.save(folder_of(model="2", notes="2"), out / "last")
    assert kept(out) == [{"notes": "by hand"}]


@pytest.mark.parametrize("name", ["model.safetensors.index.json", "last.ckpt", "checkpoint_1"])
def test_kept_files_and_drafts_match_no_pattern_by_which_frameworks_find_a_save(out, name):
    for text in "abc":
        Writer("w0").save(file_of(text), out / name)
    drafts.Draft(out / name).open()
    ours = {*os.listdir(out)} - {name}
    assert len(ours) == 3
    for each in ours:
        assert not each.startswith(name[:4]) and not each.endswith(name[-4:])
        assert int(re.search(r"\d+", each)[0]) == 0


def test_a_script_that_amends_each_save_does_not_fill_the_disk(out):
    (path := out / "last").write_text("another run's")
    writer = Writer("w0")
    for step in range(8):
        writer.save(file_of("plain"), path)
        path.write_text(str(step))
    assert kept(out) == ["another run's", "4", "5", "6"]


def test_saves_that_fail_push_no_kept_file_out(out, monkeypatch):
    for text in "abc":
        Writer("w0").save(file_of(text), out / "last")
    monkeypatch.setattr(drafts.Draft, "publish", refuse(errno.EIO))
    for _ in range(4):
        with pytest.raises(SaveFailed):
            Writer("w0").save(file_of("d"), out / "last")
    assert kept(out) == ["a", "b", "c"]


@FORMS
def test_any_rename_may_be_made_and_reported_as_failed(out, monkeypatch, form):
    """NFS does that when it loses a reply."""
    (save, held), usual, left = saver(form, monkeypatch), os.replace, [0]

    def replace(*paths):
        usual(*paths)
        left[0] -= 1
        if left[0] == 0:
            refuse(errno.ENOENT)()

    monkeypatch.setattr(os, "replace", replace)
    for count in itertools.count(1):
        save(Writer("w0"), (folder := out / str(count)) / "last", "1")
        (folder / "old").touch()
        left[0] = count
        save(writer := Writer("w0"), folder / "last", "2")
        writer.remove([folder / "old"])
        assert visible(folder) == {"last": held("2")} and not any(folder.rglob("*.draft"))
        if left[0] > 0:
            break
    assert count > 3  # To seal, to keep and to remove, at the least.


def test_a_rename_that_did_fail_fails_the_save_and_keeps_both_files(out, monkeypatch):
    (writer := Writer("w0")).save(file_of("1"), path := out / "last")
    usual = os.replace
    monkeypatch.setattr(
        os, "replace", lambda a, b: (refuse(errno.EIO) if b == path else usual)(a, b)
    )
    with pytest.raises(SaveFailed) as failure:
        writer.save(file_of("2"), path)
    assert (path.read_text(), Path(failure.value.draft).read_text()) == ("1", "2")
