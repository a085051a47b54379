"""Whether a restarted process should have found a job's folder, or is new to that job."""

import os

from ringsum.core.launchers import is_restart

_found: set[str] = set()
_saved: set[str] = set()


def note_found(location: str) -> None:
    if is_restart():
        _found.add(_parent(location))


def note_saved(location: str) -> None:
    if is_restart():
        _saved.add(location)


def expects(location: str) -> bool:
    """Not if the script was restarted in an earlier job, or that job's folder lies beside it."""
    return is_restart() and not _saved and _parent(location) not in _found


def _parent(location: str) -> str:
    return os.path.dirname(
        location.rstrip("/") if "://" in location else os.path.realpath(location)
    )
