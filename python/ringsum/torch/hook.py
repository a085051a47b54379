"""A communication hook that compresses the gradients of an existing DistributedDataParallel."""

import logging
import math
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.amp.grad_scaler import GradScaler
from torch.futures import Future
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from ringsum.core.collectives import Collectives
from ringsum.core.errors import BadInput
from ringsum.core.saving import PathLike, Saved
from ringsum.core.step import Step
from ringsum.core.widths import MUON_BITS
from ringsum.torch import fingerprint, private
from ringsum.torch.accumulation import Accumulation
from ringsum.torch.autograd import GradientHooks, ignoring
from ringsum.torch.checkpoint import RingsumState, digest
from ringsum.torch.discards import Discards
from ringsum.torch.errors import Unsupported
from ringsum.torch.exchange import Exchange, ring_names
from ringsum.torch.guard import Guard
from ringsum.torch.memory import allocate
from ringsum.torch.moments import Moments
from ringsum.torch.optimizers import as_list, before_any_update, holds_any, parameters_of
from ringsum.torch.placing import placed
from ringsum.torch.private import GradBucket
from ringsum.torch.scaling import Scaling, Untold
from ringsum.torch.support import NO_COMPILED_AUTOGRAD, check_parameters
from ringsum.torch.weak import WeakHook
from ringsum.torch.widths import for_optimizers, warn_of_harm, widths_of
from ringsum.torch.writing import writer_of

logger = logging.getLogger("ringsum")

_GROUP_VALUES = 1 << 23
_STEPS_TO_MEET_ADAM = 100
"""The holdback would begin there."""


class _Views(NamedTuple):
    """Of one of DDP's buckets. They last until DDP rebuilds it."""

    buffer: Tensor
    parameters: list[Tensor]
    gradients: list[Tensor]
    result: Tensor
    averages: list[Tensor]


