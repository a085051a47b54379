"""The tensors in a batch, whatever classes it is made of."""

import io
import pickle
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from torch import Tensor

from ringsum.torch import private


def tensors_in(batch: Any) -> list[Tensor]:
    """And its arrays of numbers, in the order in which `pickle` meets them, as far as that gets."""
    finder = _Finder(io.BytesIO())
    finder.found = []
    with suppress(Exception):
        finder.dump(batch)
    return finder.found


class _Finder(pickle.Pickler):
    found: list[Tensor]

    def persistent_id(self, value: Any) -> int | None:
        if isinstance(value, np.ndarray) and value.dtype.kind in "biuf":
            value = torch.from_numpy(value.astype(np.float64))
        if not isinstance(value, Tensor):
            return None
        if private.is_plain(value) and not value.is_nested:
            self.found.append(value.detach())
        return len(self.found)
