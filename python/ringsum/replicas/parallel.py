"""`DataParallel` for a process that is one of a replica's."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, cast

import torch
import torch.distributed as dist
from torch import nn
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer

from ringsum.core.collectives import Collectives
from ringsum.core.saving import PathLike, Saved
from ringsum.replicas import fsdp, layout
from ringsum.replicas.exchange import ReplicaExchange
from ringsum.replicas.place import Place, group_of
from ringsum.replicas.writing import ReplicaWriter, whole
from ringsum.torch import checkpoint, parallel, private
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Exchange
from ringsum.torch.follower import Follower
from ringsum.torch.optimizers import as_list
from ringsum.torch.replica import Tracked
from ringsum.torch.weak import WeakHook


class DataParallel(parallel.DataParallel):
    """As `ringsum.torch.DataParallel`, where a group of processes is one worker.

    `module` is the bare model, or one that `fully_shard` has sharded over that group. `.grad` is
    the average over all the processes of all replicas, or this process's shard of it.

    Args:
        replica: That group, or the number of processes in every replica. They are on one machine,
            and have consecutive ranks.
        own_ranks: Each replica has a default group of its own instead, and the script knows it.
    """

    def __init__(
        self,
        module: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        *,
        replica: dist.ProcessGroup | int | None = None,
        # Gains a launch with no process group across machines. Off since RANK and
        # torch.distributed then mean one replica, which a script for DDP does not expect. Turn it
        # on for a script that never takes them for the job's. See journal/replicas-in-lockstep.md.
        own_ranks: bool = False,
        **settings: Any,
    ) -> None:
        device = next((each.device for each in module.parameters()), torch.device("cpu"))
        self._place = place = Place(group_of(replica, device), device, own_ranks)
        self._layout = layout.Layout(module, as_list(optimizer), place.group)
        self._weighed: float | None = None
        self._check_scaler(settings.get("scaler"))
        self._reshard()
        first = dist.get_global_rank(place.group, 0)
        buffers = module.buffers() if settings.get("broadcast_buffers", True) else ()
        for tensor in [*module.parameters(), *buffers]:  # As DDP does.
            if private.is_plain(tensor):
                dist.broadcast(shared := tensor.detach().contiguous(), first, place.group)
                tensor.detach().copy_(shared)
        super().__init__(module, optimizer, **settings)
        if self._layout.sharded:
            self._accumulation.in_any_shard = self._in_any_shard
            self.ringsum_state.is_sharded = True
            cast(ReplicaWriter, self.collectives.writer).shards = self._trained
        for each in self._layout.sharded:
            self._hooks.append(each.register_forward_hook(WeakHook(self._after_forward)))

    @property
    def leads(self) -> bool:
        """True on every process of the first replica. `is_leader` is true only on its first."""
        return self.collectives.leads

    def call(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        output = super().call(function, *args, **kwargs)
        if self._layout.sharded and function is not self.module:
            self._after_forward(function, args, output)
        return output

    def save(self, state: Any, path: PathLike, **options: Any) -> Saved:
        """Every process of every replica calls it. The first replica writes its first process's
        `state`, with sharded tensors made whole. A function is called on all of that replica's
        processes, with a folder for them to fill."""
        digest = self.ringsum_state.trained_weights() if self._layout.sharded else None
        lineage = self.collectives.writer.lineage
        usual = lineage.weights
        try:
            lineage.weights = usual if digest is None else lambda: digest
            return super().save(whole(state, self._processes), path, **options)
        finally:
            lineage.weights = usual

    def weigh(self, weight: float) -> None:
        """FSDP calls no gradient hook in a pass that it does not reduce, so we ask it."""
        is_changed = self._weighed not in (None, float(weight))
        if is_changed and any(map(fsdp.holds_unreduced, self._layout.sharded)):
            raise Unsupported(parallel.ONE_WEIGHT)
        super().weigh(weight)
        self._weighed = float(weight)

    def track(self, part: Tracked) -> None:
        self._check_scaler(part)
        super().track(part)

    def check_model(self, parameters: Mapping[str, nn.Parameter]) -> None:
        layout.check_shards(parameters)

    def connect(
        self,
        parameters: Mapping[str, nn.Parameter],
        metadata_sizes: Mapping[str, int],
        settings: dict[str, Any],
    ) -> tuple[Exchange, Collectives]:
        self._trained = [*parameters.values()]
        for optimizer in self._layout.zero:
            self._replica.add_optimizer(optimizer.optim)
        terms = metadata_sizes, self.quorum_timeout, settings
        exchange = ReplicaExchange(self._place, self._layout, parameters, *terms)
        self._processes = exchange.processes
        return cast(Exchange, exchange), exchange.collectives

    def follow(self, follower: Follower) -> None:
        if self._layout.sharded:
            raise Unsupported(
                "fully_shard sums a replica's gradients before a Loader could leave out a spare "
                "batch's. Use a Job, or a DistributedSampler in a loop over model.steps()"
            )
        super().follow(follower)

    def is_summing(self) -> bool:
        """FSDP is asked once in a pass, and not about every layer at every gradient."""
        if not (self._pass and self._pass.is_current()):
            self._reduces = all(map(fsdp.reduces_gradients, self._layout.sharded))
        return super().is_summing() and self._reduces

    def after_step(self) -> None:
        self._weighed = None
        self._reshard()

    def digest(self) -> int:
        """That of the whole model, however it is sharded."""
        if not self._layout.sharded:
            return super().digest()
        self._processes.gather("ringsum_state", None)  # One that came alone would hang.
        return checkpoint.digest(cast(Any, each).detach().full_tensor() for each in self._trained)

    @torch.compiler.disable
    def _after_forward(self, _module: object, _inputs: object, output: object) -> None:
        """FSDP adds to a shard's `.grad` without calling the hooks that come before that."""
        for each in private.tensors_of(output):
            if each.requires_grad:
                each.register_hook(WeakHook(self._accumulation.look))

    def _in_any_shard(self, ours: list[bool]) -> list[bool]:
        theirs = self._processes.gather("a pass that may add to an earlier one", ours)
        return [*map(any, zip(*theirs, strict=True))]

    def _reshard(self) -> None:
        """After a forward pass with no backward pass, FSDP would go on with the old weights."""
        for each in self._layout.sharded:
            fsdp.reshard(each)

    def _check_scaler(self, scaler: object) -> None:
        if self._layout.sharded and isinstance(scaler, GradScaler) and scaler.is_enabled():
            raise Unsupported("a sharded replica cannot use a GradScaler; train in bfloat16")
