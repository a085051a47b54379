"""A state with sharded tensors. It is described as a whole one, so any launch can load it."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import torch
from torch import Tensor, nn
from torch.distributed.tensor import DTensor
from torch.optim import Optimizer

from ringsum import checkpoints
from ringsum.checkpoints.blocks import whole
from ringsum.core.buffers import Buffer
from ringsum.job.errors import JobError
from ringsum.job.state import State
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
        self.packer, self._likes = _WholePacker, dict[str, Any]()
        objects = {name: bare(each) for name, each in objects.items()}
        for name, each in objects.items():
            if type(each) is getattr(torch.optim, "Adafactor", None):
                raise JobError(
                    f"{name} is an Adafactor, and a restart could not tell how its factors are "
                    "sharded. Leave the model whole, or use an optimizer such as AdamW"
                )
            if isinstance(each, Optimizer):
                numbered = ((at, p) for at, p in enumerate(parameters_of(each)) if is_dtensor(p))
                self._likes |= {f"{name}/state/{at}": p for at, p in numbered}
            else:
                (packer := _WholePacker()).encode(state_of(each), name)
                self._likes |= packer.sharded
        self._optimizers = {k for k, v in objects.items() if isinstance(v, Optimizer)}
        likes = [*self._likes.values()]
        self._held = dict(zip(likes, blocks_of(processes, likes), strict=True))
        self._check_shards(processes)
        self.tensors()

    def _check_shards(self, processes: Processes) -> None:
        """No process is given another's shard at the start, so those of one block must agree."""
        ours = {}
        for path, like in self._likes.items():
            own, held = private.local(like), self._held[like]
            if [stop - start for start, stop in block_of(like)] != [*own.shape]:
                raise JobError(f"a shard of {path} is not one block of it. Split that tensor up")
            if own.numel() and len({*held}) < len(held):
                ours[path, block_of(like)] = checksum(own).item()
        for theirs in processes.gather("the shards that several hold", ours):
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
        if like is None:
            return own
        is_exposed, buffer = isinstance(tensor, nn.Parameter), self._shard(like, own.buffer)
        kind: dict[str, Any] = {"is_weight": is_exposed or is_moment, "is_exposed": is_exposed}
        return replace(own, shape=tuple(like.shape), buffer=buffer, **kind)

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        incoming = _WholeUnpacking(header, self.rooms(header), self.device, self._like)
        self._incoming = incoming
        return [*map(self._shard, incoming.likes.values(), incoming.buffers)]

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

    def _shard(self, like: Any, own: Buffer) -> Buffer:
        """Of several processes that hold one block, the first saves it."""
        if like is None or {*(held := self._held[like])} == {whole(like.shape)}:
            return own
        nothing = whole([0] * like.ndim)
        saved = [nothing if each in held[:rank] else each for rank, each in enumerate(held)]
        return checkpoints.Shard(own, held[torch.distributed.get_rank()], saved)


def _layout(tensor: Any) -> object:
    return None if tensor is None else (tensor.device_mesh, tensor.placements)


def _as_like(own: Tensor, like: Any) -> Tensor:
    form = {"shape": like.shape, "stride": like.stride()}
    return DTensor.from_local(own, like.device_mesh, like.placements, **form)


class _WholePacker(Packer):
    """It describes a DTensor as a plain one, and collects this process's shard."""

    def __init__(self, **options: bool) -> None:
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
        self.likes: dict[str, Tensor | None] = {}
        """For each buffer."""
        super().__init__(header, ours, device)

    def _decode_tensor(self, path: str, kind: str, content: Any, *rest: Any) -> Any:
        self.likes[path] = like = self._like(path, rest[0])
        if like is None:
            return super()._decode_tensor(path, kind, content, *rest)
        shape = [*private.local(like).shape]
        return _as_like(super()._decode_tensor(path, kind, content, shape, rest[1]), like)
