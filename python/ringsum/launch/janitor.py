"""Cleans up after a launcher that was killed outright. Runs as a process of its own.

The launcher writes "+PID" when it starts a process group and "-PID" when that has ended. Once the
pipe closes, for whatever reason, the groups that remain are killed and the directory is removed.
"""

import os
import shutil
import signal
import sys
from contextlib import suppress


def main(directory: str) -> None:
    # Slurm and systemd signal every process of a job, and kill the launcher some time later.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, signal.SIG_IGN)
    groups = set()
    for line in sys.stdin:
        if line.startswith("+"):
            groups.add(int(line[1:]))
        else:
            groups.discard(int(line[1:]))
    for group in groups:
        with suppress(ProcessLookupError):
            os.killpg(group, signal.SIGKILL)
    # A process that is dying may still add a file.
    for _ in range(3):
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    main(sys.argv[1])