class HookState:
    """Joins the job in lockstep: `model.register_comm_hook(HookState(model), ddp_hook)`.

    The rank and the number of workers are those of the model's process group. The other arguments
    and the attributes are as for `DataParallel`. Give `optimizer` unless it is Adam or AdamW, since
    the others need settings of their own.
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
        expects_adam = not optimizers and "shrink" not in (settings.get("tuning") or {})
        self._steps_to_meet_adam = _STEPS_TO_MEET_ADAM if expects_adam else math.inf
        settings = for_optimizers(parameters, optimizers, settings) | {"lockstep": True}
        self._exchange, self.collectives = self.connect(model, parameters, quorum_timeout, settings)
        self.ring = self._exchange.ring
        self.last_step: Step | None = None
        self.after_step: Callable[[Step | None], None] = lambda _: None

        self._model = weakref.ref(model)
        self._allows_unused = model.find_unused_parameters or model.static_graph
        self._scaling = Scaling(scaler, "write HookState(model, scaler=scaler)")
        self._loss_scale = self._weight = 1.0
        self._widths = widths_of(parameters, settings, self.ring.bits)
        self._groups = _grouped(parameters.values())
        self._views: dict[int, _Views] = {}
        self._buckets: list[tuple[Tensor, Tensor, Future[Tensor]]] = []
        """Each one's first parameter, its averages, and DDP's wait for it."""
        self._discards = Discards(self.ring, ring_names(parameters))
        self._accumulation = Accumulation(self.ring, ring_names(parameters))
        self._guard, self._moments = Guard(parameters.values()), Moments(parameters)
        self.ringsum_state = RingsumState(
            self.ring,
            model.module,
            None,
            self._discards.is_update_due,
            partial(digest, [*parameters.values()]),
            self._discards,
            self.collectives.writer.lineage,
        )
        self._gradient_hooks = GradientHooks(parameters.values(), WeakHook(self._on_gradient))
        self._hooks: list[Any] = [self._gradient_hooks, self._discards, self._scaling]
        self._hooks += [self._accumulation, self._moments, self.ringsum_state.hook]
        for each in optimizers:
            self._watch(each)
        before_any_update(self._meet)

    @property
    def scaler(self) -> GradScaler | None:
        return self._scaling.scaler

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
        check: Callable[[str], object] | None = None,
        remove: Iterable[PathLike] = (),
        merge: bool = False,
        is_result: bool = False,
    ) -> Saved:
        """As `DataParallel.save`. Every rank calls it."""
        return self.collectives.save(
            writer_of(state), path, check=check, remove=remove, merge=merge, is_result=is_result
        )

    def flush(self) -> None:
        """As `DataParallel.flush`. Every rank calls it."""
        self.ring.make_owed_round(asks=True)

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
        self._accumulation.watch(optimizer)
        self._hooks.append(optimizer.register_step_pre_hook(self._guard.check_gradients))
        if min(self._widths.values()) < 32:  # With no residual, the loss scale does not matter.
            self._scaling.guard(optimizer)

    def _meet(self, optimizer: Optimizer) -> None:
        """An optimizer that the hook was not given, before its first update of these weights."""
        is_new = optimizer not in self._discards.optimizers
        if is_new and not self._widths.keys().isdisjoint(parameters_of(optimizer)):
            warn_of_harm(optimizer, self._widths)
            self._watch(optimizer)

    @torch.compiler.disable
    def _on_gradient(self, parameter: Tensor) -> None:
        """Only the first after a step matters."""
        self._accumulation.begin_pass()
        self._discards.note_gradient(parameter, self._accumulation.earlier)
        self._gradient_hooks.collect(ignoring(tuple))

    def _add(self, bucket: GradBucket) -> Future[Tensor]:
        if bucket.index() == 0:
            self._buckets, self._loss_scale = [], self._scaling.loss_scale()
            self.ringsum_state.check_weights()
            self._discards.before_pass()
            self._accumulation.begin_pass()
            earlier = self._accumulation.earlier
            self._accumulation.earlier = {p: _as_in_a_bucket(p, x) for p, x in earlier.items()}
            self._weight, self._guard.objection = private.weight_in_join(self._model()), None
            self._exchange.begin(self._weight, self._loss_scale)
        if (buffer := bucket.buffer()).is_sparse:  # It has the bucket to itself.
            self._views.pop(bucket.index(), None)
            parameters, result = bucket.parameters(), buffer
            self._exchange.add(parameters[0], buffer)
        else:
            _, parameters, gradients, result, averages = self._views_of(bucket, buffer)
            # DDP gives us zeros for an unused parameter, and drops a sum that nobody used.
            added: list[Any] = [*map(self._accumulation.added, parameters, gradients)]
            used = [None if self._allows_unused and not holds_any([g]) else g for g in added]
            self._exchange.add_all(parameters, used, averages)
        future: Future[Tensor] = Future(devices=[buffer.device] if buffer.is_cuda else None)
        self._buckets.append((parameters[0], result, future))
        # A step commits whole or not at all, so no bucket is done before the last.
        if bucket.is_last():
            self._views = {at: each for at, each in self._views.items() if at <= bucket.index()}
            self._finish()
        return future

    def _views_of(self, bucket: GradBucket, buffer: Tensor) -> _Views:
        """They keep their buffer, so a new one has another address."""
        views = self._views.get(bucket.index())
        if not (views and buffer.numel() and views.buffer.data_ptr() == buffer.data_ptr()):
            gradients, result = bucket.gradients(), self._result(buffer)
            shift = result.storage_offset() - buffer.storage_offset()
            places = ((g.shape, g.stride(), g.storage_offset() + shift) for g in gradients)
            averages = [result.as_strided(*place) for place in places]
            views = _Views(buffer, bucket.parameters(), gradients, result, averages)
            self._views[bucket.index()] = views
        return views

    def _result(self, buffer: Tensor) -> Tensor:
        """DDP takes a bucket's averages from whatever tensor we give it."""
        if self._exchange.bridge.overwrites_gradients:
            return buffer
        return allocate(buffer.shape, buffer.dtype) if buffer.is_cpu else torch.zeros_like(buffer)

    def _overwrites_buckets(self) -> bool:
        """Whether a step may do so before it is refused."""
        return self._exchange.bridge.overwrites_gradients

    @torch.no_grad()
    def _finish(self) -> None:
        earlier = self._accumulation.checksums()
        mark = b"%x" % fingerprint.digest(earlier) if earlier else b""
        outcome = self._exchange.finish(note=lambda: mark)
        if isinstance(outcome, Step):
            self.last_step, averages = outcome, self._exchange.averages(outcome, self._loss_scale)
            self._add_earlier(outcome, averages)
            results = [averages[p] if each.is_sparse else each for p, each, _ in self._buckets]
        else:
            self.last_step, averages = None, {}
            results = self._after_refusal(outcome)
        for (*_, future), result in zip(self._buckets, results, strict=True):
            future.set_result(result)
        self._discards.note_step(self.last_step, averages)
        self._accumulation.note_step(averages)
        self._moments.note_step(self.last_step, self.ring.shapes, self._accumulation.earlier)
        self._accumulation.earlier = {}
        self._check_for_adam()
        self._gradient_hooks.collect(None)
        if self.ring.make_owed_round() and self.last_step:
            self.last_step = replace(self.last_step, flushed=True)
        self.after_step(self.last_step)

    def _check_for_adam(self) -> None:
        self._steps_to_meet_adam -= 1
        if self._steps_to_meet_adam or self._moments.has_met_adam:
            return
        if min(self._widths.values()) < MUON_BITS:
            logger.warning(
                "%s: HookState was given no optimizer, and so is set up for PyTorch's Adam or "
                "AdamW, but neither has updated the model's own parameters. Other optimizers may "
                "lose accuracy that way. Give HookState its optimizer=, or for master weights "
                "tuning={'shrink': 5}",
                self.ring.name,
            )

    def _add_earlier(self, step: Step, averages: dict[Tensor, Tensor]) -> None:
        """If the ranks have done unlike things to `.grad` since, DDP would average those too."""
        if not any(step.notes.values()):
            return
        is_alike = len({step.notes.get(name) for name in self.collectives.members}) == 1
        share = 1.0 if is_alike else self._share()
        for parameter, average in self._averages().items():
            earlier = self._accumulation.earlier.get(parameter)
            if not is_alike:
                own = torch.zeros_like(average) if earlier is None else earlier
                earlier = self._sum_as_ddp(own.contiguous() * share)
            if earlier is not None:
                averages[parameter] = average.add_(earlier)

    def _after_refusal(self, refusal: BadInput) -> list[Tensor]:
        """DDP cannot go on after an error in a hook, so the script gets what DDP would give it.

        It may then skip the step, or mend the values that are not finite and apply the rest.
        """
        model: Any = self._model()
        is_lost = self._overwrites_buckets() and model.gradient_as_bucket_view
        then = "Every gradient is NaN" if is_lost else "DDP's own group sums this step instead"
        level = logging.WARNING if self.scaler is None else logging.INFO
        logger.log(level, "%s: %s. %s", self.ring.name, str(refusal).rstrip("."), then)
        if is_lost:
            self._guard.objection = BadInput(*refusal.args)
            overflowed = self._exchange.overflowed
            return [
                overflowed(p) if x.is_sparse else x.fill_(torch.nan) for p, x, _ in self._buckets
            ]
        has_joined = not (private.is_running() or model.static_graph)
        for views in self._views.values():
            if not self._overwrites_buckets():
                views.result.copy_(views.buffer)
                continue
            views.result.zero_()
            for parameter, average in zip(views.parameters, views.averages, strict=True):
                if parameter.grad is not None and not has_joined:
                    average.copy_(_as_in_a_bucket(parameter, parameter.grad))
        share = self._share()
        results = [each.mul_(share) for _, each, _ in self._buckets]
        self._sum_in_place(self._averages())
        return [self._sum_as_ddp(each) if each.is_sparse else each for each in results]

    def _averages(self) -> dict[Tensor, Tensor]:
        pairs = (zip(each.parameters, each.averages, strict=True) for each in self._views.values())
        return dict(chain.from_iterable(pairs))

    def _sum_in_place(self, tensors: Mapping[Tensor, Tensor]) -> None:
        """Not by DDP's buckets. Those differ in a run's first step, and so would the rounding."""
        for group in self._groups:
            if parts := [tensors[parameter] for parameter in group if parameter in tensors]:
                sums = self._sum_as_ddp(torch.cat([each.flatten() for each in parts]))
                for part, each in zip(parts, sums.split([*map(Tensor.numel, parts)]), strict=True):
                    part.copy_(each.view(part.shape))

    def _share(self) -> float:
        """This rank's, of an average."""
        weight = torch.tensor([self._weight], device=self._buckets[0][1].device)
        return self._weight / float(self._sum_as_ddp(weight))

    def _sum_as_ddp(self, values: Tensor) -> Tensor:
        model: Any = self._model()
        dist.all_reduce(dense := values.to_dense(), group=model.process_group)
        return dense.to_sparse(1) if values.is_sparse else dense  # Few backends sum sparse ones.


def _as_in_a_bucket(parameter: Tensor, values: Tensor) -> Tensor:
    """DDP lays a gradient out as its parameter is, and shows it to a hook as if contiguous."""
    if parameter.is_contiguous():
        return values
    order = sorted(range(parameter.ndim), key=lambda side: -parameter.stride()[side])
    is_dense = parameter.permute(order).is_contiguous()
    return values.permute(order).reshape(parameter.shape) if is_dense else values


def _grouped(parameters: Iterable[Tensor]) -> list[list[Tensor]]:
    groups: dict[object, list[Tensor]] = {}
    values = 0
    for each in parameters:
        values += each.numel()
        groups.setdefault((values // _GROUP_VALUES, each.dtype), []).append(each)
    return [*groups.values()]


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
