"""State dicts as a header and buffers, without pickle, since the header comes from the network.

The header is a JSON tree in which each tensor is only described. The buffers are the tensors' own
memory, on whatever device, so neither saving nor loading copies them.
"""

import json
from bisect import bisect
from collections import Counter, deque
from collections.abc import Callable, Container, Mapping
from functools import partial, reduce
from typing import Any

import numpy as np
import torch
from torch import Tensor

from ringsum.core.state import Buffer, Bytes
from ringsum.torch import private
from ringsum.torch.memory import as_resizable_array
from ringsum.torch.support import Unsupported

_DTYPES = {str(kind): kind for kind in vars(torch).values() if isinstance(kind, torch.dtype)}
_CONTAINERS: dict[str, Any] = {
    "list": list,
    "tuple": tuple,
    "dict": dict,
    "counter": lambda pairs: Counter(dict(pairs)),  # MultiStepLR's milestones
    "deque": lambda items: deque(items[1:], items[0]),
}
_CHECKSUM_PIECE_BYTES = 64 << 20

Path = tuple[Any, ...]
"""The keys and indices that lead to a tensor."""


def bytes_of(tensor: Tensor) -> Tensor:
    """In C order, on the tensor's own device."""
    dense = tensor.detach().resolve_conj().resolve_neg().contiguous()
    # A contiguous tensor of one value may still have any stride, which `view` refuses.
    return dense.as_strided((dense.numel(),), (1,)).view(torch.uint8)


def pack(state: object) -> tuple[bytes, list[Buffer]]:
    buffers: list[Buffer] = []

    def describe(value: object) -> Any:
        if isinstance(value, np.generic):
            value = value.item()
        if value is None or isinstance(value, bool | int | float | str):
            return value
        if (shard := private.local(value)) is not value:
            return ["shard", describe(shard), *private.sharding_of(value)]
        if isinstance(value, Tensor):
            dense = value.detach().to_dense()
            order = _memory_order(dense)
            buffers.append(_buffer(bytes_of(dense.permute(order))))
            return ["tensor", str(value.dtype), list(value.shape), order, value.is_sparse]
        if isinstance(value, Mapping):
            return [
                "counter" if isinstance(value, Counter) else "dict",
                *map(describe, value.items()),
            ]
        if isinstance(value, deque):
            return ["deque", value.maxlen, *map(describe, value)]
        if isinstance(value, list | tuple):
            return ["list" if isinstance(value, list) else "tuple", *map(describe, value)]
        raise Unsupported(
            f"a state_dict holds a {type(value).__name__}, which cannot be sent to a worker that "
            "joins; keep to tensors, numbers, strings, lists, tuples and dicts"
        )

    return json.dumps(describe(state)).encode(), buffers


class Unpacking:
    """Another worker's state, on its way into this one's.

    Each tensor is the very one that `ours` has at the same path, if that fits. Otherwise it is a
    new one, on the device that `place` gives for its path. So it is if an earlier path has that
    memory, and other values. Those under the keys in `tied` share their memory on every worker.
    """

    def __init__(
        self,
        header: bytes,
        ours: object = None,
        place: Callable[[Path], Any] = lambda _: "cpu",
        tied: Container[str] = (),
    ) -> None:
        self._tree = json.loads(header)
        self._raw: list[Tensor] = []
        self._tensors: dict[Path, Tensor] = {}
        self._shared: dict[Path, Tensor] = {}
        """Ours, where an earlier path has its memory."""
        taken: list[tuple[str, int, int]] = []

        def find_room(path: Path, kind: str, shape: list[int], order: list[int], _: bool) -> None:
            tensor = private.local(_at(ours, path))
            fits = _fits(tensor, _DTYPES[kind], shape, order)
            if fits and not _take(taken, tensor) and path[0] not in tied:
                self._shared[path], fits = tensor, False
            if not fits:
                device = place(path) if shape else "cpu"
                tensor = torch.empty_permuted(shape, order, dtype=_DTYPES[kind], device=device)
            self._tensors[path] = tensor
            # Through `data`, so that a graph which has saved the tensor can still run backward.
            self._raw.append(bytes_of(tensor.data.permute(order)))

        self._as_shard = private.shard_maker(ours)
        _build(self._tree, (), find_room, lambda *_: None)

    @property
    def buffers(self) -> list[Buffer]:
        return [_buffer(raw) for raw in self._raw]

    def state(self) -> Any:
        """Once the buffers have been written."""

        def tensor(path: Path, *fields: Any) -> Tensor:
            is_sparse, theirs, ours = fields[-1], self._tensors[path], self._shared.get(path)
            if ours is not None and bytes_of(ours).cpu().equal(bytes_of(theirs).cpu()):
                theirs = ours
            return theirs.to_sparse(1) if is_sparse else theirs

        return _build(self._tree, (), tensor, self._as_shard)

    def keep(self, is_kept: Callable[[Path], bool]) -> Callable[[], None]:
        """Copies those tensors to the host, and returns a function that writes them back."""
        raws = (raw for path, raw in zip(self._tensors, self._raw, strict=True) if is_kept(path))
        kept = [(raw, raw.to("cpu", copy=True)) for raw in raws]

        def write_back() -> None:
            for raw, values in kept:
                raw.copy_(values)

        return write_back

    def checksums(self, ignored: Container[int] = ()) -> list[int]:
        """Tell whether the script has since changed a tensor, but for those at these addresses."""
        sums = [checksum(raw) for raw in self._raw if raw.data_ptr() not in ignored]
        return [int(each) for each in sums]


