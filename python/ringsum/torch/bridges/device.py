"""The bridge to an accelerator: all the staging and ordering, for any kind of device.

Each gradient is downloaded to pinned memory, where it stays intact for retries. Its average comes
back through a small queue, piece by piece, into the gradient's own memory on the device. A retry
uploads it again. `cuda` and `simulated` supply the copies.
"""

import threading
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor

from ringsum.core.outputs import Outputs, Piece
from ringsum.torch import background
from ringsum.torch.bridges.base import Arrival, Bridge, Event
from ringsum.torch.memory import NUMPY_DTYPES, allocate, as_array
from ringsum.torch.private import count_users

# Enough that the uploader's own delays do not stop the decoding, and for any one chunk.
_LEAST_QUEUE_BYTES, _MOST_QUEUE_BYTES = 16 << 20, 128 << 20
_QUEUE_SHARE = 1 / 32

Copies = Sequence[tuple[Tensor, Tensor]]
"""Each source, and its target."""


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
    def download(self, copies: Copies, after: Sequence[Event]) -> Event: ...

    @abstractmethod
    def upload(self, copies: Copies, after: Sequence[Event]) -> Event: ...


@dataclass
class _Average:
    shape: torch.Size
    dtype: torch.dtype
    parameter: Tensor | None = None
    """It takes this one's `.grad`, unless something else still needs that memory."""
    gradient: Tensor | None = None
    """That `.grad`, held until it is placed. After Ctrl-C the script may clear it at any moment,
    and PyTorch crashes if one thread reads `.grad` while another frees it."""
    tensor: Tensor | None = None
    flat: Tensor | None = None
    """The same, from the first upload on."""
    after: list[Event] = field(default_factory=list)
    """What the first upload must wait for."""

    def has_gradient(self) -> bool:
        return self.gradient is not None

    def take_gradient(self) -> Tensor | None:
        """Autograd may have made it a view of a tensor that the backward pass still needs."""
        old, self.gradient = self.gradient, None
        if self.parameter is None or old is None or old.is_sparse or self.parameter.grad is not old:
            return None
        is_plain = old.dtype == self.dtype and old.is_contiguous() and not old.requires_grad
        if not is_plain or count_users(old) > 1:
            return None
        self.parameter.grad = None
        return old


class DeviceBridge(Bridge):
    overwrites_gradients = True

    def __init__(self, outputs: Outputs, device: Device, values: int) -> None:
        super().__init__(outputs)
        self._executor.put(device.enter_thread)
        self._device = device
        self._staged: dict[str, tuple[Tensor, NDArray[Any]]] = {}
        size = min(max(_QUEUE_SHARE * 4 * values, _LEAST_QUEUE_BYTES), _MOST_QUEUE_BYTES)
        self._upload_queue = self._pinned((int(size) // 4,), torch.float32)
        self._uploader: _Uploader | None = None

    def open(self, multiplier: float) -> None:
        pieces = self._outputs.open_upload_queue(multiplier, self._upload_queue.numpy())
        self._uploader = _Uploader(self._device, self._upload_queue, pieces)

    def expect(self, name: str, parameter: Tensor, dtype: torch.dtype) -> None:
        self._device.follow_stream()
        self._expect(name, _Average(parameter.shape, dtype, parameter, parameter.grad))

    def expect_in(self, name: str, average: Tensor) -> None:
        after = [self.mark()]
        self._expect(name, _Average(average.shape, average.dtype, tensor=average, after=after))

    def mark(self) -> Event:
        self._device.follow_stream()
        return self._device.mark()

    def send(self, bucket: Mapping[str, Tensor], after: Sequence[Event], arrive: Arrival) -> None:
        assert self._uploader is not None
        copies, arrays = [], {}
        for name, gradient in bucket.items():
            if name not in self._staged or self._staged[name][0].dtype != gradient.dtype:
                staged = self._pinned(gradient.shape, gradient.dtype)
                self._staged[name] = staged, as_array(staged)
            staged, arrays[name] = self._staged[name]
            copies.append((gradient, staged))
        downloaded = self._device.download(copies, after)
        for name in bucket:
            self._uploader.averages[name].after.append(downloaded)
        self._executor.put(partial(_await, copies, downloaded, partial(arrive, arrays)))

    def let_go(self) -> None:
        assert self._uploader is not None
        self.flush()
        self._uploader.place_latest()

    def targets(self) -> Mapping[str, Tensor]:
        assert self._uploader is not None
        averages = self._uploader.averages.items()
        return {name: each.tensor for name, each in averages if each.tensor is not None}

    def close(self) -> tuple[dict[str, Tensor], bool]:
        is_whole = self._outputs.close()
        if self._uploader is None:
            return {}, False
        self._uploader.done.synchronize()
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


def _await(_kept_alive: Copies, downloaded: Event, arrive: Callable[[], None]) -> None:
    downloaded.synchronize()
    arrive()


class _Uploader:
    """Empties one step's upload queue."""

    def __init__(self, device: Device, uploads: Tensor, pieces: Iterator[list[Piece]]) -> None:
        self.averages: dict[str, _Average] = {}
        self._device = device
        self._upload_queue = {dtype: uploads.view(dtype) for dtype in NUMPY_DTYPES}
        self._placing = threading.Lock()
        self._latest: _Average | None = None
        self._failure: Exception | None = None
        self.done = background.start(partial(self._run, pieces))

    def expect(self, name: str, average: _Average) -> None:
        # Autograd lets go of a gradient only once its hook has returned. The latest is placed now,
        # and not when its pieces come, since by then a device may have the whole backward pass
        # queued, and an upload would wait for all of it.
        self.place_latest()
        self.averages[name] = self._latest = average

    def place_latest(self) -> None:
        if self._latest is not None and self._latest.has_gradient():
            self._place(self._latest)

    def _run(self, batches: Iterator[list[Piece]]) -> None:
        try:
            self._device.enter_thread()
            for pieces in batches:
                self._upload(pieces)
        except Exception as failure:
            self._failure = failure
            for _ in batches:
                pass  # Or the whole ring would wait for room in our upload queue.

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
            source = self._upload_queue[average.dtype][first : first + size]
            copies.append((source, average.flat[start : start + size]))
        if copies:
            self._device.upload(copies, after).synchronize()

    def _place(self, average: _Average) -> Tensor:
        with self._placing:
            if average.tensor is None:
                tensor = average.take_gradient()
                if tensor is None:
                    tensor = self._device.empty(average.shape, average.dtype)
                average.after.append(self._device.mark())
                average.tensor = tensor
            return average.tensor
