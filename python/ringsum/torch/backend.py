"""The `torch.distributed` backend named "ringsum". See docs/collectives.md."""

import functools
import json
import logging
import os
import weakref
from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext
from dataclasses import replace
from datetime import timedelta
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch import Tensor

from ringsum.core import ending, keeping, own_saves
from ringsum.core.collectives import Collectives
from ringsum.core.errors import WorkerMissing
from ringsum.core.exchanges import some_of
from ringsum.core.ring import Ring
from ringsum.core.settings import launcher_rank
from ringsum.torch import foreign, private, rotation
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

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
        self._objects: bytes | None = None
        """PyTorch broadcasts objects as their sizes and then their bytes. Both go in the first
        call, since a restarted source must get the job's objects, which differ in size."""

    @property
    def _device_types(self) -> list[torch.device]:
        """`monitored_barrier` asks for this. A group that is being made must have none."""
        return [torch.device("cpu")] if self is dist.group.WORLD else []

    def getBackendName(self) -> str:
        return NAME

    def shutdown(self) -> None:
        self.collectives.close()

    def barrier(self, opts: Any = None) -> Any:
        self.collectives.barrier(_seconds(getattr(opts, "timeout", None)))
        return private.finished_work([])

    def monitored_barrier(
        self, timeout: timedelta | None = None, wait_all_ranks: bool = False
    ) -> None:
        self.collectives.barrier(_seconds(timeout))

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
        send = functools.partial(
            self.collectives.broadcast_bytes,
            is_source=self.rank() == opts.rootRank,
            source=f"w{opts.rootRank}",
        )
        if (call := private.enclosing_object_broadcast()) is None:
            for tensor in tensors:
                what = f"{tensor.dtype}{list(tensor.shape)}"
                _fill(tensor, _like(tensor, send(functools.partial(_bytes, tensor), what=what)))
        elif tensors[0].dtype != torch.uint8:
            *parts, latest = _unpack(send(lambda: self._pack_objects(call), what="objects"))
            if self.collectives._is_recalling():
                for at, paths in json.loads(latest):
                    parts[at] = self._in_rotation(call, parts[at], paths)
            if self.rank() == opts.rootRank:
                call.load(parts)
                self._note_checkpoint(call.objects)
            else:
                _fill(tensors[0], torch.tensor([len(part) for part in parts]))
                self._objects = b"".join(parts)
        elif self._objects is not None:
            objects, self._objects = self._objects, None
            _fill(tensors[0], _like(tensors[0], objects))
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
            "save the weights and model.ringsum_state on one worker"
        )

    send = recv = recv_anysource = scatter = alltoall = alltoall_base = _refuse
    all_to_all_single = reduce_scatter = reduce_scatter_single = _reduce_scatter_base = _refuse

    def _reduced(self, tensor: Tensor, opts: Any) -> Tensor:
        op = dist.ReduceOp.SUM if opts is None else opts.reduceOp.op
        if op not in _COMBINE or tensor.layout != torch.strided:
            raise Unsupported(f"the ringsum backend cannot reduce {tensor.layout} tensors by {op}")
        verb = "mean" if op == dist.ReduceOp.AVG else op.name.lower()
        kind = f"{verb} of {tensor.dtype}{list(tensor.shape)}"
        with self.collectives.over_present() if op == dist.ReduceOp.AVG else nullcontext():
            gathered = self.collectives.gather_bytes(_bytes(tensor), kind).values()
        parts = [_like(tensor, data) for data in gathered]
        if tensor.is_floating_point():
            parts = [part.double() for part in parts]  # So that the result is rounded only once.
        result = functools.reduce(_COMBINE[op], parts)
        return result / len(parts) if op == dist.ReduceOp.AVG else result

    def _gather(self, outputs: Sequence[Tensor], tensor: Tensor) -> None:
        kind = f"gather of {tensor.dtype}{list(tensor.shape)}"
        own = self.rank().to_bytes(4, "little") + _bytes(tensor)
        gathered = self.collectives.gather_bytes(own, kind).values()
        found = {int.from_bytes(each[:4], "little"): each[4:] for each in gathered}
        if missing := tuple(f"w{rank}" for rank in range(self.size()) if rank not in found):
            raise WorkerMissing(
                f"{self.collectives.name}: a {kind} has a place for every rank, and "
                f"{some_of(missing)} is gone. To survive that, use all_reduce, or "
                "model.collectives.gather_objects(), which names the workers that are there",
                missing,
            )
        for rank, output in enumerate(outputs):
            _fill(output, _like(output, found[rank]))

    def _pack_objects(self, call: private.ObjectBroadcast) -> bytes:
        """After them come the paths of latest checkpoints in them, each with its object's place."""
        latest: dict[int, list[str]] = {}
        for at, each in enumerate(() if self.collectives._set_up.is_closed else call.objects[:16]):
            if found := rotation.latest_checkpoints(each):
                latest[at] = found
        return _pack([*call.dump(), json.dumps([*latest.items()]).encode()])

    def _in_rotation(self, call: private.ObjectBroadcast, part: bytes, latest: list[str]) -> bytes:
        def renew(was: Any) -> Any:
            if os.fspath(was) not in latest or (now := rotation.successor(was)) == was:
                return was
            name = self.collectives.name
            logger.warning("%s: %s is gone, so its set-up is given %s", name, was, now)
            self.collectives._set_up.successor = os.fspath(now)
            return now

        if all(map(os.path.lexists, latest)):
            return part
        return replace(call, objects=[rotation.map_paths(renew, call.load_one(part))]).dump()[0]

    def _note_checkpoint(self, objects: Sequence[object]) -> None:
        """A path that set-up broadcasts may be rotated away, unlike a run's folder."""
        set_up = self.collectives._set_up
        for each in () if set_up.has_ended or set_up.has_top else objects[:16]:
            if isinstance(each, str | os.PathLike) and not rotation.is_latest_checkpoint(each):
                name = os.path.basename(path := os.fspath(each))
                is_numbered = "checkpoint" in name and name[-1].isdigit()
                if os.path.isfile(path) or (is_numbered and os.path.isdir(path)):
                    set_up.checkpoint = path


