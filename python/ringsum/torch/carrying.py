"""Keeps what `.grad` carries over from earlier steps, if a script accumulates without `no_sync()`.

A step's average includes it, unless nobody had a gradient for that step. By then this worker's own
passes have been added to it in place, so it is copied before the first of them.
"""

from collections.abc import Iterable, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves

from ringsum.torch import private
from ringsum.torch.progress import Progress


class Carrying:
    def __init__(self, module: nn.Module, summed: Sequence[Tensor], progress: Progress) -> None:
        self._summed, self._progress = summed, progress
        self._sharded = private.sharded_modules(module)
        self._hooks: dict[Tensor | nn.Module, Any] = {}
        self._kept: object = ()
        self._unapplied: set[Tensor] = set()
        """Only their gradients are kept."""
        self.wholes: dict[Optimizer, Optimizer] = {}
        """By this process's part of each, since all of a replica's processes must keep the same."""
        self._is_added_to = False
        """Some pass has added to `.grad` since. One of `torch.autograd.grad` does not."""
        self._pass: int | None = None
        """The one in which `.grad` was last looked at."""

    @property
    def is_unsettled(self) -> bool:
        """No pass has added to what was kept, so the script may yet clear or change it."""
        return self._progress.carried is self._kept and not self._is_added_to

    def watch(self, *, is_last_chance: bool = False) -> None:
        """A script that left some optimizer out gets hooks. It may yet clear `.grad`.

        So does one that goes round the wrapper, since nothing else comes before its next pass.
        """
        self._progress.carries |= bool(self._progress.yet_to_update)
        if not (self._progress.carries or is_last_chance):
            return
        for layer in self._sharded:  # FSDP calls no hook of a shard's before it adds to it.
            if layer not in self._hooks:
                self._hooks[layer] = layer.register_forward_hook(self._watch_outputs)
        if all(map(private.is_plain, self._summed)):
            for parameter in self._summed:
                if parameter.requires_grad and parameter not in self._hooks:
                    self._hooks[parameter] = parameter.register_hook(self.keep)

    @torch.compiler.disable
    def keep(self, _: Tensor | None = None) -> None:
        """Before anything of this pass is added to `.grad`."""
        progress, last, self._pass = self._progress, self._pass, private.current_pass()
        if is_due := bool(self._hooks and progress.carried is None and progress.yet_to_update):
            self._unapplied = self._find_unapplied()
        is_again = progress.carried is self._kept and self._pass != last
        if is_due or (is_again and not self._is_added_to):
            self._is_added_to = False
            self._kept = progress.carried = {
                at: private.local(p.grad).detach().to("cpu", copy=True)
                for at, p in enumerate(self._summed)
                if p in self._unapplied and _holds_any(p)
            }
        elif is_again and (kept := progress.carried):
            # The script may have cleared it between two passes of this step.
            left = [at for at in kept if self._summed[at].grad is not None]
            is_zeroed = not any(_holds_any(self._summed[at]) for at in left)
            self._kept = progress.carried = {} if is_zeroed else {at: kept[at] for at in left}

    def note_gradient(self) -> None:
        if self._sharded and self.is_unsettled and self._pass is None:
            self._progress.carried = {}  # No hook saw this pass begin, so the copy may be stale.
        self._is_added_to = True

    def gradients(self) -> dict[Tensor, Tensor]:
        kept = ((self._summed[at], each) for at, each in (self._progress.carried or {}).items())
        return {parameter: _restored(parameter, each) for parameter, each in kept}

    def remove(self) -> None:
        while self._hooks:
            self._hooks.popitem()[1].remove()

    def _find_unapplied(self) -> set[Tensor]:
        def held_by(optimizers: Iterable[Optimizer]) -> set[Tensor]:
            groups = (group for x in optimizers for group in self.wholes.get(x, x).param_groups)
            return {parameter for group in groups for parameter in group["params"]}

        if self._progress.has_gradients:
            return {*self._summed}
        return held_by(self._progress.yet_to_update) - held_by(self._progress.have_updated)

    @torch.compiler.disable
    def _watch_outputs(self, _layer: nn.Module, _inputs: Any, outputs: Any) -> None:
        for output in tree_leaves(outputs):
            if isinstance(output, Tensor) and output.grad_fn is not None:
                output.register_hook(self.keep)


def _holds_any(parameter: Tensor) -> bool:
    """In this process's shard, which asks no other process."""
    gradient = private.local(parameter.grad)
    return gradient is not None and bool(gradient.to_dense().any())


def _restored(parameter: Tensor, kept: Tensor) -> Tensor:
    if private.local(parameter) is parameter:
        return kept.to(parameter.device, copy=True)
    private.local(gradient := torch.empty_like(parameter, dtype=kept.dtype)).copy_(kept)
    return gradient
