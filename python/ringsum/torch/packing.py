"""A state as JSON and named tensors. There is no pickle, since it comes from a network or a disk.

The JSON only describes each tensor. Its buffer is its own memory, on whatever device, so neither
sending nor loading copies one that is contiguous.
"""

import json
from bisect import bisect
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Mapping
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from torch import Tensor

from ringsum.core.buffers import Buffer
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.tensor_bytes import buffer_of

_PLAIN = {type(None), bool, int, float, str}
_MAPPINGS = {kind.__name__: kind for kind in (dict, OrderedDict, Counter)}
_SEQUENCES = {kind.__name__: kind for kind in (list, tuple, set, frozenset, torch.Size)}
_SPARSE = {str(each): each for each in (torch.sparse_coo, torch.sparse_csr, torch.sparse_csc)}
_QUANTIZED = torch.qint8, torch.quint8, torch.qint32
_PLACES = "(places)"
"""Under a sparse tensor's path, where it stores values. It is there only if some of those are 0."""
_BASES: dict[type, Any] = {Mapping: dict, list: list, tuple: tuple}


class Packer:
    """Describes values, and collects their tensors by path, such as "model/0.weight".

    Args:
        is_strict: It refuses what would come back as another type, as a `defaultdict` would.
            A module's `state_dict` then keeps its layers' versions, wherever it lies.
        keeps_ties: A tensor that is met again is not repeated.
        is_made_anew: Whether a load has no tensor to fill for this one. It then gives the new one
            the same order of dimensions in memory, and the same `requires_grad`.
    """

    def __init__(
        self,
        *,
        is_strict: bool = False,
        keeps_ties: bool = False,
        is_made_anew: Callable[[Any], bool] = lambda _: False,
    ) -> None:
        self._is_strict, self._keeps_ties, self._is_made_anew = is_strict, keeps_ties, is_made_anew
        self._path_of: dict[int, str] = {}
        self.tensors: dict[str, Tensor] = {}
        self.aliases: dict[str, list[str]] = {}

    def encode(self, value: Any, path: str = "") -> Any:
        kind = type(value)
        if kind in _PLAIN:
            return value
        if isinstance(value, Tensor) or (kind is np.ndarray and value.dtype.kind in "biufc"):
            return self._encode_tensor(value, path)
        if isinstance(value, np.generic) and type(value.item()) in _PLAIN:
            return ["scalar", value.dtype.str, value.item()]
        if kind is bytes:
            return ["bytes", value.hex()]
        if kind in _MAPPINGS.values():
            pairs = [[self.encode(k, path), self.encode(v, _in(path, k))] for k, v in value.items()]
            versions = versions_of(value) if self._is_strict else {}
            return [kind.__name__, pairs, versions] if versions else [kind.__name__, pairs]
        if kind in _SEQUENCES.values() or kind is deque:
            ordered = sorted(value, key=repr) if kind in (set, frozenset) else value
            items = [self.encode(each, _in(path, at)) for at, each in enumerate(ordered)]
            return ["deque", items, value.maxlen] if kind is deque else [kind.__name__, items]
        if not self._is_strict:
            if isinstance(value, int | float | str):
                return value
            for base, plain in _BASES.items():
                if isinstance(value, base):
                    return self.encode(plain(value), path)
        raise Unsupported(
            f"the state's {path} holds a {kind.__name__}, which cannot be sent or saved. Keep to "
            "tensors, arrays, numbers, strings, and plain lists, tuples, sets and dicts of them"
        )

    def _encode_tensor(self, value: Any, path: str) -> Any:
        if path in self.tensors:
            raise Unsupported(f"two tensors of the state are both named {path}; rename a key")
        if self._keeps_ties and (first := self._path_of.setdefault(id(value), path)) != path:
            self.aliases.setdefault(first, []).append(path)
            return ["tied", first]
        if (shard := private.local(value)) is not value:
            return ["shard", self.encode(shard, path), *private.sharding_of(value)]
        layout: list[Any] = []
        if isinstance(value, np.ndarray):
            kind, tensor = "array", torch.from_numpy(np.require(value, requirements=["C", "W"]))
        elif value.dtype in _QUANTIZED:
            kind, tensor, layout = "quantized", value.int_repr(), _scales_of(value)
        elif value.is_quantized or value.is_nested:
            raise Unsupported(
                f"the state's {path} is nested or has under 8 bits, and cannot be sent"
            )
        elif value.layout in _SPARSE.values():
            kind, tensor = "sparse", value.detach().to_dense()
            layout = [str(value.layout), value.dense_dim()]
            if (places := _places_of(value.detach())) is not None:
                layout.append(self.encode(places, _in(path, _PLACES)))
        else:
            kind, tensor = "tensor", value.to_dense()
        is_strided = kind == "array" or value.layout == torch.strided
        if (
            not layout
            and is_strided
            and (traits := _traits_of(value))
            and self._is_made_anew(value)
        ):
            layout = [traits]
        self.tensors[path] = tensor
        return [kind, dtype_name(tensor), tensor.shape, tensor.is_cpu, *layout]


