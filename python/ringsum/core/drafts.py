"""What the writer of a save does on the disk. `saving` decides when it may.

Each attempt has a hidden folder of its own, beside the name that it changes. Every change to that
name is a rename into or out of this folder. So whoever takes the folder away fences the attempt:
its writer may wake at any time, and can then change nothing.
"""

import ctypes
import errno
import hashlib
import itertools
import os
import re
import secrets
import shutil
import stat
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from ringsum.core import switches
from ringsum.core.switches import Switch, is_folder

T = TypeVar("T")

_AT_FDCWD, _RENAME_EXCHANGE, _MOST_LINKS = -100, 2, 40
_SAVED = "user.ringsum.saved"
"""Holds the save's path or, if that was a link which it followed, only the link's name."""
_SAVED_NS, _LINKED_NS, _MILLISECOND_NS = 7, 8, 1_000_000
"""With no extended attributes, as on NFS 3, a save's time ends in these nanoseconds."""
_ROOM_BYTES = 128 << 10
"""A save must leave this much free. It is more than a file's buffer holds."""


def new_token() -> str:
    return secrets.token_hex(8)


class Draft:
    """One attempt to replace or remove `path`. With `merge`, to replace some of what it holds.

    A merge into a folder that exists has its draft `inside`, since that folder may be a mount.
    """

    def __init__(self, path: str, token: str, *, merge: bool = False, inside: bool = False) -> None:
        self.path, self._token, self._merge = Path(path).absolute(), token, merge
        self._parent, self._name = self.path if inside else self.path.parent, self.path.name
        self._places = [self.path.parent, self.path]
        """Where another attempt's folder may be."""
        self.folder = self._parent / _hidden(self._name, token, "draft")
        self.new, self.whole = (self.folder / stage / self._name for stage in ("new", "whole"))
        """Where it is written, and where it lies once it is complete and synced."""
        self._made: list[Path] = []
        """The folders above it that were missing, inner ones first."""

    def folder_of(self, token: str) -> Path:
        return self._parent / _hidden(self._name, token, "draft")

    def open(self) -> list[str]:
        """Returns the tokens of the other attempts at this name that the disk shows."""
        self._made = [each for each in self.path.parents if not each.exists()]
        for missing in reversed(self._made):
            missing.mkdir(exist_ok=True)
            _sync(missing.parent)
        for folder in (self.folder, self.new.parent, *[self.new] * self._merge):
            folder.mkdir()
        return self.others()

    def others(self) -> list[str]:
        entries = (entry for place in self._places for entry in _entries(place))
        found = (_token_in(entry, self._name, "draft") for entry in entries)
        return [token for token in found if token and token != self._token]

    def link_written(self) -> str | None:
        """Where it leads, if the draft is a link and nothing more."""
        is_link = self.new.is_symlink() and os.listdir(self.new.parent) == [self._name]
        return os.readlink(self.new) if is_link else None

    def abandon(self) -> None:
        delete([self.folder])
        with suppress(OSError):
            for folder in self._made:
                folder.rmdir()

    def sync(self, mark: str | None = None) -> None:
        """`mark` is needed if the script has given another name than `path`."""
        if not os.path.lexists(self.new) or (is_folder(self.new) and not os.listdir(self.new)):
            raise FileNotFoundError(
                f"nothing was written at {self.new}. The function must write at exactly the path "
                "that it is given, on whichever rank it is called"
            )
        beside = sorted({*os.listdir(self.new.parent)} - {self._name})
        if lost := [each for each in beside if not each.startswith(".nfs")]:  # Deleted, but open.
            raise FileExistsError(
                f"{lost[0]} was written beside {self.new}, where it would be lost. To save "
                "several files, make a folder at the path that the function is given"
            )
        if _is_open(self.new):
            raise OSError(f"{self.new} is still open. Close it, or return a Future to wait for")
        check_room(self.folder)
        for folder, _, files in os.walk(self.new.parent, onerror=_raise):
            for each in (*(Path(folder, name) for name in files), Path(folder)):
                if not each.is_symlink():
                    _mark(each, _spelled(self.path) if mark is None else mark)
                    _sync(each)

    def seal(self) -> None:
        self.new.parent.rename(self.whole.parent)
        _sync(self.folder)

    def check_nothing_is_lost(self) -> None:
        """A folder may hold more than an earlier save, such as all the run's checkpoints."""
        self.check_link()
        for source, target in self._moves():
            is_swap = is_folder(source) and target.is_dir()
            lost = _lacking(source, target) if is_swap else ()
            if more := sorted(each for each in lost if not _token_in(each, target.name, "draft")):
                raise FileExistsError(
                    f"{target} holds {', '.join(more[:3])}, which the new folder lacks. Remove "
                    "that, save under another name, or save to the folder that holds it, with "
                    "merge=True"
                )

    def check_link(self) -> None:
        """A merge writes through it. Another save replaces it, and so stays on this disk."""
        if not _is_scripts_link(self.path):
            return
        real = Path(os.path.realpath(self.path))
        place = real if real.is_dir() else real.parent  # In an overlay a file has another device.
        is_far = place.exists() and place.stat().st_dev != self.path.parent.stat().st_dev
        if self._merge or is_far:
            check_no_other_save(self.path, self.targets())

    def fence(self, tokens: Iterable[str]) -> list[Path]:
        """Takes those attempts' folders away from their writers, and returns where they are now."""
        moved = []
        for token, place in itertools.product(tokens, self._places):
            old, new = (place / _hidden(self._name, each, "draft") for each in (token, new_token()))
            try:
                moved.append(old.rename(new))
            except OSError as error:  # A read-only place refuses even a name that it lacks.
                if error.errno != errno.ENOENT and os.path.lexists(old):
                    raise
        return moved

    def publish(self) -> None:
        if self._merge and self.path.is_dir():
            self._switch(self.path).settle_earlier()
        if len(moves := self._moves()) > 1:
            return self._switch(self.path).replace(self.whole, os.listdir(self.whole))
        for source, target in moves:
            kept = _kept_for(target)
            if is_folder(source) and target.is_dir():
                self._swap(source, target)
            else:
                source.replace(target)
            _sync(target.parent)
            self._take(kept)

    def remove(self) -> None:
        kept = _kept_for(self.path)
        self._take(self.path)
        _sync(self._parent)
        self._take(kept)

    def targets(self) -> dict[Path, Path]:
        """The names that it is about to change, and what each is to get. A removal has nothing."""
        if self._merge:
            return {self.path / name: self.whole / name for name in _entries(self.whole)}
        return {self.path: self.whole}

    def _moves(self) -> list[tuple[Path, Path]]:
        if self._merge and self.path.is_dir():
            return [(each, self.path / each.name) for each in sorted(self.whole.iterdir())]
        return [(self.whole, self.path)]

    def _swap(self, source: Path, target: Path) -> None:
        """Where names cannot be exchanged, as on NFS, a folder stays one, and so does a link."""
        if _exchange(source, target):
            return
        if is_folder(target):
            (switch := self._switch(target)).settle_earlier()
            return switch.replace(source, [*os.listdir(source), *os.listdir(target)])
        kept, link = (
            target.with_name(_hidden(target.name, self._token, "kept")),
            self.folder / "link",
        )
        link.symlink_to(kept.name)
        source.rename(kept)
        link.replace(target)

    def _switch(self, folder: Path) -> Switch:
        return Switch(folder, self.folder, _sync)

    def _take(self, path: Path | None) -> None:
        """It is deleted with this attempt's folder, so no name ever stands for half of it."""
        if path is not None and os.path.lexists(path):
            path.rename(self.folder / new_token())


