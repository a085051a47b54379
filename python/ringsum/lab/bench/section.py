"""The workers that report to one process, which hears them as if they were one."""

import selectors
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import reduce

from ringsum.lab.bench.channel import Channel, Door, Message
from ringsum.lab.bench.reports import merge
from ringsum.lab.errors import LabError

_ARRIVAL_SECONDS = 600.0


class Section:
    def __init__(self) -> None:
        self._channels: list[tuple[str, Channel]] = []

    def accept(
        self, listener: socket.socket, secret: str | None, count: int, all_alive: Callable[[], bool]
    ) -> None:
        deadline = time.monotonic() + _ARRIVAL_SECONDS
        with closing(Door(listener, secret)) as door:
            while len(self._channels) < count:
                if not all_alive() or time.monotonic() > deadline:
                    raise LabError(f"only {len(self._channels)} of {count} workers started")
                self._channels += door.admit(timeout=0.5)

    def ask(self, **message: object) -> Message:
        """Tells everyone the same, and returns their reports merged."""
        return self._ask(lambda: message)

    def start_at(self, moment: float) -> Message:
        """Asks for a step. Machines share no clock, so each worker is told how long to wait."""
        return self._ask(lambda: {"start_in": moment - time.monotonic()})

    def close(self) -> None:
        for _, channel in self._channels:
            channel.close()

    def _ask(self, message: Callable[[], Message]) -> Message:
        for _, channel in self._channels:
            # A worker that has died is named when its report is missed.
            with suppress(ConnectionError):
                channel.send(**message())
        return reduce(merge, self._reports())

    def _reports(self) -> Iterator[Message]:
        """As they come, so that a death is seen at once."""
        with selectors.DefaultSelector() as selector:
            for name, channel in self._channels:
                selector.register(channel, selectors.EVENT_READ, (name, channel))
            while selector.get_map():
                for key, _ in selector.select():
                    selector.unregister(key.fileobj)
                    yield _report(*key.data)


def _report(name: str, channel: Channel) -> Message:
    try:
        return channel.receive()
    except (EOFError, OSError):
        raise LabError(f"worker {name} of the benchmark failed; see its output") from None
