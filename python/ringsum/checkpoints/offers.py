"""The records of survivors' saves, which the next launch may enter in the log."""

import json
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import asdict, dataclass, replace

from ringsum.checkpoints import background
from ringsum.checkpoints.layout import File, digest_of
from ringsum.checkpoints.log import Checkpoint, Entry, Log, place_of
from ringsum.core.storage import Storage, Unlistable

_FOLDER = "_ringsum/survivors"
_LOOKERS = 32


@dataclass(frozen=True)
class Offer:
    run: str
    checkpoint: Checkpoint
    files: Sequence[File]
    identity: dict[str, str]

    @property
    def name(self) -> str:
        """Workers with different states make different offers."""
        return f"{self.checkpoint.name}-{digest_of(file.digest.encode() for file in self.files)}"


class Offers:
    def __init__(self, storage: Storage) -> None:
        self._storage = storage

    def make(self, offer: Offer) -> bool:
        """Returns False if another worker has made the same."""
        return self._storage.create(_path(offer, "json"), json.dumps(asdict(offer)).encode())

    def mark_whole(self, offer: Offer) -> None:
        self._storage.create(_path(offer, "whole"), b"whole")

    def is_whole(self, offer: Offer) -> bool:
        return self._storage.stat(_path(offer, "whole")) is not None

    def remove(self, offer: Offer) -> None:
        for kind in "whole", "json":
            self._storage.remove(_path(offer, kind))

    def listed(self) -> list[Offer]:
        """Latest first. One that is damaged, or that a listing lacks, only costs its steps."""
        offers = []
        with suppress(Unlistable):
            for name in filter(lambda it: it.endswith(".json"), self._storage.children(_FOLDER)):
                with suppress(FileNotFoundError, ValueError, KeyError, TypeError):
                    read = json.loads(bytes(self._storage.read(f"{_FOLDER}/{name}")))
                    read["checkpoint"] = Checkpoint(**read["checkpoint"])
                    offer = Offer(**read | {"files": [File(*each) for each in read["files"]]})
                    offers += [offer] if name == f"{offer.name}.json" else []
        return sorted(offers, key=lambda it: (it.checkpoint.step, it.name), reverse=True)

    def adopt(self, log: Log, last: Entry) -> Entry:
        """Confirms the latest that nothing has followed, for a run that has ended.

        Returns that run's last entry.
        """
        for offer in self.listed():
            _, serial = place_of(offer.checkpoint.name)
            if offer.run == last.run and serial > last.serial and self._can_be_loaded(offer):
                ordinal = newest.ordinal if (newest := last.newest()) else 0
                kept = *last.kept, replace(offer.checkpoint, entry=last.number + 1, ordinal=ordinal)
                entry = last.child("checkpoint", last.run, serial=serial, kept=kept, skip_batches=0)
                entry = log.append(replace(entry, files=offer.files, identity=offer.identity))
                return entry if entry.run == last.run else last
        return last

    def _can_be_loaded(self, offer: Offer) -> bool:
        def look_for(file: File) -> None:
            stat = self._storage.stat(file.path(offer.checkpoint.name))
            if stat is None or stat.size != file.size:
                raise FileNotFoundError

        with suppress(FileNotFoundError):
            background.for_each(look_for, offer.files, _LOOKERS)
            return self.is_whole(offer)
        return False


def _path(offer: Offer, kind: str) -> str:
    return f"{_FOLDER}/{offer.name}.{kind}"
