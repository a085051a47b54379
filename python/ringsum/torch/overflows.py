"""Refused steps, as a script meets them that is given an overflow and not an exception."""

import logging
from collections.abc import Iterable

from torch import Tensor
from torch.amp.grad_scaler import GradScaler
from torch.utils.hooks import RemovableHandle

from ringsum.core.errors import BadInput

logger = logging.getLogger("ringsum")


class Bystanders:
    """Parameters that are given an infinite gradient only so that their optimizer skips a step.

    If optimizers take turns, the script may never clear those. So they last until the next pass.
    The one that did overflow keeps its own, as under DDP.
    """

    def __init__(self) -> None:
        self._hooks: dict[Tensor, RemovableHandle] = {}

    def watch(self, parameters: Iterable[Tensor]) -> None:
        self._hooks = {parameter: parameter.register_hook(self.clear) for parameter in parameters}

    def clear(self, *_: object) -> None:
        """Before autograd adds to any of them."""
        while self._hooks:
            parameter, hook = self._hooks.popitem()
            hook.remove()
            if parameter.grad is not None and not parameter.grad.to_dense().isfinite().all():
                parameter.grad = None


def note_overflow(name: str, refusal: BadInput, scaler: GradScaler | None) -> None:
    """Logs who caused it. If that worker is evicted for it, gives the scaler back what it cost.

    The scaler has backed off at each of those steps, and would take thousands to grow back.
    Meanwhile small float16 gradients would be flushed to zero.
    """
    is_routine = scaler is not None and refusal.repeats == 1
    # As text, since a handler that kept the exception would keep the whole trainer alive.
    logger.log(logging.INFO if is_routine else logging.WARNING, "%s: %s", name, str(refusal))
    if scaler is not None and refusal.repeats > 1:
        state = scaler.state_dict()
        state["scale"] /= state["backoff_factor"] ** refusal.repeats
        scaler.load_state_dict(state)
