"""Steps on a file system that a save is built from, which hold on NFS and on a full disk."""

import ctypes
import errno
import os
import re
import secrets
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

_AT_FDCWD, _RENAME_EXCHANGE = -100, 2
_ROOM_BYTES = 128 << 10
"""A save must leave this much free. It is more than a file's buffer holds."""
_TICK_SECONDS = 0.01
"""Of the clock by which Linux dates files."""
_URL = re.compile(r"(^|/|::)\s*[a-z][a-z0-9+.-]+:/|://", re.I)
"""`Path` turns "s3://bucket" into "s3:/bucket", and `resolve` puts a folder in front of that.
fsspec chains schemes with "::"."""

Stamp = frozenset[tuple[str, int, int]]


def is_url(path: str | os.PathLike[str]) -> bool:
    return _URL.search(os.fspath(path)) is not None


def is_folder(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()


def walk(path: Path) -> Iterator[Path]:
    """All that is at `path` and below it, inner ones first. It follows no link."""
    for entry in sorted(path.iterdir()) if is_folder(path) else ():
        yield from walk(entry)
    yield path


def stamp(path: Path) -> Stamp:
    """The name, size and time of each file there. A rename or a hard link keeps it."""
    found = ((each, each.lstat()) for each in walk(path) if not is_folder(each))
    return frozenset(
        (str(each.relative_to(path)), status.st_size, status.st_mtime_ns)
        for each, status in found
        if not is_deleted(each.name)
    )


def is_deleted(name: str) -> bool:
    """Whether it is what NFS calls a file that was deleted while open, which cannot be moved."""
    return name.startswith(".nfs") and not name[4:].strip("0123456789abcdefABCDEF")


def rename(source: Path, target: Path) -> None:
    """NFS may make a rename, lose its reply, try again and report that second try's failure."""
    moved = source.lstat()
    try:
        os.replace(source, target)
    except OSError:
        if not (os.path.lexists(target) and os.path.samestat(moved, target.lstat())):
            raise


def exchange(one: Path, other: Path) -> bool:
    """Swaps two names in one step, where the file system can."""
    call: Callable[..., int] | None = getattr(ctypes.CDLL(None), "renameat2", None)
    paths = _AT_FDCWD, os.fsencode(one), _AT_FDCWD, os.fsencode(other)
    return call is not None and call(*paths, _RENAME_EXCHANGE) == 0


def duplicate(source: Path, target: Path) -> None:
    """By hard links, where the file system has them. The duplicate is synced."""
    if is_folder(source):
        target.mkdir()
        for entry in source.iterdir():
            duplicate(entry, target / entry.name)
    else:
        with suppress(OSError):
            return os.link(source, target, follow_symlinks=False)
        shutil.copy2(source, target, follow_symlinks=False)
    if not target.is_symlink():
        sync(target)


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if not (error.errno in (errno.EINVAL, errno.ENOTSUP) and path.is_dir()):
            raise  # Some file systems cannot sync a folder, and have no need to.
    finally:
        os.close(descriptor)


def put_in_place(draft: Path, path: Path) -> None:
    """Renames a file, so that a loss of power leaves `path` as it was, or whole."""
    sync(draft)
    rename(draft, path)
    sync(path.parent)


def sync_tree(path: Path) -> None:
    for each in walk(path):
        if not each.is_symlink():
            sync(each)


def check_room(folder: Path) -> None:
    """After a write. NumPy, and a file that is left to be collected, drop the error of their close.

    If the disk or a quota is full now, such a file may lack its end, and no sync will say so.
    """
    probe = folder / secrets.token_hex(8)
    try:
        probe.write_bytes(secrets.token_bytes(_ROOM_BYTES))
    finally:
        probe.unlink(missing_ok=True)


def change_last(path: Path) -> None:
    """Gives it a later `ctime` than all that has changed so far, as far as the disk allows.

    A script may resume from the entry with the latest one.
    """
    time.sleep(_TICK_SECONDS)
    with suppress(OSError):
        os.chmod(path, path.stat().st_mode)


def lacks_room(folder: Path, size: int) -> bool:
    """Whether the disk, or a quota, would refuse a save of so many bytes."""
    try:
        with tempfile.TemporaryFile(dir=folder) as probe:
            os.posix_fallocate(probe.fileno(), 0, size + _ROOM_BYTES)
    except OSError as error:
        return error.errno in (errno.ENOSPC, errno.EDQUOT)
    return False


def is_being_written(path: Path) -> bool:
    """Whether this process has it, or anything below it, open for writing."""
    real, opened = path.parent.resolve() / path.name, Path("/proc/self/fd")
    for descriptor in opened.iterdir() if opened.exists() else ():
        with suppress(OSError):
            is_below = Path(os.readlink(descriptor)).is_relative_to(real)
            if is_below and descriptor.lstat().st_mode & 0o200:
                return True
    return False
