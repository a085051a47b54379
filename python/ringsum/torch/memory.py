"""Host memory that PyTorch and the ring both use."""

import math
import mmap
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from ringsum.outputs import BFLOAT16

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
    return torch.frombuffer(pages, dtype=dtype).view(shape).detach()


def as_array(tensor: Tensor) -> NDArray[Any]:
    """The same memory."""
    if tensor.requires_grad:
        tensor = tensor.detach()
    if tensor.dtype == torch.bfloat16:
        return tensor.view(torch.int16).numpy().view(BFLOAT16)
    return tensor.numpy()
