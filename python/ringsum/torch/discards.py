"""Keeps a step that no optimizer has applied from coming back in later ones.

Compression puts a part of each step off. So a spike that the script skips would be applied all the
same, and so would what a GAN's generator leaves in the critic's `.grad`.
"""

import logging
import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import count

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from ringsum.core.ring import Ring
from ringsum.core.step import Step
from ringsum.torch.optimizers import has_gradient, holds_any, parameters_of
from ringsum.torch.weak import WeakHook

logger = logging.getLogger("ringsum")

_RECENT_STEPS = 32
_events = count(1)
"""Numbers the sums and the updates of all this process's models."""


class Discards:
    """An optimizer has thrown a step away if its gradients are cleared before it has used them."""

    def __init__(self, ring: Ring, names: Mapping[Tensor, str]) -> None:
        """`names` are those that the parameters have in the ring."""
        self.optimizers: list[Optimizer] = []
        self._ring, bits = ring, ring.tensor_bits
        self._compressed = {p: name for p, name in names.items() if bits[name] < 32}
        self._hooks: list[RemovableHandle] = []
        self._step: Step | None = None
        self._filled: list[Tensor] = []
        """The parameters that it gave a gradient, until the next backward pass."""
        self._carried: set[Tensor] = set()
        """Those of them that this pass adds to, since no optimizer has applied them yet."""
        self._called: set[Optimizer] = set()
        self._applied: set[Optimizer] = set()
        self._has_trained = False
        """Some optimizer has applied a step. A script may also use `.grad` by hand, unseen."""
        self._earlier = self._latest = -math.inf
        """The last two steps that were thrown away."""
        self._resumes_plain = self._has_warned = False
        self.last_sum = self.last_update = 0

    def watch(self, optimizer: Optimizer) -> None:
        """Also after its update, since its closure may have made the step."""
        self.optimizers.append(optimizer)
        self._hooks.append(optimizer.register_step_pre_hook(WeakHook(self._note_update)))
        self._hooks.append(optimizer.register_step_post_hook(WeakHook(self._note_update)))
        if len(trained := [p for p in parameters_of(optimizer) if p.requires_grad]) == 1:
            self._hooks.append(trained[0].register_hook(WeakHook(self._before_only_gradient)))

    def remove(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()

    def note_step(self, step: Step | None, averages: dict[Tensor, Tensor]) -> None:
        """A step that was refused is None. It takes with it what `.grad` had carried."""
        if step is None:
            self._write_off(self._carried)
        self._step, self._filled, self._called, self._applied = step, [*averages], set(), set()
        self._carried, self.last_sum = set(), next(_events)
        if self._compressed and not holds_any(averages.values()):
            self._filled = []

    def note_applied(self, parameters: set[Tensor]) -> None:
        """By an optimizer that is not watched."""
        if not parameters.isdisjoint(self._filled):
            self._filled = [p for p in self._filled if p not in parameters]

    def is_update_due(self) -> bool:
        """Whether `.grad` holds a step that the weights do not have yet."""
        return not self._called and has_gradient(self._filled)

    @contextmanager
    def as_if_cleared(self) -> Iterator[None]:
        """For a checkpoint, since a resume will not find in `.grad` what no optimizer has used."""
        gradients = {p: p.grad for p in self._filled} if self.is_update_due() else {}
        try:
            for parameter in gradients:
                parameter.grad = None
            yield
        finally:
            for parameter, gradient in gradients.items():
                parameter.grad = gradient

    def discard(self) -> None:
        """Throws away the whole of the last step."""
        self._write_off({*self._filled, *self._carried})
        self._step, self._filled = None, []

    def begin_loop(self, *, is_resumed: bool) -> None:
        """Its first step must have nothing of a dry run."""
        if not (self._has_trained or has_gradient(self._filled)):
            self.discard()
        self._has_trained |= is_resumed

    @torch.compiler.disable
    def note_gradient(self, parameter: Tensor | None, held: Collection[Tensor] = ()) -> None:
        """At a backward pass's first, any other `.grad` that is left is still the last step's.

        Those of `held` were seen to be uncleared before this pass added to any.
        """
        if not self._filled:
            return
        self._has_trained, cleared, carried = self._unapplied(parameter, held)
        self._filled = []
        self._carried |= carried
        if cleared and self._step:
            self._earlier, self._latest = self._latest, self._step.number
            self._write_off(cleared)

    def pending(self) -> set[str]:
        """The tensors of the last step that the next pass will find thrown away."""
        return {self._compressed[p] for p in self._unapplied(None)[1]} if self._step else set()

    def recent(self) -> list[int]:
        """For a checkpoint: whether the next step is plain, and the last two discards' ages.

        It is empty unless they matter to what follows.
        """
        now, last_two = self._ring.next_step, (self._earlier, self._latest)
        if self._step and self.pending():
            last_two = self._latest, self._step.number
        ages = [int(min(now - each, _RECENT_STEPS + 1)) for each in last_two]
        is_plain = self._resumes_plain or self._ring.is_plain_step_next
        return [int(is_plain), *ages] if is_plain or ages[1] <= _RECENT_STEPS else []

    def resume(self, recent: Sequence[int]) -> None:
        if recent:
            self._resumes_plain = bool(recent[0])
            self._earlier, self._latest = (self._ring.next_step - age for age in recent[1:])

    def before_pass(self) -> None:
        """While it keeps happening, nothing may be put off at all."""
        ring = self._ring
        if self._resumes_plain:
            ring.make_next_step_plain()
        self._resumes_plain = False
        if ring.next_step > self._earlier + _RECENT_STEPS:
            return
        ring.request_plain_step()
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "%s: the script keeps clearing gradients that no optimizer has applied. Steps "
                "travel as float32 while it does, or those would leak into others. In a GAN, "
                "call zero_grad() straight after each step(), and freeze the critic for the "
                "generator's pass",
                ring.name,
            )

    def _unapplied(
        self, fresh: Tensor | None, held: Collection[Tensor] = ()
    ) -> tuple[bool, set[Tensor], set[Tensor]]:
        """Whether training has begun, and what no optimizer has applied: cleared, and still held.

        The `.grad` of `fresh` is already the next pass's.
        """
        # One that was called on zeros has had its part of the step, if another has had more.
        done = self._called if self._applied else self._applied
        idle = [each for each in self.optimizers if each not in done]
        has_trained = self._has_trained or any(each.state for each in idle)  # As from a checkpoint.
        cleared, carried = set[Tensor](), set[Tensor]()
        if idle and self._step and self._compressed and has_trained:
            unapplied = {*self._filled}.difference(parameters_of(*done))
            for optimizer in idle:
                part = unapplied.intersection(parameters_of(optimizer))
                others = part - {fresh}
                if others and part.isdisjoint(held) and not has_gradient(others):
                    cleared |= part & self._compressed.keys()
                else:
                    carried |= part
        return has_trained, cleared, carried

    def _write_off(self, parameters: set[Tensor]) -> None:
        """A step that travelled as float32 has left no residual."""
        names = sorted(self._compressed[p] for p in parameters & self._compressed.keys())
        if names and self._step and not self._step.flushed:
            self._ring.discard(self._ring.next_step - 1, names)

    def _before_only_gradient(self, _: Tensor) -> None:
        """An optimizer with one parameter has no other `.grad` to look at afterwards."""
        self.note_gradient(None)

    @torch.compiler.disable
    def _note_update(self, optimizer: Optimizer, *_: object) -> None:
        """An optimizer may be called on cleared gradients, or be told by a scaler to skip them."""
        if any(parameter.grad is not None for parameter in parameters_of(optimizer)):
            self._called.add(optimizer)
            self.last_update = next(_events)
        if optimizer in self._applied or not self._compressed:
            return
        if has_gradient(parameters_of(optimizer)) and not getattr(optimizer, "found_inf", False):
            self._applied.add(optimizer)
            self._has_trained = True
