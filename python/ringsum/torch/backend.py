"""The `torch.distributed` backend named "ringsum". See docs/collectives.md."""

import functools
import json
import weakref
from collections.abc import Callable, Mapping, Sequence
from datetime import timedelta
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch import Tensor

from ringsum.collectives import Collectives
from ringsum.ring import Ring
from ringsum.torch import private
from ringsum.torch.support import Unsupported

NAME = "ringsum"

_COMBINE: dict[Any, Callable[[Tensor, Tensor], Tensor]] = {
    dist.ReduceOp.SUM: torch.add,
    dist.ReduceOp.AVG: torch.add,
    dist.ReduceOp.PRODUCT: torch.mul,
    dist.ReduceOp.MIN: torch.minimum,
    dist.ReduceOp.MAX: torch.maximum,
    dist.ReduceOp.BAND: torch.bitwise_and,
    dist.ReduceOp.BOR: torch.bitwise_or,
    dist.ReduceOp.BXOR: torch.bitwise_xor,
}

_of_models: "weakref.WeakSet[Collectives]" = weakref.WeakSet()


class Group(dist.ProcessGroup):
    """Every call has finished when it returns. Its size is fixed, whoever is there."""

    def __init__(self, rank: int, size: int, collectives: Collectives) -> None:
        super().__init__(rank, size)
        self.collectives = collectives
        self.has_model = collectives in _of_models
        self._second_half: Callable[[Sequence[Tensor]], object] | None = None
        """PyTorch sends an object as its size and then its bytes. A worker could die between the
        two, so both go in the first call, and this fills in the second's tensors."""

    def getBackendName(self) -> str:
        return NAME

    def shutdown(self) -> None:
        self.collectives.close()

    def barrier(self, opts: Any = None) -> Any:
        self.collectives.barrier()
        return private.finished_work([])

    def allreduce(self, tensors: list[Tensor], opts: Any = None) -> Any:  # type: ignore[override]
        for tensor in tensors:
            _fill(tensor, self._reduced(tensor, opts))
        return private.finished_work(tensors)

    allreduce_coalesced = allreduce

    def reduce(self, tensors: list[Tensor], opts: Any) -> Any:  # type: ignore[override]
        for tensor in tensors:
            reduced = self._reduced(tensor, opts)
            if self.rank() == opts.rootRank:
                _fill(tensor, reduced)
        return private.finished_work(tensors)

    def broadcast(self, tensors: list[Tensor], opts: Any) -> Any:  # type: ignore[override]
        is_source, source = self.rank() == opts.rootRank, f"rank {opts.rootRank}"
        if (call := private.enclosing_object_broadcast()) is None:
            for tensor in tensors:
                what = f"{source}, of {tensor.dtype}{list(tensor.shape)}"
                own = functools.partial(_bytes, tensor)
                _fill(tensor, _like(tensor, self.collectives.broadcast_bytes(own, is_source, what)))
        elif not self._finish_objects(tensors, is_second=tensors[0].dtype == torch.uint8):
            sent = self.collectives.broadcast_bytes(lambda: _pack(call.dump()), is_source, source)
            parts = _unpack(sent)
            if is_source:
                # It may be replaying a call in which another stood in for it.
                call.load(parts)
                self._second_half = lambda _: None
            else:
                _fill(tensors[0], torch.tensor([len(part) for part in parts]))
                self._second_half = lambda outputs: _fill_start(outputs[0], b"".join(parts))
        return private.finished_work(tensors)

    def allgather(  # type: ignore[override]
        self, outputs: list[list[Tensor]], inputs: list[Tensor], opts: Any = None
    ) -> Any:
        if private.is_inside_ddp():
            raise Unsupported(
                "the ringsum backend is for small collectives, and DistributedDataParallel would "
                "send gradients through it; wrap the model in ringsum.torch.DataParallel instead"
            )
        for index, tensor in enumerate(inputs):
            self._gather(outputs[index] if outputs else [], tensor)
        return private.finished_work(outputs[0] if outputs else [])

    gather = allgather  # type: ignore[assignment]

    def all_gather_single(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Any:
        self._gather(output.view(self.size(), -1).unbind(), tensor)
        return private.finished_work([output])

    _allgather_base = all_gather_single  # type: ignore[assignment]

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        raise Unsupported(
            "the ringsum backend has all_reduce, reduce, broadcast, all_gather, gather and "
            "barrier. Other calls need every rank alive, and so does torch.distributed.checkpoint: "
            "save the weights on one worker, and model.ringsum_state on each"
        )

    send = recv = recv_anysource = scatter = alltoall = alltoall_base = _refuse
    all_to_all_single = reduce_scatter = reduce_scatter_single = _reduce_scatter_base = _refuse

    def _reduced(self, tensor: Tensor, opts: Any) -> Tensor:
        op = dist.ReduceOp.SUM if opts is None else opts.reduceOp.op
        if op not in _COMBINE or tensor.layout != torch.strided:
            raise Unsupported(f"the ringsum backend cannot reduce {tensor.layout} tensors by {op}")
        kind = f"{op.name.lower()} of {tensor.dtype}{list(tensor.shape)}"
        gathered = self.collectives.gather_bytes(_bytes(tensor), kind).values()
        parts = [_like(tensor, data) for data in gathered]
        if tensor.is_floating_point():
            parts = [part.double() for part in parts]  # So that the result is rounded only once.
        result = functools.reduce(_COMBINE[op], parts)
        return result / len(parts) if op == dist.ReduceOp.AVG else result

    def _gather(self, outputs: Sequence[Tensor], tensor: Tensor) -> None:
        if (own := private.enclosing_object_gather()) is None:
            kind = f"gather of {tensor.dtype}{list(tensor.shape)}"
            for output, data in zip(outputs, self._by_rank(_bytes(tensor), kind), strict=False):
                _fill(output, _like(output, data))
        elif not self._finish_objects(outputs, is_second=tensor.dtype == torch.uint8):
            parts = self._by_rank(_bytes(own), "gather of objects")
            for output, part in zip(outputs, parts, strict=True):
                output.fill_(len(part))
            self._second_half = lambda outputs: [*map(_fill_start, outputs, parts)]

    def _finish_objects(self, outputs: Sequence[Tensor], is_second: bool) -> bool:
        second_half, self._second_half = self._second_half, None
        if is_second and second_half is not None:
            second_half(outputs)
        return is_second

    def _by_rank(self, data: bytes, kind: str) -> list[bytes]:
        """A missing rank's place holds a copy of the first that is there, so means stay fair."""
        gathered = self.collectives.gather_bytes(self.rank().to_bytes(4, "little") + data, kind)
        found = {int.from_bytes(each[:4], "little"): each[4:] for each in gathered.values()}
        return [found.get(rank, found[min(found)]) for rank in range(self.size())]


def init(settings: Mapping[str, Any]) -> Collectives:
    """Makes "ringsum" the default group's backend, unless it is already."""
    if misplaced := sorted(settings.keys() & {"coordinator", "job", "name", "workers", "secret"}):
        raise Unsupported(
            f"the backend starts before the model, so give {misplaced[0]} in the environment, as "
            f"RINGSUM_{misplaced[0].upper()}"
        )
    if not dist.is_initialized():
        dist.init_process_group(NAME)
    if not isinstance(group := dist.group.WORLD, Group):
        raise Unsupported(
            f"torch.distributed already runs on {dist.get_backend()}, where one dead worker ends "
            f'all; call init_process_group("{NAME}") instead, or leave the call out'
        )
    return group.collectives


def collectives_for(ring: Ring, timeout: float) -> Collectives:
    """A model's collectives, which are the default group's too if it has no model yet."""
    group = dist.group.WORLD if dist.is_initialized() else None
    if isinstance(group, Group) and not group.has_model and group.collectives.name == ring.name:
        group.has_model, collectives = True, group.collectives
        collectives.attach(ring)
    else:
        collectives = Collectives(ring, timeout=timeout)
    collectives.pin()
    _of_models.add(collectives)
    return collectives


def _create(_store: object, rank: int, size: int, timeout: timedelta) -> Group:
    if dist.is_initialized():
        if not isinstance(world := dist.group.WORLD, Group) or size != world.size():
            raise Unsupported(
                "the ringsum backend has one group, the default one, of all the workers. For some "
                "of them, gather from all and pick out theirs"
            )
        return Group(rank, size, world.collectives)
    if len(_of_models) > 1:
        raise Unsupported("call init_process_group before wrapping the first of several models")
    return Group(rank, size, next(iter(_of_models), None) or Collectives())


def _bytes(tensor: Tensor) -> bytes:
    # A copy, since a tensor that NumPy has seen can no longer be resized.
    flat = torch.empty(tensor.numel(), dtype=tensor.dtype, device="cpu")
    return flat.copy_(tensor.detach().flatten()).view(torch.uint8).numpy().tobytes()


def _like(tensor: Tensor, data: bytes) -> Tensor:
    if not data:
        return torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")
    return torch.frombuffer(bytearray(data), dtype=tensor.dtype).view(tensor.shape)


def _fill(tensor: Tensor, values: Tensor) -> None:
    # Like other backends, we write to tensors that autograd or inference mode would protect.
    with torch.inference_mode(tensor.is_inference()), torch.no_grad():
        tensor.detach().copy_(values)


def _fill_start(tensor: Tensor, data: bytes) -> None:
    _fill(start := tensor[: len(data)], _like(start, data))


def _pack(parts: Sequence[bytes]) -> bytes:
    return b"".join([json.dumps([*map(len, parts)]).encode(), b"\n", *parts])


def _unpack(data: bytes) -> list[bytes]:
    header, _, rest = data.partition(b"\n")
    parts = []
    for length in json.loads(header):
        parts.append(rest[:length])
        rest = rest[length:]
    return parts


dist.Backend.register_backend(NAME, _create, devices=["cpu", "cuda"])
private.skip_rendezvous_for(NAME)
