"""State dicts to bytes and back, without pickle, since the bytes come from the network.

The format is the length of a JSON tree, the tree, and then the bytes of each tensor in turn.
"""

import json
import math
from collections import Counter
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch

from ringsum.torch.support import Unsupported

_LENGTH_BYTES = 8
_DTYPES = {str(kind): kind for kind in vars(torch).values() if isinstance(kind, torch.dtype)}
_CONTAINERS: dict[str, Any] = {
    "list": list,
    "tuple": tuple,
    "dict": dict,
    "counter": lambda pairs: Counter(dict(pairs)),  # MultiStepLR's milestones
}


def bytes_of(tensor: torch.Tensor) -> torch.Tensor:
    """In C order, on the tensor's own device."""
    dense = tensor.detach().contiguous()
    # A contiguous tensor of one value may still have any stride, which `view` refuses.
    return dense.as_strided((dense.numel(),), (1,)).view(torch.uint8)


def pack(state: object) -> bytes:
    parts: list[memoryview] = []

    def describe(value: object) -> Any:
        if isinstance(value, np.generic):
            value = value.item()
        if value is None or isinstance(value, bool | int | float | str):
            return value
        if isinstance(value, torch.Tensor):
            parts.append(bytes_of(value.to_dense()).cpu().numpy().data)
            return ["tensor", str(value.dtype), list(value.shape), value.is_sparse]
        if isinstance(value, Mapping):
            return [
                "counter" if isinstance(value, Counter) else "dict",
                *map(describe, value.items()),
            ]
        if isinstance(value, list | tuple):
            return ["list" if isinstance(value, list) else "tuple", *map(describe, value)]
        raise Unsupported(
            f"a state_dict holds a {type(value).__name__}, which cannot be sent to a worker that "
            "joins; keep to tensors, numbers, strings, lists, tuples and dicts"
        )

    tree = json.dumps(describe(state)).encode()
    return b"".join([len(tree).to_bytes(_LENGTH_BYTES, "little"), tree, *parts])


def unpack(data: bytes) -> Any:
    """Tensors come back on the CPU."""
    offset = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES], "little")

    def build(node: Any) -> Any:
        nonlocal offset
        if not isinstance(node, list):
            return node
        kind, *items = node
        if kind != "tensor":
            return _CONTAINERS[kind](map(build, items))
        dtype, shape, is_sparse = _DTYPES[items[0]], items[1], items[2]
        raw = np.frombuffer(data, np.uint8, math.prod(shape) * dtype.itemsize, offset)
        offset += len(raw)
        tensor = torch.empty(shape, dtype=dtype, device="cpu")
        bytes_of(tensor).numpy()[:] = raw
        return tensor.to_sparse(1) if is_sparse else tensor

    return build(json.loads(data[_LENGTH_BYTES:offset]))
