"""At an epoch's end, each value that Lightning has logged is reduced with its own kind.

Lightning reduces them in the order in which this process first logged them. A worker that has
restarted, or taken a copy, has another order, and lacks those of the batches that it missed.
"""

from collections import ChainMap
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Any

from ringsum.integrations.job import Job, overriding
from ringsum.integrations.lightning_names import pl

_result = pl.trainer.connectors.logger_connector.result
_BORROWED = "another worker's "


def reduce_by_name(trainer: pl.Trainer, job: Job) -> None:
    logs, training = trainer._logger_connector, trainer.fit_loop.epoch_loop
    vars(logs)["epoch_end_reached"] = partial(_agree, job, trainer)
    for loop in training, training.val_loop, trainer.validate_loop, trainer.test_loop:
        vars(loop._results)["update_metrics"] = partial(_update, loop._results)
        vars(loop._results)["_get_cache"] = partial(_compute, job)


def _update(results: Any, key: str, *args: Any) -> None:
    """What the hooks at an epoch's end log is in that epoch's order, and not an earlier one's."""
    if results[key].has_reset:
        results[key] = results.pop(key)
    type(results).update_metrics(results, key, *args)


def _compute(job: Job, logged: Any, on_step: bool) -> Any:
    """The calls bear the value's name, so that any that are still out of order raise."""

    def gather(usual: Callable[..., Any], own: Any, what: str) -> Any:
        return usual(own, f"{what} of {logged.meta.name}")

    if on_step or logged._computed is not None:
        return _result._ResultCollection._get_cache(logged, on_step)
    with overriding(job, gather_tensors=partial(gather, job.gather_tensors)):
        return _result._ResultCollection._get_cache(logged, on_step)


def _agree(job: Job, trainer: pl.Trainer) -> None:
    """Gives all workers the same values to reduce, in one order. The reductions stay where they
    are, since rank 0's progress bar makes some before the hooks, and the others after them."""
    type(trainer._logger_connector).epoch_end_reached(trainer._logger_connector)
    results: Any = trainer._results
    if results is None or trainer.sanity_checking:
        return
    if not (own := {key: each for key, each in results.valid_items() if _is_due(each)}):
        return
    metas = {key: (replace(each.meta, _sync=None), each.is_tensor) for key, each in own.items()}
    parts = [*job.gather(metas, "logged names").values()]
    agreed = ChainMap(*reversed(parts))
    for key in own.keys() - agreed.keys():  # This worker only listens.
        own[key].has_reset = True
    for key, (meta, is_tensor) in agreed.items():
        logged = own[key] if key in own else _empty(trainer, meta, is_tensor)
        if is_tensor and meta.is_mean_reduction and not all(key in each for each in parts):
            logged.cumulated_batch_size = logged.cumulated_batch_size.float()
        place = key if key in own else _BORROWED + key
        results.pop(place, None)
        results[place] = logged


def _is_due(logged: Any) -> bool:
    if not logged.meta.on_epoch or logged._computed is not None:
        return False
    if logged.is_tensor:
        return bool(logged.meta.sync.should and not logged.meta.sync.rank_zero_only)
    return bool(logged.value.sync_on_compute)


def _empty(trainer: pl.Trainer, meta: Any, is_tensor: bool) -> Any:
    """It takes part in the reduction, and adds nothing."""
    meta.sync = _result._Sync(_should=True, fn=trainer.strategy.reduce)
    logged: Any = _result._ResultMetric(meta, is_tensor)
    logged._update_count = 1
    if not is_tensor:
        logged.value = trainer.lightning_module.get_submodule(meta.metric_attribute)
    return logged.to(trainer.strategy.root_device)
