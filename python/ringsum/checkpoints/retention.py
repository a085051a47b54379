"""The only code that removes any part of a save.

A file goes only if a record says that ringsum wrote it and needs it no more: the log, for a
checkpoint that it has thinned, an offer that nothing can adopt any more, or this run's memory, for
a save of its own that failed. The log is believed only once this run has loaded or confirmed a
whole checkpoint. No listing chooses anything.
"""

import logging
import threading
from collections.abc import Iterable
from contextlib import suppress

from ringsum.checkpoints.errors import Damaged
from ringsum.checkpoints.folder import Folder
from ringsum.checkpoints.layout import File
from ringsum.checkpoints.log import Entry, place_of, round_of
from ringsum.checkpoints.offers import Offers

logger = logging.getLogger("ringsum")


class Retention:
    def __init__(self, folder: Folder) -> None:
        self._storage, self._log, self._location = folder.storage, folder.log, folder.location
        self._due: dict[str, tuple[int, frozenset[File]]] = {}
        """By folder: the serial that this run must first confirm, and the files."""
        self._swept = 0
        self._lock = threading.Lock()

    def sweep(self, number: int, run: str) -> None:
        """Removes what is due as of that entry, which is this run's. A failure is tried again."""
        with self._lock:
            ours, last = self._log.read(number), self._log.last(known=number)
            if last.run != run:  # A rollback may have taken up a thinned checkpoint again.
                return
            self._note_thinned(number)
            kept = {each.name for each in last.kept}
            for name, (serial, files) in [*self._due.items()]:
                if serial <= ours.serial and (name in kept or self._remove(name, files)):
                    del self._due[name]
                    if not serial and name not in kept:
                        self._name_the_rest(name)
            self._remove_offers(ours, last)

    def _remove_offers(self, ours: Entry, last: Entry) -> None:
        """Those that the log has passed. One that it has adopted keeps its files."""
        offers, kept = Offers(self._storage), {each.name: each for each in last.kept}
        reached = place_of(ours.kept[-1].name) if ours.serial else (ours.number, 0)
        for offer in offers.listed():
            if place_of(name := offer.checkpoint.name) <= reached:
                confirmed = self._log.entry_of(kept[name]).files if name in kept else ()
                unused = {*offer.files} - {*confirmed}
                if not unused or self._remove(name, unused):
                    offers.remove(offer)

    def drop_offers(self, run: str, before: int) -> None:
        """Those of this run from before that round, but for the one that a launch would adopt."""
        offers = Offers(self._storage)
        try:
            earlier = [it for it in offers.listed() if round_of(it.checkpoint.name) < before]
            if not earlier or (last := self._log.last()).run != run:
                return
            latest = offers.latest(last)
            for offer in earlier:
                name = offer.checkpoint.name
                if not offer.follows(last) or (latest and name == latest.checkpoint.name):
                    continue
                # A launch removes the fate of what it has adopted, so the log is read again.
                is_ours = offers.condemn(offer) and offer.follows(self._log.last(last.number))
                if is_ours and self._remove(name, offer.files):
                    offers.remove(offer)
        except (OSError, Damaged) as error:
            logger.warning("earlier survivors' saves stay in %s: %s", self._location, error)

    def abandon(self, name: str, serial: int, files: Iterable[File]) -> None:
        """A failed save may yet reach the log, until a later one has. So it goes only then."""
        self._due[name] = serial + 1, frozenset(files)

    def discard(self, name: str, files: Iterable[File], run: str) -> None:
        """At once, for a save that nobody has tried to confirm. Ours may have been moved away."""
        if self._log.read(place_of(name)[0]).run == run:
            self._remove(name, files)

    def _remove(self, name: str, files: Iterable[File]) -> bool:
        try:
            self._storage.remove_folder(name, [file.name for file in sorted(files)])
        except OSError as error:
            logger.warning("%s/%s could not be removed: %s", self._location, name, error)
            return False
        return True

    def _note_thinned(self, number: int) -> None:
        """A first sweep repeats the last checkpoint's, in case whoever made that one died in it."""
        entry = self._log.read(number)
        while entry.number > self._swept and entry.kind != "rollback":
            try:
                before = self._log.read(entry.number - 1)
            except (FileNotFoundError, Damaged):
                break
            if before.digest != entry.parent:
                break
            kept = {each.name for each in entry.kept}
            for each in before.kept:
                with suppress(Damaged):
                    if each.name not in kept:
                        self._due[each.name] = 0, frozenset(self._log.entry_of(each).files)
            has_thinned = entry.serial and not entry.is_by_survivors
            if not self._swept and has_thinned and entry.number < number:
                break
            entry = before
        self._swept = max(self._swept, number)

    def _name_the_rest(self, name: str) -> None:
        with suppress(OSError):
            if rest := sorted(self._storage.children(name)):
                logger.warning(
                    "%s/%s is no longer a checkpoint. It stays, since ringsum removes only what "
                    "it wrote, and nothing through a link. It holds %s",
                    *(self._location, name, ", ".join(rest[:4])),
                )
