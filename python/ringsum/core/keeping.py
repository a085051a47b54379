"""Keeps a restarted worker's set-up from destroying what the job has saved.

A script may clear its folder when it starts, and a restarted worker runs those lines again. From
`import ringsum` to the top of its loop, an audit hook stops them at each of the job's saves.
"""

import errno
import functools
import json
import logging
import os
import re
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass, field
from enum import Enum
from pathlib import Path
from typing import Any

from ringsum import _core
from ringsum.core import commands, drafts
from ringsum.core.errors import Error, JoinError
from ringsum.core.replaced import _identity
from ringsum.core.settings import Settings, launcher_job, launcher_rank, rank_in

logger = logging.getLogger("ringsum")

NOTES_FILE, RESTARTED = "_RINGSUM_NOTES_FILE", "_RINGSUM_RESTARTED"
"""Set by `ringsum run`. Workers add their `Notes` to that file, which outlasts them."""
SET_UP_SUFFIX = "-set-up"
_TRAINER = "_RINGSUM_TRAINER"
"""A process that is past its set-up, and its store. What it starts, as an upload, is no restart."""
_FRESH_SECONDS, _POLL_SECONDS, _JOIN_SECONDS = 1.0, 0.25, 300.0
_JOBS_KEPT = 4
_SCRIPT = ascii(os.path.basename("".join(sys.argv[:1])))
_REST_SECONDS = 30.0
"""Between calls that go unanswered, each of which may take seconds."""
_REFILL_SECONDS = 6.0
"""Three times as long as members take to find that the store is empty, and say where they are."""
_REPLACE_SECONDS = 600.0
"""As for `join`: a run that has been silent for this long has ended."""
_SKEW_SECONDS = 1.0
"""By which a file server's clock may lag ours."""
_TICK_SECONDS = 0.01
"""By which a file's time may lag the clock."""
_EVENTS = frozenset({"open", "os.truncate", "os.remove", "os.rename", "os.mkdir", "os.rmdir"})
_EVENTS |= {"os.system", "subprocess.Popen", "tempfile.mkdtemp"}
_SUFFIXES = frozenset({".pt", ".pth", ".ckpt", ".safetensors", ".distcp"})
_DRAFT = re.compile(r"\.ringsum-[\w-]+\.(draft|switch|kept)")
_NO_ANSWER = ConnectionError, PermissionError
"""The store is down, or refuses this process's secret or password."""
_IF_NO_STORE = "Start the coordinator before this line, and have its secret in the environment"
_IF_SILENT = "If they are gone for good, RINGSUM_REPLACE_AFTER=0 says so"
_IF_OVER = (
    "If this is a restart, nothing is left to do. If not, start all the workers, or give this "
    "process another RINGSUM_JOB. A job with no Collectives looks ended even while it runs: make "
    "one, and save with it"
)
_ADVICE = (
    "A restarted worker runs the script's set-up again. Put this line under "
    "`if not ringsum.torch.joined_late():`"
)


@dataclass
class Notes:
    """What the job's workers publish for a restart, ahead of the log of their set-up."""

    saves: list[str] = field(default_factory=list)
    """The absolute path of each save, or of each entry that one has merged into a folder."""
    began: float | None = None
    """The time of day of the job's first step."""
    founded: float | None = None
    """That at which its ring formed. A member that is late for that step knows only this."""
    has_foreign_group: bool = False
    """The default group of `torch.distributed` is one that no restart can join."""
    repeated: list[int] = field(default_factory=list)
    """The entries of the log whose lines the script has come to again."""
    changed: list[int] = field(default_factory=list)
    """Those of them that have had another answer."""
    run: int | None = None
    """Whose these are. None while only the set-up's small ring has formed."""
    way_in: list[tuple[str, int, bool]] = field(default_factory=list)
    """The lines from which the first workers attached the job's ring."""
    sources: dict[str, int] = field(default_factory=dict)
    """A checksum of each module that their set-up's calls came through."""

    def pack(self, log: bytes) -> bytes:
        return b"".join([json.dumps(asdict(self)).encode(), b"\n", log])

    @classmethod
    def unpack(cls, published: bytes) -> tuple["Notes", bytes]:
        head, _, log = published.partition(b"\n")
        return cls(**json.loads(head)), log

    def add(self, other: "Notes") -> "Notes":
        """A member that lags, or was given a copy, knows less than the rest."""
        self.saves = [*{*self.saves, *other.saves}]
        self.repeated = sorted({*self.repeated, *other.repeated})
        self.changed = sorted({*self.changed, *other.changed})
        self.began = self.began or other.began
        self.founded = self.founded or other.founded
        self.run = other.run if self.run is None else self.run
        self.has_foreign_group |= other.has_foreign_group
        self.way_in = self.way_in or other.way_in
        self.sources = other.sources | self.sources
        return self


