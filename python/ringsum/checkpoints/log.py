"""The folder's log. Creating entry n+1 is both the order of events and the fence between runs."""

import json
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from typing import Any

from ringsum.checkpoints.errors import Damaged, Refused
from ringsum.checkpoints.layout import FORMAT, File, digest_of
from ringsum.core.storage import Storage, Unlistable

LOG = "_ringsum/log"
SURVIVORS = "by survivors"
"""In the `info` of a checkpoint that workers saved when their ring could not go on."""
NAME = re.compile(r"step-\d{8,}(?:-round-(\d+))?-run-\d+-save-\d+")


def name_of(step: int, claim: int, serial: int, stuck_after: int = 0) -> str:
    """A survivors' save names its round too, so that it shares no folder with any other save."""
    return f"step-{step:08}{f'-round-{stuck_after}' * bool(stuck_after)}-run-{claim}-save-{serial}"


def round_of(name: str) -> int:
    return int(match[1] or 0) if (match := NAME.fullmatch(name)) else 0


def place_of(name: str) -> tuple[int, int]:
    """A save's claim and serial."""
    *_, claim, _, serial = name.split("-")
    return int(claim), int(serial)


@dataclass(frozen=True)
class Checkpoint:
    """One that the log has confirmed, or that survivors have saved since."""

    name: str
    """Of its folder."""
    step: int
    tags: tuple[str, ...]
    info: dict[str, Any]
    """What was given to `begin`."""
    nbytes: int
    entry: int = 0
    """The number of the entry that confirmed it."""
    ordinal: int = 0
    """One more than that of the checkpoint which it follows."""
    is_set_aside: bool = False
    """A rollback has left it behind. It is neither resumed from nor removed."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "tags", tuple(self.tags))


@dataclass(frozen=True)
class Entry:
    """Each says all that the folder holds, so only the last is needed. Entry 0 is not stored."""

    number: int = 0
    kind: str = ""
    """A "claim", a "checkpoint", a "rollback", a "fork", or in old logs a "gap" for a lost one."""
    parent: str = ""
    """The digest of the entry before."""
    run: str = ""
    """The only run that may add a checkpoint after it."""
    serial: int = 0
    """Which of that run's saves it confirms."""
    kept: Sequence[Checkpoint] = ()
    skip_batches: int = 0
    files: Sequence[File] = ()
    identity: dict[str, str] = field(default_factory=dict)

    @property
    def digest(self) -> str:
        return _digest(asdict(self))

    def newest(self, tag: str | None = None) -> Checkpoint | None:
        line = (each for each in reversed(self.kept) if not each.is_set_aside)
        return next((each for each in line if tag is None or tag in each.tags), None)

    def child(self, kind: str, run: str, **changes: Any) -> "Entry":
        child = Entry(self.number + 1, kind, self.digest, run, 0, self.kept, self.skip_batches)
        return replace(child, **changes)

    def confirming(
        self, saved: Checkpoint, files: Sequence[File], identity: dict[str, str]
    ) -> "Entry":
        """The child that adds a save of this entry's run, and thins nothing."""
        ordinal = newest.ordinal + 1 if (newest := self.newest()) else 1
        kept = [*self.kept, replace(saved, entry=self.number + 1, ordinal=ordinal)]
        entry = self.child("checkpoint", self.run, serial=place_of(saved.name)[1], kept=kept)
        return replace(entry, skip_batches=0, files=files, identity=identity)

    def confirms(self, name: str) -> bool:
        return bool(self.serial) and self.kept[-1].name == name

    @property
    def is_by_survivors(self) -> bool:
        return bool(self.serial) and SURVIVORS in self.kept[-1].info


