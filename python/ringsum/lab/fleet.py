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
from ringsum.core import set_up
from ringsum.core.ending import UNFINISHED, VERDICT_FILE, find_finishers
from ringsum.core.keeping import NOTES_FILE, RESTARTED
from ringsum.lab import replica
from ringsum.lab.errors import LabError
from ringsum.lab.network import Network
from ringsum.lab.process import Process, kill_together
from ringsum.lab.site import Output, Site, print_prefixed, raise_descriptor_limit
from ringsum.lab.stores import StoreKind
from ringsum.lab.topology import Topology

_LOOK_EVERY_SECONDS = 0.5


class Fleet:
    """Workers w0, w1, ... all run `command`, on loopback or, given a `topology`, in a lab.

    With `processes`, each is a replica of so many. Nothing runs until `start`. Leaving the `with`
    block ends and removes everything.
    """

    def __init__(
        self,
        command: Sequence[str],
        workers: int,
        *,
        processes: int | None = None,
        store: StoreKind = StoreKind.COORDINATOR,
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
        if processes:
            command = [sys.executable, "-I", "-S", replica.__file__, str(processes), *command]
        with ExitStack() as stack:
            network = None
            if topology:
                network = stack.enter_context(closing(Network(topology, names, store.hosts)))
            self.site = stack.enter_context(closing(Site(network)))
            self.store = store.create(self.site, self.secret)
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

        Returns 0 if every worker's last run succeeded, and else the code of the first to fail
        for good, as a shell would give it. With `keeps_store`, a member of the store that ends is
        started again.
        """
        waiting = [worker for worker in self.workers.values() if worker.starts]
        failures: dict[Process, int] = {}
        """The exit code of each worker's last run that failed by itself."""
        first_failure = 0
        while waiting:
            is_stranded = self._wait_for_an_end(waiting, keeps_store)
            for worker in [worker for worker in waiting if not worker.running]:
                code = failures[worker] if is_stranded else worker.returncode or 0
                failures[worker] = code
                may_restart = code not in (0, UNFINISHED) and worker.starts <= restarts
                may_restart &= self._deadline is None
                if may_restart and not is_stranded and not self._is_over():
                    self._announce(worker, code, f"restart {worker.starts} of {restarts}")
                    worker.start({RESTARTED: "1"})
                    if self._deadline is not None:  # The signal came in between.
                        worker.ask_to_stop()
                    continue
                waiting.remove(worker)
                if code != 0:
                    is_over = may_restart or is_stranded
                    left = "the job is over" if is_over else f"{len(waiting)} still running"
                    self._announce(worker, code, left)
                    first_failure = first_failure or (code if code > 0 else 128 - code)
        return first_failure

    def has_succeeded(self) -> bool:
        """Whether the workers that finished found that the job had, and then all exited with 0."""
        with suppress(OSError, ValueError):
            finished = find_finishers(Path(self.env[VERDICT_FILE]).read_text())
            codes = {name: worker.returncode for name, worker in self.workers.items()}
            return UNFINISHED not in codes.values() and {*map(codes.get, finished)} == {0}
        return False

    def look(self, suffix: str = "") -> dict[str, Any] | None:
        """The job's status as the native observer gives it, or None if the store is down."""
        # Threads stay in the namespace in which they were started.
        with next(iter(self.store.members.values())).on_its_host(), suppress(ConnectionError):
            observer = _core.Observer(self.store.url, self.env["RINGSUM_JOB"] + suffix, self.secret)
            return dict(json.loads(observer.look()))
        return None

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
        return any(
            (rendezvous := (self.look(suffix) or {}).get("rendezvous"))
            and names == set(rendezvous["present"])
            and len(names) < rendezvous["workers"]
            for suffix in ("", set_up.SUFFIX)
        )

    def _is_over(self) -> bool:
        """A restart needs a ring to come back to, or else all the workers to start a new one."""
        workers = self.workers.values()
        has_ended = any(worker.returncode in (0, UNFINISHED) for worker in workers)
        return has_ended and not any(worker.running for worker in workers)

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
            VERDICT_FILE: str(self.directory / "verdict"),
            NOTES_FILE: str(self.directory / "notes"),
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
