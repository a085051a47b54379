"""Waits for what a save's function has left to write in the background."""

import inspect
import subprocess
import sys
import threading
from multiprocessing.process import BaseProcess
from typing import Any


def awaited(value: Any) -> Any:
    """The outcome of a function that returned `value`. Raises if that failed, or cannot tell."""
    if _is_a(value, "torch.distributed.checkpoint.state_dict_saver", "AsyncSaveResponse"):
        return awaited(value.upload_completion)
    if _is_a(value, "torch._C", "Future"):
        return awaited(value.wait())
    if _is_a(value, "multiprocessing.pool", "AsyncResult"):
        return awaited(value.get())
    if callable(result := getattr(value, "result", None)):
        return awaited(result())
    is_lazy = inspect.isgenerator(value) or _is_a(value, "multiprocessing.pool", "IMapIterator")
    if is_lazy or isinstance(value, list | tuple | set):
        return [awaited(each) for each in value]
    is_program = isinstance(value, subprocess.Popen) and value.returncode != 0
    # A thread that has died of a full disk looks like one that has finished.
    if (
        is_program
        or isinstance(value, threading.Thread | BaseProcess)
        or inspect.isawaitable(value)
    ):
        raise TypeError(
            f"the function returned a {type(value).__name__}, which may not have written all. Wait "
            "for that in the function, raise if it failed, and return None. Or return a Future"
        )
    return value


def _is_a(value: object, module: str, name: str) -> bool:
    """Imports nothing, since whoever made such a value has."""
    return isinstance(value, getattr(sys.modules.get(module), name, ()))
