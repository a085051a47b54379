"""Has a framework write its checkpoint into a draft, which rank 0 then puts in place whole."""

import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cache

import torch.distributed as dist

from ringsum.core.awaiting import OwnWriter
from ringsum.core.errors import Error, SaveFailed, WorkerLost
from ringsum.core.saving import PathLike, Writer
from ringsum.integrations.hooks import Hooks


def writer(hooks: Hooks) -> Writer:
    """It makes no collective. Once a model has a ring, it is fenced if its run is replaced."""
    return hooks.states[0].collectives.writer if hooks.states else _unfenced()


def save_alone(
    hooks: Hooks, write: Callable[[str], object], path: PathLike, *, merge: bool = False
) -> None:
    """On rank 0. A replica's own `save` would wait for its other processes."""
    Writer.save(writer(hooks), OwnWriter(write), path, merge=merge)


@contextmanager
def filling(hooks: Hooks, path: PathLike) -> Iterator[str]:
    """Gives all workers one folder to write in. They leave the block once it has become `path`.

    If that exists, it keeps its other files, as it does under the frameworks themselves.
    """
    with failing_together(), ExitStack() as stack:
        draft = [""]
        with failing_together():
            if dist.get_rank() == 0:
                draft = [stack.enter_context(writer(hooks).drafting(path, merge=True))]
        dist.broadcast_object_list(draft)
        with failing_together():
            yield draft[0]


@contextmanager
def failing_together() -> Iterator[None]:
    """Waits for all workers at its end. If the block raised on any, all raise `SaveFailed`."""
    try:
        yield
    except WorkerLost:
        raise
    except Exception as error:
        _agree(error)
    else:
        _agree(None)


def _agree(error: Exception | None) -> None:
    name, own = f"w{dist.get_rank()}", error.args if isinstance(error, SaveFailed) else None
    if error is not None and own is None:
        own = f"a save failed on {name}: {type(error).__name__}: {error}", (name,), None
    outcomes = [own] * dist.get_world_size()
    try:
        dist.all_gather_object(outcomes, own)
    except Error as mismatch:  # The others had gone on to one of the framework's own collectives.
        if own is None or isinstance(mismatch, WorkerLost):
            raise
    if failure := next(filter(None, outcomes), None):
        raise SaveFailed(*failure) from error


@cache
def _unfenced() -> Writer:
    return Writer(f"w{os.environ['RANK']}")
