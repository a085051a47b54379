"""Has the kernel keep a command, with its native code and its children, from changing files.

In a mount namespace every file is read-only, and what is written to `/dev/shm` or a cache goes to
a layer that is thrown away. Landlock needs no namespace, but can only allow or refuse a folder.
Both are used where there are both.

It is run as a script, and so imports nothing of ringsum's.
"""

import ctypes
import json
import os
import re
import signal
import struct
import sys
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

SHARED_MEMORY = "/dev/shm"
STOPS_TRUNCATING = 3
"""The version of Landlock from which it does."""

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_PR_SET_NO_NEW_PRIVS, _ASK_VERSION, _PATH_BENEATH = 38, 1, 1
# Writing to a file, and all ways to remove, make, link or rename one.
_CHANGE, _WRITE, _TRUNCATE = 0b11_1111_1111_0010, 0b10, 1 << 14
_NEW_MOUNTS, _NEW_USERS = 0x20000, 0x10000000
_READ_ONLY, _REMOUNT, _BIND, _RECURSIVE, _PRIVATE, _FOLLOWER = 1, 32, 4096, 16384, 1 << 18, 1 << 19
_LOCKED_OPTIONS = {"nosuid": 2, "nodev": 4, "noexec": 8}

_libc = ctypes.CDLL(None, use_errno=True)


def command(*arguments: object) -> list[str]:
    """Of `hold` or `start`, with its arguments."""
    return [sys.executable, "-I", "-S", __file__, json.dumps(arguments)]


def is_in(path: str | Path, folders: Sequence[str]) -> bool:
    return any(f"{path}/".startswith(f"{folder.rstrip('/')}/") for folder in folders)


def landlock_version() -> int:
    """Or zero. The first refuses every rename between folders, so it is of no use."""
    version = int(_libc.syscall(_CREATE_RULESET, None, ctypes.c_size_t(0), _ASK_VERSION))
    return version if version >= 2 else 0


def hold(scratch: str, shared: Sequence[str]) -> None:
    """Makes the namespace, prints a line, and keeps it until its input ends."""
    user, group = os.geteuid(), os.getegid()
    if _libc.unshare(_NEW_MOUNTS):
        _checked(_libc.unshare(_NEW_USERS | _NEW_MOUNTS))
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"{user} {user} 1")
        Path("/proc/self/gid_map").write_text(f"{group} {group} 1")
    # What is mounted later, as by an automounter, would be writable but for Landlock.
    _mount("", "/", _RECURSIVE | (_FOLLOWER if landlock_version() else _PRIVATE))
    _mount(scratch, scratch, _BIND)
    mounts, writable = _mounts(), _pin(scratch)
    for point, options in mounts.items():
        if point != scratch and not is_in(point, ["/proc"]):
            _make_read_only(point, options)
    covered = {*shared, *(point for point in mounts if is_in(point, shared))} - {scratch}
    originals = {folder: _pin(folder) for folder in sorted(covered) if os.path.isdir(folder)}
    _mount("tmpfs", scratch, kind="tmpfs")  # For the layers. The real one is put back over it.
    layers = _pin(scratch)
    for number, (folder, original) in enumerate(originals.items()):
        for part in ("upper", "work"):
            os.makedirs(f"{layers}/{number}/{part}")
        parts = f"lowerdir={original},upperdir={layers}/{number}/upper"
        try:
            _mount("overlay", folder, 0, "overlay", f"{parts},workdir={layers}/{number}/work")
        except OSError:  # A cache then stays read-only.
            if folder == SHARED_MEMORY:
                _mount("tmpfs", folder, kind="tmpfs")
    os.makedirs(scratch, exist_ok=True)
    _mount(writable, scratch, _BIND)
    print(flush=True)
    sys.stdin.read()


def start(holder: int | None, writable: Sequence[str], words: list[str]) -> None:
    """Becomes the command, in the namespace of the process `holder`."""
    here = os.getcwd()
    for kind in ("user", "mnt") if holder else ():
        if not os.path.samefile(theirs := f"/proc/{holder}/ns/{kind}", f"/proc/self/ns/{kind}"):
            _checked(_libc.setns(os.open(theirs, os.O_RDONLY), 0))
    os.chdir(here)
    if landlock_version():
        _allow_only(writable)
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execvp(words[0], words)


def _mounts() -> dict[str, list[str]]:
    """Each mount point's options."""
    found = {}
    for line in Path("/proc/self/mountinfo").read_bytes().splitlines():
        point, options = line.split(b" ")[4:6]
        point = re.sub(rb"\\([0-7]{3})", lambda code: bytes([int(code[1], 8)]), point)
        found[os.fsdecode(point)] = options.decode().split(",")
    return found


def _make_read_only(point: str, options: Sequence[str]) -> None:
    kept = sum(_LOCKED_OPTIONS.get(option, 0) for option in options)
    try:
        _mount("", point, _REMOUNT | _BIND | _READ_ONLY | kept)
    except OSError:
        if os.path.ismount(point):  # Or else it is hidden, or out of this user's reach.
            raise


def _pin(folder: str) -> str:
    """A path to the folder that holds whatever is mounted over it."""
    return f"/proc/self/fd/{os.open(folder, os.O_PATH)}"


def _mount(source: str, point: str, flags: int = 0, kind: str = "", options: str = "") -> None:
    names = map(os.fsencode, (source, point, kind))
    _checked(_libc.mount(*names, ctypes.c_ulong(flags), options.encode()))


def _allow_only(folders: Sequence[str]) -> None:
    rights = _CHANGE | (_TRUNCATE if landlock_version() >= STOPS_TRUNCATING else 0)
    rules = _checked(
        _libc.syscall(_CREATE_RULESET, struct.pack("=Q", rights), ctypes.c_size_t(8), 0)
    )
    allowed = dict.fromkeys(filter(os.path.isdir, ["/proc", *folders]), rights)
    for device in Path("/dev").iterdir():  # One by one, since shared memory is among them.
        is_folder = device.is_dir() and str(device) != SHARED_MEMORY
        if not device.is_symlink() and (is_folder or device.is_char_device()):
            allowed[str(device)] = rights if is_folder else _WRITE
    for path, granted in allowed.items():
        with suppress(FileNotFoundError):
            rule = struct.pack("=Qi", granted, opened := os.open(path, os.O_PATH))
            _checked(_libc.syscall(_ADD_RULE, rules, _PATH_BENEATH, rule, 0))
            os.close(opened)
    _checked(_libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))))
    _checked(_libc.syscall(_RESTRICT_SELF, rules, 0))


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


if __name__ == "__main__":
    function, *arguments = json.loads(sys.argv[1])
    globals()[function](*arguments)
