"""Gives a resumed optimizer the rates that a new run would have by now, or refuses.

Most schedulers compute each rate from the last, so a cosine that had reached 0 and is then made
longer would stay at 0. Each is therefore stepped again from its start, with the old settings and
with the new. Several can be followed only if the script has stepped them together.
"""

import math
import warnings
from collections.abc import Iterator, Mapping, Sequence
from copy import deepcopy
from itertools import permutations
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LambdaLR, LRScheduler, ReduceLROnPlateau

from ringsum.job.errors import JobError, blaming

Settings = Mapping[str, Any]
"""The first states of a launch's optimizers and schedulers, by name."""

_MOST_TOGETHER = 3
_DERIVED = {"params", "param_names", "initial_lr", "base_lrs", "_last_lr"}


class _Replay(NamedTuple):
    groups: Any
    state: dict[str, Any]


class Schedule:
    """One optimizer and its schedulers, which hold the state that `old` has led to."""

    def __init__(
        self,
        name: str,
        objects: Mapping[str, Any],
        old: Settings,
        new: Settings,
        bases: list[Any] | None,
    ) -> None:
        """`bases` has the rates that `start_from` gave the job, if any. It is kept up to date."""
        self._bases = bases
        self._name, self._optimizer, self._old, self._new = name, objects[name], old, new
        ours = {
            key: each
            for key, each in objects.items()
            if isinstance(each, LRScheduler) and getattr(each, "optimizer", None) is self._optimizer
        }
        self.names = {name, *ours}
        parts = [part for each in ours.values() for part in _parts(each)]
        self._schedulers = {key: each for key, each in ours.items() if each not in parts}
        self._replays: dict[str, tuple[_Replay, _Replay]] = {}
        rates = [*map(base_rate, old[name].values())]
        self._gone = [k for k in old if k not in new and _may_drive(old[k], rates)]
        """The schedulers that the script has taken out."""

    def follow_function(self) -> None:
        """A `LambdaLR`'s is in no state. If it had run out, it may now be longer."""
        groups, scheduler = (
            self._optimizer.param_groups,
            next(iter(self._schedulers.values()), None),
        )
        if len(self._schedulers) > 1 or type(scheduler) is not LambdaLR:
            return
        state = scheduler.state_dict()
        for at, group in enumerate(groups):
            if scheduler.last_epoch and group["lr"] == state["_last_lr"][at] == 0:
                with blaming("the scheduler's function"):
                    factor = scheduler.lr_lambdas[at](scheduler.last_epoch)
                _set_rate(group, scheduler.base_lrs[at] * factor)
                state["_last_lr"][at] = deepcopy(group["lr"])
        scheduler.load_state_dict(state)

    def put_in_changes(self) -> None:
        old, new = self._old, self._new
        if all(old.get(name) == new[name] for name in self.names) and not self._gone:
            return
        self._check_same_schedulers()
        for name, each in self._schedulers.items():
            if name in old and not isinstance(each, ReduceLROnPlateau):
                self._replays[name] = self._replay([name], old), self._replay([name], new)
        groups = self._optimizer.param_groups
        rates = [self._rate(at, group) for at, group in settings_of(self._optimizer).items()]
        before, after = old[self._name], new[self._name]
        if len(self._replays) == 1:  # It may also move the momentum.
            before, after = (each.groups for each in next(iter(self._replays.values())))
        for at, group in enumerate(groups):
            changed = merged(before[at], after[at], group)
            if self._bases and base_rate(before[at]) != base_rate(after[at]):
                self._bases[at] = base_rate(after[at])
            group.update({key: value for key, value in changed.items() if key != "lr"})
            _set_rate(group, rates[at])
        for name in self._schedulers.keys() & old.keys():
            scheduler, replays = self._schedulers[name], self._replays.get(name)
            before, after = (each.state for each in replays) if replays else (old[name], new[name])
            state = merged(before, after, scheduler.state_dict())
            if "_last_lr" in state:
                state["_last_lr"] = [deepcopy(group["lr"]) for group in groups]
            scheduler.load_state_dict(state)

    def _check_same_schedulers(self) -> None:
        """Only the script knows how often it would have stepped a new one, but for a plateau."""
        if self._gone and self._schedulers:
            raise refusal(self._name, f"{self._gone[0]} has gone, and another scheduler has not")
        for name, each in self._schedulers.items():
            had_place = name in self._old and "patience" not in self._old[name]
            if (
                had_place == isinstance(each, ReduceLROnPlateau)
                and self._old.get(name, {}).keys() != self._new[name].keys()
            ):
                raise refusal(self._name, f"{name} is new, and has no place in its schedule")

    def _rate(self, at: int, group: Mapping[str, Any]) -> float | None:
        old, new, rate = self._old[self._name][at], self._new[self._name][at], group.get("lr")
        if (base_rate(old) is None) != (base_rate(new) is None):
            raise JobError(
                "an optimizer cannot resume with lr=None in place of a number, or the reverse"
            )
        if rate is None or base_rate(new) is None:
            return rate
        is_alone = sum(0 in each for each in self._old.values()) == 1
        had_one = "initial_lr" in old or (self._gone and is_alone)
        if not self._schedulers and had_one and "initial_lr" not in new:
            return float(new["lr"])
        real = self._bases[at] if self._bases else "initial_lr" in old and group.get("initial_lr")
        scale = real / base_rate(old) if real and base_rate(old) else 1.0
        is_same = base_rate(old) == base_rate(new)
        is_scaled = bool(base_rate(old)) or not base_rate(new)
        for name, (before, after) in self._replays.items():
            was, should = before.groups[at]["lr"], after.groups[at]["lr"]
            chosen = _public(self._old[name]), _public(self._new[name])
            if chosen[0].keys() != chosen[1].keys() and len(self._schedulers) == 1:
                return float(should)  # It is of another class.
            is_scaled &= _is_close(should * (base_rate(old) or 1), was * (base_rate(new) or 1))
            now = _public(settings_of(self._schedulers[name]))
            if (chosen[0] != chosen[1] or not is_scaled) and _public(before.state) != now:
                raise refusal(self._name, f"{name} has been moved by more than its plain step()")
        if is_scaled:
            factor = 1.0 if is_same else base_rate(new) / base_rate(old) / scale
            return self._above_floors(at, rate, rate * factor)
        if len(self._schedulers) > 1:
            return self._joint_rate(at, rate)
        if not self._replays:
            was, should = base_rate(old), base_rate(new)
        if rate and not was:
            raise refusal(self._name, "the script itself has set its rate")
        was, should = was * scale, should * (scale if is_same else 1.0)
        return float(should * (rate / was) if was else should)

    def _above_floors(self, at: int, rate: float, scaled: float) -> float:
        for name, each in self._schedulers.items():
            if not isinstance(each, ReduceLROnPlateau) or scaled == rate:
                continue
            if rate <= each.min_lrs[at] or scaled < self._new[name]["min_lrs"][at]:
                raise refusal(self._name, f"the min_lr of {name} hides how often it cut the rate")
        return scaled

    def _joint_rate(self, at: int, rate: float) -> float:
        """If stepping all the schedulers together leads to the present rate, and to one new one."""
        names, found = [*self._schedulers], []
        if len(names) == len(self._replays) <= _MOST_TOGETHER and rate:
            is_level = len({self._steps(name, self._old) for name in names}) == 1
            for order in permutations(names) if is_level else ():
                if _is_close(self._replay(order, self._old).groups[at]["lr"], rate):
                    found.append(float(self._replay(order, self._new).groups[at]["lr"]))
        if not found or not _is_close(min(found), max(found)):
            why = f"only the script knows when it has stepped {' and '.join(names)}"
            raise refusal(self._name, why)
        return found[0]

    def _steps(self, name: str, first: Settings) -> int:
        start, now = _place(first[name]), _place(self._schedulers[name].state_dict())
        if start is None or now is None:
            raise refusal(self._name, f"the state of {name} has no last_epoch")
        return now - start

    def _replay(self, names: Sequence[str], first: Settings) -> _Replay:
        """Steps those together, up to the first one's place, whose state it returns."""
        optimizer, schedulers = self._optimizer, {name: self._schedulers[name] for name in names}
        real, steps = optimizer.param_groups, self._steps(names[0], first)
        now = {name: deepcopy(each.state_dict()) for name, each in schedulers.items()}
        optimizer.param_groups = deepcopy([*first[self._name].values()])
        with blaming(f"stepping {names[0]} to the job's place"), warnings.catch_warnings():
            warnings.simplefilter("ignore")  # That the optimizer has not been stepped.
            for name, each in schedulers.items():
                each.load_state_dict(deepcopy(first[name]))
            for _ in range(steps):
                for each in schedulers.values():
                    each.step()
            replay = _Replay(settings_of(optimizer), settings_of(schedulers[names[0]]))
            for name, each in schedulers.items():
                each.load_state_dict(now[name])
        optimizer.param_groups = real
        return replay


