"""Fences a leader's own `torch.save` to a path, though no other worker knows of that call.

It fills a draft that is named by its round, seals it, and looks for a later round's sealed draft,
and then for a later round's stamp in the file. If there is neither, it takes earlier drafts away
and renames its own. So of two leaders one sees the other, however they are paused.
"""

import logging
import os
import re
import threading
import weakref
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ringsum import drafts

if TYPE_CHECKING:
    from ringsum.collectives import Collectives

logger = logging.getLogger("ringsum")

Opener = Callable[[Any], AbstractContextManager[Any]]
"""PyTorch's, which makes an archive at a path or in a buffer."""

_TOKEN = re.compile(r"\w+_(\d+)_(\d+)")
"""The writer and its attempt, the run, and the round."""
_STAMP = ".ringsum/"
_PROCESS = drafts.new_token()
_thread = threading.local()


def note_leader(calls: "Collectives") -> None:
    """Only the thread that was told so is known to write this round's state."""
    _thread.leader = weakref.ref(calls)


def open_archive(usual: Opener, file: Any) -> AbstractContextManager[Any]:
    calls = _thread.leader() if hasattr(_thread, "leader") else None
    if calls is None or not isinstance(file, str) or not calls._may_write_as_leader():
        return usual(file)
    path = Path(os.path.realpath(file))
    if any(part.startswith(".ringsum-") for part in path.parts) or not drafts.is_plain_file(file):
        return usual(file)
    return _Write(calls, file, path).open(usual)


class _Write:
    def __init__(self, calls: "Collectives", name: str, path: Path) -> None:
        self._calls, self._name, self._round = calls, name, calls._place.round
        self._writer = f"{_PROCESS}{zlib.crc32(calls.name.encode()):x}"
        self._token = f"{self._writer}{drafts.new_token()}_{_run_of(calls)}_{self._round}"
        self._draft = drafts.FileDraft(str(path), self._token, Path(name).name)

    @contextmanager
    def open(self, usual: Opener) -> Iterator[Any]:
        draft, opener = self._draft, None
        try:
            with suppress(OSError, RuntimeError):
                draft.begin()
                opener = usual(str(draft.new))
            if opener is None and not draft.is_taken:  # As in a folder that allows no new names.
                with usual(self._name) as archive:
                    yield archive
                return
            try:
                with opener or usual(os.devnull) as archive:
                    yield archive
                    if not self._calls._has_always_led:  # Else no earlier leader could look for it.
                        archive.write_record(_STAMP + self._token, "", 0)
                is_published = self._publish()
            except (OSError, RuntimeError):
                if not draft.is_taken:
                    raise
                is_published = False
            if not is_published:
                why = "%s: it leaves %s as it is, since a later step's leader has saved it"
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
            if _TOKEN.fullmatch(token) and not token.startswith(self._writer)
        }
        later = [token for token, round in others.items() if round > self._round]
        if any(map(draft.has_sealed, later)) or _is_later(draft.path, self._calls):
            return False
        fenced = draft.fence(token for token, round in others.items() if round < self._round)
        draft.put_in_place()
        drafts.delete(fenced)
        return True


def _run_of(calls: "Collectives") -> int:
    ring = calls._set_up.ring
    return 0 if ring is None else ring._run


def _round_of(token: str, calls: "Collectives") -> int:
    """-1 unless it is of this run. An earlier one had rounds too."""
    match = _TOKEN.fullmatch(token)
    return int(match[2]) if match and int(match[1]) == _run_of(calls) else -1


def _is_later(path: Path | str, calls: "Collectives") -> bool:
    return _round_of(_stamp(path), calls) > calls._place.round


def _stamp(path: Path | str) -> str:
    with suppress(Exception), zipfile.ZipFile(path) as archive:  # The file may hold anything.
        for name in archive.namelist():
            if f"/{_STAMP}" in name:
                return name.rpartition("/")[2]
    return ""
