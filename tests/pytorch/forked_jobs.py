"""For scripts that import a framework once, and fork each worker, so that a restart is quick."""

import json
import multiprocessing
import os
import signal
import sys
import time
import warnings
from multiprocessing.connection import wait
from pathlib import Path

import ringsum
import torch._dynamo  # An optimizer would import it in every worker.
from ringsum.core import ending

_FORK = multiprocessing.get_context("fork")
_LIMIT_SECONDS = 400


def run(work, workers, *, restarts=False, **settings):
    """Runs `work(rank)` as a job, and returns the exit codes. Settings go in the environment.

    `restarts` may be the exit codes after which a worker restarts. Otherwise that is a kill's.
    """
    lost = {-signal.SIGKILL} if restarts is True else restarts or set()
    ours, theirs = _FORK.Pipe()
    (store := _FORK.Process(target=_serve, args=(theirs,))).start()
    settings |= {"coordinator": ours.recv(), "workers": workers, "threads": 1}
    settings["state_dir"] = f"state-{store.pid}"
    env = {f"RINGSUM_{name.upper()}": str(value) for name, value in settings.items()}

    def start(rank):
        place = {"RANK": str(rank), "LOCAL_RANK": str(rank), "WORLD_SIZE": str(workers)}
        (process := _FORK.Process(target=_work, args=(work, rank, env | place))).start()
        return process

    processes, deadline = [*map(start, range(workers))], time.monotonic() + _LIMIT_SECONDS
    try:
        while True:
            for rank, process in enumerate(processes):
                if process.exitcode in lost:
                    processes[rank] = start(rank)
            codes = [each.exitcode for each in processes]
            if 1 in codes or not (None in codes or lost.intersection(codes)):
                return codes
            assert time.monotonic() < deadline, codes
            wait([each.sentinel for each in processes if each.exitcode is None], 0.5)
    finally:
        for process in (*processes, store):
            process.kill()
            process.join()


def _serve(pipe):
    with ringsum.Coordinator() as coordinator:
        pipe.send(coordinator.url)
        multiprocessing.parent_process().join()


def _work(work, rank, env):
    os.environ.update(env)
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    torch.manual_seed(0)
    work(rank)
    for ring in [*ending._unfinished]:
        ending.close(ring)  # A forked process runs no exit handler.


def note(kind, value=None):
    with open(f"{kind}.notes", "a") as file:
        file.write(json.dumps(value) + "\n")


def notes(kind):
    path = Path(f"{kind}.notes")
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def once(name):
    """True the first time, on whichever worker."""
    try:
        Path(f"{name}.once").touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def wait_until(condition):
    while not condition():
        time.sleep(0.01)


def die():
    os.kill(os.getpid(), signal.SIGKILL)


def freeze():
    note("frozen", os.getpid())
    os.kill(os.getpid(), signal.SIGSTOP)


def wake():
    """The worker that froze last."""
    pid = notes("frozen")[-1]
    wait_until(lambda: Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T")
    os.kill(pid, signal.SIGCONT)


def main(cases):
    """The arguments are a folder, the name of a function, and that function's own."""
    os.chdir(sys.argv[1])
    cases[sys.argv[2]](*sys.argv[3:])
