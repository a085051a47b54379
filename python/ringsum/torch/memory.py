"""Host memory that PyTorch and the ring both use."""

import math
import mmap
from collections.abc import Sequence
from contextlib import suppress
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringsum import _core
from ringsum.core.outputs import BFLOAT16
from ringsum.torch import private
from ringsum.torch.errors import Unsupported

NUMPY_DTYPES: dict[torch.dtype, np.dtype[Any]] = {
    torch.float32: np.dtype(np.float32),
    torch.float16: np.dtype(np.float16),
    torch.bfloat16: BFLOAT16,
}
_MOST_COPIED_BYTES = 1 << 12
"""To copy so many costs less than to guard them."""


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
    """The same memory. If `allocate` made it, the array keeps it even if the tensor moves out."""
    if tensor.requires_grad:
        tensor = tensor.detach()
    is_bfloat16 = tensor.dtype == torch.bfloat16
    array = (tensor.view(torch.int16) if is_bfloat16 else tensor).numpy()
    vars(array.base)["ringsum_pages"] = _pages.get(tensor.untyped_storage().data_ptr())
    return array.view(BFLOAT16) if is_bfloat16 else array


def lend(gradient: Tensor) -> NDArray[Any]:
    """A tensor's values in a flat array, which the ring may read while the script has the tensor.

    `share_memory()` and a queue's `put()` free a tensor's memory, whoever holds the tensor. So the
    array holds a copy-on-write clone, which costs nothing unless the script writes meanwhile.
    """
    gradient = gradient.contiguous()
    gradient = gradient.resolve_neg() if gradient.is_neg() else gradient
    address, size, dtype = gradient.data_ptr(), gradient.nbytes, NUMPY_DTYPES[gradient.dtype]
    if not gradient.is_cpu or (size and not address):
        raise Unsupported(f"a gradient is a {type(gradient).__name__} with no memory on the host")
    if size <= _MOST_COPIED_BYTES:
        return _core.bytes_at(address, size, gradient).view(dtype).copy()
    # Autograd has yet to write to the rest of a larger memory, and would copy all of it.
    is_whole = gradient.untyped_storage().nbytes() == size
    owner = (_pages.get(address) or private.co_owner(gradient)) if is_whole else None
    if owner is None:
        return as_array(gradient.detach().clone()).reshape(-1)
    return _core.bytes_at(address, size, (owner, gradient)).view(dtype)


def as_resizable_array(tensor: Tensor) -> NDArray[Any]:
    """As `as_array`. After that one a tensor can never be resized, as a quantizer's are."""
    array = np.from_dlpack(tensor)
    return array if array.flags.writeable else as_array(tensor)  # Old NumPy.


_pages: WeakValueDictionary[int, mmap.mmap] = WeakValueDictionary()
"""What `allocate` has made, by address."""
