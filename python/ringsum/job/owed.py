"""The owed sum in a job's checkpoint. See journal/the-owed-sum.md."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

OWED = "(owed)"


class Owed:
    """A part of the job's state that is empty but for the moment of a save or a load.

    The ring holds the sum, and gives it to a joiner itself.
    """

    def __init__(self) -> None:
        self._held: dict[str, Any] = {}

    @contextmanager
    def saving(self, ring_state: Mapping[str, Any]) -> Iterator[dict[str, Any]]:
        """Gives the rest of the ring's state, which is not exact without the sum."""
        rest = dict(ring_state)
        if "owed" in rest:
            self._held, rest["exact"] = {"owed": rest.pop("owed"), "exact": rest["exact"]}, False
        try:
            yield rest
        finally:
            self._held = {}

    def take_loaded(self) -> dict[str, Any]:
        """What makes that rest whole again."""
        loaded, self._held = self._held, {}
        return loaded

    def state_dict(self) -> dict[str, Any]:
        return self._held

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._held = state
