"""The one state of a job: what a joiner copies, a checkpoint holds, and workers compare."""

import json
import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ringsum import checkpoints
from ringsum.checkpoints.layout import DTYPES
from ringsum.core.buffers import Buffer
from ringsum.job.containers import Origins, tie_homes, ties_in
from ringsum.job.errors import JobError, blaming
from ringsum.job.late_buffers import LateBuffers
from ringsum.job.sharing import Sharing
from ringsum.torch.packing import Packer, Unpacking, dtype_name
from ringsum.torch.states import (
    ByValue,
    bare,
    former_types,
    in_order,
    is_container,
    load_into,
    rooms_of,
    state_of,
)
from ringsum.torch.tensor_bytes import buffer_of
from ringsum.torch.trees import Keys, dense_parts, path_of

SORTED_KEYS = "sorted-keys"
"""The name by which a launch accepts that 0.2.0 has lost the order of an object's keys."""
OWED, _ORIGINS, _TIES, _LATE = "(owed)", "(origins)", "(ties)", "(late buffers)"
_IS_ORDERED = "(is ordered)"
"""A checkpoint without it has the keys of each object's state sorted, as 0.2.0 saved them."""


class State:
    packer = Packer

    def __init__(self, objects: Mapping[str, Any]) -> None:
        """Each may be in its `InPlace` or `ByValue`. The job's own have names in brackets."""
        self._objects = objects
        scripts = {name: each for name, each in objects.items() if name[0] != "("}
        self._sharing = Sharing(scripts)
        self._containers = {name: bare(x) for name, x in scripts.items() if is_container(x)}
        self._origins = {
            name: Origins({} if isinstance(each, ByValue) else bare(each))
            for name, each in objects.items()
            if is_container(each)
        }
        self._late = {
            name: LateBuffers(bare(each))
            for name, each in scripts.items()
            if isinstance(bare(each), nn.Module)
        }
        self.accepts_sorted_keys = False
        self.loads = 0
        self._theirs: dict[str, dict[Keys, Keys]] = {}
        self._homes: dict[str, dict[Keys, Any]] = {}
        self._orders: dict[str, list[Any]] = {}
        """The job's order of keys, for each object that kept another in the last load, as one
        does that gives its attributes. All workers must save the same bytes."""
        self._incoming: Unpacking | None = None

    def tensors(self) -> tuple[bytes, Sequence[checkpoints.Tensor]]:
        self.check_sharing()
        codes, listed = {}, []
        for name, each in self._objects.items():
            order, is_made_anew = self._orders.get(name, ()), self._made_anew(name)
            codes[name], packer = encoded(name, each, self.packer, order, is_made_anew)
            is_moment = isinstance(bare(each), Optimizer) or name == OWED
            listed += [self.listed(path, packer, is_moment=is_moment) for path in packer.tensors]
        origins = {name: each.now() for name, each in self._origins.items()}
        codes |= {_ORIGINS: Packer().encode(origins), _IS_ORDERED: True}
        if ties := ties_in(self._containers):
            codes[_TIES] = Packer().encode(ties)
        if late := {name: names for name, each in self._late.items() if (names := each.names())}:
            codes[_LATE] = Packer().encode(late)
        return json.dumps(codes).encode(), listed

    def _made_anew(self, name: str) -> Callable[[Any], bool]:
        """Which of an object's tensors a load hands over, and neither fills nor lays out itself.

        The script's own load may lay them out anew, and the workers' headers must stay equal.
        """
        each = self._objects[name]
        if name in self._origins:
            return lambda part: not self._origins[name].has(part)
        optimizer = bare(each)
        if getattr(type(optimizer), "load_state_dict", None) is Optimizer.load_state_dict:
            laid_out = {
                id(moment)
                for parameter, moments in optimizer.state.items()
                if isinstance(parameter, Tensor)
                for _, moment in dense_parts(moments)
                if isinstance(moment, Tensor) and moment.stride() == parameter.stride()
            }
            return lambda part: id(part) not in laid_out and not isinstance(part, nn.Parameter)
        return lambda _: False

    def listed(self, path: str, packer: Packer, *, is_moment: bool) -> checkpoints.Tensor:
        is_exposed = isinstance(tensor := packer.tensors[path], nn.Parameter)
        form = dtype_name(tensor), tuple(tensor.shape), buffer_of(tensor)
        aliases = tuple(packer.aliases.get(path, ()))
        return checkpoints.Tensor(path, *form, is_exposed or is_moment, aliases, is_exposed)

    def cut(self, name: str, saved: Any) -> Any:
        """This process's part of an object's state that was saved whole."""
        return saved

    def check(self) -> None:
        """After the first step, when the optimizers have made their tensors."""
        self.tensors()

    def check_sharing(self) -> None:
        self._sharing.check()

    def rooms(self, header: bytes) -> dict[str, Any]:
        """The tensors of the script's that the state with this header may be written into."""
        self.check_sharing()
        theirs = Unpacking(json.dumps(json.loads(header)[_ORIGINS]).encode()).state()
        self._theirs = {
            k: v for k, v in theirs.items() if not isinstance(self._objects.get(k), ByValue)
        }
        self._homes = {k: each.homes(self._theirs.get(k, {})) for k, each in self._origins.items()}
        ours = {k: rooms_of(each) for k, each in self._objects.items() if k not in self._homes}
        return ours | {
            path_of((name, *at)): home
            for name, homes in self._homes.items()
            for at, home in homes.items()
            if isinstance(home, Tensor | np.ndarray)
        }

    @property
    def device(self) -> torch.device:
        device: torch.device = next(bare(self._objects["model"]).parameters()).device
        return device

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        self._incoming = Unpacking(header, self.rooms(header), self.device)
        return self._incoming.buffers

    def loaded(self) -> None:
        assert self._incoming
        incoming, self._incoming = self._incoming.state(), None
        self.loads += 1
        loads = {k: (each, incoming[k]) for k, each in self._objects.items() if k in incoming}
        former = former_types(loads.values())
        self._tie_homes(incoming)
        for name, (each, saved) in loads.items():
            with blaming(f"loading the job's {name} into this script's"):
                value = saved if _IS_ORDERED in incoming else self._unsorted(name, saved)
                keys = [*value] if type(value) is dict else []
                if name in self._late:
                    self._late[name].make_like(value, incoming.get(_LATE, {}).get(name, ()))
                load_into(each, value, self._homes.get(name), former)
                self._orders[name] = [] if _keys_of(each) in ([], keys) else keys
        for name, each in self._origins.items():
            if name in self._theirs:
                each.adopt(self._theirs[name])
        self._homes = {}
        self._sharing.note_load()

    def _tie_homes(self, incoming: Mapping[str, Any]) -> None:
        homes = {(name, *at): x for name, own in self._homes.items() for at, x in own.items()}
        homes |= {(name,): each for name, each in self._containers.items()}
        tie_homes(incoming.get(_TIES, []), incoming, homes)
        for (name, *at), home in homes.items():
            if at and name in self._homes:
                self._homes[name][tuple(at)] = home

    def _unsorted(self, name: str, saved: Any) -> Any:
        """A state that 0.2.0 has sorted, in the order that the object itself gives its keys."""
        each, keys = bare(self._objects[name]), _keys_of(self._objects[name])
        is_known = isinstance(each, Optimizer | LRScheduler) or is_container(each) or name[0] == "("
        is_lost = type(saved) is dict and len(saved) > 1 and bool(saved.keys() - {*keys})
        if is_lost and not (is_known or self.accepts_sorted_keys):
            raise JobError(
                f"the checkpoint is of ringsum 0.2.0, which sorted the keys of {name}, and {name} "
                "does not have them all before the load, so their order is lost. If it does not "
                f"depend on their order, launch once with RINGSUM_ACCEPT={SORTED_KEYS}. If it "
                "does, fill it before you make the Job"
            )
        return in_order(saved, keys)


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


def _keys_of(each: Any) -> list[Any]:
    """Those of an object's own `state_dict`, if that is a plain dict."""
    state = state_of(each) if hasattr(bare(each), "state_dict") else None
    return [*state] if type(state) is dict else []


def encoded(
    name: str,
    each: Any,
    kind: type[Packer] = Packer,
    order: Sequence[Any] = (),
    is_made_anew: Callable[[Any], bool] = lambda _: False,
) -> tuple[Any, Packer]:
    """One object's state. Other kinds may untie tensors as they load, so their ties are ignored."""
    keeps_ties = isinstance(bare(each), nn.Module | dict | list) or isinstance(each, ByValue)
    packer = kind(is_strict=True, keeps_ties=keeps_ties, is_made_anew=is_made_anew)
    with blaming(f"{name}.state_dict()"):
        code = packer.encode(in_order(state_of(each), order), name)
    for path, tensor in packer.tensors.items():
        if dtype_name(tensor) not in DTYPES:
            raise JobError(
                f"the state's {path} is {tensor.dtype}, which no checkpoint can hold. Keep its "
                "view(torch.uint8) in the state"
            )
    return code, packer
