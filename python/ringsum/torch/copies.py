"""Finds a second model, or clones, that a restart's set-up filled with the job's weights of now.

The first workers gave theirs the weights of the start, so the two would give other gradients.
"""

import gc
import weakref
from collections.abc import Iterable, Mapping
from typing import Any

import torch
from torch import Tensor, nn

from ringsum.torch import private
from ringsum.torch.support import Unsupported

_VALUES_SAMPLED = 64

_Tensors = weakref.WeakValueDictionary[int, Tensor]

_wrapped: _Tensors = weakref.WeakValueDictionary()
"""Any wrapper's parameters, which are the job's by right."""


class Copies:
    """Made before the worker joins."""

    def __init__(self, parameters: Mapping[str, nn.Parameter], updated: Iterable[Tensor]) -> None:
        # One that is not updated has the weights of the start. An optimizer may hold only copies.
        moving = set(updated)
        self._parameters = {name: p for name, p in parameters.items() if p in moving} or parameters
        self._own = {name: _sample(parameter) for name, parameter in parameters.items()}
        self._given: dict[torch.Size, list[tuple[str, Tensor]]] = {}
        self._earlier: _Tensors = weakref.WeakValueDictionary()
        """Plain tensors that the script had when it wrapped the model."""
        self._made: _Tensors | None = None
        """Those that it made between that and its loop."""
        _wrapped.update((id(parameter), parameter) for parameter in parameters.values())

    def note_start(self, joined_late: bool) -> None:
        for name, parameter in self._parameters.items() if joined_late else ():
            self._given.setdefault(parameter.shape, []).append((name, _sample(parameter)))
        self._earlier.update(self._find(Tensor))

    def note_loop(self) -> None:
        """A clone that is made inside the loop is meant to have the weights of now."""
        if self._made is None:
            found = self._find(Tensor).items()
            self._made = weakref.WeakValueDictionary(
                # The memory that `torch.load` reads into cannot be resized.
                (key, each)
                for key, each in found
                if key not in self._earlier and each.untyped_storage().resizable()
            )

    def _find(self, kind: type) -> dict[int, Tensor]:
        """It takes a search of the process, which only a restart pays."""
        # Unlike `isinstance`, this asks nothing of a proxy.
        alike: list[Any] = [x for x in (gc.get_objects() if self._given else ()) if type(x) is kind]
        plain = (each for each in alike if private.is_plain(each) and each.is_floating_point())
        return {id(each): each for each in plain if each.shape in self._given}

    def check(self, worker: str, tracked: Iterable[Any], innocent: Iterable[Any]) -> None:
        """Once the set-up is over. A checkpoint or a master copy may be equal, and `innocent`."""
        if not self._given:
            return
        if self._made:
            gc.collect()
        others = [*self._find(nn.Parameter).values(), *(self._made or {}).values()]
        given, self._given = self._given, {}
        kept = [*private.leaves([part.state_dict() for part in tracked]), *innocent]
        held = (x for x in (*kept, *_wrapped.values()) if isinstance(x, Tensor))
        places = {_place(each) for each in held if each.layout == torch.strided}
        for other in others:
            if other.shape not in given or _place(other) in places:
                continue
            # FSDP keeps its unsharded parameters, and frees their memory.
            if not other.untyped_storage().nbytes():
                continue
            found = _sample(other)
            for name, now in given[other.shape]:
                is_own = torch.equal(found, self._own[name].to(found.dtype))
                if found.any() and not is_own and torch.equal(found, now.to(found.dtype)):
                    raise Unsupported(
                        f"{worker} cannot restart, since its set-up has copied {name} into another "
                        "model or tensor after wrapping, and so has the weights of now where the "
                        "others have those of the start. Make the copy before wrapping, or give it "
                        "to model.track()"
                    )


def _place(tensor: Tensor) -> int:
    return int(private.local(tensor).data_ptr())


def _sample(weight: Tensor) -> Tensor:
    values: Tensor = private.local(weight).detach().reshape(-1)
    return values[:: 1 + len(values) // _VALUES_SAMPLED].to("cpu", copy=True)
