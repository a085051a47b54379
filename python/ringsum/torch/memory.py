"""Host memory that PyTorch and the ring both use."""

import math
import mmap
import os
import threading
import weakref
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringsum.core.outputs import BFLOAT16
from ringsum.torch import private

NUMPY_DTYPES: dict[torch.dtype, np.dtype[Any]] = {
    torch.float32: np.dtype(np.float32),
    torch.float16: np.dtype(np.float16),
    torch.bfloat16: BFLOAT16,
}


def allocate(shape: Sequence[int], dtype: torch.dtype, *, inherited: bool = True) -> Tensor:
    """Pages of its own, as pinning needs, and huge ones, with which the codec is faster.

    Unless they are `inherited`, a forked data loader does not get them. It would get a copy of
    any that are pinned.
    """
    size = math.prod(shape) * dtype.itemsize
    if size == 0:
        return torch.empty(shape, dtype=dtype, device="cpu")
    pages = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with suppress(OSError):
        pages.madvise(mmap.MADV_HUGEPAGE)
    if not inherited:
        pages.madvise(mmap.MADV_DONTFORK)
    tensor = torch.frombuffer(pages, dtype=dtype).view(shape).detach()
    _pages[tensor.data_ptr()] = pages
    return tensor


def as_array(tensor: Tensor) -> NDArray[Any]:
    """The same memory. If the tensor is moved to shared memory, the array keeps the old."""
    if tensor.requires_grad:
        tensor = tensor.detach()
    is_bfloat16 = tensor.dtype == torch.bfloat16
    with _moving:
        array = (tensor.view(torch.int16) if is_bfloat16 else tensor).numpy()
        vars(array.base)["ringsum_loan"] = _Loan.of(tensor)
    return array.view(BFLOAT16) if is_bfloat16 else array


def as_resizable_array(tensor: Tensor) -> NDArray[Any]:
    """As `as_array`. After that one a tensor can never be resized, as a quantizer's are."""
    with _moving:
        if not (array := np.from_dlpack(tensor)).flags.writeable:  # Old NumPy.
            return as_array(tensor)
        weakref.finalize(array, lambda _: None, _Loan.of(tensor))
    return array


class _Loan:
    """Lives for as long as any array that was made of one storage."""

    def __init__(self) -> None:
        self.memories: list[object] = []
        """These own what the storage has moved out of."""

    @classmethod
    def of(cls, tensor: Tensor) -> "_Loan":
        return _loans.setdefault(private.identity(tensor.untyped_storage()), cls())


@contextmanager
def _keeping_lent_memory(storage: torch.UntypedStorage, by_descriptor: bool) -> Iterator[None]:
    """`share_memory()` and a queue's `put()` free a storage's memory, whoever holds its tensors."""
    with _moving:
        if loan := _loans.get(private.identity(storage)):
            if not storage.is_shared():
                loan.memories.append(_pages.get(storage.data_ptr()) or private.co_owner(storage))
            elif private.is_shared_by_descriptor(storage) != by_descriptor:
                loan.memories.append(private.move_out(storage))
        yield


def _unlock() -> None:
    global _moving
    _moving = threading.RLock()


_pages: WeakValueDictionary[int, mmap.mmap] = WeakValueDictionary()
"""What `allocate` has made, by address."""
_loans: WeakValueDictionary[int, _Loan] = WeakValueDictionary()
_moving = threading.RLock()
"""A queue moves tensors on a thread of its own."""
os.register_at_fork(after_in_child=_unlock)
private.around_sharing(_keeping_lent_memory)
