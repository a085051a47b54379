"""PyTorch's collectives over a lockstep ring. Tensors on a device are copied through the host."""

import functools
import itertools
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch import Tensor

from ringsum.core.calls import PIECE_BYTES, Op
from ringsum.core.collectives import Collectives
from ringsum.core.ring import Ring
from ringsum.torch.errors import Unsupported

NAME = "ringsum"

_OPS: dict[Any, Op] = {
    dist.ReduceOp.SUM: "sum",
    dist.ReduceOp.AVG: "sum",
    dist.ReduceOp.PRODUCT: "product",
    dist.ReduceOp.MIN: "min",
    dist.ReduceOp.MAX: "max",
    dist.ReduceOp.BAND: "and",
    dist.ReduceOp.BOR: "or",
    dist.ReduceOp.BXOR: "xor",
}


class _Finished(dist.Work):
    def __init__(self, tensors: list[Tensor]) -> None:
        super().__init__()
        self._tensors = tensors

    def wait(self, timeout: timedelta | None = None) -> bool:
        return True

    def is_completed(self) -> bool:
        return True

    def result(self) -> list[Tensor]:
        return self._tensors

    def get_future(self) -> torch.futures.Future[list[Tensor]]:
        future: torch.futures.Future[list[Tensor]] = torch.futures.Future()
        future.set_result(self._tensors)
        return future


def _collective(method: Callable[..., Sequence[Tensor]]) -> Any:
    """Gives the tensors that `method` has filled as the finished `Work` that PyTorch expects."""

    @functools.wraps(method)
    def call(self: "Group", *args: Any, **kwargs: Any) -> Any:
        with self.collectives.calls.or_end_the_run():
            return _Finished(list(method(self, *args, **kwargs)))

    return call


