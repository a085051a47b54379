"""All the values of data that lies in memory, in a form that can be compared."""

import dataclasses
import json
import os
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import ConcatDataset, StackDataset, Subset, TensorDataset
from xxhash import xxh3_64, xxh3_64_hexdigest

from ringsum.torch import private
from ringsum.torch.memory import as_resizable_array
from ringsum.torch.tensor_bytes import bytes_of

_CONTAINERS = (list, tuple, dict, range, Tensor, np.ndarray)
_WRAPPERS = (TensorDataset, Subset, ConcatDataset, StackDataset)
_MOST_BYTES = 8 << 30
"""More is likely to be a mapped file, or windows that overlap."""
_FEW = 256
_LONG = 1 << 13
_FIELDS = 32
_NO_RECORDS = (Iterable, int, float, os.PathLike)
"""A dataclass that is also one of these is encoded as that."""
_SUMS = 1024
_PIECE = 256 * _SUMS
_ROUNDING = 1e-5
_LARGE = 4.0
"""Beyond this a value counts by its logarithm, or a timestamp or a mask would hide all else."""


class Contents:
    """Two machines may round the same floats differently, as may two numbers of threads.

    So tensors of floats are kept out of `digest`. They have `bits`, which shows any change, and
    `sums`, which show how large it is.
    """

    def __init__(self, value: Any) -> None:
        self.is_whole = True
        """It has no part that only the script's own code can read."""
        self.sums = np.zeros((2, _SUMS))
        """Of every 1,024th float, each with a weight of its own, and of their squares."""
        self.first_floats: list[float] = []
        self._exact, self._floats = xxh3_64(), xxh3_64()
        self._unsummed: list[Any] = []
        self._waiting = self._rows = self._bytes = 0
        try:
            self._read(value if type(value) in (list, tuple) else [self._dataset(value)])
        except (TypeError, ValueError, RecursionError):  # Keys that JSON lacks, or a cycle.
            self.is_whole = False
        self._sum()
        self.digest, self.bits = self._exact.hexdigest(), self._floats.hexdigest()
        del self._exact, self._floats  # Or data could not be pickled, as for `mp.spawn`.

    def _read(self, items: Sequence[Any]) -> None:
        """About a megabyte at a time, since each item may refer to one large vocabulary."""
        start, count, size, texts = 0, 1, 0, _Texts(self._json, lambda: self._bytes)
        while start < len(items) and self._bytes <= _MOST_BYTES:
            some = items[start : start + count]
            text = texts.of(some) if size > _LONG else self._json(some)
            self._exact.update(text)
            self._bytes += len(text)
            size = len(text) // len(some)
            start, count = start + count, min(2 * count, 1 + (count << 20) // len(text))
        self.is_whole &= start >= len(items)

    def _json(self, value: Any) -> bytes:
        return json.dumps(value, default=self._plain, sort_keys=True).encode()

    def _dataset(self, value: Any) -> Any:
        """A subclass of a container may read its items from anywhere."""
        return value if type(value) in _CONTAINERS + _WRAPPERS else self._unknown()

    def _unknown(self) -> str:
        self.is_whole = False
        return "unknown"

    def _plain(self, value: Any) -> Any:
        if isinstance(value, Tensor | np.ndarray):
            return self._array(value)
        if isinstance(value, np.generic):
            return value.item()
        if isinstance(value, range):
            return repr(value)
        if isinstance(value, os.PathLike):
            return os.fspath(value)
        if isinstance(value, bytes | bytearray):
            return xxh3_64_hexdigest(value)
        if isinstance(value, Set):
            return sorted(value)
        if type(value) is Subset:
            return [self._dataset(value.dataset), value.indices]
        if type(value) in _WRAPPERS:
            parts = value.tensors if type(value) is TensorDataset else value.datasets
            return [*map(self._dataset, parts.values() if isinstance(parts, dict) else parts)]
        if dataclasses.is_dataclass(value):
            return _fields(value)
        return self._unknown()

    def _array(self, array: Any) -> Any:
        if isinstance(array, Tensor):
            is_plain = private.is_plain(array) and not array.is_nested
            has_floats = array.is_floating_point() or array.is_complex()
        else:
            is_plain, has_floats = type(array) is np.ndarray, array.dtype.kind in "fc"
        if not is_plain or self._bytes + array.nbytes > _MOST_BYTES:
            return self._unknown()
        self._bytes += array.nbytes
        is_of_objects = isinstance(array, np.ndarray) and array.dtype.hasobject
        if is_of_objects or (not has_floats and array.nbytes <= _FEW):
            return array.tolist()
        for piece in _flat_pieces(array):
            is_tensor = isinstance(piece, Tensor)
            raw = as_resizable_array(bytes_of(piece).cpu()).data if is_tensor else piece.tobytes()
            (self._floats if has_floats else self._exact).update(raw)
            if has_floats:
                self._unsummed.append(values := _doubles(piece))
                self._waiting += len(values)
                if self._waiting >= _PIECE // 2:
                    self._sum()
        return [str(array.dtype), *array.shape]

    def _sum(self) -> None:
        values = np.concatenate([*self._unsummed, np.zeros(-self._waiting % _SUMS)])
        self.first_floats = self.first_floats or values[:8].tolist()
        rows = values.reshape(-1, _SUMS)
        is_large = ~(np.abs(rows) < _LARGE)
        large = np.nan_to_num(rows[is_large], nan=13.7, posinf=17.3, neginf=-17.3)
        rows[is_large] = np.copysign(_LARGE + np.log(np.abs(large) / _LARGE), large)
        waves = np.sin((np.arange(len(rows)) + self._rows + 1.0) ** 2)
        self.sums[0] += np.einsum("i,ij", (waves + np.sign(waves)) / 2, rows)
        self.sums[1] += np.einsum("ij,ij->j", rows, rows)
        self._rows, self._unsummed, self._waiting = self._rows + len(rows), [], 0


class _Texts:
    """The JSON of long items. A long part that they share is encoded only once."""

    def __init__(self, encode: Callable[[Any], bytes], array_bytes: Callable[[], int]) -> None:
        self._encode, self._array_bytes = encode, array_bytes
        self._known: dict[int, tuple[Any, bytes]] = {}

    def of(self, items: Iterable[Any], depth: int = 2) -> bytes:
        return b"[%s]" % b", ".join(self._of_part(each, depth) for each in items)

    def _of_part(self, part: Any, depth: int) -> bytes:
        if id(part) in self._known:
            return self._known[id(part)][1]
        if depth and dataclasses.is_dataclass(part) and not isinstance(part, _NO_RECORDS):
            return self.of(_fields(part), depth - 1)
        if depth and type(part) in (list, tuple) and len(part) <= _FIELDS:
            return self.of(part, depth - 1)
        if depth and type(part) is dict and len(part) <= _FIELDS and {*map(type, part)} == {str}:
            pairs = ((self._encode(k), self._of_part(part[k], depth - 1)) for k in sorted(part))
            return b"{%s}" % b", ".join(map(b": ".join, pairs))
        before, text = self._array_bytes(), self._encode(part)
        if len(text) > _LONG and self._array_bytes() == before and len(self._known) < _FIELDS:
            self._known[id(part)] = part, text
        return text


def _fields(record: Any) -> list[Any]:
    return [getattr(record, each.name, None) for each in dataclasses.fields(record)]


def differ_by_rounding(sums: Any, others: Any) -> bool:
    """A value near zero may be a difference of larger ones, and then has their rounding."""
    usual = np.median(sums[1, sums[1] > 0]) if sums[1].any() else 0.0
    return bool((np.abs(sums[0] - others[0]) <= _ROUNDING * np.sqrt(sums[1] + usual)).all())


def _pieces(items: Any, size: int) -> Iterator[Any]:
    return (items[start : start + size] for start in range(0, len(items), size))


def _flat_pieces(array: Any) -> Iterator[Any]:
    """An array that is not contiguous is never copied whole."""
    if (size := array.nbytes // max(1, array.itemsize)) <= _PIECE:
        yield array.reshape(-1)
    else:
        rows = _PIECE * len(array) // size
        for part in _pieces(array, rows) if rows else array:
            yield from _flat_pieces(part)


def _doubles(values: Any) -> Any:
    if isinstance(values, Tensor):
        kind = torch.complex128 if values.is_complex() else torch.float64
        return values.detach().to("cpu", kind, copy=True).numpy(force=True).view(np.float64)
    return values.astype(np.complex128 if values.dtype.kind == "c" else np.float64).view(np.float64)