def pack(state: object) -> tuple[bytes, list[Buffer]]:
    code = (packer := Packer(keeps_ties=True)).encode(state)
    return json.dumps(code).encode(), list(map(buffer_of, packer.tensors.values()))


class Unpacking:
    """A state on its way into this worker's, which is thus held only once.

    Each tensor is written into the very one that `ours` has at the same path, if that fits and no
    earlier path has its memory. Otherwise it is a new one, on `device` unless it was on the CPU.
    """

    def __init__(self, header: bytes, ours: object = None, device: Any = "cpu") -> None:
        (packer := Packer()).encode(ours)
        self._code, self._ours, self._device = json.loads(header), packer.tensors, device
        self._as_shard = private.shard_maker(ours)
        self._taken: list[tuple[str, int, int]] = []
        self._rooms: dict[str, Tensor] = {}
        self._decoded: dict[str, Any] = {}
        self.state()
        self.buffers = list(map(buffer_of, self._rooms.values()))

    def state(self) -> Any:
        """It has its values once the buffers have been written."""
        return self._decode(self._code, "")

    def _decode(self, code: Any, path: str) -> Any:
        if isinstance(code, dict):  # Values that were encoded one by one, by their paths.
            return {key: self._decode(each, key) for key, each in code.items()}
        if not isinstance(code, list):
            return code
        kind, content, *rest = code
        if kind == "scalar":
            return np.array(rest[0], content)[()]
        if kind == "bytes":
            return bytes.fromhex(content)
        if kind == "tied":
            return self._decoded[content]
        if kind in _MAPPINGS:
            pairs = ((self._decode(key, path), value) for key, value in content)
            state = _MAPPINGS[kind]({k: self._decode(v, _in(path, k)) for k, v in pairs})
            return with_versions(state, rest[0]) if rest else state
        if kind in _SEQUENCES or kind == "deque":
            items = [self._decode(each, _in(path, at)) for at, each in enumerate(content)]
            return deque(items, rest[0]) if kind == "deque" else _SEQUENCES[kind](items)
        self._decoded[path] = self._decode_tensor(path, kind, content, *rest)
        return self._decoded[path]

    def _decode_tensor(self, path: str, kind: str, content: Any, *rest: Any) -> Any:
        if kind == "shard":
            return self._as_shard(self._decode(content, path), *rest)
        places = (
            self._decode(rest[4], _in(path, _PLACES)) if kind == "sparse" and rest[4:] else None
        )
        if path not in self._rooms:
            self._rooms[path] = self._room(path, getattr(torch, content), *rest[:2])
        if kind == "sparse":
            return _as_sparse(self._rooms[path], places, *rest[2:4])
        if kind == "quantized":
            return private.as_quantized(self._rooms[path], *rest[2:])
        tensor = _with_traits(self._rooms[path], **rest[2]) if rest[2:] else self._rooms[path]
        return tensor.numpy() if kind == "array" else tensor

    def _room(self, path: str, dtype: torch.dtype, shape: list[int], is_cpu: bool) -> Tensor:
        ours = self._ours.get(path)
        if ours is not None and _fits(ours, dtype, shape) and self._take(ours):
            return ours
        return torch.empty(shape, dtype=dtype, device="cpu" if is_cpu else self._device)

    def _take(self, tensor: Tensor) -> bool:
        """Adds its memory to the sorted spans that are taken, unless it meets one."""
        device, start = str(tensor.device), tensor.data_ptr()
        at = bisect(self._taken, span := (device, start, start + tensor.nbytes))
        near = self._taken[max(0, at - 1) : at + 1]
        if any(on == device and max(first, start) < min(end, span[2]) for on, first, end in near):
            return False
        self._taken[at:at] = [span] if tensor.nbytes else []
        return True


