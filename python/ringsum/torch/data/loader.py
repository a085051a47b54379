"""`Loader`: an ordinary DataLoader's batches, with a place that a checkpoint can hold."""

import logging
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import chain
from typing import Any

from torch import nn
from torch.utils import data
from torch.utils.hooks import RemovableHandle

from ringsum.torch.data.dealing import Dealer, is_plain
from ringsum.torch.data.old_states import check_extra_steps, upgraded
from ringsum.torch.data.other_orders import OnOtherOrder, OtherOrders
from ringsum.torch.data.own_batches import OwnBatches
from ringsum.torch.data.prefetch import Prefetcher
from ringsum.torch.data.proxy import Proxy
from ringsum.torch.data.samplers import (
    is_stream,
    mark_epoch_unset,
    order_of,
    seeded_part,
    unmark_epoch,
)
from ringsum.torch.data.tally import Source, Tally
from ringsum.torch.errors import Unsupported
from ringsum.torch.parallel import DataParallel
from ringsum.torch.weak import WeakHook

logger = logging.getLogger("ringsum")

_VERSION = 2
_SAY_IF_WHOLE = (
    "this loader has a sampler or stream of its own. Give is_whole=False if it yields this "
    "worker's batches, as under DDP, or is_whole=True if it yields all batches on every worker. "
    "If the script saves and loads its sampler's state_dict(), use loader.sampler for that. "
    "Add a batch to a metric only `if loader.samples:`, and say so by spare_batches=True"
)
_SAY_IF_SPARE = (
    "a worker may run out of batches before a step is full. It would be given spare ones, whose "
    "gradients are ignored, but which the script's own sums would include. Add a batch to a metric "
    "only `if loader.samples:`, and then give Loader spare_batches=True"
)
_SAY_STEPS = (
    "an epoch may end in a step of fewer than `accumulation` batches, which a flat loop over "
    "batches cannot make. Write `for batches in loader.steps()`, and use no_sync() for all but the "
    "last of each list"
)
_UNCLEAR = (
    "the checkpoint was saved in the last step of epoch {0}, before the lines at that epoch's end, "
    "and the script's own count of epochs may resume at {0} or at {1}. Write `for epoch in "
    "loader.epochs(n)` in place of the loop over epochs, or give set_epoch() that count"
)
_CYCLED = (
    "the loader resumed in the middle of an epoch, and the script goes on with none of its "
    "batches. itertools.cycle() would repeat only the rest of that epoch, so write a generator "
    "with `while True: yield from loader`, or loop over loader.epochs()"
)
_ENDED_EMPTY = (
    "the checkpoint is from an epoch's last step, so the loader's first pass was empty, and the "
    "script left model.steps() there, with its steps not made. In place of itertools.cycle(), "
    "write a generator with `while True: yield from loader`, or loop over loader.epochs()"
)


