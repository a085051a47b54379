"""A replica whose GPUs each encode and decode a shard of every tensor, which never leaves them.

Under `fully_shard` those are the model's own shards. Whole gradients are summed and then cut, and
their averages are gathered again.
"""

import logging
import math
from collections.abc import Mapping, Sequence
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn

from ringsum import _core
from ringsum.core.outputs import Outputs
from ringsum.core.step import Step
from ringsum.replicas.gradients import Gradients
from ringsum.replicas.processes import Processes
from ringsum.replicas.summing import Bucket, Slot, Summing, Turns, copy, round_up, shaped
from ringsum.torch import private
from ringsum.torch.bridges import coding
from ringsum.torch.bridges.base import Arrival, Bridge, Event
from ringsum.torch.memory import NUMPY_DTYPES

logger = logging.getLogger("ringsum")

_BLOCK = 256


def gradients_of(processes: Processes, by_name: Mapping[str, Any]) -> Gradients:
    """Every process calls it, and all get the same kind."""
    device = coding.open_device(next(iter(by_name.values())).device)
    if device and any(p.placements[0].dim for p in by_name.values() if private.local(p) is not p):
        logger.warning("the codec stays on the CPU, since a parameter is not sharded by its rows")
        device = None
    able: list[Any] = [None] * processes.size
    dist.all_gather_object(able, device is not None, processes.group)
    if device and all(able):
        return GpuGradients(processes, by_name, device)
    return Gradients(processes, by_name)


class GpuGradients(Gradients):
    def __init__(
        self, processes: Processes, by_name: Mapping[str, nn.Parameter], device: _core.Device
    ) -> None:
        self._device = device
        super().__init__(processes, by_name)

    def _share_memory(self, turns: Turns, lines: list[int]) -> None:
        processes, parameters = self._processes, self._parameters
        rooms = [_most_in_a_shard(each, processes.size) for each in parameters]
        shape, device = (2, sum(map(round_up, rooms))), parameters[0].device
        memory = torch.zeros(shape, dtype=torch.float32, device=device)
        sums, self._rooms = (each.split([*map(round_up, rooms)]) for each in memory)
        ours = [
            range(parameter.numel())[processes.rank * room :][:room]
            for parameter, room in zip(parameters, rooms, strict=True)
        ]
        self._summing = _Summing(processes, turns, sums, ours, parameters[0])
        self._summing.wait_for_copies()
        # For the stand-ins, which need only their shapes.
        unused = torch.empty(max(self._sizes), dtype=torch.float32, device="cpu")
        self.averages = [shaped(unused, each) for each in parameters]

        self._memory, self._lines, self._shards = memory, lines, list[Any]([None] * processes.size)
        sides = (zip(side, ours, strict=True) for side in (sums, self._rooms))
        own = [[(room.data_ptr(), len(values)) for room, values in side] for side in sides]
        dist.all_gather_object(self._shards, own, processes.group)
        if processes.rank:
            self._device.lend(lines[0], memory)

    def _share_work(self) -> None:
        self.gpus = coding.use(self._real.ring, self._device, self._lines)
        sums, averages = (
            {
                name: self.gpus.tensor(NUMPY_DTYPES[torch.float32], shards, self._memory)
                for name, *shards in zip(self._real.names, *side, strict=True)
            }
            for side in zip(*self._shards, strict=True)
        )
        self._real.use_bridge(lambda outputs: _Bridge(outputs, sums, averages))

    def decode(self, step: Step, loss_scale: float = 1.0) -> list[int]:
        """A step with no weight writes nothing, and has zeros: those indices are negative."""
        places = {p: index for index, p in enumerate(self._follow_freezing())}
        shift = 0 if step.sums["(weight)"][0] else len(places)
        return [places[stand_in] - shift for stand_in in self._real.averages(step, loss_scale)]

    def _fetch(self, index: int, gradient: Tensor) -> None:
        if index < 0:
            gradient.zero_()
        elif self.is_sharded:
            copy(shaped(self._rooms[index], gradient), gradient)
        else:
            own = self._rooms[index]
            whole = own.new_empty(self._processes.size, len(own))
            dist.all_gather([*whole], own, self._summing.group)
            copy(shaped(whole.view(-1), gradient), gradient)


def _most_in_a_shard(parameter: Tensor, processes: int) -> int:
    shape: tuple[int, ...] = parameter.shape
    if private.local(parameter) is parameter:
        return -(-math.prod(shape) // (processes * _BLOCK)) * _BLOCK
    return -(-shape[0] // processes) * math.prod(shape[1:])


class _Summing(Summing):
    """Leaves this process's shard of each sum, which has the values `ours`, on its GPU."""

    def __init__(
        self,
        processes: Processes,
        turns: Turns,
        rooms: Sequence[Tensor],
        ours: Sequence[range],
        parameter: Tensor,
    ) -> None:
        super().__init__(processes, turns, None, rooms[0], parameter)
        self._rooms, self._ours = rooms, ours

    def slot(self, number: int, parameter: Tensor, start: int) -> Slot:
        own = self._rooms[number][: len(self._ours[number])]
        own = own.view_as(private.local(parameter)) if self.is_sharded else own
        return Slot(number, start, torch.empty(parameter.shape, device="meta"), own)

    def _keep(self, bucket: Bucket, summed: Tensor) -> None:
        for slot in bucket:
            start = slot.start - bucket[0].start + self._ours[slot.number].start
            copy(shaped(summed[start:], slot.own), slot.own)


class _Bridge(Bridge):
    """The tensors that it is given stand for memory that is always the same, and is ready."""

    overwrites_gradients = False

    def __init__(
        self,
        outputs: Outputs,
        sums: Mapping[str, _core.GpuTensor],
        averages: Mapping[str, _core.GpuTensor],
    ) -> None:
        super().__init__(outputs)
        self._sums, self._averages = sums, averages
        self._expected: dict[str, Tensor] = {}

    def open(self, multiplier: float) -> None:
        self._outputs.open(multiplier)

    def expect(self, name: str, parameter: Tensor, dtype: torch.dtype) -> None:
        self.expect_in(name, parameter)

    def expect_in(self, name: str, average: Tensor) -> None:
        self._expected[name] = average
        self._outputs.write_to(name, self._averages[name])

    def send(self, bucket: Mapping[str, Tensor], after: Sequence[Event], arrive: Arrival) -> None:
        arrive({name: self._sums[name] for name in bucket})

    def close(self) -> tuple[dict[str, Tensor], bool]:
        expected, self._expected = self._expected, {}
        return expected, self._outputs.close()
