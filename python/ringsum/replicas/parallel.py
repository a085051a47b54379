"""`DataParallel` for a process that is one of a replica's."""

import os
import zlib
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any, NoReturn

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum.core.saving import PathLike, Saved
from ringsum.core.step import Array
from ringsum.replicas import layout, loading, writing
from ringsum.replicas.batches import Batches
from ringsum.replicas.collectives import ReplicaCollectives
from ringsum.replicas.exchange import ReplicaExchange
from ringsum.torch import checkpoint, parallel, private
from ringsum.torch.guard import NOT_SYNCHRONIZED
from ringsum.torch.progress import forget_step
from ringsum.torch.support import Unsupported
from ringsum.torch.writing import writer_of


class _RingsumState(checkpoint.RingsumState):
    def check_step(self) -> None:
        """Each process writes a file of its own, so the optimizer's step vouches for no shard."""
        progress = self._progress
        is_ours = progress and progress.source == "ringsum_state"
        if progress and is_ours and self._awaits_weights and self.has_other_weights():
            raise Unsupported(
                f"the ringsum_state of step {progress.step} was saved with other weights than "
                "these, which may be shards of several steps. Load another checkpoint, and save "
                "with model.save(). If they were changed on purpose, set model.step"
            )

    def _has_changed_since_read(self) -> bool:
        """In any shard, since all must write their residuals off or none."""
        own = super()._has_changed_since_read()
        if not private.is_fully_sharded(self._parameters[0]):
            return own
        return any(self._ring.processes.gather("load_state_dict", own))  # type: ignore[attr-defined]

    def _digest(self) -> int:
        """That of the whole model, however it is sharded. Every shard has a part in it."""
        if not private.is_fully_sharded(self._parameters[0]):
            return super()._digest()
        processes = self._ring.processes  # type: ignore[attr-defined]
        own = [_sample(each, processes.rank, processes.size) for each in self._parameters]

        def digest(parts: list[list[tuple[Array, Array]]]) -> int:
            samples = []
            for shards in zip(*parts, strict=True):
                places, values = map(np.concatenate, zip(*shards, strict=True))
                samples.append(values[np.argsort(places)])
            return zlib.crc32(np.concatenate(samples).data)

        return processes.call("ringsum_state", digest, own)  # type: ignore[no-any-return]


