"""Keeps a falling learning rate from climbing again in the steps that faults add to a run."""

import copy
from collections.abc import Mapping
from typing import Any

from ringsum.torch.replica import Replica


class RateHold:
    """A cosine that was made for `epochs * len(loader)` steps turns round after them.

    A scheduler does not say where it ends, so it is let take its step, and that is taken back.
    """

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._rate, self._is_falling = 0.0, False
        self._saved: list[tuple[Any, Any]] = []
        self._settings: list[dict[str, Any]] = []

    def note_step(self, planned: int | None) -> None:
        """Before the update. `planned` is given if the run has had all those steps."""
        rate = sum(self._rates())
        if planned is not None and self._is_falling and rate > self._rate:
            self._replica.progress.warn_once(
                f"faults have added steps to the {planned} of these epochs, and the learning rate "
                "is rising again. Have it follow loader.progress, or stop at its last value"
            )
        self._is_falling = rate < self._rate or (rate == self._rate and self._is_falling)
        self._rate, self._saved = rate, []
        if planned is not None and self._is_falling:
            schedulers = self._replica._schedulers
            ended = (
                each for each in schedulers if getattr(each, "last_epoch", planned) >= planned - 1
            )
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
