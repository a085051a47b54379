"""A checkpoint is known by its tensors of one shape: a weight, and the optimizer's state for it."""

import zlib

import numpy as np
import torch

SHAPE = (6, 5)


def marks(value):
    """The checksums of all such tensors, however deep in dicts and lists."""
    if isinstance(value, dict):
        value = list(value.values())
    if isinstance(value, list | tuple):
        return [mark for part in value for mark in marks(part)]
    if isinstance(value, torch.Tensor) and value.shape == SHAPE:
        value = value.full_tensor() if hasattr(value, "full_tensor") else value
        value = value.detach().numpy()
    if isinstance(value, np.ndarray) and value.shape == SHAPE:
        return [zlib.crc32(value.tobytes())]
    return []
