"""A save is confirmed only if ringsum wrote it or it was read back. Any other costs no good one."""

import json
import os
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
import torch
from open_bugs import given, is_open
from ringsum import SaveFailed
from ringsum.core.awaiting import OwnWriter
from ringsum.core.saving import Writer
from saved_files import FORMS, contents, file_of, on_a_small_disk, previous, saver, start
from support import needs_root

TORN = """
import gzip, json, lzma, os, pickle, sys, warnings, zipfile
from pathlib import Path
import numpy
from ringsum.core.saving import SaveFailed, Writer

line, form, is_checked = sys.argv[1:]
data = os.urandom(5000)

def forked(to):
    if not os.fork():
        pickle.dump(data, open(to, "wb", 8192))
        os._exit(0)
    os.wait()

def file(path):
    return f"{path}/part" if form == "merge" else path

def write(to, filler):
    Path("other").write_bytes(bytes(filler))
    eval(line, globals(), {"to": file(to)})
    Path("other").unlink()

def save(filler, **options):
    writer.save(lambda to: write(to, filler), "state", merge=form == "merge", **options)

writer = Writer("w0")
save(0)
good, disk = Path(file("state")).read_bytes(), os.statvfs(".")
check = (lambda to: os.path.getsize(file(to)) == len(good)) if is_checked == "True" else None
try:
    save((disk.f_bavail - 1) * disk.f_bsize, check=check)
except SaveFailed:
    pass
print(*(each.name for each in Path().rglob("*") if each.is_file() and each.read_bytes() == good))
"""


@needs_root
@pytest.mark.parametrize("is_checked", [True, False])
@pytest.mark.parametrize(
    ("line", "form"),
    [
        ("json.dump(data.hex()[:5000], Path(to).open('w'))", "file"),
        ("pickle.dump(data, open(to, 'wb', buffering=8192))", "file"),
        ("pickle.dump(data, gzip.open(to, 'wb'))", "file"),
        ("pickle.dump(data, lzma.open(to, 'wb'))", "file"),
        ("numpy.frombuffer(data, 'u1').tofile(to)", "file"),
        ("warnings.simplefilter('ignore'), pickle.dump(data, open(to, 'wb', 8192))", "file"),
        ("os.system(f'head -c 5000 /dev/urandom > {to}')", "file"),
        ("pickle.dump(data, gzip.open(to, 'wb'))", "merge"),
        ("zipfile.ZipFile(to, 'w').writestr('a', data[:4050])", "merge"),
        ("os.fdopen(os.open(to, os.O_CREAT | os.O_WRONLY), 'wb', 8192).write(data)", "merge"),
        ("forked(to)", "merge"),
    ],
)
def test_a_file_that_a_full_disk_tore_in_silence_costs_no_good_save(
    tmp_path, line, form, is_checked
):
    name = "part" if form == "merge" else "state"
    (holder,) = on_a_small_disk(tmp_path, TORN, line, form, str(is_checked))
    assert holder == name or (not is_checked and holder == f".ringsum-previous-0-{name}.0")


@needs_root
@is_open("two-torn-saves-cost-the-good-one")
def test_two_torn_saves_in_a_row_cost_no_good_one(tmp_path):
    tear = "    save((disk.f_bavail - 1) * disk.f_bsize, check=check)\n"
    again = "    save((os.statvfs('.').f_bavail - 1) * disk.f_bsize)\n"
    script = TORN.replace(tear, tear + again) + "print('ended')"
    line = "pickle.dump(data, open(to, 'wb', buffering=8192))"
    *holders, last = on_a_small_disk(tmp_path, script, line, "file", "False")
    given(again in script and last == "ended", "both saves were made")
    assert holders


@FORMS
def test_an_unconfirmed_save_keeps_the_one_before_it_and_no_more(tmp_path, monkeypatch, form):
    (save, held), writer = saver(form, monkeypatch), Writer("w0")
    for text in "123":
        save(writer, tmp_path / "last", text)
    assert contents(tmp_path) == {"last": held("3")}
    if form == "merge":
        assert previous(tmp_path / "last") == held("2")
    else:
        assert previous(tmp_path) == {"last": held("2")}


def test_what_an_unconfirmed_save_removes_stays_hidden_until_the_next_save(job, tmp_path):
    (out := tmp_path / "out").mkdir()
    _, (group,) = start(job, 1)
    for step in range(1, 5):
        needless = [out / str(step - 2), out / f"log-{step - 2}"]
        (out / f"log-{step}").write_text("log")
        saved = group.save(file_of(str(step)), out / str(step), remove=needless)
    assert not saved.is_confirmed and {*saved.removed} == {*map(str, needless)}
    assert [*sorted(contents(out))] == ["3", "4", "log-3", "log-4"]
    assert previous(out) == {"2": "2", "log-2": "log"}


def test_a_removal_after_an_unconfirmed_save_keeps_the_older_one_too(tmp_path):
    for name in "12":
        (writer := Writer("w0")).save(file_of(name), tmp_path / name)
    writer.remove([tmp_path / "1"])
    assert contents(tmp_path) == {"2": "2"} and previous(tmp_path) == {"1": "1"}


