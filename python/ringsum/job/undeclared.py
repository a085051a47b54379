"""Refuses a scheduler that counts a new job's steps by itself, and that is in no checkpoint."""

import gc
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any
from unittest.mock import patch

from torch.nn import Module
from torch.optim.lr_scheduler import ExponentialLR, LRScheduler

from ringsum.job.errors import JobError
from ringsum.job.recipe import Recipe
from ringsum.job.state import encoded


@contextmanager
def refusing_undeclared_schedulers(recipe: Recipe) -> Iterator[None]:
    """Around an update. One that is told its place, as by `step(job.step)`, has nothing to lose."""
    with ExitStack() as patches:
        for scheduler in _schedulers_of(recipe):
            if not _is_saved(scheduler, recipe.objects):
                patches.enter_context(patch.object(scheduler, "step", partial(_step, scheduler)))
        yield


def _schedulers_of(recipe: Recipe) -> list[LRScheduler]:
    """An optimizer does not know its own. An `ExponentialLR` needs nothing but the last rate."""
    return [
        each
        for each in gc.get_objects()
        if issubclass(type(each), LRScheduler)
        and type(each) is not ExponentialLR
        and getattr(each, "optimizer", None) in recipe.optimizers
        and isinstance(vars(each).get("last_epoch"), int)
        and "step" not in vars(each)
    ]


def _is_saved(scheduler: LRScheduler, objects: Mapping[str, Any]) -> bool:
    """Its place shows in the state, or it belongs to an object whose own load may place it."""
    owners = (each for each in objects.values() if not isinstance(each, Module))
    owned = (part for each in owners for part in getattr(each, "__dict__", {}).values())
    if any(each is scheduler for each in (*objects.values(), *owned)):
        return True
    before = repr([encoded(*item)[0] for item in objects.items()])
    with patch.object(scheduler, "last_epoch", scheduler.last_epoch + 1):
        return before != repr([encoded(*item)[0] for item in objects.items()])


def _step(scheduler: LRScheduler, *arguments: Any, **named: Any) -> Any:
    if not (arguments or named):
        raise JobError(
            f"update() steps a {type(scheduler).__name__} that is not in the job's state, so a "
            'fault would start it again. Give Job state={"scheduler": scheduler}'
        )
    return type(scheduler).step(scheduler, *arguments, **named)
