"""Which parts of a declared dict or list the script has had from its start. A load fills those.

Also which parts lie under several keys. A load keeps each of those as one object.
"""

from collections.abc import Mapping
from typing import Any

from ringsum.torch.states import form_of, mutable_parts
from ringsum.torch.trees import Keys


class Origins:
    """The lists, dicts and tensors that the script has declared within a dict or a list.

    A variable may name one, so a load must fill it. But one that a task has since replaced may be a
    constant, as in `{"stage": STAGES[0]}`, so a load must leave it alone. The state says which.
    """

    def __init__(self, declared: Any) -> None:
        self._declared = declared
        self._parts: dict[Keys, Any] = {}
        self._keys: dict[object, Keys] = {}
        self._know(dict(mutable_parts(declared)))

    def now(self) -> dict[Keys, Keys]:
        """Where each of them is, and where it was at first."""
        found = ((at, (id(part), form_of(part))) for at, part in mutable_parts(self._declared))
        return {at: self._keys[mark] for at, mark in found if mark in self._keys}

    def has(self, part: Any) -> bool:
        return (id(part), form_of(part)) in self._keys

    def homes(self, origins: Mapping[Keys, Keys]) -> dict[Keys, Any]:
        return {at: self._parts[first] for at, first in origins.items() if first in self._parts}

    def adopt(self, origins: Mapping[Keys, Keys]) -> None:
        """After a load. This script may have declared only a placeholder for a part, or none."""
        loaded = dict(mutable_parts(self._declared))
        self._know(self._parts | {first: loaded[at] for at, first in origins.items()})

    def _know(self, parts: Mapping[Keys, Any]) -> None:
        """An object under several keys keeps one, so that no load puts two parts into it."""
        self._keys = {(id(part), form_of(part)): keys for keys, part in parts.items()}
        self._parts = {keys: parts[keys] for keys in self._keys.values()}


def ties_in(states: Mapping[str, Any]) -> list[list[Keys]]:
    """All the keys of each list, dict, tensor or array that has more than one."""
    places: dict[int, list[Keys]] = {}
    for at, part in mutable_parts(dict(states)):
        places.setdefault(id(part), []).append(at)
    return [keys for keys in places.values() if len(keys) > 1]


def tie_homes(ties: list[list[Keys]], saved: Mapping[str, Any], homes: dict[Keys, Any]) -> None:
    """Gives all keys of a tie one home: a part of the script's if one fits, or else a saved one."""
    parts = dict(mutable_parts(dict(saved))) if ties else {}
    for keys in ties:
        first = parts[keys[0]]
        fitting = (homes[at] for at in keys if form_of(homes.get(at)) == form_of(first))
        homes.update(dict.fromkeys(keys, next(fitting, first)))
