"""One part of a checkpoint as a plain file, which needs no ringsum to be read."""

import json
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from ringsum.checkpoints.errors import Refused
from ringsum.checkpoints.folder import Folder
from ringsum.checkpoints.layout import DTYPES, Spec, safetensors_head
from ringsum.checkpoints.log import Checkpoint
from ringsum.core.buffers import read, write

_PLAIN_KINDS: dict[type, type] = {list: list, deque: list, tuple: tuple, frozenset: tuple, set: set}


class Part:
    """What a checkpoint holds at a path such as "model" or "ema/shadow". "" is all of it."""

    def __init__(self, folder: Folder, checkpoint: Checkpoint, path: str) -> None:
        self.step, self._path = checkpoint.step, path
        self._header, tensors = folder.tensors(checkpoint, path)
        self._specs = folder.open(checkpoint)[1].specs
        self.tensors = {n: t for t in tensors for n in (t.name, *t.aliases) if self._has(n)}
        self._is_a_jobs = self._header.startswith(b"{") and b'"(origins)"' in self._header
        codes = json.loads(self._header) if self._is_a_jobs else {}
        leaves = (leaf for name, code in codes.items() for leaf in _other_values(code, name))
        self.others = {self._key(name): value for name, value in leaves if self._has(name)}
        """The values that are no tensors."""
        if not self.tensors and not self.others:
            raise Refused(f"{checkpoint.name} has nothing named {path}; --part '' exports all")

    def write_safetensors(self, path: Path) -> None:
        """A tied tensor is written under each of its names. Other values are in the metadata."""
        named = {self._key(name): tensor for name, tensor in self.tensors.items()}
        names = sorted(named, key=lambda name: -DTYPES[named[name].dtype].size)
        specs = [Spec(name, named[name].dtype, named[name].shape) for name in names]
        metadata = {"format": "pt", "step": str(self.step)}
        metadata |= {"values": json.dumps(self.others)} if self.others else {}
        with path.open("wb") as file:
            file.write(safetensors_head(specs, metadata))
            for spec in specs:
                file.writelines(each.data for each in read(named[spec.name].buffer, 0, spec.nbytes))

    def write_state_dict(self, path: Path) -> None:
        """With `torch.save`."""
        import torch

        from ringsum.torch.packing import Unpacking

        if self._is_a_jobs:
            incoming = Unpacking(self._header)
            read_ones = {each.name: each.buffer for each in self.tensors.values()}
            for spec, room in zip(self._specs, incoming.buffers, strict=True):
                if spec.nbytes and spec.name in read_ones:
                    write(room, 0, np.asarray(read_ones[spec.name]))
            torch.save(_plain(_at(incoming.state(), self._path)), path)
        else:
            from safetensors.torch import load_file

            self.write_safetensors(flat := path.with_suffix(".flat"))
            torch.save(load_file(flat), path)

    def _has(self, name: str) -> bool:
        return not self._path or f"{name}/".startswith(f"{self._path}/")

    def _key(self, name: str) -> str:
        return str(_uncompiled(name.removeprefix(f"{self._path}/")))


def _other_values(code: Any, path: str) -> Iterator[tuple[str, Any]]:
    """In a header, as `Packer` has described them."""
    match code:
        case ["tensor" | "array" | "sparse" | "shard" | "tied", *_]:
            pass
        case ["dict" | "OrderedDict" | "Counter", pairs, *_]:
            for key, each in pairs:
                yield from _other_values(each, f"{path}/{key}")
        case ["scalar" | "bytes", *_, value]:
            yield path, value
        case [_, [*items], *_]:
            for at, each in enumerate(items):
                yield from _other_values(each, f"{path}/{at}")
        case _:
            yield path, code


def _at(state: Any, path: str) -> Any:
    if not path:
        return state
    pairs = {str(k): v for k, v in (state.items() if isinstance(state, dict) else enumerate(state))}
    for key, value in pairs.items():
        if f"{path}/".startswith(f"{key}/"):
            return _at(value, path[len(key) + 1 :])
    return {k.removeprefix(f"{path}/"): v for k, v in pairs.items() if k.startswith(f"{path}/")}


def _plain(value: Any) -> Any:
    """Without the types that `torch.load` refuses by default."""
    import torch

    from ringsum.torch.versions import versions_of, with_versions

    if isinstance(value, dict):
        plain = type(value)({_uncompiled(_plain(key)): _plain(each) for key, each in value.items()})
        return with_versions(plain, {_uncompiled(k): v for k, v in versions_of(value).items()})
    if kind := _PLAIN_KINDS.get(type(value)):
        return kind(map(_plain, value))
    if isinstance(value, np.ndarray):
        return torch.from_numpy(value)
    return value.item() if isinstance(value, np.generic) else value


def _uncompiled(key: Any) -> Any:
    return key.replace("_orig_mod.", "") if isinstance(key, str) else key
