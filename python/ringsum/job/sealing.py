"""Lets a fork read data that was not meant to be forked, and leave no trace in its parent."""

import os
import stat
from collections.abc import Set
from contextlib import suppress

_OPEN = "/proc/self/fd"


def seal(kept: Set[int]) -> None:
    """Inherited files become read-only, with offsets of their own. Connections and pipes fail."""
    for descriptor in {*map(int, os.listdir(_OPEN))} - {1, 2, *kept}:
        try:
            is_file = stat.S_IFMT(os.fstat(descriptor).st_mode) in (stat.S_IFREG, stat.S_IFDIR)
        except OSError:
            continue  # That of the listing itself.
        own = None
        if is_file:
            with suppress(OSError):
                own = os.open(f"{_OPEN}/{descriptor}", os.O_RDONLY)
                os.lseek(own, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        own = os.open(os.devnull, os.O_PATH) if own is None else own
        os.dup2(own, descriptor, inheritable=False)
        os.close(own)
