"""The format of one checkpoint: an index, and the state's bytes cut into safetensors files."""

import json
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash

from ringsum.checkpoints import state
from ringsum.checkpoints.blocks import Block, runs, values_in, whole
from ringsum.checkpoints.errors import Changed, NotFinite
from ringsum.core.buffers import Buffer, Bytes, write

FORMAT = 1
SLICE_BYTES = 64 << 20
"""The most in one file. It is one request to an object store, and little for a reader to hold."""
_CHECKED_BYTES = 1 << 20


class Dtype(NamedTuple):
    code: str
    size: int
    exponent: int = 0
    """The bits that are all set in a value that is not finite."""

    @property
    def is_raw(self) -> bool:
        """Safetensors has no such type, so a file lists each value as a row of bytes."""
        return not self.code


DTYPES = {
    "bool": Dtype("BOOL", 1),
    **{f"int{bits}": Dtype(f"I{bits}", bits // 8) for bits in (8, 16, 32, 64)},
    **{f"uint{bits}": Dtype(f"U{bits}", bits // 8) for bits in (8, 16, 32, 64)},
    "float8_e4m3fn": Dtype("F8_E4M3", 1, 0x7F),
    "float8_e5m2": Dtype("F8_E5M2", 1, 0x7C),
    "float16": Dtype("F16", 2, 0x7C00),
    "bfloat16": Dtype("BF16", 2, 0x7F80),
    "float32": Dtype("F32", 4, 0x7F80 << 16),
    "float64": Dtype("F64", 8, 0x7FF0 << 48),
    "complex64": Dtype("C64", 8, 0x7F80 << 16),
    "complex32": Dtype("", 4, 0x7C00),
    "complex128": Dtype("", 16, 0x7FF0 << 48),
    **{f"float8_{form}": Dtype("", 1) for form in ("e4m3fnuz", "e5m2fnuz", "e8m0fnu")},
    "float4_e2m1fn_x2": Dtype("", 1),
}


class Spec(NamedTuple):
    """A tensor, less its values."""

    name: str
    dtype: str
    shape: Sequence[int]
    is_weight: bool = False
    aliases: Sequence[str] = ()
    is_sharded: bool = False
    blocks: Sequence[Block] = ()
    """Each process's. Earlier releases listed none, and gave each an equal run of rows."""

    @property
    def nbytes(self) -> int:
        return math.prod(self.shape) * DTYPES[self.dtype].size

    def span(self, rank: int, processes: int) -> tuple[int, int]:
        """The bytes that one process saves."""
        if self.blocks:
            return 0, values_in(self.blocks[rank]) * DTYPES[self.dtype].size
        each = -(-self.shape[0] // processes) * math.prod(self.shape[1:]) * DTYPES[self.dtype].size
        return min(rank * each, self.nbytes), min((rank + 1) * each, self.nbytes)


class Piece(NamedTuple):
    """A range of one tensor's bytes, or of the block of it that the file's owner has saved."""

    tensor: int
    start: int
    stop: int


class File(NamedTuple):
    """It is named by its hash, so a worker with wrong bytes cannot take the right file's name."""

    number: int
    size: int
    digest: str

    @property
    def name(self) -> str:
        stem = f"slice-{self.number:05}" if self.number else "index"
        return f"{stem}-{self.digest}.safetensors"

    def path(self, checkpoint: str) -> str:
        return f"{checkpoint}/{self.name}"


def digest_of(parts: Iterable[Any]) -> str:
    hasher = xxhash.xxh3_64()
    for part in parts:
        hasher.update(part)
    return hasher.hexdigest()


def safetensors_head(specs: Iterable[Spec], metadata: Mapping[str, str]) -> bytes:
    """What comes before these tensors' bytes. The library would copy them, holding the GIL."""
    table: dict[str, object] = {"__metadata__": metadata}
    at = 0
    for spec in specs:
        offsets = [at, at := at + spec.nbytes]
        kind = DTYPES[spec.dtype]
        code, shape = ("U8", [*spec.shape, kind.size]) if kind.is_raw else (kind.code, spec.shape)
        table[spec.name] = {"dtype": code, "shape": shape, "data_offsets": offsets}
    text = json.dumps(table, separators=(",", ":")).encode()
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text


class Layout:
    """Which bytes lie in which file. File 0 is the index, and the slices follow from 1.

    `slices` counts those of the tensors that are whole, and then those of each process's shards.
    """

    def __init__(self, header: bytes, specs: Sequence[Spec], slices: Sequence[int]) -> None:
        self.header, self.specs, self._slices = header, specs, slices
        self.pieces: list[list[Piece]] = [[]]
        self.owners: list[int | None] = [None]
        """For each file, the only process that has its bytes. None stands for all."""
        for lane, (spans, count) in enumerate(zip(_lanes(specs, len(slices)), slices, strict=True)):
            self.pieces += _cut(specs, spans, count)
            self.owners += [lane - 1 if lane else None] * count

    @classmethod
    def for_writers(
        cls, header: bytes, specs: Sequence[Spec], writers: int, processes: int = 1
    ) -> "Layout":
        if not any(spec.is_sharded for spec in specs):
            each = sum(spec.nbytes for spec in specs) // (writers * SLICE_BYTES) + 1
            return cls(header, specs, [writers * each])
        shared, *shards = (-(-_bytes(lane) // SLICE_BYTES) for lane in _lanes(specs, processes + 1))
        least = -(-writers // processes)
        return cls(header, specs, [max(shared, 1), *(n and max(n, least) for n in shards)])

    @classmethod
    def from_index(cls, index: bytes) -> "Layout":
        end = 8 + int.from_bytes(index[:8], "little")
        metadata = json.loads(index[8:end])["__metadata__"]
        specs = [Spec(*each) for each in json.loads(metadata["tensors"])]
        return cls(index[end:], specs, [*map(int, metadata["slices"].split())])

    def head(self, number: int) -> bytes:
        """All of a file that comes before its pieces."""
        metadata = {"ringsum": str(FORMAT)}
        if number:
            specs = (self._spec_of(number, piece) for piece in self.pieces[number])
            return safetensors_head(specs, metadata)
        tensors = json.dumps([spec if spec.blocks else spec[:-1] for spec in self.specs])
        metadata |= {"slices": " ".join(map(str, self._slices)), "tensors": tensors}
        header = Spec("header", "uint8", [len(self.header)])
        return safetensors_head([header], metadata) + self.header

    def payload(self, number: int) -> int:
        """How many bytes the pieces of a file have. They come last in it."""
        return _bytes(self.pieces[number])

    def concerns(self, number: int, buffers: Sequence[Buffer]) -> bool:
        """Whether a file has anything for the process whose buffers these are."""
        return any(any(self._runs(number, *piece, buffers)) for piece in self.pieces[number])

    def buffers_in(self, target: state.State) -> Sequence[Buffer]:
        buffers = target.prepare(self.header)
        sizes = map(_bytes_held, self.specs, buffers)
        if len(buffers) != len(self.specs) or [each.nbytes for each in buffers] != [*sizes]:
            raise Changed("the checkpoint's tensors differ in size from this job's")
        return buffers

    def scatter(self, file: File, offset: int, data: memoryview, into: Sequence[Buffer]) -> None:
        """Puts in their places the bytes that lie at `offset` in a file."""
        values = np.frombuffer(data, np.uint8)
        at = file.size - self.payload(file.number) - offset
        for tensor, start, stop in self.pieces[file.number]:
            base, at = at - start, at + stop - start
            first, last = max(start, -base), min(stop, len(values) - base)
            for place, to, length in self._runs(file.number, tensor, first, last, into):
                write(into[tensor], to, values[base + place : base + place + length])

    def check_finite(self, number: int, data: Bytes) -> None:
        at = len(data) - self.payload(number)
        for tensor, start, stop in self.pieces[number]:
            spec, values = self.specs[tensor], data[at : (at := at + stop - start)]
            if not spec.is_weight or not (mask := DTYPES[spec.dtype].exponent):
                continue
            for first in range(0, len(values), _CHECKED_BYTES):
                words = values[first : first + _CHECKED_BYTES].view(
                    f"u{mask.bit_length() // 8 + 1}"
                )
                if (words & mask).max() == mask:
                    raise NotFinite(f"{spec.name} holds a NaN or an infinity")

    def _block(self, number: int, tensor: int) -> Block:
        spec, owner = self.specs[tensor], self.owners[number]
        return spec.blocks[owner] if spec.blocks and owner is not None else whole(spec.shape)

    def _runs(
        self, number: int, tensor: int, start: int, stop: int, into: Sequence[Buffer]
    ) -> Iterator[tuple[int, int, int]]:
        if start < stop:
            spec, source = self.specs[tensor], self._block(number, tensor)
            yield from runs(source, _held(spec, into[tensor]), DTYPES[spec.dtype].size, start, stop)

    def _spec_of(self, number: int, piece: Piece) -> Spec:
        spec, block = self.specs[piece.tensor], self._block(number, piece.tensor)
        if spec.blocks:
            name = f"{spec.name}[{','.join(f'{start}:{stop}' for start, stop in block)}]"
            spec = Spec(name, spec.dtype, [stop - start for start, stop in block])
        if piece.stop - piece.start == spec.nbytes:
            return spec
        first, last = (at // DTYPES[spec.dtype].size for at in (piece.start, piece.stop))
        return Spec(f"{spec.name}[{first}:{last}]", spec.dtype, [last - first])


def _held(spec: Spec, buffer: Buffer) -> Block:
    return buffer.block if isinstance(buffer, state.Shard) else whole(spec.shape)


def _bytes_held(spec: Spec, buffer: Buffer) -> int:
    return values_in(_held(spec, buffer)) * DTYPES[spec.dtype].size


def _lanes(specs: Sequence[Spec], count: int) -> list[list[Piece]]:
    """The bytes that all processes hold, and then those that each holds alone."""
    shared = [Piece(at, 0, spec.nbytes) for at, spec in enumerate(specs) if not spec.is_sharded]
    sharded = [(at, spec) for at, spec in enumerate(specs) if spec.is_sharded]
    ranks = range(count - 1)
    spans = ([Piece(at, *s.span(rank, len(ranks))) for at, s in sharded] for rank in ranks)
    return [shared, *spans]


def _cut(specs: Sequence[Spec], spans: Sequence[Piece], count: int) -> list[list[Piece]]:
    files: list[list[Piece]] = [[] for _ in range(count)]
    length, done = _bytes(spans) // max(count, 1) + 1, 0
    for tensor, start, last in spans:
        size = DTYPES[specs[tensor].dtype].size
        while start < last:
            room = length - done % length
            stop = min(start + room + -room % size, last)
            files[done // length].append(Piece(tensor, start, stop))
            done, start = done + stop - start, stop
    for pieces in files:  # With the widest first, each is aligned.
        pieces.sort(key=lambda piece: -DTYPES[specs[piece.tensor].dtype].size)
    return files


def _bytes(pieces: Iterable[Piece]) -> int:
    return sum(stop - start for _, start, stop in pieces)
