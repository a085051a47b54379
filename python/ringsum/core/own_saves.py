"""Fences a leader's own `torch.save` to a path, though no other worker knows of that call.

It fills a draft that is named by its round, seals it, and looks for a later round's sealed draft,
and then for a later round's stamp in the file. If there is neither, it takes earlier drafts away
and renames its own. So of two leaders one sees the other, however they are paused.

An audit hook stops the leader's other calls, such as a rename, at a file with a later stamp.

Every replica has a `RANK` 0, so a replica's processes are all fenced so, whether or not they lead.

Two runs have no order, so a leader also asks the store whether its run has been replaced.
"""

import functools
import logging
import os
import re
import sys
import threading
import weakref
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ringsum.core import drafts, replaced
from ringsum.core.errors import Error
from ringsum.core.keeping import is_checkpoint, path_given

if TYPE_CHECKING:
    from ringsum.core.collectives import Collectives

logger = logging.getLogger("ringsum")

Opener = Callable[[Any], AbstractContextManager[Any]]
"""PyTorch's, which makes an archive at a path or in a buffer."""

_TOKEN = re.compile(r"\w+_(\d+)_(\d+)")
"""The writer and its attempt, the run, and the round."""
_STAMP = ".ringsum/"
_LEAST_BYTES = 256
"""No archive is smaller. A lock file is, and to open and close that would release its lock."""
_EVENTS = frozenset({"open", "os.truncate", "os.remove", "os.rename"})
_PROCESS = drafts.new_token()
_thread = threading.local()
_written: set[str] = set()
"""Each path that this process has given to `torch.save`, in any thread or round."""


def note_leader(calls: "Collectives") -> None:
    """Only the thread that was told so is known to write this round's state."""
    _thread.leader = weakref.ref(calls)
    _add_hook()


def open_archive(usual: Opener, file: Any) -> AbstractContextManager[Any]:
    calls, name = _leader(), getattr(file, "name", file)
    if calls is None or not isinstance(name, str | int) or not calls._may_write_as_leader():
        if isinstance(name, str) and not _is_hidden(name):
            _written.add(os.path.realpath(name))
        return usual(file)
    if not isinstance(file, str):
        return _stamped(usual(file), calls)
    path = Path(os.path.realpath(file))
    if _is_hidden(str(path)):
        return usual(file)
    if drafts.is_plain_file(file):
        return _Write(calls, file, path).open(usual)
    _spare_later(calls, [file])
    replaced.forget(file)
    return _stamped(usual(file), calls)


def _leader() -> "Collectives | None":
    return _thread.leader() if hasattr(_thread, "leader") else None


@contextmanager
def _stamped(opener: AbstractContextManager[Any], calls: "Collectives") -> Iterator[Any]:
    with opener as archive:
        yield archive
        if calls._saves_unasked or not calls._has_always_led:  # Else nobody could look for it.
            # Replicas that write one file in place, and at once, must write the same bytes.
            archive.write_record(f"{_STAMP}w_{_run_of(calls)}_{calls._place.round}", "", 0)


@functools.cache
def _add_hook() -> None:
    sys.addaudithook(_audit)


def _audit(event: str, given: tuple[Any, ...]) -> None:
    if event not in _EVENTS or (calls := _leader()) is None:
        return
    if not (calls._place.is_leader or calls._saves_unasked):
        return
    if event == "os.rename":
        source, target = path_given(given[0], given[2]), path_given(given[1], given[3])
        _spare_later(calls, [source, target])
        if not (_is_hidden(source) or _is_hidden(target)):
            replaced.note_left(target, source)
    elif event == "os.remove":
        _spare_later(calls, [path_given(*given)])
    elif event == "os.truncate" or given[2] & os.O_TRUNC:
        _spare_later(calls, [path := path_given(given[0], -1)])
        replaced.forget(path)


def _spare_later(calls: "Collectives", paths: list[str]) -> None:
    for path in () if any(map(_is_hidden, paths)) else paths:
        if _is_later(path, calls) and calls._may_write_as_leader():
            calls.note_overtaken()
            raise Error(
                f"{calls.name} has stalled, and may not touch {path}, which another worker may "
                "have saved in a later step. Save on every worker with model.save(state, path)"
            )


