"""Says when the codec spends more bytes to keep its accuracy."""

import logging
import math
from collections.abc import Mapping, Sequence

logger = logging.getLogger("ringsum")

_NAMED = 3
# Fewer of the model's values than this, as in a few biases, cost too little for a warning.
_COSTLY_SHARE = 0.05
# A tensor on the edge may widen and narrow by turns, which is said only this often.
_QUIET_STEPS = 1000


class WidthWatch:
    """Warns each time that the widened tensors' share of the compressed values has doubled."""

    def __init__(
        self, worker: str, shapes: Mapping[str, Sequence[int]], compressed_values: int
    ) -> None:
        self._worker = worker
        self._sizes = {name: math.prod(shape) for name, shape in shapes.items()}
        self._total = compressed_values
        self._said_share = 0.0
        self._last_wide: int | None = None

    def note(self, step: int, widened: Mapping[str, int]) -> None:
        if not widened:
            if self._last_wide == step - 1:
                logger.info(
                    "%s: from step %d, all tensors have their usual bits", self._worker, step
                )
            elif self._last_wide is not None and step > self._last_wide + _QUIET_STEPS:
                self._said_share, self._last_wide = 0.0, None
            return
        self._last_wide = step
        share = sum(self._sizes[name] for name in widened) / self._total
        if share < 2 * self._said_share and not self._said_share < _COSTLY_SHARE <= share:
            return
        self._said_share = share
        largest = sorted(widened, key=self._sizes.__getitem__, reverse=True)[:_NAMED]
        logger.log(
            logging.WARNING if share >= _COSTLY_SHARE else logging.INFO,
            "%s: from step %d, %d of the tensors, with %.3g%% of the values, travel at more bits, "
            "such as %s. Their steps differ much in size, or the workers' gradients cancel, so the "
            "usual bits would hurt training. They narrow again once that ends",
            *(self._worker, step, len(widened), 100 * share),
            ", ".join(f"{name} at {widened[name]}" for name in largest),
        )
