"""Takes back what a lost pass of an evaluation has left in the script's module and callbacks."""

import math
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
import torch
from torchmetrics import Metric

from ringsum.integrations.lightning_names import pl
from ringsum.torch.packing import checksum

_LARGEST = 2**16
"""A longer array, or what a longer list holds, is taken for weights or data, and not a total."""
_ROOM = 2**24
"""For the values of all arrays, besides the states of TorchMetrics."""
_PASSED_OVER = (str, int, float, type, pl.Trainer, pl.loggers.Logger, torch.utils.data.Dataset)
_STATEFUL = (
    torch.nn.Module,
    torch.optim.lr_scheduler.LRScheduler,
    torch.optim.lr_scheduler.ReduceLROnPlateau,
)


class Snapshot:
    """Of attributes, and of what is in their containers, arrays, modules, schedulers and objects
    of the script's own classes. All is put back in place, so other references to it hold."""

    def __init__(self, trainer: pl.Trainer) -> None:
        self._trainer, self._should_stop = trainer, trainer.should_stop
        callbacks = [
            each
            for each in trainer.callbacks
            if not type(each).__module__.startswith(pl.__name__)
            and not isinstance(each, pl.callbacks.ProgressBar)
        ]
        owners = [*callbacks, trainer.lightning_module]
        self._packages = {"__main__", _package(trainer.lightning_module)}
        self._packages.discard(pl.__name__.partition(".")[0])
        self._undo: list[Callable[[], object]] = []
        self._room: float = _ROOM
        schedulers = [each.scheduler for each in trainer.lr_scheduler_configs]
        groups = [each.param_groups for each in trainer.optimizers]
        self._keep(deque([*map(vars, (*owners, *schedulers)), *groups]))
        stage = "test" if trainer.testing else "validation"
        self._pairs = [
            partial(_call, trainer, each, f"on_{stage}_{part}end")
            for part in ("", "epoch_")
            for each in owners
            if _overrides(each, f"on_{stage}_{part}start")
        ]
        """The hooks that may take back what one at the start has done to the weights."""
        self._before = self._during = self._weights()

    def note_weights(self) -> None:
        """Before the hooks that end a lost pass."""
        self._during = self._weights()

    def restore(self) -> None:
        """A hook that has put other weights in, such as an average, may leave them there at the
        end of a sanity check. No copy of the weights is kept, so it is called as for a real end."""
        for end in self._pairs if self._during != self._before else []:
            if self._weights() == self._during:
                end()
        with torch.inference_mode():
            for undo in self._undo:
                undo()
        self._trainer.should_stop = self._should_stop

    def _weights(self) -> list[int]:
        weights = self._trainer.lightning_module.parameters() if self._pairs else []
        return [int(checksum(each)) for each in weights if each.numel()]

    def _keep(self, waiting: deque[Any]) -> None:
        """The nearest first, in case there is not room for all."""
        seen = dict[int, object]()
        while waiting:
            if id(each := waiting.popleft()) in seen or isinstance(each, _PASSED_OVER):
                continue
            seen[id(each)] = each
            if isinstance(each, (torch.Tensor, np.ndarray)):
                if (size := math.prod(each.shape) if _is_plain(each) else math.inf) <= _LARGEST:
                    self._room -= size
                    if self._room >= 0:
                        self._keep_array(each)
            elif isinstance(each, (dict, list, set, deque, tuple)):
                held = dict(each) if isinstance(each, dict) else [*each]
                if not isinstance(each, tuple):
                    self._undo.append(partial(_refill, each, held))
                if len(held) <= _LARGEST:
                    waiting += held.values() if isinstance(held, dict) else held
            elif isinstance(each, _STATEFUL) or _package(each) in self._packages:
                waiting.append(getattr(each, "__dict__", ()))
                for state in each.metric_state.values() if isinstance(each, Metric) else ():
                    if _is_plain(state):
                        seen[id(state)] = state
                        self._keep_array(state)

    def _keep_array(self, array: Any) -> None:
        if isinstance(array, np.ndarray):
            self._undo.append(partial(np.copyto, array, array.copy()))
        else:
            self._undo.append(partial(_put_back, array, array.clone()))


def _is_plain(array: Any) -> bool:
    if isinstance(array, np.ndarray):
        return bool(array.flags.writeable)
    if type(array) is not torch.Tensor or array.layout != torch.strided:
        return False
    return array.is_contiguous() and not (array.requires_grad or array.is_meta or array.is_nested)


def _put_back(tensor: torch.Tensor, old: torch.Tensor) -> None:
    if (tensor.shape, tensor.device) == (old.shape, old.device) and not tensor.equal(old):
        tensor.copy_(old)


def _refill(container: Any, held: Any) -> None:
    def contents(each: Any) -> list[int]:
        return [*map(id, (*each, *each.values()) if isinstance(each, dict) else each)]

    if contents(container) != contents(held):  # Some cannot be changed at all.
        container.clear()
        (container.update if isinstance(container, (dict, set)) else container.extend)(held)


def _package(value: object) -> str:
    return str(type(value).__module__).partition(".")[0]


def _overrides(owner: object, hook: str) -> bool:
    usual = pl.Callback if isinstance(owner, pl.Callback) else pl.LightningModule
    return getattr(getattr(owner, hook), "__func__", None) is not getattr(usual, hook)


def _call(trainer: pl.Trainer, owner: object, hook: str) -> None:
    """What it logs is dropped."""
    module = trainer.lightning_module
    module._current_fx_name = hook
    with torch.no_grad():
        getattr(owner, hook)(*(() if owner is module else (trainer, module)))
    module._current_fx_name = None
    trainer._logger_connector.reset_results()
