"""Small disks in memory, which can really be filled."""

import errno
import os
from pathlib import Path

from machines import sh

FILLER = ".filler"


def mount(folder, megabytes):
    folder.mkdir(exist_ok=True)
    sh(f"mount -t tmpfs -o size={megabytes}m small {folder}")
    return folder


def fill(folder, but=0):
    """Takes all its free bytes but so many."""
    room = os.statvfs(folder)
    with open(Path(folder, FILLER), "ab") as file:
        if (free := room.f_bavail * room.f_frsize - but) > 0:
            try:
                os.posix_fallocate(file.fileno(), file.tell(), free)
            except OSError as error:  # Another writer has just taken some.
                if error.errno != errno.ENOSPC:
                    raise
                fill(folder, but)


def free(folder):
    Path(folder, FILLER).unlink()
