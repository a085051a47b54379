"""Gives every worker rank 0's buffers after each step, as DDP does before the next forward pass.

Small buffers ride in the step, so they cost no round trip. One worker sends them, three bytes in
each float32, where adding zeros cannot change them. One large table could outweigh all the
gradients, so the rest are only compared in the step, and broadcast after it if they differ.

A buffer that is not persistent is a cache, and stays local, if it was made or resized after the
model was wrapped.
"""

import zlib
from collections.abc import Iterable, Mapping, Sequence
from itertools import compress

import numpy as np
import torch
from torch import Tensor, nn

from ringsum.core.buffers import Bytes
from ringsum.core.collectives import Collectives
from ringsum.core.step import Array, Step
from ringsum.torch import fingerprint, private
from ringsum.torch.errors import Unsupported
from ringsum.torch.tensor_bytes import bytes_of, checksum

# What rides unasked adds about 1% to a step of 2 bits a value.
_LEAST_ROOM_BYTES, _VALUES_PER_BYTE_OF_ROOM = 64 << 10, 512
_RIDING, _COMPARED = "(buffers)", "(large buffers)"
_WIDTH = 3
"""Bytes in a value. A float32 holds any whole number of 24 bits."""


class Buffers:
    def __init__(self, module: nn.Module, named: Iterable[str], is_on: bool) -> None:
        buffers = {k: v for k, v in module.named_buffers() if is_on and private.is_plain(v)}
        if unknown := (named := set(named)) - dict(module.named_buffers()).keys():
            raise Unsupported(f"shared_buffers names what the model lacks: {sorted(unknown)}")
        # Only a model that has some buffers is searched for new ones, as under DDP.
        self._layers = dict(module.named_modules()) if buffers else {}
        self._known = {*self._persistent()}
        self._shapes = {name: (each.shape, each.dtype) for name, each in buffers.items()}
        self._sizes: dict[str, int] = {}
        """Of those that ride in the step."""
        values = sum(p.numel() for p in module.parameters() if p.requires_grad)
        room = max(_LEAST_ROOM_BYTES, values // _VALUES_PER_BYTE_OF_ROOM)
        for name in sorted(buffers, key=lambda k: (k not in self._known, buffers[k].nbytes)):
            if name in named or self._is_statistic(name):
                self._sizes[name] = buffers[name].nbytes
            elif buffers[name].nbytes <= room:
                self._sizes[name] = buffers[name].nbytes
                room -= buffers[name].nbytes
        self._large = [name for name in buffers if name not in self._sizes]
        self._inputs = [k for k in self._sizes if k in self._known and not self._is_statistic(k)]
        """Those on which a gradient may depend."""
        self._at_forward: list[Tensor] | None = None
        self.sizes = {
            _RIDING: 1 + (len(self._sizes) + sum(self._sizes.values())) // _WIDTH,
            _COMPARED: (len(self._large) + 1) * fingerprint.BITS,
        }

    def note_forward(self) -> None:
        if self._at_forward is None:
            self._at_forward = [*map(checksum, self._as_wrapped(self._inputs).values())]

    def at_forward(self) -> list[Tensor]:
        """Checksums from before the step's first forward pass, where DDP's buffers are alike."""
        return self._at_forward or []

    def metadata(self, is_sender: bool, step: int) -> dict[str, Array]:
        hashes = [
            zlib.crc32(repr([step, *((k, int(checksum(v))) for k, v in group.items())]).encode())
            for group in self._compared()
        ]
        return {
            _COMPARED: fingerprint.bits(hashes),
            **({_RIDING: self._encode()} if is_sender else {}),
        }

    def adopt(self, step: Step | None) -> dict[str, Tensor] | None:
        """Takes the buffers that rode in a step, and gives the rest if all must `broadcast` them.

        A step that was refused is None, and has carried nothing.
        """
        self._at_forward = None
        if not self._layers:
            return None
        if step is None:
            groups = [self._as_wrapped(self._sizes), *self._compared()]
        else:
            self._decode(step.sums[_RIDING])
            differing = fingerprint.differing(step.sums[_COMPARED], len(step.members))
            groups = [*map(self._compared().__getitem__, differing)] if differing else []
        return {k: v for each in groups for k, v in each.items()} if groups else None

    def _compared(self) -> list[dict[str, Tensor]]:
        """Each large buffer, and lastly all persistent ones that are new or have been resized."""
        others = {
            name: each
            for name, each in self._persistent().items()
            if name not in self._known or (name in self._shapes and not self._fits(name, each))
        }
        return [*(self._as_wrapped([name]) for name in self._large), dict(sorted(others.items()))]

    def broadcast(self, ours: Mapping[str, Tensor], collectives: Collectives, sender: int) -> None:
        sizes = [*collectives.gather_objects({k: v.nbytes for k, v in ours.items()}).values()]
        unlike = {name for each in sizes for name, _ in each.items() ^ sizes[sender].items()}
        if persistent := sorted(unlike - (self._shapes.keys() - self._known)):
            raise Unsupported(
                f"buffers {persistent} have other sizes on some workers, so they cannot be "
                "shared; give them persistent=False if they are caches"
            )
        for name in unlike.intersection(self._large):
            del self._shapes[name]  # Or this cache would be sent after every step.
        joined = _join([*ours.values()])
        if collectives.rank != sender:
            joined = np.empty(sum(sizes[sender].values()), np.uint8)
        _write(ours, sizes[sender], np.array(collectives.broadcast(joined, sender)))

    def _encode(self) -> Array:
        """A byte for each buffer, which says whether it is there, and then their values."""
        tensors = self._as_wrapped(self._sizes)
        raw = np.zeros(_WIDTH * self.sizes[_RIDING], np.uint8)
        joined = _join([*tensors.values()])
        raw[: len(self._sizes)] = [name in tensors for name in self._sizes]
        raw[len(self._sizes) :][: len(joined)] = joined
        return _pack(raw.data)

    def _decode(self, sums: Array) -> None:
        raw = np.asarray(_unpack(sums, _WIDTH * len(sums)))
        sizes = dict(compress(self._sizes.items(), raw))
        _write(self._as_wrapped(sizes), sizes, raw[len(self._sizes) :][: sum(sizes.values())])

    def _as_wrapped(self, names: Iterable[str]) -> dict[str, Tensor]:
        """Those that have their first shape. A layer may have replaced the tensor itself."""
        places = ((name, *name.rpartition(".")) for name in names)
        found = ((name, getattr(self._layers[path], key, None)) for name, path, _, key in places)
        return {name: each for name, each in found if each is not None and self._fits(name, each)}

    def _fits(self, name: str, buffer: Tensor) -> bool:
        return self._shapes.get(name) == (buffer.shape, buffer.dtype)

    def _persistent(self) -> dict[str, Tensor]:
        return {
            f"{path}.{key}" if path else key: buffer
            for path, layer in self._layers.items()
            for key, buffer in private.persistent_buffers(layer).items()
            if buffer.layout is torch.strided
        }

    def _is_statistic(self, name: str) -> bool:
        return getattr(self._layers[name.rpartition(".")[0]], "track_running_stats", False)


def _join(tensors: Sequence[Tensor]) -> Bytes:
    """Their bytes, for which a device is waited for once."""
    parts = [bytes_of(each).to(tensors[0].device) for each in tensors]
    return torch.cat(parts).cpu().numpy() if parts else np.empty(0, np.uint8)


def _write(tensors: Mapping[str, Tensor], sizes: Mapping[str, int], joined: Bytes) -> None:
    if not tensors:
        return
    raw = torch.from_numpy(joined).to(next(iter(tensors.values())).device)
    for name, part in zip(sizes, raw.split([*sizes.values()]) if sizes else (), strict=True):
        if (buffer := tensors.get(name)) is not None:
            overwrite(buffer, part.clone().view(buffer.dtype).reshape(buffer.shape))


def overwrite(buffer: Tensor, values: Tensor) -> None:
    """Through `data`, so that a graph that is kept for a second pass stays valid."""
    with torch.inference_mode(buffer.is_inference()):
        if 0 in buffer.stride():  # It was expanded, and cannot be written in place.
            buffer.data = values
        else:
            buffer.data.copy_(values)


def _pack(data: memoryview) -> Array:
    count = -(-len(data) // _WIDTH)
    padded = np.zeros(_WIDTH * count, np.uint8)
    padded[: len(data)] = data
    values = padded[2 * count :] * np.float32(1 << 16)
    values += padded[: 2 * count].view("<u2")
    return values


def _unpack(values: Array, nbytes: int) -> memoryview:
    whole, count = values.astype(np.int32), len(values)
    padded = np.empty(_WIDTH * count, np.uint8)
    padded[: 2 * count].view("<u2")[:] = whole
    whole >>= 16
    padded[2 * count :] = whole
    return padded[:nbytes].data
