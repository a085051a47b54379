"""`DataParallel` for a process that is one of a replica's."""

import atexit
import os
import sys
import weakref
from collections.abc import Sequence
from functools import partial
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.optim import Optimizer

from ringsum import ending
from ringsum.collectives import Collectives
from ringsum.replicas import layout
from ringsum.replicas.exchange import ReplicaExchange
from ringsum.torch import backend, checkpoint, parallel, private
from ringsum.torch.guard import NOT_SYNCHRONIZED
from ringsum.torch.support import Unsupported


class _Collectives(Collectives):
    """Over every process. Those of replica w3 are called w3, w3.1, w3.2 and so on."""

    def __init__(self, ring: Any, quorum_timeout: float) -> None:
        super().__init__(ring)
        self._processes, self.quorum_timeout = ring.processes, quorum_timeout
        self.pin()
        ending.finish_at_exit(ring, self.finish)
        atexit.register(_part_at_exit, weakref.ref(ring))

    def gather_bytes(
        self, data: bytes, kind: str, timeout: float | None = None
    ) -> dict[str, bytes]:
        ours = backend._pack(self._processes.gather(f"a {kind}", data))
        gathered = {
            f"{name}.{rank}" if rank else name: part
            for name, parts in super().gather_bytes(ours, kind, timeout).items()
            for rank, part in enumerate(backend._unpack(parts) if parts else [b""])
        }
        self.members = tuple(gathered)
        return gathered


class _RingsumState(checkpoint.RingsumState):
    def _has_changed_since_read(self) -> bool:
        """The first process's answer, since all must write their residuals off or none."""
        own = super()._has_changed_since_read
        if not private.is_fully_sharded(self._parameters[0]):
            return own()
        return self._ring.processes.call("load_state_dict", lambda _: own())  # type: ignore[attr-defined,no-any-return]

    def _digest(self) -> int:
        """Of each sharded parameter's first row, which the first process has in any sharding."""
        if not private.is_fully_sharded(self._parameters[0]):
            return super()._digest()
        shards: list[Any] = self._parameters

        def digest(_: object) -> int:
            rows = [private.local(p).narrow(p.placements[0].dim, 0, 1) for p in shards if p.numel()]
            return checkpoint.digest(rows)

        return self._ring.processes.call("ringsum_state", digest)  # type: ignore[attr-defined,no-any-return]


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
    """

    _Exchange, _RingsumState = ReplicaExchange, _RingsumState  # type: ignore[assignment]
    _check_parameters = staticmethod(layout.check_shards)  # type: ignore[assignment]
    _collectives_for = staticmethod(_Collectives)

    def __init__(
        self,
        module: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        *,
        own_ranks: bool = False,
        **settings: Any,
    ) -> None:
        held = layout.Layout(module, optimizer if isinstance(optimizer, Sequence) else [optimizer])
        self._sharded = tuple(held.sharded_modules)
        self._own_ranks, self._is_checked = own_ranks, False
        self._has_graph = False
        """A forward pass of this step has kept its graph."""
        self._reshard()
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
        super().__init__(module, optimizer, layout=held, **settings)
        note_load = self._progress._after_loading
        for each in held.zero:  # It fills its shard's state with no call that a hook would see.
            self._hooks += [each.register_load_state_dict_post_hook(lambda z: note_load(z.optim))]

    @property
    def is_leader(self) -> bool:
        """Use it for `rank == 0`. It is true on the first process of the replica that leads."""
        return self.leads and self._exchange.ring.processes.rank == 0  # type: ignore[attr-defined]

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

    def replay(self) -> bool:
        return not (self._sharded and self._has_graph) and super().replay()

    @torch.compiler.disable
    def _after_forward(self, outputs: Any, inputs: Any, marks: Any) -> Any:
        """FSDP keeps what it has accumulated and not reduced, until a whole backward pass."""
        if self._sharded and self._has_graph and not self._takes_part:
            return outputs
        self._has_graph |= self._takes_part and torch.is_grad_enabled()
        return super()._after_forward(outputs, inputs, marks)

    @torch.compiler.disable
    def _on_gradient(self, leaf: Tensor) -> None:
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
            each.reshard()


def _part_at_exit(reference: "weakref.ref[Any]") -> None:
    """One that calls `sys.exit(1)` must not wait for others that wait for it in a collective."""
    if (ring := reference()) is not None and not hasattr(sys, "last_value"):
        ring.go_alone()
        if ring.processes.rank:
            ending.forget(ring)
