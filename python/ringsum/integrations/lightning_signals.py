"""Has Lightning answer SIGTERM, and Slurm's SIGUSR1, at one place on all workers.

Its own handlers make collectives and save wherever each worker happens to be, even in an update.
"""

import logging
import os
import re
import signal
import subprocess
from functools import partial
from pathlib import Path

from ringsum.integrations import signals
from ringsum.integrations.strategy import fabric, pl

logger = logging.getLogger("ringsum")


def answer_between_steps(trainer: pl.Trainer) -> None:
    """No hook follows a step's validation, or an epoch's end, so the loops' methods get one."""
    vars(trainer._signal_connector)["_sigterm_notifier_fn"] = signals.note
    vars(trainer.fit_loop)["on_advance_end"] = partial(_end_epoch, trainer)
    vars(trainer.fit_loop.epoch_loop)["on_advance_end"] = partial(_end_batch, trainer)


def catch_slurms_warning() -> None:
    is_slurm = fabric.plugins.environments.SLURMEnvironment.detect()
    if is_slurm and signal.getsignal(signal.SIGUSR1) == signal.SIG_DFL:
        signal.signal(signal.SIGUSR1, signals.note)


def _end_batch(trainer: pl.Trainer, *arguments: object) -> None:
    loop = trainer.fit_loop.epoch_loop
    type(loop).on_advance_end(loop, *arguments)
    if not (loop._should_accumulate() or loop.done):
        _answer(trainer)


def _end_epoch(trainer: pl.Trainer) -> None:
    loop = trainer.fit_loop
    type(loop).on_advance_end(loop)
    if not loop.done:
        _answer(trainer)


def _answer(trainer: pl.Trainer) -> None:
    received = signals.agree(trainer.strategy.root_device)
    if signal.SIGUSR1 in received:
        _requeue(trainer)
        signals.forget(signal.SIGUSR1)
    if signal.SIGTERM in received:
        signals.forget(signal.SIGTERM)
        logger.warning("Received SIGTERM, so all workers end after step %d", trainer.global_step)
        trainer._signal_connector.received_sigterm = True
        raise pl.utilities.exceptions.SIGTERMException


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
