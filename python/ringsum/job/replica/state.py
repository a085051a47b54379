"""The state of one of a replica's processes. It is described whole, so any launch can load it."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum import checkpoints
from ringsum.checkpoints.blocks import Block, whole
from ringsum.core.buffers import Buffer
from ringsum.job.errors import JobError
from ringsum.job.state import OWED, State
from ringsum.replicas.processes import Processes
from ringsum.replicas.shards import block_of, blocks_of, is_dtensor
from ringsum.torch import private
from ringsum.torch.optimizers import parameters_of
from ringsum.torch.packing import Packer, Unpacking, dtype_name
from ringsum.torch.states import bare, state_of
from ringsum.torch.tensor_bytes import checksum
from ringsum.torch.trees import dense_parts, path_of, with_parts

_Like = Callable[[str, Sequence[int]], Any]
"""From a tensor's path and whole shape, one that is sharded as it must be, or None."""


class ShardedState(State):
    """A checkpoint does not say how to shard a tensor, so a new process must be able to tell.

    It is sharded if the script made it so, or if it is an optimizer's, in its parameter's shape.
    """

    def __init__(self, objects: Mapping[str, Any], processes: Processes) -> None:
        super().__init__(objects)
        self.packer, self._processes, self._likes = _WholePacker, processes, dict[str, Any]()
        objects = {name: bare(each) for name, each in objects.items()}
        for name, each in objects.items():
            if isinstance(each, Optimizer):
                numbered = [(at, p) for at, p in enumerate(parameters_of(each)) if is_dtensor(p)]
                self._likes |= {f"{name}/state/{at}": p for at, p in numbered}
                if numbered and type(each) is getattr(torch.optim, "Adafactor", None):
                    raise JobError(
                        f"{name} is an Adafactor, and a restart could not tell how its factors are "
                        "sharded. Leave the model whole, or use an optimizer such as AdamW"
                    )
            else:
                (packer := _WholePacker()).encode(state_of(each), name)
                self._likes |= packer.sharded
        self._optimizers = {k for k, v in objects.items() if isinstance(v, Optimizer)}
        likes = [*self._likes.values()]
        self._held = dict(zip(likes, blocks_of(processes, likes), strict=True))
        self._check_shards()
        self.tensors()

    def _check_shards(self) -> None:
        """No process is given another's shard at the start, so those of one block must agree."""
        ours = {}
        for path, like in self._likes.items():
            own, held = private.local(like), self._held[like]
            if [stop - start for start, stop in block_of(like)] != [*own.shape]:
                raise JobError(f"a shard of {path} is not one block of it. Split that tensor up")
            if own.numel() and len({*held}) < len(held):
                ours[path, block_of(like)] = checksum(own).item()
        for theirs in self._processes.gather("the shards that several hold", ours):
            if odd := [key[0] for key, each in theirs.items() if ours.get(key, each) != each]:
                raise JobError(
                    f"two processes hold the same part of {odd[0]}, with different values. Call "
                    "torch.manual_seed() with one seed on all, before you make the model"
                )

    def listed(self, path: str, packer: Any, *, is_moment: bool) -> checkpoints.Tensor:
        own, tensor = super().listed(path, packer, is_moment=is_moment), packer.sharded.get(path)
        like = self._like(path, own.shape if tensor is None else tensor.shape)
        if _layout(tensor) != _layout(like):
            raise JobError(
                f"a restart could not tell that the state's {path} is "
                f"{'whole' if tensor is None else 'sharded'}. Make each sharded tensor before the "
                "Job, and use an optimizer whose tensors are scalars or shaped and sharded as "
                "their parameter is, such as AdamW"
            )
        if like is not None:
            is_exposed = isinstance(tensor, nn.Parameter)
            own = replace(own, is_weight=is_exposed or is_moment, is_exposed=is_exposed)
        shape = own.shape if like is None else tuple(like.shape)
        return replace(own, shape=shape, buffer=self._held_of(path, shape, own.buffer))

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        incoming = _WholeUnpacking(header, self.rooms(header), self.device, self._like)
        self._incoming = incoming
        return [*map(self._held_of, incoming.shapes, incoming.shapes.values(), incoming.buffers)]

    def cut(self, name: str, saved: Any) -> Any:
        """An optimizer's may have names in place of numbers, as `get_state_dict` gives it."""
        groups = saved["param_groups"] if name in self._optimizers else ()
        numbers = {key: at for at, key in enumerate(x for each in groups for x in each["params"])}
        parts = {}
        for at, tensor in dense_parts(saved):
            keys = (at[0], numbers.get(at[1]), *at[2:]) if numbers else at
            if isinstance(tensor, Tensor) and not is_dtensor(tensor):
                if (like := self._like(path_of((name, *keys)), tensor.shape)) is None:
                    parts[at] = tensor.clone()  # It may be mapped from a file.
                else:
                    own = tensor[tuple(slice(*each) for each in block_of(like))]
                    parts[at] = _as_like(own.to(like.device, copy=True).contiguous(), like)
        return with_parts(saved, parts)

    def _like(self, path: str, shape: Sequence[int]) -> Any:
        if (keys := path.split("/"))[0] in self._optimizers:
            path = "/".join(keys[:3])
        like = self._likes.get(path)
        return None if like is None or [*like.shape] != [*shape] else like

    def _held_of(self, path: str, shape: Sequence[int], own: Buffer) -> Buffer:
        """Of several processes that hold one block, the first saves it.

        It alone holds the owed sum, whose memory the others never touch.
        """
        nothing, rank = whole([0] * len(shape)), self._processes.rank
        held: Sequence[Block] = [whole(shape)]
        if path.startswith(f"{OWED}/"):
            held = [*held, *[nothing] * (self._processes.size - 1)]
            own = np.empty(0, np.uint8) if rank else own
        elif (like := self._like(path, shape)) is not None:
            held = self._held[like]
        if len({*held}) == 1:
            return own
        saved = [nothing if each in held[:at] else each for at, each in enumerate(held)]
        return checkpoints.Shard(own, held[rank], saved)


def _layout(tensor: Any) -> object:
    return None if tensor is None else (tensor.device_mesh, tensor.placements)


def _as_like(own: Tensor, like: Any) -> Tensor:
    form = {"shape": like.shape, "stride": like.stride()}
    return cast(Tensor, type(like).from_local(own, like.device_mesh, like.placements, **form))


class _WholePacker(Packer):
    """It describes a DTensor as a plain one, and collects this process's shard."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.sharded: dict[str, Tensor] = {}

    def _encode_tensor(self, value: Any, path: str) -> Any:
        if (code := super()._encode_tensor(value, path))[0] != "shard":
            return code
        self.sharded[path] = value
        return ["tensor", dtype_name(value), value.shape, private.local(value).is_cpu]


class _WholeUnpacking(Unpacking):
    def __init__(self, header: bytes, ours: object, device: Any, like: _Like) -> None:
        self._like = like
        self.shapes: dict[str, list[int]] = {}
        """The whole one for each buffer, by path."""
        super().__init__(header, ours, device)

    def _decode_tensor(self, path: str, kind: str, content: Any, *rest: Any) -> Any:
        if (like := self._like(path, rest[0])) is None:
            tensor = super()._decode_tensor(path, kind, content, *rest)
        else:
            shape = [*private.local(like).shape]
            tensor = _as_like(super()._decode_tensor(path, kind, content, shape, rest[1]), like)
        self.shapes[path] = rest[0]  # After a sparse tensor's places, as its buffer is.
        return tensor
