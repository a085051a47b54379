"""Keeps what the shared buffers would be without a step's forward passes, which may not count.

A write is a pass's if it is made while the wrapper, the model or the buffer's own layer is called.
Any other is the script's, and that buffer then keeps all that it holds.
"""

from collections.abc import Mapping

import torch
from torch import Tensor, nn

from ringsum.torch import private
from ringsum.torch.packing import bytes_of
from ringsum.torch.weak import WeakHook


class _Hook(WeakHook):
    def __call__(self, *args: object) -> None:
        if not private.is_traced():
            with private.unobserved():
                super().__call__(args[0])


class Undo:
    """It has hooks only from a step's first batch to its end, and none in the wrapper's call."""

    def __init__(self, model: nn.Module, places: Mapping[str, tuple[nn.Module, str]]) -> None:
        self._model, self._places = model, places
        self._names: dict[nn.Module, list[str]] = {}
        for name, (layer, _) in places.items():
            self._names.setdefault(layer, []).append(name)
        self._names[model] = [*places]
        self._before: dict[str, Tensor] = {}
        """Each buffer's bytes, on its own device."""
        self._left: dict[str, Tensor] = {}
        """The same, as the last pass left them."""
        self._called: nn.Module | None = None
        """The outermost of those that are being called."""
        self._hooks, self._is_hooked = (_Hook(self._enter), _Hook(self._leave)), False

    def begin(self, buffers: Mapping[str, Tensor]) -> None:
        self._before = {name: bytes_of(buffer).clone() for name, buffer in buffers.items()}
        self._left, self._called = dict(self._before), None
        self.hook(is_on=True)

    def end(self, *, is_undone: bool = False) -> dict[str, Tensor]:
        """The bytes to put back."""
        if is_undone:
            self._enter(self._model)
        before = self._before
        self.begin({})
        return before if is_undone else {}

    def before_call(self) -> None:
        """Of the wrapper."""
        self.hook(is_on=False)
        self._hooks[0](self._model)

    def after_call(self) -> None:
        if self._called is not None:  # An interrupted layer may never have left.
            self._called = self._model
        self._hooks[1](self._model)
        self.hook(is_on=True)

    def _enter(self, layer: nn.Module) -> None:
        if self._called is None:
            for name, now in self._bytes(layer).items():
                # Decided on the device, which need not be waited for.
                is_written = (now != self._left[name]).any()
                self._before[name] = torch.where(is_written, now, self._before[name])
            self._called = layer

    def _leave(self, layer: nn.Module) -> None:
        if self._called is layer:
            self._left |= {name: now.clone() for name, now in self._bytes(layer).items()}
            self._called = None

    def _bytes(self, layer: nn.Module) -> dict[str, Tensor]:
        found = {}
        for name in self._names.get(layer, ()):
            before, now = self._before.get(name), getattr(*self._places[name], None)
            if before is not None and now is not None and now.nbytes == len(before):
                found[name] = bytes_of(now).to(before.device)
        return found

    def hook(self, *, is_on: bool) -> None:
        is_on &= bool(self._before)
        if is_on or self._is_hooked:
            self._is_hooked = True  # Until all are gone, should this be interrupted.
            for layer in self._names:
                private.set_call_hooks(layer, self._hooks if is_on else None)
            self._is_hooked = is_on
