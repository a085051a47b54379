"""Work on a sharded model, where a pass is a run of collectives that all processes must make.

Before each collective they meet, and say which it is. So none enters one that another will not
come to, or takes one layer's weights for another's. In training, a team that has too few batches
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
from ringsum.job.data import BatchFailed, BatchId, Catalogue
from ringsum.job.errors import JobError
from ringsum.job.loaders import Loaders, Read
from ringsum.job.notes import Note
from ringsum.job.order import Reordered
from ringsum.job.replica.draws import drawing_whole
from ringsum.job.replica.own_gradients import OwnGradients
from ringsum.job.replica.teams import Teams
from ringsum.job.tasks import Tasks
from ringsum.job.training import Training, are_finite, marks_of_gradients, total_of
from ringsum.replicas import fsdp
from ringsum.replicas.processes import Processes
from ringsum.replicas.shards import is_dtensor
from ringsum.torch import private
from ringsum.torch.exchange import Exchange
from ringsum.torch.tensor_bytes import bytes_of

_Batches = dict[BatchId, Read]
_GATHER, _SCATTER = "the weights of sharded module", "the gradients of sharded module"
_BACKWARD, _END = "the end of its loss", "the end of its batch, with gradients for parameters"
_IN_TEAM, _FAILED, _RESTING = "its team's", "failed", "resting"
_VALUES_COMPARED = 64
_TOLERANCE = 2e-3
"""Of two norms of one gradient. A GPU's kernels may add in any order."""
_HOOK = 0x52494E47
"""Tells ours from a process group's other hooks."""


class _Abandoned(BaseException):
    """A batch has failed. No script should catch this. It holds why, by captain."""


