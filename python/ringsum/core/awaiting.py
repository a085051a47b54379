"""Runs the function that a save is given, until all that it writes has been written."""

import inspect
import multiprocessing
import pickle
import subprocess
import sys
import threading
from collections.abc import Callable
from dataclasses import dataclass
from multiprocessing.process import BaseProcess
from typing import Any

from ringsum.core.calls import is_saving

Check = Callable[[str], object]
"""Reads a draft back. It raises, or returns False, if the draft is not whole."""


@dataclass
class OwnWriter:
    """A function of ringsum's choosing. It raises every error, so its files need no `Check`."""

    write: Callable[[str], object]

    def __call__(self, draft: str) -> object:
        return self.write(draft)


def is_confirmable(write: Callable[[str], object], check: Check | None) -> bool:
    return check is not None or isinstance(write, OwnWriter)


def fill(write: Callable[[str], object], draft: str) -> Any:
    """Calls a save's function, and waits for what that has left to write in the background."""
    value = _call(write, draft)
    return pickle.loads(pickle.dumps(value)) if type(value) is dict else None


def read_back(check: Check | None, draft: str) -> None:
    verdict: Any = None if check is None else _call(check, draft)
    is_bool = str(getattr(verdict, "dtype", "")).endswith("bool")  # Of NumPy or PyTorch.
    if verdict is False or (is_bool and not verdict.shape and not verdict):
        raise ValueError("its check returned False")


def _call(function: Callable[[str], object], draft: str) -> Any:
    before = is_saving.set(True)
    try:
        return _awaited(function(draft))
    finally:
        is_saving.reset(before)


def _awaited(value: Any) -> Any:
    if _is_a(value, "torch.distributed.checkpoint.state_dict_saver", "AsyncSaveResponse"):
        return _awaited(value.upload_completion)
    if _is_a(value, "torch._C", "Future"):
        return _awaited(value.wait())
    if _is_a(value, "multiprocessing.pool", "AsyncResult"):
        return _awaited(_result_of_a_pool(value, value.get))
    if _is_a(value, "multiprocessing.pool", "IMapIterator"):
        return [
            _awaited(*each) for each in iter(lambda: [_result_of_a_pool(value, value.next)], None)
        ]
    if callable(result := getattr(value, "result", None)):
        return _awaited(result())
    # With a `chunksize`, `imap` gives a generator, which waits for ever if its pool is terminated.
    may_hang = inspect.isgenerator(value) and value.__qualname__.startswith("Pool.imap")
    if (inspect.isgenerator(value) and not may_hang) or isinstance(value, list | tuple | set):
        return [_awaited(each) for each in value]
    # A thread that has died of a full disk looks like one that has finished.
    is_unsure = isinstance(value, threading.Thread | BaseProcess) or inspect.isawaitable(value)
    if may_hang or is_unsure or (isinstance(value, subprocess.Popen) and value.returncode != 0):
        raise TypeError(
            f"the function returned a {type(value).__name__}, which may not have written all. Wait "
            "for that in the function, raise if it failed, and return None. Or return a Future"
        )
    return value


def _result_of_a_pool(task: Any, get: Callable[[float], Any]) -> Any:
    """A pool that is terminated, as by the end of its `with` block, never says so to its tasks."""
    while True:
        has_ended = getattr(getattr(task, "_pool", None), "_state", None) == "TERMINATE"
        is_done = getattr(task, "_pool", None) is None
        try:
            return get(1)
        except multiprocessing.TimeoutError:
            if is_done:  # So the task itself has raised that.
                raise
            if has_ended:
                why = "the function's pool was terminated before its task had finished"
                raise RuntimeError(why) from None


def _is_a(value: object, module: str, name: str) -> bool:
    """Imports nothing, since whoever made such a value has."""
    return isinstance(value, getattr(sys.modules.get(module), name, ()))