class FileDraft(Draft):
    """Stands for a plain write, and so makes no sync. `name` is the one that the script gave."""

    def __init__(self, path: str, token: str, name: str) -> None:
        super().__init__(path, token)
        self.new, self._places, self._has_begun = self.new.with_name(name), [self._parent], False

    @property
    def is_taken(self) -> bool:
        return self._has_begun and not self.folder.exists() and self._parent.exists()

    def begin(self) -> None:
        self.folder.mkdir()
        self._has_begun = True
        self.new.parent.mkdir()
        if self.path.exists():
            self.new.touch(0o600)
            with suppress(FileNotFoundError):  # Its writer may just have renamed it.
                if (group := self.path.stat().st_gid) != self.new.stat().st_gid:
                    os.chown(self.new, -1, group)
                shutil.copystat(self.path, self.new)

    def seal(self) -> None:
        self.whole.parent.mkdir()

    def has_sealed(self, token: str) -> bool:
        return (self.folder_of(token) / "whole").exists()

    def put_in_place(self) -> None:
        try:
            self.new.replace(self.path)
        except OSError:  # A file that is a mount, or a file system with no renames.
            shutil.copyfile(self.new, self.path)


def _lacking(new: Path, old: Path) -> Iterator[str]:
    """The paths inside `old`, at any depth, that `new` does not have."""
    for name, place in switches.entries(old):
        if not os.path.lexists(new / name):
            yield name
        elif is_folder(place):
            yield from (os.path.join(name, each) for each in _lacking(new / name, place))


