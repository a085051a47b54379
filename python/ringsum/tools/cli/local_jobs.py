"""Lets `ringsum status` find a job that `ringsum run` has started on this machine.

The launcher leaves the job's address and secret in its scratch folder, which only its user can read
and which goes when it does.
"""

import json
import os
import tempfile
from contextlib import suppress
from pathlib import Path

from ringsum.lab import Fleet

_FILE = "job.json"
VARIABLES = ("RINGSUM_COORDINATOR", "RINGSUM_JOB", "RINGSUM_SECRET")


def publish(fleet: Fleet) -> None:
    (fleet.directory / _FILE).write_text(json.dumps({key: fleet.env[key] for key in VARIABLES}))


def running() -> list[dict[str, str]]:
    """The variables of each of this user's jobs."""
    jobs = []
    for parent in {"/dev/shm", tempfile.gettempdir()}:
        for folder in Path(parent).glob("ringsum-*"):
            with suppress(OSError, ValueError):
                if folder.lstat().st_uid == os.geteuid():
                    jobs.append(json.loads((folder / _FILE).read_text()))
    return jobs