class Passes:
    def __init__(self, processes: Processes, teams: Teams, sharded: Sequence[Any]) -> None:
        self.processes, self.teams, self._sharded = processes, teams, sharded
        self._is_in_pass = self._is_scoring = False
        self._on_gather: Callable[[int], None] | None = None
        self.on_gradients: Callable[[Tensor], object] = bool
        """Is given this process's own gradients for a module, before they are reduced."""

    @contextmanager
    def guarding(self) -> Iterator[None]:
        # A launch may begin with a score that calls only a part of the model.
        for each in sorted(self._sharded, key=lambda each: -len([*each.modules()])):
            fsdp.start(each)
        with ExitStack() as stack:
            for index, each in enumerate(self._sharded):
                before = (partial(self._before, kind, index) for kind in (_GATHER, _SCATTER))
                stack.enter_context(fsdp.announcing(each, *before))
            if group := self.teams.group:
                group.register_pre_hook(_HOOK, self._before_in_team)
                stack.callback(group.unregister_pre_hook, _HOOK)
            yield
        self.reshard()

    @contextmanager
    def one(self, batch: BatchId, *, is_scored: bool, is_own: bool = True) -> Iterator[None]:
        """Around a batch. It leaves the parameters sharded, however it ends.

        Wherever in a team its own batch fails, the captain raises `BatchFailed`.
        """
        self._is_in_pass, self._is_scoring = True, is_scored
        try:
            try:
                yield
            except BatchFailed as failed:
                self.meet(_FAILED, failed.why)
        except _Abandoned as abandoned:
            for each in self._sharded:
                fsdp.reset(each)
            self.reshard()
            if is_own and (why := abandoned.args[0].get(self.processes.rank)) is not None:
                raise BatchFailed(batch, why) from None
            raise
        finally:
            self._is_in_pass = False
        self.reshard()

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
        with drawing_whole(self.processes.device), ExitStack() as hooks:
            for each in self._sharded:
                hooks.enter_context(each.register_forward_pre_hook(before, prepend=True))
                hooks.enter_context(each.register_forward_hook(after, always_call=True))
            yield
        self.reshard()

    def meet(self, *step: object) -> tuple[Any, ...] | None:
        """Returns what all who do not rest have come to. A failed score ends only its team's.

        A `step` may end with a size, which need only be that of the other teams' like processes.
        """
        while True:
            said = [*zip(self.teams.captains, self.processes.meet("a pass", step), strict=True)]
            if not (failed := {captain: each[1] for captain, each in said if each[0] == _FAILED}):
                break
            if step[0] != _RESTING and (self.teams.captain in failed or not self._is_scoring):
                raise _Abandoned(failed)
        busy = {captain for captain, each in said if each[0] != _RESTING}
        steps = {each[:2] for captain, each in said if captain in busy}
        likes = {said[rank][1] for rank in self.teams.likes if said[rank][0] in busy}
        if odd := next((each for each in (steps, likes) if len(each) > 1), None):
            first, second = (" ".join(map(str, each))[:200] for each in sorted(odd, key=repr)[:2])
            raise JobError(
                f"in a sharded model, one process came to {first}, and another to {second}. Every "
                "batch must run the same layers in the same order, and use the same parameters. "
                "Draw a choice such as LayerDrop's from job.step, and in a score decode last"
            )
        return next(iter(steps), None)

    def rest(self) -> None:
        """Hands out this process's shards while others score, as when they decode for longer."""
        while step := self.meet(_RESTING):
            if step[0] == _SCATTER:
                raise JobError("under fully_shard, a score cannot make a backward pass")
            if step[0] == _GATHER:
                self._sharded[step[1]].unshard()
                self._sharded[step[1]].reshard()

    def from_the_captain(self, what: str, own: Any) -> Any:
        if self.teams.group is None:
            return own
        return self.processes.take(what, own if self.teams.is_captain else None, self.teams.captain)

    def check_reduced(self) -> None:
        if not all(map(fsdp.reduces_gradients, self._sharded)):
            raise JobError("Job adds up its micro-batches; take out set_requires_gradient_sync")

    def reshard(self) -> None:
        for each in self._sharded:
            fsdp.reshard(each)

    def _before(self, kind: str, index: int, values: Tensor) -> None:
        if self._is_in_pass:
            self.meet(kind, index, f"({values.numel()} values)")
            if kind == _SCATTER:
                self.on_gradients(values)
            elif self._on_gather:
                self._on_gather(index)

    def _before_in_team(self, collective: Any) -> None:
        if self._is_in_pass:
            self.meet(_IN_TEAM, collective.name.name)


