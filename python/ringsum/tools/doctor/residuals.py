"""Checks of the folder where residuals outlive their workers: its room, and what is left in it."""

import fcntl
import os
import shlex
import shutil
import stat
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from urllib.parse import unquote

from rich.filesize import decimal

from ringsum.launch.variables import SHARED_STATE_DIR
from ringsum.tools.doctor.check import Check, Grade
from ringsum.tools.sizing import RESIDUAL

# What follows the job's name, whose own dots are escaped, in the name of a worker's file.
_FILES = ".*.residual.*"


def room(values: int | None) -> Check:
    folder = _folder()
    existing = next(path for path in [folder, *folder.parents] if os.path.lexists(path))
    needed = int(RESIDUAL * 4 * (values or 0))
    if flaw := _flaw(existing):
        found = flaw
    elif needed > (free := shutil.disk_usage(existing).free):
        found = f"it needs {decimal(needed)} in {folder}, which has {decimal(free)} free"
    elif needed + (left := _left_for_others(existing)) > free:
        found = f"it needs {decimal(needed)} in {folder}, and data loaders {decimal(left)} more"
    else:
        return Check("residual", Grade.OK, f"kept in {folder}, which has {decimal(free)} free")
    if _is_the_users_choice():
        return Check("residual", Grade.FAILED, found, "Set RINGSUM_STATE_DIR to a place with room.")
    fix = "Enlarge it (Docker: --shm-size) or set RINGSUM_STATE_DIR, or a crash loses the residual."
    return Check("residual", Grade.WARNING, found, fix)


def _is_the_users_choice() -> bool:
    return os.environ.get("RINGSUM_STATE_DIR", "") not in ("", os.environ.get(SHARED_STATE_DIR))


def _left_for_others(folder: Path) -> int:
    """What a worker leaves free of shared memory: see crates/ringsum/src/residual/folder.rs."""
    if _is_the_users_choice():
        return 0
    return min(shutil.disk_usage(folder).total // 2, 4 << 30)


def _flaw(folder: Path) -> str | None:
    """Makes and locks a file, as a worker would."""
    try:
        with tempfile.TemporaryFile(dir=folder) as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return f"no file can be kept in {folder}: {error.strerror}"
    return None


def planted() -> Iterator[Check]:
    """What a worker refuses to take for its residual."""
    for path in sorted(_folder().glob(f"*{_FILES}")):
        with suppress(OSError):
            if not _is_plain(path):
                found = f"{path} is a link, or no plain file, so a worker of that name cannot start"
                yield Check(
                    "state_dir", Grade.FAILED, found, "Remove it, and see who put it there."
                )
            elif path.stat().st_uid != os.geteuid():
                found = f"{path} is another user's, so a worker of that name may not start"
                yield Check("state_dir", Grade.WARNING, found, "Give each user a state_dir.")
            elif path.stat().st_mode & stat.S_IWOTH:
                found = f"anyone may write to {path}, so a worker of that name may not start"
                yield Check("state_dir", Grade.WARNING, found, "Remove it.")


def _is_plain(path: Path) -> bool:
    found = path.lstat()
    return stat.S_ISREG(found.st_mode) and found.st_nlink <= 1


def leftovers() -> Iterator[Check]:
    """This removes nothing. The next job that starts here does, if their run has ended."""
    folder = _folder()
    job_bytes: dict[str, int] = defaultdict(int)
    running = set()
    for path in sorted(folder.glob(f"*{_FILES}")):
        job = path.name.partition(".")[0]
        # It may have just been removed, or be another user's.
        with suppress(FileNotFoundError, PermissionError):
            if not _is_plain(path):
                continue
            if _is_in_use(path):
                running.add(job)
            job_bytes[job] += path.stat().st_size
    for job, kept in job_bytes.items():
        if job not in running:
            found = f"{decimal(kept)} of residuals wait for job '{unquote(job)}' to restart here"
            fix = f"If it never will be: rm {shlex.quote(str(folder / job))}{_FILES}"
            yield Check("leftovers", Grade.WARNING, found, fix)


def _folder() -> Path:
    default = f"/dev/shm/ringsum-{os.geteuid()}"
    return Path(os.environ.get("RINGSUM_STATE_DIR") or default).expanduser().absolute()


def _is_in_use(path: Path) -> bool:
    """A worker keeps its files locked for as long as it lives."""
    with path.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False
