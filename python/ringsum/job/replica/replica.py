"""The processes that make up this worker: which they are, what is refused, and their common end."""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any

import psutil
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import DeviceMesh

from ringsum.core import launchers
from ringsum.core.errors import Error, JoinError
from ringsum.core.settings import resolve
from ringsum.job.errors import JobError
from ringsum.job.machine import Parts
from ringsum.job.replica.exchange import ReplicaExchange
from ringsum.job.replica.passes import Passes, ShardedTasks, ShardedTraining
from ringsum.job.replica.state import ShardedState
from ringsum.job.replica.teams import Teams
from ringsum.replicas import fsdp, layout
from ringsum.replicas.place import Place
from ringsum.replicas.processes import Processes
from ringsum.replicas.shards import is_dtensor
from ringsum.torch import private
from ringsum.torch.support import check_parameters

_OWN_GROUP = (
    "a replica is restarted alone, so it must have a default process group of its own. Launch "
    "with `ringsum run --processes P --group replica`, or with `torchrun --standalone` and "
    "RINGSUM_REPLICA on each server, and give Job that group, or a mesh of it, as replica="
)
_WHOLE_MESH = f"give replica= the mesh of all the default group, and no slice. And {_OWN_GROUP}"
_OF_A_FLEET = "RINGSUM_COORDINATOR", "RINGSUM_NAME", "RINGSUM_RANK", "RINGSUM_WORKERS"
_NOBODY = {"coordinator": "nobody", "name": "w0", "workers": 1}
_FAILED = 1


class Replica:
    def __init__(self, group: Any, objects: Mapping[str, Any], options: Mapping[str, Any]) -> None:
        if not dist.is_initialized() or not isinstance(group, dist.ProcessGroup | DeviceMesh | int):
            raise JobError(
                "replica= takes a process group, its size or a DeviceMesh, after "
                "init_process_group()"
            )
        if (group if isinstance(group, int) else group.size()) != dist.get_world_size():
            raise JobError(_WHOLE_MESH if isinstance(group, DeviceMesh) else _OWN_GROUP)
        device = next(objects["model"].parameters()).device
        self._place = Place(dist.group.WORLD, device, own_ranks=True)
        is_in_fleet = options.get("coordinator") or any(map(os.getenv, _OF_A_FLEET))
        if is_in_fleet and not self._place.is_separate:
            raise JobError(_OWN_GROUP)
        self.is_alone = not self._place.is_separate
        self._teams = teams = Teams(group if isinstance(group, DeviceMesh) else None)
        self.seat, self.seats = teams.order.index(dist.get_rank()), len(teams.seated)
        """A process that is no captain has a number beyond the seats, and so is dealt nothing."""
        self._modules = {k: v for k, v in objects.items() if isinstance(v, nn.Module)}
        self._sharded = fsdp.units(self._modules.values())
        for each in self._sharded:
            fsdp.reshard(each)  # After a forward pass, `parameters()` would give whole copies.
        parameters = (p for each in self._modules.values() for p in each.parameters())
        self.is_sharded = bool(teams.group) or any(map(is_dtensor, parameters))
        layout.check_layers(objects["model"])

    def check(self, parameters: Mapping[str, nn.Parameter], loss_scale: object) -> None:
        """`parameters` are those whose gradients are summed."""
        check_parameters({name: private.local(each) for name, each in parameters.items()})
        needs = {"reset_iter_state": self._sharded[:1], "register_pre_hook": [self._teams.group]}
        if lacking := [name for name, of in needs.items() if any(of) and not hasattr(of[0], name)]:
            raise JobError(
                f"this PyTorch lacks {lacking[0]}(), so a sharded model could not go on after a "
                "batch has failed. Upgrade to 2.14 or later, or leave the model whole"
            )
        if loss_scale and self.is_sharded:
            raise JobError("loss_scale is for a whole model; with a sharded one, train in bfloat16")

    def settings(self, options: Mapping[str, Any]) -> dict[str, Any]:
        """For `join`."""
        name, rank, workers = launchers.place()
        return {**({} if self.is_alone else dict(name=name, rank=rank, workers=workers)), **options}

    @contextmanager
    def together(self, options: Mapping[str, Any]) -> Iterator[Parts]:
        """Around the whole run. A process that is stopped is as silent as a worker can be."""
        self._teams.check(self._modules, self._sharded)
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
        self._passes = Passes(self.processes, self._teams, self._sharded)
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
            own = Error(f"process {self.processes.rank} of {self.processes.name} raised {error!r}")
            own.__cause__ = error
            self.processes.fail(error if isinstance(error, Error) else own)
            raise

    def connect(self, *terms: Any) -> ReplicaExchange:
        reshard = self._passes.reshard if self.is_sharded else None
        self.exchange = ReplicaExchange(self.processes, self._teams, reshard, *terms)
        return self.exchange

    def _parts(self) -> Parts:
        state, passes = partial(ShardedState, processes=self.processes), self._passes
        if not self.is_sharded:
            return Parts(state=state)
        return Parts(partial(ShardedTraining, passes), partial(ShardedTasks, passes), state)
