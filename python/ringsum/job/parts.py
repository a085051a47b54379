"""The parts of a few items, such as their audio, lengths and labels, in a form that compares.

A *column* is one part in all of those items. Augmentation that is not seeded makes some columns
differ from read to read. The others still tell one dataset from another.
"""

import math
import os
import re
from collections.abc import Iterator, Mapping, Sequence
from itertools import islice
from typing import Any

import numpy as np
import torch
from xxhash import xxh32_hexdigest

from ringsum.torch.contents import tensors_in

Parts = dict[str, str | float]
Columns = Mapping[str, Sequence[str | float | None]]
"""None stands for an item that could not be read."""
Ranges = Mapping[str, Sequence[Sequence[float] | None]]

READS_OF_A_RANGE = 5
_MOST_RANGES, _MOST_CHANCE = 8, 1e-9
_VALUES, _SHAPE = " values", " shape"
_TOTAL = re.compile(rf"/\d+{_VALUES}$")
_MOST_PARTS, _MOST_DEPTH = 128, 6
_MOST_EXACT = 256
"""More integers may be pixels or samples, which two decoders round differently."""
_ROUNDING = 3e-4


def parts_of(batch: Any) -> Parts:
    return dict(islice(_walk(batch, "", _MOST_DEPTH), _MOST_PARTS))


def steady_columns(items: Sequence[Sequence[Parts]]) -> Columns:
    """From several reads of each item: the columns in which no two reads of an item differ."""
    paths = sorted({path for reads in items for parts in reads for path in parts})[:_MOST_PARTS]
    return {
        path: [reads[0].get(path, "") if reads else None for reads in items]
        for path in paths
        if all(each.get(path) == reads[0].get(path) for reads in items for each in reads)
    }


def ranges_of(items: Sequence[Sequence[Parts]]) -> Ranges:
    """Of each tensor's total, over the reads of each item."""

    def range_of(reads: Sequence[Parts], path: str) -> list[float] | None:
        totals = [float(each.get(path, math.nan)) for each in reads]
        is_whole = len(totals) == READS_OF_A_RANGE and all(map(math.isfinite, totals))
        return [min(totals), max(totals)] if is_whole else None

    paths = {path for reads in items for parts in reads for path in parts if _TOTAL.search(path)}
    return {
        path: [range_of(reads, path) for reads in items] for path in sorted(paths)[:_MOST_RANGES]
    }


def lie_apart(ours: Ranges, theirs: Ranges) -> bool:
    """Whether more items' ranges fail to meet than chance allows, whatever the augmentation.

    Some must lie above and some below, or one worker may merely augment more strongly.
    """
    by_chance = 2 / math.comb(2 * READS_OF_A_RANGE, READS_OF_A_RANGE)
    for path in ours.keys() & theirs.keys():
        pairs = [(a, b) for a, b in zip(ours[path], theirs[path], strict=False) if a and b]
        below = sum(a[1] < b[0] and not _is_same(a[1], b[0]) for a, b in pairs)
        above = sum(b[1] < a[0] and not _is_same(b[1], a[0]) for a, b in pairs)
        chance = math.comb(len(pairs), below + above) * by_chance ** (below + above)
        if below and above and chance < _MOST_CHANCE:
            return True
    return False


def varies(column: Sequence[object]) -> bool:
    return len({*column} - {None}) > 1


def differ(ours: Columns, theirs: Columns) -> bool:
    """Text and plain numbers may name a machine, so they count only if no tensor tells."""
    paths = [*ours.keys() & theirs.keys()]
    if any(path.endswith(_VALUES) and varies(ours[path]) for path in paths):
        paths = [path for path in paths if path.endswith((_VALUES, _SHAPE))]
    return any(
        not _is_same(*pair)
        for path in paths
        if path.endswith((_VALUES, _SHAPE)) or varies(ours[path]) or varies(theirs[path])
        for pair in zip(ours[path], theirs[path], strict=False)
    )


def total_of(tensor: torch.Tensor) -> float:
    """Each value has its own weight, since normalized items have the same mean and variance."""
    values = (tensor.abs() if tensor.is_complex() else tensor).cpu().reshape(-1).double().abs()
    return float(values @ torch.arange(1, len(values) + 1, device="cpu").double().sin().abs())


def _is_same(one: str | float | None, other: str | float | None) -> bool:
    if isinstance(one, float) and isinstance(other, float):
        return math.isclose(one, other, rel_tol=_ROUNDING, abs_tol=1e-5)
    return one == other or None in (one, other)


def _walk(value: Any, path: str, depth: int) -> Iterator[tuple[str, str | float]]:
    if isinstance(value, np.generic):
        value = value.item()
    if isinstance(value, float):
        yield path, value if math.isfinite(value) else str(value)
    elif isinstance(value, str | bytes | int | os.PathLike):
        text = os.path.basename(str(value)) if os.path.isabs(str(value)) else str(value)
        yield path, xxh32_hexdigest(text.encode(errors="replace"))
    elif depth and (children := _children(value)) is not None:
        for key, each in children:
            yield from _walk(each, f"{path}/{key}", depth - 1)
    else:
        for at, tensor in enumerate(tensors_in(value)):
            is_whole = not (tensor.is_floating_point() or tensor.is_complex())
            is_whole |= isinstance(value, np.ndarray) and value.dtype.kind != "f"
            total = total_of(tensor)
            is_text = (is_whole and tensor.numel() <= _MOST_EXACT) or not math.isfinite(total)
            yield f"{path}/{at}{_SHAPE}", str([*tensor.shape])
            yield f"{path}/{at}{_VALUES}", f"{total:.9e}" if is_text else total


def _children(value: Any) -> list[tuple[Any, Any]] | None:
    if isinstance(value, list | tuple):
        return [*enumerate(value[: _MOST_PARTS // 4])]
    if isinstance(value, torch.Tensor | np.ndarray):
        return None
    named = value if isinstance(value, Mapping) else getattr(value, "__dict__", None)
    return None if named is None else sorted(named.items(), key=lambda item: str(item[0]))