def _is_hidden(path: str) -> bool:
    """Part of a draft, which has a fence of its own."""
    if path.startswith("/proc/self/fd/"):
        path = os.path.join(os.path.realpath(os.path.dirname(path)), os.path.basename(path))
    return "/.ringsum-" in f"/{path}"


class _Write:
    def __init__(self, calls: "Collectives", name: str, path: Path) -> None:
        self._calls, self._name, self._round = calls, name, calls._place.round
        self._draft = drafts.FileDraft(str(path), _token(calls), Path(name).name)

    @contextmanager
    def open(self, usual: Opener) -> Iterator[Any]:
        draft, opener = self._draft, None
        try:
            with suppress(OSError, RuntimeError):
                draft.begin()
                opener = usual(str(draft.new))
            if opener is None and not draft.is_taken:  # As in a folder that allows no new names.
                _spare_later(self._calls, [self._name])
                replaced.forget(self._name)
                with _stamped(usual(self._name), self._calls) as archive:
                    yield archive
                return
            try:
                with _stamped(opener or usual(os.devnull), self._calls) as archive:
                    yield archive
                is_published = self._publish()
            except (OSError, RuntimeError):
                if not draft.is_taken:
                    raise
                is_published = False
            if not is_published:
                why = "%s: it leaves %s as it is, since a later leader may have saved it"
                logger.warning(why, self._calls.name, self._name)
                self._calls.note_overtaken()
        finally:
            drafts.delete([draft.folder])

    def _publish(self) -> bool:
        draft = self._draft
        draft.seal()
        others = {
            token: _round_of(token, self._calls)
            for token in draft.others()
            if _TOKEN.fullmatch(token) and not token.startswith(_writer(self._calls))
        }
        later = [token for token, round in others.items() if round > self._round]
        if any(map(draft.has_sealed, later)) or _is_later(draft.path, self._calls):
            return False
        if self._may_be_the_next_runs() and replaced.objection(self._calls, lambda: True):
            return False
        fenced = draft.fence(token for token, round in others.items() if round < self._round)
        replaced.note_left(draft.path, draft.new)
        draft.put_in_place()
        drafts.delete(fenced)
        return True

    def _may_be_the_next_runs(self) -> bool:
        """A new checkpoint that is not this process's, though its run has had no other leader."""
        calls, path = self._calls, self._draft.path
        is_alone = calls._has_always_led and not calls._saves_unasked
        is_foreign = str(path) not in _written and replaced.may_be_anothers(path)
        return is_alone and is_foreign and is_checkpoint(path)


def _writer(calls: "Collectives") -> str:
    return f"{_PROCESS}{zlib.crc32(calls.name.encode()):x}"


def _token(calls: "Collectives") -> str:
    return f"{_writer(calls)}{drafts.new_token()}_{_run_of(calls)}_{calls._place.round}"


def _run_of(calls: "Collectives") -> int:
    ring = calls._set_up.ring
    return 0 if ring is None else ring._run


def _round_of(token: str, calls: "Collectives") -> int:
    """-1 unless it is of this run. An earlier one had rounds too."""
    match = _TOKEN.fullmatch(token)
    return int(match[2]) if match and int(match[1]) == _run_of(calls) else -1


def _is_later(path: Path | str, calls: "Collectives") -> bool:
    if (round := _round_of(_stamp(path), calls)) > calls._place.round:
        return True
    if not (_may_be_archive(path) and is_checkpoint(Path(path)) and calls._may_write_as_leader()):
        return False
    # The ring waits for a leader only so long, so a file that it never wrote is no cause to wait.
    return bool(replaced.objection(calls, lambda: round < 0 and replaced.has_changed(path)))


def _may_be_archive(path: Path | str) -> bool:
    with suppress(OSError, ValueError):
        return os.path.isfile(path) and os.path.getsize(path) >= _LEAST_BYTES
    return False


def _stamp(path: Path | str) -> str:
    with suppress(Exception):  # The file may hold anything.
        if _may_be_archive(path):
            with zipfile.ZipFile(path) as archive:
                for name in archive.namelist():
                    if f"/{_STAMP}" in name:
                        return name.rpartition("/")[2]
    return ""
