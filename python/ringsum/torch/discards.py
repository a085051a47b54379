"""Keeps a gradient that the script has thrown away from coming back in a later step.

Compression puts a part of each step off. So a spike that the script skips would be applied all the
same, and so would what a GAN's generator leaves in the critic's `.grad`.
"""

import logging
import math
import weakref
from collections.abc import Iterable, Iterator, Mapping

import torch
from torch import Tensor
from torch.optim import Optimizer

from ringsum.core.ring import Ring
from ringsum.torch import private

logger = logging.getLogger("ringsum")

_RECENT_STEPS = 32


class Discards:
    def __init__(self) -> None:
        self._filled: list[Tensor] = []
        """The parameters that the last step gave a gradient, until the next pass has begun."""
        self._optimizers: weakref.WeakKeyDictionary[Optimizer, int] = weakref.WeakKeyDictionary()
        """The last step that each has applied."""
        self._step = -1
        self._is_unapplied = False
        """That step had some gradient other than zero, and no update has had any."""
        self._earlier = self._latest = -math.inf
        """The last two steps that were thrown away."""
        self._has_warned = False

    def note_step(self, number: int, gradients: Mapping[Tensor, Tensor]) -> None:
        self._step, self._filled = number, [*gradients]
        self._is_unapplied = _holds_any(gradients.values())

    @torch.compiler.disable
    def note_update(self, optimizer: Optimizer, *_: object) -> None:
        """Before and after it. A framework calls it even if a hook has cleared the gradients."""
        if any(p.grad is not None for p in _parameters(optimizer)):
            self._optimizers[optimizer] = self._step
        if self._is_unapplied and _holds_any(p.grad for p in _parameters(optimizer)):
            self._is_unapplied = False

    def note_gradient(self, leaf: Tensor, ring: Ring) -> None:
        """At a pass's first, any other `.grad` that is left is still the last step's."""
        filled, self._filled = self._filled, []
        called = self._optimizers.items() if filled else ()
        idle = [each for each, step in called if step != self._step or self._is_unapplied]
        if not idle:
            return
        applied = {p for each in self._optimizers if each not in idle for p in _parameters(each)}
        unapplied = {*filled} - applied - {leaf}
        parts = ([p for p in _parameters(each) if p in unapplied] for each in idle)
        if any(are_gone := [not _holds_any(p.grad for p in part) for part in parts if part]):
            self._earlier, self._latest = self._latest, self._step
            # A chunk's residual is dropped whole, so none of it may be wanted.
            if applied.isdisjoint(filled) and all(are_gone):
                ring._note_unwanted(self._step, self._step <= self._earlier + _RECENT_STEPS)

    def request_flush(self, ring: Ring) -> None:
        """While it keeps happening, nothing may be put off at all."""
        if ring.next_step > self._earlier + _RECENT_STEPS or min(ring.tensor_bits.values()) == 32:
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


def _parameters(optimizer: Optimizer) -> Iterator[Tensor]:
    return (parameter for group in optimizer.param_groups for parameter in group["params"])


def _holds_any(gradients: Iterable[Tensor | None]) -> bool:
    """The smallest come first, since one is usually enough."""
    present = sorted((private.local(x) for x in gradients if x is not None), key=Tensor.numel)
    return any(each.is_sparse or bool(each.any()) for each in present)
