"""Keeps a step's earlier passes from being summed again, where a script does without `no_sync()`.

`.grad` then holds their averages when the next pass adds to it. If all of it were sent, those would
be compressed and held back once more in every pass. So only what has been added since is sent.
"""

from collections.abc import Callable, Iterable, Mapping
from itertools import compress

import torch
from torch import Tensor
from torch.optim import Optimizer

from ringsum.core.collectives import Collectives
from ringsum.core.ring import Ring
from ringsum.torch import private
from ringsum.torch.errors import Unsupported
from ringsum.torch.optimizers import has_gradient, holds_any, parameters_of
from ringsum.torch.scaling import Scaling
from ringsum.torch.tensor_bytes import ordered_checksum
from ringsum.torch.weak import WeakHook

_SPANS_A_STEP = (
    "this optimizer's gradient adds up passes from before and after another optimizer's step. "
    "Under a GradScaler, an overflow in one of them would drop the earlier ones. Step both "
    "optimizers after the same pass, or clear this one's gradients before its own passes"
)


class Accumulation:
    """A step goes on until an optimizer applies its averages, or the script clears them."""

    def __init__(
        self, ring: Ring, names: Mapping[Tensor, str], scaling: Scaling | None = None
    ) -> None:
        """`names` are those that the parameters have in the ring."""
        self.is_continued = False
        """This pass adds to the averages of an earlier one."""
        self.earlier: dict[Tensor, Tensor] = {}
        """Copies of those that are compressed. They are added to the next averages."""
        self.in_any_shard: Callable[[list[bool]], list[bool]] = list
        """Says of each optimizer whether it has a gradient, given whether this process has."""
        self._compressed = {p for p, name in names.items() if ring.tensor_bits[name] < 32}
        self._optimizers: list[Optimizer] = []
        self._updated: set[Optimizer] = set()
        self._scaling = scaling
        self._spanning: set[Tensor] = set()
        """The parameters whose `.grad` has passes from before and after some optimizer's step."""
        self._blank: set[Tensor] = set()
        self._was_blank: set[Tensor] = set()
        """Those whose `.grad` no pass has reached, as of this pass and of the last. If the script
        keeps zeros there, their averages are only what earlier steps had held back."""
        self._filled: list[Tensor] = []
        """The parameters whose `.grad` may still hold an average."""
        self._is_untouched = True
        """No pass has added to them."""
        self._found: dict[Tensor, Tensor | None] = {}
        """By the last `look`, which may have been in `autograd.grad`, where nothing is added."""
        self._looked_in: int | None = None
        self._hooks = [each.register_hook(WeakHook(self.look)) for each in names]

    def watch(self, optimizer: Optimizer) -> None:
        self._optimizers.append(optimizer)
        self._hooks.append(optimizer.register_step_pre_hook(WeakHook(self._before_update)))
        self._hooks.append(optimizer.register_step_post_hook(WeakHook(self._after_update)))

    def remove(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()

    def note_step(self, filled: Iterable[Tensor]) -> None:
        """It leaves `earlier`, since after Ctrl-C the step may be delivered again."""
        self._filled, self._updated, self._found = [*filled], set(), {}
        self._is_untouched = True

    def note_applied(self, parameters: set[Tensor]) -> None:
        """By an optimizer that is not watched."""
        if not parameters.isdisjoint(self._filled):
            self._filled, self._found = [p for p in self._filled if p not in parameters], {}

    def look(self, *_: object) -> None:
        """In a backward pass, before autograd adds to any `.grad`."""
        if self._filled and self._looked_in != private.running_pass():
            self._found = {p: self._earlier(p) for p in self._still_filled()}
            self._looked_in = private.running_pass()

    def begin_pass(self) -> None:
        """Once it has added to some `.grad`."""
        self.earlier = {p: each for p, each in self._found.items() if each is not None}
        self._filled, self.is_continued = [*self._found], bool(self._found)
        self._is_untouched = False
        if len(self._optimizers) > 1 and self._has_scaler():
            self._was_blank, self._blank = self._blank, set()
            reached = self._found.keys() - self._was_blank
            self._spanning = reached if self._updated else self._spanning & reached

    def added(self, parameter: Tensor, gradient: Tensor | None) -> Tensor | None:
        """The part of a gradient that has not been summed yet."""
        if gradient is None or not self.earlier or parameter not in self.earlier:
            return gradient
        return gradient.detach() - self.earlier[parameter]

    def added_if_any(self, parameter: Tensor) -> Tensor | None:
        """For a parameter that this pass may not have used."""
        added = self.added(parameter, gradient := parameter.grad)
        may_span = gradient is not None and len(self._optimizers) > 1 and self._has_scaler()
        if may_span and (parameter in self._was_blank or not has_gradient([parameter])):
            self._blank.add(parameter)
        return added if added is None or added is gradient or holds_any([added]) else None

    def checksums(self) -> list[Tensor]:
        """Of `earlier`. Shards are left out, since HSDP would not average them either."""
        return [*map(ordered_checksum, filter(private.is_plain, self.earlier.values()))]

    def average_earlier(self, collectives: Collectives, weight: float) -> None:
        """For workers that have done unlike things to `.grad` between two passes."""
        share = weight / float(collectives.sum(weight))
        for each in filter(private.is_plain, self.earlier.values()):
            each.copy_(torch.from_numpy(collectives.sum((each.float() * share).cpu().numpy())))

    def add_earlier(self, averages: dict[Tensor, Tensor]) -> None:
        for parameter, each in self.earlier.items():
            is_used = parameter in averages
            averages[parameter] = averages[parameter].add_(each) if is_used else each.clone()

    def _has_scaler(self) -> bool:
        return self._scaling is not None and self._scaling.scaler is not None

    def _still_filled(self) -> list[Tensor]:
        """Where no optimizer is known, the script may apply them by hand."""
        filled = set(self._filled)
        idle = (each for each in self._optimizers if each not in self._updated)
        parts = [filled.intersection(parameters_of(each)) for each in idle]
        parts = parts if self._optimizers else [filled]
        kept = set[Tensor]().union(*compress(parts, self.in_any_shard([*map(has_gradient, parts)])))
        return [p for p in self._filled if p in kept and p.grad is not None]

    def _earlier(self, parameter: Tensor) -> Tensor | None:
        if self._is_untouched and parameter in self._compressed and parameter.grad is not None:
            return parameter.grad.detach().clone()
        return self.earlier.get(parameter)

    @torch.compiler.disable
    def _before_update(self, optimizer: Optimizer, *_: object) -> None:
        """It shows in the first turn that has no overflow."""
        if self._spanning and not self._spanning.isdisjoint(parameters_of(optimizer)):
            raise Unsupported(_SPANS_A_STEP)

    @torch.compiler.disable
    def _after_update(self, optimizer: Optimizer, *_: object) -> None:
        self._updated.add(optimizer)
        if len(self._updated) == len(self._optimizers):
            self._filled, self._found = [], {}
