"""How full the workers' links are through a step, from the counters of a few hosts' cards."""

import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from ringsum.lab.network import HOST_DEVICE, Network

SAMPLE_SECONDS, BIN_SECONDS = 0.005, 0.025
HEADERS = 1514 / 1448
"""A counter has one header for each offloaded burst, and the wire has one for each packet."""
WATCHED = 8


class Links:
    def __init__(self, network: Network) -> None:
        self._network, self._has_ended = network, threading.Event()
        self._samples: list[tuple[float, int, int]] = []
        """A time, and the bytes that the watched hosts have sent and received."""

    @contextmanager
    def watching(self) -> Iterator[None]:
        (thread := threading.Thread(target=self._watch)).start()
        try:
            yield
        finally:
            self._has_ended.set()
            thread.join()

    def draw(self, commits: Sequence[float], seconds: float) -> None:
        """Prints how much of a link was in use, in percent, in the `seconds` before a commit."""
        times, *counts = np.transpose(self._samples)
        edges = -np.arange(0, seconds + BIN_SECONDS, BIN_SECONDS)[::-1]
        full = (self._network.topology.rate or np.inf) / 8 * BIN_SECONDS * len(self._names)
        print("ms  ", *(f"{1e3 * edge:4.0f}" for edge in edges[:-1]))
        for way, count in zip(("out ", "in  "), counts, strict=True):
            bins = np.mean([np.diff(np.interp(at + edges, times, count)) for at in commits], axis=0)
            shares = HEADERS * bins / full
            total = f"= {1e3 * BIN_SECONDS * shares.sum():.0f} ms"
            print(way, *(f"{100 * share:4.0f}" for share in shares), total)

    @property
    def _names(self) -> list[str]:
        return self._network.racks["r0"][-WATCHED:]

    def _watch(self) -> None:
        while not self._has_ended.wait(SAMPLE_SECONDS):
            sent, received = np.sum([*map(self._counters, self._names)], axis=0)
            self._samples.append((time.monotonic(), sent, received))

    def _counters(self, name: str) -> tuple[int, int]:
        with self._network.hosts[name].namespace.entered():
            table = Path("/proc/thread-self/net/dev").read_text()
        columns = table.partition(f"{HOST_DEVICE}:")[2].split()
        return int(columns[8]), int(columns[0])