class Log:
    def __init__(self, storage: Storage, location: str) -> None:
        self._storage, self._location = storage, location

    def last(self, known: int = 0) -> Entry:
        """A listing leads past the holes that a purge has left. It may lag, so names are tried."""
        known = known or next(filter(self.has, reversed(self._listed())), 0)
        present, absent = known, known + 1
        while self.has(absent):
            present, absent = absent, 2 * absent - known
        while absent - present > 1:
            middle = (present + absent) // 2
            present, absent = (middle, absent) if self.has(middle) else (present, middle)
        return self.read(present)

    def _listed(self) -> list[int]:
        """The entries' numbers, in order, as far as a listing shows them."""
        with suppress(Unlistable):
            names = filter(re.compile(r"[0-9]{8,}\.json").fullmatch, self._storage.children(LOG))
            return sorted(int(name.removesuffix(".json")) for name in names)
        return []

    def has(self, number: int) -> bool:
        return self._storage.stat(_path(number)) is not None

    def read(self, number: int) -> Entry:
        if not number:
            return Entry()
        where, data = f"{self._location}/{_path(number)}", self._storage.read(_path(number))
        try:
            stored = json.loads(bytes(data))
            if stored["format"] > FORMAT:
                raise Refused(f"{where} has format {stored['format']}; upgrade ringsum to read it")
            fields = stored["entry"]
            is_whole = _digest(fields) == stored["digest"] and fields["number"] == number
        except (ValueError, KeyError, TypeError):
            is_whole = False
        if not is_whole:
            raise Damaged(
                f"{where} is damaged. Restore it from a backup. If it is the last entry, you may "
                "move it away instead, which gives up any checkpoint that it confirmed"
            )
        fields["kept"] = [Checkpoint(**each) for each in fields["kept"]]
        fields["files"] = [File(*each) for each in fields["files"]]
        return Entry(**fields)

    def entry_of(self, checkpoint: Checkpoint, last: Entry | None = None) -> Entry:
        """The one that confirmed it, and lists its files. `last` need not have been stored."""
        if last and last.confirms(checkpoint.name):
            return last
        with suppress(FileNotFoundError):
            entry = self.read(checkpoint.entry)
            if entry.confirms(checkpoint.name):
                return entry
        raise Damaged(
            f"{self._location}/{_path(checkpoint.entry)}, which confirmed {checkpoint.name}, is "
            "missing, or is from another copy of the folder. Restore it"
        )

    def confirmed_as(self, name: str, last: int) -> Checkpoint | None:
        """The checkpoint in that folder, even if it has since been thinned."""
        claim, serial = place_of(name)
        with suppress(FileNotFoundError, Damaged):
            for number in range(
                min(claim + serial, last), claim, -1
            ):  # Some saves may have failed.
                entry = self.read(number)
                if entry.serial and place_of(entry.kept[-1].name) <= (claim, serial):
                    return entry.kept[-1] if entry.kept[-1].name == name else None
        return None

    def line_of(self, checkpoint: Checkpoint) -> Callable[[Checkpoint], bool]:
        """Tells the checkpoints that this one was trained on from, and itself."""
        serials, each = dict[int, int](), checkpoint
        with suppress(FileNotFoundError, Damaged):
            while True:
                claim, serials[claim] = place_of(each.name)
                if (before := self.read(claim).newest()) is None:
                    break
                each = before
        return lambda other: (place := place_of(other.name))[1] <= serials.get(place[0], 0)

    def check_leads_to(self, first: Entry, last: Entry) -> None:
        """Two copies that have each gone on number their entries alike, so a sync mixes them.

        One run writes to one copy, so only the entries at which runs meet need be read.
        """
        while last.number > first.number:
            claim = place_of(last.kept[-1].name)[0] if last.serial else last.number - 1
            try:
                before = self.read(max(claim, first.number))
            except (FileNotFoundError, Damaged):  # That must not bar the way to a whole checkpoint.
                return
            if "gap" in (before.kind, last.kind):
                return
            if before.run != last.run if last.serial else before.digest != last.parent:
                raise Damaged(
                    f"entries {before.number} and {last.number} of {self._location}/{LOG} are "
                    "from two copies of the folder that have each gone on. Restore the log of "
                    "one of them alone"
                )
            last = before

    def append(self, entry: Entry) -> Entry:
        """Returns what the log then has in that place, which is another's if the race was lost."""
        stored = {"format": FORMAT, "digest": entry.digest, "entry": asdict(entry)}
        self._storage.create(_path(entry.number), json.dumps(stored).encode())
        return self.read(entry.number)


def thinned(kept: Sequence[Checkpoint], keep: int, keep_older: bool) -> list[Checkpoint]:
    """The newest few, the newest of each tag, and older ones at gaps that double from both ends."""
    newest = kept[-1].ordinal
    line = [each for each in kept if not each.is_set_aside]
    tagged = {*{tag: each.name for each in line for tag in each.tags}.values()}
    # One that is set aside may be returned to, and may have left the line after any of these.
    for aside in (each for each in kept if each.is_set_aside):
        past = (each for each in line if each.entry < aside.entry and each.ordinal < aside.ordinal)
        tagged |= {each.name for each in past if each.tags}

    def stays(each: Checkpoint) -> bool:
        age, gap = newest - each.ordinal, each.ordinal & -each.ordinal
        if each.is_set_aside or each.name in tagged:
            return True
        return age < keep or (keep_older and (age < 2 * gap or gap == each.ordinal))

    return list(filter(stays, kept))


def _path(number: int) -> str:
    return f"{LOG}/{number:08}.json"


def _digest(fields: dict[str, Any]) -> str:
    return digest_of([json.dumps(fields, sort_keys=True).encode()])
