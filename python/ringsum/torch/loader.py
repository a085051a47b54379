"""`Loader`: an ordinary DataLoader's batches, dealt out so that they follow the job."""

import json
import logging
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from torch import nn
from torch.utils import data

from ringsum.collectives import Collectives
from ringsum.errors import BadInput
from ringsum.step import Step
from ringsum.torch import shards
from ringsum.torch.dealing import Dealer, Pass, Rules
from ringsum.torch.parallel import DataParallel
from ringsum.torch.prefetch import Prefetcher
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")


class Loader:
    """Yields this worker's batches, such that every sample counts exactly once in an epoch.

    Batches that did not count, because their worker was dead, evicted or late, are dealt out again
    at the epoch's end. A worker that joins goes on where the job is, and all end an epoch together.
    One that has nothing in some step, or is replaying it, is given a copy of an old batch, whose
    gradient is ignored.

    Args:
        model: A `DataParallel`, or a wrapper of one, that has not begun to train.
        loader: Gives the dataset, `batch_size`, `shuffle`, `drop_last`, and how batches are loaded.
        accumulation: How many batches the script takes for each step.
        lengths: Each sample's frames. A step then has samples of like length, and every worker
            about the same number of frames, so `batch_size` is only an average.
        seed: For shuffling, and the same on every worker. By default a DistributedSampler's, or 0.
        transform: Is applied to each batch in this process, such as `fabric.to_device`.
        flush_epochs: Flush at each epoch's last step, so that a checkpoint made there is exact.
        is_whole: The dataset is no shard, even if its paths or rows differ between workers. A
            DistributedSampler says so too.

    Attributes:
        samples: The indices in the batch that was yielded last. Empty if it is to be ignored.
        counted: This worker's samples in the last step, or none if they did not count.
    """

    _transform: Callable[[Any], Any] | None = None
    _sharding, _tail = "", "short"
    """An integration's loader cuts its epochs as its framework does. See `Rules`."""
    flush_epochs = False
    _first_total = 0
    """Of a loop over `epochs()` that this process has run from epoch 0 to its end."""

    def __init__(
        self,
        model: nn.Module,
        loader: "data.DataLoader[Any]",
        *,
        accumulation: int = 1,
        lengths: Sequence[float] | None = None,
        seed: int | None = None,
        transform: Callable[[Any], Any] | None = None,
        flush_epochs: bool = False,
        is_whole: bool = False,
    ) -> None:
        wrapper = next((m for m in model.modules() if isinstance(m, DataParallel)), None)
        if wrapper is None:
            raise Unsupported("a Loader follows a ringsum.torch.DataParallel; wrap the model first")
        self._plan(wrapper.collectives, loader, accumulation, lengths, seed, is_whole)
        self._transform, self.flush_epochs = transform, flush_epochs
        self.follow(wrapper)

    def follow(self, model: DataParallel) -> None:
        if model._listener is not None:
            raise Unsupported("a model can follow only one Loader; join the datasets into one")
        model.track(self._dealer)
        self._model, model._listener = model, self._note
        self._joined_late = model.ring.joined_late

    def epochs(self, total: int) -> Iterator[int]:
        """`range(total)`, except that a worker that joins or resumes starts where the job is.

        What is left of an epoch when the script comes for the next one is left out.
        """
        self._end_look()
        self._model._enter_loop()
        step = self._model._progress.first_step
        if step and not (self._loads or self._dealer.steps or self._joined_late):
            raise Unsupported(
                f"the model resumes at step {step}, and the loader would start at epoch 0. Load "
                "its state_dict() too, or call loader.resume_at(model.step), or resume_at(0) to "
                "begin the data afresh"
            )
        if (first := self.epoch) >= total:
            self._check_empty_loop(total)
        self._dealer.last_epoch, set_up = total - 1, self._model.collectives._set_up
        while self.epoch < total:
            before = self.epoch, self._loads
            set_up.epoch = self.epoch
            try:
                yield self.epoch
            finally:
                set_up.epoch = None
            if (self.epoch, self._loads) == before:
                self._dealer.cut_epoch_short()
        self._first_total = self._first_total if first else total

    @property
    def epoch(self) -> int:
        return self._dealer.epoch

    @property
    def progress(self) -> float:
        """Epochs so far, by the samples that have counted. Faults do not hurry it."""
        dealer = self._dealer
        return dealer.epoch + 1 - min(1, dealer.samples_left / dealer.rules.samples)

    @property
    def postponed(self) -> list[int]:
        """Samples that the last epoch's last step lost, too few for a step. This epoch has them."""
        return list(self._dealer.postponed)

    @property
    def dropped(self) -> list[int]:
        """Samples that are dealt out no more, since their readers kept dying."""
        return self._dealer.dropped

    @property
    def steps_per_epoch(self) -> int:
        """Without faults. Faults make more, and newcomers fewer."""
        return self._dealer.steps_per_epoch

    def __len__(self) -> int:
        rules = self._dealer.rules
        return rules.shard_batches if rules.sharding else self.steps_per_epoch * rules.accumulation

    def __iter__(self) -> Iterator[Any]:
        """What is left of the job's current epoch."""
        self._end_look()
        self._epoch_has_ended, self._is_look = False, not self._model._replica.started
        self._epoch_of_step = epoch = self.epoch
        try:
            while not self._epoch_has_ended:
                yield from self._next_step()
                if self._epoch_of_step > epoch:
                    return self._leave_old_epoch(epoch)
        finally:
            self._end_look()

    def state_dict(self) -> dict[str, Any]:
        """The same on every worker. It can be loaded by any number of workers."""
        return self._dealer.state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """The batch size may differ. A worker that is joining a running job loads nothing."""
        self._end_look()
        self._loads += 1
        if self._has_dealt or not self._joined_late:
            self._dealer.resume(state)

    def resume_at(self, steps: int) -> None:
        """For a checkpoint that may lack this loader's state, such as one of DDP's."""
        self._end_look()
        self._loads += 1
        if not (self._has_dealt or self._joined_late) and self._dealer.steps != steps:
            self._dealer.skip(steps)

    def _plan(
        self,
        collectives: Collectives,
        loader: "data.DataLoader[Any]",
        accumulation: int,
        lengths: Sequence[float] | None,
        seed: int | None,
        is_whole: bool,
    ) -> None:
        rules = _rules(loader, accumulation, lengths, seed)
        self._name = collectives.name
        is_whole = is_whole or isinstance(loader.sampler, data.DistributedSampler)
        digest = 0 if is_whole else shards.digest(loader.dataset)
        workers = _agree(collectives, rules, loader.dataset, digest)
        if self._sharding and lengths is None:
            is_trimmed = self._sharding == "padded" and getattr(loader.sampler, "drop_last", False)
            sharding = "trimmed" if is_trimmed else self._sharding
            rules = replace(rules, sharding=sharding, workers=len(workers), tail=self._tail)
            if not rules.shard:
                raise ValueError(f"{rules.samples} samples are too few for one step")
        self._dealer = Dealer(rules, workers)
        self.dataset, self.batch_size = loader.dataset, rules.batch_size
        self.samples: list[int] = []
        self.counted: list[int] = []
        self._prefetcher = Prefetcher(loader, accumulation)
        self._prefetched: Pass | None = None
        self._last_outcome: Step | BadInput | None = None
        self._has_dealt = self._has_dealt_this_step = False
        self._has_strayed = False
        """A step has counted a gradient that was not of this loader's batches."""
        self._epoch_has_ended = False
        self._is_look = False
        """An iteration began the loop, and has made no step. It may be `next(iter(loader))`."""
        self._batches_left = 0
        """In this step, after the one that was yielded last."""
        self._loads = self._epoch_of_step = 0

    def _check_empty_loop(self, total: int) -> None:
        model = self._model
        if 0 < total <= self._first_total:
            raise Unsupported(
                f"epochs({total}) has nothing to do, since it goes on from where the last loop "
                f"ended, at {self.epoch}. Give it the epoch to stop at, as {self.epoch} + {total}"
            )
        if self._loads and total > 0:
            logger.warning(
                "the loader resumes in epoch %d, so epochs(%d) has none to make. To begin the "
                "data afresh, call resume_at(0)",
                *(self.epoch, total),
            )
        if model._replica.joined_late and model.ring._rank == 0 and not model._progress.uses_leader:
            raise Unsupported(
                f"rank 0 has restarted in epoch {self.epoch}, and would repeat what follows "
                f"epochs({total}), such as a save, with later weights. Leave out the loops that "
                "end before loader.epoch, or save under `if model.is_leader:`"
            )

    def _leave_old_epoch(self, epoch: int) -> None:
        """Or the script would train on, and save, with that epoch's variables."""
        model = self._model
        what = f"{self._name} was in epoch {epoch}, and has been given the model of a later one"
        if len(model._replica._others) > 1:
            raise Unsupported(f"{what}, whose tracked objects it would change again. Restart it")
        if model.ring._rank == 0 and not model._progress.uses_leader:
            raise Unsupported(
                f"{what}, which it would save as that epoch's. Restart it, or save under "
                "`if model.is_leader:`"
            )
        logger.warning("%s. It ends that epoch alone, and needs a restart if that fails", what)

    def _end_look(self) -> None:
        if self._is_look:
            self._is_look = self._has_dealt = self._has_dealt_this_step = False
            self._model._resume_set_up()

    def _next_step(self) -> Iterator[Any]:
        dealer, model = self._dealer, self._model
        model._enter_loop()
        if self._has_strayed:
            raise self._out_of_step("made a step on none")
        model.collectives.begin_step()
        self._check_schedules()
        steps, plan = dealer.steps, dealer.plan
        accumulation = plan.batch_count(dealer.position)
        share = dealer.share_of(self._name, dealer.position)
        own = plan.batches(share, dealer.position) if len(share) else []
        self._has_dealt = self._has_dealt_this_step = True
        model._weight, model._is_weighed = len(share) / dealer.rules.share, False
        if self.flush_epochs and dealer.has_steps_left(2):
            model.flush_at(model.step + 2)
        for index in range(accumulation):
            if dealer.plan is plan and dealer.steps != steps:
                raise self._out_of_step(f"made a step after {index}")
            # A copy of the job's model brings another plan.
            loaded = self._load(index) if own and dealer.plan is plan else []
            own = own if loaded else []
            model._is_idle, self.samples = not own, own[index] if own else []
            batch = loaded.pop() if loaded else self._prefetcher.spare(self._safe_batch)
            self._batches_left = accumulation - 1 - index
            yield batch if self._transform is None else self._transform(batch)
        if self._has_dealt_this_step:
            raise self._out_of_step(f"made no step after {accumulation}")

    def _load(self, index: int) -> list[Any]:
        """This step's batch of that index, or nothing if it is not worth waiting for."""
        dealer, is_behind = self._dealer, self._model._is_behind
        if is_behind():
            return []
        if self._prefetched is not dealer.plan:
            self._check_length()
            plan, place = dealer.plan, dealer.workers.index(self._name)

            def batches(position: int) -> list[list[int]]:
                share = plan.shares(position)[place]
                return plan.batches(share, position) if len(share) else []

            self._prefetcher.plan(batches, len(plan.rows))
            self._prefetched = plan
        return self._prefetcher.take(dealer.position, index, is_behind)

    def _check_schedules(self) -> None:
        """Past the end that it was made for, a cosine climbs again."""
        steps, planned = self._dealer.steps, self._dealer.planned_steps
        counts = (getattr(each, "last_epoch", 0) for each in self._model._replica._schedulers)
        if planned is not None and any(planned <= count <= steps for count in counts):
            self._model._progress.warn_once(
                f"faults have added steps to the {planned} of these epochs, and a scheduler goes "
                "on past that many. Stop stepping it there, or have it follow loader.progress"
            )

    def _check_length(self) -> None:
        if (length := len(self.dataset)) != self._dealer.rules.samples:  # type: ignore[arg-type]
            raise Unsupported(
                f"the dataset had {self._dealer.rules.samples} samples, and now has {length}. A "
                "Loader deals out a fixed number: run a job for each size, or use a plain loop"
            )

    def _safe_batch(self) -> list[int]:
        """Before any has counted, another worker's: ours may be what killed our last process."""
        dealer = self._dealer
        shares = zip(dealer.workers, dealer.plan.shares(dealer.position), strict=True)
        _, share = min(shares, key=lambda each: (not len(each[1]), each[0] == self._name))
        return dealer.readable or dealer.plan.batches(share, dealer.position)[0]

    def _out_of_step(self, what: str) -> Unsupported:
        return Unsupported(
            f"the script {what} of this loader's batches, and accumulation is "
            f"{self._dealer.rules.accumulation}. Give accumulation= the number of batches in a "
            "step, sum all of a step's losses in one backward pass or inside no_sync(), and "
            "evaluate with an ordinary DataLoader"
        )

    def _note(self, outcome: Step | BadInput) -> None:
        """Steps before the first batch, such as a warm-up's, are none of the loader's."""
        was_dealt = self._has_dealt_this_step
        self._has_dealt_this_step = self._is_look = False
        if outcome is self._last_outcome or not (self._has_dealt or self._joined_late):
            return
        self._last_outcome, dealer = outcome, self._dealer
        self._epoch_of_step, self.counted = dealer.epoch, []
        if isinstance(outcome, BadInput):
            dealer.advance(None)
        else:
            if self._name in outcome.members:
                self.counted = dealer.share_of(self._name, dealer.position).tolist()
                self._has_strayed |= self._has_dealt and not (was_dealt or self._model._is_idle)
            dealer.advance(outcome.members, outcome.skipped)
        self._epoch_has_ended |= dealer.epoch != self._epoch_of_step