class _Absence(Enum):
    """Why the job has given no notes."""

    UNKNOWN = None
    """The store holds no run, or may have come back old. It may have lost one."""
    SILENT = True
    ENDED = False


def is_worker() -> bool:
    """Whether this process is a rank of a job that its environment names."""
    has_rank = launcher_rank()[0] is not None or "RINGSUM_NAME" in os.environ
    coordinator = os.environ.get("RINGSUM_COORDINATOR")
    pid, _, theirs = os.environ.get(_TRAINER, "").partition(" ")
    return bool(has_rank and coordinator and (theirs != coordinator or pid == str(os.getpid())))


def ask_job() -> Notes | None:
    """For a process that has yet to join. None unless its job is running, and answers."""
    with suppress(*_NO_ANSWER):
        if isinstance(notes := _ask_job(is_thorough=False), Notes):
            return notes
    return None


def leave_with_launcher(notes: Notes) -> None:
    if path := os.environ.get(NOTES_FILE):
        with suppress(OSError), open(path, "ab", buffering=0) as file:
            file.write(notes.pack(b""))


def _notes_of_launcher() -> Notes | None:
    """For a process that it has restarted: all that the job has saved since it was launched."""
    told: list[Notes] = []
    if RESTARTED in os.environ:
        with suppress(KeyError, OSError), open(os.environ[NOTES_FILE], "rb") as file:
            for line in file:
                with suppress(ValueError):
                    told.append(Notes.unpack(line)[0])
    began = min((each.began for each in told if each.began), default=None)
    return Notes([path for each in told for path in each.saves], began) if told else None


def _job() -> str:
    return os.environ.get("RINGSUM_JOB") or launcher_job()


def _observer(suffix: str = "", job: str | None = None) -> _core.Observer:
    secret = os.environ.get("RINGSUM_SECRET") or None
    return _core.Observer(os.environ["RINGSUM_COORDINATOR"], (job or _job()) + suffix, secret)


def _named_jobs_key() -> str:
    return f"{_own_name()}/named-jobs/{_SCRIPT}"


def _named_jobs(store: _core.Observer) -> list[str]:
    """The last that this worker's script has named by `job=`, oldest first."""
    return list(json.loads(store.career(_named_jobs_key()) or b"[]"))


def note_named_job(settings: Settings) -> None:
    """Under the environment's name for the job, which is all that a restart's set-up knows."""
    is_named = settings.job != _job() and not settings.job.endswith(SET_UP_SUFFIX)
    if is_named and is_worker() and settings.coordinator == os.environ["RINGSUM_COORDINATOR"]:
        with suppress(Error, OSError, ValueError):
            known = _named_jobs(store := _observer())
            jobs = [*(job for job in known if job != settings.job), settings.job][-_JOBS_KEPT:]
            if jobs != known:
                store.write_career(_named_jobs_key(), json.dumps(jobs).encode())


def _saves_of_named_jobs() -> list[str] | None:
    """None unless a member of one of them answers."""
    try:
        logs = [log for job in _named_jobs(_observer()) for log in _observer(job=job).set_up_log()]
        return [path for log, _ in logs for path in Notes.unpack(log)[0].saves] if logs else None
    except _NO_ANSWER:
        raise
    except (KeyError, OSError, ValueError):
        return None


def _workers() -> int:
    return int(os.environ.get("RINGSUM_WORKERS") or launcher_rank()[1] or 0)


def _newcomers() -> set[str]:
    """The workers that wait to begin a new run."""
    found = (json.loads(_observer(suffix).look())["rendezvous"] for suffix in (SET_UP_SUFFIX, ""))
    return {name for each in found if each for name in each["present"]}


def _own_name() -> str:
    number = os.environ.get("RINGSUM_REPLICA") or launcher_rank()[0]
    return os.environ.get("RINGSUM_NAME") or f"w{number}"


def _yet_to_start(program: str) -> str | None:
    """A new run takes every worker, so until all have started again this may be a lone restart."""
    try:
        others, observer = {f"w{rank}" for rank in range(_workers())} - {_own_name()}, _observer()
        # One that found the store down at its import shows only at a rendezvous.
        return observer.yet_to_start([*others], program) and observer.yet_to_start(
            [*others - _newcomers()], program
        )
    except _NO_ANSWER:
        raise
    except (KeyError, OSError, ValueError):
        return None


