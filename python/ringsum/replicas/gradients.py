"""The sum inside a replica, and the shared memory in which the ring has it, and leaves the average.

Each process puts a part of every gradient there: its shard under `fully_shard`, and otherwise its
part of an allreduce. The ring sees whole tensors in their true shapes, as its codec needs.
"""

import atexit
import mmap
import os
import queue
import weakref
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn

from ringsum.core.step import Step
from ringsum.replicas.processes import Processes
from ringsum.torch import background, private
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Exchange

_ALIGNMENT = 16
"""In values. The codec is fastest on whole cache lines."""
_BUCKETS, _LEAST_BUCKET_VALUES, _MOST_BUCKET_VALUES = 32, 1 << 16, 1 << 23

Bucket = list[tuple[int, int]]
"""Each parameter's index, and where its sum begins."""


class Gradients:
    """Buckets go in the same order on every process, whichever parameters each has used.

    A thread carries them, so that the backward pass never waits for the other processes.

    A step is `open` on the first process, then `begin`, `add` and `flush` on all, the real
    exchange's `finish`, `decode` on the first, and `take` on all.
    """

    def __init__(self, processes: Processes, by_name: Mapping[str, nn.Parameter]) -> None:
        self._processes, self._names = processes, [*by_name]
        self._parameters = parameters = [*by_name.values()]
        self._index: dict[Tensor, int] = {p: index for index, p in enumerate(parameters)}
        self.is_sharded = private.local(parameters[0]) is not parameters[0]
        self._group: Any = None if self.is_sharded else processes.place.new_group()
        self._sizes = [_round_up(parameter.numel()) for parameter in parameters]
        # The averages, the sums, and the most that buckets can be padded by.
        size = 4 * (2 * sum(self._sizes) + len(parameters) * processes.size * _ALIGNMENT)
        os.ftruncate(processes.memory, size)
        memory = torch.frombuffer(mmap.mmap(processes.memory, size), dtype=torch.float32)
        os.close(processes.memory)
        *averages, self._sums = memory.split([*self._sizes, len(memory) - sum(self._sizes)])
        self.averages = [_shaped(*each) for each in zip(averages, parameters, strict=True)]
        self._stand_ins = [*map(nn.Parameter, self.averages)]
        self.arrived: dict[int, Tensor | None] = {}
        """This pass's gradients, in the order in which they came. None once they are on the way."""
        self._order: list[int] = []
        self._buckets: list[Bucket] = []
        self._next = self._missing = 0
        self._staging = torch.empty(0)
        self._jobs: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._carrier: background.Completion | None = None
        self._share = 0.0
        atexit.register(_stop_at_exit, weakref.ref(self))

    def connect(
        self,
        module: nn.Module,
        metadata_sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> Exchange:
        """On the first process, which joins the job for them all."""
        stand_ins = dict(zip(self._names, self._stand_ins, strict=True))
        self._real = Exchange(module, stand_ins, metadata_sizes, quorum_timeout, settings)
        return self._real

    def open(self) -> list[int]:
        """On the first process, after the real exchange's `begin`. Returns `begin`'s order."""
        for stand_in, average in zip(self._follow_freezing(), self.averages, strict=True):
            self._real.add(stand_in, None, average)
        return [*self.arrived]

    def begin(self, order: list[int], share: float) -> None:
        """`order` is that of an earlier pass. An unsharded gradient counts `share` times."""
        order = [*dict.fromkeys([*order, *reversed(range(len(self._parameters)))])]
        if order != self._order:
            self._order, self._buckets = order, self._cut(order)
        self.arrived, self._next, self._missing, self._share = {}, 0, 0, share
        self._jobs = queue.SimpleQueue()
        self._carrier = background.start(partial(_run, self._jobs))

    def lacking(self) -> list[Tensor]:
        """The parameters that have no gradient in this pass yet."""
        given = self.arrived if self._carrier else ()
        return [p for index, p in enumerate(self._parameters) if index not in given]

    def add(self, parameter: Tensor, gradient: Tensor | None) -> None:
        """Outside `begin` and `flush` it does nothing."""
        if gradient is None or self._carrier is None:
            return
        if (index := self._index[parameter]) in self.arrived or gradient.is_sparse:
            raise Unsupported(
                f"parameter {self._names[index]} got a sparse gradient, or two in one backward "
                "pass; give embeddings sparse=False, and checkpoint() use_reentrant=False"
            )
        self.arrived[index] = gradient
        while self._next < len(self._buckets):
            bucket = self._buckets[self._next]
            while self._missing < len(bucket) and bucket[self._missing][0] in self.arrived:
                self._missing += 1
            if self._missing < len(bucket):
                return
            self._send_next()

    def flush(self) -> None:
        """Also after a backward pass that raised, since the others wait for each bucket."""
        carrier, self._carrier = self._carrier, None
        if carrier is not None:
            while self._next < len(self._buckets):
                self._send_next()
            self._jobs.put(None)
            carrier.synchronize()

    def decode(self, step: Step, loss_scale: float = 1.0) -> list[int]:
        """On the first process. Returns what `take` needs: which parameters have an average."""
        places = {p: index for index, p in enumerate(self._follow_freezing())}
        averages = self._real.averages(step, loss_scale)
        for stand_in, average in averages.items():
            self.averages[places[stand_in]].copy_(average)  # Usually it is there.
        return [places[stand_in] for stand_in in averages]

    def take(self, indices: Iterable[int]) -> dict[Tensor, Tensor]:
        """Into `.grad`, where there is one, unless autograd has given its memory to several."""
        plain = [p.grad for p in self._parameters if p.grad is not None and not self.is_sharded]
        sharers = Counter(gradient.untyped_storage().data_ptr() for gradient in plain)
        averages: dict[Tensor, Tensor] = {}
        for index in indices:
            parameter = self._parameters[index]
            if (
                (gradient := parameter.grad) is None
                or gradient.requires_grad
                or (sharers and sharers[gradient.untyped_storage().data_ptr()] > 1)
            ):
                gradient = torch.empty_like(parameter, dtype=getattr(parameter, "grad_dtype", None))
            own = private.local(gradient)
            own.copy_(self._own_part(self.averages[index], parameter).view_as(own))
            averages[parameter] = gradient
        return averages

    def _follow_freezing(self) -> list[Any]:
        for stand_in, parameter in zip(self._stand_ins, self._parameters, strict=True):
            stand_in.requires_grad = parameter.requires_grad
        return self._stand_ins

    def _cut(self, order: list[int]) -> list[Bucket]:
        most = min(max(sum(self._sizes) // _BUCKETS, _LEAST_BUCKET_VALUES), _MOST_BUCKET_VALUES)
        buckets: list[Bucket] = []
        end = 0
        for index in order:
            if not buckets or end + self._sizes[index] - buckets[-1][0][1] > most:
                end = _round_up(end, self._processes.size)
                buckets.append([])
            buckets[-1].append((index, end))
            end += self._sizes[index]
        return buckets

    def _send_next(self) -> None:
        bucket = self._buckets[self._next]
        self._next, self._missing = self._next + 1, 0
        gradients = [self.arrived.get(index) for index, _ in bucket]
        self.arrived.update((index, None) for index, _ in bucket if index in self.arrived)
        device = private.local(self._parameters[0]).device
        computed = (
            torch.cuda.current_stream(device).record_event() if device.type == "cuda" else None
        )
        self._jobs.put(partial(self._carry, bucket, gradients, device, computed))

    def _carry(
        self, bucket: Bucket, gradients: list[Tensor | None], device: torch.device, computed: Any
    ) -> None:
        gradients = [each if self._share else None for each in gradients]
        with torch.no_grad(), _beside_computation(device, computed):
            if self.is_sharded:
                for (index, start), gradient in zip(bucket, gradients, strict=True):
                    parameter = self._parameters[index]
                    own = self._own_part(_shaped(self._sums[start:], parameter), parameter)
                    own.zero_() if gradient is None else own.copy_(
                        private.local(gradient).view_as(own)
                    )
            else:
                self._sum(bucket, gradients, device)
        reports = self._processes.report([gradient is not None for gradient in gradients])
        for (index, start), *users in zip(bucket, *reports, strict=True):
            if any(users):
                stand_in = self._stand_ins[index]
                self._real.add(stand_in, _shaped(self._sums[start:], stand_in))

    def _sum(self, bucket: Bucket, gradients: list[Tensor | None], device: torch.device) -> None:
        rank, size = self._processes.rank, self._processes.size
        first, (last, last_start) = bucket[0][1], bucket[-1]
        values = _round_up(last_start + self._sizes[last] - first, size)
        if len(self._staging) < values or self._staging.device != device:
            self._staging = torch.zeros(values, dtype=torch.float32, device=device)
        for (index, start), gradient in zip(bucket, gradients, strict=True):
            staged = _shaped(self._staging[start - first :], self._parameters[index])
            if gradient is None:
                staged.zero_()
            elif gradient.dtype == torch.float32:
                torch.mul(gradient, self._share, out=staged)
            else:
                staged.copy_(gradient).mul_(self._share)
        # A reduce-scatter would do, but Gloo's is an allreduce of a copy.
        dist.all_reduce(summed := self._staging[:values], group=self._group)
        self._sums[first : first + values].view(size, -1)[rank].copy_(summed.view(size, -1)[rank])

    def _own_part(self, whole: Tensor, parameter: Any) -> Tensor:
        if not self.is_sharded:
            return whole
        dimension = parameter.placements[0].dim
        rows = whole.shape[dimension]
        each = -(-rows // self._processes.size)
        start = min(self._processes.rank * each, rows)
        return whole.narrow(dimension, start, min(each, rows - start))


@contextmanager
def _beside_computation(device: torch.device, computed: Any) -> Iterator[None]:
    """A copy to the host returns when it is done, so nothing is left on the stream."""
    if computed is None:
        yield
        return
    torch.cuda.set_device(device)
    stream = _streams.get(device) or _streams.setdefault(device, torch.cuda.Stream(device))
    stream.wait_event(computed)
    with torch.cuda.stream(stream):
        yield


_streams: dict[torch.device, Any] = {}


def _stop_at_exit(reference: "weakref.ref[Gradients]") -> None:
    """The interpreter would wait for the carrier of a backward pass that never ended."""
    if (gradients := reference()) is not None:
        gradients._jobs.put(None)


def _run(jobs: "queue.SimpleQueue[Callable[[], None] | None]") -> None:
    for job in iter(jobs.get, None):
        job()


def _shaped(flat: Tensor, like: Tensor) -> Tensor:
    return flat[: like.numel()].view(like.shape)


def _round_up(values: int, parts: int = 1) -> int:
    return -(-values // (parts * _ALIGNMENT)) * parts * _ALIGNMENT
