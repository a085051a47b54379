"""The workers that one process has started, which it hears as if they were one."""

import operator
import selectors
import socket
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import reduce
from multiprocessing.connection import Connection, wait
from pathlib import Path
from typing import Any

from ringsum.lab.errors import LabError
from ringsum.launch.process import Process

Message = dict[str, Any]

SOCKET = "conductor"
_EXIT_SECONDS = 30.0
_MERGERS: dict[str, Callable[[Any, Any], Any]] = {
    **dict.fromkeys(["name", "schedule"], lambda one, _: one),
    **dict.fromkeys(["seconds", "memory_bytes", "sockets"], max),
    **dict.fromkeys(["cpu_seconds", "bytes_sent"], operator.add),
    **dict.fromkeys(["addresses", "timelines"], operator.or_),
    "digests": lambda one, other: Counter(one) + Counter(other),
    "books": lambda one, other: {key: one[key] + other[key] for key in one},
}


def merge(one: Message, other: Message) -> Message:
    """Two workers' reports become one, so that a step's report does not grow with the fleet."""
    return {key: _MERGERS[key](value, other[key]) for key, value in one.items()}


class Section:
    """They call a Unix socket, which reaches across namespaces. Its folder must be private."""

    def __init__(self, folder: Path, processes: Sequence[Process]) -> None:
        count = len(processes)
        self._processes, self._names, address = processes, dict[Any, str](), str(folder / SOCKET)
        with socket.create_server(address, family=socket.AF_UNIX, backlog=count) as listener:
            for process in processes:
                process.start()
            while len(self._names) < count:
                if wait([listener], 0.5):
                    line: Any = Connection(listener.accept()[0].detach())
                    self._names[line] = line.recv()
                elif not all(process.running for process in processes):
                    raise LabError(f"only {len(self._names)} of {count} workers started")

    def ask(self, **message: object) -> Message:
        """Tells everyone the same, and returns their reports merged."""
        for line in self._names:
            with suppress(ConnectionError):  # One that has died is named when its report is missed.
                line.send(message)
        return reduce(merge, self._reports())

    def finish(self) -> None:
        """After the last question."""
        for process in self._processes:
            process.wait(_EXIT_SECONDS)

    def _reports(self) -> Iterator[Message]:
        """As they come, so that a death is seen at once."""
        with selectors.DefaultSelector() as selector:
            for line in self._names:
                selector.register(line, selectors.EVENT_READ, line)
            while selector.get_map():
                for line in (key.data for key, _ in selector.select()):
                    selector.unregister(line)
                    try:
                        yield line.recv()
                    except (EOFError, OSError):
                        why = f"worker {self._names[line]} of the benchmark failed; see its output"
                        raise LabError(why) from None
