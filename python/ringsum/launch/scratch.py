"""A launcher's private folder, which holds its workers' residuals and reports."""

import fcntl
import os
import shutil
import socket
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import IO

from ringsum.core.errors import Error

_SHARED_MEMORY = Path("/dev/shm")
_LEAST_SHARED_BYTES = 1 << 30
"""A container's is 64 MB by default."""
_CLAIM = "claim"


def create() -> tuple[Path, IO[bytes]]:
    """A new folder, and a file that must stay open for as long as the folder is in use.

    Slurm kills a launcher and its janitor together, so this first removes what such have left.
    It kills nobody: through an overlay, as in a drill, a live launcher's claim looks free too.
    """
    for folder in folders():
        with suppress(OSError), (folder / _CLAIM).open("rb") as abandoned:
            # Hosts may share a TMPDIR, but not its locks.
            if abandoned.read() == _host() or is_in_shared_memory(folder):
                fcntl.flock(abandoned, fcntl.LOCK_EX | fcntl.LOCK_NB)
                shutil.rmtree(folder, ignore_errors=True)
    is_usable = os.access(_SHARED_MEMORY, os.W_OK)
    has_room = is_usable and shutil.disk_usage(_SHARED_MEMORY).free > _LEAST_SHARED_BYTES
    folder = Path(tempfile.mkdtemp(prefix="ringsum-", dir=_SHARED_MEMORY if has_room else None))
    claim = (draft := folder / "draft").open("wb")
    fcntl.flock(claim, fcntl.LOCK_EX)
    claim.write(_host())
    claim.flush()
    draft.rename(folder / _CLAIM)
    return folder, claim


def is_in_shared_memory(folder: Path) -> bool:
    return folder.parent == _SHARED_MEMORY


def restore(folder: Path) -> None:
    """Makes it again if it has gone, as when logind empties /dev/shm at a logout."""
    folder.mkdir(0o700, exist_ok=True)
    if folder.lstat().st_uid != os.geteuid() and is_in_shared_memory(folder):
        raise Error(f"the launcher's folder {folder} was removed, and another user has its name")


def folders() -> Iterator[Path]:
    """Those of this user's launchers on this machine."""
    for parent in {_SHARED_MEMORY, Path(tempfile.gettempdir())}:
        for folder in parent.glob("ringsum-*"):
            with suppress(OSError):
                if folder.lstat().st_uid == os.geteuid():
                    yield folder


def _host() -> bytes:
    return socket.gethostname().encode()
