"""Which parts of the state a script has had from its start, and a load must therefore fill."""

import weakref
from collections.abc import Mapping
from typing import Any, TypedDict

import numpy as np

from ringsum.torch import private
from ringsum.torch.states import form_of, mutable_parts, rooms_of, state_of
from ringsum.torch.trees import Keys, dense_parts, memory_of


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


class Whereabouts(TypedDict):
    """What one worker sees of its objects' tensors. Each key begins with an object's name."""

    homes: dict[Keys, Keys]
    """The first tensor into which each is to be loaded."""
    ties: dict[Keys, Keys]
    """Of the rest, those that an earlier key has too."""
    borrowed: list[Keys]
    """Homes that were let go, though their memory is another's and may be in use, as an array's."""


class FirstTensors:
    """The tensors that objects' `state_dict`s, and layers' extra states, had when the job began.

    A load fills each in place, since something else may hold it too, unless the script had set it
    aside and still held it: that is a constant. Other tensors are new, as from `torch.load`.

    Workers may see this differently, as when one's load has made clones. Each is right about a
    process that has the job's state, so any one's view serves a load.
    """

    def __init__(self, owners: Mapping[str, Any]) -> None:
        self._owners = owners
        self._own = {(name, key) for name, each in owners.items() for key in rooms_of(each) or ()}
        self._firsts = {memory_of(part): _First(at, part) for at, part in self.present().items()}

    def present(self) -> dict[Keys, Any]:
        states = {name: state_of(each) for name, each in self._owners.items()}
        found = (item for item in dense_parts(states) if item[0] not in self._own)
        return dict(sorted(found, key=lambda item: repr(item[0])))

    def whereabouts(self) -> Whereabouts:
        seen = Whereabouts(homes={}, ties={}, borrowed=[])
        present, earliest = self.present(), dict[object, Keys]()
        kept = self._kept(present)
        gone = {each.at: each for each in self._firsts.values() if each.storage() is None}
        unused = gone.keys() - kept.values()
        for at, part in present.items():
            if at in kept:
                seen["homes"][at] = kept[at]
            elif (earlier := earliest.setdefault(memory_of(part), at)) != at:
                seen["ties"][at] = earlier
            elif at in unused:
                seen["homes"][at] = at
                seen["borrowed"] += [at] * gone[at].is_borrowed
        return seen

    def homes(self, seen: Whereabouts) -> dict[Keys, Any]:
        """Before a load. A borrowed tensor gets memory of its own, which an array cannot."""
        present = self.present()
        held = ((memory, each.at, each.part()) for memory, each in self._firsts.items())
        parts = {at: x for memory, at, x in held if x is not None and memory_of(x) == memory}
        parts |= {first: present[at] for at, first in self._kept(present).items()}
        for at in parts.keys() & seen["borrowed"]:
            if isinstance(parts[at], np.ndarray):
                del parts[at]
            else:
                parts[at].data = parts[at].detach().clone()
        homes = {at: parts[first] for at, first in seen["homes"].items() if first in parts}
        # Of two views of one memory, such as a parameter and its `data`, each key keeps its own.
        both = homes.keys() & present.keys()
        return homes | {k: present[k] for k in both if memory_of(present[k]) == memory_of(homes[k])}

    def _kept(self, present: Mapping[Keys, Any]) -> dict[Keys, Keys]:
        """Under its own key the address is enough, since `torch.from_numpy` makes a new storage."""
        found = ((at, part, self._firsts.get(memory_of(part))) for at, part in present.items())
        return {
            at: first.at
            for at, part, first in found
            if first and (first.at == at or first.storage() is _storage(part))
        }


class _First:
    """It is held weakly, or an average that is replaced in each step would be held twice."""

    def __init__(self, at: Keys, part: Any) -> None:
        storage = _storage(part)
        self.at, self.part, self.storage = at, weakref.ref(part), weakref.ref(storage)
        is_own = storage.flags.owndata if isinstance(storage, np.ndarray) else storage.resizable()
        self.is_borrowed = not is_own


def _storage(part: Any) -> Any:
    """What lives for as long as the memory of a tensor or an array."""
    while isinstance(part, np.ndarray) and hasattr(part.base, "dtype"):
        part = part.base
    return part if isinstance(part, np.ndarray) else private.local(part).untyped_storage()
