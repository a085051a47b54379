"""Averages the buffers that a forward pass moves, such as BatchNorm's.

Every batch starts from the state's buffers, and a step adds the mean of its batches' changes.
Changes are found by value, since neither BatchNorm nor a write to `.data` leaves another trace.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from xxhash import xxh3_64_digest

from ringsum.core.step import Array
from ringsum.job.errors import JobError
from ringsum.torch.memory import as_resizable_array
from ringsum.torch.packing import bytes_of

_MOVED = "(moved buffers)"


class _Slot(NamedTuple):
    name: str
    layer: nn.Module
    key: str


class Buffers:
    def __init__(self, modules: Mapping[str, nn.Module]) -> None:
        slots: dict[int, _Slot] = {}
        for root, module in modules.items():
            saved = {id(each) for each in module.state_dict(keep_vars=True).values()}
            for path, layer in module.named_modules(prefix=root):
                for key, buffer in layer.named_buffers(recurse=False):
                    if id(buffer) in saved:
                        slots.setdefault(id(buffer), _Slot(f"(buffer {path}.{key})", layer, key))
        self._slots = list(slots.values())
        self._tensors = self._current()
        self._kept = [each.detach().clone() for each in self._tensors]
        self._digests = [_digest(each) for each in self._kept]
        self._changes: dict[int, Tensor] = {}
        self.sizes = {slot.name: self._kept[at].numel() for at, slot in enumerate(self._slots)}
        """Of the exact tensors in which changes travel. One that has not moved costs no bytes."""
        if self._slots:
            self.sizes[_MOVED] = len(self._slots)

    def begin(self) -> bytes:
        """Before work: takes the buffers as they are for the state's, and returns their digest."""
        self._tensors, self._changes = self._current(), {}
        for at in self._moved(self._tensors):
            self._kept[at] = self._tensors[at].detach().clone()
            self._digests[at] = _digest(self._kept[at])
        return b"".join(self._digests)

    @torch.no_grad()
    def put_back(self) -> None:
        """After a batch: adds up its changes, and undoes them."""
        current = self._current()
        for at in self._moved(current):
            new, old, name = current[at], self._kept[at], self._slots[at].name
            if new.shape != old.shape or new.numel() != self.sizes[name]:
                raise JobError(
                    f"a forward pass has moved {name[1:-1]}, whose shape has changed, so it cannot "
                    "be averaged. If it is a cache, register it with persistent=False"
                )
            change = torch.where(new == old, 0.0, new.double() - _finite(old))
            self._changes[at] = self._changes.get(at, 0.0) + change.float()
            self._tensors[at].data.copy_(old)
        for slot, now, before in zip(self._slots, current, self._tensors, strict=True):
            if now is not before:
                setattr(slot.layer, slot.key, before)

    def changes(self) -> dict[str, Tensor]:
        """What this worker hands in."""
        if not self._changes:
            return {}
        moved = torch.zeros(len(self._slots), dtype=torch.float32, device="cpu")
        moved[list(self._changes)] = 1.0
        return {_MOVED: moved} | {self._slots[at].name: v for at, v in self._changes.items()}

    @torch.no_grad()
    def average(self, sums: Mapping[str, Array], batches: int) -> list[tuple[Tensor, Tensor]]:
        """Applies a step. Returns each buffer that it has moved, and what that was."""
        moved = []
        for at in np.flatnonzero(sums[_MOVED]) if self._slots else ():
            name, layer, key = self._slots[at]
            buffer = getattr(layer, key)
            change = torch.tensor(sums[name], dtype=torch.double, device=buffer.device) / batches
            new = _finite(buffer) + (change := change.view(buffer.shape))
            new = new if buffer.is_floating_point() else new.round()
            moved.append((buffer, buffer.clone()))
            buffer.data.copy_(torch.where(change == 0, buffer, new.to(buffer.dtype)))
        return moved

    def _current(self) -> list[Tensor]:
        return [getattr(layer, key) for _, layer, key in self._slots]

    def _moved(self, current: list[Tensor]) -> list[int]:
        moved, on_device = [], {}
        for at, (new, old) in enumerate(zip(current, self._kept, strict=True)):
            if (new.shape, new.dtype, new.device) != (old.shape, old.dtype, old.device):
                moved.append(at)
            elif not new.is_cpu:
                on_device[at] = (bytes_of(new) != bytes_of(old)).any()
            elif _digest(new) != self._digests[at]:
                moved.append(at)
        if on_device:  # The device is waited for once.
            differs = torch.stack(list(on_device.values())).tolist()
            moved += [at for at, flag in zip(on_device, differs, strict=True) if flag]
        return moved


def _digest(tensor: Tensor) -> bytes:
    return xxh3_64_digest(as_resizable_array(bytes_of(tensor).cpu()).data)


def _finite(tensor: Tensor) -> Tensor:
    """What a change is measured from. A running minimum may start at infinity."""
    return tensor.double().nan_to_num(0.0, 0.0, 0.0)
