"""Keeps a restarted worker's set-up from destroying what the job has saved.

A script may clear its folder when it starts, and a restarted worker runs those lines again. From
`import ringsum` to the top of its loop, an audit hook stops them at each of the job's saves.
"""

import errno
import json
import logging
import os
import sys
import time
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from ringsum import _core
from ringsum.errors import Error
from ringsum.settings import launcher_job, launcher_rank

logger = logging.getLogger("ringsum")

_TRAINER = "_RINGSUM_TRAINER"
"""A process that is past its set-up, and its store. What it starts, as an upload, is no restart."""
_FRESH_SECONDS = 1.0
_TICK_SECONDS = 0.01
"""By which a file's time may lag the clock."""
_EVENTS = frozenset({"open", "os.truncate", "os.remove", "os.rename"})
_ADVICE = (
    "A restarted worker runs the script's set-up again. Put this line under "
    "`if not ringsum.torch.joined_late():`"
)


@dataclass
class Notes:
    """What the job's workers publish for a restart, ahead of the log of their set-up."""

    saves: dict[str, bool] = field(default_factory=dict)
    """Each save's absolute path, and whether it was merged into a folder that holds more."""
    began: float | None = None
    """The time of day of the job's first step."""
    has_foreign_group: bool = False
    """The default group of `torch.distributed` is one that no restart can join."""

    def pack(self, log: bytes) -> bytes:
        return b"".join([json.dumps(asdict(self)).encode(), b"\n", log])

    @classmethod
    def unpack(cls, published: bytes) -> tuple["Notes", bytes]:
        head, _, log = published.partition(b"\n")
        return cls(**json.loads(head)), log


def is_worker() -> bool:
    """Whether this process is a rank of a job that its environment names."""
    has_rank = launcher_rank()[0] is not None or "RINGSUM_NAME" in os.environ
    coordinator = os.environ.get("RINGSUM_COORDINATOR")
    pid, _, theirs = os.environ.get(_TRAINER, "").partition(" ")
    return bool(has_rank and coordinator and (theirs != coordinator or pid == str(os.getpid())))


def ask_job() -> Notes | None:
    """For a process that has yet to join. None unless its job is running, and answers."""
    job, secret = (os.environ.get(f"RINGSUM_{key}") or None for key in ("JOB", "SECRET"))
    with suppress(KeyError, OSError, ValueError):
        observer = _core.Observer(os.environ["RINGSUM_COORDINATOR"], job or launcher_job(), secret)
        if found := observer.set_up_log():
            return Notes.unpack(found[0])[0]
    return None


class _Keeper:
    def __init__(self) -> None:
        self._pid: int | None = None
        """This process's, while it is watched."""
        self._is_hooked = self._is_late = False
        self._saves: dict[Path, bool] = {}
        self._began: float | None = None
        self._written: set[Path] = set()
        """By this process, with `torch.save` or a rename."""
        self._asked_at = -_FRESH_SECONDS

    def watch(self, notes: Notes | None = None) -> None:
        """With no notes, the job is asked only if a file is about to be lost."""
        if notes is not None:
            self._take(notes)
        self._pid = os.getpid()
        if not self._is_hooked:
            self._is_hooked = True
            sys.addaudithook(self._audit)

    def stop(self, is_training: bool) -> None:
        self._pid, self._is_late, self._saves, self._began = None, False, {}, None
        if is_training and self._is_hooked and is_worker():
            os.environ[_TRAINER] = f"{os.getpid()} {os.environ['RINGSUM_COORDINATOR']}"

    def before_writing(self, path: Any) -> None:
        if self._pid == os.getpid():
            self._check("overwrite", path)
            self._note_written(path)

    def _note_written(self, name: Any) -> None:
        if isinstance(name, str | bytes | os.PathLike):
            self._written.add(_entry(os.fsdecode(name)))

    def _audit(self, event: str, given: tuple[Any, ...]) -> None:
        if self._pid is None or event not in _EVENTS or self._pid != os.getpid():
            return
        if event == "os.remove":
            self._check("delete", *given)
        elif event == "os.rename":
            self._check("move", given[0], given[2])
            self._check("replace", given[1], given[3])
            self._note_written(given[1])
        elif event == "os.truncate" or given[2] & os.O_TRUNC:
            self._check("overwrite", given[0])

    def _check(self, verb: str, name: Any, folder: int = -1) -> None:
        if not isinstance(name, str | bytes | os.PathLike):
            return
        path = os.path.join(f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(name))
        if not (os.path.isfile(path) or os.path.isdir(path)) or "__pycache__" in path:
            return
        if time.monotonic() > self._asked_at + _FRESH_SECONDS:
            if notes := ask_job():
                self._take(notes)
            elif not self._is_late:
                return self.stop(is_training=False)
            self._asked_at = time.monotonic()
        entry = Path(os.path.realpath(path)) if verb == "overwrite" else _entry(path)
        # A folder that a save was merged into may also hold what the set-up writes, such as a log.
        merges = (self._saves[each] for each in (entry, *entry.parents) if each in self._saves)
        is_saved = any(verb in ("delete", "move") or not is_merged for is_merged in merges)
        is_saved = is_saved or (verb == "delete" and self._is_scripts_checkpoint(entry))
        if not (is_saved or (os.path.isdir(path) and any(entry in s.parents for s in self._saves))):
            return
        why = f"this worker has restarted, and may not {verb} what the job has saved"
        logger.warning("%s, at %s. %s", why, entry, _ADVICE)
        if verb == "delete":
            # As in the job's first set-up. A script that allows for that goes on.
            raise FileNotFoundError(errno.ENOENT, f"{why}. {_ADVICE}", str(entry))
        raise Error(f"{why}, at {entry}. {_ADVICE}")

    def _is_scripts_checkpoint(self, path: Path) -> bool:
        """One that it wrote itself, once the job was training. Only its writer knew its name."""
        if self._began is None or path in self._written or path.is_symlink():
            return False
        with suppress(OSError), path.open("rb") as file:
            head = file.read(512)
            is_archive = head.startswith(b"PK") and b"/data.pkl" in head  # As `torch.save` writes.
            is_new = path.stat().st_mtime > self._began - _TICK_SECONDS
            return is_new and (is_archive or path.suffix == ".safetensors")
        return False

    def _take(self, notes: Notes) -> None:
        self._is_late, self._began = True, notes.began or self._began
        for path, is_merged in notes.saves.items():
            self._saves[_entry(path)] = self._saves[Path(os.path.realpath(path))] = is_merged


def _entry(path: str) -> Path:
    """Its real place, without following the name itself if that is a link."""
    return Path(os.path.realpath(Path(path).parent), Path(path).name)


keeper = _Keeper()
