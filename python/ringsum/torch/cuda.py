"""The bridge to a GPU: pinned memory, and copies that overlap the backward pass."""

import math
import mmap
import weakref
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait

import numpy as np
import torch

from ringsum.step import Array
from ringsum.torch.bridge import Arrival, Bridge


class CudaBridge(Bridge):
    def __init__(self, device: torch.device, shapes: Mapping[str, tuple[int, ...]]) -> None:
        super().__init__()
        self._device = device
        self._stream = torch.cuda.Stream(device)
        # Waits for each copy in turn, so that autograd's thread never does. A thread that has not
        # been given a device would take memory on the first one, which may be another worker's.
        self._courier = ThreadPoolExecutor(1, "ringsum-cuda", torch.cuda.set_device, (device,))
        self._under_way: list[Future[None]] = []
        self._sums_pinned = False

        sizes = [math.prod(shape) for shape in shapes.values()]
        # Whole pages are pinned, so these must be shared with nothing else on the heap.
        memory = np.frombuffer(mmap.mmap(-1, 4 * sum(sizes)), np.float32)
        self._pin(memory)
        parts = torch.from_numpy(memory).split(sizes)
        for (name, shape), part in zip(shapes.items(), parts, strict=True):
            self._staged[name] = part.view(shape)

    def send(self, name: str, gradient: torch.Tensor, factor: float, arrive: Arrival) -> None:
        staged, copied = self._staged[name], torch.cuda.Event(blocking=True)
        self._stream.wait_stream(torch.cuda.current_stream(self._device))
        gradient.record_stream(self._stream)
        with torch.cuda.stream(self._stream):
            values = gradient.float()
            staged.copy_(values if factor == 1 else values * factor, non_blocking=True)
            copied.record(self._stream)

        def hand_over() -> None:
            copied.synchronize()
            arrive(staged.numpy())

        self._under_way.append(self._courier.submit(hand_over))

    def receive(self, sums: Array, factor: float, out: torch.Tensor) -> None:
        if not self._sums_pinned:
            # Every tensor's sums are a view of one array, which lasts as long as the ring.
            assert isinstance(sums.base, np.ndarray)
            self._pin(sums.base)
            self._sums_pinned = True
        torch.mul(torch.from_numpy(sums).to(self._device, non_blocking=True), factor, out=out)

    def flush(self) -> None:
        under_way, self._under_way = self._under_way, []
        wait(under_way)  # Even if one has failed, none may arrive in a later step.
        for copy in under_way:
            copy.result()
        torch.cuda.current_stream(self._device).synchronize()

    def _pin(self, memory: Array) -> None:
        """In place. PyTorch's own allocator would round the size up to a power of two."""
        runtime, device = torch.cuda.cudart(), self._device
        with torch.cuda.device(device):
            torch.cuda.check_error(runtime.cudaHostRegister(memory.ctypes.data, memory.nbytes, 0))

        def unpin() -> None:
            with torch.cuda.device(device):
                runtime.cudaHostUnregister(memory.ctypes.data)

        # At exit there is no need, and CUDA may be the very thing that failed.
        weakref.finalize(self, unpin).atexit = False
