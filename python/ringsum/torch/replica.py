"""All that must be the same on every worker: it starts as rank 0's, and steps compare it."""

from collections.abc import Sequence
from copy import copy
from typing import Any, Protocol

import numpy as np
import torch
from torch import nn
from torch.optim import Optimizer

from ringsum.core.buffers import Buffer
from ringsum.core.step import Array, Step
from ringsum.torch import fingerprint, private
from ringsum.torch.buffers import overwrite
from ringsum.torch.errors import Diverged, Unsupported
from ringsum.torch.optimizers import is_zero_redundancy
from ringsum.torch.packing import Unpacking, pack
from ringsum.torch.progress import forget_step
from ringsum.torch.states import (
    ByValue,
    InPlace,
    bare,
    form_of,
    former_types,
    load_strictly,
    own_tensors,
    rooms_of,
    state_of,
)
from ringsum.torch.trees import Keys, dense_parts

_PARTS = (
    "model.step",
    "the Loader's place or seed, or whether the last step was applied or left in .grad",
    "what earlier passes have left in .grad",
    "weights",
    "buffers that the script has set between two steps",
    "requires_grad, or parameter groups and their settings, such as the learning rate",
    "optimizer state",
    "schedulers",
    "GradScaler",
)
_EARLIER, _MOMENTS = 2, _PARTS.index("optimizer state")
_TRACKED_PARTS = fingerprint.PARTS - len(_PARTS)


class Stateful(Protocol):
    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> object: ...


Tracked = Stateful | dict[str, Any] | InPlace | ByValue


class Replica:
    """A `ringsum.SharedState`, whose buffers are the tensors of the model and its optimizers."""

    def __init__(
        self,
        module: nn.Module,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[Stateful],
        is_checked: bool,
        shares_buffers: bool,
    ) -> None:
        self.is_checked, self._shares_buffers = is_checked, shares_buffers
        self._module, self._optimizers, self._schedulers = module, optimizers, schedulers
        self._whole = [each for each in optimizers if not is_zero_redundancy(each)]
        self._split = [each for each in optimizers if is_zero_redundancy(each)]
        self._parts: list[Optimizer] = []
        self.has_shards = False
        """It is one process's. A fingerprint then begins with one of all but the shards."""
        self._tracked: list[Any] = []
        self._parameters = [*module.parameters()]
        self._weights = [p for p in self._parameters if p.requires_grad]
        self._frozen = [p for p in self._parameters if not p.requires_grad and private.is_plain(p)]
        self._incoming: Unpacking | None = None

    def track(self, part: Tracked) -> None:
        self._tracked.append(part)

    def add_optimizer(self, optimizer: Optimizer) -> None:
        """A ZeroRedundancyOptimizer's own part, where each worker has the same one."""
        self._parts.append(optimizer)

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        return pack(self.state())

    def prepare(self, header: bytes) -> Sequence[Buffer]:
        self._incoming = Unpacking(header, self.rooms(), self.device)
        return self._incoming.buffers

    def loaded(self) -> None:
        assert self._incoming is not None
        state, self._incoming = self._incoming.state(), None
        self.load(state)

    @property
    def device(self) -> torch.device:
        return self._weights[0].device

    def state(self) -> dict[str, Any]:
        """The module's comes first."""
        local = self._local_buffers()
        return {
            "module": {k: v for k, v in state_of(self._module).items() if k not in local},
            "unsaved": self._unsaved_buffers(),
            "optimizers": [*map(_without_step, self._whole)],
            "parts": [*map(_without_step, self._parts)],
            "settings": [[*map(_settings, each.param_groups)] for each in self._split],
            "also": [*map(state_of, self._tracked)],
        }

    def rooms(self) -> dict[str, Any]:
        """The tensors that another worker's `state` may be written into."""
        return {
            "module": rooms_of(self._module),
            "unsaved": self._unsaved_buffers(),
            "optimizers": [*map(rooms_of, self._whole)],
            "parts": [*map(rooms_of, self._parts)],
            "also": [*map(rooms_of, self._tracked)],
        }

    def load(self, state: dict[str, Any]) -> None:
        """Most of the tensors are the very ones that they are loaded into, and are not copied."""
        module = state["module"] | self._local_buffers()
        if unlike := sorted(module.keys() ^ self._module.state_dict().keys()):
            raise Unsupported(f"this worker's model and rank 0's do not both have {unlike[0]}")
        counts = [len(state[key]) for key in ("optimizers", "settings", "also")]
        if counts != [len(self._whole), len(self._split), len(self._tracked)]:
            raise Unsupported("this worker and rank 0 were given other optimizers or also=")
        also = map(_like, map(state_of, self._tracked), state["also"])
        values = module, *state["optimizers"], *state["parts"], *also
        objects = self._module, *self._whole, *self._parts, *self._tracked
        loads = [*zip(objects, values, strict=True)]
        former = former_types(loads)
        for each, value in loads:
            is_tracked = any(each is part for part in self._tracked)
            changing = _changing(each, value) if is_tracked else {}
            load_strictly(type(bare(each)).__name__, each, value, changing, former)
        for name, ours in self._unsaved_buffers().items():
            if form_of(theirs := state["unsaved"].get(name)) == form_of(ours):
                overwrite(ours, theirs)
        for optimizer, groups in zip(self._split, state["settings"], strict=True):
            for group, settings in zip(optimizer.param_groups, groups, strict=True):
                group.update(settings)

    def fingerprint(
        self,
        step: int,
        place: object,
        earlier: list[torch.Tensor],
        buffers: list[torch.Tensor],
        scaler: Stateful | None,
    ) -> Array:
        """The step, the `place` in the data and `earlier` are compared even if nothing else is."""
        parts = [None, place, earlier]  # Every part has the step.
        if self.is_checked:
            weights = fingerprint.some(self._weights, step)
            groups = [group for each in self._optimizers for group in each.param_groups]
            settings = ({**group, "params": len(group["params"])} for group in groups)
            tracked = (self._tracked[at::_TRACKED_PARTS] for at in range(_TRACKED_PARTS))
            parts += [
                [*weights, *fingerprint.some(self._frozen, step)],
                buffers,
                (bytes([each.requires_grad for each in self._parameters]), *settings),
                [x.state.get(p) or None for x in (*self._whole, *self._parts) for p in weights],
                tuple(each.state_dict() for each in self._schedulers),
                scaler and scaler.state_dict(),
                *(tuple(map(_summary, each)) for each in tracked),
            ]
        whole = fingerprint.take(parts, step)
        if not self.has_shards:
            return whole
        if self.is_checked:
            plain = [p for p in weights if private.local(p) is p]
            parts[_MOMENTS] = [each.state.get(p) or None for each in self._whole for p in plain]
        return np.concatenate([fingerprint.take(parts, step, with_shards=False), whole])

    def check(self, ours: Array, step: Step, number: int) -> bool:
        """Returns whether all had the same `earlier`. Any other difference raises on all."""
        sums, voters = step.sums["(fingerprint)"], len(step.members)
        differing = sorted({at % fingerprint.PARTS for at in fingerprint.differing(sums, voters)})
        if differing in ([], [_EARLIER]):
            return not differing
        kinds = [type(bare(part)).__name__ for part in self._tracked]
        tracked = (" or ".join(kinds[at::_TRACKED_PARTS]) for at in range(_TRACKED_PARTS))
        names = [*_PARTS, *(f"tracked {kind or 'objects'}" for kind in tracked)]
        what = names[0] if 0 in differing else "; ".join(names[at] for at in differing)
        who = "this" if fingerprint.is_outvoted(ours, sums, voters) else "another"
        raise Diverged(
            f"at step {number} {who} worker differs from the rest in: {what}. What a script does "
            "to these must be the same everywhere, and all must load the same checkpoint. It may "
            "depend on model.step, and not on a worker's own loss, counters or kind of processor"
        )

    def _local_buffers(self) -> dict[str, Any]:
        """Those of the module's `state_dict` that stay this worker's own."""
        if self._shares_buffers:
            return {}
        state, buffers = state_of(self._module), {*map(id, self._module.buffers())}
        return {key: each for key, each in state.items() if id(each) in buffers}

    def _unsaved_buffers(self) -> dict[str, torch.Tensor]:
        """Those that are not persistent. DDP gives out rank 0's all the same."""
        saved = {*map(id, state_of(self._module).values())}
        named = self._module.named_buffers() if self._shares_buffers else ()
        return {k: v for k, v in named if id(v) not in saved and private.is_plain(v)}


