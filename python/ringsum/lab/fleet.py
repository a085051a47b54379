"""One job on this machine: its store, its workers and what they are told."""

from collections.abc import Mapping, Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

from ringsum.lab.errors import LabError
from ringsum.lab.network import Network
from ringsum.lab.site import Site, print_prefixed
from ringsum.lab.stores import StoreKind
from ringsum.lab.topology import Topology
from ringsum.launch import local
from ringsum.launch.crew import Crew
from ringsum.launch.meeting import meeting_at
from ringsum.launch.process import Output
from ringsum.launch.supervisor import raise_descriptor_limit
from ringsum.launch.variables import Group, Layout


class Fleet(ExitStack):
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
        super().__init__()
        raise_descriptor_limit()
        names = [f"w{rank}" for rank in range(workers)]
        self._layout, identity = Layout(workers, processes, group), local.identity()
        self.secret = identity["RINGSUM_SECRET"]
        command = self._layout.command(command)
        with ExitStack() as stack:
            network = None
            if topology:
                network = stack.enter_context(closing(Network(topology, names, store.hosts)))
            self.site = stack.enter_context(closing(Site(network)))
            self.store = store.create(self.site, self.secret, has_disk)
            master = self.site.address(names[0]), self.site.reserve_port(names[0])
            self.env = self._layout.shared(self.directory, 1) | meeting_at(
                *master, self.site.device
            )
            self.env |= {**identity, "RINGSUM_COORDINATOR": self.store.url, **(env or {})}
            """What every worker is told, on top of our own environment."""
            self.workers = {
                name: self.site.process(name, command, self._worker_env(name, rank), output)
                for rank, name in enumerate(names)
            }
            self.crew = Crew([*self.workers.values()], self.directory, output)
            self.crew.is_told_whole = self._layout.is_one_group
            self.push(stack.pop_all())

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

    def wait(self, restarts: int = 0) -> int:
        """Restarts workers as `ringsum run -n` does, and returns the code of the first to fail."""
        self.crew.restarts = restarts
        self.crew.watch()
        return local.run(self.crew, self.site.supervisor, self.look)

    def look(self) -> dict[str, Any] | None:
        """Threads stay in the namespace in which they were started."""
        with next(iter(self.store.members.values())).on_its_host():
            return local.look(self.store.url, self.env["RINGSUM_JOB"], self.secret)

    def _worker_env(self, name: str, rank: int) -> dict[str, str]:
        env = self.env | self._layout.own(0, rank)
        if self.site.network:
            env["RINGSUM_RACK"] = self.site.network.hosts[name].rack
        return env
