"""Machines that go and come as their day says. On separate machines, run this once on each:

    python -m benchmarks.rehearsal.machine real FOLDER s3://bucket/exp --rank 7 --workers 1000

The environment names the coordinator and the bucket's keys. Shaping and cuts are left to you.
Then gather all the FOLDERs' files in one, for `python -m benchmarks.rehearsal.report FOLDER`.
"""

import pickle
import signal
import sys
import threading
import time
from collections.abc import Mapping
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path

import typer
from ringsum.core.errors import LOST
from ringsum.lab.faults import record
from ringsum.lab.site import Site
from ringsum.launch.process import Process

from benchmarks.rehearsal.day import DAYS, Day

DAY, EVENTS, LOGS = "day.pickle", "*.events.jsonl", "*.log.txt"
SIGNALS = {
    "warn": signal.SIGTERM,
    "freeze": signal.SIGSTOP,
    "vanish": signal.SIGSTOP,
    "thaw": signal.SIGCONT,
}
STUCK_AFTER_S = 300.0


def command(folder: Path) -> list[str]:
    return [sys.executable, "-m", f"{__package__}.worker", str(folder)]


class Machines(ExitStack):
    """The workers' output is to go to `hear`. `label` parts this one's files from others'."""

    def __init__(self, day: Day, folder: Path, label: str) -> None:
        super().__init__()
        folder.mkdir(parents=True, exist_ok=True)
        (folder / DAY).write_bytes(pickle.dumps(day))
        self.day = day
        self.note = self.enter_context(
            closing(record.Writer(folder / EVENTS.replace("*", label)))
        ).write
        self._log = self.enter_context((folder / LOGS.replace("*", label)).open("a", buffering=1))
        self.began = 0.0
        """When the first step was made, which all machines see at once."""
        self.has_begun, self.is_over = threading.Event(), threading.Event()
        self._heard_at = time.monotonic()

    def hear(self, name: str, line: str, is_error: bool) -> None:
        if is_error:
            self._log.write(f"{time.time():.3f} [{name}] {line}\n")
            return
        self._heard_at = time.monotonic()
        self.began = self.began or self._heard_at
        self.has_begun.set()
        if int(line) == self.day.steps:
            self.is_over.set()

    def keep(self, workers: Mapping[str, Process]) -> None:
        """They have been started. Returns when the job is over."""
        blows = [blow for blow in self.day.blows() if blow.name in workers]
        for name in workers:
            self.note("up", worker=name, why="the start")
        while not (self.is_over.wait(0.02) or any(it.returncode == 0 for it in workers.values())):
            while blows and self.began and time.monotonic() > self.began + blows[0].at:
                _, name, what, why = blows.pop(0)
                self.note(what, worker=name, why=why)
                self._strike(workers[name], what)
            if any(worker.returncode == LOST for worker in workers.values()):
                raise RuntimeError("the job has paused, as it does when too few would be left")
            if time.monotonic() > self._heard_at + STUCK_AFTER_S:
                raise TimeoutError(f"no step has been made in {STUCK_AFTER_S:.0f} s")
        for name, worker in workers.items():
            if name in self.day.sick or worker.is_frozen():
                worker.kill()
        for worker in workers.values():
            worker.wait(STUCK_AFTER_S)

    def _strike(self, worker: Process, what: str) -> None:
        if what == "up":
            worker.kill()
            for file in Path(worker.env["RINGSUM_STATE_DIR"]).glob(f"*.{worker.name}.*"):
                file.unlink()
            worker.start()
        else:
            worker.signal(SIGNALS.get(what, signal.SIGKILL))


def main(
    row: str,
    folder: Path,
    checkpoints: str,
    rank: int = typer.Option(help="Of this machine's first worker."),
    count: int = typer.Option(1, help="How many workers it has."),
    workers: int = 1000,
    values: float = 6e6,
    minutes: float = 20,
    seed: int = 0,
    card: str = typer.Option("eth0", help="The device whose bytes are counted."),
) -> None:
    day = replace(DAYS[row], workers=workers, values=int(values), minutes=minutes, seed=seed)
    racks = {name: rack for rack, names in day.topology.racks(day.names).items() for name in names}
    with Machines(day, folder, f"w{rank}") as machines, closing(Site(None)) as site:
        env = {"RINGSUM_WORKERS": str(workers), "RINGSUM_STATE_DIR": str(site.supervisor.directory)}
        env |= {"OMP_NUM_THREADS": "1", "CHECKPOINTS": checkpoints, "CARD": card}
        own = {}
        for name in day.names[rank : rank + count]:
            env |= {"RINGSUM_NAME": name, "RINGSUM_RANK": name[1:], "RINGSUM_RACK": racks[name]}
            own[name] = site.process(name, command(folder), env, machines.hear)
            own[name].start()
        machines.keep(own)


if __name__ == "__main__":
    typer.run(main)