def _sample(parameter: Any, rank: int, size: int) -> tuple[Array, Array]:
    """Of the values that `checkpoint.digest` takes, this shard's: their places, and themselves."""
    count, dimension = parameter.numel(), parameter.placements[0].dim
    places = np.arange(0, count, 1 + count // checkpoint.VALUES_SAMPLED)
    if not count:
        return places, np.empty(0, np.float32)
    indices = np.stack(np.unravel_index(places, parameter.shape))
    rows = -(-parameter.shape[dimension] // size)
    is_ours = indices[dimension] // rows == rank
    indices[dimension] -= rank * rows
    values = private.local(parameter).detach()[tuple(torch.from_numpy(indices[:, is_ours]))]
    return places[is_ours], values.float().cpu().numpy()


class _ZeroGroups:
    """A ZeroRedundancyOptimizer's settings, which a scheduler changes. Its shard follows them."""

    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer

    def state_dict(self) -> list[dict[str, Any]]:
        groups = self._optimizer.param_groups
        return [{key: value for key, value in each.items() if key != "params"} for each in groups]

    def load_state_dict(self, state: list[dict[str, Any]]) -> None:
        for group, saved in zip(self._optimizer.param_groups, state, strict=True):
            group.update(saved)


class DataParallel(parallel.DataParallel):
    """As `ringsum.torch.DataParallel`, where the default process group is one worker.

    `module` is the bare model, or one that `fully_shard` has sharded over that group. `.grad` is
    the average over all the processes of the step's members, or this process's shard of it.

    Args:
        own_ranks: The script gives each replica other data without `ringsum.replicas.rank()`.
        check_batches: Raise if all replicas give the model the same inputs in their first steps.
    """

    _Exchange, _RingsumState = ReplicaExchange, _RingsumState  # type: ignore[assignment]
    _check_parameters = staticmethod(layout.check_shards)  # type: ignore[assignment]
    _collectives_for = staticmethod(ReplicaCollectives)

    def __init__(
        self,
        module: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        *,
        # Admits a script that numbers its processes itself; there is no gain to measure. Off since
        # the check that it lifts catches replicas that all train on the same data. Turn it on for
        # replicas of different sizes, or data that is split by other means. See
        # journal/replicas.md.
        own_ranks: bool = False,
        check_batches: bool = True,
        **settings: Any,
    ) -> None:
        held = layout.Layout(module, optimizer if isinstance(optimizer, Sequence) else [optimizer])
        self._sharded = tuple(held.sharded_modules)
        self._zero, self._batches = tuple(held.zero), Batches()
        self._batches.steps_left *= check_batches
        self._own_ranks, self._is_checked = own_ranks, False
        self._has_graph = False
        """A forward pass of this step has kept its graph."""
        self._reshard()
        if self._sharded:
            writing.watch_shards()
        for each in held.zero:
            each.optimizer = each.optim  # So it passes for a wrapper of this process's shard.
        settings["also"] = [*settings.get("also", ()), *map(_ZeroGroups, held.zero)]
        name = f"w{layout.index()}"
        settings.setdefault("name", os.environ.get("RINGSUM_NAME") or name)
        # Under `torchrun --standalone`, every server has another id of its run.
        job = os.environ.get("RINGSUM_JOB") or os.environ.get("SLURM_JOB_ID") or "default"
        settings.setdefault("job", job)
        for tensor in [*module.parameters(), *module.buffers()]:
            if private.is_plain(tensor):
                dist.broadcast(shared := tensor.detach().contiguous(), 0)  # As DDP does.
                tensor.detach().copy_(shared)
        super().__init__(module, optimizer, layout=held, batches=self._batches, **settings)
        self._processes = processes = self._exchange.ring.processes  # type: ignore[attr-defined]
        self._carrying.wholes = {each.optim: each for each in held.zero}
        self._replica.on_all = lambda holds: all(processes.gather("a look at the copy", holds))
        if self._replica.joined_late:
            loading.excuse_set_up(processes.name, module, self._replica)
        for each in self._replica.optimizers:
            self._hooks += [each.register_state_dict_post_hook(self._after_saving)]
        note_load = self._progress._after_loading
        for each in held.zero:  # It fills its shard's state with no call that a hook would see.
            self._hooks += [each.register_load_state_dict_post_hook(lambda z: note_load(z.optim))]

    @property
    def is_leader(self) -> bool:
        """Use it for `rank == 0`. It is true on the first process of the replica that leads."""
        if not self.leads or self._processes.rank:
            return False
        return not self._progress.uses_leader or self.collectives.is_leader  # Or it is in set-up.

    @property
    def leads(self) -> bool:
        """True on every process of one live replica, for a save that they all take part in."""
        return super().is_leader

    @property
    def leader(self) -> NoReturn:
        raise Unsupported(
            "the default group is this replica alone, so the leader has no rank in it; use "
            "model.collectives.broadcast(values, model.collectives.leader)"
        )

    def save(self, state: Any, path: PathLike, **options: Any) -> Saved:
        """Every process of every replica calls it. One replica writes its first process's `state`,
        with sharded tensors made whole. A function is called on all of that replica's processes,
        with a folder for them to fill."""
        is_function = writer_of(state) is state
        write = state if is_function else writing.WholeState(state, self._processes)
        return super().save(write, path, **options)

    def weigh(self, weight: float) -> None:
        """FSDP calls no gradient hook in a pass that it does not reduce, so we ask it."""
        is_changed = self._is_weighed and float(weight) != self._weight
        if is_changed and any(map(private.holds_unreduced, self._sharded)):
            raise Unsupported(parallel.ONE_WEIGHT)
        super().weigh(weight)

    def replay(self) -> bool:
        return not (self._sharded and self._has_graph) and super().replay()

    @torch.compiler.disable
    def _after_forward(self, outputs: Any, inputs: Any, marks: Any) -> Any:
        """FSDP keeps what it has accumulated and not reduced, until a whole backward pass."""
        if torch.is_grad_enabled():
            self._batches.note(inputs)
        if self._sharded and self._has_graph and not self._takes_part:
            return outputs
        self._has_graph |= self._takes_part and torch.is_grad_enabled()
        return super()._after_forward(outputs, inputs, marks)

    @torch.compiler.disable
    def _on_gradient(self, leaf: Tensor) -> None:
        self._carrying.note_gradient()
        if not self._sharded or (self._pass and self._pass.is_current()):
            super()._on_gradient(leaf)
        elif not all(map(private.reduces_gradients, self._sharded)):
            self._guard.objection = NOT_SYNCHRONIZED
        elif self._is_behind() or self._replica.is_half_loaded:
            # To copy the model reshards it, which must wait until FSDP's backward pass is over.
            private.call_at_end(partial(super()._on_gradient, leaf))
        else:
            super()._on_gradient(leaf)

    def _before_pass(self) -> None:
        if self._listener is not None:
            raise Unsupported(
                "a replica cannot use a ringsum.torch.Loader; use a DataLoader with a "
                "DistributedSampler, in a loop over model.steps()"
            )
        super()._before_pass()
        # ZeRO does this in step() and in a save, so a leader's would differ from the others'.
        for each in self._zero:
            _ZeroGroups(each.optim).load_state_dict(_ZeroGroups(each).state_dict())
        if self._sharded and self._replica.scaler is not None:
            raise Unsupported("a sharded replica cannot use a GradScaler; train in bfloat16")

    def _begin(self) -> None:
        if not self._is_checked:
            layout.check_data(self._own_ranks)
            if any(map(private.has_own_divisor, self._sharded)):
                raise Unsupported(
                    "ringsum averages over the processes that count in a step, so leave out "
                    "set_gradient_divide_factor(), and scale the loss or use model.weigh()"
                )
            self._is_checked = True
        super()._begin()

    def _deliver(self, *args: Any) -> None:
        """After a forward pass with no backward pass, FSDP would go on with the old weights."""
        self._has_graph = False
        self._reshard()
        super()._deliver(*args)

    def _reshard(self) -> None:
        for each in self._sharded:
            private.reshard(each)

    def _leads(self) -> bool:
        return self.collectives.leads  # type: ignore[attr-defined,no-any-return]

    def _updated(self) -> Iterable[Tensor]:
        """A GradScaler looks at all of a ZeRO optimizer's, and not only at this process's shard."""
        groups = [group for each in self._zero for group in each.param_groups]
        return [*super()._updated(), *(p for group in groups for p in group["params"])]

    def _after_saving(self, _: Optimizer, state: dict[str, Any]) -> None:
        """A restarted script's set-up must ask its checkpoint for no more than the first did."""
        if self._replica.joined_late and not self._has_looped:
            forget_step(state["param_groups"][0])