def refusal(optimizer: str, why: str) -> JobError:
    return JobError(
        f"the job cannot tell what rate the accepted change gives {optimizer}, since {why}. Undo "
        "the change. Or set the rate from job.step in update(), and take the schedulers out of "
        "state="
    )


def base_rate(group: Mapping[str, Any]) -> Any:
    return group.get("initial_lr", group.get("lr"))


def settings_of(each: Optimizer | LRScheduler) -> Any:
    def plain(value: Any) -> Any:
        if isinstance(value, Tensor | np.ndarray):
            return value.tolist()
        if type(value) is dict:
            return {key: plain(item) for key, item in value.items() if key != "params"}
        return type(value)(map(plain, value)) if type(value) in (list, tuple) else deepcopy(value)

    if isinstance(each, Optimizer):
        return plain(dict(enumerate(each.param_groups)))
    return plain(each.state_dict())


def chosen_of(value: Any) -> Any:
    """Without what follows from the rest, so that one change has one name."""
    if isinstance(value, dict):
        kept = {str(key): chosen_of(each) for key, each in value.items() if key not in _DERIVED}
        return kept | ({"lr": value["initial_lr"]} if "initial_lr" in value else {})
    return list(map(chosen_of, value)) if isinstance(value, list | tuple) else value


def merged(old: Any, new: Any, current: Any) -> Any:
    """`current`, with the new value wherever the script's has changed."""
    if old == new:
        return current
    if type(old) is type(new) is type(current):
        if type(old) is dict:
            changed = (key for key in new if key not in old or old[key] != new[key])
            return current | {k: merged(old.get(k), new[k], current.get(k)) for k in changed}
        if type(old) in (list, tuple) and len(old) == len(new) == len(current):
            return type(old)(map(merged, old, new, current))
    return deepcopy(new)


