"""A replica's processes: the calls that they make together, and their common end.

They talk over Unix sockets, which unlike a process group tell at once of a death, and carry memory.
"""

import logging
import mmap
import os
import queue
import secrets
import socket
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import suppress
from multiprocessing import connection, reduction
from pathlib import Path
from typing import Any, TypeVar

import psutil
import torch.distributed as dist

from ringsum.errors import Error
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

_LOOKS_PER_TIMEOUT = 10
_ASIDE = ...
T = TypeVar("T")


class Processes:
    """Those of the default group. If one dies, or is stopped for `patience` seconds, all exit."""

    def __init__(self, name: str, shared_bytes: int, patience: float) -> None:
        self.name, self.rank, self.size = name, dist.get_rank(), dist.get_world_size()
        self.group: Any = dist.new_group(backend="gloo")
        """For tensors on the CPU, apart from the script's own collectives."""
        self.is_closed = False
        self._links: dict[int, Any] = {}
        """The first process has one to each of the others, and they have only that."""
        pids = self._connect(shared_bytes)
        self._inboxes = {rank: queue.SimpleQueue[tuple[str, Any]]() for rank in self._links}
        self._reports = {rank: queue.SimpleQueue[tuple[str, Any]]() for rank in self._links}
        self._sending, self._asides = threading.Lock(), 0
        _all.add(self)
        for rank in self._links:
            threading.Thread(target=self._listen, args=(rank,), daemon=True).start()
        if self.rank == 0:
            threading.Thread(target=self._watch, args=(pids, patience), daemon=True).start()

    def call(
        self, what: str, work: Callable[[list[Any]], T], own: object = None, servant: object = None
    ) -> T:
        """All wait for one another. The first does `work` on what each brought, and all get what
        that returns or raises. Meanwhile it may `ask` for the methods of their `servant`."""
        if self.is_closed:
            raise Error(f"{self.name} has closed its model, or was interrupted; restart it")
        try:
            result = (
                self._lead(what, work, own) if self.rank == 0 else self._follow(what, own, servant)
            )
        except BaseException:
            self.close()  # Nobody can tell how far the others have come.
            raise
        return _unwrap(result)  # type: ignore[no-any-return]

    def gather(self, what: str, own: T) -> list[T]:
        return self.call(what, lambda parts: parts, own)

    def report(self, own: T) -> list[T]:
        """For another thread than `call`'s. The first waits for all reports, and alone gets any."""
        if self.rank:
            self._send(0, "report", own)
            return []
        return [own, *(self._receive(rank, self._reports)[1] for rank in self._links)]

    def ask(self, ranks: range, servant: object, method: str, *args: object) -> list[Any]:
        """Those processes all run it at once."""
        others = [rank for rank in ranks if rank]
        for rank in others:
            self._send(rank, "request", (method, args))
        results = [_attempt(getattr(servant, method), *args)] if 0 in ranks else []
        results += [self._receive(rank)[1] for rank in others]
        return [*map(_unwrap, results)]

    def from_first(self, what: str, work: Callable[[], T]) -> T:
        """For what stays the same from one `call` to the next. The first may ask for it alone."""
        if self.rank == 0:
            result, self._asides = _attempt(work), self._asides + 1
            for rank in self._links:
                self._send(rank, "aside", result)
        else:
            self._send(0, what, _ASIDE)
            _, result = self._receive(0)
        return _unwrap(result)  # type: ignore[no-any-return]

    def close(self) -> None:
        """The others go on until they need this process."""
        if not self.is_closed:
            for rank in self._links:
                self._send(rank, "goodbye", None)
            self.is_closed = True

    def _lead(self, what: str, work: Callable[[list[Any]], T], own: object) -> tuple[Any, Any]:
        calls, asides, self._asides = {0: (what, own)}, self._asides, 0
        for rank in sorted(self._links):
            for _ in range(1 + asides):  # Those have had their answers.
                calls[rank] = self._receive(rank)
                if calls[rank][1] is not _ASIDE:
                    break
        result: tuple[Any, Exception | None]
        if strays := [rank for rank, (theirs, _) in calls.items() if theirs != what]:
            how = f"process 0 came to {what}, and process {strays[0]} to {calls[strays[0]][0]}"
            result = None, Unsupported(f"{self.name}: {how}. All must do the same")
        else:
            result = _attempt(work, [part for _, part in calls.values()])
        for rank in self._links:
            self._send(rank, "result", result)
        if strays:
            self.close()
        return result

    def _follow(self, what: str, own: object, servant: object) -> Any:
        self._send(0, what, own)
        while True:
            kind, body = self._receive(0)
            if kind == "result":
                return body
            if kind == "request":
                self._send(0, "reply", _attempt(getattr(servant, body[0]), *body[1]))

    def _send(self, rank: int, kind: str, body: object) -> None:
        with self._sending, suppress(ConnectionError):  # The listener tells of a death.
            self._links[rank].send((kind, body))

    def _receive(self, rank: int, inboxes: Any = None) -> tuple[str, Any]:
        kind, body = (inboxes or self._inboxes)[rank].get()
        if kind == "goodbye":
            raise Error(f"process {rank} of {self.name} has ended or was interrupted, so all must")
        return kind, body

    def _listen(self, rank: int) -> None:
        try:
            while (message := self._links[rank].recv())[0] != "goodbye":
                (self._reports if message[0] == "report" else self._inboxes)[rank].put(message)
            self._inboxes[rank].put(message)
            self._reports[rank].put(message)
        except Exception as error:
            self._exit(
                f"process {rank} "
                + ("died" if isinstance(error, EOFError | OSError) else f"sent {error!r}")
            )

    def _watch(self, pids: list[int], patience: float) -> None:
        """The ring hears only the first process, and would take a stopped one for a slow one.

        It counts looks and not seconds, so a replica that is stopped and continued whole lives on.
        """
        with suppress(psutil.Error):
            looks = dict.fromkeys(map(psutil.Process, pids[1:]), 0)
            while looks and not self.is_closed:
                time.sleep(patience / _LOOKS_PER_TIMEOUT)
                for rank, process in enumerate(looks, 1):
                    is_stopped = process.status() == psutil.STATUS_STOPPED
                    looks[process] = looks[process] + 1 if is_stopped else 0
                    if looks[process] > _LOOKS_PER_TIMEOUT:
                        logger.error("%s: process %d is stopped, and so is killed", self.name, rank)
                        return process.kill()

    def _exit(self, why: str) -> None:
        """The script may be blocked in a collective, where no exception would reach it."""
        if not self.is_closed:
            logger.error("%s: %s, so process %d exits too", self.name, why, self.rank)
            os._exit(1)

    def _connect(self, shared_bytes: int) -> list[int]:
        address, key = f"\0ringsum-{secrets.token_hex(16)}", secrets.token_bytes(32)
        with connection.Listener(address, "AF_UNIX", self.size, key) as listener:
            found: list[Any] = [None] * self.size
            dist.all_gather_object(found, (_place(), os.getpid(), address, key), self.group)
            places, pids, addresses, keys = zip(*found, strict=True)
            if len(set(places)) > 1:
                raise Unsupported(
                    "a replica's processes share memory, so the default group must lie on one "
                    "machine, in one container. Start each with `torchrun --standalone`"
                )
            if self.rank == 0:
                memory = os.memfd_create("ringsum")
                os.ftruncate(memory, shared_bytes)
                for link in (listener.accept() for _ in pids[1:]):
                    self._links[link.recv()] = link
                    reduction.send_handle(link, memory, None)
            else:
                self._links[0] = link = connection.Client(addresses[0], "AF_UNIX", keys[0])
                link.send(self.rank)
                memory = reduction.recv_handle(link)
        self.memory = mmap.mmap(memory, shared_bytes)
        os.close(memory)
        return list(pids)


def _place() -> tuple[str, ...]:
    boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    return socket.gethostname(), boot, *(os.readlink(f"/proc/self/ns/{x}") for x in ("net", "pid"))


def _attempt(work: Callable[..., Any], *args: object) -> tuple[Any, Exception | None]:
    try:
        return work(*args), None
    except Exception as error:
        return None, error


def _unwrap(result: tuple[Any, Exception | None]) -> Any:
    if result[1] is not None:
        raise result[1]
    return result[0]


def _disown_in_child() -> None:
    """A data loader's worker would keep the sockets open after its parent's death."""
    for processes in _all:
        processes.is_closed = True
        for link in processes._links.values():
            link.close()


_all: "weakref.WeakSet[Processes]" = weakref.WeakSet()
os.register_at_fork(after_in_child=_disown_in_child)
