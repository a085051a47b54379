"""Notices a file that a full disk has cut short, though its writer has dropped the error."""

import bz2
import errno
import gzip
import io
import lzma
import math
import sys
import warnings
import zipfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from numpy.lib import format as npy

from ringsum.core.files import walk

_SECTOR_BYTES = 512
_STREAMS: dict[bytes, Callable[[Path], Any]] = {
    b"\x1f\x8b\x08": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7z": lzma.open,
}
_NEVER_EMPTY = ".npy", ".npz", ".zip", ".gz", ".bz2", ".xz"
_dropped: dict[str, list[OSError]] = {}
"""For each draft that is being written."""


@contextmanager
def raising_dropped_errors(draft: str) -> Iterator[None]:
    """Python flushes a file that is collected unclosed, and says nothing if that fails.

    It first warns of the file. As an error, that warning hands the file to `sys.unraisablehook`.
    """
    warnings.filterwarnings("error", r"unclosed file .*/\.ringsum-[\w-]+\.draft/", ResourceWarning)
    if not isinstance(sys.unraisablehook, _Hook):
        sys.unraisablehook = _Hook(sys.unraisablehook)
    errors = _dropped[draft] = list[OSError]()
    try:
        yield
    finally:
        _dropped.pop(draft, None)
    if errors:
        raise errors[0]


class _Hook:
    def __init__(self, usual: Callable[[Any], object]) -> None:
        self._usual = usual

    def __call__(self, event: Any) -> None:
        file = event.object
        if isinstance(file, io.FileIO) and event.exc_type is ResourceWarning:
            for draft, errors in [*_dropped.items()]:
                if Path(draft).parents[1].name in str(file.name):
                    return _note_failed_writes(file, errors)
        self._usual(event)
        return None


def _note_failed_writes(file: io.FileIO, errors: list[OSError]) -> None:
    def write(data: memoryview) -> int:
        try:
            return io.FileIO.write(file, data)
        except OSError as error:
            errors.append(OSError(error.errno, error.strerror, str(file.name)))
            raise

    vars(file)["write"] = write


def check_ends(path: Path) -> None:
    """`np.save` and an archive that is left unclosed drop that error too. Their formats show it."""
    for each in walk(path):
        if each.is_file() and _lacks_its_end(each, is_alone=each == path):
            raise OSError(errno.ENOSPC, f"{each} lacks its end, as if the disk was full")


def _lacks_its_end(path: Path, *, is_alone: bool) -> bool:
    """An archive among other files is not judged, since it may be a copy of an open log."""
    if not (size := path.stat().st_size):
        return is_alone and path.suffix in _NEVER_EMPTY
    with path.open("rb") as file:
        if (magic := file.read(npy.MAGIC_LEN)) == npy.magic(1, 0):
            shape, _, dtype = npy.read_array_header_1_0(file, max_header_size=1 << 16)
            return not dtype.hasobject and size < file.tell() + math.prod(shape) * dtype.itemsize
    if not is_alone or size % _SECTOR_BYTES:  # A disk gives out between two sectors.
        return False
    if opened := _STREAMS.get(magic[:3]):
        try:
            with suppress(OSError, lzma.LZMAError), opened(path) as stream:
                stream.seek(0, io.SEEK_END)
        except EOFError:
            return True
    return magic.startswith(b"PK\x03\x04") and not zipfile.is_zipfile(path)
