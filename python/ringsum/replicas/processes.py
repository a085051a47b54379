"""A replica's processes: the calls that they make together, and their common end.

They talk over Unix sockets, which unlike a process group tell at once of a death, and carry memory.
"""

import logging
import math
import mmap
import operator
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

from ringsum.core.errors import Error
from ringsum.torch import private
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

_LOOKS_PER_TIMEOUT = 10
_SECONDS_BETWEEN_COUNTS = 0.05
_HOUR = 3600.0
_MOST_SECONDS_TO_DETACH = 5.0
_ASIDE = ...
T = TypeVar("T")


class Processes:
    """Those of the default group. If one dies, or is stopped for `patience` seconds, all exit.
    So they do once one has waited for `timeout` in a call, and another for it in a collective."""

    def __init__(self, name: str, shared_bytes: int, patience: float, timeout: float) -> None:
        self.name, self.rank, self.size = name, dist.get_rank(), dist.get_world_size()
        self.group: Any = dist.new_group(backend="gloo")
        """For tensors on the CPU, apart from the script's own collectives."""
        self.is_closed = False
        self.answer: Callable[[Any], Any] = lambda _: None
        """The first process's to a `question`. It is called on any thread."""
        self.detach: Callable[[], object] = lambda: None
        """Ends the first process's ring, which may have a commit yet to pass on."""
        self._count_collectives, self._counting = private.collectives_counter(), threading.Lock()
        self._has_parted, self._calls = False, 0
        self._is_in_call, self._seconds_between_complaints = False, min(timeout / 2, _HOUR)
        self._counts_at_call = self._count_collectives()
        self._complaints: dict[int, object] = {}
        """The last of each process that waited for this one, while this one was further on."""
        self._last_words: dict[int, Any] = {}
        """Of those that have said goodbye. None, unless the script has run to its end there."""
        self._links: dict[int, Any] = {}
        """The first process has one to each of the others, and they have only that."""
        pids = self._connect(shared_bytes)
        self._inboxes = {rank: queue.SimpleQueue[tuple[str, Any]]() for rank in self._links}
        self._reports = {rank: queue.SimpleQueue[tuple[str, Any]]() for rank in self._links}
        self._answers = queue.SimpleQueue[tuple[str, Any]]()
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
            self._is_in_call = True
            result = (
                self._lead(what, work, own) if self.rank == 0 else self._follow(what, own, servant)
            )
        except BaseException:
            self.close()  # Nobody can tell how far the others have come.
            raise
        self._calls += 1
        self._is_in_call, self._counts_at_call = False, self._count_collectives()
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

    def question(self, subject: object) -> Any:
        """The first process's `answer`, whatever its script is doing. None once it has gone."""
        if self.is_closed:
            return None
        if self.rank == 0:
            return self.answer(subject)
        self._send(0, "question", subject)
        while (message := self._answers.get())[0] != "goodbye":
            if message[1][0] == subject:  # An earlier one may have been interrupted.
                return _unwrap(message[1][1])
        self._answers.put(message)
        return None

    def part(self, own: T, timeout: float) -> list[T | None]:
        """At exit, where no process may keep another waiting. Only the first waits, until the
        others' scripts have ended too. It gets what each left, or None for one that did not end."""
        was_closed, deadline = self.is_closed, time.monotonic() + timeout
        self._say_goodbye(own)
        for rank in () if self.rank or was_closed else self._links:
            with suppress(queue.Empty):
                while rank not in self._last_words:
                    self._inboxes[rank].get(timeout=max(0, deadline - time.monotonic()))
        self.is_closed = True
        return [own, *map(self._last_words.get, sorted(self._links))]

    def close(self) -> None:
        """The others go on until they need this process."""
        self._say_goodbye(None)
        self.is_closed = True

    def fall_out(self) -> None:
        """This process makes no more collectives before the next `call`, since its work failed.
        If another waits for it in one, the replica exits."""
        for rank in self._links:
            self._send(rank, "fall out", (self._count_collectives(), self._calls))

    def crash(self) -> None:
        """The others take this process for dead, though its interpreter may take seconds to end."""
        if self.rank and not self.is_closed:
            self.is_closed = True
            self._send(0, "crash", None)

    def _say_goodbye(self, last_words: object) -> None:
        if not (self.is_closed or self._has_parted):
            with self._counting:
                self._has_parted = True
            # After close() the script goes on, and may make more collectives.
            counts = None if last_words is None else self._count_collectives()
            for rank in self._links:
                self._send(rank, "goodbye", (last_words, counts))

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
        inbox = (inboxes or self._inboxes)[rank]
        while True:
            try:
                kind, body = inbox.get(timeout=self._seconds_between_complaints)
                break
            except queue.Empty:
                if inboxes is None and self._is_in_call:
                    self._send(rank, "waiting", (self._counts_and_growth(), self._calls))
        if kind == "goodbye":
            inbox.put((kind, body))  # Whoever catches the error must not wait the next time.
            raise Error(f"process {rank} of {self.name} has ended or was interrupted, so all must")
        return kind, body

    def _listen(self, rank: int) -> None:
        inboxes = {"report": self._reports[rank], "answer": self._answers}
        try:
            while (message := self._links[rank].recv())[0] != "crash":
                if message[0] == "question":
                    self._send(rank, "answer", (message[1], _attempt(self.answer, message[1])))
                elif message[0] == "fall out":
                    self._watch_counts(rank, *message[1])
                elif message[0] == "waiting":
                    self._hear_complaint(rank, *message[1])
                elif message[0] == "goodbye":
                    self._hear_goodbye(rank, *message[1])
                    if rank or self._last_words[0] is None:  # Or else it still answers.
                        return self._answers.put(message)
                else:
                    inboxes.get(message[0], self._inboxes[rank]).put(message)
            self._exit(f"process {rank} raised an exception")
        except (EOFError, OSError):
            if rank not in self._last_words:
                self._exit(f"process {rank} died", at_once=True)
        except Exception as error:
            self._exit(f"process {rank} sent {error!r}")
        self._answers.put(("goodbye", None))

    def _hear_goodbye(self, rank: int, last_words: object, counts: list[float] | None) -> None:
        self._last_words[rank] = last_words
        for inbox in (self._inboxes[rank], self._reports[rank]):
            inbox.put(("goodbye", None))
        if counts is not None and rank == 0:  # It lives on until we have ended.
            self._watch_counts(rank, counts, math.inf)

    def _counts_and_growth(self) -> list[tuple[float, float]]:
        """Gloo counts sends and receives too, so the counts may have differed at the last call."""
        pairs = zip(self._count_collectives(), self._counts_at_call, strict=True)
        return [(count, count - earlier) for count, earlier in pairs]

    def _hear_complaint(self, rank: int, theirs: list[tuple[float, float]], calls: int) -> None:
        """That process waits for this one. A collective that it has not begun may be a background
        thread's, as in `async_save`, so it must be missing twice running, with none begun since."""
        with self._counting:
            if self.is_closed or self._has_parted:
                return
            groups = zip(ours := self._counts_and_growth(), theirs, strict=False)
        is_ahead = any(all(map(operator.gt, *group)) for group in groups)
        last, this = self._complaints.pop(rank, None), (calls, str([ours, theirs]))
        if is_ahead and calls == self._calls and not self._is_in_call:
            self._complaints[rank] = this
            if this == last:
                self._exit(
                    f"process {self.rank} is in a collective of torch.distributed, while process "
                    f"{rank} waits for it in ringsum. All must do the same, as under model.leads "
                    "and not model.is_leader"
                )

    def _watch_counts(self, rank: int, theirs: list[float], until_call: float) -> None:
        """Exits if this process begins a collective to which that one will never come."""

        def watch() -> None:
            while True:
                # A thread that is inside PyTorch when the interpreter ends aborts the process.
                with self._counting:
                    if self.is_closed or self._has_parted:
                        return
                    is_ahead = any(map(operator.gt, self._count_collectives(), theirs))
                if self._calls > until_call:
                    return
                if is_ahead:
                    return self._exit(f"process {rank} will not come to a collective")
                time.sleep(_SECONDS_BETWEEN_COUNTS)

        threading.Thread(target=watch, daemon=True).start()

    def _watch(self, pids: list[int], patience: float) -> None:
        """The ring hears only the first process, and would take a stopped one for a slow one.

        It counts looks and not seconds, so a replica that is stopped and continued whole lives on.
        """
        looks: dict[tuple[int, psutil.Process], int] = {}
        for rank, pid in enumerate(pids[1:], 1):
            with suppress(psutil.Error):
                looks[rank, psutil.Process(pid)] = 0
        while looks and not self.is_closed:
            time.sleep(patience / _LOOKS_PER_TIMEOUT)
            for (rank, process), count in looks.items():
                with suppress(psutil.Error):  # One that has ended leaves the others to be watched.
                    is_stopped = process.status() == psutil.STATUS_STOPPED
                    looks[rank, process] = count + 1 if is_stopped else 0
                    if looks[rank, process] > _LOOKS_PER_TIMEOUT:
                        logger.error("%s: process %d is stopped, and so is killed", self.name, rank)
                        process.kill()

    def _exit(self, why: str, at_once: bool = False) -> None:
        """The script may be blocked in a collective, where no exception would reach it."""
        if not self.is_closed:
            logger.error("%s: %s, so process %d exits too", self.name, why, self.rank)
            try:
                if not at_once:
                    (detaching := threading.Thread(target=self.detach, daemon=True)).start()
                    detaching.join(_MOST_SECONDS_TO_DETACH)
            finally:  # No thread can be started in an interpreter that is ending.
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
