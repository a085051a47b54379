"""Refuses the calls that mean the whole job under DDP, and here would mean one replica."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from types import FrameType

from ringsum.torch import private
from ringsum.torch.support import Unsupported

_COMBINING = ("all_reduce", "reduce", "all_gather", "gather", "all_to_all")
"""How those functions' names begin whose result has a part from every rank."""
_LIBRARIES = {"site-packages", "dist-packages"}
_is_local = ContextVar("is_local", default=False)


@contextmanager
def locally() -> Iterator[None]:
    """Calls of `torch.distributed` in here mean this replica. It is for those of a library, to
    which the script cannot give `group=`."""
    before = _is_local.set(True)
    try:
        yield
    finally:
        _is_local.reset(before)


def _check(function: str, caller: FrameType, is_named: bool) -> None:
    """PyTorch's own calls, as in FSDP or a sharded save, are about what the replica holds. A script
    that names the group means the replica too. An installed library, such as torchmetrics, names
    it for the whole job."""
    is_library = not _LIBRARIES.isdisjoint(caller.f_code.co_filename.split(os.sep))
    if is_named and (function == "get_rank" or not is_library):
        return
    if function == "get_rank":
        why = (
            "counts only this replica's processes, so every replica would have a rank 0 that "
            "saves, and all would train on the same samples. Give samplers and seeds "
            "ringsum.replicas.rank(), and save with model.save()"
        )
    elif function.lstrip("_").startswith(_COMBINING):
        why = "would cover only this replica. For the whole job, use model.collectives"
    else:
        return
    package = caller.f_globals.get("__name__", "").partition(".")[0]
    is_whole_job = "RINGSUM_REPLICA" not in os.environ or os.environ.get("RINGSUM_WORKERS") == "1"
    if not (package in ("torch", "ringsum") or is_whole_job or _is_local.get()):
        naming = "" if is_library else "give group=torch.distributed.group.WORLD, or "
        raise Unsupported(
            f"{caller.f_code.co_filename}, line {caller.f_lineno}: torch.distributed.{function}() "
            f"{why}. If this replica alone is meant, {naming}call it inside "
            "`with ringsum.replicas.locally():`"
        )


private.watch_default_group(_check)
