"""A few bytes of some weights, by which to see whether a file of any plain format holds them."""

from collections.abc import Iterable

import torch
from torch import Tensor

from ringsum.torch import private

_TENSORS, _VALUES = 3, 16


def excerpts(parameters: Iterable[Tensor]) -> list[bytes]:
    """From the middle of this process's part of each of the largest that are trained."""
    trained = sorted((p for p in parameters if p.requires_grad), key=lambda p: -p.numel())
    return [_excerpt(private.local(each).detach()) for each in trained[:_TENSORS]]


def _excerpt(weight: Tensor) -> bytes:
    as_stored = weight.permute(weight.dim_order()).reshape(-1)
    values = as_stored[max(len(as_stored) - _VALUES, 0) // 2 :][:_VALUES]
    return bytes(values.cpu().contiguous().view(torch.uint8).tolist())
