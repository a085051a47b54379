"""Work under `fully_shard`, where a pass is a run of collectives that all processes must make.

Before each collective they meet, and say which it is. So none enters one that another will not
come to, or takes one layer's weights for another's. In training, a process that has too few batches
borrows one, and its gradient counts as zero. In an evaluation it only hands out its shards.
"""

import copy
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from ringsum.core.errors import Error
from ringsum.core.step import Array
from ringsum.job.data import BatchFailed, BatchId
from ringsum.job.errors import JobError
from ringsum.job.loaders import Loaders, Read
from ringsum.job.notes import Note
from ringsum.job.order import Reordered
from ringsum.job.replica.draws import drawing_whole
from ringsum.job.tasks import Tasks
from ringsum.job.training import Training, are_finite, marks_of_gradients
from ringsum.replicas import fsdp
from ringsum.replicas.processes import Processes
from ringsum.torch.exchange import Exchange
from ringsum.torch.tensor_bytes import bytes_of

_Batches = dict[BatchId, Read]
_GATHER, _SCATTER, _BACKWARD, _END = "gather", "scatter", "backward", "end"
_FAILED, _RESTING = "failed", "resting"
_VALUES_COMPARED = 64


class _Abandoned(BaseException):
    """Another process's batch has failed. No script should catch this."""


class Passes:
    def __init__(self, processes: Processes, sharded: Sequence[Any]) -> None:
        self.processes, self._sharded = processes, sharded
        self._is_in_pass = False
        self._on_gather: Callable[[int], None] | None = None
        self.on_gradients: Callable[[Tensor], None] = lambda _: None
        """Is given this process's own gradients for a module, before they are reduced."""

    @contextmanager
    def guarding(self) -> Iterator[None]:
        if any(map(fsdp.has_own_divisor, self._sharded)):
            raise JobError(
                "Job divides by the batches' weight; take out set_gradient_divide_factor"
            )
        # A launch may begin with a score that calls only a part of the model.
        for each in sorted(self._sharded, key=lambda each: -len([*each.modules()])):
            fsdp.start(each)
        with ExitStack() as stack:
            for index, each in enumerate(self._sharded):
                before = (
                    partial(self._before, _GATHER, index),
                    partial(self._before, _SCATTER, index),
                )
                stack.enter_context(fsdp.announcing(each, *before))
            yield
        self._reshard()

    @contextmanager
    def one(self) -> Iterator[None]:
        """Around a batch. It leaves the parameters sharded, however it ends."""
        self._is_in_pass = True
        try:
            yield
        except (BatchFailed, _Abandoned):
            for each in self._sharded:
                fsdp.reset(each)
            self._reshard()
            raise
        finally:
            self._is_in_pass = False
        self._reshard()

    @contextmanager
    def keeping_weights(self) -> Iterator[None]:
        """Around a score. If it swapped weights in, a process that rests would hand out others."""
        before, changes = [*map(_glance, self._sharded)], list[Tensor]()
        self._on_gather = lambda at: changes.append(_glance(self._sharded[at]) != before[at])
        try:
            yield
        finally:
            self._on_gather = None
        if any(each.any() for each in changes):
            raise JobError(
                "under fully_shard, a score cannot change a weight even if it puts it back, since "
                "other processes use that shard. Keep an average as a second sharded model in "
                "state=, and score with that"
            )

    @contextmanager
    def applying(self) -> Iterator[None]:
        """Around `update`, and around each task.

        A forward pass leaves gathered copies in `parameters()`, and a change to those is lost.
        """
        calls: list[list[int]] = []

        def before(module: nn.Module, _: object) -> None:
            calls.append([*map(id, module.parameters())])

        def after(module: nn.Module, *_: object) -> None:
            if calls.pop() != [*map(id, module.parameters())] and not calls:
                for each in fsdp.units([module]):
                    fsdp.reshard(each)

        before, after = torch.compiler.disable(before), torch.compiler.disable(after)
        with drawing_whole(self._sharded), ExitStack() as hooks:
            for each in self._sharded:
                hooks.enter_context(each.register_forward_pre_hook(before, prepend=True))
                hooks.enter_context(each.register_forward_hook(after, always_call=True))
            yield
        self._reshard()

    def meet(self, *step: object) -> list[tuple[Any, ...]]:
        """Returns what each process has come to."""
        said: list[tuple[Any, ...]] = self.processes.gather("a collective of fully_shard", step)
        if any(each[0] == _FAILED for each in said):
            if step[0] != _FAILED:
                raise _Abandoned
        elif len(steps := {each for each in said if each[0] != _RESTING}) > 1:
            first, second = (self._described(each) for each in sorted(steps, key=repr)[:2])
            raise JobError(
                f"under fully_shard, one process came to {first}, and another to {second}. Every "
                "batch must run the same layers in the same order, and use the same parameters. "
                "Draw a choice such as LayerDrop's from job.step, or leave the model whole"
            )
        return said

    def rest(self, *, is_done: bool) -> None:
        """Hands out this process's shards while others score, as when they decode for longer."""
        while True:
            said = self.meet(_RESTING, is_done)
            if wanted := next((each for each in said if each[0] == _GATHER), None):
                self._sharded[wanted[1]].unshard()
                self._sharded[wanted[1]].reshard()
            elif not all(each[0] == _RESTING for each in said):
                raise JobError("under fully_shard, a score cannot make a backward pass")
            elif not is_done or all(is_too for _, is_too in said):
                return

    def check_reduced(self) -> None:
        if not all(map(fsdp.reduces_gradients, self._sharded)):
            raise JobError("Job adds up its micro-batches; take out set_requires_gradient_sync")

    def _before(self, kind: str, index: int, values: Tensor, processes: int) -> None:
        if processes != self.processes.size:
            raise JobError("give fully_shard True or False as reshard_after_forward, and no number")
        if self._is_in_pass:
            self.meet(kind, index, values.numel())
            if kind == _SCATTER:
                self.on_gradients(values)
            elif self._on_gather:
                self._on_gather(index)

    def _reshard(self) -> None:
        for each in self._sharded:
            fsdp.reshard(each)

    def _described(self, step: tuple[Any, ...]) -> str:
        if step[0] in (_GATHER, _SCATTER):
            what = "the weights" if step[0] == _GATHER else f"{step[2]} gradients"
            return f"{what} of sharded module {step[1]} ({type(self._sharded[step[1]]).__name__})"
        if step[0] == _END:
            return f"the end of its batch, with gradients for parameters {step[1]!s:.200}"
        return "the end of its loss"


