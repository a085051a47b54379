"""Follows the passes that Lightning makes over one of its training loaders."""

from collections import deque
from collections.abc import Iterator
from typing import Any

from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass, Passes
from ringsum.integrations.telling import Teller


class Followed:
    """One of the training loaders. Lightning goes through a shorter one many times in an epoch."""

    def __init__(self, passes: Passes, teller: Teller, is_put_off: bool) -> None:
        self.loader, self.passes, self.teller = passes.loader, passes, teller
        self.next_mark = Mark()
        self._is_put_off = is_put_off
        """Lightning begins a pass before anyone tells the epoch. A resume begins another later."""
        self.trained: deque[tuple[int, Pass]] = deque()
        """This epoch's latest passes, each after the index of its first batch."""
        self.resumed: dict[int, Mark] = {}
        """The mark from which this epoch was resumed, by the epoch's batches until then."""

    def read(self) -> Iterator[Any]:
        if self._is_put_off:
            self._is_put_off = False
            return iter(())
        mark, self.next_mark = self.next_mark, Mark()
        return self.passes.open(lambda: iter(self.loader), mark)

    def mark(self, batches: int) -> Mark:
        for first, record in reversed(self.trained):
            if first <= batches:
                return record.mark(min(batches - first, record.given))
        return self.resumed.get(batches, Mark(batches))
