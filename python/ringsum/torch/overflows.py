"""Refused steps, as a script meets them that is given an overflow and not an exception."""

import logging

from torch.amp.grad_scaler import GradScaler

from ringsum.errors import BadInput

logger = logging.getLogger("ringsum")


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