def _glance(sharded: Any) -> Tensor:
    """The bytes of a few values from all over each shard."""
    flat = (each.reshape(-1) for each in fsdp.shards_of(sharded))
    some = [bytes_of(each[:: len(each) // _VALUES_COMPARED + 1].clone()) for each in flat]
    return torch.cat(some) if some else torch.empty(0)


class ShardedTraining(Training):
    def __init__(self, passes: Passes, *parts: Any) -> None:
        super().__init__(*parts)
        self._passes, passes.on_gradients = passes, self._on_gradients
        self._lenders: dict[BatchId, int] = {}
        """The batches that this process has borrowed, and whose they are."""
        self._is_repeating = self._is_finite = False

    def work(self, exchange: Exchange, loaders: Loaders, note: Note) -> dict[str, Array]:
        try:
            return super().work(exchange, loaders, note)
        except _Abandoned:
            exchange.begin(None)
            return {}

    def _agreed(self, left: int) -> int:
        """FSDP must have the backward pass of each forward pass."""
        return max(0, min(self._passes.processes.gather("the batches that are left", left)))

    def _draw(self, name: str, loaders: Loaders, note: Note) -> _Batches | None:
        try:
            own = super()._draw(name, loaders, note)
        except (BatchFailed, Reordered, _Abandoned):
            self._agree(None)
            raise
        if (batches := self._agree(own or {})) is None:
            raise _Abandoned
        return batches or own

    def _repeat(self, batch: BatchId, read: Read) -> None:
        self._repeat_together(self._agree({batch: read}, is_repeat=True))

    def _repeat_together(self, batches: _Batches | None) -> None:
        self._is_repeating = True
        try:
            self._begin_sums()
            for batch, read in (batches or {}).items():
                self._backward(batch, read, 1.0, 0.0, None)
        finally:
            self._is_repeating = False

    def _agree(self, own: _Batches | None, *, is_repeat: bool = False) -> _Batches | None:
        """Gives every process as many batches. It is None for all if `own` is for any.

        Until all have drawn theirs, those that have take part in what the others repeat.
        """
        gather = partial(self._passes.processes.gather, "the number of batches")
        said = gather((is_repeat, None if own is None else len(own)))
        while not is_repeat and any(repeats for repeats, _ in said):
            with suppress(_Abandoned):  # Whoever has failed says so next.
                self._repeat_together(self._filled({}, [int(repeats) for repeats, _ in said]))
            said = gather((is_repeat, None if own is None else len(own)))
        counts: list[Any] = [int(repeats) if is_repeat else count for repeats, count in said]
        return None if own is None or None in counts else self._filled(own, counts)

    def _filled(self, own: _Batches, counts: list[int]) -> _Batches:
        processes, lender = self._passes.processes, counts.index(max(counts))
        self._lenders = {}
        if min(counts) == max(counts):
            return own
        lent = [*own.items()][min(counts) :] if processes.rank == lender else []
        lent = processes.gather("a borrowed batch", lent)[lender][len(own) - min(counts) :]
        self._lenders = dict.fromkeys(dict(lent), lender)
        return own | dict(lent)

    def _backward(
        self, batch: BatchId, read: Read, scale: float, weight: float, exchange: Exchange | None
    ) -> tuple[Tensor, float]:
        lender, parameters = self._lenders.get(batch), self._recipe.parameters.values()
        sums, changes, self._is_finite = self.sums, self._buffers.changes, True
        if lender is not None:
            self.sums, self._buffers.changes = copy.copy(sums), {}
            self.sums.begin()
        try:
            with self._passes.one():
                before = marks_of_gradients(parameters)
                try:
                    loss, weight = super()._backward(batch, read, scale, weight, exchange)
                    if lender is None and self._is_careful:
                        super()._examine(batch, read)
                except BatchFailed as failed:
                    said = self._passes.meet(_FAILED)
                    if lender is None:
                        raise
                    if said[lender][0] == _FAILED:
                        raise _Abandoned from None
                    raise Error(
                        f"a batch has failed on process {self._passes.processes.rank}, and not on "
                        f"process {lender}, whose it is. Check its device: {failed.why}"
                    ) from None
                pairs = enumerate(zip(before, marks_of_gradients(parameters), strict=True))
                self._passes.meet(_END, tuple(at for at, (old, new) in pairs if old != new))
        finally:
            self.sums, self._buffers.changes = sums, changes
        return (loss if lender is None else loss.new_zeros(())), weight

    def _forward(self, batch: BatchId, read: Read) -> tuple[Tensor, float]:
        loss, weight = super()._forward(batch, read)
        self._passes.check_reduced()
        self._passes.meet(_BACKWARD)
        return loss, 0.0 if batch in self._lenders else weight

    def _examine(self, batch: BatchId, read: Read) -> None:
        """`_backward` has, while it could still tell the others."""

    def _update(self, *arguments: Any) -> None:
        with self._passes.applying():
            super()._update(*arguments)

    def _has_finite_gradients(self) -> bool:
        """FSDP reduces nothing for one process, and so shows `_on_gradients` nothing."""
        is_alone = self._passes.processes.size == 1
        return super()._has_finite_gradients() if is_alone else self._is_finite

    @property
    def _is_careful(self) -> bool:
        return self._is_repeating or self._course.refusals > 0

    def _on_gradients(self, values: Tensor) -> None:
        if self.batch in self._lenders:
            values.zero_()
        elif self._is_careful:
            self._is_finite &= are_finite([values])


class ShardedTasks(Tasks):
    def __init__(self, passes: Passes, *parts: Any) -> None:
        super().__init__(*parts)
        self._passes = passes

    def work(self, *arguments: Any) -> None:
        try:
            super().work(*arguments)
        except Reordered:
            self._passes.rest(is_done=True)
            raise
        self._passes.rest(is_done=True)

    def _run(self, *arguments: Any) -> None:
        with self._passes.applying():
            super()._run(*arguments)

    def _score_one(self, *arguments: Any) -> dict[str, Any]:
        try:
            with self._passes.one(), self._passes.keeping_weights():
                scores = super()._score_one(*arguments)
        except BatchFailed:
            self._passes.rest(is_done=False)
            raise
        self._passes.rest(is_done=False)
        return scores