def led_to(path: str) -> str:
    """A link out of its folder, or into a mount, says where to save. `last -> step-9` does not,
    nor does any link to what was saved under another name."""
    real, folder = (Path(os.path.realpath(each)) for each in (path, Path(path).parent))
    way = (each for each in (real, *real.parents) if not folder.is_relative_to(each))
    is_elsewhere = not real.is_relative_to(folder) or any(map(os.path.ismount, way))
    is_device = os.path.exists(real) and not (real.is_file() or real.is_dir())
    is_followed = is_elsewhere and os.path.islink(path) and not is_device
    return str(real) if is_followed and not _is_anothers(real, Path(path)) else path


def check_no_other_save(link: Path, targets: Iterable[Path]) -> None:
    """Before a save at `link` replaces `targets`."""
    if leads_to_another_save(link, targets):
        raise FileExistsError(
            f"{link} is a link to {os.path.realpath(link)}, which holds a save of another "
            "name. Remove the link to keep that, or save under that path to replace it"
        )


def leads_to_another_save(link: Path, targets: Iterable[Path]) -> bool:
    return _is_scripts_link(link) and any(_is_anothers(each, link) for each in targets)


def mark_for(name: str) -> str:
    """Of a save that follows `name`, should that be a link."""
    return Path(name).name if _is_scripts_link(Path(name)) else _spelled(Path(name))


def _spelled(path: Path) -> str:
    """Absolute, and with two slashes after each folder on the way that is a link."""
    path = Path(os.path.abspath(path))
    folders = (each.name + "/" * (1 + each.is_symlink()) for each in reversed(path.parents))
    return "".join(folders) + path.name


def _is_scripts_link(path: Path) -> bool:
    return path.is_symlink() and _kept_for(path) is None


def _is_anothers(path: Path, link: Path) -> bool:
    """Whether it holds a save that was not made under the name `link`, which leads to it."""
    inside = (Path(folder, name) for folder, _, files in os.walk(path) for name in files)
    for file in (path, *inside):
        name = _saved_as(file)
        is_ours = not name or name == link.name or Path(name).is_relative_to(os.path.abspath(link))
        # Or below a link of that name, as in an earlier launch's folder, unless ours leads to that.
        folder, below, rest = (name or "").rpartition(f"/{link.name}//")
        if not is_ours and below and not _goes_through(link, Path(folder + below)):
            is_ours = file.relative_to(path).is_relative_to(rest)
        if not is_ours:
            return True
    return False


def _goes_through(link: Path, other: Path) -> bool:
    """Whether `link` leads to the name `other`, at once or by further links."""
    with suppress(OSError, RuntimeError):
        for _ in range(_MOST_LINKS):
            link = link.parent / os.readlink(link)
            if _entry(link) == _entry(other):
                return True
    return False


def is_plain_file(name: str) -> bool:
    """Whether a rename to where `name` leads does for a write. Nobody else must hold its inode."""
    try:
        found, path = os.stat(name), Path(os.path.realpath(name))
    except FileNotFoundError:
        return os.path.isdir(os.path.dirname(name) or ".") and not name.endswith("/")
    except (OSError, ValueError):
        return False
    is_alone = stat.S_ISREG(found.st_mode) and found.st_nlink == 1 and not _is_open(path)
    is_ours = found.st_uid == os.geteuid() and os.access(path, os.W_OK)
    return is_alone and is_ours and found.st_size > 0  # An empty one may be `mkstemp`'s.


def check_room(folder: Path) -> None:
    """After a write. NumPy, and a file that is left to be collected, drop the error of their close.

    If the disk or a quota is full now, such a file may lack its end, and no sync will say so.
    """
    probe = folder / f".{new_token()}"
    try:
        probe.write_bytes(secrets.token_bytes(_ROOM_BYTES))
    finally:
        probe.unlink(missing_ok=True)


