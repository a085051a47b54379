"""A state with sharded tensors. It is described as a whole one, so any launch can load it."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum import checkpoints
from ringsum.checkpoints.layout import Spec
from ringsum.core.buffers import Buffer
from ringsum.job.errors import JobError
from ringsum.job.state import State
from ringsum.replicas import fsdp
from ringsum.torch import private
from ringsum.torch.optimizers import parameters_of
from ringsum.torch.packing import Packer, Unpacking, dtype_name
from ringsum.torch.states import bare, state_of

_Like = Callable[[str, Sequence[int]], Any]
"""From a tensor's path and whole shape, one that is sharded as it must be, or None."""


class ShardedState(State):
    """A checkpoint does not say how to shard a tensor, so a new process must be able to tell.

    It is sharded if the script made it so, or if it is an optimizer's, in its parameter's shape.
    """

    def __init__(self, objects: Mapping[str, Any], rank: int, processes: int) -> None:
        super().__init__(objects)
        self.packer, self._rank, self._processes = _WholePacker, rank, processes
        self._likes: dict[str, Any] = {}
        objects = {name: bare(each) for name, each in objects.items()}
        for name, each in objects.items():
            if type(each) is getattr(torch.optim, "Adafactor", None):
                raise JobError(
                    f"{name} is an Adafactor, and a restart could not tell how its factors are "
                    "sharded. Leave the model whole, or use an optimizer such as AdamW"
                )
            if isinstance(each, Optimizer):
                self._likes |= {f"{name}/state/{i}": p for i, p in enumerate(parameters_of(each))}
            else:
                (packer := _WholePacker()).encode(state_of(each), name)
                self._likes |= packer.sharded
        self._optimizers = tuple(f"{k}/" for k, v in objects.items() if isinstance(v, Optimizer))
        self.tensors()

    def listed(self, path: str, packer: Any, *, is_moment: bool) -> checkpoints.Tensor:
        own, whole = super().listed(path, packer, is_moment=is_moment), packer.sharded.get(path)
        like = self._like(path, own.shape if whole is None else whole.shape)
        if whole is None and like is None:
            return own
        if whole is None or like is None:
            raise JobError(
                f"a restart could not tell that the state's {path} is "
                f"{'whole' if whole is None else 'sharded'}. Make each sharded tensor before the "
                "Job, and use an optimizer whose tensors are scalars or shaped and sharded as "
                "their parameter is, such as AdamW"
            )
        check_shard(f"the state's {path}", whole, self._processes)
        is_exposed = isinstance(whole, nn.Parameter)
        return replace(
            own,
            shape=tuple(whole.shape),
            buffer=self._shard(whole, own.buffer),
            is_weight=is_exposed or is_moment,
            is_exposed=is_exposed,
        )

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        incoming = _WholeUnpacking(header, self.rooms(header), self.device, self._like)
        self._incoming = incoming
        return [
            buffer if whole is None else self._shard(whole, buffer)
            for whole, buffer in zip(incoming.sharded.values(), incoming.buffers, strict=True)
        ]

    def _like(self, path: str, shape: Sequence[int]) -> Any:
        if path.startswith(self._optimizers):
            path = "/".join(path.split("/")[:3])
        like: Any = self._likes.get(path)
        is_plain = like is None or private.local(like) is like
        return None if is_plain or [*like.shape] != [*shape] else like

    def _shard(self, whole: Tensor, own: Buffer) -> checkpoints.Shard:
        spec = Spec("", dtype_name(whole), whole.shape)
        start, stop = spec.span(self._rank, self._processes)
        if own.nbytes != stop - start:
            raise JobError(f"a tensor of shape {[*whole.shape]} is not cut as fully_shard cuts it")
        return checkpoints.Shard(own, start, spec.nbytes)


def check_shard(what: str, tensor: Any, processes: int) -> None:
    if not (
        fsdp.is_fully_sharded(tensor)
        and tensor.placements[0].dim == 0
        and tensor.device_mesh.mesh.tolist() == [*range(processes)]
        and private.local(tensor).is_contiguous()
    ):
        raise JobError(
            f"{what} is not sharded along its first dimension, over the whole replica. Apply "
            "fully_shard to all that is trained, with a mesh of one dimension, and with no "
            "shard_placement_fn, ignored_params or tensor parallelism"
        )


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
        self.sharded: dict[str, Tensor | None] = {}
        """For each buffer, the DTensor whose shard it is."""
        super().__init__(header, ours, device)

    def _decode_tensor(self, path: str, kind: str, content: Any, *rest: Any) -> Any:
        shape, is_cpu, *_ = rest
        if (like := self._like(path, shape)) is None:
            self.sharded[path] = None
            return super()._decode_tensor(path, kind, content, *rest)
        own = super()._decode_tensor(path, kind, content, [*private.local(like).shape], is_cpu)
        self.sharded[path] = self._as_shard(own, shape, 0)
        return self.sharded[path]
