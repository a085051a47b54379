"""Keeps what `.grad` carries over from earlier steps, if a script accumulates without `no_sync()`.

A step's average includes it, unless nobody had a gradient for that step. By then this worker's own
passes have been added to it in place, so it is copied before the first of them.
"""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor

from ringsum.torch import private
from ringsum.torch.progress import Progress, has_gradient


class Carrying:
    def __init__(self, summed: Sequence[Tensor], progress: Progress) -> None:
        self._summed, self._progress = summed, progress
        self._hooks: dict[Tensor, Any] = {}

    def watch(self) -> None:
        """Only a script that has left a step unapplied gets hooks. It may yet clear `.grad`."""
        if self._progress.has_gradients and all(map(private.is_plain, self._summed)):
            for parameter in self._summed:
                if parameter.requires_grad and parameter not in self._hooks:
                    self._hooks[parameter] = parameter.register_hook(self.keep)

    @torch.compiler.disable
    def keep(self, _: Tensor | None = None) -> None:
        """Before anything of this step is added to `.grad`."""
        if self._hooks and self._progress.carried is None and self._progress.has_gradients:
            self._progress.carried = {
                at: p.grad.detach().to("cpu", copy=True)
                for at, p in enumerate(self._summed)
                if p.grad is not None and has_gradient(p)
            }

    def gradients(self) -> dict[Tensor, Tensor]:
        kept = ((self._summed[at], each) for at, each in (self._progress.carried or {}).items())
        return {parameter: each.to(parameter.device, copy=True) for parameter, each in kept}

    def remove(self) -> None:
        while self._hooks:
            self._hooks.popitem()[1].remove()