def save_alone(write: Callable[[str], T], path: str) -> T:
    """With nobody to agree with. `path` is then whole or untouched, but nobody takes over."""
    draft = Draft(path, new_token())
    try:
        draft.open()
        value = write(str(draft.new))
        draft.sync()
        draft.seal()
    except BaseException:
        delete([draft.folder])
        raise
    draft.publish()
    delete([draft.folder])
    return value


def is_marked(path: Path) -> bool:
    """Whether a save wrote this file, where the file system can keep a mark."""
    return _saved_as(path) is not None


def _saved_as(path: Path) -> str | None:
    """As in `_SAVED`. A time tells only which it was: "/" stands for a path, and "" for a link."""
    with suppress(OSError):
        return os.fsdecode(os.getxattr(path, _SAVED))
    with suppress(OSError):
        if path.is_file():
            return {_SAVED_NS: "/", _LINKED_NS: ""}.get(path.stat().st_mtime_ns % _MILLISECOND_NS)
    return None


def _mark(path: Path, name: str) -> None:
    if not path.is_file():
        return
    with suppress(OSError):
        os.setxattr(path, _SAVED, os.fsencode(name))
    if _saved_as(path) == name:  # Some file systems accept an attribute, and drop it.
        return
    with suppress(OSError):
        found, end = path.stat(), _SAVED_NS if os.path.isabs(name) else _LINKED_NS
        time = found.st_mtime_ns + (end - found.st_mtime_ns) % _MILLISECOND_NS
        os.utime(path, ns=(found.st_atime_ns, time))


def delete(folders: Iterable[Path]) -> None:
    """What stays is found again by the next save of that name."""
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)


def beside_save(names: Iterable[str], path: str, merged: Iterable[str]) -> list[str]:
    """Those whose removal would leave that save whole, by whatever links they are named."""
    written = {Path(each).absolute() for each in merged} or {Path(path).absolute()}
    saved = {Path(path).absolute(), *written}
    real = {each: Path(os.path.realpath(each)) for each in saved}
    ways = {step for each in (*saved, *real.values()) for step in (each, *each.parents)}
    holders, new = {*map(_entry, ways)}, {real[each] for each in written}
    entries = ((name, _entry(Path(name).absolute())) for name in names)
    return [name for name, at in entries if at not in holders and new.isdisjoint(at.parents)]


def _entry(path: Path) -> Path:
    return path.resolve() if path.name == ".." else path.parent.resolve() / path.name


def _hidden(name: str, token: str, suffix: str) -> str:
    """Without the name itself, since programs find checkpoints by parts of theirs."""
    return f".ringsum-{hashlib.sha256(os.fsencode(name)).hexdigest()[:16]}-{token}.{suffix}"


def _token_in(entry: str, name: str, suffix: str) -> str | None:
    match = re.fullmatch(r"\.ringsum-\w+-(\w+)\.\w+", entry)
    return match[1] if match and entry == _hidden(name, match[1], suffix) else None


def _kept_for(path: Path) -> Path | None:
    """The folder that `path` stands for, if an earlier save made it a link."""
    is_ours = path.is_symlink() and _token_in(os.readlink(path), path.name, "kept")
    return path.with_name(os.readlink(path)) if is_ours else None


def _entries(folder: Path) -> list[str]:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        return os.listdir(folder)
    return []


def _is_open(path: Path) -> bool:
    """By this process, which is then writing in the background or has yet to flush."""
    real, opened = _entry(path), Path("/proc/self/fd")
    for descriptor in opened.iterdir() if opened.exists() else ():
        with suppress(OSError):
            is_ours = Path(os.readlink(descriptor)).is_relative_to(real)
            if is_ours and descriptor.lstat().st_mode & 0o200:
                return True
    return False


def _exchange(one: Path, other: Path) -> bool:
    rename: Callable[..., int] | None = getattr(ctypes.CDLL(None), "renameat2", None)
    paths = _AT_FDCWD, os.fsencode(one), _AT_FDCWD, os.fsencode(other)
    return rename is not None and rename(*paths, _RENAME_EXCHANGE) == 0


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if not (error.errno in (errno.EINVAL, errno.ENOTSUP) and path.is_dir()):
            raise  # Some file systems cannot sync a folder, and have no need to.
    finally:
        os.close(descriptor)


def _raise(error: OSError) -> None:
    raise error
