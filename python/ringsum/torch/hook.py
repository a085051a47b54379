"""A communication hook that compresses the gradients of an existing DistributedDataParallel."""

import logging
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from ringsum.core.collectives import Collectives
from ringsum.core.saving import PathLike, Saved
from ringsum.core.step import Step
from ringsum.torch import private
from ringsum.torch.autograd import GradientHooks
from ringsum.torch.checkpoint import RingsumState, digest
from ringsum.torch.discards import Discards
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Exchange, ring_names
from ringsum.torch.memory import allocate
from ringsum.torch.optimizers import as_list, before_any_update, parameters_of
from ringsum.torch.placing import placed
from ringsum.torch.private import GradBucket
from ringsum.torch.scaling import Scaling, Untold
from ringsum.torch.support import NO_COMPILED_AUTOGRAD, check_parameters
from ringsum.torch.weak import WeakHook
from ringsum.torch.widths import for_optimizers, warn_of_harm, widths_of
from ringsum.torch.writing import writer_of

logger = logging.getLogger("ringsum")


class HookState:
    """Joins the job in lockstep: `model.register_comm_hook(HookState(model), ddp_hook)`.

    The rank and the number of workers are those of the model's process group. The other arguments
    and the attributes are as for `DataParallel`. Give `optimizer` if it is Muon, Adafactor or the
    like, which need more bits.
    """

    def __init__(
        self,
        model: DistributedDataParallel,
        *,
        optimizer: Optimizer | Sequence[Optimizer] = (),
        scaler: GradScaler | Untold | None = Untold.UNTOLD,
        quorum_timeout: float = 300.0,
        **settings: Any,
    ) -> None:
        _check(model, settings)
        parameters = {
            name: parameter
            for name, parameter in model.module.named_parameters()
            if parameter.requires_grad and name not in model.parameters_to_ignore
        }
        optimizers = as_list(optimizer)
        settings = for_optimizers(parameters, optimizers, settings) | {"lockstep": True}
        self._exchange, self.collectives = self.connect(model, parameters, quorum_timeout, settings)
        self.ring = self._exchange.ring
        self.last_step: Step | None = None
        self.after_step: Callable[[Step | None], None] = lambda _: None

        self._model = weakref.ref(model)
        self._allows_unused = model.find_unused_parameters or model.static_graph
        self._scaling = Scaling(scaler, "write HookState(model, scaler=scaler)")
        self._loss_scale = 1.0
        self._widths = widths_of(parameters, settings, self.ring.bits)
        self._results: dict[int, Tensor] = {}
        """By bucket: the memory for its averages, where they cannot overwrite its gradients."""
        self._buckets: list[tuple[Tensor, Tensor, Future[Tensor]]] = []
        """Each one's first parameter, its averages, and DDP's wait for it."""
        self._discards = Discards(self.ring, ring_names(parameters))
        self.ringsum_state = RingsumState(
            self.ring,
            model.module,
            None,
            self._discards.is_update_due,
            partial(digest, [*parameters.values()]),
        )
        gradients = GradientHooks(parameters.values(), WeakHook(self._discards.note_gradient))
        self._hooks: list[Any] = [gradients, self._discards, self._scaling, self.ringsum_state.hook]
        for each in optimizers:
            self._watch(each)
        if not optimizers:
            before_any_update(self._meet)

    @property
    def scaler(self) -> GradScaler | None:
        """It may be set later, for one that is made after the hook."""
        return self._scaling.scaler

    @scaler.setter
    def scaler(self, scaler: GradScaler | None) -> None:
        self._scaling.tell(scaler)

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
        merge: bool = False,
        is_result: bool = False,
    ) -> Saved:
        """As `DataParallel.save`. Every rank calls it."""
        write = writer_of(state)
        return self.collectives.save(write, path, remove=remove, merge=merge, is_result=is_result)

    def discard(self) -> None:
        """Says that the script has thrown the last step away. Every rank calls it."""
        self._discards.discard()

    def close(self) -> None:
        """Ends this worker. Exiting does it too."""
        self._widths = {}  # So no optimizer is met from now on.
        for hook in self._hooks:
            hook.remove()
        self.ring.close()

    def connect(
        self,
        model: DistributedDataParallel,
        parameters: Mapping[str, nn.Parameter],
        quorum_timeout: float,
        settings: dict[str, Any],
    ) -> tuple[Exchange, Collectives]:
        """`ringsum.replicas` overrides it."""
        settings = placed(settings, model.process_group, check_parameters(parameters))
        exchange = Exchange(model.module, parameters, {}, quorum_timeout, settings)
        return exchange, Collectives(exchange.ring)

    def _watch(self, optimizer: Optimizer) -> None:
        self._discards.watch(optimizer)
        if min(self._widths.values()) < 32:  # With no residual, the loss scale does not matter.
            self._scaling.guard(optimizer)

    def _meet(self, optimizer: Optimizer) -> None:
        """An optimizer that the hook was not given, before its first update of these weights."""
        is_new = optimizer not in self._discards.optimizers
        if is_new and not self._widths.keys().isdisjoint(parameters_of(optimizer)):
            warn_of_harm(optimizer, self._widths)
            self._watch(optimizer)

    def _add(self, bucket: GradBucket) -> Future[Tensor]:
        if bucket.index() == 0:
            self._buckets, self._loss_scale = [], self._scaling.loss_scale()
            self.ringsum_state.check_weights()
            self._discards.request_flush()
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
                is_unused = self._allows_unused and not _holds_any(gradient)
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
        if isinstance(outcome, Step):
            self.last_step, averages = outcome, self._exchange.averages(outcome, self._loss_scale)
            for first, buffer, future in self._buckets:
                future.set_result(averages[first] if buffer.is_sparse else buffer)
        else:
            # DDP cannot go on after an error in a hook, and would itself hand the script a NaN.
            self.last_step, averages = None, {}
            level = logging.WARNING if self.scaler is None else logging.INFO
            logger.log(level, "%s: %s", self.ring.name, str(outcome))
            for first, buffer, future in self._buckets:
                is_sparse = buffer.is_sparse
                future.set_result(
                    self._exchange.overflowed(first) if is_sparse else buffer.fill_(torch.inf)
                )
        self._discards.note_step(self.last_step, averages)
        self.after_step(self.last_step)


def _holds_any(gradient: Tensor) -> bool:
    """Its first row is usually enough."""
    return bool((gradient.dim() > 1 and gradient[:1].any()) or gradient.any())


def _check(model: DistributedDataParallel, settings: Mapping[str, Any]) -> None:
    if not isinstance(model, DistributedDataParallel):
        raise Unsupported(f"HookState needs a DistributedDataParallel, not {type(model)}")
    if getattr(model, "skip_all_reduce_unused_params", False):
        raise Unsupported("skip_all_reduce_unused_params hides a step's last bucket from hooks")
    if private.has_python_reducer(model):
        raise Unsupported(NO_COMPILED_AUTOGRAD)
    if dist.get_world_size(model.process_group) != dist.get_world_size() and "job" not in settings:
        raise Unsupported("this DDP spans only some ranks; give each group a job= of its own")


def ddp_hook(state: HookState, bucket: GradBucket) -> Future[Tensor]:
    """Averages a bucket over all ranks. Residuals belong to parameters, whatever their bucket."""
    if not isinstance(state, HookState):
        raise Unsupported("ddp_hook's state must be ringsum.torch.HookState(model)")
    return state._add(bucket)