def checksum(tensor: Tensor) -> Tensor:
    """Of all its bytes. A device computes it itself, and is not waited for."""

    def of_piece(raw: Tensor) -> Tensor:
        aligned = raw.clone() if raw.storage_offset() % 8 else raw
        words = len(raw) // 8 * 8
        total = aligned[:words].view(torch.int64).sum()
        return total if words == len(raw) else total + aligned[words:].sum()

    return reduce(torch.add, map(of_piece, bytes_of(tensor).split(_CHECKSUM_PIECE_BYTES)))


def _build(node: Any, path: Path, tensor: Callable[..., Any], shard: Callable[..., Any]) -> Any:
    if not isinstance(node, list):
        return node
    kind, *items = node
    if kind == "tensor":
        return tensor(path, *items)
    build = partial(_build, tensor=tensor, shard=shard)
    if kind == "shard":
        return shard(build(items[0], path), *items[1:])
    if kind in ("list", "tuple", "deque"):
        built = [build(item, (*path, index)) for index, item in enumerate(items)]
    else:
        keys = [build(key, path) for _, key, _ in items]
        values = (value for _, _, value in items)
        built = [(k, build(v, (*path, k))) for k, v in zip(keys, values, strict=True)]
    return _CONTAINERS[kind](built)


def _at(state: Any, path: Path) -> Any:
    for key in path:
        if isinstance(state, Mapping):
            state = state.get(key)
        elif isinstance(state, list | tuple) and isinstance(key, int) and key < len(state):
            state = state[key]
        else:
            return None
    return state


def _memory_order(tensor: Tensor) -> list[int]:
    """The dimensions from outermost to innermost, which differ for `channels_last`."""
    dimensions = list(range(tensor.dim()))
    by_stride = sorted(dimensions, key=lambda dimension: -tensor.stride()[dimension])
    is_permuted = not tensor.is_contiguous() and tensor.permute(by_stride).is_contiguous()
    return by_stride if is_permuted else dimensions


def _fits(tensor: Any, kind: torch.dtype, shape: list[int], order: list[int]) -> bool:
    return (
        isinstance(tensor, Tensor)
        and (tensor.layout, tensor.dtype, list(tensor.shape)) == (torch.strided, kind, shape)
        and tensor.permute(order).is_contiguous()
        and not (tensor.is_conj() or tensor.is_neg())
    )


def _take(taken: list[tuple[str, int, int]], tensor: Tensor) -> bool:
    """Adds a dense tensor's memory to those sorted spans, unless it meets one."""
    device, start = str(tensor.device), tensor.data_ptr()
    at = bisect(taken, span := (device, start, start + tensor.nbytes))
    near = taken[max(0, at - 1) : at + 1]
    if any(on == device and max(first, start) < min(end, span[2]) for on, first, end in near):
        return False
    taken[at:at] = [span] if tensor.nbytes else []
    return True


def _buffer(raw: Tensor) -> Buffer:
    return as_resizable_array(raw) if raw.is_cpu else OnDevice(raw)


class OnDevice:
    """A tensor's bytes. Each copy waits for the work that is queued before it."""

    def __init__(self, raw: Tensor) -> None:
        self._raw = raw
        self.nbytes = len(raw)

    def read(self, start: int, stop: int) -> Bytes:
        return self._raw[start:stop].cpu().numpy()

    def write(self, start: int, values: Bytes) -> None:
        self._raw[start : start + len(values)].copy_(torch.from_numpy(values))
