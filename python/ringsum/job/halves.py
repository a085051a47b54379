"""With `two_rounds=True`, a step's early micro-batches are summed while the rest are computed.

The ring has each parameter twice. Its usual tensor takes the early half. The other has a bit fewer,
so that the last backward pass can hide it. Both are sums in one round with one commit, so each
worker may part each gradient anywhere. journal/two-parts-in-one-round.md has the measurements.
"""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor, nn

from ringsum.core.settings import resolve_width
from ringsum.core.widths import wider_tensors
from ringsum.torch import private
from ringsum.torch.autograd import GradientHooks
from ringsum.torch.exchange import LATE, LATE_MARK, Exchange
from ringsum.torch.sparse import tables_of

_FIRST_SHARE = 0.25
"""Of the model. Its early half fills the wire during a forward pass, so that the others can take
one more batch at their full width. It is the largest tensors, which mind noise least."""


class Halves:
    def __init__(self) -> None:
        self._twins: dict[Tensor, Tensor] = {}
        """For each parameter, one in the same memory, whose `.grad` holds the early half."""
        self._first: list[Tensor] = []
        self._due: dict[Tensor, Tensor] = {}
        """Those whose early half this round has yet to hand in."""
        self._exchange: Exchange | None = None
        """While a backward pass hands them in."""

    def __bool__(self) -> bool:
        return bool(self._twins)

    def make_twins(
        self, model: nn.Module, parameters: Mapping[str, nn.Parameter], settings: Mapping[str, Any]
    ) -> tuple[dict[str, nn.Parameter], dict[str, Any]]:
        """Returns the parameters and settings for the ring. What travels whole does so once."""
        tables = tables_of(model, {parameter: name for name, parameter in parameters.items()})
        job_bits, compression = resolve_width(settings)
        shapes = {name: tuple(parameter.shape) for name, parameter in parameters.items()}
        wider = wider_tensors(shapes, compression) if compression else {}
        given = {**wider, **(settings.get("tensor_bits") or {})}
        summed, twins, bits = {}, {}, dict(settings.get("tensor_bits") or {})
        for name, parameter in parameters.items():
            if parameter in tables or name in settings["exact"]:
                summed[name] = parameter
                continue
            summed[LATE + name] = parameter
            twins[name] = self._twins[parameter] = twin = nn.Parameter(parameter.detach())
            if (dtype := private.dtype_of_gradient(parameter)) != parameter.dtype:
                twin.grad_dtype = dtype
            width = given.get(name, job_bits)
            bits[LATE + name] = 32 if width == 32 else max(1, width - 1)
        room = _FIRST_SHARE * sum(parameter.numel() for parameter in self._twins)
        fitting = [parameter for parameter in self._twins if parameter.numel() <= room]
        for each in sorted(fitting, key=lambda each: -each.numel()):
            if (room := room - each.numel()) >= 0:
                self._first.append(each)
        self._hooks = GradientHooks(self._twins, self._on_gradient)
        return summed | twins, {**settings, "tensor_bits": bits}

    def begin(self, exchange: Exchange) -> None:
        """Between two passes. It hands in the first share."""
        self._due = dict(self._twins)
        if self._due:
            exchange.add_early([*map(self._set_aside, reversed(self._first))])

    @contextmanager
    def handing_in(self, exchange: Exchange) -> Iterator[None]:
        """Around a backward pass that is not the last. What is still due leaves as it comes."""
        if self._due:
            self._hooks.refresh()
            self._exchange = exchange
        try:
            yield
        finally:
            self._exchange = None
        self.hand_in_the_rest(exchange)

    def hand_in_the_rest(self, exchange: Exchange) -> None:
        if self._due:
            exchange.add_early([*map(self._set_aside, reversed([*self._due]))])

    @torch.compiler.disable
    def _on_gradient(self, parameter: Tensor) -> None:
        if self._exchange and parameter in self._due and self._hooks.is_final(parameter):
            self._exchange.add(twin := self._set_aside(parameter), twin.grad)

    def _set_aside(self, parameter: Tensor) -> Tensor:
        twin = self._due.pop(parameter)
        twin.grad, parameter.grad = parameter.grad, None
        return twin

    @torch.no_grad()
    def join(self, parameters: Iterable[Tensor], factor: float) -> None:
        """After the commit, when each `.grad` is its half's sum over one divisor.

        The `factor` mends that divisor, while the sum is still in the cache.
        """
        for parameter in parameters:
            early = self._twins[parameter].grad if parameter in self._twins else None
            if parameter.grad is None:
                parameter.grad = early
            elif early is not None:
                private.local(parameter.grad).add_(private.local(early))
            if parameter.grad is not None and factor != 1:
                private.local(parameter.grad).mul_(factor)
        self.clear()

    def clear(self) -> None:
        self._due = {}
        for parameter, twin in self._twins.items():
            twin.grad, twin.requires_grad = None, parameter.requires_grad


def as_one_round(owed: Mapping[str, Any]) -> dict[str, Any]:
    """An owed sum of a launch that had two halves, for one that has not."""
    late = {name[1:]: each for name, each in owed.items() if name.startswith(LATE_MARK)}
    return {k: v + late[k] if k in late else v for k, v in owed.items() if k[0] != LATE_MARK}
