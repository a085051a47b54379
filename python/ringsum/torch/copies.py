"""Finds a second model, or clones, that a restart's set-up filled with the job's weights of now.

The first workers gave theirs the weights of the start, so the two would give other gradients.
"""

import gc
import weakref
from collections.abc import Iterable, Mapping
from contextlib import suppress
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
            # The memory that `torch.load` reads into cannot be resized.
            self._made = weakref.WeakValueDictionary(
                (key, each)
                for key, each in self._find(Tensor).items()
                if key not in self._earlier and each.untyped_storage().resizable()
            )

    def check(self, worker: str, tracked: Iterable[Any], innocent: Iterable[Any]) -> None:
        """Once the set-up is over. A checkpoint or a master copy may be equal, and `innocent`."""
        if not self._given:
            return
        if self._made:
            gc.collect()
        others = [*self._find(nn.Parameter).values(), *(self._made or {}).values()]
        kept = [*private.leaves([part.state_dict() for part in tracked]), *innocent]
        held = (each for each in kept if isinstance(each, Tensor) and each.layout == torch.strided)
        places = {*map(_place, held)}
        copied = [self._copied_into(each) for each in others if _place(each) not in places]
        self._given = {}
        if name := next(filter(None, copied), None):
            raise Unsupported(
                f"{worker} cannot restart, since its set-up has copied {name} into another model "
                "or tensor after wrapping, and so has the weights of now where the others have "
                "those of the start. Make the copy before wrapping, or give it to model.track()"
            )

    def _find(self, kind: type) -> dict[int, Tensor]:
        """The copies of that type. It takes a search of the process, which only a restart pays."""
        if not self._given:
            return {}
        # Unlike `isinstance`, this asks nothing of a proxy.
        alike: list[Any] = [each for each in gc.get_referrers(kind) if type(each) is kind]
        plain = (each for each in alike if _is_readable(each) and each.shape in self._given)
        ours = {*map(_place, _wrapped.values())}
        return {id(x): x for x in plain if _place(x) not in ours and self._copied_into(x)}

    def _copied_into(self, other: Tensor) -> str | None:
        """The name of the parameter whose values of now it has."""
        # FSDP keeps its unsharded parameters, and frees their memory.
        if not (other.is_floating_point() and other.untyped_storage().nbytes()):
            return None
        found = _sample(other)
        for name, now in self._given.get(other.shape, ()):
            is_own = torch.equal(found, self._own[name].to(found.dtype))
            if found.any() and not is_own and torch.equal(found, now.to(found.dtype)):
                return name
        return None


def _is_readable(tensor: Tensor) -> bool:
    """Not what `vmap` or autograd has left behind, which may have no shape or no memory."""
    with suppress(RuntimeError):
        return private.is_plain(tensor) and not tensor.is_nested and bool(tensor.data_ptr())
    return False


def _place(tensor: Tensor) -> int:
    return int(private.local(tensor).data_ptr())


def _sample(weight: Tensor) -> Tensor:
    values: Tensor = private.local(weight).detach().reshape(-1)
    return values[:: 1 + len(values) // _VALUES_SAMPLED].to("cpu", copy=True)