class EndlessLoader(Loader):
    """For frameworks that fix the number of steps in advance, and count the epochs themselves.

    Each sample still counts once before any counts again, but after a fault the framework's epochs
    end a little before the data's. It follows its model later, since they ask for its length first.
    """

    def __init__(
        self,
        collectives: Collectives,
        loader: "data.DataLoader[Any]",
        *,
        accumulation: int = 1,
        lengths: Sequence[float] | None = None,
        seed: int | None = None,
        sharding: str,
    ) -> None:
        self._sharding, self._tail = sharding, "fixed"
        self._plan(collectives, loader, accumulation, lengths, seed, is_whole=True)

    @property
    def steps(self) -> int:
        """The job's steps so far, those before a checkpoint too."""
        return self._dealer.steps

    def limit(self, steps: int) -> None:
        """The framework takes only the first so many steps of each epoch."""
        self._dealer.limit(steps)

    def warn_of_samples_left(self) -> None:
        """Once the framework has made its last step."""
        dealer = self._dealer
        epochs, position = divmod(dealer.steps, dealer.steps_per_epoch)
        if not position and dealer.epoch < epochs:
            logger.warning(
                "faults have cost the run %.3g of its %d epochs of data, since its number of steps "
                "is fixed. A run that resumes goes on with those samples",
                *(epochs - self.progress, epochs),
            )

    def __iter__(self) -> Iterator[Any]:
        self._prefetched = None  # The script may have changed the dataset for this epoch.
        while True:
            yield from self._next_step()


