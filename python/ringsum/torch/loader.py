"""`Loader`: an ordinary DataLoader's batches, dealt out so that they follow the job."""

import dataclasses
import json
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from torch import nn
from torch.utils import data

from ringsum.collectives import Collectives
from ringsum.torch import claims
from ringsum.torch.dealing import Dealer, Pass, Rules
from ringsum.torch.parallel import DataParallel
from ringsum.torch.support import Unsupported

_KEPT_SETTINGS = (
    "num_workers",
    "collate_fn",
    "pin_memory",
    "timeout",
    "worker_init_fn",
    "multiprocessing_context",
    "generator",
    "prefetch_factor",
    "persistent_workers",
)


class Loader:
    """Yields this worker's batches, such that every sample counts exactly once in an epoch.

    Batches that did not count, because their worker was dead, evicted or late, are dealt out again
    at the epoch's end. A worker that joins goes on where the job is, and all end an epoch together.
    One that has nothing in some step is given a batch all the same, whose gradient is ignored.

    Args:
        model: A `DataParallel`, or a wrapper of one, that has not begun to train.
        loader: Gives the dataset, `batch_size`, `shuffle`, `drop_last`, and how batches are loaded.
        accumulation: How many batches the script takes for each step.
        lengths: Each sample's frames. A step then has samples of like length, and every worker
            about the same number of frames, so `batch_size` is only an average.
        seed: For shuffling, and the same on every worker. By default a DistributedSampler's, or 0.
        transform: Is applied to each batch in this process, such as `fabric.to_device`.

    Attributes:
        samples: The indices in the batch that was yielded last. Empty if it is to be ignored.
        counted: This worker's samples in the last step, or none if they did not count.
    """

    _transform: Callable[[Any], Any] | None = None
    _outcome: tuple[int, tuple[str, ...] | None, set[int]] | None
    """The last step, if the dealer has yet to be told of it."""

    def __init__(
        self,
        model: nn.Module,
        loader: "data.DataLoader[Any]",
        *,
        accumulation: int = 1,
        lengths: Sequence[float] | None = None,
        seed: int | None = None,
        transform: Callable[[Any], Any] | None = None,
    ) -> None:
        wrapper = next((m for m in model.modules() if isinstance(m, DataParallel)), None)
        if wrapper is None:
            raise Unsupported("a Loader follows a ringsum.torch.DataParallel; wrap the model first")
        self._plan(wrapper.collectives, loader, accumulation, lengths, seed)
        self._transform = transform
        self.follow(wrapper)

    def follow(self, model: DataParallel) -> None:
        if model._claims.listener is not None:
            raise Unsupported("a model can follow only one Loader; join the datasets into one")
        model.track(self)
        self._model, model._claims.listener = model, self._note

    def epochs(self, total: int) -> Iterator[int]:
        """`range(total)`, except that a worker that joins or resumes starts where the job is."""
        while self.epoch < total:
            yield self.epoch

    @property
    def epoch(self) -> int:
        return self._current().epoch

    @property
    def progress(self) -> float:
        """Epochs so far, by the samples that have counted. Faults do not hurry it."""
        dealer = self._current()
        return dealer.epoch + 1 - dealer.samples_left / dealer.rules.samples

    @property
    def counted(self) -> list[int]:
        self._current()
        return self._counted

    @property
    def steps_per_epoch(self) -> int:
        """Without faults. Faults make more, and newcomers fewer."""
        return self._dealer.steps_per_epoch

    def __len__(self) -> int:
        return self.steps_per_epoch * self._dealer.rules.accumulation

    def __iter__(self) -> Iterator[Any]:
        """What is left of the job's current epoch."""
        self._current()
        self._epoch_has_ended = False
        while not self._epoch_has_ended:
            yield from self._next_step()

    def state_dict(self) -> dict[str, Any]:
        """The same on every worker. It can be loaded by any number of workers."""
        return self._settled().state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._outcome = None
        self._dealer.load_state_dict(state)
        if self._is_setting_up():
            self._dealer.resume()

    def resume_at(self, steps: int) -> None:
        """For a checkpoint that may lack this loader's state, such as one of DDP's."""
        if self._is_setting_up() and self._dealer.steps != steps:
            self._dealer.skip(steps)

    def _plan(
        self,
        collectives: Collectives,
        loader: "data.DataLoader[Any]",
        accumulation: int,
        lengths: Sequence[float] | None,
        seed: int | None,
    ) -> None:
        rules = _rules(loader, accumulation, lengths, seed)
        self._name = collectives.name
        self._dealer = Dealer(rules, _agree(collectives, rules))
        self.dataset, self.batch_size = loader.dataset, rules.batch_size
        self.samples: list[int] = []
        self._counted: list[int] = []
        self._feed = _Feed()
        settings = loading_settings(loader)
        self._loader = data.DataLoader(loader.dataset, batch_sampler=self._feed, **settings)
        self._batches: Iterator[Any] = iter(())
        self._prefetching: tuple[Pass, int] | None = None
        """The step whose first batch `_batches` gives next."""
        self._outcome = None
        self._epoch_has_ended = False

    def _next_step(self) -> Iterator[Any]:
        dealer, model = self._current(), self._model
        step, plan, position = model.step, dealer.plan, dealer.position
        place = self._place()
        batches, is_own = _batches(plan, position, place)
        if self._prefetching != (plan, position):
            self._batches = iter(())  # Ends the loader's processes before it starts new ones.
            self._feed.start = (plan, position, place)
            self._batches = iter(self._loader)
        self._prefetching = None
        model._claims.make(step, place if is_own else None)
        model.weigh(sum(map(len, batches)) / dealer.rules.share if is_own else 0)
        for index, samples in enumerate(batches):
            if self._current().plan is plan and model.step != step:
                raise self._out_of_step(f"made a step after {index}")
            batch = next(self._batches)
            if index == len(batches) - 1:
                self._prefetching = (plan, position + 1)
            self.samples = samples if is_own else []
            yield batch if self._transform is None else self._transform(batch)
        if model.step == step:
            raise self._out_of_step(f"made no step after {len(batches)}")
        self._current()

    def _out_of_step(self, what: str) -> Unsupported:
        return Unsupported(
            f"the script {what} of this loader's batches, and accumulation is "
            f"{self._dealer.rules.accumulation}. Give accumulation= the number of batches in a "
            "step, and evaluate with an ordinary DataLoader"
        )

    def _is_setting_up(self) -> bool:
        """Whether this is one of the job's first workers, and has not begun to train."""
        return not (self._model._replica.started or self._model._replica.joined_late)

    def _place(self) -> int | None:
        workers = self._dealer.workers[: claims.MAX_WORKERS]
        return workers.index(self._name) if self._name in workers else None

    def _current(self) -> Dealer:
        """Training has begun by the time that anyone asks, so the state is the job's."""
        _ = self._model.step
        return self._settled()

    def _note(self, step: int, members: tuple[str, ...] | None, places: set[int]) -> None:
        self._settled()
        self._outcome = (step, members, places)

    def _settled(self) -> Dealer:
        """A step moves the dealer only once the script has it. Until then it may be given again."""
        if self._outcome is not None and self._outcome[0] < self._model._replica.step:
            (_, members, places), dealer = self._outcome, self._dealer
            place, epoch = self._place(), dealer.epoch
            self._counted = []
            if place is not None and place in places:
                self._counted = dealer.plan.shares(dealer.position)[place].tolist()
            self._outcome = None
            dealer.advance(members, places)
            self._epoch_has_ended |= dealer.epoch != epoch
        return self._dealer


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
    ) -> None:
        self._plan(collectives, loader, accumulation, lengths, seed)

    @property
    def steps(self) -> int:
        """The job's steps so far, those before a checkpoint too."""
        return self._current().steps

    def __iter__(self) -> Iterator[Any]:
        while True:
            yield from self._next_step()


