"""Shows a script's hooks each pass's own gradient, and adds that to the earlier ones afterwards.

Under tensor parallelism a hook may sum `.grad` over the team in every pass, as Hugging Face's
`tp_plan` does for the norms of heads. It would sum the earlier micro-batches again.
"""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

import torch
from torch import Tensor


class OwnGradients:
    def __init__(self, parameters: Iterable[Tensor]) -> None:
        self._parameters = [*parameters]
        self._earlier: dict[Tensor, Tensor | None] = {}
        self._hooks = ExitStack()

    @contextmanager
    def in_pass(self) -> Iterator[None]:
        try:
            with self._hooks:
                yield
        finally:
            for parameter in [*self._earlier]:
                self._add_back(parameter)

    def after_forward(self) -> None:
        """That may have added the script's hooks, which must come before ours."""
        for each in (each for each in self._parameters if each.requires_grad):
            self._hooks.enter_context(each.register_hook(partial(self._set_aside, each)))
            self._hooks.enter_context(each.register_post_accumulate_grad_hook(self._add_back))

    @torch.compiler.disable
    def _set_aside(self, parameter: Tensor, _: Tensor) -> None:
        self._earlier[parameter], parameter.grad = parameter.grad, None

    @torch.compiler.disable
    def _add_back(self, parameter: Tensor) -> None:
        if (earlier := self._earlier.pop(parameter, None)) is not None:
            parameter.grad = earlier if parameter.grad is None else earlier.add_(parameter.grad)
