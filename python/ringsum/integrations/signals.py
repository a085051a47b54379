"""A signal only sets a flag, and the workers agree between two steps to answer it."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable
from functools import partial
from typing import Any

import torch
import torch.distributed as dist

_ANSWERED = signal.SIGTERM, signal.SIGUSR1
_received: set[int] = set()
"""Of the process, so that a signal which comes too late for one training ends the next."""


def note(number: int, *_: object) -> None:
    _received.add(number)


def has_come(number: int) -> bool:
    return number in _received


def forget(number: int) -> None:
    _received.discard(number)


def agree(device: torch.device) -> set[int]:
    """The signals that any worker has had. All call it."""
    counts = torch.tensor([int(each in _received) for each in _ANSWERED], device=device)
    dist.all_reduce(counts)
    return {each for each, count in zip(_ANSWERED, counts.tolist(), strict=True) if count}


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
