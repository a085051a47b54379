"""A replica's processes: the calls that they make together, and their common end.

They talk over Unix sockets, which unlike a process group tell at once of a death, and carry memory.
"""

import logging
import math
import mmap
import os
import queue
import secrets
import socket
import sys
import threading
import time
import zlib
from collections.abc import Callable
from contextlib import ExitStack, suppress
from multiprocessing import connection, reduction
from pathlib import Path
from typing import Any, NoReturn, TypeVar, cast

import psutil
import torch.distributed as dist

from ringsum import _core
from ringsum.core.errors import LOST, Error, WorkerLost
from ringsum.core.exits import at_exit
from ringsum.replicas.place import Place
from ringsum.torch.errors import Unsupported

logger = logging.getLogger("ringsum")

_SECONDS_BETWEEN_LOOKS = 0.25
_SECONDS_BETWEEN_GLANCES = 5e-4
_SECONDS_TO_FLUSH = 1.0
_SECONDS_TO_FAIL = 30.0
T = TypeVar("T")


class Processes:
    """If one dies, or is stopped for `patience` seconds, all exit with `code`.

    So they do if one has kept the others waiting at a call for `hang` seconds, or if none has come
    to a call for so long, as when one hangs before a collective, and the replica `is_left_behind`.
    """

    def __init__(
        self, name: str, place: Place, patience: float, hang: float = math.inf, code: int = LOST
    ) -> None:
        self.name, self.group, self.device, self._code = name, place.group, place.device, code
        self.rank, self.size = dist.get_rank(place.group), place.size
        self._is_closed = self._is_lost = self._is_in_call = False
        self.is_left_behind: Callable[[], bool] = bool
        self._shared_bytes = 0
        self._links: dict[int, Any] = {}
        """The first process has one to each of the others, and they have only that."""
        self.lines: list[socket.socket] = []
        """Beside each link, a socket for `Gradients` to take over."""
        self.at_close = ExitStack()
        pids = self._connect(place)
        self._calls, *self._marks = (self.share(8 * self.size).cast("Q") for _ in range(3))
        """How many each process has come to. Its last even and odd call, with a hash for `meet`."""
        self._has_failed = {rank: threading.Event() for rank in self._links}
        self._has_left = {rank: threading.Event() for rank in self._links}
        self._inboxes = {rank: queue.SimpleQueue[tuple[str, Any]]() for rank in self._links}
        self._sending = threading.Lock()
        _open.add(self)
        _kept.append(self.group)
        at_exit(_end_all)  # Now, so that it runs before whatever the set-up registered.
        for rank in self._links:
            threading.Thread(target=self._listen, args=(rank,), daemon=True).start()
        watched = {rank: psutil.Process(pids[rank]) for rank in self._links}
        threading.Thread(target=self._watch, args=(watched, patience, hang), daemon=True).start()

    def share(self, nbytes: int) -> memoryview:
        """New memory that all of them see. All ask for the same, in the same order."""
        start, pages = self._shared_bytes, nbytes // mmap.PAGESIZE + 1
        self._shared_bytes += pages * mmap.PAGESIZE
        os.pwrite(self._scratch, b"\0", self._shared_bytes - 1)  # A truncation might shrink it.
        return memoryview(mmap.mmap(self._scratch, pages * mmap.PAGESIZE, offset=start))[:nbytes]

    def call(
        self, what: str, work: Callable[[list[Any]], T], own: object = None, servant: object = None
    ) -> T:
        """All wait for one another. The first does `work` on what each brought, and all get what
        that returns or raises. Meanwhile it may `ask` for the methods of their `servant`."""
        if self._is_closed:
            raise Error(f"{self.name} has closed its model, or was interrupted; restart it")
        self._arrive(0)
        try:
            result = self._follow(what, own, servant) if self.rank else self._lead(what, work, own)
        except BaseException as error:
            # Nobody can tell how far the others have come.
            is_anothers = any(each.is_set() for each in self._has_failed.values())
            self.fail(error) if is_anothers and isinstance(error, Error) else self.close()
            raise
        finally:
            self._is_in_call = False
        self._is_lost |= isinstance(result[1], WorkerLost)
        value: T = _unwrap(result)
        return value

    def gather(self, what: str, own: T) -> list[T]:
        return self.call(what, lambda parts: parts, own)

    def meet(self, what: str, own: T) -> list[T]:
        """As `gather`. If all bring the same plain values, the last to come waits for nothing."""
        marks, ours = self._arrive(zlib.crc32(repr((what, own)).encode()) | 1)
        ends, seconds = [*self._has_failed.values(), *self._has_left.values()], 0.0
        while any(each >> 32 != ours >> 32 for each in marks):
            is_given_up = self._calls[0] > self._calls[self.rank]  # Only the first hears of all.
            if is_given_up or self._is_closed or any(each.is_set() for each in ends):
                break
            time.sleep(seconds := min(1.1 * seconds + 1e-6, _SECONDS_BETWEEN_GLANCES))
        self._is_in_call = False
        return [own] * self.size if min(marks) == max(marks) else self.gather(what, own)

    def take(self, what: str, own: T, source: int) -> T:
        """What the process `source` has brought. Each may name another."""
        return cast(
            T, self.call(what, lambda all: _Each(all[at][0] for _, at in all), (own, source))
        )

    def ask(self, ranks: range, servant: object, method: str, *args: object) -> list[Any]:
        """Those processes all run it at once."""
        others = [rank for rank in ranks if rank]
        for rank in others:
            self._send(rank, "request", (method, args))
        results = [_attempt(getattr(servant, method), *args)] if 0 in ranks else []
        results += [self._receive(rank)[1] for rank in others]
        return [*map(_unwrap, results)]

    def fail(self, error: Error) -> None:
        """Has the others raise it too, at their next call, and closes.

        It first hears from them all, since a death or a hang among them makes any collective raise.
        """
        if self._is_closed:
            return
        for rank in self._links:
            self._send(rank, "error", error)
        self.at_close.close()
        looks = range(int(_SECONDS_TO_FAIL * (2 if self.rank else 1) / _SECONDS_BETWEEN_LOOKS))
        for rank, has_left in self._has_left.items():
            has_answered = self._has_failed[rank] if rank else has_left
            if not any(
                has_left.is_set() or has_answered.wait(_SECONDS_BETWEEN_LOOKS) for _ in looks
            ):
                logger.error("%s: %s", self.name, error, exc_info=error.__cause__)
                self.exit(f"process {rank} has not answered that")
        self.close()

    def close(self, word: str = "goodbye") -> None:
        """The others go on until they need this process. After a loss they exit with it."""
        if not (self._is_closed or self._is_lost):
            _open.discard(self)
            for rank in self._links:
                self._send(rank, word, None)
            self.at_close.close()
        self._is_closed = True

    def exit(self, why: str) -> NoReturn:
        """The script may be blocked in a collective, where no exception would reach it."""

        def say() -> None:
            logger.error("%s: %s, so process %d exits", self.name, why, self.rank)
            sys.stdout.flush()

        with suppress(RuntimeError):  # An interpreter that is ending starts no thread.
            (saying := threading.Thread(target=say, daemon=True)).start()
            saying.join(_SECONDS_TO_FLUSH)
        os._exit(self._code)

    def end_with_the_script(self) -> None:
        """One that has failed says so, since an interpreter may be slow to end."""
        if self._is_lost and self.rank:
            sys.stdout.flush()
            os._exit(LOST)  # The first has the ring, which does so itself.
        self.close("failure" if hasattr(sys, "last_value") else "goodbye")

    def _arrive(self, digest: int) -> tuple[memoryview, int]:
        """None can be two calls ahead of another, so a mark stays until all have seen it."""
        self._calls[self.rank] = count = self._calls[self.rank] + 1
        self._marks[count % 2][self.rank] = mark = count % (1 << 32) << 32 | digest
        self._is_in_call = True
        return self._marks[count % 2], mark

    def _lead(self, what: str, work: Callable[[list[Any]], T], own: object) -> tuple[Any, Any]:
        calls = {0: (what, own)} | {rank: self._receive(rank) for rank in sorted(self._links)}
        result: tuple[Any, Exception | None]
        if strays := [rank for rank, (theirs, _) in calls.items() if theirs != what]:
            how = f"process 0 came to {what}, and process {strays[0]} to {calls[strays[0]][0]}"
            result = None, Unsupported(f"{self.name}: {how}. All must do the same")
        else:
            result = _attempt(work, [part for _, part in calls.values()])
        each = result[0]
        results = [(own, None) for own in each] if isinstance(each, _Each) else [result] * self.size
        for rank in self._links:
            self._send(rank, "result", results[rank])
        if strays:
            self.close()
        return results[0]

    def _follow(self, what: str, own: object, servant: object) -> Any:
        self._send(0, what, own)
        while (message := self._receive(0))[0] == "request":
            method, args = message[1]
            self._send(0, "reply", _attempt(getattr(servant, method), *args))
        return message[1]

    def _send(self, rank: int, kind: str, body: object) -> None:
        with self._sending, suppress(ConnectionError):  # The listener tells of a death.
            self._links[rank].send((kind, body))

    def _receive(self, rank: int) -> tuple[str, Any]:
        inbox = self._inboxes[rank]
        if (message := inbox.get())[0] in ("goodbye", "error"):
            inbox.put(message)  # Whoever catches the error must not wait the next time.
            why = f"process {rank} of {self.name} has ended or was interrupted, so all must"
            raise message[1] or Error(why)
        return message

    def _listen(self, rank: int) -> None:
        try:
            while (message := self._links[rank].recv())[0] != "goodbye":
                if message[0] == "failure":
                    raise EOFError
                if message[0] == "error":
                    self._has_failed[rank].set()
                self._inboxes[rank].put(message)
            self._has_left[rank].set()
            self._inboxes[rank].put(message)
        except Exception as error:
            if self in _open:
                is_dead = isinstance(error, EOFError | OSError)
                self.exit(f"process {rank} {'died' if is_dead else f'sent {error!r}'}")

    def _watch(self, watched: dict[int, psutil.Process], patience: float, hang: float) -> None:
        """The ring hears only the first process, and would take a stopped one for a slow one.

        It counts looks and not seconds, so a replica that is stopped and continued whole lives on.
        """
        looks, waits = dict.fromkeys(watched, 0), dict.fromkeys(watched, (0, 0))
        own_calls, away = 0, 0
        while not self._is_closed:
            time.sleep(_SECONDS_BETWEEN_LOOKS)
            is_away = own_calls == max(self._calls) and not self._is_in_call
            own_calls, away = self._calls[self.rank], away + 1 if is_away else 0
            if away * _SECONDS_BETWEEN_LOOKS > hang and self.is_left_behind():
                self.exit(f"it has hung for {hang:g} s, and the job has gone on")
            for rank, process in watched.items():
                with suppress(psutil.Error):  # One that has ended leaves the others to be watched.
                    is_stopped = process.status() == psutil.STATUS_STOPPED
                    looks[rank] = looks[rank] + 1 if is_stopped else 0
                    if looks[rank] * _SECONDS_BETWEEN_LOOKS > patience:
                        logger.error("%s: process %d is stopped, and so is killed", self.name, rank)
                        process.kill()
                calls = self._calls[rank]
                is_awaited = calls == waits[rank][0] and calls < max(self._calls)
                waits[rank] = calls, waits[rank][1] + 1 if is_awaited else 0
                if waits[rank][1] * _SECONDS_BETWEEN_LOOKS > hang and not self._is_closed:
                    logger.error("%s: its threads are at:\n%s", self.name, _core.replica_stacks())
                    with suppress(psutil.Error):
                        process.kill()
                    self.exit(f"process {rank} has hung for {hang:g} s")

    def _connect(self, place: Place) -> list[int]:
        address, key = f"\0ringsum-{secrets.token_hex(16)}", secrets.token_bytes(32)
        with connection.Listener(address, "AF_UNIX", self.size, key) as listener:
            own = _machine(), os.getpid(), address, key, _core.serve_stacks()
            places, pids, addresses, keys, stacks = zip(*place.gather(own, self.group), strict=True)
            _core.join_stacks(stacks)
            if len(set(places)) > 1:
                raise Unsupported(
                    "a replica's processes share memory, so they must lie on one machine, in one "
                    "container. Give replica= a group of this machine's processes"
                )
            if self.rank == 0:
                self._scratch = _core.memory_file()
                for link in (listener.accept() for _ in pids[1:]):
                    self._links[link.recv()] = link
                for _, link in sorted(self._links.items()):
                    ours, theirs = socket.socketpair()
                    self.lines.append(ours)
                    with theirs:
                        reduction.send_handle(link, theirs.fileno(), None)
                    reduction.send_handle(link, self._scratch, None)
            else:
                self._links[0] = link = connection.Client(addresses[0], "AF_UNIX", keys[0])
                link.send(self.rank)
                self.lines.append(socket.socket(fileno=reduction.recv_handle(link)))
                self.lines[0].set_inheritable(False)
                self._scratch = reduction.recv_handle(link)
        for line in self.lines:
            line.settimeout(None)
        return list(pids)


class _Each(list[Any]):
    """A call's results, by process."""


def _machine() -> tuple[str, ...]:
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


_open: set[Processes] = set()
_kept: list[object] = []
"""Process groups. One of our threads that freed one as the interpreter ended would abort it."""


def _end_all() -> None:
    for processes in [*_open]:
        processes.end_with_the_script()


def _disown_all() -> None:
    """In a forked child, which would keep the sockets open after its parent's death."""
    while _open:
        (processes := _open.pop())._is_closed = True
        for link in processes._links.values():
            link.close()


os.register_at_fork(after_in_child=_disown_all)
