"""One attempt to change one name on the disk. `saving` decides whether it may.

An attempt has a hidden folder of its own, and every change to the name is a rename into or out of
that folder. So whoever takes the folder away fences the attempt: its writer may wake at any time,
and can then change nothing.
"""

import errno
import hashlib
import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from ringsum.core import files, switches, torn_files
from ringsum.core.files import is_folder, rename, sync
from ringsum.core.switches import Switch


class Draft:
    """With `merge`, it replaces some of what the folder `path` holds, and else all of `path`."""

    def __init__(self, path: Path, *, merge: bool = False) -> None:
        self.path, self._merge = path.absolute(), merge
        is_inside = merge and self.path.is_dir()  # That folder may be a mount.
        # Without the name itself, since programs find checkpoints by parts of theirs.
        self._key = hashlib.sha256(os.fsencode(self.path.name)).hexdigest()[:16]
        self.folder = self._new_folder(self.path if is_inside else self.path.parent)
        name = "folder" if self.path.name in ("", "..") else self.path.name
        self.new, self.whole = self.folder / "new" / name, self.folder / "whole" / name
        """Where it is written, and where it lies once it is complete and synced."""

    def open(self) -> None:
        for missing in [each for each in reversed(self.path.parents) if not each.exists()]:
            missing.mkdir(exist_ok=True)
            sync(missing.parent)
        for folder in (self.folder, self.new.parent, *[self.new] * self._merge):
            folder.mkdir()

    def rivals(self) -> list[Path]:
        """The folders of other attempts at this name."""
        places = [self.path.parent, self.path] if self.path.is_dir() else [self.path.parent]
        found = (each for place in places for each in place.glob(f".ringsum-*{self._key}-*.draft"))
        return [each for each in found if each != self.folder]

    def fence(self, rival: Path) -> Path:
        """Takes that attempt's folder away from its writer, and returns where it is now."""
        taken = self._new_folder(rival.parent)
        with suppress(FileNotFoundError):  # Its writer has just finished.
            rename(rival, taken)
        return taken

    def is_blocked_by(self, rival: Path, *, has_fallback: bool) -> bool:
        """Whether a save of that draft's size lacks room, and an earlier one is in place.

        That is under our name, or under another if the run `has_fallback`.
        """
        sizes = {name: size for name, size, _ in files.stamp(rival / "whole" / self.whole.name)}
        earlier = (self.path / name for name, size in sizes.items() if size)
        holds_a_save = all(each.is_file() and each.stat().st_size for each in earlier)
        size = sum(sizes.values())
        return (holds_a_save or has_fallback) and files.lacks_room(self.folder, size)

    def seal(self) -> None:
        """Checks that the draft is complete, and syncs it."""
        if not os.path.lexists(self.new) or (is_folder(self.new) and not os.listdir(self.new)):
            raise FileNotFoundError(
                f"nothing was written at {self.new}. The function must write at exactly the path "
                "that it is given"
            )
        beside = sorted({*os.listdir(self.new.parent)} - {self.new.name})
        if lost := [name for name in beside if not files.is_deleted(name)]:
            raise FileExistsError(
                f"{lost[0]} was written beside {self.new}, where it would be lost. To save "
                "several files, make a folder at the path that the function is given"
            )
        written = files.stamp(self.new)
        was_open = files.is_being_written(self.new)
        files.check_room(self.folder)
        files.sync_tree(self.new.parent)
        if was_open or files.is_being_written(self.new) or written != files.stamp(self.new):
            raise OSError(
                f"{self.new} is still open or changing. Close it, or return a Future to wait for"
            )
        torn_files.check_ends(self.new)
        rename(self.new.parent, self.whole.parent)
        sync(self.folder)

    def moves(self) -> dict[Path, Path]:
        """The names that `publish` will change, and what each will get."""
        if self._merge:
            return {self.path / each.name: each for each in sorted(self.whole.iterdir())}
        return {self.path: self.whole}

    def check_nothing_is_lost(self) -> None:
        """A folder may hold more than an earlier save, such as all the run's checkpoints."""
        for target, source in self.moves().items():
            if os.path.lexists(target) and is_folder(source) != is_folder(target):
                raise FileExistsError(f"{target} {switches.CLASH}")
            if is_folder(target) and (more := sorted(_lacking(source, target))):
                raise FileExistsError(
                    f"{target} holds {', '.join(more[:3])}, which the new folder lacks. Remove "
                    "that, save under another name, or give merge=True to keep it"
                )

    def publish(self) -> None:
        """Puts it all in place in one step, as any reader and any restart sees it."""
        source, target = self.whole, self.path
        if self._merge and not self.path.is_dir():
            try:
                rename(source, target)
                return sync(target.parent)
            except OSError as error:  # Another has just made the folder, and put a file in it.
                if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                    raise
        if self._merge:
            (switch := Switch(self.path, self.folder)).settle_earlier()
            if len(names := os.listdir(self.whole)) > 1:
                return switch.replace(self.whole, names)
            source, target = source / names[0], target / names[0]
        if not is_folder(target):
            rename(source, target)
        elif not files.exchange(source, target):  # As on NFS.
            (switch := Switch(target, self.folder)).settle_earlier()
            switch.replace(source, [*os.listdir(source), *os.listdir(target)])
        sync(target.parent)

    def duplicate(self, source: Path, target: Path, but: files.Stamp) -> None:
        copy = self.place_in(scratch := self.folder / secrets.token_hex(8), source)
        if copy != scratch:
            scratch.mkdir()
        files.duplicate(source, copy)
        for name, _, _ in files.stamp(copy) & but:
            (copy / name).unlink()
        sync(self.folder if copy == scratch else scratch)
        rename(scratch, target)
        sync(target.parent)

    def place_in(self, duplicate: Path, source: Path) -> Path:
        """A subfolder lies one level down, since Trainer loads every subfolder of a checkpoint."""
        return duplicate / source.name if self._merge and is_folder(source) else duplicate

    def take(self, path: Path) -> None:
        """It is deleted with this attempt's folder, so its name never stands for half of it."""
        rename(path, self.folder / secrets.token_hex(8))
        sync(path.parent)

    def _new_folder(self, place: Path) -> Path:
        # Accelerate takes the entry whose first number is highest for the newest checkpoint.
        return place / f".ringsum-0x{self._key}-{secrets.token_hex(8)}.draft"


def is_whole(folder: Path) -> bool:
    """Whether that attempt's folder holds a complete save, which may be the newest there is."""
    return any(folder.glob("whole/*"))


def delete(folder: Path) -> None:
    """What stays is found again by the next save of that name."""
    shutil.rmtree(folder, ignore_errors=True)


def _lacking(new: Path, old: Path) -> Iterator[str]:
    """The script's paths inside `old`, at any depth, that `new` does not have."""
    for name, place in switches.entries(old):
        if name.startswith(".ringsum-"):
            continue
        if not os.path.lexists(new / name):
            yield name
        elif is_folder(place):
            yield from (os.path.join(name, each) for each in _lacking(new / name, place))
