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

from ringsum.core.step import Step
from ringsum.job.errors import JobError
from ringsum.torch.memory import as_resizable_array
from ringsum.torch.private import buffer_of, flatten, unflatten_into
from ringsum.torch.tensor_bytes import bytes_of

_LARGE, _MOST_FALL = 1e6, 1e4
_MOST_VALUES_GROUPED = 4096
"""A larger buffer travels alone, so that a constant table costs no bytes when BatchNorm moves."""


class _Slot(NamedTuple):
    name: str
    layer: nn.Module
    key: str


class Buffers:
    def __init__(self, modules: Mapping[str, nn.Module]) -> None:
        groups: dict[object, dict[int, _Slot]] = {}
        for root, module in modules.items():
            saved = {id(each) for each in module.state_dict(keep_vars=True).values()}
            for path, layer in module.named_modules(prefix=root):
                for key, buffer in layer.named_buffers(recurse=False):
                    is_small = buffer.numel() <= _MOST_VALUES_GROUPED
                    kind = (root, buffer.dtype, buffer.device) if is_small else id(buffer)
                    if id(buffer) in saved and not any(id(buffer) in g for g in groups.values()):
                        groups.setdefault(kind, {})[id(buffer)] = _Slot(f"{path}.{key}", layer, key)
        self._groups = {
            f"(buffers {at})": _Group(list(slots.values()))
            for at, slots in enumerate(groups.values())
        }
        self.sizes = {name: group.size for name, group in self._groups.items()}
        """Of the exact tensors in which changes travel."""
        self.changes: dict[str, Tensor] = {}
        """What this worker hands in."""

    def begin(self) -> bytes:
        """Before work: takes the buffers as they are for the state's, and returns their digest."""
        return b"".join([group.keep() for group in self._groups.values()])

    def put_back(self) -> None:
        """After a batch: adds up its changes, and undoes them."""
        for name, group in self._groups.items():
            if (change := group.put_back()) is not None:
                self.changes[name] = self.changes.get(name, 0.0) + change

    def average(self, step: Step, batches: int) -> dict[str, Tensor]:
        """Applies a step. Returns what `restore` needs to undo that."""
        before = {}
        for name in self._groups.keys() - step.absent:
            tensors = self._groups[name].current()
            before[name] = old = flatten(tensors).clone()
            mean = np.divide(step.sums[name], batches, dtype=np.float64)
            change = torch.from_numpy(mean).to(old.device)
            new = _finite(old) + change
            new = (new if old.is_floating_point() else new.round()).to(old.dtype)
            is_whole = np.count_nonzero(mean) == len(mean)
            unflatten_into(tensors, new if is_whole else torch.where(change == 0, old, new))
        return before

    def restore(self, before: Mapping[str, Tensor]) -> None:
        for name, values in before.items():
            unflatten_into(self._groups[name].current(), values)


class _Group:
    """Buffers that are compared and sent as one tensor, since a model may have hundreds."""

    def __init__(self, slots: list[_Slot]) -> None:
        self._slots = slots
        self._tensors = self.current()
        self._shapes = [each.shape for each in self._tensors]
        self._kept = flatten(self._tensors).clone()
        self._digest, self.size = _digest(self._kept), len(self._kept)
        is_large = self._kept.is_floating_point() and (_finite(self._kept).abs() >= _LARGE).any()
        self._large_start = self._kept if is_large else None

    def current(self) -> list[Tensor]:
        return [buffer_of(layer, key) for _, layer, key in self._slots]

    def keep(self) -> bytes:
        self._tensors = self.current()
        if self._differs(values := flatten(self._tensors)):
            self._kept, self._digest = values.clone(), _digest(values)
        return self._digest

    def put_back(self) -> Tensor | None:
        """Returns the change that it has undone, if there was one."""
        current, change = self.current(), None
        if self._differs(new := flatten(current)):
            for slot, tensor, shape in zip(self._slots, current, self._shapes, strict=True):
                if tensor.shape != shape:
                    raise JobError(
                        f"the buffer {slot.name} has changed its shape, so it cannot be averaged. "
                        "If it is a cache, register it with persistent=False"
                    )
            is_same = (new == self._kept) | (new.isnan() & self._kept.isnan())
            if new.is_complex() and not is_same.all():
                raise JobError(
                    f"the buffer {' or '.join(slot.name for slot in self._slots):.300} has "
                    "changed, and is complex, so it cannot be averaged. Keep it in view_as_real()"
                )
            change = torch.where(is_same, 0.0, new.double() - _finite(self._kept)).float()
            self._check_start(new)
            unflatten_into(self._tensors, self._kept)
        for slot, now, before in zip(self._slots, current, self._tensors, strict=True):
            if now is not before:
                setattr(slot.layer, slot.key, before)
        return change

    def _check_start(self, new: Tensor) -> None:
        """A change travels as float32, which would lose a value that is far below the old one."""
        if self._large_start is None:
            return
        start = torch.where(self._kept == self._large_start, _finite(self._kept).abs(), 0.0)
        if ((start >= _LARGE) & (new != 0) & (new.abs() * _MOST_FALL < start)).any():
            raise JobError(
                f"the buffer {' or '.join(slot.name for slot in self._slots):.300} starts at "
                f"{start.max():g}, so its far smaller new value would be lost in rounding. Start "
                "a running minimum or maximum at infinity"
            )

    def _differs(self, values: Tensor) -> bool:
        if values.is_cpu:
            return _digest(values) != self._digest
        return not torch.equal(bytes_of(values), bytes_of(self._kept))


def _digest(tensor: Tensor) -> bytes:
    return xxh3_64_digest(as_resizable_array(bytes_of(tensor).cpu()).data)


def _finite(tensor: Tensor) -> Tensor:
    """What a change is measured from. A running minimum may start at infinity."""
    return tensor.double().nan_to_num(0.0, 0.0, 0.0)
