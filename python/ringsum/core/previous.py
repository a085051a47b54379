"""What a save has replaced or removed. It stays, hidden, if nobody has read that save back.

A script's function can drop a write's error, so the file before it may be the last good one.
"""

import os
import re
from collections.abc import Iterable
from pathlib import Path

# Frameworks find files by their start, their suffix or their first number, so all three differ.
_START, _END = ".ringsum-previous-0-", ".0"


def previous_of(path: Path) -> Path:
    return path.with_name(f"{_START}{path.name}{_END}")


def is_previous(path: Path) -> bool:
    return path.name.startswith(_START)


def _series_of(path: Path) -> str:
    """The same for `weights-1` and `weights-2`, and another for `moments-2`."""
    return re.sub(r"\d+", "0", str(path))


def _differences(one: Path, other: Path) -> list[int]:
    """Which of their numbers differ, in two names of one series."""
    pairs = zip(*(re.findall(r"\d+", str(each)) for each in (one, other)), strict=True)
    return [at for at, (ours, theirs) in enumerate(pairs) if ours != theirs]


def _has_moved_on(removed: Path, save: Path, later: Path) -> bool:
    """Whether `later` is of a checkpoint after that of `save`, and no further part of it."""
    if _series_of(later) != _series_of(save):
        return False
    counter = _differences(removed, save)[:1] if _series_of(removed) == _series_of(save) else []
    return not counter or counter[0] in _differences(save, later)


class Removed:
    """The previous files of removed names, each with the save that it stands behind.

    One goes when the next checkpoint begins, or that save has gone. So a checkpoint of several
    files keeps all of its forerunner's.
    """

    def __init__(self) -> None:
        self._behind: dict[Path, tuple[Path, Path]] = {}
        self._last_of: dict[str, Path] = {}

    def note_save(self, save: Path) -> None:
        self._last_of[_series_of(save)] = save

    def worth_keeping(self, paths: Iterable[Path]) -> set[Path]:
        """All but those that are plainly of an older checkpoint than another of them."""
        saves = (each for each in paths if os.path.lexists(each) and not is_previous(each))
        by_age = sorted(saves, key=lambda each: (each.lstat().st_mtime_ns, len(str(each)), each))
        newest_of = {_series_of(each): each for each in by_age}

        def is_older(path: Path) -> bool:
            newest, last = newest_of[_series_of(path)], self._last_of.get(_series_of(path))
            counters = _differences(newest, last) if last else []
            return bool(counters) and {*counters} <= {*_differences(path, newest)}

        return {each for each in by_age if not is_older(each)}

    def note(self, path: Path, save: Path) -> None:
        self._behind[previous_of(path)] = path, save

    def needless(self, save: Path | None, named: Iterable[Path]) -> list[Path]:
        """Once `save` is in place, and the `named` are removed. An earlier run's all go then."""
        named = {*named}
        self._behind = {k: v for k, v in self._behind.items() if os.path.lexists(k)}
        found = [
            previous
            for previous, (removed, later) in self._behind.items()
            if later in named
            or not os.path.lexists(later)
            or (save and _has_moved_on(removed, later, save))
        ]
        folders = {each.parent for each in (save, *named)} if save else ()
        hidden = (each for folder in folders for each in folder.glob(f"{_START}*{_END}"))
        own = slice(len(_START), -len(_END))
        others = (each for each in hidden if each not in self._behind)
        return found + [it for it in others if not os.path.lexists(it.with_name(it.name[own]))]
