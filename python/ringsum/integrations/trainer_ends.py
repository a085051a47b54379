"""Trainer saves by steps before an epoch's evaluation, and its own resume leaves that out."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from unittest.mock import patch

import transformers

from ringsum.integrations.trainer_place import Place

OWED = "owes_evaluation"
"""In our part of a checkpoint."""


def is_owed(trainer: transformers.Trainer, place: Place) -> bool:
    return place.precedes_the_epochs_end() and _evaluates_this_epoch(trainer)


@contextmanager
def evaluating_first(
    trainer: transformers.Trainer, place: Place, trial: Any, ignored: list[str] | None
) -> Iterator[None]:
    """After all callbacks' `on_train_begin`, where `eval_on_start` evaluates."""
    usual = trainer.callback_handler.on_train_begin

    def begin(*arguments: Any) -> Any:
        trainer.control = usual(*arguments)
        if _evaluates_this_epoch(trainer):
            place.load_generators()
            trainer._determine_best_metric(trainer._evaluate(trial, ignored), trial)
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
