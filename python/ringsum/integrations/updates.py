"""Stops an update by a gradient that was not summed, after which DDP trains on in silence."""

import weakref
from collections.abc import Callable, Iterable

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from ringsum.torch.errors import Unsupported
from ringsum.torch.optimizers import has_gradient, parameters_of


class Updates:
    def __init__(self) -> None:
        self._names: dict[Tensor, str] = {}
        self._hooks: list[RemovableHandle] = []
        self._summed: dict[Optimizer, set[Tensor]] = {}
        """Since that optimizer's last update."""
        self._applied: dict[int, tuple[Callable[[], Tensor | None], int]] = {}
        """By a parameter's id, its summed gradient and that tensor's version at its last update."""
        self.has_backward: Callable[[], bool] = lambda: True
        """Whether the framework makes backward passes at present."""

    def watch(self, model: nn.Module, optimizers: Iterable[Optimizer]) -> None:
        """The check follows an update, since Lightning makes the backward pass inside that."""
        self._names |= {each: name for name, each in model.named_parameters()}
        for optimizer in {*optimizers} - self._summed.keys():
            self._hooks.append(optimizer.register_step_post_hook(self._check))
            self._summed[optimizer] = set()

    def note_sum(self, parameters: frozenset[Tensor]) -> None:
        for summed in self._summed.values():
            summed |= parameters

    def remove(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()
        self._names, self._summed, self._applied = {}, {}, {}

    def _is_applied(self, parameter: Tensor, gradient: Tensor) -> bool:
        """A second update by one gradient is the same on all workers too."""
        last = self._applied.get(id(parameter))
        return last is not None and last[0]() is gradient and last[1] == gradient._version

    def _check(self, optimizer: Optimizer, *_: object) -> None:
        summed, self._summed[optimizer] = self._summed[optimizer], set()
        for each in parameters_of(optimizer):
            if (gradient := each.grad) is None:
                continue
            if each in summed or self._is_applied(each, gradient) or not self.has_backward():
                self._applied[id(each)] = weakref.ref(gradient), gradient._version
            elif has_gradient([each]):
                name = self._names.get(each, "a parameter outside the model")
                raise Unsupported(
                    f"DDP has not summed the gradient of {name}, so each worker would train its "
                    "own. Call each trained module through its DDP, with find_unused_parameters "
                    "if a pass leaves a part out. To freeze a part for a while, run it under "
                    "no_grad(), and leave its requires_grad on"
                )
