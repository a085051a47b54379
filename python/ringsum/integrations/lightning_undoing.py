"""Keeps a lost pass of an evaluation out of the script's TorchMetrics and its trained weights.

Nothing else is taken back. A script's attributes go with its files, weights and large arrays, and
putting back only some of them is worse than putting back none.
"""

import copy
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import torch
from torchmetrics import Metric

from ringsum.integrations.job import overriding
from ringsum.integrations.lightning_names import pl
from ringsum.torch.packing import checksum


class Passes:
    """Of one evaluation, which is made until a pass loses no worker."""

    def __init__(self, trainer: pl.Trainer) -> None:
        self._trainer = trainer
        self._states: list[tuple[Metric, dict[str, Any]]] = []
        self._put_in: set[tuple[str, tuple[object, ...]]] = set()
        """Each hook that has changed the weights, with the checksums of those that it left."""

    def start(self, run_hooks: Callable[[], None]) -> None:
        """Lightning tells only its profiler which hook it is calling."""
        profiler, self._in = self._trainer.profiler, set[str]()
        self._calls: list[str] = []
        with overriding(profiler, profile=partial(self._pair_up, profiler.profile, self._hooks())):
            run_hooks()
        with torch.inference_mode(False):  # Training may yet change a copy in place.
            self._states = [(metric, _state(metric)) for metric in self._metrics()]

    def restore_metrics(self) -> None:
        for metric, state in self._states:
            for name, value in state.items():
                setattr(metric, name, value)

    @contextmanager
    def _pair_up(self, profile: Callable[[str], Any], hooks: set[str], name: str) -> Iterator[Any]:
        """A lost pass ends as a sanity check, so an average that a hook put in may still be there.
        That hook then starts the next pass as one too, or it would keep the average for the trained
        weights. A pair of hooks that ignores sanity checks thus sees one start and one end."""
        with profile(name) as action:
            self._calls.append(name)
            is_hook, name = name in hooks, f"{name} {self._calls.count(name)}"  # Two may share one.
            if not is_hook:
                yield action
            elif (name, before := self._weights()) in self._put_in:
                self._in.add(name)
                with overriding(type(self._trainer), sanity_checking=True):
                    yield action
            else:
                yield action
                if (after := self._weights()) != before:
                    self._in.add(name)
                    self._put_in |= {(each, after) for each in self._in}

    def _hooks(self) -> set[str]:
        """The script's own for the start, by the profiler's names."""
        trainer, module = self._trainer, self._trainer.lightning_module
        owners = [(f"[LightningModule]{type(module).__name__}", module, pl.LightningModule)] + [
            (f"[Callback]{each.state_key}", each, pl.Callback)
            for each in trainer.callbacks
            if not type(each).__module__.startswith(pl.__name__)
        ]
        stage = "test" if trainer.testing else "validation"
        return {
            f"{name}.{hook}"
            for name, owner, base in owners
            for hook in (f"on_{stage}_start", f"on_{stage}_epoch_start")
            if getattr(getattr(owner, hook), "__func__", None) is not getattr(base, hook)
        }

    def _weights(self) -> tuple[object, ...]:
        weights = self._trainer.lightning_module.named_parameters()
        return tuple((k, int(checksum(v))) for k, v in weights if v.requires_grad and v.numel())

    def _metrics(self) -> list[Metric]:
        own = self._trainer.lightning_module.modules()
        held = callbacks_metrics(self._trainer.callbacks)
        return [*(x for x in own if isinstance(x, Metric)), *held]


def callbacks_metrics(callbacks: list[Any]) -> list[Metric]:
    roots = [x for each in callbacks for x in vars(each).values()]
    modules = (x for root in roots if isinstance(root, torch.nn.Module) for x in root.modules())
    return [each for each in modules if isinstance(each, Metric)]


def _state(metric: Metric) -> dict[str, Any]:
    state: dict[str, Any] = {"_update_count": metric._update_count, "_computed": metric._computed}
    # `MinMaxMetric` keeps these outside its states.
    bests = {name: x for name, x in vars(metric).items() if name in ("min_val", "max_val")}
    for name, value in (metric.metric_state | bests).items():
        if isinstance(value, torch.Tensor):
            state[name] = value.detach().clone()
        else:
            state[name] = copy.copy(value)
    return state
