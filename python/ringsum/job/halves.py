"""With `two_rounds=True`, the first half of a step's micro-batches is summed during the second.

The ring has each parameter twice. Its usual tensor takes the early half. The other has a bit fewer,
so that the last backward pass can hide it. Both are sums in one round with one commit, so a worker
may part its batches anywhere. journal/two-parts-in-one-round.md has the measurements.
"""

from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor, nn

from ringsum.core.settings import resolve_width
from ringsum.torch import private
from ringsum.torch.exchange import LATE, LATE_MARK
from ringsum.torch.sparse import tables_of
from ringsum.torch.widths import widths_of


class Halves:
    def __init__(self) -> None:
        self._twins: dict[Tensor, Tensor] = {}
        """For each parameter, one in the same memory, whose `.grad` holds the early half."""

    def __bool__(self) -> bool:
        return bool(self._twins)

    def make_twins(
        self, model: nn.Module, parameters: Mapping[str, nn.Parameter], settings: Mapping[str, Any]
    ) -> tuple[dict[str, nn.Parameter], dict[str, Any]]:
        """Returns the parameters and settings for the ring. What travels whole does so once."""
        tables = tables_of(model, {parameter: name for name, parameter in parameters.items()})
        widths = widths_of(parameters, settings, resolve_width(settings)[0])
        summed, twins, bits = {}, {}, dict(settings.get("tensor_bits") or {})
        for name, parameter in parameters.items():
            if parameter in tables or name in settings["exact"]:
                summed[name] = parameter
                continue
            summed[LATE + name] = parameter
            twins[name] = self._twins[parameter] = twin = nn.Parameter(parameter.detach())
            if (dtype := private.dtype_of_gradient(parameter)) != parameter.dtype:
                twin.grad_dtype = dtype
            bits[LATE + name] = 32 if widths[parameter] == 32 else max(1, widths[parameter] - 1)
        return summed | twins, {**settings, "tensor_bits": bits}

    def set_aside(self) -> list[Tensor]:
        """Moves the gradients so far to the twins. Returns those as a backward pass would."""
        for parameter, twin in self._twins.items():
            twin.grad, parameter.grad = parameter.grad, None
        return [*reversed(self._twins.values())]

    @torch.no_grad()
    def join(self) -> None:
        """After the commit, when each `.grad` is its half's sum over one divisor."""
        for parameter, twin in self._twins.items():
            if parameter.grad is None:
                parameter.grad = twin.grad
            elif twin.grad is not None:
                private.local(parameter.grad).add_(private.local(twin.grad))
        self.clear()

    def clear(self) -> None:
        for parameter, twin in self._twins.items():
            twin.grad, twin.requires_grad = None, parameter.requires_grad


def as_one_round(owed: Mapping[str, Any]) -> dict[str, Any]:
    """An owed sum of a launch that had two halves, for one that has not."""
    late = {name[1:]: each for name, each in owed.items() if name.startswith(LATE_MARK)}
    return {k: v + late[k] if k in late else v for k, v in owed.items() if k[0] != LATE_MARK}
