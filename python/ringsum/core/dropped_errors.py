"""Hears of a full disk's error that a save's function never gets to raise.

Python flushes a file that is collected unclosed, and says nothing if that fails. NumPy writes
through a copy of the descriptor, and ignores the error of closing that.
"""

import builtins
import errno
import functools
import io
import os
import pkgutil
import struct
import sys
import threading
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from ringsum.core.files import check_room, walk

_FAILURE = struct.Struct("QQi")
"""The inode and size that a failed write has left, and its error's number."""


class _Failures:
    """They go through a pipe, so that those of a forked child are heard too."""

    def __init__(self) -> None:
        for end in (ends := os.pipe()):
            os.set_blocking(end, False)
        self._reader, self._writer = io.FileIO(ends[0]), io.FileIO(ends[1], "w")

    def note(self, status: os.stat_result, error: OSError) -> None:
        with suppress(OSError, ValueError):  # The save is over.
            self._writer.write(_FAILURE.pack(*_mark(status), error.errno or errno.EIO))

    def close(self) -> dict[tuple[int, int], int]:
        with self._reader, self._writer:
            noted = _FAILURE.iter_unpack(self._reader.read() or b"")
        return {(inode, size): number for inode, size, number in noted}


_failures: dict[Path, _Failures] = {}
"""For the folder of each draft that is being written."""
_watching, _lock = ExitStack(), threading.Lock()


@contextmanager
def raising_dropped_errors(draft: str) -> Iterator[None]:
    """Watches the files that Python opens in that draft."""
    folder = Path(draft).parents[1]
    with _lock:
        if not _failures:
            _watching.enter_context(_watching_open())
            _watch_collected_files()
        failures = _failures[folder] = _Failures()
    try:
        yield
    finally:
        with _lock:
            _failures.pop(folder, None)
            if not _failures:
                _watching.close()
        noted = failures.close()
    # The function may have caught the error, and then removed that file or written it again.
    for path in walk(folder) if noted else ():
        if number := noted.get(_mark(path.lstat())):
            raise OSError(number, os.strerror(number), str(path))


@contextmanager
def _watching_open() -> Iterator[None]:
    modules = vars(builtins), vars(io)
    usual = [each["open"] for each in modules]
    watching = {each: _Open(each) for each in usual}
    sys.modules["_io"].open.__module__ = "_io"  # As from Python 3.12, so that pickle finds it.
    try:
        for module, function in zip(modules, usual, strict=True):
            module["open"] = watching[function]
        yield
    finally:
        for module, function in zip(modules, usual, strict=True):
            if module["open"] is watching[function]:
                module["open"] = function


class _Open:
    """Like the built-in, and unlike a function, it does not become a method in a class."""

    def __init__(self, usual: Callable[..., Any]) -> None:
        functools.update_wrapper(self, usual)
        self._usual = usual

    def __call__(self, /, *args: Any, **kwargs: Any) -> Any:
        file = self._usual(*args, **kwargs)
        _watch(getattr(getattr(file, "buffer", file), "raw", None))
        return file

    def __reduce__(self) -> tuple[Callable[[str], object], tuple[str]]:
        return pkgutil.resolve_name, ("io:open",)


def _watch_collected_files() -> None:
    """For those of `from io import open`. Python warns of such a file before it flushes it, and as
    an error that warning hands the file to `sys.unraisablehook`."""
    warnings.filterwarnings("error", r"unclosed file .*/\.ringsum-[\w-]+\.draft/", ResourceWarning)
    if not isinstance(sys.unraisablehook, _Hook):
        sys.unraisablehook = _Hook(sys.unraisablehook)


class _Hook:
    def __init__(self, usual: Callable[[Any], object]) -> None:
        self._usual = usual

    def __call__(self, event: Any) -> None:
        if not (event.exc_type is ResourceWarning and _watch(event.object)):
            self._usual(event)


def _watch(file: object) -> bool:
    """Returns whether it is a file of some draft."""
    if isinstance(file, io.FileIO):
        real = os.path.realpath(f"/proc/self/fd/{file.fileno()}")
        for folder, failures in [*_failures.items()]:
            if folder.name in real:
                if file.writable():
                    _note_failures(file, folder, failures)
                return True
    return False


def _note_failures(file: io.FileIO, folder: Path, failures: _Failures) -> None:
    def write(data: memoryview) -> int:
        try:
            return io.FileIO.write(file, data)
        except OSError as error:
            failures.note(os.fstat(file.fileno()), error)
            raise

    def seek(offset: int, whence: int = os.SEEK_SET, /) -> int:
        """NumPy goes to where its write should have ended."""
        if (position := io.FileIO.seek(file, offset, whence)) > os.fstat(file.fileno()).st_size:
            check_room(folder)
        return position

    vars(file).update(write=write, seek=seek)


def _mark(status: os.stat_result) -> tuple[int, int]:
    return status.st_ino, status.st_size


def _unlock_in_child() -> None:
    global _lock
    _lock = threading.Lock()


os.register_at_fork(after_in_child=_unlock_in_child)