def _rules(
    loader: "data.DataLoader[Any]",
    accumulation: int,
    lengths: Sequence[float] | None,
    seed: int | None,
) -> Rules:
    if not isinstance(loader, data.DataLoader) or isinstance(loader.dataset, data.IterableDataset):
        raise Unsupported(
            "samples can be dealt out again only from a DataLoader over a dataset with indices. "
            "Read a stream in a plain loop, `for step in model.steps(n)`, and let lost batches go"
        )
    if type(loader).__iter__ is not data.DataLoader.__iter__:
        raise Unsupported(
            f"ringsum loads the batches itself, so {type(loader).__name__}.__iter__ would never "
            "run. Give a plain DataLoader, and do that work in its collate_fn or in transform="
        )
    sampler: Any = loader.sampler
    is_distributed = type(sampler).__iter__ is data.DistributedSampler.__iter__
    if is_distributed and sampler.dataset is loader.dataset:
        shuffle, seed = sampler.shuffle, sampler.seed if seed is None else seed
    elif (
        type(sampler) is data.RandomSampler
        and not sampler.replacement
        and len(sampler) == len(loader.dataset)  # type: ignore[arg-type]
    ):
        shuffle = True
    elif type(sampler) is data.SequentialSampler and loader.batch_size is not None:
        shuffle = False
    else:
        custom = type(
            sampler if loader.batch_size or loader.batch_sampler is None else loader.batch_sampler
        ).__name__
        raise Unsupported(
            f"ringsum deals out the samples itself, so it cannot use a {custom}. Give the "
            "DataLoader batch_size= and shuffle=, and to group by length give ringsum lengths="
        )
    samples = len(loader.dataset)  # type: ignore[arg-type]
    if not samples or accumulation < 1:
        raise ValueError(f"a loader cannot have {samples} samples and accumulation={accumulation}")
    frames = None if lengths is None else np.asarray(lengths, np.float64)
    if frames is not None and not (frames.shape == (samples,) and (frames >= 0).all()):
        raise ValueError(f"lengths must be {samples} numbers, one for each sample, none negative")
    assert loader.batch_size is not None
    drop_last = loader.drop_last
    return Rules(samples, loader.batch_size, accumulation, shuffle, drop_last, seed or 0, frames)


def _agree(collectives: Collectives, rules: Rules, dataset: object, digest: int) -> list[str]:
    """The job's first workers, once they are seen to have the same rules as we have."""
    indices = dataset.indices if isinstance(dataset, data.Subset) else ()
    ours = rules.summary | {"subset": zlib.crc32(np.asarray(indices, np.int64).tobytes())}
    gathered = collectives.gather_bytes(json.dumps(ours | {"rows": digest}).encode(), "Loader")
    for name, theirs in zip(gathered, map(json.loads, gathered.values()), strict=True):
        if differing := {key: (ours[key], theirs[key]) for key in ours if ours[key] != theirs[key]}:
            raise Unsupported(
                f"the loaders of {collectives.name} and {name} differ in {differing}. Every worker "
                "must give the whole dataset, with the same settings"
            )
        # A restart may have unpacked the same files in another place.
        if digest != theirs["rows"] and not collectives._set_up.is_complete:
            raise Unsupported(
                f"{collectives.name} and {name} have other samples, as if each had a shard, of "
                "which most would then never be read. Give every worker the whole dataset. If it "
                "has, as under another path, give is_whole=True or a DistributedSampler"
            )
    return list(gathered)
