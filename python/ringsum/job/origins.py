"""Which parts of the state a script has had from its start, and a load must therefore fill.

Every worker saves this with the state, so all must come to the same answer.
"""

import weakref
from collections.abc import Mapping
from typing import Any

import numpy as np
from torch import UntypedStorage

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


class FirstTensors:
    """As `Origins`, for the tensors in an object's `state_dict`, or in a layer's extra state.

    They are followed by their memory, since each `state_dict()` may give new views of it.
    """

    def __init__(self, owner: Any) -> None:
        self._owner, self._own = owner, {(key,) for key in rooms_of(owner) or ()}
        self._seen = self._present()
        """Held until the next look, so that no new tensor can have the address of one of them."""
        self._firsts = {
            memory_of(part): (weakref.ref(_storage(part)), at) for at, part in self._seen.items()
        }
        """A constant may come back. They are held weakly, since an object may replace them all."""
        self._lent = [*filter(_is_lent, self._seen.values())]
        self._origins = {at: self._firsts[memory_of(part)][1] for at, part in self._seen.items()}
        self._watched = [
            (at, self._firsts[memory_of(self._seen[at])][0]) for at in sorted(self._seen, key=repr)
        ]
        self.freed: list[Keys] = []
        """Those that the script has since let go everywhere. So they were no constants."""

    def newly_freed(self) -> int:
        """A bit for each. When memory is freed differs among workers, so a round must carry it."""
        known = {*self.freed}
        return sum(
            1 << bit
            for bit, (at, ref) in enumerate(self._watched)
            if ref() is None and at not in known
        )

    def count_left(self) -> int:
        """Those that have left the state, and are not known to be freed."""
        return len({at for _, at in self._firsts.values()} - {*self.now().values(), *self.freed})

    def note_freed(self, bits: int) -> None:
        new = [at for bit, (at, _) in enumerate(self._watched) if bits >> bit & 1]
        self.freed = [*dict.fromkeys(self.freed + new)]

    def now(self) -> dict[Keys, Keys]:
        before, self._seen = self._seen, self._followed()
        was = {at: memory_of(part) for at, part in before.items()}
        moved = {was[at]: first for at, first in self._origins.items() if at in was}

        def origin(at: Keys) -> Keys | None:
            if (memory := memory_of(self._seen[at])) == was.get(at):
                return self._origins.get(at)
            return moved.get(memory, self._first_key(self._seen[at]))

        found = ((at, origin(at)) for at in sorted(self._seen, key=repr))
        self._origins = {at: first for at, first in found if first is not None}
        return self._origins

    def homes(self, origins: Mapping[Keys, Keys]) -> dict[Keys, Any]:
        ours, present = self.now(), self._present() if self._firsts else {}
        firsts = {at: ours.get(at, self._first_key(part)) for at, part in present.items()}
        parts = {first: present[at] for at, first in firsts.items()}
        taken = {None, *origins.values()}
        unused = {at: present[at] for at in self.freed if firsts.get(at) not in taken}
        return unused | {
            at: present[at] if firsts.get(at) == first else parts[first]
            for at, first in origins.items()
            if first in parts
        }

    def adopt(self, origins: Mapping[Keys, Keys]) -> None:
        """Whichever tensors are under those keys now stand for the first ones."""
        self._origins = dict(origins)
        self._seen = self._followed()

    def _first_key(self, part: Any) -> Keys | None:
        storage, at = self._firsts.get(memory_of(part), (None, None))
        return at if storage and storage() is _storage(part) else None

    def _followed(self) -> dict[Keys, Any]:
        """Nothing once all are freed, since a `state_dict()` that makes copies may be slow."""
        return self._present() if self._origins or len(self.freed) < len(self._watched) else {}

    def _present(self) -> dict[Keys, Any]:
        return {at: part for at, part in dense_parts(state_of(self._owner)) if at not in self._own}


def _is_lent(part: Any) -> bool:
    """As by `torch.from_numpy`. Its memory outlives its storage, which we must therefore keep."""
    return isinstance(storage := _storage(part), UntypedStorage) and not storage.resizable()


def _storage(part: Any) -> object:
    """What lives for as long as the memory of a tensor or an array."""
    while isinstance(part, np.ndarray) and hasattr(part.base, "dtype"):
        part = part.base
    return part if isinstance(part, np.ndarray) else private.local(part).untyped_storage()
