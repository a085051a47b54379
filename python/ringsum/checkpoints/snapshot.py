"""One member's part of a save: a hash of every file, and a copy of those that it may write."""

import os
from collections.abc import Iterable, Iterator, Set

import numpy as np

from ringsum.checkpoints import background, state
from ringsum.checkpoints.errors import Refused
from ringsum.checkpoints.layout import DTYPES, File, Layout, Spec, digest_of
from ringsum.checkpoints.pool import Pool
from ringsum.core.buffers import Buffer, Bytes, read
from ringsum.core.storage import Bucket, Storage

_THREADS = 4
_SMALL_BYTES = 64 << 20
"""So small a state is hashed sooner than overlapping that with work is worth."""
_COPIED_BYTES = 16 << 20
"""Of the tensors that are no weights, the smallest are copied whole, up to so much in all. The
files that hold any other are taken before work goes on."""


class Snapshot:
    """Share `j` is the files `j`, `j + writers` and so on. This member holds `shares`.

    Without `wait` it is read beside the next work, which may swap a weight out and back. So the
    held files that work can reach are hashed first, and a copy that differs from that `is_spoilt`.

    Each process of a replica hashes all the files whose bytes it has, and one of them holds each.
    """

    def __init__(
        self,
        source: state.State,
        writers: int,
        shares: Set[int],
        replica: state.Replica | None,
        pool: Pool,
        *,
        wait: bool,
    ) -> None:
        rank, processes = (replica.rank, replica.size) if replica else (0, 1)
        header, tensors = source.tensors()
        if odd := next((each for each in tensors if each.dtype not in DTYPES), None):
            raise Refused(f"{odd.name} is {odd.dtype}, which safetensors cannot hold")
        saved = (t.buffer.saved if isinstance(t.buffer, state.Shard) else () for t in tensors)
        specs = [
            Spec(t.name, t.dtype, t.shape, t.is_weight, t.aliases, bool(blocks), blocks)
            for t, blocks in zip(tensors, saved, strict=True)
        ]
        self._buffers = [each.buffer for each in tensors]
        changing, room = (
            {at for at, each in enumerate(tensors) if not each.is_weight},
            _COPIED_BYTES,
        )
        for at in sorted(changing, key=lambda at: tensors[at].buffer.nbytes):
            if (room := room - tensors[at].buffer.nbytes) >= 0:
                self._buffers[at] = _copy(tensors[at].buffer)
                changing.remove(at)
        self._layout = Layout.for_writers(header, specs, writers, processes)
        owners = self._layout.owners
        self._hashed = [number for number, owner in enumerate(owners) if owner in (None, rank)]
        self._to_hold = {
            number
            for number in self._hashed
            if number % writers in shares
            and (owners[number] == rank or number // writers % processes == rank)
        }
        self.files: list[File] = []
        """Those that this process has hashed."""
        self._writers, self._pool = writers, pool
        self._held: dict[int, Bytes] = {}
        self._at_rest: dict[int, str] = {}
        self.is_spoilt = False
        self.is_given_up = False
        """Its save is over, so `store` begins no further file."""
        wait |= sum(buffer.nbytes for buffer in self._buffers) < _SMALL_BYTES
        exposed = [
            number
            for number, pieces in enumerate(self._layout.pieces)
            if number in self._to_hold and any(tensors[p.tensor].is_exposed for p in pieces)
        ]
        at_once = [
            n for n in self._hashed if any(p.tensor in changing for p in self._layout.pieces[n])
        ]
        background.for_each(self._take_file, at_once, _THREADS)
        self._hashed = sorted({*self._hashed}.difference(at_once))
        exposed = [] if wait else sorted({*exposed}.difference(at_once))
        background.for_each(self._hash_at_rest, exposed, _THREADS)
        self._is_awaited = wait
        self.digest = background.start(self._take)
        """Of the whole state. The weights must not be updated until it is done."""
        if wait:
            self.digest.result()

    def finish(self) -> None:
        """Waits for `digest`. Training stands still meanwhile, so all threads are put to it."""
        self._is_awaited |= not self.digest.done()
        self.digest.result()

    def store(self, storage: Storage, checkpoint: str, share: int) -> bool:
        """Sees to it that a share is in the storage. Returns whether any of it was missing."""
        self.digest.result()
        missing = []

        def store(file: File) -> None:
            is_wanted = not (self.is_spoilt or self.is_given_up)
            if is_wanted and storage.stat(file.path(checkpoint)) is None:
                self._layout.check_finite(file.number, self._held[file.number])
                storage.create(file.path(checkpoint), self._held[file.number].data)
                missing.append(file)

        held = [file for file in self.files if file.number in self._held]
        is_hurried = self._is_awaited or isinstance(storage, Bucket)  # One request is slow.
        threads = _THREADS if is_hurried else _threads_beside_work()
        background.for_each(store, [f for f in held if f.number % self._writers == share], threads)
        return bool(missing)

    def _take(self) -> str:
        def take_beside_work(number: int) -> None:
            if self._is_awaited:
                left.append(number)
            else:
                self._take_file(number)

        left: list[int] = []
        background.for_each(take_beside_work, self._hashed, _threads_beside_work())
        background.for_each(self._take_file, left, _THREADS)
        self._buffers.clear()
        self._pool.trim()
        self.files.sort()
        return digest_of(file.digest.encode() for file in self.files)

    def _take_file(self, number: int) -> None:
        size = len(self._layout.head(number)) + self._layout.payload(number)
        content: Iterable[Bytes] = self._parts(number)
        if number in self._to_hold:
            self._held[number] = _joined(content, self._pool.take(size))
            content = [self._held[number]]
        self.files.append(file := File(number, size, digest_of(content)))
        if self._at_rest.get(number, file.digest) != file.digest:
            self.is_spoilt = True

    def _hash_at_rest(self, number: int) -> None:
        self._at_rest[number] = digest_of(self._parts(number))

    def _parts(self, number: int) -> Iterator[Bytes]:
        yield np.frombuffer(self._layout.head(number), np.uint8)
        for tensor, start, stop in self._layout.pieces[number]:
            yield from read(self._buffers[tensor], start, stop)


def _threads_beside_work() -> int:
    """With half of the cores, the step that followed was 0.25 s slower than with a quarter."""
    return min(max(1, len(os.sched_getaffinity(0)) // 4), _THREADS)


def _copy(buffer: Buffer) -> Buffer:
    return _joined(read(buffer, 0, buffer.nbytes), np.empty(buffer.nbytes, np.uint8))


def _joined(parts: Iterable[Bytes], whole: Bytes) -> Bytes:
    at = 0
    for part in parts:
        whole[at : at + len(part)] = part
        at += len(part)
    if at != len(whole):
        raise ValueError("a tensor's buffer is smaller than its shape and type say")
    return whole
