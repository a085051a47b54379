"""Keeps a falling learning rate from climbing again in the steps that faults add to a run."""

import copy
import json
from collections.abc import Mapping
from typing import Any

from torch import Tensor
from torch.optim import lr_scheduler

from ringsum.torch.replica import Replica

_CYCLIC = lr_scheduler.CosineAnnealingWarmRestarts | lr_scheduler.CyclicLR


class RateHold:
    """A cosine that was made for `epochs * len(loader)` steps turns round after them.

    A scheduler does not say where it ends, so it is let take its step, and that is taken back.
    """

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._rate, self._is_falling = 0.0, False
        self._saved: list[tuple[Any, Any]] = []
        self._settings: list[dict[str, Any]] = []

    def note_step(self, planned: int | None, period: int | None) -> None:
        """Before the update. `planned` is given if the run has had all those steps.

        If the last epoch is unknown, they are those up to this one's end. A schedule may then end
        with any later epoch too, and `period` is the steps in each.
        """
        rate = sum(self._rates())
        if planned is not None and not period and self._is_falling and rate > self._rate:
            self._replica.progress.warn_once(
                f"faults have added steps to the {planned} of these epochs, and the learning rate "
                "is rising again. Have it follow loader.progress, or stop at its last value"
            )
        self._is_falling = rate < self._rate or (rate == self._rate and self._is_falling)
        self._rate, self._saved = rate, []
        if planned is not None and self._is_falling:
            ended = (x for x in self._replica._schedulers if _may_end(x, planned, period))
            self._saved = [(each, copy.deepcopy(each.state_dict())) for each in ended]
            groups = ({**group, "params": None} for group in self._groups())
            self._settings = copy.deepcopy([*groups])

    def hold(self) -> None:
        """At the top of a step that faults have added."""
        saved, self._saved = self._saved, []
        if saved and (sum(self._rates()) > self._rate or min(self._rates()) < 0):
            for scheduler, state in saved:
                scheduler.load_state_dict(state)
            for group, settings in zip(self._groups(), self._settings, strict=False):
                group.update(settings, params=group["params"])
            self._replica.progress.warn_once(
                "faults have added steps to those that the schedule was made for, so its last rate "
                "holds from here on"
            )

    def checkpoint(self) -> str:
        """A scheduler that is saved after its step is past its end, since `hold` comes later."""
        states = {id(each): _plain(state) for each, state in self._saved}
        saved = [states.get(id(each)) for each in self._replica._schedulers if states]
        settings = [_plain(group) for group in self._settings if saved]
        return json.dumps({**self.state_dict(), "saved": saved, "settings": settings})

    def resume(self, checkpoint: str) -> None:
        """Once the script has made its schedulers, and loaded them and its optimizers."""
        self.load_state_dict(state := json.loads(checkpoint))
        if saved := state["saved"]:
            self._replica._find_parts()
            pairs = zip(self._replica._schedulers, saved, strict=False)
            self._saved = [(each, _over(each.state_dict(), was)) for each, was in pairs if was]
            groups = zip(self._groups(), state["settings"], strict=False)
            self._settings = [_over(*each) for each in groups]

    def state_dict(self) -> dict[str, Any]:
        return {"rate": self._rate, "is_falling": self._is_falling}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._rate, self._is_falling, self._saved = state["rate"], state["is_falling"], []

    def _groups(self) -> list[dict[str, Any]]:
        return [group for each in self._replica.optimizers for group in each.param_groups]

    def _rates(self) -> list[float]:
        """Past its end, a polynomial's is complex."""
        rates = (group.get("lr") or 0 for group in self._groups())
        return [-1.0 if isinstance(rate, complex) else float(rate) for rate in rates]


def _may_end(scheduler: Any, planned: int, period: int | None) -> bool:
    if not period:
        return bool(getattr(scheduler, "last_epoch", planned) >= planned - 1)
    steps = getattr(scheduler, "last_epoch", -2)
    # Some have their last rate a step before their end.
    is_at_an_end = any(
        (steps + early - at) % period == 0 for early in (0, 1) for at in (0, planned)
    )
    return steps >= planned - 1 and is_at_an_end and not isinstance(scheduler, _CYCLIC)


def _plain(value: Any) -> Any:
    """As JSON can hold it, with None for whatever it cannot."""
    if isinstance(value, Mapping):
        return {key: _plain(each) for key, each in value.items() if isinstance(key, str)}
    if isinstance(value, list | tuple):
        return [*map(_plain, value)]
    if isinstance(value, Tensor) and not value.ndim:
        return value.item()
    return value if isinstance(value, int | float | str) else None


def _over(value: Any, plain: Any) -> Any:
    """`value`, with what `_plain` kept of an earlier one."""
    if type(value) is dict and isinstance(plain, dict):
        return {key: _over(each, plain.get(key)) for key, each in value.items()}
    if type(value) in (list, tuple) and isinstance(plain, list) and len(value) == len(plain):
        return type(value)(map(_over, value, plain))
    if isinstance(plain, int | float | str):
        return value.new_tensor(plain) if isinstance(value, Tensor) else plain
    return value
