"""The settings with which a script makes its optimizers and schedulers.

A checkpoint holds those too, and so would silently undo a change to the script. The folder
therefore refuses such a change. Once it is accepted, an optimizer gets its new settings. A
scheduler cannot, since most compute each rate from the last one, so a changed one is refused.
"""

import json
from collections.abc import Iterator, Mapping
from copy import deepcopy
from functools import partial
from numbers import Real
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim import Optimizer, lr_scheduler
from torch.optim.lr_scheduler import LRScheduler

from ringsum.checkpoints.layout import digest_of
from ringsum.job.errors import JobError
from ringsum.job.modes import Modes
from ringsum.torch import private
from ringsum.torch.optimizers import parameters_of, with_inner

_LONGEST_SETTING = 1024
"""A longer list or dict is data."""
_DERIVED = {"params", "param_names", "initial_lr", "base_lrs", "_last_lr"}
_PROPORTIONAL = {
    getattr(lr_scheduler, name)
    for name in (
        *("ChainedScheduler", "ConstantLR", "CosineAnnealingLR", "CosineAnnealingWarmRestarts"),
        *("ExponentialLR", "LambdaLR", "LinearLR", "MultiStepLR", "MultiplicativeLR"),
        *("PolynomialLR", "ReduceLROnPlateau", "SequentialLR", "StepLR"),
    )
}
"""Unless they have a floor, all their rates are in proportion to the optimizer's first."""


