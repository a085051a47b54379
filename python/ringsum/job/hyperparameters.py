"""The settings with which a script makes its optimizers and schedulers.

A checkpoint holds those too, and so would silently undo a change to the script. The folder
therefore refuses such a change, and once it has been accepted, this puts the new values in.
"""

import json
import warnings
from collections.abc import Mapping
from copy import deepcopy
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from ringsum.checkpoints.layout import digest_of
from ringsum.job.errors import JobError, blaming
from ringsum.job.modes import Modes
from ringsum.torch.optimizers import parameters_of

_DERIVED = {"params", "param_names", "initial_lr", "base_lrs", "_last_lr"}


class Hyperparameters:
    def __init__(self, objects: Mapping[str, Any], modes: Modes) -> None:
        kinds = Optimizer, LRScheduler
        self._objects = {name: each for name, each in objects.items() if isinstance(each, kinds)}
        self._modes = modes
        self._first = {name: _settings(each) for name, each in self._objects.items()}
        self._first_modes = modes.state_dict()
        self._saved = {"first": self._first, "modes": self._first_modes}
        """Those of the launch that wrote the state."""
        names = {each: name for name, each in objects["model"].named_parameters()}
        optimizers = (each for each in objects.values() if isinstance(each, Optimizer))
        self._order = _digest([names.get(each) for each in parameters_of(*optimizers)])

    def state_dict(self) -> dict[str, Any]:
        return self._saved | {"order": self._order}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if state["order"] != self._order:
            raise JobError(
                "this script's optimizer lists its parameters in another order than the job's, so "
                "they would get each other's moments. Keep their order, and sort any set of names"
            )
        self._saved = state

    def identity(self) -> dict[str, Any]:
        frozen = _digest(self._first_modes["model.requires_grad"].hex())
        training = _digest(self._first_modes["model.training"].hex())
        return {**_chosen(self._first), "model": {"requires_grad": frozen, "training": training}}

    def put_in_changes(self) -> None:
        """After a resume."""
        firsts = self._saved["first"], self._first
        for name, each in self._objects.items() if firsts[0] != firsts[1] else ():
            if name not in firsts[0]:
                continue
            old, new = (first[name] for first in firsts)
            if isinstance(each, LRScheduler):
                each.load_state_dict(_merged(old, new, each.state_dict()))
                continue
            before, after = (self._scheduled(each, first[name], first) for first in firsts)
            for index, group in enumerate(each.param_groups):
                rate = _rescaled(float(group.get("lr") or 0), before[index], after[index])
                changed = _merged(old[index], new[index], group)
                group.update({key: value for key, value in changed.items() if key != "lr"})
                if isinstance(group.get("lr"), Tensor):
                    group["lr"].fill_(rate)
                elif group.get("lr") is not None:
                    group["lr"] = rate
        modes = _merged(self._saved["modes"], self._first_modes, self._modes.state_dict())
        self._modes.load_state_dict(modes)
        self._saved = {"first": self._first, "modes": self._first_modes}

    def _scheduled(self, optimizer: Optimizer, groups: Any, first: Mapping[str, Any]) -> list[Any]:
        """The rates that those first settings would have led to by now.

        Most schedulers compute each rate from the last, so a cosine that had reached 0 and is then
        made longer would stay at 0. They are therefore stepped again from their start.
        """
        real, optimizer.param_groups = optimizer.param_groups, deepcopy([*groups.values()])
        rates = [group.get("initial_lr", group.get("lr")) for group in optimizer.param_groups]
        for name, each in self._objects.items():
            is_stepped = isinstance(each, LRScheduler) and not isinstance(each, ReduceLROnPlateau)
            if is_stepped and name in first and getattr(each, "optimizer", None) is optimizer:
                now = deepcopy(each.state_dict())
                with blaming(f"stepping {name} to the job's place"), warnings.catch_warnings():
                    warnings.simplefilter("ignore")  # That the optimizer has not been stepped.
                    each.load_state_dict(deepcopy(first[name]))
                    for _ in range(_place(now) - _place(first[name])):
                        each.step()
                    rates = [group["lr"] for group in optimizer.param_groups]
                    each.load_state_dict(now)
        optimizer.param_groups = real
        return rates


def _digest(value: object) -> str:
    """Checkpoints hold it, so it must never change."""
    return digest_of([json.dumps(value).encode()])


def _place(scheduler: Mapping[str, Any]) -> int:
    """How often it has been stepped. A `ChainedScheduler` leaves that to its parts."""
    counters = scheduler, *scheduler.get("_schedulers", ())
    return next((int(each["last_epoch"]) for each in counters if "last_epoch" in each), 0)


def _settings(each: Optimizer | LRScheduler) -> Any:
    def plain(value: Any) -> Any:
        if isinstance(value, Tensor | np.ndarray):
            return value.tolist()
        if type(value) is dict:
            return {key: plain(item) for key, item in value.items() if key != "params"}
        return type(value)(map(plain, value)) if type(value) in (list, tuple) else deepcopy(value)

    if isinstance(each, Optimizer):
        return plain(dict(enumerate(each.param_groups)))
    return plain(each.state_dict())


def _chosen(value: Any) -> Any:
    """Without what follows from the rest, so that one change has one name."""
    if isinstance(value, dict):
        kept = {str(key): _chosen(each) for key, each in value.items() if key not in _DERIVED}
        return kept | ({"lr": value["initial_lr"]} if "initial_lr" in value else {})
    return list(map(_chosen, value)) if isinstance(value, list | tuple) else value


def _merged(old: Any, new: Any, current: Any) -> Any:
    """`current`, with the new value wherever the script's has changed."""
    if old == new:
        return current
    if type(old) is type(new) is type(current) is dict:
        changed = (key for key in new if key not in old or old[key] != new[key])
        return current | {k: _merged(old.get(k), new[k], current.get(k)) for k in changed}
    if type(old) is type(new) is type(current) is list and len(old) == len(new) == len(current):
        return list(map(_merged, old, new, current))
    return deepcopy(new)


def _rescaled(rate: float, before: float | None, after: float | None) -> float:
    """A rate that something else had halved, such as a plateau, is half of the new one."""
    if before == after:
        return rate
    if before is None or after is None:
        raise JobError(
            "an optimizer cannot resume with lr=None in place of a number, or the reverse"
        )
    return float(after * (rate / before) if before else after)
