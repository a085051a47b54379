"""The settings with which a script makes its optimizers and schedulers.

A checkpoint holds those too, and so would silently undo a change to the script. The folder
therefore refuses such a change, and once it has been accepted, this puts the new values in.
"""

import json
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from ringsum.checkpoints.layout import digest_of
from ringsum.job.errors import JobError
from ringsum.job.modes import Modes
from ringsum.job.schedules import Schedule, base_rate, chosen_of, merged, refusal, settings_of
from ringsum.torch.optimizers import parameters_of
from ringsum.torch.states import state_of

_LONGEST_SETTING = 1024
"""A longer list or dict is data."""


class Hyperparameters:
    def __init__(self, objects: Mapping[str, Any], modes: Modes) -> None:
        kinds = Optimizer, LRScheduler
        self._objects = {name: each for name, each in objects.items() if isinstance(each, kinds)}
        self._others = {k: v for k, v in objects.items() if not isinstance(v, (*kinds, nn.Module))}
        self._numbers = {k: dict(_numbers(state_of(v), k)) for k, v in self._others.items()}
        self._modes = modes
        self._ours: dict[str, Any] = {
            "first": {name: settings_of(each) for name, each in self._objects.items()},
            "own": {k: v for k, v in self._numbers.items() if _is_scheduler(self._others[k])},
            "modes": modes.state_dict(),
            "names": modes.names,
        }
        self._saved = self._launch = self._ours
        """Those of the launch that wrote the state, and those of this launch's first worker."""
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
        self._launch, self._saved = self._saved, state

    def identity(self) -> dict[str, Any]:
        modes = self._ours["modes"]
        flags = {key: _digest(modes[f"model.{key}"].hex()) for key in ("requires_grad", "training")}
        return {**chosen_of(self._ours["first"]), "model": flags}

    def note_loaded_rates(self) -> None:
        """After `start_from`, whose file has its own."""
        optimizers = {k: v for k, v in self._objects.items() if isinstance(v, Optimizer)}
        self._note_rates({name: settings_of(each).values() for name, each in optimizers.items()})

    def recall_loaded_rates(self, read: Callable[[], Mapping[str, Any]]) -> None:
        """0.2.0 did not save them, so `start_from` is read again if a new rate needs them."""
        old, new = self._saved["first"], self._ours["first"]
        names = [k for k, v in self._objects.items() if isinstance(v, Optimizer) and k in old]
        groups = (
            pair for k in names for pair in zip(old[k].values(), new[k].values(), strict=True)
        )
        is_needed = any("initial_lr" not in a and base_rate(a) != base_rate(b) for a, b in groups)
        if is_needed and not self._saved.get("bases"):
            saved = read()
            self._note_rates({name: saved[name]["param_groups"] for name in names if name in saved})

    def _note_rates(self, loaded: Mapping[str, Iterable[Mapping[str, Any]]]) -> None:
        def base(first: Mapping[str, Any], now: Mapping[str, Any]) -> float | None:
            rate = base_rate(now) if "initial_lr" in first else now.get("lr")
            return None if rate is None else float(rate)

        first = self._saved["first"]
        bases = {name: [*map(base, first[name].values(), now)] for name, now in loaded.items()}
        self._saved = self._saved | {"bases": bases}

    def put_in_changes(self, *, is_accepted: bool) -> None:
        """After a resume. `is_accepted` says that something in the job's identity has changed."""
        old, new = self._saved["first"], self._ours["first"]
        rest, bases = old.keys() & new.keys(), self._saved.get("bases", {})
        for name, each in self._objects.items():
            if isinstance(each, Optimizer) and name in old:
                schedule = Schedule(name, self._objects, old, new, bases.get(name))
                if is_accepted:
                    self._check_own_schedulers(name)
                    schedule.follow_function()
                schedule.put_in_changes()
                rest -= schedule.names
        for name in rest:
            if old[name] != new[name]:
                scheduler = self._objects[name]
                scheduler.load_state_dict(merged(old[name], new[name], scheduler.state_dict()))
        self._modes.put_in_changes(
            self._saved["modes"], self._ours["modes"], self._saved.get("names")
        )
        self._saved = self._ours | {"own": self._launch.get("own", {}), "bases": bases}

    def _check_own_schedulers(self, optimizer: str) -> None:
        """The load has given them their old settings back, and we cannot step them again."""
        old, new = (each["first"][optimizer].values() for each in (self._saved, self._ours))
        rates = {b for a, b in zip(map(base_rate, old), map(base_rate, new), strict=True) if a != b}
        for name, each in self._others.items():
            is_its = self._objects[optimizer] in optimizers_in(each)
            if rates and is_its:
                raise refusal(optimizer, f"{name} holds it, and is no LRScheduler of PyTorch's")
            now, first = dict(_numbers(state_of(each), name)), self._saved.get("own", {}).get(name)
            for path, value in self._numbers[name].items():
                is_new = isinstance(value, float) and value in rates
                is_new |= is_its and (first or {}).get(path, value) != value
                if is_new and now.get(path, value) != value:
                    raise refusal(optimizer, f"the checkpoint sets {path} back to {now[path]}")


def optimizers_in(declared: Any) -> list[Optimizer]:
    """The object itself, or those among its attributes."""
    held = declared, *getattr(declared, "__dict__", {}).values()
    return [each for each in held if isinstance(each, Optimizer)]


def _is_scheduler(declared: Any) -> bool:
    """Of the script's own class. Some have `step_batch` or the like in place of `step`."""
    steps = (getattr(type(declared), key) for key in dir(type(declared)) if key.startswith("step"))
    return bool(optimizers_in(declared)) and any(map(callable, steps))


def _numbers(value: Any, path: str) -> Iterator[tuple[str, float]]:
    if isinstance(value, int | float) and abs(value) > 0:
        yield path, value
    elif isinstance(value, dict | list | tuple) and len(value) <= _LONGEST_SETTING:
        for key, each in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _numbers(each, f"{path}.{key}")


def _digest(value: object) -> str:
    """Checkpoints hold it, so it must never change."""
    return digest_of([json.dumps(value).encode()])