class Hyperparameters:
    def __init__(self, objects: Mapping[str, Any], modes: Modes) -> None:
        self._optimizers = {k: v for k, v in objects.items() if isinstance(v, Optimizer)}
        self._schedulers = {k: v for k, v in objects.items() if isinstance(v, LRScheduler)}
        known = self._optimizers | self._schedulers
        self._own = {k: v for k, v in objects.items() if k not in known and with_inner(v)}
        """The script's own schedulers: the other objects that hold an optimizer."""
        self._modes = modes
        self._ours: dict[str, Any] = {
            "first": {name: _settings_of(each) for name, each in known.items()},
            "own": {name: _numbers_of(each, name) for name, each in self._own.items()},
            "arguments": {name: _arguments_of(each) for name, each in self._schedulers.items()},
            "modes": modes.state_dict(),
            "names": modes.names,
        }
        self._saved = self._launch = self._ours
        """Those of the launch that wrote the state, and those of this launch's first worker."""
        names = {each: name for name, each in objects["model"].named_parameters()}
        self._order = _digest([names.get(p) for p in parameters_of(*self._optimizers.values())])

    def state_dict(self) -> dict[str, Any]:
        return self._saved | {"order": self._order}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if state["order"] != self._order:
            raise JobError(
                "this script's optimizer lists its parameters in another order than the job's, so "
                "they would get each other's moments. Keep their order, and sort any set of names"
            )
        self._launch, self._saved = self._saved, state

    def identity(self) -> dict[str, Any]:
        modes = self._ours["modes"]
        flags = {key: _digest(modes[f"model.{key}"].hex()) for key in ("requires_grad", "training")}
        return {**_chosen(self._ours["first"]), "model": flags}

    @property
    def names_of_schedulers(self) -> list[str]:
        """In the job's identity. `put_in_changes` refuses a change there, accepted or not."""
        return [f"hyperparameters.{name}" for name in self._schedulers]

    def note_loaded_rates(self) -> None:
        """After `start_from`, whose file has its own."""
        now = {name: _settings_of(each).values() for name, each in self._optimizers.items()}
        self._saved = self._saved | {"bases": {k: [*map(_base, v)] for k, v in now.items()}}

    def put_in_changes(self, *, is_accepted: bool, has_start_from: bool) -> None:
        """After a resume. `is_accepted` says that something in the job's identity has changed."""
        old, new, bases = self._saved["first"], self._ours["first"], self._saved.get("bases", {})
        for name in self._schedulers:
            ours = self._ours["arguments"][name]
            theirs = self._saved.get("arguments", {}).get(name, ours)  # 0.3.0 saved none.
            has_others = any(theirs.get(key, each) != each for key, each in ours.items())
            if name not in old or has_others or _differ(_chosen(old[name]), _chosen(new[name])):
                raise _refusal(f"{name} is new, or has other settings than the checkpoint's")
        for name, each in self._own.items() if is_accepted else ():
            first, now = self._saved.get("own", {}).get(name, {}), _numbers_of(each, name)
            for path, value in self._ours["own"][name].items():
                if value not in (first.get(path, value), now.get(path, value)):
                    raise _refusal(f"the checkpoint sets {path} back to {now[path]}")
        for name in sorted(self._optimizers.keys() & old.keys()):
            if not has_start_from or name in bases:
                self._put_in(name, bases.setdefault(name, [*map(_base, old[name].values())]))
            else:  # 0.2.0 did not save the rates that `start_from` had loaded.
                self._put_in(name, None)
        self._modes.put_in_changes(
            self._saved["modes"], self._ours["modes"], self._saved.get("names")
        )
        self._saved = self._ours | {"own": self._launch.get("own", {}), "bases": bases}

    def _put_in(self, name: str, bases: list[Any] | None) -> None:
        """`bases` are the rates with which the job really began. They are kept up to date."""
        old, new, optimizer = self._saved["first"], self._ours["first"], self._optimizers[name]
        schedulers = [each for each in self._schedulers.values() if optimizer in with_inner(each)]
        rates = [*map(_base, old[name].values())]
        # An optimizer's settings begin with its group 0, and a scheduler's do not.
        gone = [k for k in old if k not in new and 0 not in old[k]]
        gone = [k for k in gone if old[k].get("base_lrs", rates) == rates]
        if gone and schedulers:
            raise _refusal(f"{gone[0]} has gone, and another scheduler of {name} has not")
        for at, group in enumerate(optimizer.param_groups):
            was, now = old[name][at], new[name][at]
            if (_base(was) is None) != (_base(now) is None):
                raise _refusal(f"{name} has lr=None in place of a number, or the reverse")
            if _base(was) != _base(now) or gone:
                began = group.get("initial_lr", bases and bases[at])
                is_set = bool(gone) or not (schedulers or _base(was))
                factor = 0.0 if is_set else self._factor(name, schedulers, began, _base(now))
                _set_rate(group, _base(now) if is_set else float(group["lr"]) * factor)
                group.update({"initial_lr": _base(now)} if "initial_lr" in group else {})
                if bases:
                    bases[at] = _base(now)
            changed = (key for key in now if key not in was or was[key] != now[key])
            group.update({key: deepcopy(now[key]) for key in changed if key != "lr"})
        for each in schedulers if rates != [*map(_base, new[name].values())] else ():
            each.load_state_dict(_with_rates(each.state_dict(), optimizer))

    def _factor(self, name: str, schedulers: list[Any], began: Any, rate: float) -> float:
        """A new first rate multiplies the present one, if that gives what a new run would have."""
        own = [k for k, each in self._own.items() if self._optimizers[name] in with_inner(each)]
        if own or not all(map(_is_proportional, schedulers)):
            raise _refusal(f"the rates of {name} may not be in proportion to its first")
        if not began:
            raise _refusal(f"the checkpoint does not say from which rate {name} has come")
        return rate / float(began)


def check_schedulers_declared(objects: Mapping[str, Any]) -> None:
    """For a new job. A declared object stands for the schedulers among its attributes."""
    held = [part for each in objects.values() for part in (each, *_schedulers_in(each))]
    holders = (each for each in held if not isinstance(each, Optimizer))
    served = {optimizer for each in holders for optimizer in optimizers_in(each)}
    for name, each in objects.items():
        if isinstance(each, Optimizer) and private.has_scheduler(each) and each not in served:
            raise JobError(
                f"{name} has a scheduler that is not in the job's state, so a fault would start "
                'it again. Give Job state={"scheduler": scheduler}'
            )


def _schedulers_in(each: Any) -> Iterator[Any]:
    """The schedulers that it holds: directly, in a list or a dict, or by a bound method."""
    for value in getattr(each, "__dict__", {}).values():
        if isinstance(value, list | tuple | dict):
            parts = value.values() if isinstance(value, dict) else value
            yield from (part for part in parts if isinstance(part, LRScheduler))
        elif isinstance(part := getattr(value, "__self__", value), LRScheduler):
            yield part


def optimizers_in(declared: Any) -> list[Optimizer]:
    """The object itself, or those among its attributes."""
    held = declared, *getattr(declared, "__dict__", {}).values()
    return [each for each in held if isinstance(each, Optimizer)]


