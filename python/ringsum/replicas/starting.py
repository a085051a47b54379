"""Gives a replica's processes the first one's state, before replicas take the first replica's."""

import json
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn

from ringsum.core.buffers import Buffer, Bytes
from ringsum.core.errors import Error
from ringsum.core.state import Access
from ringsum.replicas.processes import Processes
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.packing import Packer, Unpacking
from ringsum.torch.replica import Replica
from ringsum.torch.tensor_bytes import buffer_of

_PIECE_BYTES = 16 << 20
_OWN = "own"


def start_alike(processes: Processes, replica: Replica, module: nn.Module) -> None:
    """Each keeps its shards. The module's own tensors have been broadcast already."""
    access = Access(_Unsharded(replica, module), is_in_place=True)
    if len(set(processes.gather("the first state", access.checksum()))) == 1:
        return
    header, size, _ = processes.call("the first state", lambda _: access.describe())
    if processes.rank:
        access.prepare(header, size)
    broadcast(processes, access, size)
    if processes.rank:
        access.finish()


def broadcast(processes: Processes, access: Access, nbytes: int) -> None:
    """The start of the first process's state, into those that the others have prepared.

    One that fails goes through all the pieces, or the others would wait for it. Then all raise.
    """
    is_first, group, errors = processes.rank == 0, processes.group, list[Exception]()

    def attempt(move: Callable[[int, Bytes], object], start: int, piece: Bytes) -> None:
        try:
            if not errors:
                move(start, piece)
        except Exception as error:
            errors.append(error)

    def read(start: int, piece: Bytes) -> None:
        np.concatenate(access.read(start, start + len(piece)), out=piece)

    for start in range(0, nbytes, _PIECE_BYTES):
        piece = np.empty(min(_PIECE_BYTES, nbytes - start), np.uint8)
        if is_first:
            attempt(read, start, piece)
        dist.broadcast(torch.from_numpy(piece), dist.get_global_rank(group, 0), group)
        if not is_first:
            attempt(access.write, start, piece)
    failures: list[Any] = [None] * processes.size
    dist.all_gather_object(failures, errors and repr(errors[0]), group)
    if errors:
        raise errors[0]
    for rank, failure in enumerate(failures):
        if failure:
            raise Error(f"process {rank} of {processes.name} failed to copy the model: {failure}")


class _Unsharded:
    """A `SharedState` with all of a `Replica` that is the same in each process."""

    def __init__(self, replica: Replica, module: nn.Module) -> None:
        self._replica = replica
        self._left_out = {*map(id, module.parameters()), *map(id, module.buffers())}
        self._is_sharded = any(private.local(p) is not p for p in module.parameters())

    def describe(self) -> tuple[bytes, list[Buffer]]:
        self._ours, self._packer = self._replica.state(), _Packer(self._left_out)
        optimizers = self._ours["optimizers"]
        if self._is_sharded:
            optimizers = [each | {"state": {}} for each in optimizers]
        code = self._packer.encode(self._ours | {"optimizers": optimizers, "parts": []})
        return json.dumps(code).encode(), [*map(buffer_of, self._packer.tensors.values())]

    def prepare(self, header: bytes, /) -> list[Buffer]:
        replica = self._replica
        self._incoming = _Unpacking(header, replica.rooms(), replica.device, self._packer.own)
        return self._incoming.buffers

    def loaded(self) -> None:
        state = self._incoming.state() | {"parts": self._ours["parts"]}
        for theirs, ours in zip(state["optimizers"], self._ours["optimizers"], strict=False):
            if self._is_sharded:
                theirs["state"] = ours["state"]
        self._replica.load(state)


class _Packer(Packer):
    def __init__(self, left_out: set[int]) -> None:
        super().__init__(keeps_ties=True)
        self._left_out = left_out
        self.own: dict[str, Tensor] = {}

    def _encode_tensor(self, value: Any, path: str) -> Any:
        if private.local(value) is value and id(value) not in self._left_out:
            return super()._encode_tensor(value, path)
        self.own[path] = value
        return [_OWN, None]


class _Unpacking(Unpacking):
    def __init__(self, header: bytes, ours: object, device: Any, own: dict[str, Tensor]) -> None:
        self._own = own
        super().__init__(header, ours, device)

    def _decode_tensor(self, path: str, kind: str, content: Any, *rest: Any) -> Any:
        if (kind == _OWN) != (path in self._own):
            raise Unsupported(f"this process and its replica's first do not hold {path} alike")
        return (
            self._own[path] if kind == _OWN else super()._decode_tensor(path, kind, content, *rest)
        )
