"""Finds a second model that a restarted worker's set-up has filled with the job's weights of now.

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

_wrapped: "weakref.WeakValueDictionary[int, Tensor]" = weakref.WeakValueDictionary()
"""Any wrapper's parameters, which are the job's by right."""


class Copies:
    """Made before the worker joins."""

    def __init__(self, parameters: Mapping[str, nn.Parameter], updated: Iterable[Tensor]) -> None:
        # One that is not updated has the weights of the start. An optimizer may hold only copies.
        moving = set(updated)
        self._parameters = {name: p for name, p in parameters.items() if p in moving} or parameters
        self._own = {name: _sample(parameter) for name, parameter in parameters.items()}
        self._given: dict[torch.Size, list[tuple[str, Tensor]]] = {}
        _wrapped.update((id(parameter), parameter) for parameter in parameters.values())

    def note_start(self, joined_late: bool) -> None:
        for name, parameter in self._parameters.items() if joined_late else ():
            self._given.setdefault(parameter.shape, []).append((name, _sample(parameter)))

    def check(self, worker: str, tracked: Iterable[Any]) -> None:
        """Once the set-up is over. It takes a search of the process, which only a restart pays."""
        given, self._given = self._given, {}
        if not given:
            return
        kept = private.leaves([part.state_dict() for part in tracked])
        places = {_place(x) for x in (*kept, *_wrapped.values()) if isinstance(x, Tensor)}
        for other in gc.get_objects():
            # Unlike `isinstance`, this asks nothing of a proxy.
            if type(other) is not nn.Parameter or not private.is_plain(other):
                continue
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
                        "model after wrapping, and so has the weights of now where the others have "
                        "those of the start. Make the copy before wrapping, or give it to "
                        "model.track()"
                    )


def _place(tensor: Tensor) -> int:
    return int(private.local(tensor).data_ptr())


def _sample(weight: Tensor) -> Tensor:
    values: Tensor = private.local(weight).detach().reshape(-1)
    return values[:: 1 + len(values) // _VALUES_SAMPLED].to("cpu", copy=True)
