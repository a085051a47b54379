"""Keeps a step that no optimizer has applied from coming back in later ones.

Compression puts a part of each step off. So a spike that the script skips would be applied all the
same, and so would what a GAN's generator leaves in the critic's `.grad`.
"""

import logging
import math
from collections.abc import Iterable

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from ringsum.core.ring import Ring
from ringsum.core.step import Step
from ringsum.torch import private
from ringsum.torch.optimizers import has_gradient, parameters_of
from ringsum.torch.weak import WeakHook

logger = logging.getLogger("ringsum")

_RECENT_STEPS = 32


class Discards:
    """An optimizer has thrown a step away if its gradients are cleared before it has used them."""

    def __init__(self, ring: Ring) -> None:
        self.optimizers: list[Optimizer] = []
        self._ring, self._is_compressed = ring, min(ring.tensor_bits.values()) < 32
        self._hooks: list[RemovableHandle] = []
        self._step: Step | None = None
        self._filled: list[Tensor] = []
        """The parameters that it gave a gradient, until the next backward pass."""
        self._called: set[Optimizer] = set()
        self._applied: set[Optimizer] = set()
        self._active: set[Optimizer] = set()
        """Those that have applied some step. Until then, backward passes may be dry runs."""
        self._earlier = self._latest = -math.inf
        """The last two steps that were thrown away."""
        self._has_warned = False

    def watch(self, optimizer: Optimizer) -> None:
        """Also after its update, since its closure may have made the step."""
        self.optimizers.append(optimizer)
        self._hooks.append(optimizer.register_step_pre_hook(WeakHook(self._note_update)))
        self._hooks.append(optimizer.register_step_post_hook(WeakHook(self._note_update)))

    def remove(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()

    def note_step(self, step: Step | None, averages: dict[Tensor, Tensor]) -> None:
        self._step, self._filled, self._called, self._applied = step, [*averages], set(), set()
        if self._is_compressed and not _holds_any(averages.values()):
            self._filled = []

    def is_update_due(self) -> bool:
        """Whether `.grad` holds a step that the weights do not have yet."""
        return bool(self.optimizers) and not self._called and has_gradient(self._filled)

    def discard(self) -> None:
        """Throws the whole of the last step away."""
        step, self._step, self._filled = self._step, None, []
        if step is not None:
            self._ring.discard(step)

    @torch.compiler.disable
    def note_gradient(self, parameter: Tensor) -> None:
        """At a backward pass's first, any other `.grad` that is left is still the last step's."""
        if not self._filled:
            return
        filled, self._filled = self._filled, []
        # One that was called on zeros has had its part of the step, if another has had more.
        done = self._called if self._applied else self._applied
        idle = self._active - done
        if not (idle and self._step and self._is_compressed):
            return
        applied = {*parameters_of(*done)}
        unapplied = {*filled} - applied - {parameter}
        parts = (unapplied.intersection(parameters_of(each)) for each in idle)
        if any(are_gone := [not has_gradient(part) for part in parts if part]):
            self._earlier, self._latest = self._latest, self._step.number
            # A chunk's residual is dropped whole, so none of it may be wanted.
            if applied.isdisjoint(filled) and all(are_gone):
                self.discard()

    def request_flush(self) -> None:
        """While it keeps happening, nothing may be put off at all."""
        ring = self._ring
        if ring.next_step > self._earlier + _RECENT_STEPS:
            return
        ring.request_flush(ring.next_step + 1)
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "%s: the script keeps clearing gradients that no optimizer has applied. Steps "
                "travel as float32 while it does, or those would leak into others. In a GAN, "
                "call zero_grad() straight after each step(), and freeze the critic for the "
                "generator's pass",
                ring.name,
            )

    @torch.compiler.disable
    def _note_update(self, optimizer: Optimizer, *_: object) -> None:
        """A framework calls the optimizer even if a hook has cleared its gradients."""
        if any(parameter.grad is not None for parameter in parameters_of(optimizer)):
            self._called.add(optimizer)
        is_in_doubt = self._is_compressed and optimizer not in self._applied
        if is_in_doubt and has_gradient(parameters_of(optimizer)):
            self._applied.add(optimizer)
            self._active.add(optimizer)


def _holds_any(gradients: Iterable[Tensor]) -> bool:
    shards = sorted(map(private.local, gradients), key=Tensor.numel)
    return any(each.is_sparse or bool(each.any()) for each in shards)
