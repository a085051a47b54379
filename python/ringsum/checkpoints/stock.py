"""What a folder really holds. After a copy or a restore, that may not be what its log says."""

from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property

from ringsum.checkpoints.errors import Damaged
from ringsum.checkpoints.log import NAME, Checkpoint, Entry, Log, place_of
from ringsum.core.storage import Storage, Unlistable


class Stock:
    """It lists the folder once. A listing may lag, so it never chooses what to load or remove."""

    def __init__(self, storage: Storage, log: Log) -> None:
        self._storage, self._log = storage, log

    @cached_property
    def saves(self) -> list[str]:
        """The names of their folders, newest first."""
        return sorted(filter(NAME.fullmatch, self._children("")), key=place_of, reverse=True)

    @property
    def highest_number(self) -> int:
        """Of an entry that the log must have had."""
        return place_of(self.saves[0])[0] if self.saves else 0

    def others(self, last: Entry) -> Iterator[tuple[str, Checkpoint | None]]:
        """The saves that `last` does not keep, and what each was if the log once confirmed it."""
        kept = {each.name for each in last.kept}
        for name in self.saves:
            if name not in kept:
                yield name, self._log.confirmed_as(name, last.number)

    def thinned_but_whole(self, last: Entry) -> list[Checkpoint]:
        return [each for _, each in self.others(last) if each and self.has_all_files(each)]

    def has_all_files(self, checkpoint: Checkpoint, last: Entry | None = None) -> bool:
        try:
            files = self._log.entry_of(checkpoint, last).files
            return {file.name for file in files} <= {*self._storage.children(checkpoint.name)}
        except Unlistable:
            return all(self._storage.stat(file.path(checkpoint.name)) for file in files)
        except Damaged:
            return False

    def _children(self, folder: str) -> list[str]:
        with suppress(Unlistable):
            return self._storage.children(folder)
        return []
