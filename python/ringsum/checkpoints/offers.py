"""The records of survivors' saves. The latest whole one stands for the log's next entry."""

import json
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import asdict, dataclass, replace

from ringsum.checkpoints import background
from ringsum.checkpoints.layout import File, digest_of
from ringsum.checkpoints.log import Checkpoint, Entry, place_of, round_of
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

    def follows(self, last: Entry) -> bool:
        """A rollback, another launch or a later save each rule it out."""
        name = self.checkpoint.name
        # Its run may have woken, and stuck again, after a launch had adopted an earlier one.
        is_later = last.is_by_survivors and round_of(name) > round_of(last.kept[-1].name)
        return self.run == last.run and (place_of(name)[1] > last.serial or is_later)

    def entry_after(self, last: Entry) -> Entry:
        return last.confirming(self.checkpoint, self.files, self.identity)


class Offers:
    """A launch may adopt an offer just as its run, which seemed dead, wakes and drops it.

    Both first create its `fate`, so only one of them goes on.
    """

    def __init__(self, storage: Storage) -> None:
        self._storage = storage

    def make(self, offer: Offer) -> Offer:
        """Returns it as the first to make it did. A create that is refused may be our own."""
        if self._storage.stat(path := _path(offer, "json")) is None:
            self._storage.create(path, json.dumps(asdict(offer)).encode())
        return self._read(path)

    def mark_whole(self, offer: Offer) -> None:
        self._storage.create(_path(offer, "whole"), b"whole")

    def is_marked_whole(self, offer: Offer) -> bool:
        return self._storage.stat(_path(offer, "whole")) is not None

    def latest(self, last: Entry, *, at_a_glance: bool = False) -> Offer | None:
        """Of those that are whole, and follow that entry. A glance takes listed files for whole."""
        following = (offer for offer in self.listed() if offer.follows(last))
        return next((offer for offer in following if self._is_whole(offer, at_a_glance)), None)

    def secure(self, offer: Offer) -> bool:
        """Returns whether it is whole, and its run can no longer drop it."""
        self._storage.create(_fate(offer), b"adopted")
        return self._is_whole(offer)

    def condemn(self, offer: Offer) -> bool:
        """Returns whether no launch can adopt it any more."""
        self._storage.create(_fate(offer), b"")  # A full disk still takes an empty file.
        return self._is_condemned(offer)

    def remove(self, offer: Offer) -> None:
        for path in _path(offer, "whole"), _path(offer, "json"), _fate(offer):
            self._storage.remove(path)

    def listed(self) -> list[Offer]:
        """Latest first. One that is damaged, or that a listing lacks, only costs its steps."""
        offers = []
        for name in filter(lambda it: it.endswith(".json"), self._children(_FOLDER)):
            with suppress(FileNotFoundError, ValueError, KeyError, TypeError):
                offer = self._read(f"{_FOLDER}/{name}")
                offers += [offer] if name == f"{offer.name}.json" else []
        return sorted(offers, key=_age, reverse=True)

    def _read(self, path: str) -> Offer:
        offer = Offer(**(read := json.loads(bytes(self._storage.read(path)))))
        files = [File(*each) for each in read["files"]]
        return replace(offer, checkpoint=Checkpoint(**read["checkpoint"]), files=files)

    def _is_whole(self, offer: Offer, at_a_glance: bool = False) -> bool:
        def look_for(file: File) -> None:
            stat = self._storage.stat(file.path(offer.checkpoint.name))
            if stat is None or stat.size != file.size:
                raise FileNotFoundError

        if self._is_condemned(offer) or not self.is_marked_whole(offer):
            return False
        seen = {*self._children(offer.checkpoint.name)} if at_a_glance else set()
        with suppress(FileNotFoundError):
            background.for_each(look_for, [f for f in offer.files if f.name not in seen], _LOOKERS)
            return True
        return False

    def _is_condemned(self, offer: Offer) -> bool:
        return (fate := self._storage.stat(_fate(offer))) is not None and not fate.size

    def _children(self, folder: str) -> list[str]:
        with suppress(Unlistable):
            return self._storage.children(folder)
        return []


def _age(offer: Offer) -> tuple[int, int, str]:
    return offer.checkpoint.step, round_of(offer.checkpoint.name), offer.name


def _path(offer: Offer, kind: str) -> str:
    return f"{_FOLDER}/{offer.name}.{kind}"


def _fate(offer: Offer) -> str:
    """Offers in one folder may share files, and so share this."""
    return f"{_FOLDER}/{offer.checkpoint.name}.fate"
