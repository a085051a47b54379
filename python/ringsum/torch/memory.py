"""Host memory that PyTorch and the ring both use."""

import math
import mmap
import weakref
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringsum import _core
from ringsum.core.outputs import BFLOAT16
from ringsum.torch import private

NUMPY_DTYPES: dict[torch.dtype, np.dtype[Any]] = {
    torch.float32: np.dtype(np.float32),
    torch.float16: np.dtype(np.float16),
    torch.bfloat16: BFLOAT16,
}
_pages: dict[int, "weakref.ref[mmap.mmap]"] = {}
"""What `allocate` has made, by address."""
LENDING = _core.Lending(Tensor, [*NUMPY_DTYPES], _pages, private.lazy_clone)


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
    address = tensor.data_ptr()
    _pages[address] = weakref.ref(pages, partial(_pages.pop, address))
    return tensor


def as_array(tensor: Tensor) -> NDArray[Any]:
    """The same memory. If `allocate` made it, the array keeps it even if the tensor moves out."""
    if tensor.requires_grad:
        tensor = tensor.detach()
    is_bfloat16 = tensor.dtype == torch.bfloat16
    array = (tensor.view(torch.int16) if is_bfloat16 else tensor).numpy()
    if pages := _pages.get(tensor.untyped_storage().data_ptr()):
        vars(array.base)["ringsum_pages"] = pages()
    return array.view(BFLOAT16) if is_bfloat16 else array


def lend(gradient: Tensor) -> NDArray[Any]:
    """A tensor's values, which the ring may read whatever the script does to the tensor."""
    if (raw := LENDING.bytes(gradient)) is not None:
        return raw.view(NUMPY_DTYPES[gradient.dtype])
    return as_array(gradient.detach().clone(memory_format=torch.contiguous_format))


def as_resizable_array(tensor: Tensor) -> NDArray[Any]:
    """As `as_array`. After that one a tensor can never be resized, as a quantizer's are."""
    array = np.from_dlpack(tensor)
    return array if array.flags.writeable else as_array(tensor)  # Old NumPy.
