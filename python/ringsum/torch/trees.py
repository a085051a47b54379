"""The tensors and arrays within a state's dicts and lists."""

from collections import deque
from collections.abc import Iterator, Mapping
from copy import copy
from typing import Any

import numpy as np
from torch import Tensor

from ringsum.torch import private

Keys = tuple[Any, ...]
"""The way to a part of a dict or a list."""


def dense_parts(value: Any, keys: Keys = ()) -> Iterator[tuple[Keys, Any]]:
    """Those whose values lie plainly in memory. The state may itself be one."""
    if isinstance(value, Tensor):
        if private.is_plain(own := private.local(value)) and not own.is_nested and value.numel():
            yield keys, value
    elif isinstance(value, np.ndarray):
        if value.size:
            yield keys, value
    elif isinstance(value, dict | list | tuple | deque):
        for key, part in value.items() if isinstance(value, dict) else enumerate(value):
            if type(part) not in (int, float, str):
                yield from dense_parts(part, (*keys, key))


def with_parts(value: Any, parts: Mapping[Keys, Any], keys: Keys = ()) -> Any:
    """The same state in new containers, with those parts in place of its own."""
    if keys in parts:
        return parts[keys]
    if isinstance(value, dict | list | deque):
        new = copy(value)
        for key, part in value.items() if isinstance(value, dict) else enumerate(value):
            new[key] = with_parts(part, parts, (*keys, key))
        return new
    if isinstance(value, tuple):
        items = [with_parts(part, parts, (*keys, at)) for at, part in enumerate(value)]
        return getattr(value, "_make", type(value))(items)
    return copy(value) if isinstance(value, set) else value


def path_of(keys: Keys) -> str:
    return "/".join(map(str, keys))


def memory_of(part: Any) -> tuple[Any, ...]:
    """Equal for two views of the very same values. Its first item is their address."""
    if isinstance(part, np.ndarray):
        return part.ctypes.data, part.dtype, part.shape, part.strides
    own = private.local(part)
    # A process's shard may be empty, and then has no address.
    address = own.data_ptr() or id(own.untyped_storage())
    return address, own.device, own.dtype, own.shape, own.stride(), own.is_conj()
