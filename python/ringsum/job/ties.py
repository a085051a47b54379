"""Keeps the tensors that a script's state shares with a module or an optimizer shared after a load.

`optimizer.load_state_dict(best)` makes such ties: from then on, each update also changes `best`.
"""

from collections.abc import Mapping
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum.torch.states import form_of, load_into, mutable_parts, rooms_of, state_of
from ringsum.torch.trees import Keys, dense_parts, memory_of, with_parts


def ties_among(objects: Mapping[str, Any]) -> dict[Keys, Keys]:
    """Each shared tensor's keys, and its owner's. Both begin with an object's name."""
    holders = {
        name: state_of(each)
        for name, each in objects.items()
        if not (isinstance(each, nn.Module | Optimizer | Tensor) or name[0] == "(")
    }
    held = {at: _identity(part) for at, part in dense_parts(holders)}
    owners = {_identity(part): at for at, part in _owned(objects).items()} if held else {}
    return {at: owners[held[at]] for at in sorted(held, key=repr) if held[at] in owners}


def tie_again(objects: Mapping[str, Any], ties: Mapping[Keys, Keys]) -> None:
    """After a load. An object whose ties have held is left alone."""
    owned = _owned(objects) if ties else {}
    for name in sorted(objects.keys() & {at[0] for at in ties}):
        state, parts = state_of(holder := objects[name]), {}
        for at, part in dense_parts(state):
            own: Any = owned.get(ties.get((name, *at), ()))
            if form_of(own) == form_of(part) and memory_of(own) != memory_of(part):
                parts[at] = own.detach() if isinstance(own, nn.Parameter) else own
        if parts:
            homes = {at: home for at, home in mutable_parts(holder) if at not in parts}
            load_into(holder, with_parts(state, parts), homes)


def _owned(objects: Mapping[str, Any]) -> dict[Keys, Any]:
    owners = {k: each for k, each in objects.items() if isinstance(each, nn.Module | Optimizer)}
    return dict(dense_parts({name: rooms_of(each) for name, each in owners.items()}))


def _identity(part: Any) -> tuple[Any, ...]:
    """A sharded tensor has its shard's memory."""
    return memory_of(part), form_of(part)
