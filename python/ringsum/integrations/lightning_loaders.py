"""Follows one of Lightning's training loaders, and leaves to the script what that has loaded."""

from collections import deque
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from ringsum.integrations.generators import State, only_globals
from ringsum.integrations.marks import Mark
from ringsum.integrations.passes import Pass, Passes
from ringsum.integrations.telling import Teller


class Followed:
    """One of the training loaders. Lightning goes through a shorter one many times in an epoch."""

    def __init__(self, loader: Any, teller: Teller, is_put_off: bool) -> None:
        self.loader, self.teller, self.passes = loader, teller, Passes(loader)
        self.made = self.passes.generators.numbers()
        self._begun: State = {}
        self.next_mark, self.is_optional = Mark(), False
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
        is_optional, self.is_optional = self.is_optional, False
        return self.passes.open(lambda: iter(self.loader), mark, is_optional=is_optional)

    def mark(self, batches: int) -> Mark:
        for first, record in reversed(self.trained):
            if first <= batches:
                return record.mark(min(batches - first, record.given))
        return self.resumed.get(batches, Mark(batches))

    def note_first_pass(self) -> None:
        """Lightning has begun it, which may have moved a sampler's counts."""
        self._begun = self._begun or self.passes.generators.numbers()

    def without_the_scripts(self, mark: Mark) -> Mark:
        """The mark, less any state that the script has put back by itself."""
        generators = self.passes.generators
        later = {k: each for k, each in generators.numbers().items() if each != self._begun.get(k)}
        numbers = self.made | later
        loaded = {name for name, each in mark.fresh.items() if numbers.get(name, each) != each}
        moved = {name for name, _ in mark.opening.items() ^ mark.now.items()}
        present = generators.state() | numbers
        keeps_its_place = any(isinstance(numbers[name], bool) for name in loaded) or any(
            name in loaded or present.get(name) == mark.now.get(name)
            for name in moved - only_globals(mark.now).keys()
        )

        def rest(state: State) -> State:
            return only_globals(state) if keeps_its_place else state

        if mark.between is not None:
            between = {name: each for name, each in mark.between.items() if name not in loaded}
            return replace(mark, between=rest(between))
        return replace(mark, opening=rest(mark.opening), first=rest(mark.first), now=rest(mark.now))
