"""Puts the sum of a replica's gradients into its shared memory, one bucket at a time.

Each process copies its shards to their places. Where several have a gradient for one place, they
take turns to add theirs, which costs far less than Gloo. Only a whole model on a device is summed
there, by the thread of the backward pass and on the script's own group, as DDP does it.
"""

import socket
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor

from ringsum import _core
from ringsum.replicas.processes import Processes
from ringsum.replicas.shards import Part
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
    part: Part


Bucket = list[Slot]
Given = Sequence[tuple[Tensor, Any] | None]
"""For each slot of a bucket, this process's gradient and its `mark`."""


class Summing:
    def __init__(self, processes: Processes, parameter: Tensor, *, is_sharded: bool) -> None:
        """`parameter` is any of the model's. `memory` and its part `sums` are set afterwards."""
        self._processes, self._parameter, self._is_sharded = processes, parameter, is_sharded
        self._turns, self._is_simulated = Turns(processes), SimulatedDevice.from_environment()
        self.memory = self.sums = self._staging = torch.empty(0)

    @cached_property
    def _stream(self) -> Any:
        """None on the CPU. Made on first use, since a script may move its model after wrapping."""
        if (device := self._parameter.device).type != "cuda":
            return None
        self._pinner = CudaDevice(device)
        self._pinner.pin(self.memory)  # So that a copy takes no core.
        return torch.cuda.Stream(device)

    def mark(self) -> Any:
        """Happens when what the calling thread has queued so far has been computed."""
        if self._stream is None:
            return None
        done = torch.cuda.Event(blocking=True)  # Or whoever waits for it would spin.
        return torch.cuda.current_stream(self._stream.device).record_event(done)

    def begin(self, bucket: Bucket, given: Given, factor: float) -> Callable[[], list[bool]]:
        """Returns the rest of the work, which has no collective, and so may be another thread's.

        On the first process that ends once all have done it, with which parameters any has used.
        """
        if self._is_sharded or not (self._stream or self._is_simulated):
            return partial(self._add_in_turn, bucket, given, factor)
        first, last, size = bucket[0].start, bucket[-1], self._processes.size
        values = round_up(last.start + last.total.numel() - first, size)
        with self._beside_computation(given):
            if len(self._staging) < values:
                self._staging = self._parameter.new_zeros(values, dtype=torch.float32)
            for slot, each in zip(bucket, given, strict=True):
                staged = shaped(self._staging[slot.start - first :], slot.total)
                staged.zero_() if each is None else _scale(each[0], factor, staged)
            dist.all_reduce(summed := self._staging[:values], group=self._processes.group)
            halves = summed, shaped(self.sums[first:], summed)
            copy(*(each.view(size, -1)[self._processes.rank] for each in halves))
            return partial(self._report, given, self.mark())

    def _report(self, given: Given, copied: Any) -> list[bool]:
        wait_for(copied)
        return self._turns.pass_on(self._turns.wait(len(given)), given)

    def _add_in_turn(self, bucket: Bucket, given: Given, factor: float) -> list[bool]:
        later = []
        with self._beside_computation(given):
            for at, ((_, _, total, part), each) in enumerate(zip(bucket, given, strict=True)):
                if each is None and part.is_first and self._is_sharded:
                    total[part.block].zero_()
                elif each and part.counts:
                    own = private.local(each[0]), 1.0 if part.is_reduced else factor
                    if part.is_first:
                        _scale(*own, total[part.block])
                    else:
                        later.append((at, own[0].cpu(), own[1], total[part.block]))
            wait_for(self.mark())
        used = self._turns.wait(len(bucket))
        for at, gradient, times, place in later:
            place.add_(gradient, alpha=times) if used[at] else _scale(gradient, times, place)
        return self._turns.pass_on(used, given)

    @contextmanager
    def _beside_computation(self, given: Given) -> Iterator[None]:
        if self._stream is None:
            yield
            return
        for _, computed in filter(None, given):
            self._stream.wait_event(computed)
        with torch.cuda.device(self._stream.device), torch.cuda.stream(self._stream):
            yield


class Turns:
    """Word of each bucket goes from the last process to the first.

    It stops at one that has ended. That step cannot commit, since its end is a call that all make.
    """

    def __init__(self, processes: Processes) -> None:
        self._rank, self._is_last = processes.rank, processes.rank == processes.size - 1
        if processes.rank:
            ends = socket.recv_fds(processes.lines[0], 1, 2, socket.MSG_CMSG_CLOEXEC)[1]
            self._before, self._after = (socket.socket(fileno=each) for each in ends)
        else:
            pairs = [socket.socketpair() for _ in range(processes.size)]
            ends_of = [(pairs[rank][0], pairs[rank - 1][1]) for rank in range(processes.size)]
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
        while not self._is_last and len(said) < parameters:
            if not (more := self._before.recv(parameters - len(said))):
                break
            said += more
        return [*map(bool, said.ljust(parameters, b"\0"))]

    def pass_on(self, earlier: list[bool], given: Given) -> list[bool]:
        used = [was or each is not None for was, each in zip(earlier, given, strict=True)]
        if self._rank:
            with suppress(ConnectionError):
                self._after.sendall(bytes(used), socket.MSG_NOSIGNAL)
        return used


def copy(source: Tensor, target: Tensor) -> None:
    """With a device, `wait_for` a later mark."""
    is_direct = source.is_contiguous() and target.is_contiguous() and source.dtype == target.dtype
    is_plain = all(type(each) is Tensor and each.is_cpu for each in (source, target))
    if is_direct and is_plain and source.nbytes == target.nbytes >= _LEAST_STREAMED_BYTES:
        _core.stream_copy(target.data_ptr(), source.data_ptr(), target.nbytes)
    else:
        target.copy_(source, non_blocking=is_direct)


def wait_for(mark: Any) -> None:
    if mark is not None:
        mark.synchronize()


def shaped(flat: Tensor, like: Tensor) -> Tensor:
    return flat[: like.numel()].view(like.shape)


def round_up(values: int, parts: int = 1) -> int:
    return -(-values // (parts * ALIGNMENT)) * parts * ALIGNMENT


def _scale(gradient: Tensor, factor: float, target: Tensor) -> None:
    if factor == 1:
        copy(gradient, target)
    elif (gradient.dtype, gradient.device) == (torch.float32, target.device):
        torch.mul(gradient, factor, out=target)
    else:
        target.copy_(gradient).mul_(factor)
