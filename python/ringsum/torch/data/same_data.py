"""Checks that all workers have the same data, before a `Loader` gives each a part of it.

If the dataset or its `collate_fn` had picked a rank's part already, most samples would never count.
"""

import io
import pickle
import random
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any
from zlib import crc32

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import DataLoader

from ringsum.core.collectives import Collectives
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.tensor_bytes import bytes_of


def check_same_data(collectives: Collectives, loader: Any) -> None:
    """Every worker loads one batch of the same indices, with the same random numbers."""
    count = len(loader.dataset)
    indices = np.linspace(0, count - 1, min(count, loader.batch_size), dtype=int).tolist()
    one = DataLoader(
        loader.dataset,
        batch_sampler=[indices],
        collate_fn=loader.collate_fn,
        # A dataset may open files that a process must not hold when it forks its readers.
        num_workers=min(1, loader.num_workers),
        worker_init_fn=partial(_start_reader, loader.worker_init_fn),
        multiprocessing_context=loader.multiprocessing_context,
    )
    with fixed_random_numbers():
        (batch,) = one
    if len({*collectives.gather_objects(_checksum(batch), what="batches").values()}) > 1:
        raise Unsupported(
            "the workers' loaders give different batches for the same indices. If the dataset or "
            "its collate_fn picks this worker's part, give is_whole=False. If each worker has all "
            "the data, and only augments or names it in its own way, give is_whole=True"
        )


@contextmanager
def fixed_random_numbers() -> Iterator[None]:
    """The global generators are seeded for the block, and are then put back."""
    before = random.getstate(), np.random.get_state(), torch.get_rng_state()
    try:
        _seed()
        yield
    finally:
        random.setstate(before[0])
        np.random.set_state(before[1])
        torch.set_rng_state(before[2])


def _start_reader(scripts_own: Callable[[int], None] | None, reader: int) -> None:
    if scripts_own:
        scripts_own(reader)
    _seed()


def _seed() -> None:
    random.seed(0)
    np.random.seed(0)
    torch.default_generator.manual_seed(0)


def _checksum(value: Any) -> int:
    """Of its tensors, arrays, numbers and text. Of other objects, only tensors and arrays count."""
    if isinstance(value, torch.Tensor) and value.layout is torch.strided and not value.is_nested:
        value = bytes_of(value).cpu().numpy()
    if isinstance(value, np.ndarray | np.generic) and not value.dtype.hasobject:
        return crc32(value.tobytes())
    if isinstance(value, Mapping):
        return sum(map(_checksum, value.items()))
    if isinstance(value, list | tuple):
        value = str([*map(_checksum, value)])
    if isinstance(value, int | float | str | bytes):
        return crc32(repr(value).encode())
    return sum(map(_checksum, tensors_in(value)))


def tensors_in(batch: Any) -> list[Tensor]:
    """And its arrays of numbers, in any class, in the order in which `pickle` meets them."""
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
