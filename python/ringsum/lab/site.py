"""Where a job's processes live: on loopback, or each on a host of the lab's network."""

import os
import sys
from collections.abc import Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, nullcontext
from functools import partial

from ringsum.lab.network import HOST_DEVICE, Network
from ringsum.launch.process import Output, Process
from ringsum.launch.replica import reserve_a_port
from ringsum.launch.supervisor import Supervisor


def print_prefixed(name: str, line: str, is_error: bool) -> None:
    stream = sys.stderr if is_error else sys.stdout
    stream.write(f"[{name}] {line}\n")
    stream.flush()


class Site:
    def __init__(self, network: Network | None) -> None:
        self.network = network
        self.device = HOST_DEVICE if network else "lo"
        self.supervisor = Supervisor()
        self._reservations = ExitStack()

    def address(self, name: str) -> str:
        return self.network.hosts[name].address if self.network else "127.0.0.1"

    def reserve_port(self, name: str) -> int:
        """A port for `name` to listen on, which stays free while that process is down."""
        with self._on_the_host_of(name):
            holder = self._reservations.enter_context(reserve_a_port(self.address(name)))
        return int(holder.getsockname()[1])

    def process(
        self, name: str, command: Sequence[str], env: Mapping[str, str], output: Output
    ) -> Process:
        """A process for the host of that name, with `env` on top of ours. It is not started."""
        process = Process(self.supervisor, name, command, {**os.environ, **env}, output)
        process.on_its_host = partial(self._on_the_host_of, name)
        return process

    def close(self) -> None:
        self.supervisor.close()
        self._reservations.close()

    def _on_the_host_of(self, name: str) -> AbstractContextManager[None]:
        return self.network.hosts[name].namespace.entered() if self.network else nullcontext()
