"""Which of a replica's processes work on the same batches, and the layouts that are refused."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import torch.distributed as dist
from torch import nn

from ringsum.job.errors import JobError
from ringsum.replicas import fsdp
from ringsum.replicas.shards import PACKED, cuts_of, is_dtensor

_MESH = (
    'Give Job replica=mesh, with mesh_dim_names=("dp", "tp"). Give parallelize_module mesh["tp"], '
    'and then fully_shard mesh["dp"]'
)


class Teams:
    """A team is the processes along the mesh's dimension "tp", or else one process.

    Its first process is its *captain*, which alone has a seat in the ledger, and reads batches.
    """

    def __init__(self, mesh: Any) -> None:
        """Without a mesh, it is given None."""
        self.captains, self.group = [*range(dist.get_world_size())], None
        """Each process's captain. The process group of this team, if that has several."""
        for at, name in enumerate((mesh and mesh.mesh_dim_names) or ()):
            if mesh.size(at) == 1:
                continue
            if name == "tp":
                self.group = mesh.get_group(at)
                for team in mesh.mesh.movedim(at, -1).reshape(-1, mesh.size(at)).tolist():
                    self.captains = [min(team) if x in team else x for x in self.captains]
            elif "dp" not in name and name not in ("replicate", "shard"):
                raise JobError(
                    f'the mesh has a dimension {name!r}. Name it "tp" if its processes work on one '
                    'batch, or give it "dp" in its name if each has its own. Job has no pipeline, '
                    "context or expert parallelism"
                )
        self.seated = sorted({*self.captains})
        self.order = [*dict.fromkeys([*self.seated, *range(len(self.captains))])]
        """The processes' ranks, with the captains' first."""
        self.captain = self.captains[dist.get_rank()]
        self.is_captain = self.captain == dist.get_rank()
        places = [self.captains[:rank].count(each) for rank, each in enumerate(self.captains)]
        self.likes = [rank for rank, each in enumerate(places) if each == places[dist.get_rank()]]
        """Those that have this process's place, each in its team."""

    def check(self, modules: Mapping[str, nn.Module], sharded: Sequence[Any]) -> None:
        """Besides what `fully_shard` does, only a team may cut a tensor."""
        meshes: dict[object, list[int]] = {}
        for each in sharded:
            meshes |= fsdp.meshes_of(each)
            if problem := fsdp.unusable_setting(each, len(self.seated)):
                raise JobError(f"Job cannot follow fully_shard with {problem}")
        for root, module in modules.items():
            parameter: Any
            for name, parameter in module.named_parameters(root):
                ranks = meshes.get(parameter, [])
                groups = parameter.device_mesh.get_all_groups() if is_dtensor(parameter) else []
                others = math.prod(each.size() for each in groups if each is not self.group)
                is_over_teams = sorted(self.captains[rank] for rank in ranks) == self.seated
                if others != max(1, len(ranks)) or (ranks and not is_over_teams):
                    raise JobError(f"{name} is not cut as the replica's mesh says. {_MESH}")
                if groups and cuts_of(parameter) is None:
                    raise JobError(f"{name} {PACKED}")
            for name, buffer in module.state_dict(prefix=f"{root}.", keep_vars=True).items():
                if is_dtensor(buffer) and not isinstance(buffer, nn.Parameter):
                    raise JobError(
                        f"the buffer {name} is a DTensor, and cannot be averaged. Keep it a plain "
                        "tensor, or register it with persistent=False"
                    )
