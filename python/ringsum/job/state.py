"""The one state of a job: what a joiner copies, a checkpoint holds, and workers compare."""

import json
import os
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum import checkpoints
from ringsum.core.buffers import Buffer
from ringsum.job.errors import JobError, blaming
from ringsum.job.origins import FirstTensors, Origins
from ringsum.job.ties import tie_again, ties_among
from ringsum.torch.packing import Packer, Unpacking, dtype_name
from ringsum.torch.states import former_types, in_order, load_into, rooms_of, state_of
from ringsum.torch.tensor_bytes import buffer_of
from ringsum.torch.trees import Keys, dense_parts

_ORIGINS = "(origins)"
_WHEREABOUTS = "(whereabouts)"
"""A checkpoint of 0.2.0 lacks it, and fills all of an object's tensors."""
_IS_ORDERED = "(is ordered)"
"""A checkpoint without it has the keys of each object's state sorted, as 0.2.0 saved them."""


class State:
    packer = Packer

    def __init__(self, objects: Mapping[str, Any]) -> None:
        self._objects = objects
        self._origins = {
            name: Origins(each)
            for name, each in objects.items()
            if isinstance(each, dict | list) and not hasattr(each, "state_dict")
        }
        owners = {
            name: each
            for name, each in objects.items()
            if hasattr(each, "state_dict") and not (isinstance(each, Optimizer) or name[0] == "(")
        }
        self._firsts = FirstTensors(owners)
        self._told: Any = None
        self._tensor_homes: dict[Keys, Any] = {}
        self._ties: dict[Keys, Keys] = {}
        self._shared: dict[Keys, Keys] = {}
        self.loads = 0
        self._theirs: dict[str, dict[Keys, Keys]] = {}
        self._homes: dict[str, dict[Keys, Any]] = {}
        self._orders: dict[str, list[Any]] = {}
        """The job's order of keys, for each object that kept another in the last load, as one
        does that gives its attributes. All workers must save the same bytes."""
        self._incoming: Unpacking | None = None

    @property
    def has_loose_tensors(self) -> bool:
        """Of objects that are neither modules nor optimizers. A save then needs `as_told`."""
        return bool(self._firsts.present())

    def whereabouts(self) -> Any:
        """As JSON."""
        return Packer().encode({**self._firsts.whereabouts(), "shared": ties_among(self._objects)})

    @contextmanager
    def as_told(self, whereabouts: Any) -> Iterator[None]:
        """All workers must save the same bytes, so they take one's `whereabouts`."""
        self._told = whereabouts
        try:
            yield
        finally:
            self._told = None

    def tensors(self) -> tuple[bytes, Sequence[checkpoints.Tensor]]:
        codes, listed = {}, []
        for name, each in self._objects.items():
            codes[name], packer = encoded(name, each, self.packer, self._orders.get(name, ()))
            is_moment = isinstance(each, Optimizer)
            listed += [self.listed(path, packer, is_moment=is_moment) for path in packer.tensors]
        origins = {name: each.now() for name, each in self._origins.items()}
        codes |= {_ORIGINS: Packer().encode(origins), _IS_ORDERED: True}
        codes[_WHEREABOUTS] = self._told or self.whereabouts()
        return json.dumps(codes).encode(), listed

    def listed(self, path: str, packer: Packer, *, is_moment: bool) -> checkpoints.Tensor:
        is_exposed = isinstance(tensor := packer.tensors[path], nn.Parameter)
        form = dtype_name(tensor), tuple(tensor.shape), buffer_of(tensor)
        aliases = tuple(packer.aliases.get(path, ()))
        return checkpoints.Tensor(path, *form, is_exposed or is_moment, aliases, is_exposed)

    def check(self) -> None:
        """After the first step, when the optimizers have made their tensors."""

    def rooms(self, header: bytes) -> dict[str, Any]:
        """The tensors of the script's that the state with this header may be written into."""
        codes = json.loads(header)
        self._theirs = _decoded(codes[_ORIGINS])
        self._homes = {k: each.homes(self._theirs.get(k, {})) for k, each in self._origins.items()}
        seen = _decoded(codes.get(_WHEREABOUTS) or self.whereabouts())
        self._tensor_homes, self._ties = self._firsts.homes(seen), seen["ties"]
        self._shared = seen.get("shared", {})
        homes = {(k, *at): home for k, each in self._homes.items() for at, home in each.items()}
        ours = {k: rooms_of(each) for k, each in self._objects.items() if k not in self._homes}
        return ours | {
            "/".join(map(str, at)): home
            for at, home in (homes | self._tensor_homes).items()
            if isinstance(home, Tensor | np.ndarray)
        }

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        device = next(self._objects["model"].parameters()).device
        self._incoming = Unpacking(header, self.rooms(header), device)
        return self._incoming.buffers

    def loaded(self) -> None:
        assert self._incoming
        incoming, self._incoming = self._incoming.state(), None
        self.loads += 1
        loads = {k: (each, incoming[k]) for k, each in self._objects.items() if k in incoming}
        former = former_types(loads.values())
        parts = dict(dense_parts(incoming)) | self._tensor_homes
        tied = {at: parts[earlier] for at, earlier in self._ties.items()}
        for at, home in (self._tensor_homes | tied).items():
            self._homes.setdefault(at[0], {})[at[1:]] = home
        for name, (each, saved) in loads.items():
            with blaming(f"loading the job's {name} into this script's"):
                value = saved if _IS_ORDERED in incoming else in_order(saved, _keys_of(each))
                keys = [*value] if type(value) is dict else []
                load_into(each, value, self._homes.get(name), former)
                self._orders[name] = [] if _keys_of(each) in ([], keys) else keys
        tie_again(self._objects, self._shared)
        for name, each in self._origins.items():
            if name in self._theirs:
                each.adopt(self._theirs[name])
        self._homes, self._tensor_homes = {}, {}


