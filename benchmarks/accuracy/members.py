"""A real ring of hundreds of members on loopback, driven from one array of gradients.

Members are threads. They are spread over several processes because one process would run out of
file descriptors, and they read their gradients from shared memory.
"""

import logging
import multiprocessing
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import repeat
from multiprocessing.connection import Connection
from typing import Any, NamedTuple, TypeVar

import numpy as np
import ringsum

from .model import Shapes, Tensors, value_count, views

MEMBERS_PER_PROCESS = 32
# Hundreds of members share a few cores here, so a long silence is no sign of death.
HEARTBEAT_TIMEOUT_S = 300.0

T = TypeVar("T")
Command = Callable[[int, ringsum.Ring, Tensors], T]


class Estimate(NamedTuple):
    """The part of a `ringsum.Report` that concerns accuracy, in a form that can cross a pipe."""

    error: float
    residual: float
    worst: list[ringsum.TensorReport]


class Members:
    """`settings` go to every member's `ringsum.join`."""

    def __init__(self, shapes: Shapes, workers: int, **settings: Any) -> None:
        context = multiprocessing.get_context("spawn")
        shared = context.RawArray("f", workers * value_count(shapes))
        self.gradients = np.frombuffer(shared, np.float32).reshape(workers, -1)
        self.estimates: list[Estimate] = []
        self.flushes = self.write_offs = 0
        self._pipes: list[Connection] = []
        with ExitStack() as stack:
            settings |= {
                "coordinator": stack.enter_context(ringsum.Coordinator("127.0.0.1:0")).url,
                "job": settings.get("job", f"accuracy-{uuid.uuid4().hex}"),
                "workers": workers,
                "min_workers": workers,
                "heartbeat_timeout": HEARTBEAT_TIMEOUT_S,
                "threads": 1,
            }
            pipes = ExitStack()
            for first in range(0, workers, MEMBERS_PER_PROCESS):
                numbers = range(first, min(workers, first + MEMBERS_PER_PROCESS))
                ours, theirs = context.Pipe()
                host = context.Process(
                    target=_host, args=(theirs, shared, numbers, shapes, settings), daemon=True
                )
                host.start()
                theirs.close()
                stack.callback(host.join)
                self._pipes.append(pipes.enter_context(ours))
            # Closing its pipe is what ends a host, so that must come before the joins.
            stack.enter_context(pipes)
            self.schedule = self._each(_schedule)[0]
            self._bytes_uncounted = sum(self._each(_bytes_sent))
            self._stack = stack.pop_all()

    def __enter__(self) -> "Members":
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    def sum(self) -> np.ndarray:
        result = self._each(_allreduce)[0]
        assert result is not None
        sums, estimate, flushed = result
        self.flushes += flushed
        self.estimates.append(estimate)
        return sums

    def request_flush(self) -> None:
        self._each(_request_flush)

    def resume(self) -> None:
        """Ends the job, and starts another from the first member's checkpoint."""
        state, sent = self._each(_state_dict)[0], sum(self._each(_bytes_sent))
        for pipe in self._pipes:
            pipe.send(state)
        self._bytes_uncounted += sum(self._each(_bytes_sent)) - sent
        self.write_offs += self._each(_write_offs)[0]

    def residuals(self) -> np.ndarray:
        """One row for each member."""
        return np.stack(self._each(_residuals))

    def compression(self) -> float:
        """Counts every byte handed to a socket since the ring formed."""
        workers, values = self.gradients.shape
        float32_bytes = len(self.estimates) * 2 * (workers - 1) * 4 * values
        return float32_bytes / (sum(self._each(_bytes_sent)) - self._bytes_uncounted)

    def _each(self, command: Command[T]) -> list[T]:
        for pipe in self._pipes:
            pipe.send(command)
        return [result for pipe in self._pipes for result in pipe.recv()]


class Interrupted:
    """Members that flush, or that resume from a checkpoint without a flush, at even intervals."""

    TIMES = 10

    def __init__(self, members: Members, by: str, steps: int) -> None:
        self.gradients, self._members, self._by = members.gradients, members, by
        self._steps = {steps * time // (self.TIMES + 1) for time in range(1, self.TIMES + 1)}

    def sum(self) -> np.ndarray:
        if len(self._members.estimates) in self._steps:
            {"flushes": self._members.request_flush, "resumes": self._members.resume}[self._by]()
        return self._members.sum()

    def compression(self) -> float:
        """Asked for at the end, by when each must have been announced."""
        seen = self._members.flushes if self._by == "flushes" else self._members.write_offs
        assert seen == self.TIMES, f"{seen} {self._by} were announced"
        return self._members.compression()


def _host(
    pipe: Connection, shared: Any, numbers: range, shapes: Shapes, settings: dict[str, Any]
) -> None:
    # Every member logs the same warnings, and one copy is enough.
    logging.getLogger("ringsum").addFilter(lambda line: line.getMessage().startswith("w0000:"))
    rows = np.frombuffer(shared, np.float32).reshape(settings["workers"], -1)
    gradients = [views(rows[number], shapes) for number in numbers]

    def join(number: int) -> ringsum.Ring:
        return ringsum.join(shapes, name=f"w{number:04}", **settings)

    def resumed(number: int, old: ringsum.Ring, state: dict[str, Any]) -> ringsum.Ring:
        old.close()
        ring = join(number)
        ring.load_state_dict(state)
        return ring

    with ThreadPoolExecutor(len(numbers)) as pool:
        rings = list(pool.map(join, numbers))
        try:
            while True:
                if callable(message := pipe.recv()):
                    pipe.send(list(pool.map(message, numbers, rings, gradients)))
                else:
                    settings["job"] += "+"
                    rings = list(pool.map(resumed, numbers, rings, repeat(message)))
        except EOFError:
            pass
        finally:
            list(pool.map(ringsum.Ring.close, rings))


def _allreduce(
    number: int, ring: ringsum.Ring, gradients: Tensors
) -> tuple[np.ndarray, Estimate, bool] | None:
    step = ring.allreduce(gradients)
    # Every member holds the same bits, so one copy will do.
    if number != 0:
        return None
    report = step.report
    estimate = Estimate(report.error, report.residual, report.worst)
    return _flatten(step.sums, gradients), estimate, step.flushed


def _request_flush(number: int, ring: ringsum.Ring, _gradients: Tensors) -> None:
    if number == 0:
        ring.request_flush()


def _write_offs(_number: int, ring: ringsum.Ring, _gradients: Tensors) -> int:
    return len(ring.write_offs)


def _state_dict(number: int, ring: ringsum.Ring, _gradients: Tensors) -> dict[str, Any] | None:
    return ring.state_dict() if number == 0 else None


def _residuals(_number: int, ring: ringsum.Ring, gradients: Tensors) -> np.ndarray:
    return _flatten(ring.residuals(), gradients)


def _schedule(_number: int, ring: ringsum.Ring, _gradients: Tensors) -> str:
    return ring.schedule


def _bytes_sent(_number: int, ring: ringsum.Ring, _gradients: Tensors) -> int:
    return ring.bytes_sent


def _flatten(tensors: Tensors, order: Tensors) -> np.ndarray:
    return np.concatenate([tensors[name].ravel() for name in order])
