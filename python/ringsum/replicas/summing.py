"""Puts the sum of a replica's gradients into its shared memory, one bucket at a time.

Shards are copied to their places. Whole gradients on a device are summed there, and each process
copies a slice. On the CPU the processes take turns to add theirs, which costs far less than Gloo.
"""

import socket
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor

from ringsum import _core
from ringsum.replicas.processes import Processes
from ringsum.torch import private
from ringsum.torch.bridges.cuda import CudaDevice
from ringsum.torch.bridges.simulated import SimulatedDevice

ALIGNMENT = 16
"""In values. The codec is fastest on whole cache lines."""
_LEAST_STREAMED_BYTES = 1 << 16


class Slot(NamedTuple):
    """Where a parameter's sum lies."""

    number: int
    start: int
    total: Tensor
    own: Tensor
    """This process's shard of it."""


Bucket = list[Slot]


class Summing:
    def __init__(
        self,
        processes: Processes,
        turns: "Turns",
        memory: Tensor,
        sums: Tensor,
        parameter: Tensor,
    ) -> None:
        """`sums` is a part of the shared `memory`, and `parameter` is any of the model's."""
        self._rank, self._size = processes.rank, processes.size
        self._turns, self._memory, self._sums, self._parameter = turns, memory, sums, parameter
        self.is_sharded = private.local(parameter) is not parameter
        self.group: Any = None if self.is_sharded else processes.place.new_group()
        self._is_simulated = SimulatedDevice.from_environment() is not None
        self._staging = torch.empty(0)

    @cached_property
    def _stream(self) -> Any:
        """None on the CPU. Made on first use, since a script may move its model after wrapping."""
        if (device := self._parameter.device).type != "cuda":
            return None
        self._pinner = CudaDevice(device)
        self._pinner.pin(self._memory)  # So that a copy takes no core.
        return torch.cuda.Stream(device)

    def slot(self, number: int, parameter: Tensor, start: int) -> Slot:
        total = shaped(self._sums[start:], parameter)
        return Slot(number, start, total, self.own_part(total, parameter))

    def mark(self) -> Any:
        """Happens when what the calling thread has queued so far has been computed."""
        if self._stream is None:
            return None
        return torch.cuda.current_stream(self._stream.device).record_event()

    @torch.no_grad()
    def sum(
        self, bucket: Bucket, gradients: Sequence[Tensor | None], factor: float, computed: Any
    ) -> list[bool]:
        """On the first process it returns once all have done it, with which parameters any used."""
        adds_in_turn = self._stream is None and not (self.is_sharded or self._is_simulated)
        if not adds_in_turn:
            with self._beside_computation(computed):
                self._put(bucket, gradients, factor)
        used = self._turns.wait(len(bucket))
        for at, (slot, gradient) in enumerate(zip(bucket, gradients, strict=True)):
            if gradient is None:
                continue
            if adds_in_turn and used[at]:
                slot.total.add_(gradient, alpha=factor)
            elif adds_in_turn:
                _scale(gradient, factor, slot.total)
            used[at] = True
        self._turns.pass_on(used)
        return used

    def own_part(self, whole: Tensor, parameter: Any) -> Tensor:
        if not self.is_sharded:
            return whole
        dimension = parameter.placements[0].dim
        rows = whole.shape[dimension]
        each = -(-rows // self._size)
        start = min(self._rank * each, rows)
        return whole.narrow(dimension, start, min(each, rows - start))

    def wait_for_copies(self) -> None:
        """Those that the calling thread has queued. It sleeps, where CUDA would have it spin."""
        if self._stream is not None:
            done = torch.cuda.Event(blocking=True)
            torch.cuda.current_stream(self._stream.device).record_event(done).synchronize()

    def _put(self, bucket: Bucket, gradients: Sequence[Tensor | None], factor: float) -> None:
        if self.is_sharded:
            for slot, gradient in zip(bucket, gradients, strict=True):
                slot.own.zero_() if gradient is None else copy(private.local(gradient), slot.own)
            return
        first, last = bucket[0].start, bucket[-1]
        values = round_up(last.start + last.total.numel() - first, self._size)
        if len(self._staging) < values:
            self._staging = self._parameter.new_zeros(values, dtype=torch.float32)
        for slot, gradient in zip(bucket, gradients, strict=True):
            staged = shaped(self._staging[slot.start - first :], slot.total)
            staged.zero_() if gradient is None else _scale(gradient, factor, staged)
        dist.all_reduce(summed := self._staging[:values], group=self.group)
        shared = shaped(self._sums[first:], summed)
        copy(summed.view(self._size, -1)[self._rank], shared.view(self._size, -1)[self._rank])

    @contextmanager
    def _beside_computation(self, computed: Any) -> Iterator[None]:
        if self._stream is None:
            yield
            return
        torch.cuda.set_device(self._stream.device)
        self._stream.wait_event(computed)
        with torch.cuda.stream(self._stream):
            yield
            self.wait_for_copies()


class Turns:
    """Word of each bucket goes from the second process to the last, and then to the first.

    It stops at one that has ended. That step cannot commit, since its end is a call that all make.
    """

    def __init__(self, processes: Processes) -> None:
        self._rank, self._size = processes.rank, processes.size
        if processes.rank:
            ends = socket.recv_fds(processes.lines[0], 1, 2, socket.MSG_CMSG_CLOEXEC)[1]
            self._before, self._after = (socket.socket(fileno=each) for each in ends)
        else:
            pairs = [socket.socketpair() for _ in range(processes.size)]
            ends_of = [(pairs[rank - 1][1], pairs[rank][0]) for rank in range(processes.size)]
            self._before, self._after = ends_of[0]
            for line, (before, after) in zip(processes.lines, ends_of[1:], strict=True):
                with before, after:
                    socket.send_fds(line, [b"."], [before.fileno(), after.fileno()])
        for each in self._before, self._after:
            each.settimeout(None)
            processes.at_close.callback(each.shutdown, socket.SHUT_RDWR)

    def wait(self, parameters: int) -> list[bool]:
        """Which of them the earlier processes have used."""
        said = b""
        while self._rank != 1 % self._size and len(said) < parameters:
            if not (more := self._before.recv(parameters - len(said))):
                break
            said += more
        return [*map(bool, said.ljust(parameters, b"\0"))]

    def pass_on(self, used: list[bool]) -> None:
        if self._rank:
            with suppress(ConnectionError):
                self._after.sendall(bytes(used), socket.MSG_NOSIGNAL)


def copy(source: Tensor, target: Tensor) -> None:
    """`Summing.wait_for_copies` must follow."""
    is_direct = source.is_contiguous() and target.is_contiguous() and source.dtype == target.dtype
    source = source.view_as(target)
    is_plain = all(type(each) is Tensor and each.is_cpu for each in (source, target))
    if is_direct and is_plain and target.nbytes >= _LEAST_STREAMED_BYTES:
        _core.stream_copy(target.data_ptr(), source.data_ptr(), target.nbytes)
    else:
        target.copy_(source, non_blocking=is_direct)


def shaped(flat: Tensor, like: Tensor) -> Tensor:
    return flat[: like.numel()].view(like.shape)


def round_up(values: int, parts: int = 1) -> int:
    return -(-values // (parts * ALIGNMENT)) * parts * ALIGNMENT


def _scale(gradient: Tensor, factor: float, target: Tensor) -> None:
    if gradient.dtype == torch.float32:
        torch.mul(gradient, factor, out=target)
    else:
        target.copy_(gradient).mul_(factor)