def load_checkpoint(
    folder: str | os.PathLike[str], which: int | str | None = None
) -> dict[str, Any]:
    """The states in a checkpoint, on the CPU: "model", "optimizer", and the names in `state=`.

    `which` is a step or a tag. By default it is the newest.
    """
    opened = checkpoints.Folder(folder)
    opened.load(opened.find(which), plain := _Plain({}))
    return {name: each for name, each in plain.states.items() if not name.startswith("(")}


class _Plain(State):
    """Takes a checkpoint's states as they are, with no objects to load them into."""

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        self._incoming = Unpacking(header)
        return self._incoming.buffers

    def loaded(self) -> None:
        assert self._incoming
        self.states: dict[str, Any] = self._incoming.state()


def check_declared(name: object, each: object) -> None:
    if not isinstance(name, str) or not name or "/" in name:
        raise JobError(f"the keys of state= must be names with no slash, and one is {name!r}")
    if isinstance(each, torch.amp.GradScaler):
        raise JobError(f"take {name!r} out of state=, and give Job loss_scale=65536 in its place")
    has_methods = hasattr(each, "state_dict") and hasattr(each, "load_state_dict")
    if not has_methods and not isinstance(each, dict | list | Tensor | np.ndarray):
        raise JobError(
            f"state[{name!r}] is a {type(each).__name__}, which cannot be loaded in place. Keep it "
            "in a dict, or give it state_dict() and load_state_dict()"
        )
    encoded(name, each)


def _decoded(code: Any) -> Any:
    return Unpacking(json.dumps(code).encode()).state()


def _keys_of(each: Any) -> list[Any]:
    """Those of an object's own `state_dict`, if that is a plain dict."""
    state = state_of(each) if hasattr(each, "state_dict") else None
    return [*state] if type(state) is dict else []


def encoded(
    name: str, each: Any, kind: type[Packer] = Packer, order: Sequence[Any] = ()
) -> tuple[Any, Packer]:
    """One object's state. Other kinds may untie tensors as they load, so their ties are ignored."""
    packer = kind(is_strict=True, keeps_ties=isinstance(each, nn.Module | dict | list))
    with blaming(f"{name}.state_dict()"):
        return packer.encode(in_order(state_of(each), order), name), packer