def joined_late() -> bool:
    """Whether the job was already training when this worker came. It then needs no checkpoint."""
    group = dist.group.WORLD if dist.is_initialized() else None
    if not isinstance(group, Group):
        raise Unsupported(f'call init_process_group("{NAME}") first, or use model.ring.joined_late')
    return group.collectives.joined_late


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


def collectives_for(ring: Ring, quorum_timeout: float) -> Collectives:
    """A model's collectives, which are the default group's too if it has no model yet."""
    group = dist.group.WORLD if dist.is_initialized() else None
    if isinstance(group, Group) and not group.has_model and group.collectives.name == ring.name:
        group.has_model, collectives = True, group.collectives
        collectives.attach(ring)
    else:
        collectives = Collectives(ring)
    if isinstance(group, foreign.StandIn):
        group.attach(collectives._set_up)
    if group is not None and not isinstance(group, Group):
        collectives._set_up.note_foreign_group()
        logger.warning(
            "%s: the calls of the default group fail once a worker has died, and a worker that "
            'restarts cannot make them. Call init_process_group("%s") instead',
            *(ring.name, NAME),
        )
    collectives.quorum_timeout = quorum_timeout
    collectives.pin()
    ending.finish_at_exit(ring, collectives.finish)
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
    if launcher_rank()[0] is None:
        # They were arguments, as under `mp.spawn`. The model's ring must know them too.
        os.environ.update(RANK=str(rank), WORLD_SIZE=str(size))
    seconds = timeout.total_seconds()
    collectives = next(iter(_of_models), None) or Collectives(timeout=seconds)
    collectives.timeout = seconds
    return Group(rank, size, collectives)


def _seconds(timeout: timedelta | None) -> float | None:
    """PyTorch gives a negative one where the script gave none."""
    return None if timeout is None or timeout < timedelta() else timeout.total_seconds()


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
private.around_torch_save(own_saves.open_archive)
private.watch_torch_save(keeping.keeper.before_writing, keeping.keeper.after_writing)
if keeping.is_worker() and "RINGSUM_REPLICA" not in os.environ:
    foreign.install(NAME)
