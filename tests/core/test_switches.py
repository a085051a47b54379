"""A folder that cannot be exchanged reads as one save, wherever the whole job dies."""

import errno
import itertools
import os
import subprocess
from pathlib import Path

import pytest
from ringsum.core import drafts
from ringsum.core.drafts import Draft

OLD = {"a": "1", "b": "1", "alias": Path("a"), "sub/c": "1", "sub/in/old/d": "1"}
NEW = {"a": "2", "b": "2", "alias": Path("b"), "sub/c": "2", "sub/in/new/e": "2", "more/f": "2"}
DEEP_FILES = {"in/old", "sub/in/old"}
NEXT = {name: "3" if isinstance(text, str) else text for name, text in NEW.items()}


class Killed(BaseException):
    pass


@pytest.fixture(autouse=True)
def _deep_files_may_go(monkeypatch):
    """A save would be refused for dropping `sub/in/old`, which shows here what a switch leaves."""
    usual = drafts._lacking
    monkeypatch.setattr(drafts, "_lacking", lambda *both: {*usual(*both)} - DEEP_FILES)


def fill(folder, files):
    for name, text in files.items():
        (path := folder / name).parent.mkdir(parents=True, exist_ok=True)
        path.symlink_to(text) if isinstance(text, Path) else path.write_text(text)


def read(files):
    return {name: files[str(v)] if isinstance(v, Path) else v for name, v in files.items()}


def as_a_script_reads(folder):
    paths = {str(path.relative_to(folder)): path for path in folder.rglob("*")}
    return {name: p.read_text() for name, p in paths.items() if p.is_file() and "." not in name}


def as_it_lies(folder):
    """With hidden entries and empty folders."""
    ends = (p for p in folder.rglob("*") if p.is_symlink() or p.is_file() or not os.listdir(p))
    return {
        str(p.relative_to(folder)): p.readlink() if p.is_symlink() else p.read_text() for p in ends
    }


def prepared(path, files, merge):
    draft = Draft(path, merge=merge)
    draft.open()
    fill(draft.new, files)
    draft.seal()
    draft.check_nothing_is_lost()
    return draft, [*map(draft.fence, draft.rivals())]


def save(path, files, merge):
    draft, fenced = prepared(path, files, merge)
    draft.publish()
    for folder in [*fenced, draft.folder]:
        drafts.delete(folder)


def is_killed(draft, renames):
    left = iter(range(renames))

    def unless_dead(rename):
        def call(*paths):
            if next(left, None) is None:
                raise Killed
            return rename(*paths)

        return call

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "replace", unless_dead(os.replace))
        try:
            draft.publish()
        except Killed:
            return True
    return False


@pytest.fixture(autouse=True)
def as_on_nfs(monkeypatch):
    monkeypatch.setattr("ringsum.core.files.exchange", lambda *_: False)
    monkeypatch.setattr(os, "fsync", lambda _: None)


def no_hard_links(*_, **__):
    raise OSError(errno.EPERM, "no hard links")


@pytest.mark.parametrize("has_hard_links", [True, False])
@pytest.mark.parametrize("merge", [True, False])
def test_two_deaths_at_any_renames_leave_one_save_and_the_next_tidies_up(
    tmp_path, monkeypatch, merge, has_hard_links
):
    if not has_hard_links:
        monkeypatch.setattr(os, "link", no_hard_links)
    rest = {"log": "kept", "checkpoint/weights": "kept"} if merge else {}
    for renames in itertools.count():
        fill(path := tmp_path / str(renames) / "last", OLD | rest)
        was_killed = is_killed(prepared(path, NEW, merge)[0], renames)
        first = as_a_script_reads(path)
        assert first in (read(OLD | rest), read(NEW | rest))
        is_killed(prepared(path, NEXT, merge)[0], renames * 7 % 40)
        assert as_a_script_reads(path) in (first, read(NEXT | rest))
        save(path, NEXT, merge)
        assert as_it_lies(path) == NEXT | rest and os.listdir(path.parent) == ["last"]
        if not was_killed:
            break
    assert first == read(NEW | rest) and renames > 10