def _is_relaunch() -> bool:
    """Half of the job has started again, and would not wait for this worker as long as it might."""
    with suppress(OSError, ValueError):
        return 0 < _workers() <= 2 * len(_newcomers())
    return False


def _ask_job(is_thorough: bool) -> Notes | _Absence:
    try:
        observer = _observer()
        if found := observer.set_up_log():
            return functools.reduce(Notes.add, (Notes.unpack(each)[0] for each, _ in found))
        absence = _Absence(is_thorough and observer.may_be_running())
        if absence is _Absence.UNKNOWN and (log := observer.set_up_log_of_host()):
            return Notes.unpack(log)[0]
        return absence
    except _NO_ANSWER:
        raise
    except (KeyError, OSError, ValueError):
        return _Absence.ENDED


def _seconds(name: str, default: float) -> float:
    return float(os.environ.get(f"RINGSUM_{name}") or default)


class _Keeper:
    def __init__(self) -> None:
        self._pid: int | None = None
        """This process's, while it is watched."""
        self._is_hooked = self._is_late = self._is_unanswered = False
        self._has_named_job = False
        """One that was named by `job=` has answered. It may be another launch's."""
        self._names: set[str] = set()
        self._saves: set[Path] = set()
        self._began: float | None = None
        self._founded: float | None = None
        self._written: set[tuple[int, int] | None] = set()
        """The files, and not the names, that this process has made by `torch.save` or a rename."""
        self._scratch: set[Path] = set()
        """Folders whose names no other process knows."""
        self._made: set[Path] = set()
        """By this process, where nothing was."""
        self._asked_at = self._answered_at = 0.0
        self._absence: tuple[_Absence, float] | None = None
        """The last answer, if it had no notes, and since when it has been that."""
        self._program: str | None = None
        """The script's name, unless this process can be no restart of one of the workers."""
        self._unnoted: str | None = None
        """That name, until the store has heard of its start."""
        self._awaited: str | None = None
        """A worker of the job's last run that has not started again."""
        self._savers: set[int] = set()
        """The threads that are in a save."""

    def start(self) -> None:
        """At a worker's import."""
        self._program = self._unnoted = ascii(os.path.basename(sys.argv[0]))
        with suppress(Error, OSError, ValueError):
            name = _own_name()
            is_new = rank_in(name) is None or _observer().note_start(name, self._program)
            if is_new is not None:
                self._program, self._unnoted = None if is_new else self._program, None
        self.watch()

    def note_join(self) -> None:
        """Or the store might know only of a tool that ran before, and take that for the worker."""
        with suppress(Error, KeyError, OSError, ValueError):
            if self._unnoted and _observer().note_late(_own_name(), self._unnoted):
                self._unnoted = None

    def watch(self, notes: Notes | None = None) -> None:
        """With no notes, the job is asked only if a file is about to be lost."""
        if notes is not None:
            self._take(notes)
        self._pid = os.getpid()
        if not self._is_hooked:
            self._is_hooked = True
            sys.addaudithook(self._audit)

    def stop(self, is_training: bool) -> None:
        self._pid, self._is_late, self._began, self._founded = None, False, None, None
        self._names, self._saves, self._made = set(), set(), set()
        self._has_named_job = False
        if is_training and self._is_hooked and is_worker():
            os.environ[_TRAINER] = f"{os.getpid()} {os.environ['RINGSUM_COORDINATOR']}"

    def note_step(self) -> None:
        """Of a script that marks no top of its loop."""
        if self._pid is not None:
            self.stop(is_training=True)

    @contextmanager
    def excusing_a_save(self) -> Iterator[None]:
        """A restart that the job makes its writer must fence drafts and replace saves."""
        self._savers.add(thread := threading.get_ident())
        try:
            yield
        finally:
            self._savers.discard(thread)

    def before_writing(self, path: Any) -> None:
        if self._pid == os.getpid():
            self._check("overwrite", path)
            self._note_made(path)

    def after_writing(self, name: Any) -> None:
        if self._pid == os.getpid() and isinstance(name, str | bytes | os.PathLike):
            self._written.add(_identity(os.fsdecode(name)))

    def _audit(self, event: str, given: tuple[Any, ...]) -> None:
        if self._pid is None or event not in _EVENTS or self._pid != os.getpid():
            return
        if event == "os.system":
            self._check_program(["sh", "-c", given[0]], None)
        elif event == "subprocess.Popen":
            self._check_program(given[1], given[2])
        elif event in ("os.remove", "os.rmdir"):
            self._check("delete", *given)
        elif event == "tempfile.mkdtemp":
            return self._scratch.add(_entry(os.fsdecode(given[0])))
        elif event == "os.mkdir":
            self._note_made(given[0], given[2])
        elif event == "os.rename":
            self._check("move", given[0], given[2])
            self._check("replace", given[1], given[3])
            self.after_writing(path_given(given[0], given[2]))
            self._note_made(given[1], given[3])
        elif event == "os.truncate" or given[2] & os.O_TRUNC:
            self._check("overwrite", given[0])
        if event == "open" and given[2] & os.O_CREAT:
            self._note_made(given[0])

    def _check_program(self, words: Any, folder: Any) -> None:
        for verb, path in commands.harms(words, folder):
            self._check(verb, path)
            is_deep = verb == "delete" and not os.path.islink(path)
            for place, folders, files in os.walk(path) if is_deep else ():
                for name in (*folders, *files):
                    if self._pid is None:
                        return
                    self._check(verb, os.path.join(place, name))

    def _note_made(self, name: Any, folder: int = -1) -> None:
        if (path := path_given(name, folder)) and not os.path.lexists(path):
            self._made.add(_entry(path))

    def _check(self, verb: str, name: Any, folder: int = -1) -> None:
        path = path_given(name, folder)
        # `tempfile` tells of a new file as if it wrote over the folder.
        # A switch's link to a file that only the new save has leads nowhere yet.
        is_entry = os.path.isdir(path) or (os.path.islink(path) and not os.path.exists(path))
        is_there = os.path.isfile(path) or (verb != "overwrite" and is_entry)
        if not is_there or "__pycache__" in path or self._pid is None:
            return
        if threading.get_ident() in self._savers:
            return
        entry = Path(os.path.realpath(path)) if verb == "overwrite" else _entry(path)
        if not self._is_kept(verb, entry):
            if not self._may_be_news(verb, entry):
                return
            self._ask(verb, entry)
            self._ask_launcher()  # The job may have saved and ended meanwhile.
            if not self._is_kept(verb, entry):
                return
        why = f"this worker has restarted, and may not {verb} what the job has saved"
        logger.warning("%s, at %s. %s", why, entry, _ADVICE)
        if verb == "delete":
            # As in the job's first set-up. A script that allows for that goes on.
            raise FileNotFoundError(errno.ENOENT, f"{why}. {_ADVICE}", str(entry))
        raise Error(f"{why}, at {entry}. {_ADVICE}")

    def _is_kept(self, verb: str, entry: Path) -> bool:
        if not (self._is_late or self._has_named_job):
            return False
        places = (*reversed(entry.parents), entry)
        draft = next((each for each in places if _DRAFT.fullmatch(each.name)), None)
        is_jobs_draft = self._is_late and not (draft is None or draft in self._made)
        if is_jobs_draft or not self._saves.isdisjoint(places):
            return True
        if verb == "delete":  # A folder that holds a save is not empty, and so stays.
            return self._is_unlisted_save(entry)
        return entry.is_dir() and any(entry in save.parents for save in self._saves)

    def _may_be_news(self, verb: str, entry: Path) -> bool:
        """Whether the job may have saved it since it was last asked."""
        with suppress(OSError):
            is_own = entry in self._made
            if is_own and not (verb == "move" if entry.is_dir() else is_checkpoint(entry)):
                return False  # A scratch file, as many imports make.
            if self._is_unanswered and not self._is_late:
                return True
            is_changed = entry.lstat().st_ctime > self._asked_at - _SKEW_SECONDS
            return is_changed or time.time() > self._answered_at + _FRESH_SECONDS
        return False

    def _ask(self, verb: str, entry: Path) -> None:
        """A worker can no more join without an answer than be told what to spare, so it waits."""
        self._ask_launcher()
        may_be_lost = not (self._is_late or entry in self._made)
        is_removed = may_be_lost and verb in ("delete", "move")
        must_know = may_be_lost and _looks_saved(entry, verb)
        must_know |= is_removed and self._awaited is not None
        deadline, has_warned = time.monotonic() + _seconds("JOIN_TIMEOUT", _JOIN_SECONDS), False
        while must_know or not self._is_unanswered or time.time() > self._asked_at + _REST_SECONDS:
            doubt = self._ask_once(must_know)
            must_know |= is_removed and self._awaited is not None
            if doubt is None or not must_know:
                return
            why = f"only the job can tell whether this worker may {verb} {entry}, and {doubt}"
            # As in `join`, silence is waited out, or no relaunch would ever get past this line.
            is_silent = self._absence is not None and self._absence[0] is _Absence.SILENT
            is_silent &= self._awaited is None
            if self._is_unanswered and not is_silent and time.monotonic() > deadline:
                raise JoinError(f"{why}. {_IF_OVER if self._absence else _IF_NO_STORE}")
            if self._is_unanswered and not has_warned:
                has_warned = True
                logger.warning("%s. Waiting%s", why, f". {_IF_SILENT}" * is_silent)
            time.sleep(_POLL_SECONDS)

    def _ask_launcher(self) -> None:
        if self._pid is not None and (notes := _notes_of_launcher()):
            self._take(notes)

    def _ask_once(self, must_know: bool) -> str | None:
        """Returns why it is not yet known whether the job is running."""
        self._asked_at, self._is_unanswered = time.time(), True
        try:
            answer = _ask_job(is_thorough=True)
            if not isinstance(answer, Notes) and (saves := _saves_of_named_jobs()) is not None:
                self._has_named_job = True
                self._keep(saves)
            return self._hear(answer, must_know)
        except _NO_ANSWER as error:
            self._absence = None
            return str(error)

    def _hear(self, answer: Notes | _Absence, must_know: bool) -> str | None:
        if isinstance(answer, Notes):
            self._take(answer)
        elif not self._is_late:
            if self._absence is None or self._absence[0] is not answer:
                self._absence = answer, time.monotonic()
            lasted, self._awaited = time.monotonic() - self._absence[1], None
            is_recent = lasted < _seconds("REPLACE_AFTER", _REPLACE_SECONDS)
            if answer is _Absence.SILENT and is_recent and not (must_know and _is_relaunch()):
                return "its members are silent"
            if self._program is not None and (awaited := _yet_to_start(self._program)):
                self._awaited = awaited
                return f"its last run has ended, but {awaited} has not started again"
            if answer is _Absence.UNKNOWN and lasted < _REFILL_SECONDS:
                self._is_unanswered = False
                return "the store may have forgotten it"
            if not self._has_named_job:
                self.stop(is_training=False)
        self._answered_at, self._is_unanswered = time.time(), False
        return None

    def _is_unlisted_save(self, path: Path) -> bool:
        """One whose name only its writer knew: the script's own, or one that the rest missed."""
        since = self._began or self._founded
        if since is None or _identity(path) in self._written or path.is_symlink():
            return False
        if path in self._made and not self._scratch.isdisjoint(path.parents):
            return False
        with suppress(OSError):
            saved_at = path.stat().st_mtime + _TICK_SECONDS
            is_marked = path not in self._made and drafts.is_marked(path)
            is_writer = launcher_rank()[0] in (None, "0")
            if is_marked and not is_writer and saved_at > (self._founded or since):
                return True  # Only rank 0 writes anew what the set-up has saved alone.
            if saved_at > since:
                if self._began is None:  # What a set-up saves alone has a mark with no name.
                    return path not in self._made and bool(drafts._saved_as(path))
                return is_marked or is_checkpoint(path)
        return False

    def _take(self, notes: Notes) -> None:
        self._is_late, self._began = True, notes.began or self._began
        self._founded = notes.founded or self._founded
        self._keep(notes.saves)

    def _keep(self, saves: list[str]) -> None:
        for path in {*saves} - self._names:
            self._saves |= {_entry(path), Path(os.path.realpath(path))}
        self._names |= {*saves}


