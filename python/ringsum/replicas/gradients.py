"""A replica's gradients on their way to the ring, and their averages on the way back.

Both lie in shared memory, as whole tensors. The first process has the ring, and each process
encodes and decodes its share of the chunks there, on threads of its own.
"""

import atexit
import os
import queue
import weakref
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn

from ringsum import _core
from ringsum.core.step import Step
from ringsum.replicas.processes import Processes
from ringsum.replicas.summing import ALIGNMENT, Bucket, Summing, Turns, copy, round_up, shaped
from ringsum.torch import background, private
from ringsum.torch.bridges.host import HostBridge
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Exchange

_BUCKETS, _LEAST_BUCKET_VALUES, _MOST_BUCKET_VALUES = 32, 1 << 16, 1 << 23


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
        self._sizes = [round_up(parameter.numel()) for parameter in parameters]
        cores: list[Any] = [None] * processes.size
        dist.all_gather_object(cores, os.sched_getaffinity(0), processes.group)
        self._reach = len(set().union(*cores)) / len(cores[0])
        self._share_memory(Turns(processes), [each.detach() for each in processes.lines])
        self.is_sharded = self._summing.is_sharded
        self._stand_ins = [*map(nn.Parameter, self.averages)]
        self.arrived: dict[int, Tensor | None] = {}
        """This pass's gradients, in the order in which they came. None once they are on the way."""
        self._order: list[int] = []
        self._buckets: list[Bucket] = []
        self._next = self._missing = 0
        self._jobs: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._carrier: background.Completion | None = None
        self._share = 0.0
        atexit.register(_stop_at_exit, weakref.ref(self))

    def _share_memory(self, turns: Turns, lines: list[int]) -> None:
        processes, parameters = self._processes, self._parameters
        # The averages, the sums, and the most that buckets can be padded by.
        values = 2 * sum(self._sizes) + len(parameters) * processes.size * ALIGNMENT
        if processes.rank:
            memory = torch.from_numpy(_core.serve_share(lines[0], values))
        else:
            self._shares = _core.Shares(lines, values)
            memory = torch.from_numpy(self._shares.memory())
        *averages, sums = memory.split([*self._sizes, values - sum(self._sizes)])
        self._summing = Summing(processes, turns, memory, sums, parameters[0])
        self.averages = [shaped(*each) for each in zip(averages, parameters, strict=True)]
        self._own_averages = [*map(self._summing.own_part, self.averages, parameters)]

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
        self._real.use_bridge(HostBridge)
        self._shares.work_for(self._real.ring._core, self._reach)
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
            while self._missing < len(bucket) and bucket[self._missing].number in self.arrived:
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

    @torch.no_grad()
    def take(
        self, indices: Iterable[int], into: Mapping[Tensor, Tensor] = {}
    ) -> dict[Tensor, Tensor]:
        """By default into `.grad`, unless autograd has given that memory to several."""
        plain = [p.grad for p in self._parameters if p.grad is not None and not self.is_sharded]
        sharers = Counter(gradient.untyped_storage().data_ptr() for gradient in plain)
        averages: dict[Tensor, Tensor] = {}
        for index in indices:
            parameter = self._parameters[index]
            if (gradient := into.get(parameter)) is None and (
                (gradient := parameter.grad) is None
                or gradient.requires_grad
                or (sharers and sharers[gradient.untyped_storage().data_ptr()] > 1)
            ):
                gradient = torch.empty_like(parameter, dtype=getattr(parameter, "grad_dtype", None))
            copy(self._own_averages[index], private.local(gradient))
            averages[parameter] = gradient
        self._summing.wait_for_copies()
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
            if not buckets or end + self._sizes[index] - buckets[-1][0].start > most:
                end = round_up(end, self._processes.size)
                buckets.append([])
            buckets[-1].append(self._summing.slot(index, self._parameters[index], end))
            end += self._sizes[index]
        return buckets

    def _send_next(self) -> None:
        bucket = self._buckets[self._next]
        self._next, self._missing = self._next + 1, 0
        indices = [slot.number for slot in bucket]
        gradients = [self.arrived.get(index) if self._share else None for index in indices]
        self.arrived.update((index, None) for index in indices if index in self.arrived)
        self._jobs.put(partial(self._carry, bucket, gradients, self._summing.mark()))

    def _carry(self, bucket: Bucket, gradients: list[Tensor | None], computed: Any) -> None:
        used = self._summing.sum(bucket, gradients, self._share, computed)
        for slot, is_used in zip(bucket, used, strict=True):
            if is_used and self._processes.rank == 0:
                self._real.add(self._stand_ins[slot.number], slot.total)


def _stop_at_exit(reference: "weakref.ref[Gradients]") -> None:
    """The interpreter would wait for the carrier of a backward pass that never ended."""
    if (gradients := reference()) is not None:
        gradients._jobs.put(None)


def _run(jobs: "queue.SimpleQueue[Callable[[], None] | None]") -> None:
    for job in iter(jobs.get, None):
        job()
