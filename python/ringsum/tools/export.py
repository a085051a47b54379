"""One part of a checkpoint as a plain file, which needs no ringsum to be read."""

import json
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from functools import cache, partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from ringsum.checkpoints.errors import Refused
from ringsum.checkpoints.folder import Folder
from ringsum.checkpoints.layout import DTYPES, Spec, safetensors_head
from ringsum.checkpoints.log import Checkpoint
from ringsum.core.buffers import write

if TYPE_CHECKING:
    import torch

_PLAIN_KINDS: dict[type, type] = {list: list, deque: list, tuple: tuple, frozenset: tuple, set: set}


class Part:
    """What a checkpoint holds at a path such as "model" or "ema/module". "" is all of it."""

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
        firsts = {each.name: self._key(name) for name, each in reversed(self.tensors.items())}
        pairs = ((self._key(name), firsts[each.name]) for name, each in self.tensors.items())
        self.ties = {key: first for key, first in pairs if key != first}
        """The later names of each tied tensor, with its first."""
        if not self.tensors and not self.others:
            raise Refused(f"{checkpoint.name} has nothing named {path}; --part '' exports all")

    def write_safetensors(self, path: Path, dtype: str | None = None) -> None:
        """Other values are in the metadata, and so are the ties, as safetensors itself has them."""
        named = {self._key(n): t for n, t in self.tensors.items() if self._key(n) not in self.ties}
        kinds = {k: dtype if dtype and "float" in t.dtype else t.dtype for k, t in named.items()}
        if odd := [name for name, kind in kinds.items() if DTYPES[kind].is_raw]:
            raise Refused(f"{odd[0]} is {kinds[odd[0]]}, which safetensors lacks. Export to .pt")
        names = sorted(named, key=lambda name: -DTYPES[kinds[name]].size)
        specs = [Spec(name, kinds[name], named[name].shape) for name in names]
        metadata = self.ties | {"format": "pt", "step": str(self.step)}
        metadata |= {"values": json.dumps(self.others)} if self.others else {}
        with path.open("wb") as file:
            file.write(safetensors_head(specs, metadata))
            for spec in filter(lambda spec: spec.nbytes, specs):
                tensor = named[spec.name]
                values = np.asarray(tensor.buffer)
                if spec.dtype != tensor.dtype:
                    import torch

                    typed = torch.from_numpy(values).view(getattr(torch, tensor.dtype))
                    values = _cast(typed, spec.dtype).view(torch.uint8).numpy()
                file.write(values.data)

    def write_state_dict(self, path: Path, dtype: str | None = None) -> None:
        """With `torch.save`."""
        import torch

        from ringsum.torch.packing import Unpacking

        if self._is_a_jobs:
            incoming = Unpacking(self._header)
            read_ones = {each.name: each.buffer for each in self.tensors.values()}
            for spec, room in zip(self._specs, incoming.buffers, strict=True):
                if spec.nbytes and spec.name in read_ones:
                    write(room, 0, np.asarray(read_ones[spec.name]))
            cast = cache(partial(_cast, dtype=dtype))  # So that ties stay.
            torch.save(_plain(_at(incoming.state(), self._path), cast), path)
        else:
            from safetensors.torch import load_file

            self.write_safetensors(flat := path.with_suffix(".flat"), dtype)
            tensors = load_file(flat)
            torch.save(tensors | {key: tensors[first] for key, first in self.ties.items()}, path)

    def _has(self, name: str) -> bool:
        return not self._path or f"{name}/".startswith((f"{self._path}/", f"{self._path}."))

    def _key(self, name: str) -> str:
        return str(_uncompiled((self._path and name[len(self._path) + 1 :]) or name))


def _cast(tensor: "torch.Tensor", dtype: str | None) -> "torch.Tensor":
    import torch

    if not dtype or not tensor.is_floating_point():
        return tensor
    cast = tensor.to(getattr(torch, dtype))
    if (cast.isinf() & tensor.double().isfinite()).any():
        raise Refused(f"a value is too large for {dtype}. Export as bfloat16 or float32")
    return cast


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
    from ringsum.torch.packing import versions_of, with_versions

    if not path:
        return state
    pairs = {str(k): v for k, v in (state.items() if isinstance(state, dict) else enumerate(state))}
    for key, value in pairs.items():
        if f"{path}/".startswith(f"{key}/"):
            return _at(value, path[len(key) + 1 :])

    def under_path(named: Mapping[str, Any]) -> dict[str, Any]:
        starts = f"{path}/", f"{path}."
        return {k[len(path) + 1 :]: v for k, v in named.items() if k.startswith(starts)}

    return with_versions(under_path(pairs), under_path(versions_of(state)))


def _plain(value: Any, cast: Callable[[Any], Any]) -> Any:
    """Without the types that `torch.load` refuses by default."""
    import torch

    from ringsum.torch.packing import versions_of, with_versions

    if isinstance(value, dict):
        plain = type(value)(
            {_uncompiled(_plain(k, cast)): _plain(v, cast) for k, v in value.items()}
        )
        return with_versions(plain, {_uncompiled(k): v for k, v in versions_of(value).items()})
    if kind := _PLAIN_KINDS.get(type(value)):
        return kind(_plain(each, cast) for each in value)
    if isinstance(value, np.ndarray | torch.Tensor):
        return cast(torch.as_tensor(value))
    return value.item() if isinstance(value, np.generic) else value


def _uncompiled(key: Any) -> Any:
    return key.replace("_orig_mod.", "") if isinstance(key, str) else key
