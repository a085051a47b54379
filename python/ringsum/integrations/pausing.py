"""SIGTERM at any worker has Hugging Face's Trainer save after the step, and end for a restart."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import transformers

from ringsum.core import sigterm
from ringsum.integrations import signals


class Pausing(transformers.TrainerCallback):
    _is_between_epochs = is_agreed = False

    def on_epoch_begin(self, *_: Any, **__: Any) -> None:
        self._is_between_epochs = False

    def on_epoch_end(self, *_: Any, **__: Any) -> None:
        self._is_between_epochs = True

    def is_due(self, trainer: transformers.Trainer) -> bool:
        """All ask after the evaluation of a step or an epoch.

        A resume would not run the end of an epoch that has had its last step, nor stop early.
        """
        control = trainer.control
        is_ending = control.should_epoch_stop or float(trainer.state.epoch).is_integer()
        if control.should_training_stop or (is_ending and not self._is_between_epochs):
            return False
        self.is_agreed = signal.SIGTERM in signals.agree(trainer.args.device)
        return self.is_agreed


@contextmanager
def pausing_on_sigterm(trainer: transformers.Trainer) -> Iterator[Pausing | None]:
    """A script that has a handler of its own keeps it. One that never saves is simply ended."""
    if trainer.args.save_strategy == "no":
        yield None
        return
    trainer.add_callback(pausing := Pausing())
    is_ours = sigterm.catch(signals.note)
    try:
        yield pausing
    finally:
        trainer.remove_callback(pausing)
        if is_ours:  # A launcher's own signal may yet come, and must not cut the exit short.
            signal.signal(signal.SIGTERM, signal.SIG_IGN if pausing.is_agreed else signal.SIG_DFL)
