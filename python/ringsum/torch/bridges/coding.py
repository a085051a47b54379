"""The bridge to a GPU that runs the codec itself, so that no gradient or average leaves it."""

import logging
import os
from collections.abc import Callable, Mapping, Sequence
from functools import partial

import torch
from torch import Tensor

from ringsum import _core
from ringsum.core.errors import SettingError
from ringsum.core.outputs import Outputs
from ringsum.core.ring import Ring
from ringsum.torch.bridges.base import Arrival, Bridge, Event
from ringsum.torch.bridges.device import Device
from ringsum.torch.bridges.simulated import VARIABLE as SIMULATED
from ringsum.torch.memory import NUMPY_DTYPES

logger = logging.getLogger("ringsum")

# Gains the cores that the codec takes, and with `cache` half of the bus's bytes. Off since its
# tests have yet to pass on a real GPU. Turn it on once `make gpu` has passed on yours. See
# journal/codec-on-the-gpu.md.
VARIABLE = "RINGSUM_GPU_CODEC"
_MODES = dict.fromkeys(["", "0", "false", "no", "off"], "off") | {"cache": "cache"}
_MODES |= dict.fromkeys(["1", "true", "yes", "on", "stream"], "stream")


def open_device(place: torch.device) -> _core.Device | None:
    """None unless the codec is wanted there, and that device gives the CPU's bits."""
    if _mode() == "off" or not (place.type == "cuda" or os.environ.get(SIMULATED)):
        return None
    try:
        return _core.Device(place.index if place.type == "cuda" else None)
    except OSError as fault:
        logger.warning("the codec cannot run on %s, so it stays on the CPU: %s", place, fault)
        return None


def use(ring: Ring, device: _core.Device, lenders: Sequence[int] = ()) -> _core.Gpus:
    """`lenders` are sockets to a replica's other processes."""
    gpus = _core.Gpus(ring._core, device, lenders, _mode() == "cache")
    logger.info("%s: the codec runs on the GPU, with %s=%s", ring.name, VARIABLE, _mode())
    return gpus


def _mode() -> str:
    if (word := os.environ.get(VARIABLE, "").strip().lower()) not in _MODES:
        raise SettingError(f"{VARIABLE} cannot be {word!r}: it must be off, stream or cache")
    return _MODES[word]


class CodingBridge(Bridge):
    """As on the CPU, the ring reads each gradient in place, and again for a retry. So averages go
    to new memory. The ring's kernels wait for no event: it hears of memory only once the
    computation is done with that."""

    overwrites_gradients, keeps_memory = False, True

    def __init__(self, outputs: Outputs, device: Device, gpus: _core.Gpus) -> None:
        super().__init__(outputs)
        self._executor.put(device.enter_thread)
        self._device, self.gpus = device, gpus
        self._averages: dict[str, Tensor] = {}
        self._untold: dict[str, Tensor] = {}

    def open(self, multiplier: float) -> None:
        self._outputs.open(multiplier)

    def expect(self, name: str, parameter: Tensor, dtype: torch.dtype) -> None:
        self.expect_in(name, torch.empty(parameter.shape, dtype=dtype, device=parameter.device))

    def expect_in(self, name: str, average: Tensor) -> None:
        self._averages[name] = self._untold[name] = average

    def mark(self) -> Event:
        self._device.follow_stream()
        return self._device.mark()

    def send(self, bucket: Mapping[str, Tensor], after: Sequence[Event], arrive: Arrival) -> None:
        # A `.grad` may be given other memory while the ring still holds it.
        gradients, copies = {name: each.detach() for name, each in bucket.items()}, []
        for name, each in gradients.items():
            if not each.is_contiguous():
                gradients[name] = each.new_empty(each.shape)
                copies.append((each, gradients[name]))
        after = [*after, self.mark()]
        after = [self._device.gather(copies, after)] if copies else after
        self._tell(after, lambda _kept_alive=copies: arrive(self._lent(gradients)))

    def flush(self) -> None:
        if self._untold:
            self._tell([self.mark()], lambda: None)
        super().flush()

    def targets(self) -> Mapping[str, Tensor]:
        return self._averages

    def close(self) -> tuple[dict[str, Tensor], bool]:
        averages, self._averages, self._untold = self._averages, {}, {}
        return averages, self._outputs.close()

    def _tell(self, after: Sequence[Event], then: Callable[..., None]) -> None:
        averages, self._untold = self._untold, {}
        self._executor.put(partial(self._await, after, averages, then))

    def _await(
        self, events: Sequence[Event], averages: Mapping[str, Tensor], then: Callable[[], None]
    ) -> None:
        for event in reversed(events):
            event.synchronize()
        for name, memory in self._lent(averages).items():
            self._outputs.write_to(name, memory)
        then()

    def _lent(self, tensors: Mapping[str, Tensor]) -> dict[str, _core.GpuTensor]:
        return {
            name: self.gpus.tensor(NUMPY_DTYPES[it.dtype], [(it.data_ptr(), it.numel())], it)
            for name, it in tensors.items()
        }
