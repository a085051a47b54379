"""Where a save that nobody has read back keeps the file that it replaces or removes.

A script's function can drop a write's error, so its file may be torn. The file before it therefore
stays, under a hidden name, until the next save.
"""

from collections.abc import Iterable
from os.path import lexists
from pathlib import Path

# Frameworks find files by their start, their suffix or their first number, so all three differ.
_START, _END = ".ringsum-previous-0-", ".0"


def previous_of(path: Path) -> Path:
    return path.with_name(f"{_START}{path.name}{_END}")


def of_removed_files(folders: Iterable[Path]) -> list[Path]:
    """The previous files in these folders whose own names are gone."""
    found = (each for folder in {*folders} for each in folder.glob(f"{_START}*{_END}"))
    return [it for it in found if not lexists(it.with_name(it.name[len(_START) : -len(_END)]))]
