"""Trainer saves by steps before an epoch's evaluation, and its own resume leaves that out."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from unittest.mock import patch

import transformers

from ringsum.integrations.trainer_place import Place

OWED = "owes_evaluation"
"""In our part of a checkpoint."""
_OF_TRAINING = (
    "on_epoch_begin",
    "on_step_begin",
    "on_substep_end",
    "on_pre_optimizer_step",
    "on_optimizer_step",
    "on_step_end",
    "on_epoch_end",
)
_OF_EVALUATION = "on_prediction_step", "on_log", "on_evaluate"


def is_owed(trainer: transformers.Trainer, place: Place) -> bool:
    """A callback of the script's may need what the epoch has gathered, which no checkpoint has."""
    callbacks = trainer.callback_handler.callbacks
    if any(_has_own(each, _OF_TRAINING) and _has_own(each, _OF_EVALUATION) for each in callbacks):
        return False
    return place.precedes_the_epochs_end() and _evaluates_this_epoch(trainer)


@contextmanager
def evaluating_first(
    trainer: transformers.Trainer, place: Place, trial: Any, ignored: list[str] | None
) -> Iterator[None]:
    """After all callbacks' `on_train_begin`, in the place of `eval_on_start`'s evaluation."""
    usual, evaluate = trainer.callback_handler.on_train_begin, trainer._evaluate

    def unless_on_start(*arguments: Any, skip_scheduler: bool = False, **keywords: Any) -> Any:
        return None if skip_scheduler else evaluate(*arguments, **keywords)

    def begin(*arguments: Any) -> Any:
        trainer.control = usual(*arguments)
        if _evaluates_this_epoch(trainer):
            place.load_generators()
            trainer._determine_best_metric(evaluate(trial, ignored), trial)
            stack.enter_context(patch.object(trainer, "_evaluate", unless_on_start))
            if trainer.control.should_training_stop:  # Trainer looks only after a step.
                place.give_no_batches()
                stack.enter_context(patch.object(trainer, "_maybe_log_save_evaluate"))
        return trainer.control

    with ExitStack() as stack:
        stack.enter_context(patch.object(trainer.callback_handler, "on_train_begin", begin))
        yield


def _evaluates_this_epoch(trainer: transformers.Trainer) -> bool:
    args = trainer.args
    return bool(args.eval_strategy == "epoch" and args.eval_delay <= trainer.state.epoch)


def _has_own(callback: object, hooks: tuple[str, ...]) -> bool:
    modules = (getattr(getattr(callback, name, None), "__module__", "") for name in hooks)
    return not {str(each).partition(".")[0] for each in modules} <= {"transformers", "ringsum"}
