"""The processes that make up this worker: which they are, what is refused, and their common end."""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import psutil
import torch.distributed as dist
from torch import nn

from ringsum.core import launchers
from ringsum.core.errors import Error, JoinError
from ringsum.core.settings import resolve
from ringsum.job.errors import JobError
from ringsum.job.machine import Parts
from ringsum.job.recipe import Recipe
from ringsum.job.replica.exchange import ReplicaExchange
from ringsum.job.replica.passes import Passes, ShardedTasks, ShardedTraining
from ringsum.job.replica.state import ShardedState, check_shard
from ringsum.replicas import fsdp, layout
from ringsum.replicas.place import Place
from ringsum.replicas.processes import Processes
from ringsum.torch import private
from ringsum.torch.support import check_parameters

_OWN_GROUP = (
    "a replica is restarted alone, so it must have a default process group of its own. Launch "
    "with `ringsum run --processes P --group replica`, or with `torchrun --standalone` and "
    "RINGSUM_REPLICA on each server, and give Job replica=torch.distributed.group.WORLD"
)
_OF_A_FLEET = "RINGSUM_COORDINATOR", "RINGSUM_NAME", "RINGSUM_RANK", "RINGSUM_WORKERS"
_NOBODY = {"coordinator": "nobody", "name": "w0", "workers": 1}
_FAILED = 1


class Replica:
    def __init__(self, group: Any, objects: Mapping[str, Any], options: Mapping[str, Any]) -> None:
        if not dist.is_initialized() or not isinstance(group, dist.ProcessGroup | int):
            raise JobError("replica= takes a process group or its size, after init_process_group()")
        if (group if isinstance(group, int) else group.size()) != dist.get_world_size():
            raise JobError(_OWN_GROUP)
        group = dist.group.WORLD
        self._place = Place(group, own_ranks=True)
        is_in_fleet = options.get("coordinator") or any(map(os.getenv, _OF_A_FLEET))
        if is_in_fleet and not self._place.is_separate:
            raise JobError(_OWN_GROUP)
        self.rank, self.size = group.rank(), group.size()
        self.is_alone = not self._place.is_separate
        self._sharded = fsdp.units(each for each in objects.values() if isinstance(each, nn.Module))
        self.is_sharded = bool(self._sharded)
        for each in self._sharded:
            fsdp.reshard(each)  # After a forward pass, `parameters()` would give whole copies.
        layout.check_layers(objects["model"])

    def check(
        self, parameters: Mapping[str, nn.Parameter], loss_scale: object, start_from: object
    ) -> None:
        """`parameters` are those whose gradients are summed."""
        check_parameters({name: private.local(each) for name, each in parameters.items()})
        is_sharded = [private.local(each) is not each for each in parameters.values()]
        if not self._sharded and not any(is_sharded):
            return
        for name, parameter in parameters.items():
            check_shard(f"parameter {name}", parameter, self.size)
        if not self._sharded:
            raise JobError("the model has DTensors that fully_shard has not made; shard with that")
        if not hasattr(self._sharded[0], "reset_iter_state"):
            raise JobError(
                "this PyTorch's fully_shard cannot go on after a batch has failed, as it lacks "
                "reset_iter_state(). Upgrade it, or leave the model whole"
            )
        if loss_scale:
            raise JobError("loss_scale is for a whole model; under fully_shard, train in bfloat16")
        if start_from:
            raise JobError(
                "start_from is for a whole model; under fully_shard, load the weights before you "
                "make the Job"
            )

    def settings(self, options: Mapping[str, Any]) -> dict[str, Any]:
        """For `join`."""
        name, rank, workers = launchers.place()
        return {**({} if self.is_alone else dict(name=name, rank=rank, workers=workers)), **options}

    @contextmanager
    def together(self, options: Mapping[str, Any]) -> Iterator[Parts]:
        """Around the whole run. A process that is stopped is as silent as a worker can be."""
        given = resolve(shares_model=True, **{**options, **(_NOBODY if self.is_alone else {})})
        self.step_timeout = given.step_timeout
        try:
            self.processes = Processes(
                given.name, self._place, given.heartbeat_timeout, given.step_timeout, _FAILED
            )
        except (RuntimeError, OSError, EOFError, psutil.Error) as error:
            raise JoinError(
                f"the processes of {given.name} could not meet, as when one has died: {error}"
            ) from error
        self._passes = Passes(self.processes, self._sharded)
        try:
            with self.failing_together(), self._passes.guarding():
                yield self._parts()
        finally:
            self.processes.close()

    @contextmanager
    def failing_together(self) -> Iterator[None]:
        """All end with the same code, and none blames the script for what a death has caused."""
        try:
            yield
        except Exception as error:
            own = Error(f"process {self.rank} of {self.processes.name} raised {error!r}")
            own.__cause__ = error
            self.processes.fail(error if isinstance(error, Error) else own)
            raise

    def connect(
        self,
        recipe: Recipe,
        sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> ReplicaExchange:
        self.exchange = ReplicaExchange(
            self.processes, self._sharded, recipe, sizes, quorum_timeout, settings
        )
        return self.exchange

    def _parts(self) -> Parts:
        if not self._sharded:
            return Parts()
        return Parts(
            lambda *parts: ShardedTraining(self._passes, *parts),
            lambda *parts: ShardedTasks(self._passes, *parts),
            lambda objects: ShardedState(objects, self.rank, self.size),
        )
