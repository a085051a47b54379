"""Hears from autograd of each gradient, as soon as it is whole."""

from collections.abc import Callable, Iterable

from torch import Tensor
from torch.utils.hooks import RemovableHandle

from ringsum.torch import private


class GradientHooks:
    """Calls back with a parameter once its `.grad` has been accumulated."""

    def __init__(self, parameters: Iterable[Tensor], callback: Callable[[Tensor], None]) -> None:
        self._callback, self._frozen = callback, list(parameters)
        self._handles: dict[Tensor, RemovableHandle] = {}
        self.refresh()

    def refresh(self) -> None:
        """Hooks what has been unfrozen, and goes behind any hook that the script has added."""
        for parameter in self._frozen:
            if parameter.requires_grad:
                handle = parameter.register_post_accumulate_grad_hook(self._callback)
                self._handles[parameter] = handle
        self._frozen = [parameter for parameter in self._frozen if not parameter.requires_grad]
        private.run_last(self._handles, self._callback)

    def is_final(self, parameter: Tensor) -> bool:
        """In the callback: whether no hook of the script's has yet to see this gradient."""
        return private.is_last_hook(parameter, self._callback)

    def remove(self) -> None:
        while self._handles:
            self._handles.popitem()[1].remove()
