"""One job on this machine: its store, its workers and what they are told."""

import json
import os
import secrets
import signal
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from queue import Empty
from typing import Any

from ringsum import _core
from ringsum.core.errors import BROKEN, LOST
from ringsum.core.reporting import FINISHED, LOCKSTEP, PAUSED, REPORTS
from ringsum.lab import replica
from ringsum.lab.errors import LabError
from ringsum.lab.network import Network
from ringsum.lab.process import Process, kill_together
from ringsum.lab.site import Output, Site, print_prefixed, raise_descriptor_limit
from ringsum.lab.stores import StoreKind
from ringsum.lab.topology import Topology

_LOOK_EVERY_SECONDS = 0.5
_LAST_WORDS_SECONDS = 3.0
"""How long the rest of a lockstep job have to name a loss, before they are killed."""
_WATCHDOG_SECONDS = 1.5
"""One that outlives another's exit on a loss by so long is frozen or cut off."""


class Fleet:
    """Workers w0, w1, ... all run `command`, on loopback or, given a `topology`, in a lab.

    With `processes`, each is a replica of so many. Nothing runs until `start`. Leaving the `with`
    block ends and removes everything. Unless the coordinator `has_disk`, it comes back from a
    restart empty, which is the harder case to test.
    """

    def __init__(
        self,
        command: Sequence[str],
        workers: int,
        *,
        processes: int | None = None,
        store: StoreKind = StoreKind.COORDINATOR,
        has_disk: bool = False,
        topology: Topology | None = None,
        env: Mapping[str, str] | None = None,
        output: Output = print_prefixed,
    ) -> None:
        raise_descriptor_limit()
        names = [f"w{rank}" for rank in range(workers)]
        self.secret = os.environ.get("RINGSUM_SECRET") or secrets.token_urlsafe(32)
        self._output, self._processes = output, processes
        self._deadline: float | None = None
        """When the workers that have been asked to stop are killed."""
        self._generation = 0
        if processes:
            command = [sys.executable, "-I", "-S", replica.__file__, str(processes), *command]
        with ExitStack() as stack:
            network = None
            if topology:
                network = stack.enter_context(closing(Network(topology, names, store.hosts)))
            self.site = stack.enter_context(closing(Site(network)))
            self.store = store.create(self.site, self.secret, has_disk)
            self.env = {**self._job_env(names), **(env or {})}
            """What every worker is told, on top of our own environment."""
            self.workers = {
                name: self.site.process(name, command, self._worker_env(name, rank), output)
                for rank, name in enumerate(names)
            }
            self._cleanup = stack.pop_all()

    def __enter__(self) -> "Fleet":
        return self

    def __exit__(self, *exception: object) -> None:
        self._cleanup.close()

    @property
    def network(self) -> Network:
        if self.site.network is None:
            raise LabError("this job runs on loopback, and only the lab has links to slow or cut")
        return self.site.network

    @property
    def directory(self) -> Path:
        """Scratch space, in shared memory if possible, that goes when the fleet does."""
        return self.site.supervisor.directory

    def start(self) -> None:
        self.store.start()
        for worker in self.workers.values():
            worker.start()
            if self._deadline is not None:  # The signal came in between.
                worker.ask_to_stop()

    def ask_to_stop(self, grace: float) -> None:
        """Sends the workers SIGTERM. `wait` then restarts nobody, and kills who outlasts `grace`.

        It takes no lock, so that a signal's handler may call it.
        """
        self._deadline = time.monotonic() + grace
        for worker in self.workers.values():
            worker.ask_to_stop()

    def warn(self, number: int) -> None:
        """Sends a signal to the workers' processes that handle it. It takes no lock either."""
        for worker in self.workers.values():
            worker.warn(number)

    def wait(self, restarts: int = 0, *, keeps_store: bool = False) -> int:
        """Waits for all the workers, starting each one that fails again up to `restarts` times.

        In lockstep, or after exit code 75, all start again together. Returns 0 if every worker's
        last run succeeded, and else the code of the first to fail for good, as a shell would give
        it. With `keeps_store`, a member of the store that ends is started again.
        """
        started = [worker for worker in self.workers.values() if worker.starts]
        waiting = started.copy()
        failures: dict[Process, int] = {}
        """The exit code of each worker's last run that failed by itself."""
        first_failure = 0
        while waiting:
            is_stranded = self._wait_for_an_end(waiting, keeps_store)
            ended = [worker for worker in waiting if not worker.running]
            codes = {worker.returncode for worker in ended} - {0}
            is_loss = LOST in codes or (codes and (self.directory / LOCKSTEP).exists())
            is_stopping = self._deadline is not None or (self.directory / PAUSED).exists()
            if is_loss and not is_stopping and not self._finishers():
                if code := self._start_all_again(started, restarts):
                    return code
                waiting, first_failure = started.copy(), 0
                continue
            for worker in ended:
                code = failures.get(worker, LOST) if is_stranded else worker.returncode or 0
                failures[worker] = code
                may_restart = code not in (0, BROKEN) and worker.starts <= restarts
                may_restart &= not is_stopping
                if may_restart and not is_stranded and not self._is_over():
                    self._announce(worker, code, f"restart {worker.starts} of {restarts}")
                    self._start_again(worker)
                    continue
                waiting.remove(worker)
                if code != 0:
                    is_over = may_restart or is_stranded
                    left = "the job is over" if is_over else f"{len(waiting)} still running"
                    self._announce(worker, code, left)
                    first_failure = first_failure or _as_a_shell_gives(code)
        return first_failure

    def has_succeeded(self) -> bool:
        """Whether some workers found that the job has its result, and then all exited with 0."""
        codes = {name: worker.returncode for name, worker in self.workers.items()}
        return {*map(codes.get, self._finishers())} == {0}

    def look(self) -> dict[str, Any] | None:
        """The job's status as the native observer gives it, or None if the store is down."""
        # Threads stay in the namespace in which they were started.
        with next(iter(self.store.members.values())).on_its_host(), suppress(ConnectionError):
            observer = _core.Observer(self.store.url, self.env["RINGSUM_JOB"], self.secret)
            return dict(json.loads(observer.look()))
        return None

    def _finishers(self) -> set[str]:
        return {path.name.removeprefix(FINISHED) for path in self.directory.glob(f"{FINISHED}*")}

    def _start_all_again(self, workers: Sequence[Process], restarts: int) -> int:
        """Ends this generation. Returns 0 if it has started another, and else the job's code."""
        last_words = time.monotonic() + _LAST_WORDS_SECONDS
        order: list[Process] = []
        while True:
            order += [each for each in workers if each not in order and not each.running]
            if any(each.returncode == LOST for each in order):
                last_words = min(last_words, time.monotonic() + _WATCHDOG_SECONDS)
            deadline = self._deadline or last_words
            if len(order) == len(workers) or time.monotonic() > deadline:
                break
            with suppress(Empty):
                self.site.supervisor.exits.get(timeout=0.1)
        kill_together(workers)
        failed = [each for each in order if each.returncode]
        cause = min(failed, key=lambda each: (each.returncode != BROKEN, each.returncode == LOST))
        code = cause.returncode or 0
        if code == BROKEN or self._generation >= restarts or self._deadline is not None:
            self._announce(cause, code, "the job is over")
            return _as_a_shell_gives(code)
        self._generation += 1
        self._announce(cause, code, f"restart {self._generation} of {restarts}, of all workers")
        for worker in workers:
            self._start_again(worker)
        return 0

    def _start_again(self, worker: Process) -> None:
        counts = {"RINGSUM_RESTART_COUNT": worker.starts, "RINGSUM_GENERATION": self._generation}
        worker.start({key: str(count) for key, count in counts.items()})
        if self._deadline is not None:  # The signal came in between.
            worker.ask_to_stop()

    def _wait_for_an_end(self, workers: Sequence[Process], keeps_store: bool) -> bool:
        """Returns True if we had to end them all, since they were restarted too late."""
        while all(worker.running for worker in workers):
            if self._deadline is not None and time.monotonic() > self._deadline:
                self._output("ringsum", "the grace is over, so the workers are killed", True)
                kill_together(workers)
                return False
            for member in self.store.members.values() if keeps_store else ():
                if not member.running:
                    self._announce(member, member.returncode or 0, "it is started again")
                    time.sleep(_LOOK_EVERY_SECONDS)  # It may fail each time.
                    member.start()
            if self._are_stranded(workers):
                kill_together(workers)
                return True
            with suppress(Empty):
                self.site.supervisor.exits.get(timeout=_LOOK_EVERY_SECONDS)
        return False

    def _are_stranded(self, workers: Sequence[Process]) -> bool:
        """Whether these, all that still run, wait at a rendezvous for others that have ended."""
        if len(workers) == len(self.workers) or any(worker.starts == 1 for worker in workers):
            return False
        names = {worker.name for worker in workers}
        rendezvous = (self.look() or {}).get("rendezvous")
        if not rendezvous:
            return False
        return names == set(rendezvous["present"]) and len(names) < rendezvous["workers"]

    def _is_over(self) -> bool:
        """A restart needs a ring to come back to, or else all the workers to start a new one."""
        workers = self.workers.values()
        has_ended = any(worker.returncode in (0, BROKEN) for worker in workers)
        return bool(self._finishers()) or (has_ended and not any(w.running for w in workers))

    def _announce(self, worker: Process, code: int, consequence: str) -> None:
        fate = f"exited with code {code}" if code >= 0 else f"died ({signal.strsignal(-code)})"
        self._output("ringsum", f"{worker.name} {fate}; {consequence}", True)

    def _job_env(self, names: Sequence[str]) -> dict[str, str]:
        state_directory = self.directory / "state"
        state_directory.mkdir()
        cores_each = str(
            max(1, len(os.sched_getaffinity(0)) // len(names) // (self._processes or 1))
        )
        defaults = {
            "RINGSUM_JOB": "run",
            "RINGSUM_STATE_DIR": str(state_directory),
            # Otherwise NumPy and PyTorch start a thread for every core in every worker.
            "OMP_NUM_THREADS": cores_each,
            "PYTHONUNBUFFERED": "1",
        }
        return {
            **{key: os.environ.get(key, value) for key, value in defaults.items()},
            "RINGSUM_COORDINATOR": self.store.url,
            "RINGSUM_SECRET": self.secret,
            REPORTS: str(self.directory),
            "RINGSUM_GENERATION": "0",
            "RINGSUM_WORKERS": str(len(names)),
            # As torchrun sets them, so that a DistributedDataParallel script runs unchanged.
            "WORLD_SIZE": str(len(names)),
            "LOCAL_WORLD_SIZE": str(len(names)),
            "MASTER_ADDR": self.site.address(names[0]),
            "MASTER_PORT": str(self.site.reserve_port(names[0])),
            "GLOO_SOCKET_IFNAME": self.site.device,
        }

    def _worker_env(self, name: str, rank: int) -> dict[str, str]:
        env = {**self.env, "RINGSUM_NAME": name}
        env |= dict.fromkeys(["RINGSUM_RANK", "RANK", "LOCAL_RANK"], str(rank))
        if self._processes:
            env["RINGSUM_REPLICA"] = str(rank)
        if self.site.network:
            env["RINGSUM_RACK"] = self.site.network.hosts[name].rack
        return env


def _as_a_shell_gives(code: int) -> int:
    return code if code > 0 else 128 - code
