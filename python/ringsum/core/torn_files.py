"""Notices a file that a full disk has cut short, though its writer has dropped the error."""

import bz2
import errno
import gzip
import io
import lzma
import math
import zipfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from numpy.lib import format as npy

from ringsum.core.files import walk

_SECTOR_BYTES = 512
STREAMS: dict[bytes, Callable[[Any], Any]] = {
    b"\x1f\x8b\x08": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7z": lzma.open,
}
"""What opens a compressed file, by its first three bytes."""
_NEVER_EMPTY = ".npy", ".npz", ".zip", ".gz", ".bz2", ".xz"


def check_ends(path: Path) -> None:
    """For the formats that show it, whatever has written them."""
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
    if opened := STREAMS.get(magic[:3]):
        try:
            with suppress(OSError, lzma.LZMAError), opened(path) as stream:
                stream.seek(0, io.SEEK_END)
        except EOFError:
            return True
    return magic.startswith(b"PK\x03\x04") and not zipfile.is_zipfile(path)
