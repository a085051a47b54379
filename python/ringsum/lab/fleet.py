"""One job on this machine: its store, its workers and what they are told."""

import json
import os
import secrets
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any

from ringsum import _core
from ringsum.core.errors import BROKEN
from ringsum.core.names import some_of
from ringsum.lab.errors import LabError
from ringsum.lab.network import Network
from ringsum.lab.site import Site, print_prefixed
from ringsum.lab.stores import StoreKind
from ringsum.lab.topology import Topology
from ringsum.launch.crew import Crew, fate
from ringsum.launch.process import Output
from ringsum.launch.supervisor import raise_descriptor_limit
from ringsum.launch.variables import Group, Layout

_LOOK_EVERY_SECONDS = 0.5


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
        group: Group = Group.REPLICA,
        store: StoreKind = StoreKind.COORDINATOR,
        has_disk: bool = False,
        topology: Topology | None = None,
        env: Mapping[str, str] | None = None,
        output: Output = print_prefixed,
    ) -> None:
        raise_descriptor_limit()
        names = [f"w{rank}" for rank in range(workers)]
        self.secret = os.environ.get("RINGSUM_SECRET") or secrets.token_urlsafe(32)
        self._output, self._layout = output, Layout(workers, processes, group)
        self._generation = 0
        command = self._layout.command(command)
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
            self.crew = Crew([*self.workers.values()], self.directory, self._say)
            self.crew.is_told_whole = self._layout.is_one_group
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
            if self.crew.is_stopping:  # The signal came in between.
                worker.ask_to_stop()

    def ask_to_stop(self, grace: float) -> None:
        """Sends the workers SIGTERM. `wait` then restarts nobody, and kills after `grace`."""
        self.crew.ask_to_stop(grace)

    def wait(self, restarts: int = 0, *, keeps_store: bool = False) -> int:
        """Waits for all the workers, starting each one that fails again up to `restarts` times.

        In lockstep, or after exit code 75, all start again together. Returns 0 if every worker's
        last run succeeded, and else the code of the first to fail for good, as a shell would give
        it. With `keeps_store`, a member of the store that ends is started again.
        """
        crew = self.crew
        crew.restarts = restarts
        crew.watch()
        while True:
            crew.tend()
            if not crew.is_done:
                self._wait_a_little(keeps_store)
            elif not (crew.is_lost and self._start_all_again(restarts)):
                return crew.code

    def look(self) -> dict[str, Any] | None:
        """The job's status as the native observer gives it, or None if the store is down."""
        # Threads stay in the namespace in which they were started.
        with next(iter(self.store.members.values())).on_its_host(), suppress(ConnectionError):
            observer = _core.Observer(self.store.url, self.env["RINGSUM_JOB"], self.secret)
            return dict(json.loads(observer.look()))
        return None

    def _start_all_again(self, restarts: int) -> bool:
        if self.crew.code == BROKEN or self._generation >= restarts or self.crew.is_stopping:
            self.crew.announce_loss("the job is over")
            return False
        self._generation += 1
        self.crew.announce_loss(f"restart {self._generation} of {restarts}, of all workers")
        for worker in self.workers.values():
            worker.env["RINGSUM_GENERATION"] = str(self._generation)
        self.crew.start()
        return True

    def _wait_a_little(self, keeps_store: bool) -> None:
        for member in self.store.members.values() if keeps_store else ():
            if not member.running:
                self._say(f"{fate(member.name, member.returncode or 0)}; it is started again")
                time.sleep(_LOOK_EVERY_SECONDS)  # It may fail each time.
                member.start()
        if not self.crew.is_lost and self._are_stranded():
            ended = [name for name, worker in self.workers.items() if not worker.running]
            self._say(f"no ring can form without {some_of(ended)}, so the others are ended")
            self.crew.dismiss(1)
        else:
            self.site.supervisor.wait_for_an_exit(0.1 if self.crew.is_lost else _LOOK_EVERY_SECONDS)

    def _are_stranded(self) -> bool:
        """Whether all that still run wait at a rendezvous, for workers that will not come."""
        workers = [worker for worker in self.workers.values() if worker.running]
        if len(workers) in (0, len(self.workers)):
            return False
        if not self.crew.is_stuck and any(worker.starts == 1 for worker in workers):
            return False
        names = {worker.name for worker in workers}
        rendezvous = (self.look() or {}).get("rendezvous")
        if not rendezvous:
            return False
        return names == set(rendezvous["present"]) and len(names) < rendezvous["workers"]

    def _say(self, line: str) -> None:
        self._output("ringsum", line, True)

    def _job_env(self, names: Sequence[str]) -> dict[str, str]:
        return {
            **self._layout.shared(self.directory, 1),
            "RINGSUM_JOB": os.environ.get("RINGSUM_JOB", "run"),
            "RINGSUM_COORDINATOR": self.store.url,
            "RINGSUM_SECRET": self.secret,
            "RINGSUM_GENERATION": "0",
            # As torchrun sets them, so that a DistributedDataParallel script runs unchanged.
            "MASTER_ADDR": self.site.address(names[0]),
            "MASTER_PORT": str(self.site.reserve_port(names[0])),
            "GLOO_SOCKET_IFNAME": self.site.device,
        }

    def _worker_env(self, name: str, rank: int) -> dict[str, str]:
        env = self.env | self._layout.own(0, rank)
        if self.site.network:
            env["RINGSUM_RACK"] = self.site.network.hosts[name].rack
        return env