def test_a_save_that_never_took_effect_does_not_bar_one_of_the_old_names(tmp_path):
    fill(path := tmp_path / "last", OLD)
    assert is_killed(prepared(path, NEW, False)[0], 10)
    assert (path / "more" / "f").is_symlink() and as_a_script_reads(path) == read(OLD)
    save(path, OLD, False)
    assert as_it_lies(path) == OLD


@pytest.mark.parametrize("merge", [True, False])
def test_a_copy_that_followed_a_switchs_links_can_be_saved_over(tmp_path, merge):
    for renames in itertools.count():
        fill(path := tmp_path / str(renames) / "last", OLD)
        if not is_killed(prepared(path, NEW, merge)[0], renames):
            break
        # It complains of the dead links, and copies the rest.
        subprocess.run(["cp", "-rL", path, copy := path.with_name("copy")], capture_output=True)
        for folder in [*copy.glob("*.draft")]:
            drafts.delete(folder)
        save(copy, NEXT, merge)
        assert as_a_script_reads(copy) == read(NEXT) and not any(copy.glob("*.switch"))
    assert renames > 10


def test_a_merge_leaves_an_open_log_in_use(tmp_path):
    with (tmp_path / "log").open("w") as log:
        save(tmp_path, OLD, True)
        save(tmp_path, NEW, True)
        log.write("later")
    assert as_it_lies(tmp_path) == NEW | {"log": "later"}


def test_a_file_does_not_take_a_folders_place(tmp_path):
    fill(tmp_path, OLD)
    with pytest.raises(FileExistsError, match="sub is a folder in one save"):
        save(tmp_path, {"a": "2", "sub": "2"}, True)
    assert as_a_script_reads(tmp_path) == read(OLD)


def test_an_old_file_that_nfs_keeps_while_it_is_open_is_left_alone(tmp_path):
    kept = {".nfs000000000c0ffee000000001": "0"}
    fill(path := tmp_path / "last", OLD | kept)
    save(path, NEW, False)
    assert as_it_lies(path) == NEW | kept


def test_a_death_in_a_subfolders_save_and_one_in_the_folders_bar_no_later_save(tmp_path):
    for renames in range(20):
        fill(path := tmp_path / str(renames), {"a": "1", "sub/b": "1", "sub/c": "1"})
        assert is_killed(prepared(path / "sub", {"b": "2", "c": "2"}, True)[0], 2)
        is_killed(prepared(path, {"a": "3", "sub/b": "3", "sub/c": "3"}, True)[0], renames)
        assert len({*as_a_script_reads(path).values()}) == 1
        save(path / "sub", {"b": "4", "c": "4"}, True)
        assert as_a_script_reads(path / "sub") == {"b": "4", "c": "4"}


def test_a_death_in_a_folders_save_and_one_in_its_subfolders_lose_no_file(tmp_path):
    files = ("a", "sub/b", "sub/c")
    fill(path := tmp_path / "last", dict.fromkeys(files, "1"))
    assert is_killed(prepared(path, dict.fromkeys(files, "2"), True)[0], 5)
    assert is_killed(prepared(path / "sub", {"b": "3", "c": "3"}, True)[0], 3)
    save(path, {"other": "4"}, True)
    assert as_a_script_reads(path) == dict.fromkeys(files, "2") | {"other": "4"}


def test_a_death_while_a_subfolders_switch_is_built_bars_no_save_of_the_folder(tmp_path):
    def die(*_, **__):
        raise Killed

    files = ("a", "sub/b", "sub/c")
    fill(path := tmp_path / "last", dict.fromkeys(files, "1"))
    draft, _ = prepared(path / "sub", {"b": "2", "c": "2"}, True)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(Killed):
        patch.setattr(os, "link", die)
        draft.publish()
    save(path, dict.fromkeys(files, "3"), True)
    assert as_it_lies(path) == dict.fromkeys(files, "3")
