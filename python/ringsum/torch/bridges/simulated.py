"""A stand-in for an accelerator, so that the device path is tested and timed without one.

With RINGSUM_SIMULATED_DEVICE=12e9, a model on the CPU is treated as if it were behind a bus that
carries that many bytes a second each way. `12e9,0.002` also delays each copy by 2 ms. Copies run on
threads of their own, and their targets hold NaNs from the moment that they are queued. So whoever
reads a target too early, or queues an upload over memory that is still needed, gets a NaN.
"""

import os
import time
from collections.abc import Sequence
from functools import partial

import torch
from torch import Tensor

from ringsum import _core
from ringsum.torch import background
from ringsum.torch.bridges.base import PAST, Event
from ringsum.torch.bridges.device import Copies, Device

# Gains a test of the device's path without a device, and no speed. Off since it only adds copies:
# at 1.2e9 values a step exposed 198 ms with it. Set it only in tests and benchmarks. See
# journal/pytorch-step.md.
VARIABLE = "RINGSUM_SIMULATED_DEVICE"


class SimulatedDevice(Device):
    def __init__(self, bytes_per_second: float, latency_seconds: float = 0.0) -> None:
        self._down = _CopyEngine(bytes_per_second, latency_seconds)
        self._up = _CopyEngine(bytes_per_second, latency_seconds)
        self._pinned: set[int] = set()

    @classmethod
    def from_environment(cls) -> "SimulatedDevice | None":
        text = os.environ.get(VARIABLE)
        return cls(*map(float, text.split(","))) if text else None

    def enter_thread(self) -> None:
        """Threads need no preparation."""

    def follow_stream(self) -> None:
        """The computation is the CPU's, and is done when its call returns."""

    def mark(self) -> Event:
        return PAST

    def empty(self, shape: torch.Size, dtype: torch.dtype) -> Tensor:
        _poison([memory := torch.empty(shape, dtype=dtype, device="cpu")])
        return memory

    def pin(self, memory: Tensor) -> None:
        self._pinned.add(memory.data_ptr())

    def download(self, copies: Copies, after: Sequence[Event]) -> Event:
        self._check_pinned(copies[0][1])
        return self._down.queue([(source.contiguous(), to) for source, to in copies], after)

    def upload(self, copies: Copies, after: Sequence[Event]) -> Event:
        self._check_pinned(copies[0][0])
        return self._up.queue(copies, after)

    def _check_pinned(self, memory: Tensor) -> None:
        if memory.numel() and memory.untyped_storage().data_ptr() not in self._pinned:
            raise RuntimeError("a real device would block on this copy, whose memory is not pinned")


class _CopyEngine:
    """One direction of the bus."""

    def __init__(self, bytes_per_second: float, latency_seconds: float) -> None:
        self._rate, self._latency = bytes_per_second, latency_seconds
        self._executor = background.SerialExecutor()
        self._busy_until = 0.0

    def queue(self, copies: Copies, after: Sequence[Event]) -> Event:
        _poison([target for _, target in copies])
        return self._executor.put(partial(self._copy, copies, after, time.monotonic()))

    def _copy(self, copies: Copies, after: Sequence[Event], queued: float) -> None:
        for event in after:
            event.synchronize()
        _sleep_until(queued + self._latency)
        seconds = sum(source.nbytes for source, _ in copies) / self._rate
        self._busy_until = max(self._busy_until, queued + self._latency) + seconds
        _core.bus_copy([(to.data_ptr(), source.data_ptr(), to.nbytes) for source, to in copies])
        _sleep_until(self._busy_until)


def _poison(targets: Sequence[Tensor]) -> None:
    _core.bus_poison([(each.data_ptr(), each.nbytes, each.element_size()) for each in targets])


def _sleep_until(moment: float) -> None:
    if (seconds := moment - time.monotonic()) > 0:
        time.sleep(seconds)
