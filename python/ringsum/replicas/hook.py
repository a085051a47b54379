"""`HookState` for a process that is one of a replica's."""

from collections.abc import Mapping
from typing import Any, cast

import torch.distributed as dist
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel

from ringsum.core.collectives import Collectives
from ringsum.core.saving import PathLike, Saved
from ringsum.replicas.exchange import ReplicaExchange
from ringsum.replicas.layout import Layout
from ringsum.replicas.place import Place, group_of
from ringsum.replicas.writing import whole
from ringsum.torch import hook
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Exchange
from ringsum.torch.support import check_parameters


class HookState(hook.HookState):
    """As `ringsum.torch.HookState`, for a DDP over the whole job, where a replica is one worker.

    Args:
        replica: As for `ringsum.replicas.DataParallel`.
    """

    def __init__(
        self, model: DistributedDataParallel, *, replica: dist.ProcessGroup | int, **settings: Any
    ) -> None:
        self._replica = replica
        super().__init__(model, **settings)

    def connect(
        self,
        model: DistributedDataParallel,
        parameters: Mapping[str, nn.Parameter],
        quorum_timeout: float,
        settings: dict[str, Any],
    ) -> tuple[Exchange, Collectives]:
        if dist.get_world_size(model.process_group) != dist.get_world_size():
            raise Unsupported("with replica=, the DDP must still be over the default group")
        device = check_parameters(parameters)
        place = Place(group_of(self._replica, device), device, own_ranks=False)
        held = Layout(model.module, (), place.group)
        exchange = ReplicaExchange(place, held, parameters, {}, quorum_timeout, settings)
        self._processes = exchange.processes
        return cast(Exchange, exchange), exchange.collectives

    def save(self, state: Any, path: PathLike, **options: Any) -> Saved:
        """As `ringsum.replicas.DataParallel.save`."""
        return super().save(whole(state, self._processes), path, **options)

    def _result(self, buffer: Tensor) -> Tensor:
        """The ring reads the replica's sum, so a bucket can take its own averages."""
        return buffer

    def _overwrites_buckets(self) -> bool:
        return False
