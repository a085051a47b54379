"""What a script does with its model between steps: whether it saves it, and what it copies."""

import gc
import threading
import traceback
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from ringsum.torch import private
from ringsum.torch.weak import WeakHook

_BEFORE_PYTORCHS_OWN = -7919
"""A priority among `torch.save`'s taggers, of which no two may have the same."""
_MORE_THAN_A_LOG = 1 << 20
_watchers: list["weakref.ref[Uses]"] = []


class Uses:
    def __init__(self, is_in_a_save: Callable[[], bool]) -> None:
        self.has_read = False
        """The script has taken a watched layer's `state_dict()`, or pickled it. That may raise a
        doubt of its own files, and never shows that it wrote any."""
        self.has_pickled_weights = False
        """It has given a watched parameter to `torch.save`, or pickled one, outside a save."""
        self.has_pickled_since_read = False
        """Or any tensor, such as a copy of one on the host, after it `has_read`."""
        self._is_in_a_save = weakref.WeakMethod(is_in_a_save)
        self._layers: list[weakref.ref[nn.Module]] = []
        self._places: set[int] | None = None
        """Where the watched parameters lie in this step."""
        self._reader = 0, 0
        """The thread that `has_read`, and how many bytes it had written by then."""
        self.copies: weakref.WeakSet[nn.Module] = weakref.WeakSet()
        """The deep copies of watched layers."""
        self._hooks: list[RemovableHandle] = []
        _watchers[:] = [*(each for each in _watchers if each()), weakref.ref(self)]

    def watch(self, part: object) -> None:
        """Each of its layers, since a script may save only some."""
        for layer in part.modules() if isinstance(part, nn.Module) else ():
            if [*layer.parameters(recurse=False)]:
                self._hooks.append(layer.register_state_dict_pre_hook(_Hook(self, id(layer))))
                self._layers.append(weakref.ref(layer))

    def forget(self) -> None:
        """At each step."""
        self.has_read = self.has_pickled_weights = self.has_pickled_since_read = False
        self._places = None

    def note_read(self) -> None:
        self.has_read, thread = True, threading.get_native_id()
        self._reader = thread, _bytes_written_by(thread)

    def has_written_what_it_read(self) -> bool:
        """By `torch.save`, or by whatever writes enough for the weights at a byte each."""
        if self.has_pickled_since_read or not self.has_read:
            return self.has_pickled_since_read
        written = _bytes_written_by(self._reader[0]) - self._reader[1]
        return written > _MORE_THAN_A_LOG and written >= sum(map(Tensor.numel, self._weights()))

    def note_pickled(self, storage: Any) -> None:
        is_in_a_save, thread = self._is_in_a_save(), threading.get_native_id()
        if self.has_pickled_weights or not is_in_a_save or is_in_a_save() or is_our_read():
            return
        self.has_pickled_since_read |= self.has_read and thread == self._reader[0]
        with suppress(RuntimeError, ValueError):  # A lazy or a wrapped tensor has no memory.
            if self._places is None:
                self._places = {each.untyped_storage().data_ptr() for each in self._weights()} - {0}
            self.has_pickled_weights = storage.data_ptr() in self._places

    def has_copy_outside(self, parts: Iterable[Any]) -> bool:
        """Whether the script keeps a copy whose weights are in none of those parts' states."""
        if self.copies:
            gc.collect()
        kept = private.leaves([part.state_dict() for part in parts]) if self.copies else ()
        places = {each.data_ptr() for each in kept if isinstance(each, Tensor)}
        return any(places.isdisjoint(map(Tensor.data_ptr, c.parameters())) for c in self.copies)

    def remove(self) -> None:
        for hook in self._hooks:
            hook.remove()
        self._layers, self._places = [], None

    def _weights(self) -> list[Tensor]:
        layers = (each for layer in self._layers if (each := layer()) is not None)
        weights = (each for layer in layers for each in layer.parameters(False))
        return [private.local(each) for each in weights if not nn.parameter.is_lazy(each)]


def _bytes_written_by(thread: int) -> int:
    with suppress(OSError, IndexError), open(f"/proc/self/task/{thread}/io") as counts:
        return int(counts.read().split("wchar:")[1].split()[0])
    return 0


def _tag(storage: Any) -> None:
    """`torch.save` asks where each storage lies. With no answer from us, it asks the next."""
    for uses in filter(None, [each() for each in _watchers]):
        uses.note_pickled(storage)


torch.serialization.register_package(_BEFORE_PYTORCHS_OWN, _tag, lambda *_: None)


def is_our_read() -> bool:
    """For a fingerprint, or for a joiner's copy."""
    modules = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(None))
    return private.is_running() or "ringsum.torch.replica" in modules


class _Hook:
    def __init__(self, uses: Uses, layer_id: int) -> None:
        self._uses, self._layer_id = weakref.ref(uses), layer_id

    def __call__(self, *_: object) -> None:
        if (uses := self._uses()) and not (uses.has_read or is_our_read()):
            uses.note_read()

    def __reduce__(self) -> tuple[type, tuple[()]]:
        self()
        return WeakHook, ()

    def __deepcopy__(self, made: dict[int, Any]) -> WeakHook:
        if (uses := self._uses()) and self._layer_id in made:
            uses.copies.add(made[self._layer_id])
        return WeakHook()
