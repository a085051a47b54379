"""Keeps a run that another has replaced, and that lives on, from that one's files.

Two runs have no order on the disk, so a writer asks the store once its draft exists. A run that
begins later sees that draft, and takes it away. An outage must lose no save, so with no answer a
writer goes on if no later run can have made what it replaces, and otherwise waits.
"""

import logging
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ringsum import _core

if TYPE_CHECKING:
    from ringsum.core.collectives import Collectives

logger = logging.getLogger("ringsum")

_BEGAN = time.time()
_POLL_SECONDS = 0.25
FOR_GOOD = 3
"""A ring's `_has_finished` once its process has joined another, whose the exit code then is."""
Left = dict[str, tuple[int, int] | None]
_left: Left = {}
"""What this process last put under each name."""
_heard: Left = {}
"""What a save that it had a part in did. That may be an old one, or on another machine's disk."""


def note_left(path: Path | str, source: Path | str) -> Left:
    """Before the rename. After it, and a stall, the name might stand for another run's file."""
    _left.update(left := {os.path.realpath(path): _identity(source)})
    return left


def hear_of(left: Left) -> None:
    """From a save's writer. Any worker may be the next one."""
    _heard.update(left)


def forget(path: Path | str) -> None:
    _left.pop(os.path.realpath(path), None)


def has_changed(path: Path | str) -> bool:
    """Whether this process had left something there, and something else is there now."""
    found = _identity(path)
    return found is not None and _left.get(os.path.realpath(path), found) != found


def may_be_anothers(path: Path) -> bool:
    with suppress(OSError):
        is_new = path.stat().st_ctime > _BEGAN
        if _heard.get(os.path.realpath(path)) == _identity(path):
            return False
        return has_changed(path) or (is_new and os.path.realpath(path) not in _left)
    return False


def objection(calls: "Collectives", is_in_doubt: Callable[[], bool]) -> str | None:
    """Why this worker may change no file of the job's."""
    ring = getattr(calls._set_up.ring, "_real", calls._set_up.ring)
    deadline, has_warned = time.monotonic() + calls.timeout / 2, False
    # A child cannot tell its siblings' files from another run's, so it would wait at every one.
    may_wait = os.getpid() == calls._pid
    while (answer := ring is not None and _ask(ring)) is None and may_wait and is_in_doubt():
        why = "the store does not answer clearly, and a later run may have saved that name"
        if time.monotonic() > deadline:
            return f"{why}. Start the store"
        if not has_warned:
            has_warned = True
            logger.warning("%s: its save waits, since %s", calls.name, why)
        time.sleep(_POLL_SECONDS)
    return "another run has taken this one's place, so end this one" if answer else None


def _ask(ring: Any) -> bool | None:
    if os.getpid() == ring._pid:
        return ring._core.is_replaced()  # type: ignore[no-any-return]
    with suppress(OSError, ValueError):
        run = _core.Observer(*ring._store).stored_run()
        # Its parent may since have closed this run, and rightly gone on to the next.
        has_finished = ring._has_finished[0] and not ring._exit.has_failed()
        has_finished |= ring._has_finished[0] == FOR_GOOD
        return run not in (None, ring._run) and not has_finished
    return None


def _identity(path: Path | str) -> tuple[int, int] | None:
    """A rename keeps it."""
    with suppress(OSError, ValueError):
        return (found := os.stat(path)).st_ino, found.st_mtime_ns
    return None
