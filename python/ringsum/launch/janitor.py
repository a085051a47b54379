"""Cleans up after a launcher that was killed outright. Runs as a process of its own.

The kernel kills its workers' process groups, by their lifelines. Once the launcher's pipe closes,
for whatever reason, this kills the scripts that have left those groups, and removes the directory.
"""

import os
import shutil
import signal
import sys
from contextlib import suppress
from pathlib import Path


def kill_strays(directory: Path, worker: str = "w*") -> None:
    """Kills those that joined a job from another process group, as the children of torchrun do.

    Each has left a file, as `core/reporting.py` says. Its number may since have been used again.
    """
    for report in directory.glob(f"joined-{worker}/*"):
        with suppress(OSError):
            variables = Path("/proc", report.name, "environ").read_bytes().split(b"\0")
            if b"_RINGSUM_REPORTS=" + bytes(directory) in variables:
                os.killpg(os.getpgid(int(report.name)), signal.SIGKILL)
    for folder in directory.glob(f"joined-{worker}"):
        shutil.rmtree(folder, ignore_errors=True)


def main(directory: str) -> None:
    # Slurm and systemd signal every process of a job, and kill the launcher some time later.
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2):
        signal.signal(number, signal.SIG_IGN)
    sys.stdin.read()
    kill_strays(Path(directory))
    # A process that is dying may still add a file.
    for _ in range(3):
        shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    main(sys.argv[1])
