"""The description of a lab's network: racks, rates and queues."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum

from ringsum.core.fields import option

_PREFIXES = {"": 1.0, "k": 1e3, "m": 1e6, "g": 1e9}
_PANEL = {"rich_help_panel": "The lab's network"}


class Queue(str, Enum):
    """What a host's own outgoing queue does."""

    PRIORITY = "priority"  # Urgent sockets pass queued data.
    FIFO = "fifo"


@dataclass(frozen=True)
class Topology:
    rate: float | None = None
    """Bits a second on each host's link, each way. None leaves the links unshaped."""
    rack_size: int = option(16, "Workers in a rack.", min=1, **_PANEL)
    oversubscription: float = option(1.0, "A rack's links over its uplink.", min=1, **_PANEL)
    queue: Queue = option(Queue.PRIORITY, "Whether urgent packets pass a host's data.", **_PANEL)
    mtu: int = option(1500, "The largest packet.", min=576, max=65535, **_PANEL)
    host_size: int = 1
    """How many workers share a host, and so its address and its link."""
    loss: float = option(0.0, "The share of packets lost, such as 0.01.", min=0, max=1, **_PANEL)
    """On the way to a worker. One offloaded burst is lost whole."""

    def racks(self, workers: Sequence[str]) -> dict[str, list[str]]:
        starts = range(0, len(workers), self.rack_size)
        return {
            f"r{index}": list(workers[start : start + self.rack_size])
            for index, start in enumerate(starts)
        }

    @property
    def uplink_rate(self) -> float | None:
        if self.rate is None or self.oversubscription <= 1:
            return None
        return self.rate * self.rack_size / self.host_size / self.oversubscription


def parse_rate(text: str) -> float:
    """Reads a rate as `tc` writes it, such as 100mbit or 2.5gbit, into bits a second."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?)\s*([kmg]?)bit(?:/s)?", text.strip().lower())
    if match is None or float(match[1]) == 0:
        raise ValueError(f"{text!r} is not a link rate; write it like 100mbit or 10gbit")
    return float(match[1]) * _PREFIXES[match[2]]
