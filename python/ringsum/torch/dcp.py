"""Reads ringsum's state from a folder that `torch.distributed.checkpoint` wrote.

`dcp.load` reads only the keys that a worker already has. After a change in the number of workers,
a worker needs those of others.
"""

import os
import warnings
from typing import Any

import torch
from torch.distributed.checkpoint.filesystem import FileSystemReader
from torch.distributed.checkpoint.metadata import TensorStorageMetadata
from torch.distributed.checkpoint.state_dict_loader import load

from ringsum.torch.checkpoint import Reader, State

_HEADER = ("step", "weights", "codec", "workers")


def read_state(folder: str | os.PathLike[str]) -> tuple[State, Reader]:
    metadata = FileSystemReader(folder).read_metadata()
    # Each key in the files stands for a path through the nested dicts that were saved.
    keys = {tuple(path): key for key, path in metadata.planner_data.items()}
    roots = [p[:-1] for p in keys if p[-1] == "codec" and (*p[:-1], "workers") in keys]
    if len(roots) != 1:
        raise FileNotFoundError(f"{folder} holds {len(roots)} of ringsum_state, and must hold one")
    (root,) = roots

    def read(parent: tuple[str, ...], names: list[str]) -> dict[str, Any]:
        wanted = {keys[(*root, *parent, name)]: name for name in names}
        values = {key: _empty(metadata.state_dict_metadata[key]) for key in wanted}
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "torch.distributed is")
            load(values, checkpoint_id=folder, no_dist=True)
        return {name: values[key] for key, name in wanted.items()}

    def residual(worker: str) -> dict[str, torch.Tensor] | None:
        names = [path[-1] for path in keys if path[:-1] == (*root, "residuals", worker)]
        if not names or read(("lost",), [worker])[worker]:
            return None
        return read(("residuals", worker), names)

    return read((), list(_HEADER)), residual


def _empty(entry: object) -> torch.Tensor | None:
    if not isinstance(entry, TensorStorageMetadata):
        return None
    return torch.empty(entry.size, dtype=entry.properties.dtype, device="cpu")
