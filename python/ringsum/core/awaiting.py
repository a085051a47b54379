"""Runs the function that a save is given, until all that it writes has been written."""

import inspect
import multiprocessing
import pickle
import subprocess
import sys
import threading
from collections.abc import Callable
from multiprocessing.process import BaseProcess
from typing import Any

from ringsum.core.calls import is_saving
from ringsum.core.dropped_errors import raising_dropped_errors


def fill(write: Callable[[str], object], draft: str) -> Any:
    """Calls a save's function, and waits for what that has left to write in the background."""
    before = is_saving.set(True)
    try:
        with raising_dropped_errors(draft):
            value = _awaited(write(draft))
    finally:
        is_saving.reset(before)
    return pickle.loads(pickle.dumps(value)) if type(value) is dict else None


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
    if inspect.isgenerator(value) and (chunks := _chunks_of_a_pool(value)):
        return _awaited(chunks)
    if inspect.isgenerator(value) or isinstance(value, list | tuple | set):
        return [_awaited(each) for each in value]
    # A thread that has died of a full disk looks like one that has finished.
    is_unsure = isinstance(value, threading.Thread | BaseProcess) or inspect.isawaitable(value)
    if is_unsure or (isinstance(value, subprocess.Popen) and value.returncode != 0):
        raise TypeError(
            f"the function returned a {type(value).__name__}, which may not have written all. Wait "
            "for that in the function, raise if it failed, and return None. Or return a Future"
        )
    return value


def _chunks_of_a_pool(generator: Any) -> Any:
    """With a `chunksize`, `imap` hides its iterator in a generator expression."""
    frame = generator.gi_frame
    is_a_pools = frame and frame.f_globals.get("__name__") == "multiprocessing.pool"
    return frame.f_locals.get(".0") if is_a_pools else None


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