class Group(dist.ProcessGroup):
    """Every call has finished when it returns. `names` are its workers, by their ranks in it."""

    def __init__(
        self, ring: Ring, names: list[str], timeout: float, job: str, ring_name: str
    ) -> None:
        super().__init__(names.index(ring.name), len(names))
        self.ring, self.job, self.ring_name, self._names = ring, job, ring_name, names
        self.collectives = Collectives(ring, timeout=timeout)
        self.subgroups = itertools.count(1)
        self.on_shutdown: Callable[[], None] = lambda: None
        self._name = ""

    @property
    def _device_types(self) -> list[torch.device]:
        """`monitored_barrier` asks for this. A group that is being made must have none."""
        try:
            dist.get_backend(self)
        except ValueError:
            return []
        return [torch.device("cpu")]

    def getBackendName(self) -> str:
        return NAME

    def getGroupName(self) -> str:
        return self._name

    def setGroupName(self, name: str) -> None:
        self._name = name

    def shutdown(self) -> None:
        self.ring.close()
        self.on_shutdown()

    @_collective
    def barrier(self, opts: Any = None) -> list[Tensor]:
        self.monitored_barrier(getattr(opts, "timeout", None))
        return []

    def monitored_barrier(
        self, timeout: timedelta | None = None, wait_all_ranks: bool = False
    ) -> None:
        # PyTorch gives a negative timeout where the script gave none.
        seconds = None if timeout is None or timeout < timedelta() else timeout.total_seconds()
        self.collectives.barrier(seconds)

    @_collective
    def allreduce(self, tensors: list[Tensor], opts: Any = None) -> list[Tensor]:
        for tensor in tensors:
            _fill(tensor, self._reduced("all_reduce", tensor, opts))
        return tensors

    allreduce_coalesced = allreduce

    @_collective
    def reduce(self, tensors: list[Tensor], opts: Any) -> list[Tensor]:
        for tensor in tensors:
            reduced = self._reduced(f"reduce to rank {opts.rootRank}", tensor, opts)
            if self.rank() == opts.rootRank:
                _fill(tensor, reduced)
        return tensors

    @_collective
    def reduce_scatter(
        self, outputs: list[Tensor], inputs: list[list[Tensor]], opts: Any = None
    ) -> list[Tensor]:
        for output, parts in zip(outputs, inputs, strict=True):
            reduced = self._reduced("reduce_scatter", _joined(parts), opts)
            _fill(output, reduced.split([part.numel() for part in parts])[self.rank()])
        return outputs

    def reduce_scatter_single_coalesced(
        self, outputs: list[Tensor], inputs: list[Tensor], opts: Any = None
    ) -> Any:
        return self.reduce_scatter(outputs, [self._split(x.contiguous()) for x in inputs], opts)

    reduce_scatter_tensor_coalesced = reduce_scatter_single_coalesced  # type: ignore[assignment]

    def reduce_scatter_single(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Any:
        return self.reduce_scatter_single_coalesced([output], [tensor], opts)

    _reduce_scatter_base = reduce_scatter_single  # type: ignore[assignment]

    @_collective
    def broadcast(self, tensors: list[Tensor], opts: Any) -> list[Tensor]:
        for tensor in tensors:
            self._share(f"broadcast from rank {opts.rootRank}", tensor, {opts.rootRank: tensor})
        return tensors

    @_collective
    def scatter(self, outputs: list[Tensor], inputs: list[list[Tensor]], opts: Any) -> list[Tensor]:
        for index, output in enumerate(outputs):
            parts = _joined(inputs[index] if inputs else [output] * self.size())
            self._share(f"scatter from rank {opts.rootRank}", parts, {opts.rootRank: parts})
            _fill(output, self._split(parts)[self.rank()])
        return outputs

    @_collective
    def allgather(
        self, outputs: list[list[Tensor]], inputs: list[Tensor], opts: Any = None
    ) -> list[Tensor]:
        for places, tensor in zip(outputs, inputs, strict=True):
            self._share("all_gather", tensor, dict(zip(range(self.size()), places, strict=True)))
        return outputs[0]

    @_collective
    def allgather_coalesced(
        self, by_rank: list[list[Tensor]], inputs: list[Tensor], opts: Any = None
    ) -> list[Tensor]:
        self.allgather([*map(list, zip(*by_rank, strict=True))], inputs)
        return [*itertools.chain(*by_rank)]

    def all_gather_single(self, output: Tensor, tensor: Tensor, opts: Any = None) -> Any:
        return self.allgather_into_tensor_coalesced([output], [tensor])

    _allgather_base = all_gather_single  # type: ignore[assignment]

    @_collective
    def allgather_into_tensor_coalesced(
        self, outputs: list[Tensor], inputs: list[Tensor], opts: Any = None
    ) -> list[Tensor]:
        self.allgather([*map(self._split, outputs)], inputs)
        return outputs

    all_gather_single_coalesced = allgather_into_tensor_coalesced

    @_collective
    def gather(self, outputs: list[list[Tensor]], inputs: list[Tensor], opts: Any) -> list[Tensor]:
        places: Sequence[Tensor | None] = outputs[0] if outputs else [None] * self.size()
        by_rank = dict(zip(range(self.size()), places, strict=True))
        self._share(f"gather to rank {opts.rootRank}", inputs[0], by_rank)
        return outputs[0] if outputs else []

    @_collective
    def gather_single(self, output: Tensor, tensor: Tensor, opts: Any) -> list[Tensor]:
        is_root = self.rank() == opts.rootRank
        self.gather([self._split(output)] if is_root else [], [tensor], opts)
        return [output] if is_root else []

    gather_into_tensor = gather_single

    @_collective
    def alltoall(
        self, outputs: list[Tensor], inputs: list[Tensor], opts: Any = None
    ) -> list[Tensor]:
        own = [*map(_bytes, inputs)]
        parts = self.collectives.gather_objects(own, what=f"{inputs[0].dtype} for all_to_all")
        for output, name in zip(outputs, self._names, strict=True):
            _fill(output, _values(parts[name][self.rank()], output.dtype))
        return outputs

    @_collective
    def all_to_all_single(
        self, output: Tensor, tensor: Tensor, into: list[int], out_of: list[int], opts: Any = None
    ) -> list[Tensor]:
        outputs = output.split(into) if into else self._split(output)
        self.alltoall(outputs, tensor.split(out_of) if out_of else self._split(tensor))
        return [output]

    alltoall_base = all_to_all_single

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        raise Unsupported(
            f'the backend "{NAME}" has no send or recv. Make them on dist.new_group(backend="gloo")'
        )

    send = recv = recv_anysource = _refuse

    def _split(self, tensor: Tensor) -> list[Tensor]:
        return [*tensor.detach().view(self.size(), tensor.numel() // self.size()).unbind()]

    def _reduced(self, call: str, tensor: Tensor, opts: Any) -> Tensor:
        """Values are combined in 64 bits, so the result is rounded only once."""
        op = dist.ReduceOp.SUM if opts is None else opts.reduceOp.op
        is_float, is_mean = tensor.is_floating_point(), op == dist.ReduceOp.AVG
        is_known = op in _OPS and not (is_float and _OPS[op] in ("and", "or", "xor"))
        if not is_known or tensor.layout != torch.strided or tensor.is_complex():
            raise Unsupported(
                f'"{NAME}" has no {op.name} of {tensor.layout} {tensor.dtype} tensors'
            )
        flat, wide = tensor.detach().flatten(), torch.float64 if is_float else torch.int64
        result = torch.empty_like(flat)
        for piece, values in self.collectives.calls.reduce(
            f"{call} by {op.name} of {_form(tensor)}",
            _OPS[op],
            flat.numel(),
            lambda piece: flat[piece].to("cpu", wide, copy=True).numpy(),
            self.collectives.timeout,
        ):
            total, rounding = torch.from_numpy(values), None if is_float else "trunc"
            result[piece] = total.div(self.size(), rounding_mode=rounding) if is_mean else total
        return result

    def _share(self, call: str, tensor: Tensor, places: dict[int, Tensor | None]) -> None:
        """The ranks in `places` each send their `tensor`, which lands in that place, if any."""
        if not places.keys() <= set(range(self.size())):
            raise ValueError(f"a {call} is outside a group of {self.size()}")
        kind, flat = f"{call} of {_form(tensor)}", tensor.detach().flatten()
        wanted = {rank: place for rank, place in places.items() if place is not None}
        for place in wanted.values():
            if (place.dtype, place.numel()) != (tensor.dtype, tensor.numel()):
                raise ValueError(f"a {kind} cannot fill a {place.dtype}[{place.numel()}]")
        landing = {rank: place.detach().flatten() for rank, place in wanted.items()}
        size = PIECE_BYTES // self.size() // tensor.element_size()
        size = size if len(places) > 1 else 4 * PIECE_BYTES // tensor.element_size()
        for start in range(0, max(flat.numel(), 1), size):
            piece = slice(start, start + size)
            own = _bytes(flat[piece]) if self.rank() in places else b""
            parts = self.collectives.calls.gather(kind, own, self.collectives.timeout)
            for rank, values in landing.items():
                _fill(values[piece], _values(parts[self._names[rank]], tensor.dtype))
        for rank, place in wanted.items():
            if place.data_ptr() != landing[rank].data_ptr():  # Flattening it made a copy.
                _fill(place, landing[rank])


def _form(tensor: Tensor) -> str:
    """What the ranks' tensors must share. A scalar is as good as a tensor of one value."""
    return f"{tensor.dtype}{[size for size in tensor.shape if size != 1] or [1]}"


def _joined(parts: Sequence[Tensor]) -> Tensor:
    return torch.cat([part.detach().flatten() for part in parts])


def _bytes(tensor: Tensor) -> bytes:
    # A copy, since a tensor that NumPy has seen can no longer be resized.
    flat = torch.empty(tensor.numel(), dtype=tensor.dtype, device="cpu")
    return flat.copy_(tensor.detach().flatten()).view(torch.uint8).numpy().tobytes()


def _values(data: bytes, dtype: torch.dtype) -> Tensor:
    if not data:
        return torch.empty(0, dtype=dtype, device="cpu")
    return torch.frombuffer(bytearray(data), dtype=dtype)


def _fill(tensor: Tensor, values: Tensor) -> None:
    """Autograd does not see the write, as with Gloo. DDP relies on that for a model's buffers."""
    with torch.inference_mode(tensor.is_inference()):
        tensor.data.copy_(values.view(tensor.shape))
