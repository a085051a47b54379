"""The store that a launched job uses: the embedded coordinator, or three real etcd members."""

import json
import shutil
import socket
import sys
import time
from abc import ABC, abstractmethod
from collections import defaultdict, deque
from collections.abc import Iterable
from contextlib import suppress
from enum import Enum
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from ringsum import _core
from ringsum.lab.errors import LabError, find_program
from ringsum.lab.site import Site
from ringsum.launch.process import Process

_START_SECONDS = 60.0
_POLL_SECONDS = 0.02
_LINES_KEPT = 20


class Store(ABC):
    url: str
    members: dict[str, Process]

    def __init__(self, secret: str) -> None:
        self._secret, self._is_new = secret, True
        self._logs = defaultdict[str, deque[str]](lambda: deque(maxlen=_LINES_KEPT))
        """Each member's latest lines, which are of interest only when it fails."""

    def start(self) -> None:
        """Starts the members that are down, and returns once the store answers."""
        for member in self.members.values():
            if not member.running:
                member.start()
        deadline = time.monotonic() + _START_SECONDS
        while not self.answers():
            for name, member in self.members.items():
                if not member.running:
                    raise self._failure(f"{name} ended with code {member.returncode}", [name])
            if time.monotonic() > deadline:
                raise self._failure(f"no answer in {_START_SECONDS:.0f} s", self.members)
            time.sleep(_POLL_SECONDS)
        while self._is_new and not self.url.partition("//")[2].startswith("127."):
            with next(iter(self.members.values())).on_its_host(), suppress(ConnectionError):
                _core.Store(self.url, self._secret).init()
                self._is_new = False

    @abstractmethod
    def answers(self) -> bool: ...

    def _keep(self, name: str, line: str, is_error: bool) -> None:
        self._logs[name].append(f"[{name}] {line}")

    def _failure(self, why: str, names: Iterable[str]) -> LabError:
        lines = [line for name in names for line in self._logs[name].copy()]
        return LabError("\n".join([f"the store at {self.url} did not start: {why}", *lines]))


class CoordinatorStore(Store):
    HOSTS = ("coordinator",)

    def __init__(self, site: Site, secret: str, has_disk: bool) -> None:
        super().__init__(secret)
        (name,) = self.HOSTS
        self._address = (site.address(name), site.reserve_port(name))
        listen = "{}:{}".format(*self._address)
        command = [sys.executable, "-m", "ringsum", "coordinator", "--listen", listen]
        command += (
            ["--data-dir", str(site.supervisor.directory / name)] if has_disk else ["--no-disk"]
        )
        env = {"RINGSUM_SECRET": secret, "_RINGSUM_SEAL_DIR": str(site.supervisor.directory)}
        self._process = site.process(name, command, env, self._keep)
        self.url = f"ringsum://{listen}"
        self.members = {name: self._process}

    def answers(self) -> bool:
        with self._process.on_its_host(), socket.socket() as probe:
            probe.settimeout(1.0)
            return probe.connect_ex(self._address) == 0


class EtcdStore(Store):
    HOSTS = ("etcd0", "etcd1", "etcd2")

    def __init__(self, site: Site, secret: str) -> None:
        super().__init__(secret)
        etcd = find_program("etcd", "etcd-server")
        self._clients = {n: f"{site.address(n)}:{site.reserve_port(n)}" for n in self.HOSTS}
        peers = {n: f"http://{site.address(n)}:{site.reserve_port(n)}" for n in self.HOSTS}
        self.url = "etcd://" + ",".join(self._clients.values())
        self.members = {}
        self._disks = [site.supervisor.directory / name for name in self.HOSTS]
        for name, disk in zip(self.HOSTS, self._disks, strict=True):
            command = [
                etcd,
                f"--name={name}",
                # With its default logger, etcd 3.4.23 crashes if a busy machine stalls a read.
                "--logger=zap",
                f"--data-dir={disk}",
                "--auto-compaction-retention=1h",
                f"--listen-client-urls=http://{self._clients[name]}",
                f"--advertise-client-urls=http://{self._clients[name]}",
                f"--listen-peer-urls={peers[name]}",
                f"--initial-advertise-peer-urls={peers[name]}",
                "--initial-cluster=" + ",".join(f"{n}={url}" for n, url in peers.items()),
            ]
            # Members talk to one another directly, whatever proxy this shell has.
            env = {"NO_PROXY": "*"}
            self.members[name] = site.process(name, command, env, self._keep)

    def answers(self) -> bool:
        return all(self._status(name).get("leader") for name in self.members)

    def leader(self) -> Process | None:
        """The member that leads now, if any does."""
        for name, member in self.members.items():
            status = self._status(name)
            if "leader" in status and status["leader"] == status["header"]["member_id"]:
                return member
        return None

    def back_up(self) -> None:
        """Copies every member's disk at one instant, without restarting any."""
        for member in self.members.values():
            member.pause()
        for disk in self._disks:
            _replace_folder(disk.with_suffix(".backup"), disk)
        for member in self.members.values():
            member.resume()

    def restore(self) -> None:
        """Restarts every member with the disk that it had at the last `back_up`."""
        for member in self.members.values():
            member.kill()
        for disk in self._disks:
            _replace_folder(disk, disk.with_suffix(".backup"))
        self.start()

    def _status(self, name: str) -> dict[str, Any]:
        connection = HTTPConnection(self._clients[name], timeout=1.0)
        try:
            with self.members[name].on_its_host():
                connection.request("POST", "/v3/maintenance/status", "{}")
            return dict(json.load(connection.getresponse()))
        except (OSError, HTTPException, ValueError):
            return {}
        finally:
            connection.close()


def _replace_folder(folder: Path, source: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(source, folder)


class StoreKind(str, Enum):
    COORDINATOR = "coordinator"
    ETCD = "etcd"

    @property
    def hosts(self) -> tuple[str, ...]:
        return EtcdStore.HOSTS if self is StoreKind.ETCD else CoordinatorStore.HOSTS

    def create(self, site: Site, secret: str, has_disk: bool = False) -> Store:
        return (
            EtcdStore(site, secret)
            if self is StoreKind.ETCD
            else CoordinatorStore(site, secret, has_disk)
        )
