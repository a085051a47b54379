"""Keeps a drill's script from changing the user's files.

The kernel does that, through Landlock, for the whole command: its shell, native code and children.
The probe also checks each change that Python makes. That gives a better error, guards what was in
the shared places before the drill, and is all that a kernel without Landlock gets.

It is run as a script, to start the command, and so imports nothing of ringsum's.
"""

import ctypes
import json
import os
import signal
import stat
import struct
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_PR_SET_NO_NEW_PRIVS, _ASK_VERSION, _PATH_BENEATH = 38, 1, 1
# Writing to a file, and all ways to remove, make, link or rename one. Version 3 adds truncating.
_CHANGE, _TRUNCATE = 0b11_1111_1111_0010, 1 << 14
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

_libc = ctypes.CDLL(None, use_errno=True)


class Fence(NamedTuple):
    scratch: Sequence[str]
    shared: Sequence[str]
    """Devices, shared memory and caches, where libraries must be able to add files."""
    project: str
    """Never counts as shared, wherever it is."""
    began: float

    @classmethod
    def around(cls, scratch: Sequence[Path], project: Path) -> "Fence":
        named = [os.path.expanduser("~/.cache"), *filter(None, map(os.getenv, _CACHES))]
        caches = [cache for cache in map(os.path.realpath, named) if not _is_in(project, [cache])]
        own = [os.path.realpath(folder) for folder in scratch]
        return cls(own, ["/dev", "/proc", *caches], str(project), scratch[0].stat().st_mtime)

    def command(self, command: Sequence[str]) -> list[str]:
        folders = json.dumps([*self.scratch, *self.shared])
        return [sys.executable, "-I", "-S", __file__, folders, *command]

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
        if _is_in(path, self.scratch) or "__pycache__" in path.split("/"):
            return True
        around = [each for each in (self.project, *self.shared) if _is_in(path, [each])]
        if max(around, key=len, default=self.project) == self.project:
            return False
        with suppress(OSError):
            found = os.lstat(path)
            has_content = stat.S_ISDIR(found.st_mode) or found.st_size > 0
            return not has_content or found.st_ctime >= self.began
        return True


def _is_in(path: str | Path, folders: Sequence[str]) -> bool:
    return any(f"{path}/".startswith(f"{folder.rstrip('/')}/") for folder in folders)


def kernel_version() -> int:
    """Of Landlock, or zero. The first refuses every rename between folders, so it is of no use."""
    version = int(_libc.syscall(_CREATE_RULESET, None, ctypes.c_size_t(0), _ASK_VERSION))
    return version if version >= 2 else 0


def _confine(folders: Sequence[str]) -> None:
    def checked(result: int) -> int:
        if result < 0:
            raise OSError(ctypes.get_errno(), "the kernel will not confine the script")
        return result

    rights = _CHANGE | (_TRUNCATE if kernel_version() >= 3 else 0)
    rules = checked(
        _libc.syscall(_CREATE_RULESET, struct.pack("=Q", rights), ctypes.c_size_t(8), 0)
    )
    for folder in filter(os.path.isdir, folders):
        rule = struct.pack("=Qi", rights, os.open(folder, os.O_PATH))
        checked(_libc.syscall(_ADD_RULE, rules, _PATH_BENEATH, rule, 0))
    checked(_libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))))
    checked(_libc.syscall(_RESTRICT_SELF, rules, 0))


if __name__ == "__main__":
    if kernel_version():
        os.makedirs(state := os.environ["RINGSUM_STATE_DIR"], exist_ok=True)
        _confine([*json.loads(sys.argv[1]), state])
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execvp(sys.argv[2], sys.argv[2:])
