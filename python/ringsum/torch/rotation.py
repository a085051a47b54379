"""A restarted worker is given the path that the set-up first broadcast, which may be gone by now.

If that was the latest of a series of checkpoints, it gets the latest of now, as it would by looking
for itself. The job's copy of the model overrides whichever it loads.
"""

import os
import re
from pathlib import Path
from typing import Any

_CHECKPOINT = re.compile(r"checkpoint|ckpt|\.(pt|pth|safetensors)$")


def is_latest_checkpoint(value: object) -> bool:
    if not isinstance(value, str | Path) or len(name := os.path.basename(value)) > 255:
        return False
    is_named = _CHECKPOINT.search(name) and re.search(r"\d", name)
    return bool(is_named and os.path.exists(value) and _latest(Path(value)) == name)


def successor(path: Any) -> Any:
    """`path` itself, unless it is gone and a later one of its series is there."""
    if os.path.lexists(path) or (name := _latest(Path(path))) is None:
        return path
    return type(path)(os.path.join(os.path.dirname(path), name))


def _latest(path: Path) -> str | None:
    """Of the names that differ from this one only in numbers, and do not come before it."""

    def numbers(name: str) -> list[int]:
        return [*map(int, re.findall(r"\d+", name))]

    series = re.compile(r"\d+".join(map(re.escape, re.split(r"\d+", path.name))))
    try:
        names = [*filter(series.fullmatch, os.listdir(path.parent))]
    except OSError:
        return None
    later = (name for name in names if numbers(name) >= numbers(path.name))
    return max(later, key=numbers, default=None)
