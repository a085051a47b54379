"""Reads ringsum's state from a folder that `torch.distributed.checkpoint` wrote."""

import os
import warnings

from torch.distributed.checkpoint.filesystem import FileSystemReader
from torch.distributed.checkpoint.state_dict_loader import load

from ringsum.torch.checkpoint import State

_HEADER = ("step", "weights", "codec", "exact")


def read_state(folder: str | os.PathLike[str]) -> State:
    metadata = FileSystemReader(folder).read_metadata()
    # Each key in the files stands for a path through the nested dicts that were saved.
    keys = {tuple(path): key for key, path in metadata.planner_data.items()}
    roots = [p[:-1] for p in keys if p[-1] == "codec" and (*p[:-1], "exact") in keys]
    if len(roots) != 1:
        raise FileNotFoundError(f"{folder} holds {len(roots)} of ringsum_state, and must hold one")
    (root,) = roots
    values = {keys[(*root, name)]: None for name in _HEADER}
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is")
        load(values, checkpoint_id=folder, no_dist=True)
    return {name: values[keys[(*root, name)]] for name in _HEADER}