def path_given(name: Any, folder: int) -> str:
    """To a call that an audit hook is told of. Empty for a descriptor."""
    if not isinstance(name, str | bytes | os.PathLike):
        return ""
    return os.path.join(f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(name))


def is_checkpoint(path: Path) -> bool:
    """As `torch.save` or safetensors writes it."""
    with suppress(OSError), path.open("rb") as file:
        head = file.read(512)
        return (head.startswith(b"PK") and b"/data.pkl" in head) or path.suffix == ".safetensors"
    return False


def _looks_saved(path: Path, verb: str) -> bool:
    """With no store to name the saves. A set-up may rightly write its own files beside them."""
    if path.is_dir():
        return any(each.suffix in _SUFFIXES or drafts.is_marked(each) for each in path.rglob("*"))
    is_beside_one = verb in ("delete", "move") and _has_checkpoints(path.parent)
    return (
        is_beside_one or path.suffix in _SUFFIXES or drafts.is_marked(path) or is_checkpoint(path)
    )


@functools.lru_cache
def _has_checkpoints(folder: Path) -> bool:
    return any(each.suffix in _SUFFIXES for each in folder.glob("*"))


def _entry(path: str) -> Path:
    """Its real place, without following the name itself if that is a link."""
    return Path(os.path.realpath(Path(path).parent), Path(path).name)


keeper = _Keeper()
