"""All that is CUDA's own: two streams beside the script's, events, and pinning."""

import weakref
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

from ringsum.torch.bridges.base import Event
from ringsum.torch.bridges.device import Copies, Device


class CudaDevice(Device):
    def __init__(self, device: torch.device) -> None:
        self._device = device
        self._computing = torch.cuda.current_stream(device)
        self._downloading, self._uploading = torch.cuda.Stream(device), torch.cuda.Stream(device)

    def enter_thread(self) -> None:
        # Or it would take memory on the first device, which may be another worker's.
        torch.cuda.set_device(self._device)

    def follow_stream(self) -> None:
        self._computing = torch.cuda.current_stream(self._device)

    def mark(self) -> Event:
        return _record(self._computing)

    def empty(self, shape: torch.Size, dtype: torch.dtype) -> Tensor:
        with torch.cuda.stream(self._computing):
            return torch.empty(shape, dtype=dtype, device=self._device)

    def pin(self, memory: Tensor) -> None:
        """In place. PyTorch's own allocator would round the size up to a power of two."""
        runtime, device = torch.cuda.cudart(), self._device
        with torch.cuda.device(device):
            torch.cuda.check_error(runtime.cudaHostRegister(memory.data_ptr(), memory.nbytes, 0))

        def unpin() -> None:
            with torch.cuda.device(device):
                runtime.cudaHostUnregister(memory.data_ptr())

        # At exit there is no need, and CUDA may be the very thing that failed.
        weakref.finalize(self, unpin).atexit = False

    def download(self, copies: Copies, after: Sequence[Event]) -> Event:
        return _copy(self._downloading, copies, after)

    def upload(self, copies: Copies, after: Sequence[Event]) -> Event:
        return _copy(self._uploading, copies, after)


def _copy(stream: Any, copies: Copies, after: Sequence[Event]) -> Event:
    for event in after:
        stream.wait_event(event)
    with torch.no_grad(), torch.cuda.stream(stream):
        for source, target in copies:
            target.copy_(source, non_blocking=True)
    return _record(stream)


def _record(stream: Any) -> Event:
    """A thread that waits for a blocking event sleeps, where otherwise it would spin."""
    event: Event = stream.record_event(torch.cuda.Event(blocking=True))
    return event