def _set_rate(group: dict[str, Any], rate: Any) -> None:
    if isinstance(group.get("lr"), Tensor):
        group["lr"].fill_(rate)
    elif group.get("lr") is not None:
        group["lr"] = rate


def _may_drive(settings: Mapping[Any, Any], rates: list[Any]) -> bool:
    """Whether those are a scheduler's, for these base rates. An optimizer's begin with group 0."""
    return 0 not in settings and settings.get("base_lrs", rates) == rates


def _public(scheduler: Mapping[str, Any]) -> dict[str, Any]:
    own = {k: v for k, v in scheduler.items() if k not in _DERIVED and not str(k).startswith("_")}
    return own | {"parts": [*map(_public, scheduler.get("_schedulers", ()))]}


def _parts(scheduler: LRScheduler) -> Iterator[LRScheduler]:
    for part in getattr(scheduler, "_schedulers", ()):
        yield from (part, *_parts(part))


def _place(scheduler: Mapping[str, Any]) -> int | None:
    """How often it has been stepped. A `ChainedScheduler` leaves that to its parts."""
    if "last_epoch" in scheduler:
        return int(scheduler["last_epoch"])
    return next(map(_place, scheduler.get("_schedulers", ())), None)


def _is_close(one: float, other: float) -> bool:
    return math.isclose(one, other, rel_tol=1e-6)