def versions_of(state: Mapping[Any, Any]) -> dict[str, int]:
    """Each layer's, by the prefix of its keys. Without its own, a layer loads as if of old."""
    if not (layers := getattr(state, "_metadata", None)):
        return {}
    names = ([f"{name}." for name in str(key).split(".")] for key in state)
    prefixes = {prefix for each in names for prefix in accumulate(each, initial="")}
    found = {name and f"{name}.": each.get("version") for name, each in layers.items()}
    # Workers may differ in layers that have no keys.
    return {k: version for k, version in found.items() if k in prefixes and type(version) is int}


def with_versions(state: Mapping[Any, Any], versions: Mapping[str, int]) -> Any:
    if not versions:
        return state
    versioned = OrderedDict(state)
    layers = ((k.removesuffix("."), {"version": version}) for k, version in versions.items())
    vars(versioned)["_metadata"] = OrderedDict(layers)
    return versioned


def dtype_name(tensor: Tensor) -> str:
    return str(tensor.dtype).removeprefix("torch.")


def _traits_of(value: Any) -> dict[str, Any]:
    """Those that differ from a new tensor's. Products round by the order of the dimensions."""
    traits: dict[str, Any] = {}
    if isinstance(value, np.ndarray):
        strides, is_in_order = value.strides, value.flags.c_contiguous
    else:
        strides, is_in_order = value.stride(), value.is_contiguous()
        traits |= {"requires_grad": True} if value.requires_grad and value.is_leaf else {}
    if not is_in_order and min(strides) > 0:
        long = [at for at, length in enumerate(value.shape) if length > 1]
        if (order := sorted(long, key=lambda at: -strides[at])) != long:
            traits["order"] = [at for at in range(len(strides)) if at not in long] + order
    return traits


def _with_traits(
    tensor: Tensor, order: list[int] | None = None, requires_grad: bool = False
) -> Tensor:
    if order:
        form: dict[str, Any] = {"dtype": tensor.dtype, "device": tensor.device}
        tensor = torch.empty_permuted(tensor.shape, order, **form).copy_(tensor.detach())
    return tensor.requires_grad_() if requires_grad else tensor


def _places_of(sparse: Tensor) -> Tensor | None:
    """A mask of the places at which it stores values, unless its dense form shows them all."""
    stored = sparse.to_sparse().coalesce()
    indices, values = stored.indices(), stored.values()
    if not values.numel() or (values != 0).reshape(len(values), -1).any(1).all():
        return None
    places = torch.zeros(stored.shape[: len(indices)], dtype=torch.bool, device=indices.device)
    places[tuple(indices)] = True
    return places


def _as_sparse(
    dense: Tensor, places: Tensor | None, layout: str | None = None, dense_dim: int = 0
) -> Tensor:
    """0.2.0 saved no layout, and meant that of an embedding's gradient."""
    if layout is None:
        return dense.to_sparse(1)
    if places is None:
        return dense.to_sparse(layout=_SPARSE[layout], dense_dim=dense_dim)
    indices = places.nonzero().T
    stored = torch.sparse_coo_tensor(
        indices, dense[tuple(indices)], dense.shape, check_invariants=False
    )
    return stored.coalesce().to_sparse(layout=_SPARSE[layout])


def _scales_of(tensor: Tensor) -> list[Any]:
    if tensor.qscheme() == torch.per_tensor_affine:
        return [tensor.q_scale(), tensor.q_zero_point()]
    scales, zeros = tensor.q_per_channel_scales(), tensor.q_per_channel_zero_points()
    return [scales.tolist(), zeros.tolist(), tensor.q_per_channel_axis()]


def _in(path: str, key: object) -> str:
    return f"{path}/{key}" if path else str(key)


def _fits(tensor: Tensor, dtype: torch.dtype, shape: list[int]) -> bool:
    is_lazy = tensor.is_conj() or tensor.is_neg()
    return (
        (tensor.dtype, [*tensor.shape]) == (dtype, shape) and tensor.is_contiguous() and not is_lazy
    )
