"""Lets a worker restart in a script whose default group is Gloo's or NCCL's.

Such a group is made once, by all, so a restarted worker would wait for ever to join it. It gets a
stand-in instead, which has its rank and size. The group's own calls fail on the others too, once a
worker has died.
"""

import functools
import inspect
import logging
from collections.abc import Callable
from datetime import timedelta
from typing import Any, NoReturn

import torch.distributed as dist

from ringsum.core import keeping
from ringsum.core.set_up import SetUp
from ringsum.torch import private
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

_NAME = "ringsum_stand_in"
_WHY = (
    "this worker has restarted, and cannot join the process group that the job's first workers "
    'made. For collectives that survive a fault, call init_process_group("ringsum") instead'
)


class StandIn(dist.ProcessGroup):
    def __init__(self, rank: int, size: int) -> None:
        super().__init__(rank, size)
        self._set_up: SetUp | None = None

    def attach(self, set_up: SetUp) -> None:
        if set_up._is_founder():
            raise Unsupported(
                "this worker took itself for a restart, since the job's last run was still there, "
                "and so has not joined the process group. Launch the job again"
            )
        self._set_up = set_up

    def getBackendName(self) -> str:
        return _NAME

    def shutdown(self) -> None:
        pass

    def barrier(self, opts: Any = None) -> Any:
        """The others are past those of the set-up."""
        if self._set_up is not None and self._set_up.has_ended:
            self._refuse()
        return private.finished_work([])

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        raise Unsupported(_WHY)

    allreduce = allreduce_coalesced = reduce = broadcast = allgather = gather = _refuse
    all_gather_single = _allgather_base = send = recv = recv_anysource = scatter = _refuse
    alltoall = alltoall_base = all_to_all_single = _refuse
    reduce_scatter = reduce_scatter_single = _reduce_scatter_base = _refuse


def _create(_store: object, rank: int, size: int, _timeout: timedelta) -> StandIn:
    return StandIn(rank, size)


def _or_stand_in(usual: Callable[..., None], own: str) -> Callable[..., None]:
    @functools.wraps(usual)
    def init_process_group(*args: Any, **kwargs: Any) -> None:
        given = inspect.signature(usual).bind(*args, **kwargs).arguments
        notes = keeping.ask_job() if given.get("backend") != own else None
        if notes is None or not notes.has_foreign_group:
            return usual(*args, **kwargs)
        logger.warning(_WHY)
        dist.Backend.register_backend(_NAME, _create, devices=["cpu", "cuda"])
        private.skip_rendezvous_for(_NAME)
        kept = given.keys() & {"init_method", "timeout", "rank", "world_size"}
        return usual(_NAME, **{key: given[key] for key in kept})

    return init_process_group


def install(own: str) -> None:
    """`own` is the backend that a restarted worker can join."""
    dist.init_process_group = _or_stand_in(dist.init_process_group, own)
