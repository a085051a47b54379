"""A restarted worker is given the path that the set-up first broadcast, which may be gone by now.

If that was the latest of a series of checkpoints, it gets the latest of now, as it would by looking
for itself. The job's copy of the model overrides whichever it loads.
"""

import os
import re
from argparse import Namespace
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

_CHECKPOINT = re.compile(r"checkpoint|ckpt|\.(pt|pth|safetensors)$")
_NUMBER = r"\d+(?:\.\d+)?"
_MOST_ENTRIES = 256
"""A larger container holds data, and no settings."""
_MOST_OF_A_FOLDER = 3
"""More files of one folder are data too. No other can stand for one, and each costs a listing."""


def is_latest_checkpoint(value: object) -> bool:
    if not (isinstance(value, str | Path) and _is_named(name := os.path.basename(value))):
        return False
    return os.path.exists(value) and _latest(Path(value)) == name


def latest_checkpoints(settings: object) -> list[str]:
    map_paths((paths := list[Any]()).append, settings)
    folders = defaultdict(set)
    for path in map(os.fspath, paths):
        if _is_named(os.path.basename(path)):
            folders[os.path.dirname(path)].add(path)
    few = (path for each in folders.values() if len(each) <= _MOST_OF_A_FOLDER for path in each)
    return sorted(filter(is_latest_checkpoint, few))


def successor(path: Any) -> Any:
    """`path` itself, unless it is gone and a later one of its series is there."""
    if os.path.lexists(path) or (name := _latest(Path(path))) is None:
        return path
    return type(path)(os.path.join(os.path.dirname(path), name))


def map_paths(change: Callable[[Any], Any], value: Any, depth: int = 2) -> Any:
    """A copy in which each path is changed, also those among a script's settings."""
    if isinstance(value, str | Path):
        return change(value)
    if type(value) is Namespace:
        return Namespace(**map_paths(change, vars(value), depth))
    if depth and type(value) is dict and len(value) <= _MOST_ENTRIES:
        return {key: map_paths(change, each, depth - 1) for key, each in value.items()}
    if depth and type(value) in (list, tuple) and len(value) <= _MOST_ENTRIES:
        return type(value)(map_paths(change, each, depth - 1) for each in value)
    return value


def _is_named(name: str) -> bool:
    return bool(len(name) <= 255 and _CHECKPOINT.search(name) and re.search(r"\d", name))


def _latest(path: Path) -> str | None:
    """Of the names that differ from this one only in numbers, and do not come before it.

    A fraction is a score, which says nothing of the order. The time of writing does.
    """

    def counts(name: str) -> list[int]:
        return [int(each) for each in re.findall(_NUMBER, name) if each.isdigit()]

    series = re.compile(_NUMBER.join(map(re.escape, re.split(_NUMBER, path.name))))
    names = []
    with suppress(OSError):
        names = [*filter(series.fullmatch, os.listdir(path.parent))]
    highest, written = max(map(counts, [path.name, *names])), {}
    for name in (name for name in names if counts(name) == highest):
        with suppress(OSError):  # The job may be rotating them.
            written[name] = (path.parent / name).lstat().st_mtime_ns, name
    return max(written, key=written.__getitem__, default=None)
