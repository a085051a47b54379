"""Lightning's validation, test and prediction cover every sample, whichever workers are gone."""

import logging
import math
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from itertools import islice
from typing import Any

import torch
import torch.distributed as dist
from torch.utils import data

from ringsum.core.errors import WorkerMissing
from ringsum.integrations import shares
from ringsum.integrations.fabric import KNOWN_ORDERS, wrapped_order
from ringsum.integrations.job import Job, overriding
from ringsum.integrations.lightning_names import fabric, pl
from ringsum.integrations.lightning_undoing import Passes
from ringsum.torch.reading import is_stream

logger = logging.getLogger("ringsum")

_Unrepeated = pl.overrides.distributed.UnrepeatedDistributedSampler
_KNOWN_ORDERS = (
    *KNOWN_ORDERS,
    _Unrepeated.__iter__,
    pl.overrides.distributed.UnrepeatedDistributedSamplerWrapper.__iter__,
)
_SIZES = ("num_replicas", "world_size")
BESTS = "_bests_by_share"
"""On an `EarlyStopping` whose scores differ by worker, each share's best score and wait."""
SHARE = "_share"
"""And the share that its own `best_score` is of, if that is known."""
_UNCUT = (
    "ranks {} are gone, and the others cannot read their samples from a stream or a sampler that "
    "has fixed its part. Give the evaluation a plain DataLoader"
)


def share_among_the_living(trainer: pl.Trainer, job: Job) -> None:
    for loop in trainer.fit_loop.epoch_loop.val_loop, trainer.validate_loop, trainer.test_loop:
        vars(loop)["run"] = partial(_evaluate, job, loop)
    vars(trainer.predict_loop)["run"] = partial(_predict, job, trainer.predict_loop)