def saved_by(writer, path, remove):
    writer.save(file_of(path.name), path)
    writer.remove(remove, spare_last_save=True)


def stored(folder):
    return sorted(each.read_text() for each in folder.rglob("*") if each.is_file())


def test_a_removal_frees_its_room_though_each_save_has_a_folder(tmp_path):
    writer = Writer("w0")
    for step in range(1, 6):
        saved_by(
            writer, tmp_path / f"step-{step}/w{step}", [tmp_path / f"step-{step - 1}/w{step - 1}"]
        )
    assert stored(tmp_path) == ["w4", "w5"]


def test_removing_all_that_a_listing_shows_hides_nothing_twice(tmp_path):
    writer = Writer("w0")
    for step in range(10, 40):
        saved_by(writer, tmp_path / f"s{step}", sorted(tmp_path.iterdir())[:-1])
    assert stored(tmp_path) == ["s37", "s38", "s39"]


def test_a_removal_of_many_saves_keeps_only_the_newest(tmp_path):
    writer = Writer("w0")
    for step in range(1, 12):
        saved_by(writer, tmp_path / f"s{step}", [])
    writer.remove([tmp_path / f"s{step}" for step in range(1, 11)])
    assert stored(tmp_path) == ["s10", "s11"]


def test_a_checkpoint_of_two_files_keeps_both_of_the_one_before(tmp_path):
    writer = Writer("w0")
    for step in 1, 2, 3:
        for kind in "weights", "moments":
            saved_by(writer, tmp_path / f"{kind}{step}", [tmp_path / f"{kind}{step - 1}"])
    assert stored(tmp_path) == ["moments2", "moments3", "weights2", "weights3"]


@pytest.mark.parametrize("name", ["s{step}-{part}-of-2", "s{step}/rank{part}", "r{part}-s{step}"])
@pytest.mark.parametrize("with_part", [1, 2])
def test_a_checkpoint_of_numbered_parts_keeps_all_of_the_one_before(tmp_path, name, with_part):
    writer = Writer("w0")
    for step in 1, 2, 3, 4:
        old = [tmp_path / name.format(step=step - 1, part=part) for part in (1, 2)]
        for part in 1, 2:
            path = tmp_path / name.format(step=step, part=part)
            writer.save(file_of(f"{step}{part}"), path)
            if part == with_part:
                writer.remove(old, spare_last_save=True)
    assert stored(tmp_path) == ["31", "32", "41", "42"]


def test_numbered_parts_that_each_remove_their_forerunner_keep_them_all(tmp_path):
    writer = Writer("w0")
    for step in 1, 2, 3:
        for part in 1, 2:
            saved_by(writer, tmp_path / f"s{step}-{part}", [tmp_path / f"s{step - 1}-{part}"])
    assert stored(tmp_path) == ["s2-1", "s2-2", "s3-1", "s3-2"]


def test_names_of_no_series_keep_one_previous_file_each(tmp_path):
    writer = Writer("w0")
    for old, new in pairwise("abcdef"):
        saved_by(writer, tmp_path / new, [tmp_path / old])
    assert stored(tmp_path) == ["e", "f"]


def test_no_hidden_file_has_changed_later_than_the_save(tmp_path):
    writer = Writer("w0")
    for step in 1, 2:
        saved_by(writer, tmp_path / f"s{step}", [tmp_path / f"s{step - 1}"])
    assert os.path.getctime(tmp_path / "s2") > os.path.getctime(
        tmp_path / ".ringsum-previous-0-s1.0"
    )


@pytest.mark.parametrize("by", ["check", "ringsum"])
def test_a_confirmed_save_leaves_nothing_hidden(job, tmp_path, by):
    (out := tmp_path / "out").mkdir()
    _, (group,) = start(job, 1)
    for name in "old", "old", "older", "last", "last":
        group.save(file_of("1"), out / name, remove=[out / "older"])
    write, check = (file_of("2"), read) if by == "check" else (OwnWriter(file_of("2")), None)
    assert group.save(write, out / "last", check=check, remove=[out / "old"]).is_confirmed
    assert contents(out) == {"last": "2"} and not previous(out)


def read(path):
    return json.loads(Path(path).read_text())


async def never_run(_):
    pass


@pytest.mark.filterwarnings("ignore:coroutine")
@pytest.mark.parametrize(
    "check", [read, never_run, lambda _: False, lambda _: np.False_, lambda _: torch.tensor(False)]
)
def test_a_failed_check_fails_the_save_on_all_and_changes_nothing(job, tmp_path, check):
    (out := tmp_path / "out").mkdir()
    (out / "last").write_text("1")
    (out / "old").write_text("0")
    _, groups = start(job)
    errors = job.errors(
        groups, lambda g: g.save(file_of("[2"), out / "last", check=check, remove=[out / "old"])
    )
    assert [type(each) for each in errors] == [SaveFailed] * 3
    assert contents(out) == {"last": "1", "old": "0"} and not previous(out)


def test_a_check_that_is_no_function_is_refused(job, tmp_path):
    _, (group,) = start(job, 1)
    with pytest.raises(TypeError, match="check= takes a function"):
        group.save(file_of("1"), tmp_path / "last", check=True)