class _Feed:
    """The inner DataLoader's batch sampler: one worker's batches, to the end of a pass."""

    start: tuple[Pass, int, int | None]

    def __iter__(self) -> Iterator[list[int]]:
        plan, position, place = self.start
        steps = range(position, len(plan.rows))
        return (batch for step in steps for batch in _batches(plan, step, place)[0])


def loading_settings(loader: "data.DataLoader[Any]") -> dict[str, Any]:
    """Those that say how batches are loaded, and not which."""
    return {key: getattr(loader, key) for key in _KEPT_SETTINGS}


def _batches(plan: Pass, step: int, place: int | None) -> tuple[list[list[int]], bool]:
    """This place's batches and True, or if it has none another's and False."""
    shares = plan.shares(step)
    if place is not None and len(shares[place]):
        return plan.batches(shares[place]), True
    return plan.batches(next(share for share in reversed(shares) if len(share))), False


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
    sampler, samples = loader.sampler, len(loader.dataset)  # type: ignore[arg-type]
    if isinstance(sampler, data.DistributedSampler) and sampler.dataset is loader.dataset:
        shuffle, seed = sampler.shuffle, sampler.seed if seed is None else seed
    elif (
        type(sampler) is data.RandomSampler and not sampler.replacement and len(sampler) == samples
    ):
        shuffle = True
    elif type(sampler) is data.SequentialSampler and loader.batch_size is not None:
        shuffle = False
    else:
        custom = type(sampler if loader.batch_size else loader.batch_sampler).__name__
        raise Unsupported(
            f"ringsum deals out the samples itself, so it cannot use a {custom}. Give the "
            "DataLoader batch_size= and shuffle=, and to group by length give ringsum lengths="
        )
    if not samples or accumulation < 1:
        raise ValueError(f"a loader cannot have {samples} samples and accumulation={accumulation}")
    frames = None if lengths is None else np.asarray(lengths, np.float64)
    if frames is not None and not (frames.shape == (samples,) and (frames >= 0).all()):
        raise ValueError(f"lengths must be {samples} numbers, one for each sample, none negative")
    assert loader.batch_size is not None
    drop_last = loader.drop_last
    return Rules(samples, loader.batch_size, accumulation, shuffle, drop_last, seed or 0, frames)


def _agree(collectives: Collectives, rules: Rules) -> list[str]:
    """The job's first workers, once they are seen to have the same rules as we have."""
    ours = {field.name: getattr(rules, field.name) for field in dataclasses.fields(rules)}
    ours["lengths"] = None if rules.lengths is None else zlib.crc32(rules.lengths.tobytes())
    gathered = collectives.gather_bytes(json.dumps(ours).encode(), "Loader")
    for name, theirs in zip(gathered, map(json.loads, gathered.values()), strict=True):
        if differing := {key: (ours[key], theirs[key]) for key in ours if ours[key] != theirs[key]}:
            raise Unsupported(
                f"the loaders of {collectives.name} and {name} differ in {differing}. Every worker "
                "must give the whole dataset, with the same settings"
            )
    return list(gathered)