def _refusal(why: str) -> JobError:
    return JobError(
        f"the job cannot tell what rate the changed script would have by now, since {why}. Undo "
        "the change. Or set the rate from job.step in update(), take the schedulers out of "
        "state=, and launch with RINGSUM_ACCEPT=state,hyperparameters"
    )


def _is_proportional(scheduler: Any) -> bool:
    has_floor = getattr(scheduler, "eta_min", 0) or any(getattr(scheduler, "min_lrs", ()))
    parts = getattr(scheduler, "_schedulers", ())
    return type(scheduler) in _PROPORTIONAL and not has_floor and all(map(_is_proportional, parts))


def _with_rates(state: dict[str, Any], optimizer: Optimizer) -> dict[str, Any]:
    """A scheduler's state, with its copies of the optimizer's rates brought up to date."""
    new = {
        "base_lrs": [deepcopy(_base(group)) for group in optimizer.param_groups],
        "_last_lr": [deepcopy(group["lr"]) for group in optimizer.param_groups],
        "_schedulers": [_with_rates(each, optimizer) for each in state.get("_schedulers", ())],
    }
    return {key: new.get(key, value) for key, value in state.items()}


def _set_rate(group: dict[str, Any], rate: Any) -> None:
    if isinstance(group.get("lr"), Tensor):
        group["lr"].fill_(rate)
    else:
        group["lr"] = rate


def _base(group: Mapping[str, Any]) -> Any:
    return group.get("initial_lr", group.get("lr"))


def _differ(old: Any, new: Any) -> bool:
    """A new PyTorch may add or drop a scheduler's private keys, or `verbose`."""
    if isinstance(old, dict) and isinstance(new, dict):
        unpaired = (key for key in old.keys() ^ new.keys() if key[:1] != "_" and key != "verbose")
        return any(unpaired) or any(_differ(old[k], new[k]) for k in old.keys() & new.keys())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) != len(new) or any(map(_differ, old, new))
    return repr(old) != repr(new) and bool(old != new)


def _settings_of(each: Any) -> Any:
    def plain(value: Any) -> Any:
        if isinstance(value, Tensor | np.ndarray):
            return value.tolist()
        if type(value) is dict:
            return {key: plain(item) for key, item in value.items() if key != "params"}
        return type(value)(map(plain, value)) if type(value) in (list, tuple) else deepcopy(value)

    if isinstance(each, Optimizer):
        return plain(dict(enumerate(each.param_groups)))
    return plain(each.state_dict())


def _arguments_of(scheduler: Any, path: str = "") -> dict[str, float]:
    """The numbers in each `partial` that gives its rates, as transformers' schedules are made.

    Its `state_dict` lacks them.
    """
    found: dict[str, float] = {}
    for at, function in enumerate(getattr(scheduler, "lr_lambdas", ())):
        if isinstance(function, partial):
            given = (*enumerate(function.args), *function.keywords.items())
            found |= {f"{path}{at}.{k}": float(v) for k, v in given if isinstance(v, Real)}
    for at, part in enumerate(getattr(scheduler, "_schedulers", ())):
        found |= _arguments_of(part, f"{path}{at}/")
    return found


def _chosen(value: Any) -> Any:
    """Without what follows from the rest, so that one change has one name."""
    if isinstance(value, dict):
        kept = {str(key): _chosen(each) for key, each in value.items() if key not in _DERIVED}
        return kept | ({"lr": value["initial_lr"]} if "initial_lr" in value else {})
    return list(map(_chosen, value)) if isinstance(value, list | tuple) else value


def _numbers_of(each: Any, name: str) -> dict[str, float]:
    def walk(value: Any, path: str) -> Iterator[tuple[str, float]]:
        if isinstance(value, int | float) and abs(value) > 0:
            yield path, value
        elif isinstance(value, dict | list | tuple) and len(value) <= _LONGEST_SETTING:
            for key, part in value.items() if isinstance(value, dict) else enumerate(value):
                yield from walk(part, f"{path}.{key}")

    return dict(walk(each.state_dict(), name)) if hasattr(each, "state_dict") else {}


def _digest(value: object) -> str:
    """Checkpoints hold it, so it must never change."""
    return digest_of([json.dumps(value).encode()])
