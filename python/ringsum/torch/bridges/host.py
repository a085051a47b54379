"""The bridge for a model on the CPU."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import compress
from typing import Any
from weakref import WeakValueDictionary

import torch
from numpy.typing import NDArray
from torch import Tensor

from ringsum.core.outputs import Outputs
from ringsum.torch.bridges.base import Arrival, Bridge, Event
from ringsum.torch.memory import allocate, as_array, lend
from ringsum.torch.private import count_users, dtype_of_gradient, watcher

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
        self._taken: dict[str, Tensor] = {}
        """The buffers of this step, until each has an alias among the averages."""
        self._kits: list[_Kit] = []
        self._sources, self._targets = _Arrays(), _Arrays()

    def open(self, multiplier: float) -> None:
        self._outputs.open(multiplier)

    def expect_all(self, parameters: Mapping[str, Tensor]) -> bool:
        dtypes = [p.requires_grad and dtype_of_gradient(p) for p in parameters.values()]
        for kit in self._kits:
            if kit.dtypes == dtypes and kit.look() == kit.when_free:
                break
        else:
            trained = compress(zip(parameters.items(), dtypes, strict=True), dtypes)
            kit = _Kit(dtypes, {name: self._free(name, p, dtype) for (name, p), dtype in trained})
            self._kits = [kit, *self._kits][:_BUFFERS_KEPT]
        self._taken.update(kit.tensors)
        self._outputs.write_all_to(kit.arrays)
        return True

    def expect(self, name: str, parameter: Tensor, dtype: torch.dtype) -> None:
        buffer = self._free(name, parameter, dtype)
        self._taken[name] = buffer.tensor
        self._outputs.write_to(name, buffer.array)

    def expect_in(self, name: str, average: Tensor) -> None:
        self._averages[name] = average
        self._outputs.write_to(name, self._targets.of(name, average))

    def send(self, bucket: Mapping[str, Tensor], after: Sequence[Event], arrive: Arrival) -> None:
        arrive({name: self._as_array(name, each) for name, each in bucket.items()})

    def flush(self) -> None:
        """Here the last bucket's sum hides the time."""
        taken, self._taken = self._taken, {}
        self._averages.update(zip(taken, map(Tensor.detach, taken.values()), strict=True))

    def let_go(self) -> None:
        """The ring has every gradient already."""

    def targets(self) -> Mapping[str, Tensor]:
        self.flush()
        return self._averages

    def close(self) -> tuple[dict[str, Tensor], bool]:
        self.flush()
        averages, self._averages = self._averages, {}
        return averages, self._outputs.close()

    def own_users(self, gradient: Tensor) -> int:
        buffer = self._by_address.get(gradient.data_ptr())
        return buffer.own_users if buffer else 0

    def _free(self, name: str, parameter: Tensor, dtype: Any) -> "_Buffer":
        buffers = self._buffers[name]
        for buffer in buffers:
            if buffer.dtype is dtype and buffer.is_free():
                return buffer
        buffer = _Buffer(parameter.shape, dtype)
        if len(buffers) == _BUFFERS_KEPT:
            self._kits = []  # Or they would keep the one that goes.
        buffers[:] = [buffer, *buffers][:_BUFFERS_KEPT]
        self._by_address[buffer.tensor.data_ptr()] = buffer
        return buffer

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
        self._look = watcher([self.tensor])
        self._when_free = self._look()
        self.own_users = count_users(self.tensor)

    def is_free(self) -> bool:
        """Never again once it has moved to shared memory: another process may be reading that."""
        return self._look() == self._when_free


class _Kit:
    """A free buffer for each trained parameter. Later steps check and take them all at once."""

    def __init__(self, dtypes: list[Any], buffers: Mapping[str, _Buffer]) -> None:
        self.dtypes = dtypes
        self.tensors = {name: buffer.tensor for name, buffer in buffers.items()}
        self.arrays = {name: buffer.array for name, buffer in buffers.items()}
        self.look = watcher(self.tensors.values())
        self.when_free = self.look()
