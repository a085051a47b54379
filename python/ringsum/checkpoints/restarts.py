"""Whether a restarted process should have found a job's folder, or is new to that job."""

from ringsum.core.launchers import is_restart
from ringsum.core.reporting import is_a_new_job

_saved: set[str] = set()


def note_saved(location: str) -> None:
    if is_restart():
        _saved.add(location)


def expects_a_folder() -> bool:
    """Not if the script was restarted before this job: by its launcher's word, or its own saves."""
    return is_restart() and not _saved and not is_a_new_job()
