"""A communication hook that compresses the gradients of an existing DistributedDataParallel."""

import math
import os
import weakref
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, partial
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch.amp.grad_scaler import GradScaler
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from ringsum.core.collectives import Collectives
from ringsum.core.saving import PathLike, Saved
from ringsum.core.step import Step
from ringsum.torch import private
from ringsum.torch.checkpoint import RingsumState
from ringsum.torch.discards import Discards
from ringsum.torch.discovery import find_scaler, unwrap
from ringsum.torch.exchange import Exchange
from ringsum.torch.memory import allocate
from ringsum.torch.overflows import note_overflow
from ringsum.torch.private import GradBucket
from ringsum.torch.progress import has_gradient
from ringsum.torch.support import Unsupported
from ringsum.torch.updates import after_any_update, before_any_update
from ringsum.torch.widths import choose_bits, choose_tuning, watch_optimizers, widths_of
from ringsum.torch.writing import writer_of


class HookState:
    """Joins the job: `model.register_comm_hook(HookState(model), ddp_hook)`.

    DDP cannot go on without a rank, so neither does this ring. `scaler`, `quorum_timeout` and the
    settings for `ringsum.join` are as for `DataParallel`, and so are the attributes.
    Give `optimizer` if it is Muon, Adafactor or the like, which need more bits.
    """

    def __init__(
        self,
        model: DistributedDataParallel,
        *,
        optimizer: Optimizer | Sequence[Optimizer] = (),
        scaler: GradScaler | None = None,
        quorum_timeout: float = 300.0,
        **settings: Any,
    ) -> None:
        if not isinstance(model, DistributedDataParallel):
            raise Unsupported(f"HookState needs a DistributedDataParallel, not {type(model)}")
        if getattr(model, "skip_all_reduce_unused_params", False):
            raise Unsupported("skip_all_reduce_unused_params hides a step's last bucket from hooks")
        workers = dist.get_world_size(model.process_group)
        if workers != dist.get_world_size() and "job" not in settings:
            raise Unsupported("this DDP spans only some ranks; give each group a job= of its own")
        if settings.setdefault("min_workers", workers) != workers:
            raise Unsupported("DDP needs every rank; to lose some, use ringsum.torch.DataParallel")
        if settings.get("straggler_wait", "auto") not in ("auto", "inf", math.inf):
            raise Unsupported("DDP needs every rank; to skip some, use ringsum.torch.DataParallel")
        settings.setdefault("name", os.environ.get("RINGSUM_NAME") or f"w{dist.get_rank()}")
        settings |= {"workers": workers, "history": 0, "straggler_wait": "inf"}

        parameters = {
            name: parameter
            for name, parameter in model.module.named_parameters()
            if parameter.requires_grad and name not in model.parameters_to_ignore
        }
        optimizers = [*map(unwrap, optimizer if isinstance(optimizer, Sequence) else [optimizer])]
        settings["bits"] = choose_bits(parameters, optimizers, settings)
        settings["tuning"] = choose_tuning(optimizers, settings)
        self._exchange = Exchange(model.module, parameters, {}, quorum_timeout, settings)
        if not optimizers:
            widths = widths_of(parameters, settings, self._exchange.ring.bits)
            weakref.finalize(self, watch_optimizers(widths).remove)
        self._allows_unused = model.find_unused_parameters or model.static_graph
        self._model, self._given_scaler = weakref.ref(model), scaler
        self._loss_scale = 1.0
        self._results: dict[int, Tensor] = {}
        """By bucket: the memory for its averages, where they cannot overwrite its gradients."""
        self._buckets: list[tuple[Tensor, Tensor, Future[Tensor]]] = []
        """Each one's first parameter, its averages, and DDP's wait for it."""
        self.ring = self._exchange.ring
        self._collectives = Collectives(self.ring)
        self._collectives.quorum_timeout = quorum_timeout
        self._update = _Update(parameters.values())
        weakref.finalize(self, after_any_update.add(self._update.note).remove)
        self._discards, note = Discards(), partial(_note_gradient, weakref.ref(self))
        for hooks in before_any_update, after_any_update:
            weakref.finalize(self, hooks.add(self._discards.note_update).remove)
        for parameter in parameters.values():
            weakref.finalize(self, parameter.register_post_accumulate_grad_hook(note).remove)
        self.ringsum_state = RingsumState(self.ring, model.module, None, self._update.is_due)
        self._collectives.has_resumed = weakref.WeakMethod(self.ringsum_state._has_resumed)
        self.last_step: Step | None = None

    def state_dict(self) -> dict[str, Any]:
        """That of `ringsum_state`."""
        return self.ringsum_state.state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Every rank calls it, between the same two steps."""
        self.ringsum_state.load_state_dict(state)

    def save(
        self,
        state: Any,
        path: PathLike,
        *,
        remove: Iterable[PathLike] = (),
        # `Collectives.save` says what these two gain, why they are off, and when to give them.
        merge: bool = False,
        is_result: bool = False,
    ) -> Saved:
        """As `DataParallel.save`. Every rank calls it."""
        write = writer_of(state)
        return self._collectives.save(write, path, remove=remove, merge=merge, is_result=is_result)

    @cached_property
    def _scaler(self) -> GradScaler | None:
        scaler = self._given_scaler or find_scaler()
        return scaler if scaler is not None and scaler.is_enabled() else None

    def _add(self, bucket: GradBucket) -> Future[Tensor]:
        if bucket.index() == 0:
            self._buckets = []
            self._loss_scale = 1.0 if self._scaler is None else self._scaler.get_scale()
            self.ringsum_state.check_weights()
            self._discards.request_flush(self.ring)
            self._exchange.begin(private.weight_in_join(self._model()), self._loss_scale)
        buffer, parameters = bucket.buffer(), bucket.parameters()
        if buffer.is_sparse:  # It has the bucket to itself.
            result = buffer
            self._exchange.add(parameters[0], buffer)
        else:
            result = self._result(bucket.index(), buffer)
            shift = result.storage_offset() - buffer.storage_offset()
            for parameter, gradient in zip(parameters, bucket.gradients(), strict=True):
                place = gradient.shape, gradient.stride(), gradient.storage_offset() + shift
                # DDP gives us zeros for an unused parameter, and drops a sum that nobody used.
                is_unused = self._allows_unused and not gradient.any()
                own = None if is_unused else gradient
                self._exchange.add(parameter, own, result.as_strided(*place))
        future: Future[Tensor] = Future(devices=[buffer.device] if buffer.is_cuda else None)
        self._buckets.append((parameters[0], result, future))
        # A step commits whole or not at all, so no bucket is done before the last.
        if bucket.is_last():
            self._finish()
        return future

    def _result(self, index: int, buffer: Tensor) -> Tensor:
        """DDP takes a bucket's averages from whatever tensor we give it."""
        if self._exchange.bridge.overwrites_gradients:
            return buffer
        result = self._results.get(index)
        if result is None or (result.shape, result.dtype) != (buffer.shape, buffer.dtype):
            result = self._results[index] = allocate(buffer.shape, buffer.dtype)
        return result

    @torch.no_grad()
    def _finish(self) -> None:
        outcome = self._exchange.finish()
        self.last_step = outcome if isinstance(outcome, Step) else None
        self._update.has_gradients = isinstance(outcome, Step)
        if isinstance(outcome, Step):
            averages = self._exchange.averages(outcome, self._loss_scale)
            self._discards.note_step(outcome.number, averages)
            for first, buffer, future in self._buckets:
                future.set_result(averages[first] if buffer.is_sparse else buffer)
        else:
            # DDP cannot go on after an error in a hook, and would itself hand the script a NaN.
            note_overflow(self.ring.name, outcome, self._scaler)
            for first, buffer, future in self._buckets:
                is_sparse = buffer.is_sparse
                future.set_result(
                    self._exchange.overflowed(first) if is_sparse else buffer.fill_(torch.inf)
                )


class _Update:
    """Whether the script is between `backward()` and the step of any optimizer."""

    def __init__(self, parameters: Iterable[Tensor]) -> None:
        self.has_gradients = False
        self._parameters = set(parameters)

    def note(self, optimizer: Optimizer) -> None:
        if any(p in self._parameters for group in optimizer.param_groups for p in group["params"]):
            self.has_gradients = False

    def is_due(self) -> bool:
        return self.has_gradients and any(map(has_gradient, self._parameters))


@torch.compiler.disable
def _note_gradient(state: "weakref.ref[HookState]", leaf: Tensor) -> None:
    if (alive := state()) is not None:
        alive._discards.note_gradient(leaf, alive.ring)


def ddp_hook(state: HookState, bucket: GradBucket) -> Future[Tensor]:
    """Averages a bucket over all ranks. Residuals belong to parameters, whatever their bucket."""
    if not isinstance(state, HookState):
        raise Unsupported("ddp_hook's state must be ringsum.torch.HookState(model)")
    return state._add(bucket)
