"""Has Lightning answer SIGTERM, and Slurm's SIGUSR1, at one place on all workers.

Its own handlers make collectives and save wherever each worker happens to be, even in an update.
"""

import logging
import os
import re
import signal
import subprocess
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from ringsum.integrations import signals
from ringsum.integrations.strategy import fabric, pl

logger = logging.getLogger("ringsum")


def answer_between_steps(trainer: pl.Trainer) -> None:
    """Lightning has no hooks at these places, so the loops' methods get them."""
    answers, steps = _Answers(trainer), trainer.fit_loop.epoch_loop
    vars(trainer._signal_connector)["_sigterm_notifier_fn"] = answers.note
    vars(steps.batch_progress).update(
        increment_ready=answers.begin_batch, increment_processed=answers.end_update
    )
    vars(steps.val_loop).update(run=answers.validate, _evaluation_step=answers.validate_batch)
    vars(trainer.strategy)["pre_backward"] = answers.begin_update
    vars(steps)["on_advance_end"] = answers.end_batch
    vars(trainer.fit_loop)["on_advance_end"] = answers.end_epoch


def catch_slurms_warning() -> None:
    is_slurm = fabric.plugins.environments.SLURMEnvironment.detect()
    if is_slurm and signal.getsignal(signal.SIGUSR1) == signal.SIG_DFL:
        signal.signal(signal.SIGUSR1, signals.note)


class _ChildsEnd:
    """PyTorch raises wherever it is when a loader's process dies, as by a scheduler's SIGTERM.

    The loader raises too, once it is asked for a batch that it does not have.
    """

    def __init__(self, usual: Any) -> None:
        self._usual = usual
        self.answers: Callable[[], _Answers | None] = lambda: None

    def __call__(self, *arguments: object) -> None:
        try:
            self._usual(*arguments)
        except RuntimeError as error:
            if (answers := self.answers()) is None or not answers.holds_back(error):
                raise
            logger.warning("%s", error)


class _Answers:
    """The workers agree before a step's last hooks, so that all of them see `received_sigterm`."""

    def __init__(self, trainer: pl.Trainer) -> None:
        self._trainer, self._steps = trainer, trainer.fit_loop.epoch_loop
        self._agreed: set[int] = set()
        self._is_in_a_batch = self._is_updating = False
        self._held: RuntimeError | None = None
        self._is_cut_short = False
        """The script has answered SIGTERM with `should_stop`, so the fit has not finished."""

    def note(self, number: int, *_: object) -> None:
        if is_fit := self._trainer.state.fn == "fit":
            signals.note(number)
        # Workers cannot agree inside an evaluation, in which some may have more batches.
        if not is_fit or self._trainer.validating or self._is_in_a_batch:
            self._trainer._signal_connector.received_sigterm = True

    def holds_back(self, error: RuntimeError) -> bool:
        """Without a SIGTERM it is raised before the next read, which it might have to interrupt."""
        if self._is_updating:
            self._held = error
        return self._is_updating or self._has_sigterm()

    def begin_update(self, *arguments: object) -> None:
        self._is_updating = True
        type(strategy := self._trainer.strategy).pre_backward(strategy, *arguments)

    def begin_batch(self) -> None:
        """Until the update has ended, a worker sees its own signal, as under DDP."""
        type(progress := self._steps.batch_progress).increment_ready(progress)
        self._is_in_a_batch = True
        self._outlast_signalled_loaders()
        if signals.has_come(signal.SIGTERM):
            self._trainer._signal_connector.received_sigterm = True

    def end_update(self) -> None:
        self._is_updating = False
        self._is_in_a_batch = self._trainer._signal_connector.received_sigterm = False
        type(progress := self._steps.batch_progress).increment_processed(progress)
        if not self._steps._should_accumulate():
            self._agree()

    def validate(self) -> object:
        loop = self._steps.val_loop
        for loader in getattr(loop._combined_loader, "flattened", ()):
            _drop_dead_processes(loader)
        results = type(loop).run(loop)
        if not self._trainer.sanity_checking:
            self._agree()
        return results

    def validate_batch(self, *arguments: object) -> None:
        with self._going_on():
            type(loop := self._steps.val_loop)._evaluation_step(loop, *arguments)

    def end_batch(self, *arguments: object) -> None:
        self._is_cut_short = self._trainer.received_sigterm and self._trainer.should_stop
        with self._going_on():
            type(self._steps).on_advance_end(self._steps, *arguments)
        held, self._held = self._held, None
        if held and not self._has_sigterm():
            raise held
        if self._steps._should_accumulate():  # Lightning would not begin the step's next batch.
            self._trainer._signal_connector.received_sigterm = False
        elif not self._steps.done:
            self._answer()

    def end_epoch(self) -> None:
        loop = self._trainer.fit_loop
        with self._going_on():
            type(loop).on_advance_end(loop)
        if self._is_cut_short or not loop.done:
            self._agree()
            self._answer()

    @contextmanager
    def _going_on(self) -> Iterator[None]:
        """Those methods of Lightning's raise in their last line, if `received_sigterm`."""
        try:
            yield
        except pl.utilities.exceptions.SIGTERMException:
            if not self._trainer.received_sigterm:
                raise

    def _has_sigterm(self) -> bool:
        return bool(signals.has_come(signal.SIGTERM) or self._trainer.received_sigterm)

    def _outlast_signalled_loaders(self) -> None:
        handler = signal.getsignal(signal.SIGCHLD)
        if callable(handler) and threading.current_thread() is threading.main_thread():
            if not isinstance(handler, _ChildsEnd):
                signal.signal(signal.SIGCHLD, handler := _ChildsEnd(handler))
            handler.answers = weakref.ref(self)

    def _agree(self) -> None:
        self._agreed = signals.agree(self._trainer.strategy.root_device)
        self._trainer._signal_connector.received_sigterm = signal.SIGTERM in self._agreed

    def _answer(self) -> None:
        received, self._agreed, step = self._agreed, set(), self._trainer.global_step
        if signal.SIGUSR1 in received:
            _requeue(self._trainer)
            signals.forget(signal.SIGUSR1)
        if signal.SIGTERM in received:
            signals.forget(signal.SIGTERM)
            logger.warning("Received SIGTERM, so all workers end after step %d", step)
            raise pl.utilities.exceptions.SIGTERMException


def _drop_dead_processes(loader: Any) -> None:
    """A loader with `persistent_workers` then starts new ones."""
    processes = getattr(getattr(loader, "_iterator", None), "_workers", ())
    if not all(each.is_alive() for each in processes):
        loader._iterator._shutdown_workers()
        loader._iterator = None


def _requeue(trainer: pl.Trainer) -> None:
    """Under Slurm, Lightning resumes from the last file of such a name."""
    folder = Path(trainer.default_root_dir)
    found = (re.fullmatch(r"hpc_ckpt_(\d+)\.ckpt", each.name) for each in folder.glob("*"))
    last = max((int(match[1]) for match in found if match), default=0)
    trainer.save_checkpoint(folder / f"hpc_ckpt_{last + 1}.ckpt")
    for logger in trainer.loggers:
        logger.finalize("finished")
    if trainer.is_global_zero:
        array = [os.environ.get(f"SLURM_ARRAY_{part}_ID", "") for part in ("JOB", "TASK")]
        job = "_".join(array) if all(array) else os.environ["SLURM_JOB_ID"]
        subprocess.run(["scontrol", "requeue", job], check=False)
