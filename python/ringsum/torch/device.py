"""The bridge to an accelerator: all the staging and ordering, for any kind of device.

Each gradient is downloaded to pinned memory, where it stays intact for retries. Its average comes
back through a small outbox, piece by piece, into the gradient's own memory on the device. A retry
uploads it again. `cuda` and `simulated` supply the copies.
"""

import threading
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from typing import Protocol

import torch
from torch import Tensor

from ringsum.outputs import Outputs, Piece
from ringsum.torch.bridge import Arrival, Bridge
from ringsum.torch.memory import NUMPY_DTYPES, allocate, as_array, count_users

_OUTBOX_BYTES = 32 << 20


class Event(Protocol):
    def synchronize(self) -> None: ...


class Device(ABC):
    """Copies in each direction run in order, beside the computation. No call waits for them."""

    @abstractmethod
    def enter_thread(self) -> None:
        """A new thread calls this first."""

    @abstractmethod
    def follow_stream(self) -> None:
        """From now on, "the computation" is that which the calling thread is queueing."""

    @abstractmethod
    def mark(self) -> Event:
        """Happens when the computation that has been queued so far is done."""

    @abstractmethod
    def empty(self, shape: torch.Size, dtype: torch.dtype) -> Tensor:
        """Memory that the computation may still be using until the next `mark`."""

    @abstractmethod
    def pin(self, memory: Tensor) -> None: ...

    @abstractmethod
    def download(self, source: Tensor, target: Tensor, after: Event) -> Event: ...

    @abstractmethod
    def upload(self, copies: Sequence[tuple[Tensor, Tensor]], after: Sequence[Event]) -> Event:
        """Of each source to its target."""


@dataclass
class _Average:
    shape: torch.Size
    dtype: torch.dtype
    old: Tensor | None = None
    """A gradient whose memory it takes, unless something else still needs that."""
    tensor: Tensor | None = None
    flat: Tensor | None = None
    """The same, from the first upload on."""
    after: list[Event] = field(default_factory=list)
    """What the first upload must wait for."""


class DeviceBridge(Bridge):
    overwrites_gradients = True

    def __init__(self, outputs: Outputs, device: Device) -> None:
        self._outputs = outputs
        self._device = device
        self._staged: dict[str, Tensor] = {}
        self._outbox = self._pinned((_OUTBOX_BYTES // 4,), torch.float32)
        # Waits for each download in turn, so that autograd's thread never does.
        self._courier = ThreadPoolExecutor(1, "ringsum-download", device.enter_thread)
        self._downloads: list[Future[None]] = []
        self._uploader: _Uploader | None = None

    def open(self, multiplier: float) -> None:
        pieces = self._outputs.open_outbox(multiplier, self._outbox.numpy())
        self._uploader = _Uploader(self._device, self._outbox, pieces)

    def expect(
        self, name: str, shape: torch.Size, dtype: torch.dtype, old: Tensor | None = None
    ) -> None:
        self._device.follow_stream()
        self._expect(name, _Average(shape, dtype, old))

    def expect_in(self, name: str, average: Tensor) -> None:
        self._device.follow_stream()
        after = [self._device.mark()]
        self._expect(name, _Average(average.shape, average.dtype, tensor=average, after=after))

    def send(self, name: str, gradient: Tensor, arrive: Arrival) -> None:
        assert self._uploader is not None
        staged = self._staged.get(name)
        if staged is None or staged.dtype != gradient.dtype:
            staged = self._staged[name] = self._pinned(gradient.shape, gradient.dtype)
        downloaded = self._device.download(gradient, staged, self._device.mark())
        self._uploader.averages[name].after.append(downloaded)

        def hand_over(_keep_alive: Tensor) -> None:
            downloaded.synchronize()
            arrive(as_array(staged))

        self._downloads.append(self._courier.submit(hand_over, gradient))

    def flush(self) -> None:
        downloads, self._downloads = self._downloads, []
        wait(downloads)  # Even if one has failed, none may arrive in a later step.
        for download in downloads:
            download.result()

    def close(self) -> tuple[dict[str, Tensor], bool]:
        is_whole = self._outputs.close()
        if self._uploader is None:
            return {}, False
        self._uploader.join()
        uploader, self._uploader = self._uploader, None
        return uploader.written(), is_whole

    def _expect(self, name: str, average: _Average) -> None:
        assert self._uploader is not None
        self._uploader.expect(name, average)
        self._outputs.stream(name, NUMPY_DTYPES[average.dtype])

    def _pinned(self, shape: Sequence[int], dtype: torch.dtype) -> Tensor:
        memory = allocate(shape, dtype, inherited=False)
        if memory.numel():
            self._device.pin(memory)
        return memory


class _Uploader(threading.Thread):
    """Empties one step's outbox. It is a daemon, since a failed backward pass leaves it waiting."""

    def __init__(self, device: Device, outbox: Tensor, pieces: Iterator[list[Piece]]) -> None:
        super().__init__(name="ringsum-upload", daemon=True)
        self.averages: dict[str, _Average] = {}
        self._device = device
        self._outbox = {dtype: outbox.view(dtype) for dtype in NUMPY_DTYPES}
        self._pieces = pieces
        self._placing = threading.Lock()
        self._latest: _Average | None = None
        self._failure: Exception | None = None
        self.start()

    def expect(self, name: str, average: _Average) -> None:
        # Autograd lets go of a gradient only once its hook has returned. The latest is placed now,
        # and not when its pieces come, since by then a device may have the whole backward pass
        # queued, and an upload would wait for all of it.
        if self._latest is not None and self._latest.old is not None:
            self._place(self._latest)
        self.averages[name] = self._latest = average

    def run(self) -> None:
        try:
            self._device.enter_thread()
            for pieces in self._pieces:
                self._upload(pieces)
        except Exception as failure:
            self._failure = failure
            for _ in self._pieces:
                pass  # Or the whole ring would wait for room in our outbox.

    def written(self) -> dict[str, Tensor]:
        if self._failure is not None:
            raise self._failure
        return {
            name: self._place(average)
            for name, average in self.averages.items()
            if average.flat is not None or not average.shape.numel()
        }

    def _upload(self, pieces: list[Piece]) -> None:
        copies, after = [], []
        for name, start, size, offset in pieces:
            average = self.averages[name]
            if average.flat is None:
                average.flat = self._place(average).detach().view(-1)
                after += average.after
            first = offset // average.dtype.itemsize
            source = self._outbox[average.dtype][first : first + size]
            copies.append((source, average.flat[start : start + size]))
        if copies:
            self._device.upload(copies, after).synchronize()

    def _place(self, average: _Average) -> Tensor:
        with self._placing:
            if average.tensor is None:
                old, average.old = average.old, None
                if old is None or not _can_overwrite(old):
                    old = self._device.empty(average.shape, average.dtype)
                average.after.append(self._device.mark())
                average.tensor = old
            return average.tensor


def _can_overwrite(gradient: Tensor) -> bool:
    """Autograd may have made it a view of a tensor that the backward pass still needs."""
    is_plain = not gradient.is_sparse and not gradient.requires_grad and gradient.is_contiguous()
    return is_plain and count_users(gradient) == 1
