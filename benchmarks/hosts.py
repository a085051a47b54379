"""How long a `Job` under real agents takes to get over its hosts' troubles, on loopback.

python -m benchmarks.hosts warm-spare --repeats 3
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import psutil
import ringsum
from ringsum.launch.board import Board
from ringsum.launch.roster import host_of

HOSTS, STEP_SECONDS = "abcd", 1.5
SCRIPT = f"""
import json, os, time, torch
from ringsum.torch import Batches, Job
model = torch.nn.Linear(1024, 1024)
optimizer = torch.optim.AdamW(model.parameters())
job = Job(model, optimizer, checkpoints="exp", progress=False)

def loss(items):
    time.sleep({STEP_SECONDS})
    return model(torch.randn(4, 1024)).square().mean()

def update():
    optimizer.step()
    if job.members.get(os.environ["RINGSUM_NAME"]):
        line = {{"host": os.environ["RINGSUM_HOST"], "step": job.step, "time": time.time()}}
        with open("steps", "a") as file:
            print(json.dumps(line), file=file)

job.run(loss, Batches(range(10**5), 1), epochs=1, update=update)
"""
T = TypeVar("T")


def until(condition: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + 900
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(0.02)
    return value


class Hosts:
    def __init__(self, folder: Path, url: str, options: list[str]) -> None:
        self.folder, self.options, self.agents = folder, options, dict[str, psutil.Popen]()
        self.env = os.environ | {"RINGSUM_COORDINATOR": url, "RINGSUM_JOB": folder.name}
        self.env |= {"OMP_NUM_THREADS": "1"}
        self.board = Board(url, folder.name)
        (folder / "train.py").write_text(SCRIPT)
        (folder / "steps").touch()

    def command(self, *words: str) -> psutil.Popen:
        with (self.folder / "log").open("a") as log:
            command = [sys.executable, "-m", "ringsum", *words]
            return psutil.Popen(
                command, cwd=self.folder, env=self.env, stdout=log, stderr=subprocess.STDOUT
            )

    def start(self, names: str) -> None:
        for name in names:
            options = f"--hosts={len(HOSTS)}", f"--host={name}", *self.options
            self.agents[name] = self.command("run", *options, "--", sys.executable, "train.py")

    def signal(self, number: int, names: str, *, spares_agents: bool = False) -> None:
        for agent in map(self.agents.__getitem__, names):
            with suppress(psutil.Error):
                for process in agent.children(recursive=True) + [agent] * (not spares_agents):
                    process.send_signal(number)

    def steps(self, host: str = "", since: float = 0.0) -> list[dict[str, Any]]:
        """Those in which that host, or any, has counted."""
        lines = map(json.loads, (self.folder / "steps").read_text().split("\n")[:-1])
        return [it for it in lines if host in ("", it["host"]) and it["time"] > since]

    def is_seated(self, host: str) -> bool:
        roster = self.board.roster()
        return bool(roster and host in [host_of(seat.agent) for seat in roster.seats])

    def close(self) -> None:
        self.signal(signal.SIGKILL, "".join(self.agents))
        for agent in self.agents.values():
            agent.wait()


@contextmanager
def training(*options: str, spares: str = "") -> Iterator[Hosts]:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        url = stack.enter_context(ringsum.Coordinator("127.0.0.1:0")).url
        stack.callback((hosts := Hosts(folder, url, [*options])).close)
        hosts.start(HOSTS)
        until(hosts.steps)
        hosts.start(spares)
        until(lambda: hosts.steps()[-1]["step"] >= 12)
        yield hosts


def spare(*options: str) -> str:
    with training(*options, spares="e") as hosts:
        hosts.signal(signal.SIGKILL, "b")
        lost = time.time()
        seated = until(lambda: hosts.is_seated("e") and time.time())
        first = until(lambda: hosts.steps("e"))[0]
        missed = first["step"] - hosts.steps(since=seated)[0]["step"]
        return (
            f"seated after {seated - lost:.1f} s, and counts {first['time'] - seated:.1f} s "
            f"later, after {missed} steps without it"
        )


def hung_host(*options: str) -> str:
    with training(spares="e") as hosts:
        hosts.signal(signal.SIGSTOP, "b", spares_agents=True)
        # SIGCONT follows the agent's SIGTERM, so the workers are stopped again and again.
        began, drain = time.time(), hosts.command("drain", "b", *options)
        until(lambda: hosts.signal(signal.SIGSTOP, "b", spares_agents=True) or drain.poll() == 0)
        return f"drained in {time.time() - began:.1f} s"


def power_cut() -> str:
    with training("--wait=5") as hosts:
        hosts.signal(signal.SIGSTOP, "cd")  # Unlike a kill, it closes no connection.
        lost = time.time()
        until(lambda: "the survivors have saved" in (hosts.folder / "log").read_text())
        seconds, last = time.time() - lost, hosts.steps()[-1]["step"]
        hosts.close()
        hosts.start("fg")
        again = last + 1 - until(lambda: hosts.steps("f"))[0]["step"]
        return f"saved after {seconds:.1f} s; of {last + 1} steps, {again} are done again"


EVENTS: dict[str, Callable[[], str]] = {
    "cold-spare": spare,
    "warm-spare": partial(spare, "--warm-spares"),
    "drain-now": partial(hung_host, "--now"),
    "power-cut": power_cut,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.hosts", description=__doc__)
    parser.add_argument("events", nargs="+", choices=EVENTS)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for event in options.events * options.repeats:
        print(f"{event}: {EVENTS[event]()}", flush=True)


if __name__ == "__main__":
    main()
