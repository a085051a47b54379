"""Reads what a save's function has written, to see that it holds every process's shards."""

import io
import mmap
import pickle
import tarfile
import zipfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

import torch

from ringsum.core.files import walk
from ringsum.core.searching import missing_from
from ringsum.core.torn_files import STREAMS
from ringsum.replicas.pickling import sharded_tensors
from ringsum.torch.errors import Unsupported

_HEADER_BYTES, _MOST_LAYERS = 512, 4
_DISTINCT_BYTES = 16
"""An excerpt with fewer, as of zeros, could be found by chance."""
_PIECE_BYTES = 8
_SHARD, _ZIP, _PICKLE = b"_local_tensor", b"PK\x03\x04", pickle.PROTO
_ADVICE = "Give model.save() the state itself, or have each process write a file of its own"


def check_no_shard_is_missing(
    folder: Path, excerpts: list[list[bytes]], *, reads_archives: bool
) -> None:
    """Each process gives excerpts of the same weights. An archive must fit in memory twice."""
    if any(folder.rglob(".metadata")):  # `torch.distributed.checkpoint` has saved every shard.
        return
    counts: defaultdict[tuple[Any, int], Counter[Any]] = defaultdict(Counter)
    are_plain = True
    for state in _states_below(folder, _MOST_LAYERS if reads_archives else 1):
        are_plain = False
        for each in _shards_in(state):
            mesh = each.device_mesh
            counts[tuple(each.shape), mesh.size()][tuple(mesh.get_coordinate())] += 1
    if are_plain:
        _check_plain_tensors(folder, excerpts)
    for (shape, processes), shards in counts.items():
        if len(shards) < processes or len({*shards.values()}) > 1:
            raise Unsupported(
                f"the function has saved only some processes' shards of a tensor of shape {shape}. "
                + _ADVICE
            )


def _check_plain_tensors(folder: Path, excerpts: list[list[bytes]]) -> None:
    """As from `to_local()`."""
    telling = [
        {*weight}
        for weight in zip(*excerpts, strict=False)
        if all(len({*each}) >= _DISTINCT_BYTES for each in weight)
    ]
    if len(telling) < 2:  # One table may be cut on purpose.
        return
    if all(_holds_only_some(folder, weight) for weight in telling):
        raise Unsupported(
            f"the function has saved only some processes' shards of the weights. {_ADVICE}"
        )


def _holds_only_some(folder: Path, excerpts: set[bytes]) -> bool:
    """One is there whole, and another not even in part, as it would be after pruning."""
    missing = missing_from(folder, excerpts)
    return missing != excerpts and any(missing_from(folder, p) == p for p in map(_pieces, missing))


def _pieces(excerpt: bytes) -> set[bytes]:
    pieces = (excerpt[at : at + _PIECE_BYTES] for at in range(0, len(excerpt), _PIECE_BYTES))
    return {each for each in pieces if any(each) and len(each) == _PIECE_BYTES}


def _shards_in(state: Any) -> Iterator[Any]:
    # A scheduler's state may drag the whole optimizer along, which nobody reads from there.
    for each in sharded_tensors(state, not_in=(torch.optim.Optimizer,)):
        if not all(placement.is_replicate() for placement in each.placements):
            yield each


def _states_below(folder: Path, layers: int) -> Iterator[Any]:
    for path in filter(Path.is_file, walk(folder)):
        with path.open("rb") as file:
            yield from _states_in(file, layers, path)


def _states_in(file: IO[bytes], layers: int, path: Path | None = None) -> Iterator[Any]:
    """The pickles that mention a shard, through so many layers of archives."""
    try:
        head = file.read(_HEADER_BYTES) if layers else b""
        file.seek(0)
        if opened := STREAMS.get(head[:3]):
            yield from _states_in(opened(file), layers - 1)
        elif head.startswith(_ZIP):
            # A zip is read out of order, which a compressed stream does by starting again.
            yield from _states_in_zip(file if path else io.BytesIO(file.read()), layers, path)
        elif head.startswith(_PICKLE):
            yield from _pickles_in(file, path)
        elif head[257:].startswith(b"ustar"):
            with tarfile.open(fileobj=file, mode="r:") as archive:
                for member in filter(None, map(archive.extractfile, archive)):
                    yield from _states_in(member, layers - 1)
    except Unsupported:
        raise
    except Exception:  # A format that we cannot read may still be a good save.
        return


def _states_in_zip(file: IO[bytes], layers: int, path: Path | None) -> Iterator[Any]:
    parts = (archive := zipfile.ZipFile(file)).infolist()
    if not (own := [part for part in parts if part.filename.endswith("/data.pkl")]):
        for part in parts:
            yield from _states_in(archive.open(part), layers - 1)
        return
    # Not by `ZipFile.read`, since two that wrote one file at once may spoil its checksums.
    file.seek(own[0].header_offset)
    if _SHARD in file.read(_HEADER_BYTES + own[0].file_size):
        file.seek(0)
        yield _loaded(path or file)


def _pickles_in(file: IO[bytes], path: Path | None) -> Iterator[Any]:
    data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) if path else file.read()
    if data.find(_SHARD) < 0:
        return
    stream = file if path else io.BytesIO(data)
    while (start := stream.tell()) < len(data):
        state = pickle.load(stream)
        if type(state) is int and state == torch.serialization.MAGIC_NUMBER:
            stream.seek(start)
            state = _loaded(stream)
        yield state


def _loaded(file: Path | IO[bytes]) -> Any:
    """For a file of PyTorch's own format, which must therefore load."""
    try:
        return torch.load(file, "cpu", weights_only=False, mmap=isinstance(file, Path))
    except Exception as error:
        raise Unsupported(f"a file with shards does not load: {error}") from error
