"""Hears from autograd of each gradient, as soon as it is whole."""

from collections.abc import Callable, Iterable

from torch import Tensor
from torch.utils.hooks import RemovableHandle

from ringsum import _core
from ringsum.torch import private


class GradientHooks:
    """Calls back with a parameter once its `.grad` has been accumulated."""

    def __init__(self, parameters: Iterable[Tensor], callback: Callable[[Tensor], None]) -> None:
        self.hook = _core.Collector(callback, private.HOOKS_AFTER_ACCUMULATING)
        self._frozen = list(parameters)
        self._handles: dict[Tensor, RemovableHandle] = {}
        self.refresh()

    def refresh(self) -> None:
        """Hooks what has been unfrozen, and goes behind any hook that the script has added."""
        for parameter in self._frozen:
            if parameter.requires_grad:
                handle = parameter.register_post_accumulate_grad_hook(self.hook)
                self._handles[parameter] = handle
        self._frozen = [parameter for parameter in self._frozen if not parameter.requires_grad]
        private.run_last(self._handles, self.hook)

    def is_final(self, parameter: Tensor) -> bool:
        """In the callback: whether no hook of the script's has yet to see this gradient."""
        return private.is_last_hook(parameter, self.hook)

    def collect(self, bucket: _core.Bucket | None) -> None:
        """For the rest of its pass, gradients that no other hook awaits go there instead."""
        self.hook.bucket = bucket

    def remove(self) -> None:
        while self._handles:
            self._handles.popitem()[1].remove()


def ignoring(running: Callable[[], object]) -> _core.Bucket:
    """For a pass of which only the first gradient is of interest."""
    return _core.Bucket(running, None, None)
