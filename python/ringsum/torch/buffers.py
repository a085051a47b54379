"""Gives every replica the first member's buffers, as DDP does with rank 0's.

They ride in the step itself, so they cost no round trip and a replay restores them. Only the first
member sends any. Three bytes go in each float32, where adding zeros cannot change them. One large
table could outweigh all the gradients, so those are only checked, unless the script names them.
"""

from collections.abc import Iterable, Sequence

import numpy as np
import torch
from torch import nn

from ringsum.collectives import Collectives
from ringsum.errors import BadInput
from ringsum.ring import Ring
from ringsum.set_up import BUFFERS
from ringsum.step import Array, Step
from ringsum.torch import private
from ringsum.torch.packing import bytes_of, checksum
from ringsum.torch.support import Unsupported

# What is shared unasked adds about 1% to a step of 2 bits a value.
_LEAST_ROOM_BYTES, _VALUES_PER_BYTE_OF_ROOM = 64 << 10, 512


class Buffers:
    def __init__(self, module: nn.Module, named: Iterable[str]) -> None:
        saved, named = module.state_dict().keys(), set(named)
        # A layer may replace its buffer, so we remember where each lives.
        self._shared: list[tuple[nn.Module, str]] = []
        self._constant: dict[str, tuple[nn.Module, str]] = {}
        values = sum(p.numel() for p in module.parameters() if p.requires_grad)
        room = max(_LEAST_ROOM_BYTES, values // _VALUES_PER_BYTE_OF_ROOM)
        for name, buffer in sorted(module.named_buffers(), key=lambda each: each[1].numel()):
            path, _, attribute = name.rpartition(".")
            layer = module.get_submodule(path)
            if name in named or getattr(layer, "track_running_stats", False):
                self._shared.append((layer, attribute))
                named.discard(name)
            elif name not in saved:
                continue
            elif private.is_plain(buffer) and buffer.is_contiguous() and buffer.nbytes <= room:
                self._shared.append((layer, attribute))
                room -= buffer.nbytes
            else:
                self._constant[name] = (layer, attribute)
        if named:
            raise Unsupported(f"shared_buffers names what the model lacks: {sorted(named)}")
        self._sizes = [buffer.nbytes for buffer in self.shared()]
        self.float_count = 1 + -(-sum(self._sizes) // 3)
        """The first counts the senders."""
        self._last_counted: Sequence[str] = ()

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

    def checksums(self) -> list[torch.Tensor]:
        """Of the buffers that are not shared. These also show a write through `.data`."""
        buffers = (getattr(*place) for place in self._constant.values())
        sums = [checksum(buffer) for buffer in buffers if private.is_plain(buffer)]
        devices = dict.fromkeys(each.device for each in sums)
        return [torch.stack([each for each in sums if each.device == at]) for at in devices]

    def metadata(self, ring: Ring) -> dict[str, Array]:
        """The first member sends, unless it has just been skipped and so may be again."""
        members = ring.members
        sender = next((name for name in self._last_counted if name in members), members[0])
        return {"(buffers)": self._encode()} if sender == ring.name else {}

    def _encode(self) -> Array:
        tensors = self.shared()
        if [buffer.nbytes for buffer in tensors] != self._sizes:
            raise Unsupported(
                "a buffer has changed its size since the model was wrapped; register it with "
                "persistent=False to keep it local"
            )
        raw = np.zeros(3 * self.float_count, np.uint8)
        raw[0] = 1
        if tensors:
            parts = [bytes_of(buffer).to(tensors[0].device) for buffer in tensors]
            raw[3 : 3 + sum(self._sizes)] = torch.cat(parts).cpu().numpy()
        return np.pad(raw.reshape(-1, 3), ((0, 0), (0, 1))).view("<u4").ravel().astype(np.float32)

    def adopt(self, outcome: Step | BadInput, collectives: Collectives) -> None:
        """Once the step has been delivered. If it carried none, a broadcast does."""
        if isinstance(outcome, Step):
            if not outcome.members:
                return
            self._last_counted = outcome.members
        if not self._shared:
            return
        if isinstance(outcome, Step) and outcome.sums["(buffers)"][0] == 1:
            sums = outcome.sums["(buffers)"]
        else:
            is_sender = collectives.name in self._last_counted[:1]
            with collectives.over_present():
                sent = collectives.broadcast_bytes(
                    lambda: self._encode().tobytes(), is_sender, None, BUFFERS
                )
            sums = np.frombuffer(sent, np.float32)
        tensors = self.shared()
        raw = sums[1:].astype("<u4").view(np.uint8).reshape(-1, 4)[:, :3].ravel()
        parts = torch.from_numpy(raw[: sum(self._sizes)]).to(tensors[0].device).split(self._sizes)
        for buffer, part in zip(tensors, parts, strict=True):
            # Through `data`, so that a graph that is kept for a second backward pass stays valid.
            buffer.data.copy_(part.clone().view(buffer.dtype).view(buffer.shape))

    def shared(self) -> list[torch.Tensor]:
        return [getattr(*place) for place in self._shared]