def ignore_partial_scores(trainer: pl.Trainer, job: Job) -> None:
    """In early stopping and in the schedulers. `Keeper` does so for checkpoints."""

    def check(stopping: Any, *args: Any) -> None:
        if stopping.monitor not in job.partial_scores:
            _check_own_share(job, stopping, *args)

    def update(usual: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        configs = trainer.lr_scheduler_configs
        whole = [
            x for x in configs if not (x.reduce_on_plateau and x.monitor in job.partial_scores)
        ]
        with overriding(trainer.strategy, lr_scheduler_configs=whole):
            usual(*args, **kwargs)

    for each in trainer.early_stopping_callbacks:
        vars(each)["_run_early_stopping_check"] = partial(check, each)
    loop: Any = trainer.fit_loop.epoch_loop
    loop._update_learning_rates = partial(update, loop._update_learning_rates)


def _check_own_share(job: Job, stopping: Any, trainer: pl.Trainer) -> None:
    """Without `sync_dist` a score is of this worker's share, and one vote stops all. So it is
    compared only with that share's best, whoever read it. All know every share's, for a restart."""
    everyone = [*range(dist.get_world_size())]
    ranks = vars(trainer.fit_loop.epoch_loop.val_loop).get("_evaluators") or everyone
    share = f"{ranks.index(dist.get_rank())} of {len(ranks)}" if dist.get_rank() in ranks else ""
    bests = vars(stopping).setdefault(BESTS, {})
    if bests and vars(stopping).get(SHARE) != share:  # Otherwise the script may have reset it.
        worst = math.inf if stopping.mode == "min" else -math.inf
        best, stopping.wait_count = bests.get(share, (worst, 0))
        stopping.best_score = torch.tensor(best, dtype=stopping.best_score.dtype)
    vars(stopping)[SHARE] = share
    type(stopping)._run_early_stopping_check(stopping, trainer)
    if (score := trainer.callback_metrics.get(stopping.monitor)) is None:
        return
    own = share, repr(float(score)), (float(stopping.best_score), stopping.wait_count)
    parts = job.collectives.gather_objects(own, what="best scores").values()
    if bests or len({score for share, score, _ in parts if share}) > 1:
        bests.update(sorted((share, best) for share, _, best in parts if share))


def _evaluate(job: Job, loop: Any) -> Any:
    if loop.trainer.sanity_checking:
        return type(loop).run(loop)
    passes = Passes(loop.trainer)
    while True:
        with _Evaluation(job, loop, passes) as attempt:
            outputs = type(loop).run(loop)
        if not attempt.lost:
            loop._evaluators = attempt._ranks
            return outputs
        passes.restore_metrics()
        logger.warning("ranks %s went during an evaluation, so it starts again", attempt.lost)


def _predict(job: Job, loop: Any) -> Any:
    with _Prediction(job, loop) as prediction:
        predictions = type(loop).run(loop)
        prediction.finish()
    return predictions


class _Pass(ExitStack):
    """One run of a loop. Its samples are cut as DDP would, for the workers that are there."""

    def __init__(self, job: Job, loop: Any) -> None:
        super().__init__()
        self._job, self._loop = job, loop
        self._ranks: list[int] = []
        self._loaders: list[Any] = []
        self._movable: dict[int, Any] = {}
        """Those that can be cut anew, by index."""
        self._uncut: dict[int, Any] = {}
        """Those that cannot, and lack the samples of ranks that are gone."""
        self._whole: set[int] = set()
        self._wrap(loop, "setup_data", self._share)

    def _wrap(self, owner: object, name: str, method: Callable[..., Any]) -> None:
        self.enter_context(overriding(owner, **{name: partial(method, getattr(owner, name))}))

    def _share(self, set_up: Callable[[], None]) -> None:
        set_up()
        if self._loop.skip:
            return
        self._loaders = self._loop._combined_loader.flattened
        self._movable = {at: each for at, each in enumerate(self._loaders) if _is_movable(each)}
        self._whole = shares.whole_ones(self._job, self._loaders)
        self._ranks = ranks = self._job.present("evaluators")
        for order in filter(None, (wrapped_order(_sampler(x)) for x in self._movable.values())):
            self._agree_on(order)
        is_short = 0 < len(ranks) < dist.get_world_size()
        followers = self._that_follow_their_rank() if is_short else {}
        if (ranks := self._ranks) and dist.get_rank() not in ranks:
            self._job.collectives.note_repeat()
        if not is_short:
            return
        self._check_can_cover(ranks, {*self._movable, *followers})
        # Any other worker only listens, and must make as many calls as these do.
        place = ranks.index(dist.get_rank()) if dist.get_rank() in ranks else 0
        batches = self._loop.max_batches
        self.callback(batches.__setitem__, slice(None), [*batches])
        for index, loader in self._movable.items():
            is_limited = batches[index] < len(loader)
            self.enter_context(_moved(_sampler(loader), place, len(ranks)))
            if is_limited and self._loop.trainer.state.fn == pl.trainer.states.TrainerFn.FITTING:
                self.enter_context(_limited(loader, batches[index]))
                batches[index] = len(loader)
            else:
                batches[index] = self._batches(loader)
        for index, loader in followers.items():
            self.enter_context(_told(loader, place, len(ranks)))
            batches[index] = len(_listed(loader))

    def _agree_on(self, order: Any) -> None:
        """All cut the first worker's list, since a restarted one's generators are elsewhere.
        Each still draws its own, to leave them where DDP would."""
        agreed, calls = list[Any](), self._job.collectives

        def reset(usual: Callable[[], None]) -> None:
            usual()
            if not agreed:
                agreed.extend(calls.broadcast_object(order._sampler_list, what="samples' order"))
            order._sampler_list = agreed

        self._wrap(order, "reset", reset)

    def _that_follow_their_rank(self) -> dict[int, Any]:
        """The loaders whose samplers are the script's own, as lhotse's, and which are seen to give
        the same samples in all when they are told of fewer ranks."""
        size, limit = dist.get_world_size(), self._limit
        others = {at: x for at, x in enumerate(self._loaders) if at not in self._movable}
        loaders = {at: each for at, each in others.items() if _ranked_sampler(each) is not None}
        if not loaders or isinstance(limit, int) or limit != 1:  # With a limit it may be endless.
            return {}
        while True:
            ranks, own = self._ranks, {}
            if dist.get_rank() in ranks:
                place = ranks.index(dist.get_rank())
                for index, loader in loaders.items():
                    before = (_part(loader, rank, size) for rank in range(place, size, len(ranks)))
                    own[index] = set().union(*before), _part(loader, place, len(ranks))
            parts = self._job.gather(own, "evaluators' samples")
            if [*parts] == ranks:
                break
            self._ranks = [*parts]

        def is_covered(index: int) -> bool:
            old, new = zip(*(part[index] for part in parts.values()), strict=True)
            # One that has fixed its part beforehand gives that, whatever it is told.
            is_deaf = all(was == now for was, now in zip(old, new, strict=True))
            return set().union(*old) == set().union(*new) and not is_deaf

        return {index: loader for index, loader in loaders.items() if is_covered(index)}

    @property
    def _limit(self) -> float:
        trainer = self._loop.trainer
        return getattr(trainer, f"limit_{trainer.state.stage.dataloader_prefix}_batches")  # type: ignore[no-any-return]

    def _batches(self, loader: Any) -> int:
        count, limit = len(loader), self._limit
        return min(count, limit if isinstance(limit, int) else max(1, int(count * limit)))

    def _check_can_cover(self, ranks: Sequence[int], covered: Container[int]) -> None:
        gone = sorted({*range(dist.get_world_size())} - {*ranks})
        fixed = {at: each for at, each in enumerate(self._loaders) if at not in covered}
        self._uncut = {at: each for at, each in fixed.items() if gone and at not in self._whole}
        if self._uncut and self._loop.trainer.state.fn != pl.trainer.states.TrainerFn.FITTING:
            names = tuple(f"w{rank}" for rank in gone)
            raise WorkerMissing(f"{_UNCUT.format(gone)}, or run it as a job of its own", names)


class _Evaluation(_Pass):
    """One that has lost a worker ends as a sanity check does. So the script's hooks clear what
    they have collected, and no logger, checkpoint or early stop takes notice of it."""

    def __init__(self, job: Job, loop: Any, passes: Passes) -> None:
        super().__init__(job, loop)
        self.lost: list[int] = []
        self._wrap(loop, "on_run_start", passes.start)
        self._wrap(loop, "on_run_end", self._check)
        # By then the last reduction has been made.
        self._wrap(loop.trainer._logger_connector, "log_eval_end_metrics", self._judge)
        self._wrap(loop, "_evaluation_step", self._step)
        self._wrap(loop, "_store_dataloader_outputs", self._end_loader)
        self._readable: set[int] = set()
        """Those of `_uncut` from which any worker can read any rank's samples."""
        self._covered: set[int] = set()
        self._last: tuple[int, int] | None = None
        """The indexes of the last batch and its loader."""
        self._has_called = False

    def _share(self, set_up: Callable[[], None]) -> None:
        super()._share(set_up)
        if self._uncut:
            self._covered, self._readable = shares.stand_ins(
                self._job.gather, self._uncut, self._ranks
            )

    def _gone(self) -> list[int]:
        return sorted({*range(dist.get_world_size())} - {*self._ranks})

    def _step(self, usual: Callable[..., None], batch: Any, at: int, index: int, rest: Any) -> None:
        place = self._job.collectives._locate()
        usual(batch, at, index, rest)
        self._has_called |= self._job.collectives._locate() != place
        self._last = at, index

    def _end_loader(self, usual: Callable[[], None]) -> None:
        """The workers take the batches of those that are gone in turn. Some get one fewer, which
        a step that makes collective calls could not stand."""
        at, index = self._last or (0, -1)
        if index in self._readable and not self._has_called and dist.get_rank() in self._ranks:
            limit, loader = self._limit, self._uncut[index]
            count = (
                None if limit == 1 and isinstance(limit, float) else self._loop.max_batches[index]
            )
            lost = (x for rank in self._gone() for x in islice(shares.read_as(rank, loader), count))
            own = islice(lost, self._ranks.index(dist.get_rank()), None, len(self._ranks))
            for number, batch in enumerate(own, at + 1):
                self._loop._evaluation_step(batch, number, index, None)
            self._covered.add(index)
        self._last, self._has_called = None, False
        usual()

    def _judge(self, usual: Callable[..., None], *args: Any) -> None:
        """Marks the scores of a validation that lacks samples, so that they decide nothing."""
        trainer, job = self._loop.trainer, self._job
        short = {*self._uncut} - self._covered
        if self._uncut:
            short = short.union(*job.gather(short, "loaders that lack samples").values())
        self._check(usual, *args)
        if self.lost or trainer.state.fn != pl.trainer.states.TrainerFn.FITTING:
            return
        logged = self._loop._results.values()
        job.partial_scores -= _names(logged)
        if short:
            names = _names(each for each in logged if each.meta.dataloader_idx in (None, *short))
            job.partial_scores |= names
            monitored = (getattr(each, "monitor", None) for each in trainer.checkpoint_callbacks)
            report = logger.warning if names.isdisjoint(monitored) else job.collectives.doubt
            report(
                "this validation is partial, so its scores choose no best checkpoint, stop nothing "
                f"and lower no rate: {_UNCUT.format(self._gone())}"
            )

    def _check(self, usual: Callable[..., Any], *args: Any) -> Any:
        if not self.lost:
            self.lost = sorted({*self._ranks} - {*self._job.present("evaluators at the end")})
            if self.lost:
                self.enter_context(overriding(type(self._loop.trainer), sanity_checking=True))
                self.enter_context(overriding(self._loop, verbose=False))
        return usual(*args)


class _Prediction(_Pass):
    """Each worker keeps its own predictions, so the others go on with those of one that goes."""

    def __init__(self, job: Job, loop: Any) -> None:
        super().__init__(job, loop)
        self._wrap(loop, "on_run_end", self._end)
        self._is_spare = False

    def finish(self) -> None:
        if self._is_spare:
            self._cover_the_lost()
        if self._ranks and (lost := {*self._ranks} - {*self._job.present("predictors at the end")}):
            raise WorkerMissing(
                f"ranks {sorted(lost)} went at the end of predict(), and may not have written "
                "their predictions. Run it again",
                tuple(f"w{rank}" for rank in sorted(lost)),
            )

    def _share(self, set_up: Callable[[], None]) -> None:
        super()._share(set_up)
        self._is_spare = bool(self._ranks) and dist.get_rank() not in self._ranks
        if self._is_spare:
            self._loop.max_batches[:] = [0] * len(self._loaders)

    def _agree_on(self, order: Any) -> None:
        """At once, since a worker that has no batch to predict never draws."""
        super()._agree_on(order)
        order.reset()

    def _end(self, usual: Callable[[], Any]) -> Any:
        self._cover_the_lost()
        if dist.get_rank() not in self._ranks:  # The others have taken its samples.
            self.enter_context(overriding(self._loop, _on_predict_epoch_end=list))
        return usual()

    def _cover_the_lost(self) -> None:
        """A part is every so many samples, from a first one. The others cut it between them."""
        parts = {rank: [(at, len(self._ranks))] for at, rank in enumerate(self._ranks)}
        while True:
            self._ranks = ranks = self._job.present("predictors")
            if not (lost := [part for rank in sorted({*parts} - {*ranks}) for part in parts[rank]]):
                return
            self._check_can_cover(ranks, self._movable)
            more = {
                rank: [(first + at * stride, stride * len(ranks)) for first, stride in lost]
                for at, rank in enumerate(ranks)
            }
            parts = {rank: parts[rank] + more[rank] for rank in ranks}
            for first, stride in more.get(dist.get_rank(), ()):
                for index, loader in self._movable.items():
                    if first < len(_sampler(loader).dataset):
                        with _moved(_sampler(loader), first, stride):
                            self._go_on(index, loader)

    def _go_on(self, index: int, loader: Any) -> None:
        """Predicts further batches, whose numbers follow those that were made."""
        loop = self._loop
        made, indices = loop.max_batches[index], loop._get_batch_indices
        with overriding(loop, _get_batch_indices=lambda each: [[]] * made + indices(each)):
            for batch in islice(loader, self._batches(loader)):
                loop.max_batches[index] += 1
                loop._predict_step(batch, loop.max_batches[index] - 1, index, None)


def _names(logged: Iterable[Any]) -> set[str]:
    """Those under which Lightning may offer the values to callbacks."""
    return {
        name + suffix
        for meta in (each.meta for each in logged)
        for name in (meta.name, meta.forked_name(on_step=False))
        for suffix in ("", f"/dataloader_idx_{meta.dataloader_idx}")
        if not suffix or meta.add_dataloader_idx
    }


def _sampler(loader: Any) -> Any:
    """The one that decides a DataLoader's samples, if that is known."""
    if not isinstance(loader, data.DataLoader) or is_stream(loader):
        return None
    outer = _index_sampler(loader)
    return outer.sampler if type(outer) is data.BatchSampler else outer


def _is_movable(loader: Any) -> bool:
    """Whether it gives each rank a part, and can be made to give any other."""
    is_known = getattr(type(sampler := _sampler(loader)), "__iter__", None) in _KNOWN_ORDERS
    return is_known and sampler.num_replicas == dist.get_world_size()


def _index_sampler(loader: Any) -> Any:
    batches = getattr(loader.batch_sampler, "_batch_sampler", loader.batch_sampler)
    return loader.sampler if batches is None else batches


def _ranked_sampler(loader: Any) -> Any:
    """The one that holds this worker's rank, and the job's size."""
    if not isinstance(loader, data.DataLoader) or is_stream(loader):
        return None
    outer = _index_sampler(loader)
    for each in outer, getattr(outer, "sampler", None):
        known = getattr(each, "__dict__", {})
        if "rank" in known and dist.get_world_size() in map(known.get, _SIZES):
            return each
    return None


def _told(loader: Any, rank: int, size: int) -> AbstractContextManager[None]:
    sampler = _ranked_sampler(loader)
    if type(sampler).__iter__ in _KNOWN_ORDERS:  # Under a batch sampler of the script's own.
        return _moved(sampler, rank, size)
    return overriding(sampler, rank=rank, **{key: size for key in _SIZES if key in vars(sampler)})


def _part(loader: Any, rank: int, size: int) -> set[str]:
    """Nothing, if the sampler cannot stand being told so."""
    with suppress(Exception), _told(loader, rank, size):
        batches = [each if isinstance(each, Iterable) else [each] for each in _listed(loader)]
        # Lightning stops at the loader's length, which may have been worked out beforehand.
        if fabric.utilities.data.sized_len(loader) in (None, len(batches)):
            return {str(getattr(sample, "id", sample)) for batch in batches for sample in batch}
    return set()


def _listed(loader: Any) -> list[Any]:
    return [each for each in _index_sampler(loader)]  # `list` would ask for a length.


@contextmanager
def _limited(loader: Any, batches: int) -> Iterator[None]:
    """To the samples that all ranks read in so many batches each, with which the scores are ranked.
    The next few samples make the parts even."""
    sampler, outer = _sampler(loader), _index_sampler(loader)
    samples = batches * (1 if outer is sampler else outer.batch_size) * dist.get_world_size()
    own = -(-samples // sampler.num_replicas)
    with ExitStack() as stack:
        if own < sampler.num_samples:
            cut = {"num_samples": own, "total_size": own * sampler.num_replicas, "drop_last": True}
            stack.enter_context(overriding(sampler, **cut))
            if outer is not sampler:  # Its short last batch has samples that all ranks would read.
                stack.enter_context(overriding(outer, drop_last=False))
        yield


@contextmanager
def _moved(sampler: Any, rank: int, size: int) -> Iterator[None]:
    samples, values = len(sampler.dataset), shares.cut(sampler, rank, size)
    if isinstance(sampler, _Unrepeated):
        values |= {"num_samples": len(range(rank, samples, size)), "total_size": samples}
    with overriding(sampler, **values):
        yield
