"""SIGTERM at any worker has Hugging Face's Trainer save after the step, and end for a restart."""

import logging
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
import transformers

from ringsum.core import sigterm
from ringsum.core.errors import LOST

logger = logging.getLogger("ringsum")


class _Pausing(transformers.TrainerCallback):
    is_signalled = False
    """Of the class, so that a signal which comes too late for one `train()` pauses the next."""
    is_agreed = False

    def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        dist.all_reduce(signalled := torch.tensor(int(self.is_signalled), device=args.device))
        self.is_agreed = bool(signalled) and not control.should_training_stop
        control.should_save |= self.is_agreed

    def on_save(self, args: Any, state: Any, *_: Any, **__: Any) -> None:
        if self.is_agreed:
            dist.barrier()  # Rank 0's callbacks may still be at work on the checkpoint.
            logger.warning("saved step %d after SIGTERM, and paused", state.global_step)
            raise SystemExit(LOST)


@contextmanager
def pausing_on_sigterm(trainer: transformers.Trainer) -> Iterator[None]:
    """A script that has a handler of its own keeps it. One that never saves is simply ended."""
    if trainer.args.save_strategy == "no":
        yield
        return
    trainer.add_callback(pausing := _Pausing())
    is_ours = sigterm.catch(lambda *_: setattr(_Pausing, "is_signalled", True))
    try:
        yield
    finally:
        trainer.remove_callback(pausing)
        if is_ours:  # A launcher's own signal may yet come, and must not cut the exit short.
            signal.signal(signal.SIGTERM, signal.SIG_IGN if pausing.is_agreed else signal.SIG_DFL)


def outlasting_sigterm(loader: Any) -> Any:
    """A scheduler signals a loader's processes too, and their death would come before the save."""
    plain = getattr(loader, "base_dataloader", loader)
    if getattr(plain.worker_init_fn, "func", None) is not _heed_only_the_parent:
        plain.worker_init_fn = partial(_heed_only_the_parent, plain.worker_init_fn)
    return loader


def _heed_only_the_parent(init: Callable[[int], None] | None, worker: int) -> None:
    """The parent ends its loader's processes by SIGTERM, so that cannot just be ignored."""
    parent = multiprocessing.parent_process()  # With a fork server, that is not the kernel's.

    def wait() -> None:
        while parent and signal.sigwaitinfo([signal.SIGTERM]).si_pid != parent.pid:
            pass
        os._exit(0)

    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    threading.Thread(target=wait, daemon=True).start()
    if init:
        init(worker)
