"""Corrects a step of Trainer's whose members are not the workers whose tokens were counted."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from torch import Tensor, nn

from ringsum.core.step import Step
from ringsum.torch import private
from ringsum.torch.exchange import Exchange, Metadata, Outcome

_NAME = "(tokens)"
_ROUNDING = 1e-4
"""More than that of a sum in float32 over 1,000 workers, so a step with all of them is left."""


class CountingExchange(Exchange):
    """Each member tells the others its tokens, the share of the count that it stood for, and
    whether its loss may be anything but a sum over that count. The correction follows from the
    step's sums alone, so it is the same on a worker that replays."""

    smooths_labels = False
    """Trainer's own smoothing divides its second term by the count times the classes."""

    def __init__(
        self,
        module: nn.Module,
        parameters: Mapping[str, nn.Parameter],
        metadata_sizes: Mapping[str, int],
        *rest: Any,
    ) -> None:
        super().__init__(module, parameters, {**metadata_sizes, _NAME: 3}, *rest)
        self.note_count(0.0, 0.0, 0.0)

    def note_count(self, tokens: float, share: float, count: float) -> None:
        """Before a step's passes, whose losses are given `count`."""
        self._tokens, self._share, self._count = tokens, share, count
        self._divides: list[bool] = []
        self.correction = 1.0
        """By which the step's gradient was multiplied."""

    def note_loss(self, loss: Tensor) -> None:
        if self._tokens:
            divides = private.is_divided_by(loss, self._count, or_a_multiple=self.smooths_labels)
            self._divides.append(divides)

    def finish(self, metadata: Callable[[], Metadata] = dict) -> Outcome:
        is_in_doubt = bool(self._tokens) and not (self._divides and all(self._divides))
        own = np.array([self._tokens, self._share, is_in_doubt], np.float32)
        return super().finish(lambda: {**metadata(), _NAME: own})

    def averages(self, step: Step, loss_scale: float) -> dict[Tensor, Tensor]:
        tokens, shares, in_doubt = step.sums[_NAME].tolist()
        averages = super().averages(step, loss_scale)
        if tokens and not in_doubt and abs(shares / tokens - 1) > _ROUNDING:
            self.correction = shares / tokens
            for average in averages.values():
                average.mul_(self.correction)
        return averages