class Loader:
    """Yields this worker's batches, such that every sample counts once in an epoch.

    All workers end an epoch together. One that has nothing in some step is given a spare batch,
    whose gradient is ignored.

    Args:
        model: A `DataParallel`, or a wrapper of one.
        loader: The DataLoader that the script has under DDP, or any other iterable of batches.
        accumulation: How many batches a step has. Unless they fill every step, loop over `steps()`.
        lengths: Each sample's frames. A step then has samples of like length, and every worker
            about the same number of frames, so `batch_size` is only an average.
        seed: For shuffling, and the same on every worker. By default a DistributedSampler's, or 0.
        transform: Is applied to each batch in this process, such as a move to the device.
        flush_epochs: Flush at each epoch's last step, so that a checkpoint made there is exact.
        is_whole: True if `loader` gives all the data on every worker, and False if it gives only
            this worker's. A sampler or stream of the script's own needs it.
        spare_batches: The script's own sums leave out a batch that has no `samples`. It must say so
            unless the lengths show that every worker's batches fill every step.
        on_other_order: With "go on", a resume that cannot have its epoch's order again is only
            warned of, and `lost` counts the rest of that epoch. A stream needs that or "refuse".

    Attributes:
        samples: The indices in the batch or step that was yielded last, or a stream's numbers of
            batches. Empty if it is to be ignored.
        sampler: The DataLoader's, as is `batch_sampler`. Its `state_dict()` is this loader's.
    """

    def __init__(
        self,
        model: nn.Module,
        loader: Iterable[Any],
        *,
        accumulation: int = 1,
        lengths: Sequence[float] | None = None,
        seed: int | None = None,
        transform: Callable[[Any], Any] | None = None,
        # Gains an exact checkpoint at each epoch's end, where a resume otherwise loses about one
        # step's gradient. Off since it sends that step as float32, and needs a len(). Turn it on if
        # the script saves there. See journal/the-owed-sum.md.
        flush_epochs: bool = False,
        is_whole: bool | None = None,
        spare_batches: bool = False,
        on_other_order: OnOtherOrder = None,
    ) -> None:
        wrapper = next((m for m in model.modules() if isinstance(m, DataParallel)), None)
        if wrapper is None:
            raise Unsupported("a Loader follows a ringsum.torch.DataParallel; wrap the model first")
        if isinstance(wrapper.follower, Tally):
            raise Unsupported("a model can follow only one Loader; join the datasets into one")
        if accumulation < 1:
            raise ValueError(f"a loader cannot have accumulation={accumulation}")
        self.accumulation, self.flush_epochs = accumulation, flush_epochs
        self.dataset: Any = getattr(loader, "dataset", loader)
        self.batch_size: int | None = getattr(loader, "batch_size", None)
        self.sampler = self._with_our_state(getattr(loader, "sampler", None))
        self.batch_sampler = self._with_our_state(getattr(loader, "batch_sampler", None))
        self.samples: list[Any] = []
        self._model, self._transform, self._seeded = wrapper, transform, seeded_part(loader)
        self._loader: Any = loader
        self._prefetcher = Prefetcher(loader, accumulation)
        self._others = others = OtherOrders(on_other_order, "the Loader")
        self._source = _source_for(wrapper, loader, accumulation, lengths, seed, is_whole, others)
        self._takes_spares = spare_batches
        if self._source.needs_spares and not spare_batches:
            raise Unsupported(_SAY_IF_SPARE)
        if is_stream(loader):
            others.check_stream(loader)
        if flush_epochs and not self.has_length:
            raise Unsupported("flush_epochs needs a sampler or stream with a len()")
        self._tally = Tally(wrapper, self._source, self._prefetcher, accumulation)
        wrapper.follow(self._tally)

        self._loads = self._whole_loop = 0
        self._in_epochs = False
        self._is_left = False
        """The script has left its loop over batches after the epoch's last step."""
        self._loaded_end: Mapping[str, Any] | None = None
        """A state from an epoch's last step, until the script has come to that epoch's end."""
        self._hears_epoch = True
        """The sampler will show whether the script has set it to the epoch of that state."""
        self._ended_order: int | None = None
        """Between epochs: what the sampler's `set_epoch` was given for the last."""
        self._skipped_order: int | None = None
        self._empty_pass: RemovableHandle | None = None
        """A guard on the weights, from an empty pass in `model.steps()` until the next pass."""

    def epochs(self, total: int) -> Iterator[int]:
        """`range(total)`, except that a resume starts where its checkpoint was.

        What is left of an epoch when the script comes for the next one is left out.
        """
        progress = self._model.progress
        progress.end_dry_runs()
        if progress.step and not (progress.has_trained or self._loads or self._tally.steps):
            raise Unsupported(
                f"the model resumes at step {progress.step}, and the loader would start at epoch "
                "0. Load its state_dict() too, or call loader.resume_at(model.step), or "
                "resume_at(0) to begin the data afresh"
            )
        if self._is_left:
            self._next_epoch()
        if (first := self.epoch) >= total > 0:
            why = f"epochs({total}) has nothing to do, since it goes on from epoch {first}"
            if total <= self._whole_loop:
                raise Unsupported(f"{why}. Give it the epoch to stop at, as {first} + {total}")
            logger.warning("%s. To begin the data afresh, call resume_at(0)", why)
        progress.in_loop = self._in_epochs = True
        try:
            while (epoch := self._source.epoch) < total:
                loads = self._loads
                yield epoch
                if (self._source.epoch, self._loads) == (epoch, loads):
                    self._next_epoch()
        finally:
            # A script that has left both loops has not run the lines at its epoch's end.
            self._in_epochs = self._is_left = False
        self._whole_loop = self._whole_loop if first else total

    @property
    def epoch(self) -> int:
        """It moves on with an epoch's last step, but a resume from that step is in that epoch."""
        return self._source.epoch + (self._source.is_over and self._loaded_end is None)

    @property
    def progress(self) -> float:
        """Epochs so far, with a fraction for this one."""
        return self._source.epoch + self._source.fraction

    @property
    def counted(self) -> list[Any]:
        """This worker's samples in the last step, or none if that was refused."""
        return self._tally.counted

    @property
    def lost(self) -> int:
        """Batches that may have been repeats, since a resume could not have their order again."""
        return self._source.lost

    @property
    def has_length(self) -> bool:
        return self._source.steps_per_epoch is not None

    @property
    def steps_per_epoch(self) -> int:
        if (steps := self._source.steps_per_epoch) is None:
            raise TypeError("the loader's sampler or stream has no len()")
        return steps

    @property
    def collate_fn(self) -> Any:
        """The DataLoader's. A new one is used from the next epoch's start."""
        return self._loader.collate_fn

    @collate_fn.setter
    def collate_fn(self, collate_fn: Any) -> None:
        self._loader.collate_fn = collate_fn

    def __len__(self) -> int:
        return self.steps_per_epoch * self.accumulation

    def steps(self) -> Iterator[list[Any]]:
        """What is left of the current epoch, as a list of this worker's batches for each step.

        A list has from 1 to `accumulation` batches. A worker that has none is given a spare one.
        """
        return self._rest_of_epoch(is_flat=False)

    def __iter__(self) -> Iterator[Any]:
        """What is left of the current epoch."""
        return self._rest_of_epoch(is_flat=True)

    def _rest_of_epoch(self, *, is_flat: bool) -> Iterator[Any]:
        source, tally, progress = self._source, self._tally, self._model.progress
        progress.end_dry_runs()
        if self._empty_pass:
            self._empty_pass.remove()
        skipped, self._skipped_order, tally.refusal = self._skipped_order, None, None
        if skipped is not None and skipped == order_of(self._seeded):
            return
        if (end := self._loaded_end) is not None and (is_back := self._is_back(end)) is not False:
            if is_back:
                self._next_epoch()
            else:
                yield from self._look_ahead(end, is_flat)
            return
        if source.is_over:
            self._next_epoch()
        is_part, was_in_epochs = not source.is_at_top, self._in_epochs
        try:
            yield from self._batches(is_flat)
        except GeneratorExit:
            self._is_left = source.is_over and self._in_epochs == was_in_epochs
            if not progress.in_loop:
                tally.forget_turn()  # It was a look, and a dry run may follow.
            raise
        if source.is_over:
            self._next_epoch()
        tally.refusal = _CYCLED if is_part and not was_in_epochs else None

    def state_dict(self) -> dict[str, Any]:
        """Text and numbers, the same on every worker. Any number of workers can load it."""
        if self._is_left:
            self._next_epoch()
        is_ending = self._source.is_over
        for_a_job = {"epoch": self._source.epoch + is_ending, "is_ending": is_ending}
        if self._loaded_end is not None:
            return {**self._loaded_end, **for_a_job}
        source = self._source.state_dict()
        order = source["deal"]["epoch"] + source["deal"]["shift"] if "deal" in source else None
        state = {"version": _VERSION, "source": source, "steps": self._tally.steps}
        return state | {"order": source.get("order", order), **for_a_job}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """The number of workers, the batch size and the accumulation may differ."""
        if "steps" not in state:
            raise ValueError("this is not the state of a ringsum Loader; call resume_at() instead")
        dealer = self._source if isinstance(self._source, Dealer) else None
        if ("deal" in state.get("source", state)) != bool(dealer):
            raise ValueError("the state is of another kind of loader; call resume_at() instead")
        if "version" not in state:
            self.load_state_dict({"version": _VERSION, **upgraded(state, dealer)})
            return check_extra_steps(state, self._source, self.accumulation)
        if state["version"] != _VERSION:
            raise ValueError("a later release of ringsum saved this loader's state")
        self._before_moving()
        self._source.load_state_dict(state["source"])
        self._tally.steps, self._loads = state["steps"], self._loads + 1
        self._skipped_order = self._ended_order = state.get("ended_order")
        if self._source.is_over:
            self._loaded_end = state
            self._hears_epoch = state["order"] != 0 or mark_epoch_unset(self._seeded)

    def resume_at(self, steps: int) -> None:
        """For a checkpoint that may lack this loader's state, such as one of DDP's."""
        if steps != self._tally.steps and not self._tally.has_begun:
            self._before_moving()
            self._source.skip(steps)
            self._tally.steps = steps
        self._loads += 1

    def _batches(self, is_flat: bool) -> Iterator[Any]:
        source, prefetcher, tally = self._source, self._prefetcher, self._tally
        # A new loop begins a new pass of the sampler, as under DDP. An iterator has only one.
        if source.is_at_top and not isinstance(self._loader, Iterator):
            prefetcher.close()
        epoch, loads, self._ended_order = source.epoch, self._loads, None
        while not source.is_over and (source.epoch == epoch or self._loads != loads):
            if not (prefetcher.is_open and prefetcher.fills == is_flat):
                prefetcher.open(source.turns(), fills=is_flat)
                tally.check_loop = self._check_flat_loop if is_flat else lambda: None
            epoch, loads, steps = source.epoch, self._loads, tally.steps
            if self.flush_epochs and source.steps_left == 1:
                self._model.flush_at(self._model.step + 1)
            for item in self._one_by_one() if is_flat else [self._as_a_list()]:
                yield item
                if (source.epoch, self._loads, tally.steps) != (epoch, loads, steps):
                    break
            else:
                raise tally.out_of_step(f"made no step after {self.accumulation}")

    def _one_by_one(self) -> Iterator[Any]:
        for index in range(self.accumulation):
            batch, turn = self._batch(index), self._prefetcher.turn()
            if 0 < len(turn.own) < self.accumulation and not self._is_foreseen():
                raise Unsupported(f"the loader's len() was wrong, so {_SAY_STEPS}")
            self._tally.give(turn, index + 1)
            self.samples = [*turn.samples[index % len(turn.own)]] if turn.own else []
            yield batch

    def _as_a_list(self) -> list[Any]:
        turn = self._prefetcher.turn()
        batches = [*map(self._batch, range(len(turn.own) or 1))]
        self._tally.give(turn, self.accumulation)
        self.samples = [sample for batch in turn.samples for sample in batch]
        return batches

    def _batch(self, index: int) -> Any:
        batch = self._prefetcher.batch(index)
        is_unforeseen = isinstance(self._source, OwnBatches) and not self._source.is_recut
        if is_unforeseen and not (self._prefetcher.turn().own or self._takes_spares):
            raise Unsupported(f"the loader's len() was wrong, and {_SAY_IF_SPARE}")
        return batch if self._transform is None else self._transform(batch)

    def _is_foreseen(self) -> bool:
        return self._source.has_short_steps or self._source.is_recut

    def _check_flat_loop(self) -> None:
        """At its first step, since a script that loops over `steps()` may still look at a batch."""
        if self._source.has_short_steps:
            raise Unsupported(_SAY_STEPS)
        if self.accumulation > 1 and self._source.is_recut:
            self._others.meet(
                "this epoch has resumed with other workers or batches, and a flat loop over "
                "batches can fill its last step only with repeats",
                "Write `for batches in loader.steps()`",
            )
        self._tally.check_loop = lambda: None

    def _is_back(self, end: Mapping[str, Any]) -> bool | None:
        """Whether the script is in the epoch that has ended, or the next. None if it won't say."""
        if self._in_epochs:
            return True
        if end["order"] is not None and end["source"].get("counted_to") is None:
            told = order_of(self._seeded)
            if (told or self._hears_epoch) and told in (end["order"], end["order"] + 1):
                return bool(told == end["order"])
        if self._model.progress.passes is None:
            return None
        self._empty_pass = self._model.module.register_state_dict_pre_hook(
            WeakHook(self._check_went_on)
        )
        return True

    def _check_went_on(self, *_: object) -> None:
        """A `zip` ends in silence with an empty cycle, and the weights must not pass for final."""
        if self._model.progress.passes is None:
            raise Unsupported(_ENDED_EMPTY)

    def _look_ahead(self, end: Mapping[str, Any], is_flat: bool) -> Iterator[Any]:
        """Gives the next epoch's batches to look at, and not to train on."""
        loads, refusal = self._loads, _UNCLEAR.format(self.epoch, self.epoch + 1)
        self._next_epoch()
        self._tally.refusal = refusal
        try:
            yield from self._batches(is_flat)
        finally:
            if self._loads == loads:
                self.load_state_dict(end)

    def _next_epoch(self) -> None:
        self._before_moving()
        self._ended_order = order_of(self._seeded)
        self._source.next_epoch()

    def _before_moving(self) -> None:
        unmark_epoch(self._seeded)
        self._loaded_end = self._skipped_order = self._tally.refusal = None
        self._is_left = False
        self._prefetcher.close()
        self._tally.forget_turn()

    def _with_our_state(self, sampler: Any) -> Any:
        """Its own state is one rank's, and is ahead by the batches that have been prefetched."""
        if not hasattr(sampler, "load_state_dict"):
            return sampler
        ours = {"state_dict": self._sampler_state, "load_state_dict": self.load_state_dict}
        return Proxy(sampler, lambda: chain(sampler), **ours)

    def _sampler_state(self) -> dict[str, Any]:
        """If it is of an epoch's end, a loop for the same `set_epoch` is empty, as with lhotse."""
        return self.state_dict() | {"ended_order": self._ended_order}


def _source_for(
    model: DataParallel,
    loader: Any,
    accumulation: int,
    lengths: Sequence[float] | None,
    seed: int | None,
    is_whole: bool | None,
    others: OtherOrders,
) -> Source:
    if is_plain(loader) and is_whole is not False:
        return Dealer(model.collectives, loader, accumulation, lengths, seed, bool(is_whole))
    if lengths is not None:
        raise Unsupported(
            "with lengths= ringsum makes the batches, so give it the whole dataset, and no "
            "sampler of your own or DistributedSampler(drop_last=True)"
        )
    sampler = seeded_part(loader)
    if (
        isinstance(sampler, data.DistributedSampler)
        and sampler.num_replicas == model.collectives.size
    ):
        is_whole = False  # It has said so itself.
    if is_whole is None:
        raise Unsupported(_SAY_IF_WHOLE)
    return OwnBatches(model.collectives, loader, accumulation, is_whole, others)
