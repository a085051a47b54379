"""The bridge for a model on the CPU."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any
from weakref import WeakValueDictionary

import torch
from numpy.typing import NDArray
from torch import Tensor

from ringsum.core.outputs import Outputs
from ringsum.torch.bridges.base import Arrival, Bridge, Event
from ringsum.torch.memory import allocate, as_array, lend
from ringsum.torch.private import user_counter

# One may be `.grad`, into which autograd accumulates, while the ring writes the other.
_BUFFERS_KEPT = 2


class HostBridge(Bridge):
    """For a model on the CPU. The ring reads each gradient where autograd left it, and may have to
    read it again for a retry. So averages go to other memory, which then becomes `.grad`."""

    overwrites_gradients = False

    def __init__(self, outputs: Outputs) -> None:
        super().__init__(outputs)
        self._buffers: dict[str, list[_Buffer]] = defaultdict(list)
        self._by_address: WeakValueDictionary[int, _Buffer] = WeakValueDictionary()
        self._averages: dict[str, Tensor] = {}
        self._sources, self._targets = _Arrays(), _Arrays()

    def open(self, multiplier: float) -> None:
        self._outputs.open(multiplier)

    def expect(self, name: str, parameter: Tensor, dtype: torch.dtype) -> None:
        buffers = self._buffers[name]
        for buffer in buffers:
            if buffer.dtype is dtype and buffer.is_free():
                break
        else:
            buffer = _Buffer(parameter.shape, dtype)
            buffers[:] = [buffer, *buffers][:_BUFFERS_KEPT]
            self._by_address[buffer.tensor.data_ptr()] = buffer
        self._averages[name] = buffer.tensor.detach()
        self._outputs.write_to(name, buffer.array)

    def expect_in(self, name: str, average: Tensor) -> None:
        self._averages[name] = average
        self._outputs.write_to(name, self._targets.of(name, average))

    def send(self, bucket: Mapping[str, Tensor], after: Sequence[Event], arrive: Arrival) -> None:
        arrive({name: self._as_array(name, each) for name, each in bucket.items()})

    def close(self) -> tuple[dict[str, Tensor], bool]:
        averages, self._averages = self._averages, {}
        return averages, self._outputs.close()

    def own_users(self, gradient: Tensor) -> int:
        buffer = self._by_address.get(gradient.data_ptr())
        return buffer.own_users if buffer else 0

    def _as_array(self, name: str, gradient: Tensor) -> NDArray[Any]:
        """A caller that provides the memory for an average owns that of its gradient too."""
        return lend(gradient) if name in self._buffers else self._sources.of(name, gradient)


class _Arrays(dict[str, tuple[Tensor, int, NDArray[Any]]]):
    """Of a caller's own tensors, which are mostly the same ones in each step."""

    def of(self, name: str, tensor: Tensor) -> NDArray[Any]:
        known = self.get(name)
        if not (known and known[0] is tensor and known[1] == tensor.data_ptr()):
            tensor = tensor.contiguous()
            known = self[name] = tensor, tensor.data_ptr(), as_array(tensor)
        return known[2]


class _Buffer:
    """Used again from step to step, so that no page is faulted in, but never while the script
    still holds an earlier average in it."""

    def __init__(self, shape: torch.Size, dtype: torch.dtype) -> None:
        self.tensor, self.dtype = allocate(shape, dtype), dtype
        self.array = as_array(self.tensor)
        self.count_users = user_counter(self.tensor)
        self.own_users = self.count_users()
        self._address = self.tensor.data_ptr()

    def is_free(self) -> bool:
        """Never again once it has moved to shared memory: another process may be reading that."""
        return self.count_users() == self.own_users and self.tensor.data_ptr() == self._address
