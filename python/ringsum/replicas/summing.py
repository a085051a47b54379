"""Puts the sum of a replica's gradients into its shared memory, one bucket at a time.

Shards are copied to their places. Whole gradients on a device are summed there, and each process
copies a slice. On the CPU the processes take turns to add theirs, which costs far less than Gloo.
"""

import socket
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from ringsum.replicas.processes import Processes
from ringsum.torch import private
from ringsum.torch.bridges.cuda import CudaDevice
from ringsum.torch.bridges.simulated import SimulatedDevice

ALIGNMENT = 16
"""In values. The codec is fastest on whole cache lines."""

Bucket = list[tuple[Tensor, int]]
"""Each parameter, and where its sum begins."""


class Summing:
    def __init__(
        self, processes: Processes, turns: "Turns", memory: Tensor, sums: Tensor, parameter: Tensor
    ) -> None:
        """`sums` is a part of the shared `memory`, and `parameter` is any of the model's."""
        self._rank, self._size = processes.rank, processes.size
        self._turns, self._sums = turns, sums
        self.is_sharded = private.local(parameter) is not parameter
        self._device = private.local(parameter).device
        self._stream: Any = None
        if self._device.type == "cuda":
            self._stream, self._pinner = torch.cuda.Stream(self._device), CudaDevice(self._device)
            self._pinner.pin(memory)  # So that a copy takes no core.
        is_on_host = self._stream is None and SimulatedDevice.from_environment() is None
        self._adds_in_turn = is_on_host and not self.is_sharded
        self._group: Any = None if is_on_host or self.is_sharded else processes.place.new_group()
        self._staging = torch.empty(0)

    def mark(self) -> Any:
        """Happens when what the calling thread has queued so far has been computed."""
        return self._stream and torch.cuda.current_stream(self._device).record_event()

    def sum(
        self, bucket: Bucket, gradients: Sequence[Tensor | None], factor: float, computed: Any
    ) -> list[bool]:
        """On the first process it returns once all have done it, with which parameters any used."""
        with torch.no_grad():
            if not self._adds_in_turn:
                with self._beside_computation(computed):
                    self._put(bucket, gradients, factor)
            used = self._turns.wait(len(bucket))
            for at, (place, gradient) in enumerate(zip(bucket, gradients, strict=True)):
                if gradient is not None and self._adds_in_turn:
                    total = self.total(*place)
                    total.add_(gradient, alpha=factor) if used[at] else _scale(
                        gradient, factor, total
                    )
                used[at] |= gradient is not None
        self._turns.pass_on(used)
        return used

    def total(self, parameter: Tensor, start: int) -> Tensor:
        return shaped(self._sums[start:], parameter)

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
            torch.cuda.current_stream(self._device).record_event(done).synchronize()

    def _put(self, bucket: Bucket, gradients: Sequence[Tensor | None], factor: float) -> None:
        if self.is_sharded:
            for (parameter, start), gradient in zip(bucket, gradients, strict=True):
                own = self.own_part(self.total(parameter, start), parameter)
                own.zero_() if gradient is None else copy(private.local(gradient), own)
            return
        first, (last, last_start) = bucket[0][1], bucket[-1]
        values = round_up(last_start + last.numel() - first, self._size)
        if len(self._staging) < values:
            self._staging = torch.zeros(values, dtype=torch.float32, device=self._device)
        for (parameter, start), gradient in zip(bucket, gradients, strict=True):
            staged = shaped(self._staging[start - first :], parameter)
            staged.zero_() if gradient is None else _scale(gradient, factor, staged)
        dist.all_reduce(summed := self._staging[:values], group=self._group)
        copy(
            *(
                each[:values].view(self._size, -1)[self._rank]
                for each in (summed, self._sums[first:])
            )
        )

    @contextmanager
    def _beside_computation(self, computed: Any) -> Iterator[None]:
        if self._stream is None:
            yield
            return
        torch.cuda.set_device(self._device)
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
    target.copy_(source.view_as(target), non_blocking=is_direct)


def shaped(flat: Tensor, like: Tensor) -> Tensor:
    return flat[: like.numel()].view(like.shape)


def round_up(values: int, parts: int = 1) -> int:
    return -(-values // (parts * ALIGNMENT)) * parts * ALIGNMENT


def _scale(gradient: Tensor, factor: float, target: Tensor) -> None:
    if gradient.dtype == torch.float32:
        torch.mul(gradient, factor, out=target)
    else:
        target.copy_(gradient).mul_(factor)
