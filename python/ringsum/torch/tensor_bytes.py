"""A tensor as bytes, on whatever device it lies."""

import threading
from functools import cache, reduce

import torch
from torch import Tensor

from ringsum.core.buffers import Buffer, Bytes
from ringsum.torch.memory import as_resizable_array

_CHECKSUM_PIECE_BYTES = 64 << 20
_FACTORS = 1 << 18


class OnDevice:
    """A tensor's bytes. Each copy waits for the work that is queued before it.

    Another thread's read, as a save's is, waits only for what was queued when this was made.
    """

    def __init__(self, raw: Tensor) -> None:
        self._raw = raw
        self.nbytes = len(raw)
        self._thread = threading.get_ident()
        self._made = torch.cuda.current_stream(raw.device).record_event() if raw.is_cuda else None

    def read(self, start: int, stop: int) -> Bytes:
        if self._made is None or threading.get_ident() == self._thread:
            return self._raw[start:stop].cpu().numpy()
        self._made.synchronize()
        with torch.cuda.device_of(self._raw), torch.cuda.stream(torch.cuda.Stream()):
            return self._raw[start:stop].cpu().numpy()

    def write(self, start: int, values: Bytes) -> None:
        self._raw[start : start + len(values)].copy_(torch.from_numpy(values))


def buffer_of(tensor: Tensor) -> Buffer:
    # Through `data`, so that a graph which has saved the tensor can still run backward.
    raw = bytes_of(tensor.data)
    return as_resizable_array(raw) if raw.is_cpu else OnDevice(raw)


def bytes_of(tensor: Tensor) -> Tensor:
    """In C order, on the tensor's own device."""
    dense = tensor.detach().resolve_conj().resolve_neg().contiguous()
    # A contiguous tensor of one value may still have any stride, which `view` refuses.
    return dense.as_strided((dense.numel(),), (1,)).view(torch.uint8)


def checksum(tensor: Tensor) -> Tensor:
    """Of all its bytes. A device computes it itself, and is not waited for."""

    def of_piece(raw: Tensor) -> Tensor:
        aligned = raw.clone() if raw.storage_offset() % 8 else raw
        words = len(raw) // 8 * 8
        total = aligned[:words].view(torch.int64).sum()
        return total if words == len(raw) else total + aligned[words:].sum()

    return reduce(torch.add, map(of_piece, bytes_of(tensor).split(_CHECKSUM_PIECE_BYTES)))


def ordered_checksum(tensor: Tensor) -> Tensor:
    """For floats of 16 or 32 bits. Unlike `checksum`, it sees where each value lies."""
    words = bytes_of(tensor).view(torch.int16 if tensor.itemsize == 2 else torch.int32)
    factors = _factors(tensor.device)
    sums = [(piece * factors[: len(piece)]).sum() for piece in words.split(len(factors))]
    whole: Tensor = reduce(lambda total, each: total * factors[0] + each, sums)
    return whole


@cache
def _factors(device: torch.device) -> Tensor:
    dice = torch.Generator("cpu").manual_seed(0)
    return (torch.randint(1 << 62, (_FACTORS,), generator=dice, device="cpu") | 1).to(device)
