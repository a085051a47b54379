"""Follows a script's schedulers from one stage of training to the next."""

from collections.abc import Mapping, Sequence
from typing import Any

from torch.optim import Optimizer

from ringsum.torch import discovery, private

_Key = tuple[int, str]
"""An optimizer's number, and a kind of scheduler."""


class Stages:
    """A scheduler that is made after a backward pass begins a stage.

    An earlier one of another kind is *former*: the script may still step it, or a restarted one may
    never have made it. So it is copied to a worker that has it, and is not compared.
    """

    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        self._optimizers = [*optimizers]
        self._latest: dict[_Key, Any] = {}
        self._former: set[_Key] = set()
        self._seen: int | None = None
        """`discovery.last_made` at the last look, if there has been one."""

    @property
    def present(self) -> list[Any]:
        return [self._latest[key] for key in sorted(self._latest.keys() - self._former)]

    def search(self, has_trained: bool, is_restart: bool) -> None:
        self._seen = discovery.last_made
        found = discovery.find_schedulers(self._optimizers, takes_latest=has_trained or is_restart)
        self._take(found, has_trained)

    def follow(self, has_trained: bool) -> None:
        """It costs no search."""
        if self._seen not in (None, discovery.last_made):
            self._seen, known = discovery.last_made, [*self._latest.values()]
            self._take(discovery.find_later(self._optimizers, known), has_trained)

    def former(self) -> dict[_Key, Any]:
        """Their states, or None for those that this worker never had."""
        held = {key: self._latest.get(key) for key in sorted(self._former)}
        return {key: None if x is None else discovery.saved(x) for key, x in held.items()}

    def adopt(self, former: Mapping[_Key, Any]) -> None:
        """A restart has made no pass between its stages, so only the job can tell them apart."""
        self._former, self._seen = {*former}, self._seen or 0

    def load(self, former: Mapping[_Key, Any]) -> None:
        for key in self._latest.keys() & former.keys():
            if former[key] is not None:
                self._latest[key].load_state_dict(private.in_new_containers(former[key]))

    def _take(self, found: Sequence[Any], has_trained: bool) -> None:
        place = self._optimizers.index
        latest = {(place(discovery.optimizer_of(x)), type(x).__name__): x for x in found}
        new = {key for key, each in latest.items() if self._latest.get(key) is not each}
        stages = {at for at, _ in new if has_trained}
        self._former = {*self._former, *(key for key in latest if key[0] in stages)} - new
        self._latest = latest
