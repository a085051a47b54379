"""Memory for a save's copies. The next save uses it again, since fresh pages are slow to fill."""

import mmap
import weakref
from collections import deque
from contextlib import suppress

import numpy as np

from ringsum.core.buffers import Bytes

_HUGE_PAGE_BYTES = 2 << 20
_MADV_WIPEONFORK = 18
"""Without it, a forked data loader would keep a copy of the pages."""


class Pool:
    def __init__(self) -> None:
        self._free: dict[int, deque[mmap.mmap]] = {}

    def take(self, size: int) -> Bytes:
        """It starts at a page, and returns to the pool only when no view of it is left.

        So a write that has hung since an earlier save still has that save's bytes.
        """
        length = size + -size % _HUGE_PAGE_BYTES
        free = self._free.setdefault(length, deque())
        try:
            pages = free.pop()
        except IndexError:
            pages = mmap.mmap(-1, length, flags=mmap.MAP_PRIVATE)
            for advice in mmap.MADV_HUGEPAGE, _MADV_WIPEONFORK:
                with suppress(OSError):
                    pages.madvise(advice)
        taken = np.frombuffer(pages, np.uint8, size)
        weakref.finalize(taken, free.append, pages).atexit = False
        return taken

    def trim(self) -> None:
        """Frees what is not in use."""
        for free in [*self._free.values()]:
            free.clear()
