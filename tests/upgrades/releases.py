"""Earlier releases, built from the repository's history into build/releases."""

import fcntl
import os
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).parents[2]
SCRIPTS = Path(__file__).with_name("scripts")
FIRST, SECOND, THIRD, LAST = "ace43432", "a7a2fd91", "366eaa30", "02a09384"
RINGSUM = [sys.executable, "-m", "ringsum"]


def made_once(name: str, make: Callable[[Path], object]) -> Path:
    """A folder that `make` has filled, in this run of the tests or in an earlier one."""
    folder = ROOT / "build/releases" / name
    folder.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (done := Path(f"{folder}.done")).exists():
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            make(folder)
            done.touch()
    return folder


def source(release: str) -> Path:
    def unpack(folder: Path) -> None:
        archive = subprocess.check_output(["git", "archive", release], cwd=ROOT)
        subprocess.run(["tar", "-xm"], input=archive, cwd=folder, check=True)

    return made_once(f"{release}/source", unpack)


def environment(release: str | None) -> dict[str, str]:
    """That in which Python imports this release, or with `None` today's code."""

    def install(folder: Path) -> None:
        pip = [sys.executable, "-m", "pip", "install", "-q", "--no-deps", "--target", folder]
        subprocess.run([*pip, source(release)], check=True)
        shutil.rmtree(source(release) / "target", ignore_errors=True)

    paths = [made_once(f"{release}/package", install)] if release else []
    return os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": ":".join([*map(str, paths), os.environ["PYTHONPATH"]]),
        "OMP_NUM_THREADS": "1",
    }


def run(release: str | None, folder: Path, *command: object) -> subprocess.CompletedProcess[str]:
    """The result's `stdout` has both streams."""
    return subprocess.run(
        [*map(str, command)],
        cwd=folder,
        env=environment(release),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
