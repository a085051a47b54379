"""Keeps a drill's script from changing the user's files.

The kernel does that, as `confinement` asks it to. The probe also checks each change that Python
makes, which gives a better error.
"""

import atexit
import os
import stat
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from ringsum.core.errors import Error
from ringsum.tools.drill import confinement
from ringsum.tools.drill.confinement import is_in
from ringsum.tools.drill.confinement import landlock_version as kernel_version

_CACHES = ("HF_HOME", "TORCH_HOME", "TORCHINDUCTOR_CACHE_DIR", "TRITON_CACHE_DIR", "XDG_CACHE_HOME")
# For each audit event, where in its arguments are the paths that it changes, and their `dir_fd`.
_CHANGES = {
    "os.remove": [(0, 1)],
    "os.rmdir": [(0, 1)],
    "os.mkdir": [(0, 2)],
    "os.rename": [(0, 2), (1, 3)],
    "os.link": [(0, 2), (1, 3)],
    "os.symlink": [(1, 2)],
}


class Fence(NamedTuple):
    scratch: str
    shared: Sequence[str]
    """Shared memory and caches, where libraries add files."""
    project: str
    """Never counts as shared, wherever it is."""
    began: float
    holder: int | None
    """The process whose mount namespace the workers enter."""
    closed: Sequence[str]
    """Those of `shared` that the kernel could guard only by refusing every change."""

    @classmethod
    def around(cls, scratch: Path, project: Path, is_trusted: bool = False) -> "Fence":
        named = [os.path.expanduser("~/.cache"), *filter(None, map(os.getenv, _CACHES))]
        caches = [cache for cache in map(os.path.realpath, named) if not is_in(project, [cache])]
        shared = [os.path.realpath(confinement.SHARED_MEMORY), *caches]
        began, holder, closed = scratch.stat().st_mtime, _hold(str(scratch), shared), []
        if not (holder or is_trusted):
            if kernel_version() < confinement.STOPS_TRUNCATING:
                raise Error(
                    "this machine allows neither a mount namespace nor Landlock (Linux 6.2), so "
                    "the script could change real files. Drill on another, or give "
                    "--trust-native-code if only Python and torch.save write files"
                )
            closed = [each for each in shared if any(files for _, _, files in os.walk(each))]
        return cls(str(scratch), shared, str(project), began, holder, closed)

    def command(self, command: Sequence[str]) -> list[str]:
        writable = [self.scratch, *(each for each in self.shared if each not in self.closed)]
        return confinement.command("start", self.holder, writable, command)

    def breach(self, event: str, arguments: Sequence[Any]) -> str | None:
        """The file that this audit event would change, and must not."""
        paths = []
        is_write = event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR | os.O_CREAT)
        if (is_write or event == "os.truncate") and not isinstance(arguments[0], int):
            paths.append(os.path.realpath(os.fsdecode(arguments[0])))
        for at, fd_at in _CHANGES.get(event, ()):
            base = "" if (fd := arguments[fd_at]) in (None, -1) else f"/proc/self/fd/{fd}"
            folder, name = os.path.split(Path(base, os.fsdecode(arguments[at])))
            paths.append(os.path.normpath(os.path.join(os.path.realpath(folder), name)))
        # These will fail anyway, as `exist_ok` and `missing_ok` expect.
        if event in ("os.mkdir", "os.remove") and os.path.lexists(paths[0]) == (
            event == "os.mkdir"
        ):
            return None
        return next((path for path in paths if not self._allows(path)), None)

    def _allows(self, path: str) -> bool:
        if is_in(path, [self.scratch]) or "__pycache__" in path.split("/"):
            return True
        known = (self.project, "/dev", "/proc", *self.shared)
        around = [each for each in known if is_in(path, [each])]
        if max(around, key=len, default=self.project) == self.project:
            return False
        with suppress(OSError):
            found = os.lstat(path)
            has_content = stat.S_ISDIR(found.st_mode) or found.st_size > 0
            return not has_content or found.st_ctime >= self.began
        return True


def _hold(scratch: str, shared: Sequence[str]) -> int | None:
    """Many clusters and containers give their users no namespace."""
    holder = subprocess.Popen(
        confinement.command("hold", scratch, shared),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    atexit.register(holder.communicate)
    return holder.pid if holder.stdout and holder.stdout.readline() else None
