"""Gives every replica the first member's buffers, as DDP does with rank 0's.

They ride in the step itself, so they cost no round trip and a replay restores them. Only the first
member sends any. Three bytes go in each float32, where adding zeros cannot change them. One large
table could outweigh all the gradients, so those are only checked, unless the script names them.
One that is not persistent may be a cache, and is left alone while its size is not its first.
If it is large, `Tables` looks after it.
"""

import logging
import zlib
from collections.abc import Iterable, Sequence
from itertools import compress

import numpy as np
import torch
from torch import nn

from ringsum.core.collectives import Collectives
from ringsum.core.errors import BadInput
from ringsum.core.ring import Ring
from ringsum.core.set_up import BUFFERS
from ringsum.core.step import Array, Step
from ringsum.torch import private
from ringsum.torch.exchange import is_void
from ringsum.torch.packing import bytes_of, checksum
from ringsum.torch.support import Unsupported
from ringsum.torch.tables import Tables
from ringsum.torch.undoing import Undo

logger = logging.getLogger("ringsum")

# What is shared unasked adds about 1% to a step of 2 bits a value.
_LEAST_ROOM_BYTES, _VALUES_PER_BYTE_OF_ROOM = 64 << 10, 512


class Buffers:
    def __init__(self, module: nn.Module, named: Iterable[str]) -> None:
        saved, named = module.state_dict().keys(), set(named)
        self._caches = {name for name, _ in module.named_buffers()} - saved - named
        # A layer may replace its buffer, so we remember where each lives.
        self._shared: dict[str, tuple[nn.Module, str]] = {}
        self._constant: dict[str, tuple[nn.Module, str]] = {}
        values = sum(p.numel() for p in module.parameters() if p.requires_grad)
        room = max(_LEAST_ROOM_BYTES, values // _VALUES_PER_BYTE_OF_ROOM)
        buffers = dict(module.named_buffers())
        for name in sorted(buffers, key=lambda name: (name not in saved, buffers[name].numel())):
            path, _, attribute = name.rpartition(".")
            layer, buffer = module.get_submodule(path), buffers[name]
            if name in named or _has_statistics(layer):
                self._shared[name] = (layer, attribute)
                named.discard(name)
            elif private.is_plain(buffer) and buffer.is_contiguous() and buffer.nbytes <= room:
                self._shared[name] = (layer, attribute)
                room -= buffer.nbytes
            else:
                self._constant[name] = (layer, attribute)
        if named:
            raise Unsupported(f"shared_buffers names what the model lacks: {sorted(named)}")
        self._sizes = {name: buffers[name].nbytes for name in self._shared}
        self.float_count = 2 + -(-(len(self._sizes) + sum(self._sizes.values())) // 3)
        """The count of senders, a digest, a byte for each buffer if it is there, and the rest."""
        layers = module.modules() if buffers else ()  # Only then does DDP look for new ones.
        self._known = [(layer, {*private.persistent_buffers(layer)}) for layer in layers]
        self._last_counted: Sequence[str] = ()
        self._at_forward: list[torch.Tensor] | None = None
        self._is_spare = False
        """This step's forward passes are on a spare batch."""
        self.undo = Undo(module, self._shared)
        self.tables = Tables({k: v for k, v in self._constant.items() if k in self._caches})

    def note_batch(self, *, is_spare: bool, may_be_void: bool = False) -> None:
        """A step's first. A worker with a spare one may be a member, to send a Loader's note."""
        self._is_spare = is_spare and bool(self._shared)
        self.undo.begin(self.shared() if may_be_void or is_spare else {})

    def note_forward(self) -> None:
        """DDP broadcasts them before a step's first forward pass. They must be alike already."""
        if self._at_forward is None:
            self._at_forward = [
                checksum(buffer)
                for name, buffer in self.shared().items()
                # No gradient depends on running statistics.
                if name not in self._caches and not _has_statistics(self._shared[name][0])
            ]

    def _digest(self) -> int:
        if not (sums := self._at_forward):
            return 0
        joined = torch.stack([each.to(sums[0].device) for each in sums])
        return zlib.crc32(joined.cpu().numpy().data) >> 8

    def marks(self) -> dict[str, tuple[int, int]]:
        """Differs once a buffer that is not shared has been written to or replaced."""
        buffers = _tensors(self._constant)
        return {name: (id(buffer), private.version(buffer)) for name, buffer in buffers.items()}

    def check_unchanged(self, marks: dict[str, tuple[int, int]]) -> None:
        changed = [name for name, mark in self.marks().items() if mark != marks.get(name)]
        self.tables.note_forward(changed)
        if changed:
            what = f"the forward pass changed buffers {changed}, which are too large to be shared "
            what += "unasked, so replicas differ in them; list them in shared_buffers="
            if not self._caches.issuperset(changed):
                raise Unsupported(f"{what}, or give them persistent=False if they are caches")
            logger.warning("%s, unless they are caches", what)
            self._constant = {k: v for k, v in self._constant.items() if k not in changed}

    def checksums(self) -> list[torch.Tensor]:
        """Of the buffers that are not shared. These also show a write through `.data`."""
        buffers = [b for name, b in _tensors(self._constant).items() if name not in self._caches]
        for layer, known in self._known:  # A step has no room for one that was made since.
            now = private.persistent_buffers(layer)
            buffers += [now[name] for name in sorted(now.keys() - known)]
        sums = [checksum(buffer) for buffer in buffers if private.is_plain(buffer)]
        devices = dict.fromkeys(each.device for each in sums)
        return [torch.stack([each for each in sums if each.device == at]) for at in devices]

    def metadata(self, ring: Ring) -> dict[str, Array]:
        """The first member sends, unless it has just been skipped and so may be again."""
        members = ring.members
        sender = next((name for name in self._last_counted if name in members), members[0])
        sends = sender == ring.name and not self._is_spare
        return {"(buffers)": self._encode()} if sends else {}

    def _encode(self) -> Array:
        tensors = self.shared()
        if resized := sorted(self._sizes.keys() - tensors.keys() - self._caches):
            raise Unsupported(
                f"buffers {resized} have changed their size since the model was wrapped; run one "
                "forward pass before that, or give them persistent=False to keep them local"
            )
        raw, start = np.zeros(3 * self.float_count, np.uint8), 6 + len(self._sizes)
        raw[0], raw[3:6] = 1, [*self._digest().to_bytes(3, "little")]
        raw[6:start] = [name in tensors for name in self._sizes]
        if tensors:
            device = next(iter(tensors.values())).device
            parts = [bytes_of(buffer).to(device) for buffer in tensors.values()]
            joined = torch.cat(parts).cpu().numpy()
            raw[start : start + len(joined)] = joined
        return np.pad(raw.reshape(-1, 3), ((0, 0), (0, 1))).view("<u4").ravel().astype(np.float32)

    def adopt(self, outcome: Step | BadInput, collectives: Collectives, is_stale: bool) -> None:
        """Once the step has been delivered. If it carried none, a broadcast does."""
        members = outcome.members if isinstance(outcome, Step) else ()
        self._last_counted = members or self._last_counted
        if not self._shared:
            return
        digest, self._at_forward = self._digest(), None
        is_spare, self._is_spare = self._is_spare, False
        is_undone = isinstance(outcome, Step) and is_void(outcome)
        self._write(before := self.undo.end(is_undone=(is_undone or is_spare) and not is_stale))
        if isinstance(outcome, Step) and outcome.sums["(buffers)"][0] == 1 and not is_undone:
            sums = outcome.sums["(buffers)"]
            if collectives._worker in members and digest and sums[1] not in (0, digest):
                raise Unsupported(
                    "between two steps the script gave a buffer other values here than on the "
                    "first worker. Unlike DDP, ringsum shares buffers after a step and not before "
                    "a forward pass, so set it alike on all, or broadcast it. If they may differ "
                    "for a step, give check_replicas=False"
                )
        else:
            # A copy has the buffers of after a forward pass, which its worker may have made again.
            has_counted = collectives._worker in members if isinstance(outcome, Step) else True
            is_restored = bool(before) and not is_spare
            fitness = (not is_stale, is_restored, has_counted and not is_spare, is_spare)

            def own() -> bytes:
                return self._encode().tobytes()

            with collectives.over_present():
                fit = collectives.gather_bytes(bytes(fitness), BUFFERS)
                is_sender = collectives.name == max(fit, key=fit.__getitem__)
                sent = collectives.broadcast_bytes(own, is_sender, None, BUFFERS)
            sums = np.frombuffer(sent, np.float32)
        if not (tensors := self.shared()):
            return
        raw = sums[2:].astype("<u4").view(np.uint8).reshape(-1, 4)[:, :3].ravel()
        sizes = dict(compress(self._sizes.items(), raw))
        joined = torch.from_numpy(raw[len(self._sizes) :][: sum(sizes.values())])
        parts = joined.to(next(iter(tensors.values())).device).split([*sizes.values()])
        pairs = ((name, part) for name, part in zip(sizes, parts, strict=False) if name in tensors)
        self._write({name: part.clone() for name, part in pairs})

    def _write(self, values: dict[str, torch.Tensor]) -> None:
        """Takes their bytes."""
        for name, buffer in self.shared().items():
            if name in values:
                # Through `data`, so that a graph that is kept for a second pass stays valid.
                with torch.inference_mode(buffer.is_inference()):
                    buffer.data.copy_(values[name].view(buffer.dtype).reshape(buffer.shape))

    def shared(self) -> dict[str, torch.Tensor]:
        """Those that have their first size."""
        return {k: v for k, v in _tensors(self._shared).items() if v.nbytes == self._sizes[k]}


def _has_statistics(layer: nn.Module) -> bool:
    return getattr(layer, "track_running_stats", False)


def _tensors(places: dict[str, tuple[nn.Module, str]]) -> dict[str, torch.Tensor]:
    buffers = {name: getattr(*place, None) for name, place in places.items()}
    return {name: buffer for name, buffer in buffers.items() if buffer is not None}
