"""Looks for a few short runs of bytes in a save, and reads no further than it must."""

from collections.abc import Iterable
from pathlib import Path

from ringsum.core.files import walk

_CHUNK_BYTES = 4 << 20


def missing_from(save: Path, excerpts: Iterable[bytes]) -> set[bytes]:
    """It reads the files side by side, since weights tend to come early in each."""
    missing = {*excerpts} - {b""}
    sizes = {each: each.stat().st_size for each in walk(save) if each.is_file()}
    for at, path in sorted((at, k) for k in sizes for at in range(0, sizes[k], _CHUNK_BYTES)):
        if not missing:
            break
        with path.open("rb") as file:
            file.seek(at)
            chunk = file.read(_CHUNK_BYTES + max(map(len, missing)))
        missing = {each for each in missing if each not in chunk}
    return missing
