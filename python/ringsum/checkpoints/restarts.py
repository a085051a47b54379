"""Whether a restarted process should have found a job's folder, or is new to that job."""

from ringsum.core.launchers import is_restart

_saved: set[str] = set()


def note_saved(location: str) -> None:
    if is_restart():
        _saved.add(location)


def expects_a_folder() -> bool:
    """Not if the script was restarted in an earlier job, which it has since trained on."""
    return is_restart() and not _saved
