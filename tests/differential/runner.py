"""Runs one launch of a script as real processes, forked so that they need not import PyTorch."""

import ctypes
import dataclasses
import json
import os
import shutil
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import record
from generator import HEARTBEAT_TIMEOUT, Case, Launch

_LIMIT_SECONDS = 90
"""Without a step that no worker had made before. Also in all, if none restarts."""
_SECONDS_FOR_A_RESTART = 30
_RESTART_SECONDS = 0.1
_MOST_LIVES = 20
_PR_SET_PDEATHSIG = 1


def fork(work: Callable[[], object]) -> int:
    """The child never returns, and dies with its parent."""
    sys.stdout.flush()
    if pid := os.fork():
        return pid
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        work()
        sys.stdout.flush()
        os._exit(0)
    except BaseException:
        sys.excepthook(*sys.exc_info())
        os._exit(70)


def run(case: Case, launch: Launch, folder: Path) -> None:
    """Leaves in `folder` the record, each worker's log, and the script's files as they ended up."""
    (folder / "state").mkdir(parents=True)
    reading, writing = os.pipe()
    coordinator = fork(lambda: _coordinate(writing))
    os.close(writing)
    url = os.read(reading, 200).decode()
    running: dict[int, tuple[int, int]] = {}
    due: list[tuple[float, Callable[[], None]]] = []

    def start(rank: int, life: int) -> None:
        running[fork(lambda: _work(case, launch, folder, url, rank, life))] = rank, life

    def thaw(pid: int) -> None:
        if pid in running:
            record.write(folder, "thaw", rank=running[pid][0], life=running[pid][1])
            os.kill(pid, signal.SIGCONT)

    def kill_all(why: str) -> None:
        due.clear()
        for pid, (rank, life) in running.items():
            record.write(folder, why, rank=rank, life=life)
            os.kill(pid, signal.SIGKILL)
        for pid, (rank, life) in running.items():
            code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            record.write(folder, "exit", rank=rank, life=life, code=code)
        running.clear()

    for rank in range(launch.workers):
        start(rank, 0)
    deadline = latest = time.monotonic() + _LIMIT_SECONDS
    while running or due:
        now = time.monotonic()
        if now > deadline:
            deadline = min(latest, _last_progress(folder) + _LIMIT_SECONDS)
        if now > deadline:
            kill_all("hang")
        for action in [action for action in due if action[0] < now]:
            due.remove(action)
            action[1]()
        pid, status = os.waitpid(-1, os.WNOHANG | os.WUNTRACED)
        if pid not in running:
            time.sleep(0.01)
            continue
        rank, life = running[pid]
        ours = (e for e in record.read(folder) if (e.rank, e.life) == (rank, life))
        faults = [event.fault for event in ours if event.kind == "fault"]
        if os.WIFSTOPPED(status):
            seconds = [fault["seconds"] for fault in faults if fault["kind"] == "freeze"][-1]
            due.append((now + seconds, lambda pid=pid: thaw(pid)))
            continue
        del running[pid]
        record.write(folder, "exit", rank=rank, life=life, code=os.waitstatus_to_exitcode(status))
        kinds = {fault["kind"] for fault in faults}
        if "crash" in kinds:
            kill_all("crash")
        elif "restart" in kinds and life < _MOST_LIVES:
            latest += _SECONDS_FOR_A_RESTART
            due.append((now + _RESTART_SECONDS, lambda r=rank, n=life: start(r, n + 1)))
    os.kill(coordinator, signal.SIGKILL)
    os.waitpid(coordinator, 0)
    shutil.copytree(folder.parent / "files", folder / "files")


def _last_progress(folder: Path) -> float:
    """When the furthest step was first made."""
    events = record.read(folder) if (folder / "record.jsonl").exists() else []
    steps = [event for event in events if event.kind == "step"]
    return max(steps, key=lambda event: event.step).t if steps else 0.0


def _coordinate(pipe: int) -> None:
    import ringsum

    coordinator = ringsum.Coordinator()
    os.write(pipe, coordinator.url.encode())
    signal.pause()


def _work(case: Case, launch: Launch, folder: Path, url: str, rank: int, life: int) -> NoReturn:
    log = os.open(folder / f"w{rank}.{life}.log", os.O_WRONLY | os.O_CREAT)
    os.dup2(log, 1)
    os.dup2(log, 2)
    given = dataclasses.asdict(launch) | {"rank": rank, "life": life, "launch": str(folder)}
    given |= {"files": str(folder.parent / "files"), "uses_leader": "leader" in case.features}
    settings = {
        "DIFFERENTIAL": json.dumps(given),
        "RINGSUM_COORDINATOR": url,
        "RINGSUM_NAME": f"w{rank}",
        "RINGSUM_STATE_DIR": folder / "state",
        "RINGSUM_HEARTBEAT_TIMEOUT": HEARTBEAT_TIMEOUT,
        "RINGSUM_STRAGGLER_WAIT": 0.1 if launch.skips else "inf",
        "RINGSUM_JOIN_TIMEOUT": 10,
        **dict.fromkeys(["RINGSUM_RANK", "RANK"], rank),
        **dict.fromkeys(["RINGSUM_WORKERS", "WORLD_SIZE"], launch.workers),
    }
    os.environ.update({key: str(value) for key, value in settings.items()})
    sys.argv = ["train.py", "--steps", str(launch.steps)]
    # These two calls are what `python script.py` makes, so the interpreter ends as it would there.
    program = f"import probe; probe.run({str(folder.parent / 'train.py')!r}, globals())"
    has_raised = ctypes.pythonapi.PyRun_SimpleStringFlags(program.encode(), None)
    ctypes.pythonapi.Py_Exit(int(bool(has_raised)))
    raise AssertionError