def _glance(sharded: Any) -> Tensor:
    """The bytes of a few values from all over each shard."""
    flat = (each.reshape(-1) for each in fsdp.shards_of(sharded))
    some = [bytes_of(each[:: len(each) // _VALUES_COMPARED + 1].clone()) for each in flat]
    return torch.cat(some) if some else torch.empty(0)


class ShardedTraining(Training):
    def __init__(self, passes: Passes, *parts: Any) -> None:
        super().__init__(*parts)
        self._passes, passes.on_gradients = passes, self._on_gradients
        self._processes, self._teams = passes.processes, passes.teams
        self._lenders: dict[BatchId, int] = {}
        """The batches that this team has borrowed, and whose they are."""
        self._is_repeating = self._is_finite = False
        units = fsdp.units(self._recipe.modules.values())
        reduced = {p for each in units for p, ranks in fsdp.meshes_of(each).items() if ranks[1:]}
        self._unreduced = [each for each in self._recipe.parameters.values() if each not in reduced]
        plain = (each for each in self._unreduced if self._teams.group and not is_dtensor(each))
        self._own_gradients = OwnGradients(plain)
        self._uncompared = dict(self._recipe.parameters if self._teams.group else {})

    def work(self, exchange: Exchange, loaders: Loaders, note: Note) -> dict[str, Array]:
        try:
            return super().work(exchange, loaders, note)
        except _Abandoned:
            exchange.begin(None)
            return {}

    def _agreed(self, left: int) -> int:
        """FSDP must have the backward pass of each forward pass."""
        return max(0, min(self._processes.gather("the batches that are left", left)))

    def _draw(self, name: str, loaders: Loaders, note: Note) -> _Batches | None:
        try:
            own = super()._draw(name, loaders, note)
        except (BatchFailed, Reordered, _Abandoned):
            self._agree(None)
            raise
        if (batches := self._agree(own or {})) is None:
            raise _Abandoned
        note.ended = note.ended if self._teams.is_captain else None  # It has no seat to draw for.
        return batches or own

    def _repeat(self, batch: BatchId, read: Read) -> None:
        total_of(self._repeat_together(self._agree({batch: read}, is_repeat=True)))

    def _repeat_together(self, batches: _Batches | None) -> dict[BatchId, Tensor]:
        self._is_repeating = True
        try:
            self._begin_sums()
            reads = (batches or {}).items()
            return {each: self._backward(each, read, 1.0, 0.0, None)[0] for each, read in reads}
        finally:
            self._is_repeating = False

    def _agree(self, own: _Batches | None, *, is_repeat: bool = False) -> _Batches | None:
        """Gives every process as many batches. It is None for all if `own` is for any.

        Until all have drawn theirs, those that have take part in what the others repeat.
        """
        while True:
            count = None if own is None else len(own)
            said = self._processes.meet("the number of batches", (is_repeat, count))
            repeats = {rank: int(said[rank][0]) for rank in self._teams.seated}
            if is_repeat:
                return self._filled(own or {}, repeats)
            if not any(repeats.values()):
                counts: dict[int, Any] = {rank: said[rank][1] for rank in self._teams.seated}
                return None if None in counts.values() else self._filled(own or {}, counts)
            with suppress(_Abandoned):  # Whoever has failed says so next.
                self._repeat_together(self._filled({}, repeats))

    def _filled(self, own: _Batches, counts: dict[int, int]) -> _Batches:
        """`counts` are by captain."""
        lender, least, lent = max(counts, key=counts.__getitem__), min(counts.values()), {}
        if least < counts[lender]:
            spare = [*own.items()][least:] if self._processes.rank == lender else []
            spare = self._processes.take("a borrowed batch", spare, lender)
            lent = dict(spare[counts[self._teams.captain] - least :])
        self._lenders = dict.fromkeys(lent, lender)
        return dict(self._passes.from_the_captain("a team's batches", own)) | lent

    def _backward(
        self, batch: BatchId, read: Read, scale: float, weight: float, exchange: Exchange | None
    ) -> tuple[Tensor, float]:
        lender, parameters = self._lenders.get(batch), self._recipe.parameters.values()
        sums, changes, self._is_finite = self.sums, self._buffers.changes, True
        if not self._counts(batch):
            self.sums, self._buffers.changes = copy.copy(sums), {}
            self.sums.begin()
        try:
            with (
                self._passes.one(batch, is_scored=False, is_own=lender is None),
                self._own_gradients.in_pass(),
                ExitStack() as hooks,
            ):
                for each in (each for each in self._unreduced if each.requires_grad):
                    hooks.enter_context(each.register_hook(partial(self._on_unreduced, each)))
                before = marks_of_gradients(parameters)
                loss, weight = super()._backward(batch, read, scale, weight, exchange)
                if lender is None and self._is_careful:
                    super()._examine(batch, read)
                pairs = enumerate(zip(before, marks_of_gradients(parameters), strict=True))
                self._passes.meet(_END, tuple(at for at, (old, new) in pairs if old != new))
        except _Abandoned as abandoned:
            why = abandoned.args[0].get(self._teams.captain)
            if why is not None and lender not in (None, *abandoned.args[0]):
                raise Error(
                    f"a batch has failed in the team of process {self._processes.rank}, and not in "
                    f"that of process {lender}, whose it is. Check its device: {why}"
                ) from None
            raise
        finally:
            self.sums, self._buffers.changes = sums, changes
        self._compare_in_team()
        return (loss if self._counts(batch) else loss.new_zeros(())), weight

    def _forward(self, batch: BatchId, read: Read) -> tuple[Tensor, float]:
        loss: Any
        loss, weight = super()._forward(batch, read)
        loss = loss.full_tensor() if is_dtensor(loss) else loss
        self._passes.check_reduced()
        self._passes.meet(_BACKWARD)
        self._own_gradients.after_forward()
        return loss, weight if self._counts(batch) else 0.0

    def _counts(self, batch: BatchId) -> bool:
        """Whether this process hands in its loss, its weight and its sums."""
        return self._teams.is_captain and batch not in self._lenders

    def _compare_in_team(self) -> None:
        """At a parameter's first gradient. Only one process of a team hands in what all hold."""
        fresh = [name for name, each in self._uncompared.items() if each.grad is not None]
        norms, group = {}, self._teams.group
        for name in fresh:
            each: Any = self._uncompared.pop(name)
            if not (is_dtensor(each) and group in each.device_mesh.get_all_groups()):
                norms[name] = private.local(each.grad).float().norm().item()
        theirs = self._passes.from_the_captain("the first gradients", norms) if fresh else {}
        for name, norm in norms.items():
            if abs(norm - theirs[name]) > _TOLERANCE * max(norm, _TOLERANCE * max(norms.values())):
                raise JobError(
                    f'the processes along "tp" all hold {name}, and get different gradients for '
                    "it, as when each applies it to its own heads or positions. Give its layer "
                    "SequenceParallel(), or distribute_module(), and feed it a DTensor"
                )

    def _examine(self, batch: BatchId, read: Read) -> None:
        """`_backward` has, while it could still tell the others."""

    def _update(self, *arguments: Any) -> None:
        with self._passes.applying():
            super()._update(*arguments)

    def _has_finite_gradients(self) -> bool:
        """What FSDP has reduced is of other teams' batches too."""
        return self._is_finite and are_finite(each.grad for each in self._unreduced)

    @property
    def _is_careful(self) -> bool:
        return self._is_repeating or self._course.refusals > 0

    def _on_gradients(self, values: Tensor) -> None:
        if self.batch in self._lenders:
            values.zero_()
        elif self._is_careful:
            self._is_finite &= are_finite([values])

    def _on_unreduced(self, parameter: Any, gradient: Any) -> Any:
        """As FSDP does, it completes a gradient that is `Partial`, such as a norm's."""
        if is_dtensor(gradient):
            gradient = gradient.redistribute(placements=parameter.placements)
        return torch.zeros_like(gradient) if self.batch in self._lenders else gradient


class ShardedTasks(Tasks):
    def __init__(self, passes: Passes, *parts: Any) -> None:
        super().__init__(*parts)
        self._passes = passes

    def work(self, *arguments: Any) -> None:
        try:
            super().work(*arguments)
        except Reordered:
            self._help()
            raise
        self._help()

    def _run(self, *arguments: Any) -> None:
        with self._passes.applying():
            super()._run(*arguments)

    def _help(self) -> None:
        """Until no captain has a batch left in this round."""
        with self._modes.evaluating():
            while any(self._passes.processes.meet("the next score", False)):
                with suppress(_Abandoned):
                    self._score_together(self._tasks[self._course.agenda[0]].catalogue, None)

    def _score_one(self, catalogue: Catalogue, batch: BatchId, read: Read) -> dict[str, Any]:
        self._passes.processes.meet("the next score", True)
        return self._score_together(catalogue, (batch, read))

    def _score_together(self, catalogue: Any, own: tuple[BatchId, Read] | None) -> dict[str, Any]:
        scores = {}
        try:
            if own := self._passes.from_the_captain("a team's score", own):
                with self._passes.one(own[0], is_scored=True), self._passes.keeping_weights():
                    scores = super()._score_one(catalogue, *own)
        except (BatchFailed, _Abandoned):
            self._passes.rest()
            raise
        self._passes.rest()
        return scores
