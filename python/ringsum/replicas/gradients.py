"""A replica's gradients on their way to the ring, and their averages on the way back.

Both lie in shared memory, as whole tensors. The first process has the ring, and each process
encodes and decodes its share of the chunks there, on threads of its own.
"""

import atexit
import os
import queue
import weakref
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from ringsum import _core
from ringsum.core.ring import Ring
from ringsum.core.step import Step
from ringsum.replicas.processes import Processes
from ringsum.replicas.ring import RingView
from ringsum.replicas.shards import is_dtensor, parts_of
from ringsum.replicas.summing import (
    ALIGNMENT,
    Bucket,
    Slot,
    Summing,
    copy,
    round_up,
    shaped,
    wait_for,
)
from ringsum.torch import background, private
from ringsum.torch.bridges.host import HostBridge
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Exchange

_BUCKETS, _LEAST_BUCKET_VALUES, _MOST_BUCKET_VALUES = 32, 1 << 16, 1 << 23


class Gradients:
    """What the wrapper's and the job's exchanges share. The first process has a real `Exchange`.

    Buckets go in the same order on every process, whichever parameters each has used. A thread
    carries them, so that the backward pass does not wait for the other processes' turns.

    A step is `_open` on the first process, then `_start`, `add` and `flush` on all, the real
    exchange's `finish`, and `averages` on all.
    """

    ring: RingView

    def __init__(
        self,
        processes: Processes,
        by_name: Mapping[str, nn.Parameter],
        teams: Sequence[int],
        *,
        is_sharded: bool,
    ) -> None:
        self.processes, self._by_name, self._is_sharded = processes, by_name, is_sharded
        self._parameters = parameters = [*by_name.values()]
        self._index: dict[Tensor, int] = {p: index for index, p in enumerate(parameters)}
        self._sizes = [round_up(parameter.numel()) for parameter in parameters]
        self._parts = parts_of(processes, parameters, teams)
        self._summing = Summing(processes, parameters[0], is_sharded=is_sharded)
        self._share_memory([each.detach() for each in processes.lines])
        cores = processes.gather("the cores", os.sched_getaffinity(0))
        self._reach = len(set().union(*cores)) / len(cores[0])
        self._real: Any = None
        self._stand_ins = [*map(nn.Parameter, self._averages)]
        self._arrived: dict[int, tuple[Tensor, Any] | None] = {}
        """This pass's gradients, in the order in which they came. None once they are on the way."""
        self._into: dict[Tensor, Tensor] = {}
        self._order: list[int] = []
        self._buckets: list[Bucket] = []
        self._next = self._missing = 0
        self._jobs: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._carrier: background.Completion | None = None
        self._share = 0.0
        atexit.register(_stop_at_exit, weakref.ref(self))

    def _share_memory(self, lines: list[int]) -> None:
        processes, parameters = self.processes, self._parameters
        # The averages, the sums, and the most that buckets can be padded by.
        values = 2 * sum(self._sizes) + len(parameters) * processes.size * ALIGNMENT
        if processes.rank:
            memory = torch.from_numpy(_core.serve_share(lines[0], values))
        else:
            self._shares = _core.Shares(lines, values)
            memory = torch.from_numpy(self._shares.memory())
        *averages, sums = memory.split([*self._sizes, values - sum(self._sizes)])
        self._summing.memory, self._summing.sums = memory, sums
        self._averages = [shaped(*each) for each in zip(averages, parameters, strict=True)]

    def _join(self, module: nn.Module, *terms: Any) -> Ring:
        """On the first process, for them all. `terms` are the last arguments of an `Exchange`."""
        self._real = real = Exchange(
            module, dict(zip(self._by_name, self._stand_ins, strict=True)), *terms
        )
        real.use_bridge(HostBridge)
        self._shares.work_for(real.ring._core, self._reach)
        return real.ring

    def _open(self) -> list[int]:
        """On the first process, after the real exchange's `begin`. Returns `_start`'s order."""
        for stand_in, average in zip(self._follow_freezing(), self._averages, strict=True):
            self._real.add(stand_in, None, average)
        return [*self._arrived]

    def _start(self, order: list[int], share: float) -> None:
        """`order` is an earlier pass's. A gradient that is not reduced counts `share` times."""
        order = [*dict.fromkeys([*order, *reversed(range(len(self._parameters)))])]
        if order != self._order:
            self._order, self._buckets = order, self._cut(order)
        self._arrived, self._next, self._missing, self._share = {}, 0, 0, share
        self._jobs = queue.SimpleQueue()
        self._carrier = background.start(partial(_run, self._jobs))

    def lacking(self) -> list[Tensor]:
        """The parameters that have no gradient in this pass yet."""
        given = self._arrived if self._carrier else ()
        return [p for index, p in enumerate(self._parameters) if index not in given]

    def add(self, parameter: Tensor, gradient: Tensor | None, into: Tensor | None = None) -> None:
        """Outside `_start` and `flush` it only notes that the average is to go `into` that."""
        if into is not None:
            self._into[parameter] = into
        if gradient is None or self._carrier is None:
            return
        if (index := self._index[parameter]) in self._arrived or gradient.is_sparse:
            raise Unsupported(
                f"parameter {[*self._by_name][index]} got a sparse gradient, or two in one "
                "backward pass; give embeddings sparse=False, and checkpoint() use_reentrant=False"
            )
        self._arrived[index] = gradient, self._summing.mark()
        while self._next < len(self._buckets):
            bucket = self._buckets[self._next]
            while self._missing < len(bucket) and bucket[self._missing].number in self._arrived:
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

    @torch.no_grad()
    def averages(self, step: Step, loss_scale: float = 1.0) -> dict[Tensor, Tensor]:
        """By default into `.grad`, unless autograd has given that memory to several."""

        def decode(_: object) -> list[int]:
            places = {p: index for index, p in enumerate(self._follow_freezing())}
            averages = self._real.averages(step, loss_scale)
            for stand_in, average in averages.items():
                self._averages[places[stand_in]].copy_(average)  # Usually it is there.
            return [places[stand_in] for stand_in in averages]

        plain = [p.grad for p in self._parameters if p.grad is not None and not is_dtensor(p)]
        sharers = Counter(gradient.untyped_storage().data_ptr() for gradient in plain)
        averages: dict[Tensor, Tensor] = {}
        for index in self.ring.serve("a step's averages", decode):
            parameter = self._parameters[index]
            if (gradient := self._into.get(parameter)) is None and (
                (gradient := parameter.grad) is None
                or gradient.requires_grad
                or sharers[private.local(gradient).untyped_storage().data_ptr()] > 1
            ):
                gradient = torch.empty_like(parameter, dtype=getattr(parameter, "grad_dtype", None))
            copy(self._averages[index][self._parts[index].block], private.local(gradient))
            averages[parameter] = gradient
        for unused in self._into.keys() - averages.keys():
            self._into[unused].zero_()  # Nobody has added to it, and it still has the old sum.
        wait_for(self._summing.mark())
        return averages

    def set_gradients(self, gradients: Mapping[Tensor, Tensor]) -> None:
        private.set_gradients(self._parameters, gradients, lambda _: 0)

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
                end = round_up(end, self.processes.size)
                buckets.append([])
            total = shaped(self._summing.sums[end:], self._parameters[index])
            buckets[-1].append(Slot(index, end, total, self._parts[index]))
            end += self._sizes[index]
        return buckets

    @torch.no_grad()
    def _send_next(self) -> None:
        bucket = self._buckets[self._next]
        self._next, self._missing = self._next + 1, 0
        indices = [slot.number for slot in bucket]
        given = [self._arrived.get(index) if self._share else None for index in indices]
        self._arrived.update((index, None) for index in indices if index in self._arrived)
        self._jobs.put(
            partial(self._carry, bucket, self._summing.begin(bucket, given, self._share))
        )

    @torch.no_grad()
    def _carry(self, bucket: Bucket, add_up: Callable[[], list[bool]]) -> None:
        for slot, is_used in zip(bucket, add_up(), strict=True):
            if is_used and self._real:
                self._real.add(self._stand_ins[slot.number], slot.total)


def _stop_at_exit(reference: "weakref.ref[Gradients]") -> None:
    """The interpreter would wait for the carrier of a backward pass that never ended."""
    if (gradients := reference()) is not None:
        gradients._jobs.put(None)


def _run(jobs: "queue.SimpleQueue[Callable[[], None] | None]") -> None:
    for job in iter(jobs.get, None):
        job()
