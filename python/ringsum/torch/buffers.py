"""Gives every replica the first member's running statistics, as DDP does with rank 0's.

They ride in the step itself, so they cost no round trip and a replay restores them. Only the first
member sends any. Three bytes go in each float32, where adding zeros cannot change them.
"""

from collections.abc import Iterable

import numpy as np
import torch
from torch import nn

from ringsum.step import Array
from ringsum.torch import private
from ringsum.torch.packing import bytes_of
from ringsum.torch.support import Unsupported


class Buffers:
    def __init__(self, module: nn.Module, named: Iterable[str]) -> None:
        saved, named = module.state_dict().keys(), set(named)
        # A layer may replace its buffer, so we remember where each lives.
        self._shared: list[tuple[nn.Module, str]] = []
        self._constant: dict[str, tuple[nn.Module, str]] = {}
        for name, _ in module.named_buffers():
            path, _, attribute = name.rpartition(".")
            layer = module.get_submodule(path)
            if name in named or getattr(layer, "track_running_stats", False):
                self._shared.append((layer, attribute))
                named.discard(name)
            elif name in saved:
                self._constant[name] = (layer, attribute)
        if named:
            raise Unsupported(f"shared_buffers names what the model lacks: {sorted(named)}")
        self._sizes = [buffer.nbytes for buffer in self._tensors()]
        self.float_count = 1 + -(-sum(self._sizes) // 3)
        """The first counts the senders."""

    def marks(self) -> dict[str, tuple[int, int]]:
        """Differs once a buffer that is not shared has been written to or replaced."""
        buffers = {name: getattr(*place) for name, place in self._constant.items()}
        return {name: (id(buffer), private.version(buffer)) for name, buffer in buffers.items()}

    def check_unchanged(self, marks: dict[str, tuple[int, int]]) -> None:
        if changed := [name for name, mark in self.marks().items() if mark != marks[name]]:
            raise Unsupported(
                f"the forward pass changed buffers {changed}, so replicas would differ; list them "
                "in shared_buffers=, or register them with persistent=False to keep them local"
            )

    def encode(self) -> Array:
        tensors = self._tensors()
        if [buffer.nbytes for buffer in tensors] != self._sizes:
            raise Unsupported("a shared buffer has changed its size since the model was wrapped")
        raw = np.zeros(3 * self.float_count, np.uint8)
        raw[0] = 1
        if tensors:
            raw[3 : 3 + sum(self._sizes)] = torch.cat([*map(bytes_of, tensors)]).cpu().numpy()
        return np.pad(raw.reshape(-1, 3), ((0, 0), (0, 1))).view("<u4").ravel().astype(np.float32)

    def adopt(self, sums: Array) -> None:
        """Waits for the next step if the first member changed during this one."""
        if sums[0] != 1 or not self._shared:
            return
        tensors = self._tensors()
        raw = sums[1:].astype("<u4").view(np.uint8).reshape(-1, 4)[:, :3].ravel()
        parts = torch.from_numpy(raw[: sum(self._sizes)]).to(tensors[0].device).split(self._sizes)
        for buffer, part in zip(tensors, parts, strict=True):
            # Through `data`, so that a graph that is kept for a second backward pass stays valid.
            buffer.data.copy_(part.clone().view(buffer.dtype).view(buffer.shape))

    def _tensors(self) -> list[torch.Tensor]:
        return [getattr(*place) for place in self._shared]
