"""One member's part of a save: a hash of every file, and a copy of those that it may write."""

from collections.abc import Iterable, Iterator, Sequence, Set

import numpy as np

from ringsum.checkpoints import background, state
from ringsum.checkpoints.errors import Refused
from ringsum.checkpoints.layout import DTYPES, File, Layout, Spec, digest_of
from ringsum.checkpoints.storage import Storage
from ringsum.core.buffers import Buffer, Bytes, read

_THREADS = 4


class Snapshot:
    """Share `j` is the files `j`, `j + writers` and so on. This member holds `shares`."""

    def __init__(self, source: state.State, writers: int, shares: Set[int]) -> None:
        header, tensors = source.tensors()
        if odd := next((each for each in tensors if each.dtype not in DTYPES), None):
            raise Refused(f"{odd.name} is {odd.dtype}, which safetensors cannot hold")
        specs = [Spec(t.name, t.dtype, t.shape, t.is_weight, t.aliases) for t in tensors]
        buffers = [each.buffer if each.is_weight else _copy(each.buffer) for each in tensors]
        self.nbytes = sum(buffer.nbytes for buffer in buffers)
        self.files: list[File] = []
        self._writers, self._shares = writers, shares
        self._held: dict[int, Bytes] = {}
        self.digest = background.start(self._take, header, specs, buffers)
        """Of the whole state. The weights must not change until it is done."""

    def store(self, storage: Storage, checkpoint: str, share: int) -> bool:
        """Sees to it that a share is in the storage. Returns whether any of it was missing."""
        self.digest.result()
        missing = []

        def store(file: File) -> None:
            if storage.stat(file.path(checkpoint)) is None:
                self._layout.check_finite(file.number, self._held[file.number])
                storage.create(file.path(checkpoint), self._held[file.number].data)
                missing.append(file)

        background.for_each(store, self.files[share :: self._writers], _THREADS)
        return bool(missing)

    def _take(self, header: bytes, specs: Sequence[Spec], buffers: Sequence[Buffer]) -> str:
        self._layout = layout = Layout.for_writers(header, specs, self._writers)

        def parts(number: int, head: bytes) -> Iterator[Bytes]:
            yield np.frombuffer(head, np.uint8)
            for tensor, start, stop in layout.pieces[number]:
                yield from read(buffers[tensor], start, stop)

        def take(number: int) -> None:
            head = layout.head(number)
            size = len(head) + layout.payload(number)
            content: Iterable[Bytes] = parts(number, head)
            if number % self._writers in self._shares:
                self._held[number] = _joined(content, size)
                content = [self._held[number]]
            self.files.append(File(number, size, digest_of(content)))

        background.for_each(take, range(len(layout.pieces)), _THREADS)
        self.files.sort()
        return digest_of(file.digest.encode() for file in self.files)


def _copy(buffer: Buffer) -> Bytes:
    return _joined(read(buffer, 0, buffer.nbytes), buffer.nbytes)


def _joined(parts: Iterable[Bytes], size: int) -> Bytes:
    whole, at = np.empty(size, np.uint8), 0
    for part in parts:
        whole[at : at + len(part)] = part
        at += len(part)
    if at != size:
        raise ValueError("a tensor's buffer is smaller than its shape and type say")
    return whole