def _without_step(optimizer: Optimizer) -> dict[str, Any]:
    forget_step((state := optimizer.state_dict())["param_groups"][0])
    return state


def _settings(group: dict[str, Any]) -> dict[str, Any]:
    forget_step(settings := {key: each for key, each in group.items() if key != "params"})
    return settings


def _like(ours: Any, theirs: Any) -> Any:
    """A `defaultdict` or a named tuple has travelled as a plain one.

    A tensor that is equal stays ours, since something else of the script's may hold it too.
    """
    if isinstance(ours, np.ndarray) and form_of(ours) == form_of(theirs):
        return ours if np.array_equal(ours, theirs) else theirs
    if isinstance(ours, torch.Tensor) and form_of(ours) == form_of(theirs):
        own, sent = private.local(ours), private.local(theirs)
        return ours if private.is_plain(own) and own.equal(sent.to(own.device)) else theirs
    if isinstance(ours, dict) and isinstance(theirs, dict):
        items = {key: _like(ours.get(key), each) for key, each in theirs.items()}
        typed = copy(ours if type(theirs) is dict else theirs)
        typed.clear()
        typed.update(items)
        return typed
    if isinstance(ours, list | tuple) and type(theirs) in (list, tuple):
        parts = [*map(_like, ours, theirs), *theirs[len(ours) :]]
        return getattr(ours, "_make", type(theirs))(parts)
    return theirs


def _changing(each: Any, value: Any) -> dict[Keys, Any]:
    """The object's own tensors that could take rank 0's values, and do not have them yet."""
    sent = dict(dense_parts(value))
    fit = {at: x for at, x in own_tensors(each).items() if form_of(x) == form_of(sent.get(at))}
    return {at: x for at, x in fit.items() if _like(x, sent[at]) is not x}


def _summary(part: Any) -> object:
    """A part whose `state_dict` is costly may have a `fingerprint` that stands for it."""
    return bare(part).fingerprint() if hasattr(bare(part), "fingerprint") else state_of(part)
