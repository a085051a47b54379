"""`Loader`: an ordinary DataLoader's batches, dealt out so that they follow the job."""

import gc
import inspect
import logging
import math
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import cycle
from typing import Any

import numpy as np
from torch import nn
from torch.utils import data

from ringsum.core.collectives import Collectives
from ringsum.core.errors import BadInput
from ringsum.core.set_up import _AT_TOP
from ringsum.core.step import Step
from ringsum.torch import shards
from ringsum.torch.dealing import Dealer, Pass, Rules
from ringsum.torch.exchange import is_void
from ringsum.torch.lanes import ANEW, LAST, RESTARTED, SEEKING, Lanes, Task
from ringsum.torch.parallel import DataParallel
from ringsum.torch.prefetch import Prefetcher
from ringsum.torch.reading import Reader, are_ranks, compare, has_rank, is_stream
from ringsum.torch.schedules import RateHold
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

_Turn = tuple[int, int, float, Callable[[int], tuple[list[Any], Any] | None]]
"""A worker's part in a step: its number of batches, how many of those are repeats that come first,
its weight, and what loads a batch with its samples, unless that is not worth waiting for."""

_UNCLEAR = (
    "the checkpoint was saved in the last step of epoch {0}, before the lines at that epoch's end, "
    "and the script's own count of epochs may resume at {0} or at {1}. Write `for epoch in "
    "loader.epochs(n)` in place of the loop over epochs, or give set_epoch() that count"
)
_OLD_END = (
    "an older ringsum saved this loader's state at the end of epoch {}, and did not record whether "
    "the lines after the loop over batches, such as a scheduler's step, had run. If it was saved "
    "inside that loop, load `{{'is_ending': True}} | state`, and otherwise the same with False"
)
_LEFT_OPEN = (
    "the script took the loader's state after an epoch's last batch, and then left its iterator "
    "unfinished, so a resume from that state would run the epoch's last lines again. Write `for "
    "batch in loader` with no break at the last batch, or close() the iterator before saving"
)
_CYCLED = (
    "this worker began in the middle of an epoch, and itertools.cycle() would repeat only the rest "
    "of that for ever. In place of cycle(loader), write a generator with `while True: yield from "
    "loader`"
)
_STOPPED_AT_LEN = (
    "the script left epoch {} after len(loader) batches, and faults had made it longer. Let the "
    "loop over batches run to its end"
)


class _Untold(int):
    """A sampler's epoch of 0 that the script has not set, unlike one that it has."""


class Loader:
    """Yields this worker's batches, such that every sample counts exactly once in an epoch.

    Batches that did not count, because their worker was dead, evicted or late, are dealt out again
    at the epoch's end. A worker that joins goes on where the job is, and all end an epoch together.
    One that has nothing in some step, or is replaying it, is given a copy of an old batch, whose
    gradient is ignored.

    A sampler or stream of the script's own is followed as it is under DDP. If others cannot name a
    worker's batches, those that it never gives are let go, and counted in `lost`.

    Args:
        model: A `DataParallel`, or a wrapper of one, that has not begun to train.
        loader: The DataLoader that the script has under DDP, or any other iterable of batches.
        accumulation: How many batches the script takes for each step.
        lengths: Each sample's frames. A step then has samples of like length, and every worker
            about the same number of frames, so `batch_size` is only an average.
        seed: For shuffling, and the same on every worker. By default a DistributedSampler's, or 0.
        transform: Is applied to each batch in this process, such as `fabric.to_device`.
        flush_epochs: Flush at each epoch's last step, so that a checkpoint made there is exact.
        is_whole: True if the dataset is no shard, even if its paths or rows differ between workers.
            A DistributedSampler says so too. False if each worker's loader is its own.

    Attributes:
        samples: The indices in the batch that was yielded last, or in a stream its number. Empty if
            it is to be ignored.
        counted: This worker's samples in the last step, or none if they did not count.
    """

    _transform: Callable[[Any], Any] | None = None
    _sharding, _tail = "", "short"
    """An integration's loader cuts its epochs as its framework does. See `Rules`."""
    _tells_its_sampler = False
    """An integration's loader may call `set_epoch` itself, which says nothing of the script."""
    _keeps_repeats = False
    """Trainer is given a short step's repeats last, and cuts them off itself if it can."""
    flush_epochs = False
    _asked_at: int | None = None
    """The place in the set-up's log at which the script first asked for the epoch."""
    _first_total = 0
    """Of a loop over `epochs()` that this process has run from epoch 0 to its end."""
    _last_top: tuple[int, int] | None = None
    """The epoch that `epochs()` last began, and the script's loads until then."""
    _ended_order: int | None = None
    """Between epochs: what the sampler's `set_epoch` was given for the last."""
    _resumes_at_an_end = False
    _is_ending = False
    """The epoch's last step has been made, and the script has not gone on to that epoch's end."""
    _was_left = False
    """The script has broken out of its loop over batches at such a moment."""
    _is_saved_open = False
    """It has taken the state at such a moment, and that loop has not gone on or ended since."""
    _owes_an_end = False
    """It has loaded a state of such a moment, and so has yet to run that epoch's last lines."""
    _owed_order: int | None = None
    """What its `set_epoch` was given for that epoch."""
    _is_asked = _is_measured = _sees_zero = _is_iterating = False
    """Since that load: it has read `epoch`, it has taken `len()`, and `set_epoch(0)` would show."""
    _open_iterators = 0
    _has_given_all = False
    """Some iterator has come to this step's last batch."""
    _rate_hold: RateHold | None = None
    _loaded_hold: str | None = None
    _ends_in: tuple[object, int] | None = None
    """The plan and the step in which this worker has its last batch."""
    _last_ones: Sequence[str] = ()
    """The workers that had theirs in a refused step."""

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
        # the script saves there. See journal/flushes-and-absent-gradients.md.
        flush_epochs: bool = False,
        is_whole: bool | None = None,
    ) -> None:
        wrapper = next((m for m in model.modules() if isinstance(m, DataParallel)), None)
        if wrapper is None:
            raise Unsupported("a Loader follows a ringsum.torch.DataParallel; wrap the model first")
        self._plan(wrapper.collectives, loader, accumulation, lengths, seed, is_whole)
        self._transform, self.flush_epochs = transform, flush_epochs
        if flush_epochs and not self.has_length:
            raise Unsupported("flush_epochs needs a sampler or stream with a len()")
        self.follow(wrapper)
        if self._reader is not None and hasattr(sampler := self._reader.sampler, "load_state_dict"):
            # Its own state is one rank's, and knows nothing of faults.
            sampler.state_dict, sampler.load_state_dict = self._sampler_state, self._load_sampler

    def follow(self, model: DataParallel) -> None:
        if model._listener is not None:
            raise Unsupported("a model can follow only one Loader; join the datasets into one")
        self._rate_hold = RateHold(model._replica)
        model.track(self._dealer)
        model.track(self._rate_hold)
        self._model, model._listener = model, self._note
        model._on_refusal = self._note_refusal if self._reader is not None else None
        self._joined_late = self._is_unannounced = model.ring.joined_late

    def epochs(self, total: int) -> Iterator[int]:
        """`range(total)`, except that a worker that joins or resumes starts where the job is.

        What is left of an epoch when the script comes for the next one is left out.
        """
        self._end_look()
        self._model._enter_loop()
        self._resumes_at_an_end = False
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
        self._dealer.is_open_ended = False
        while self.epoch < total:
            self._check_iterator()
            before = self.epoch, self._loads
            set_up.epoch, self._is_ending, self._was_left = self.epoch, False, False
            self._keep_seed()
            try:
                yield self.epoch
            except GeneratorExit:
                # It has left both loops, and so resumes in this epoch, as from any other step.
                self._is_ending |= self._was_left
                self._was_left = self._is_ending
                raise
            finally:
                set_up.epoch = None
            self._is_ending = False
            if (self.epoch, self._loads) != before:
                continue
            if self._owes_an_end:
                self._settle_end()
            else:
                if self.has_length and self._dealer.steps_in_epoch >= self.steps_per_epoch:
                    self._dealer.let_the_rest_go(_STOPPED_AT_LEN.format(self._dealer.epoch))
                self._dealer.cut_epoch_short()
                self._count_on()
        self._first_total = self._first_total if first else total

    @property
    def epoch(self) -> int:
        if self._asked_at is None and hasattr(self, "_model"):
            self._asked_at = self._model.collectives._set_up.cursor
        self._is_asked = True
        return self._dealer.epoch - self._owes_an_end

    @property
    def progress(self) -> float:
        """Epochs so far, by the samples that have counted. Faults do not hurry it."""
        return self._dealer.progress

    @property
    def lost(self) -> int:
        """Batches that have been let go, since training began."""
        return self._dealer.lost

    @property
    def postponed(self) -> list[int]:
        """Samples that the last epoch's last step lost, too few for a step. This epoch has them."""
        return list(self._dealer.postponed)

    @property
    def dropped(self) -> list[int]:
        """Samples that are dealt out no more, since their readers kept dying."""
        return list(self._dealer.dropped)

    @property
    def steps_per_epoch(self) -> int:
        """Without faults. Faults make more, and newcomers fewer."""
        return self._dealer.steps_per_epoch

    @property
    def collate_fn(self) -> Any:
        """The DataLoader's. A new one is used from the next epoch's start."""
        return self._source.collate_fn

    @collate_fn.setter
    def collate_fn(self, collate_fn: Any) -> None:
        self._source.collate_fn = collate_fn

    @property
    def has_length(self) -> bool:
        return self._dealer.batches_per_epoch is not None

    def __len__(self) -> int:
        if (batches := self._dealer.batches_per_epoch) is None:
            raise TypeError("the loader's sampler or stream has no len()")
        self._is_measured = True
        return batches if self._sharding else self.steps_per_epoch * self.accumulation

    def __iter__(self) -> Iterator[Any]:
        """What is left of the job's current epoch."""
        self._check_iterator()
        return self._rest_of_the_epoch()

    def _rest_of_the_epoch(self) -> Iterator[Any]:
        self._end_look()
        self._is_ending = self._was_left = False
        last_epoch = self._dealer.last_epoch
        self._dealer.is_open_ended = (
            last_epoch is None or self._dealer.epoch - self._owes_an_end > last_epoch
        )
        is_resumed, self._resumes_at_an_end = self._resumes_at_an_end, False
        is_told = (
            is_resumed and self._reader is not None and self._reader.order == self._ended_order
        )
        if is_told or (is_back := self._owes_an_end and self._is_back_in_the_ended_epoch()):
            return self._end_again()
        self._model._refusal = refusal = None
        if is_back is None:  # Not until a step, since this may be only a look.
            self._model._refusal = _UNCLEAR.format(self._dealer.epoch - 1, self._dealer.epoch)
        self._ended_order = None
        self._epoch_has_ended, self._is_look = False, not self._model._replica.started
        self._epoch_of_step = epoch = self._dealer.epoch
        self._check_top(epoch)
        is_again = (
            self._has_dealt and self.has_length and self._model.collectives._set_up.epoch is None
        )
        if is_again and self._dealer.steps_in_epoch == self.steps_per_epoch:
            logger.warning("%s. This loop has only the rest of it", _STOPPED_AT_LEN.format(epoch))
        if not (epoch or self._loads or self._joined_late):
            self._dealer.counts_apart = not self._is_asked
        self._follow_changes()
        # Zero may be a script that never calls set_epoch(), which gets a new order all the same.
        if isinstance(self._dealer, Dealer) and (told := getattr(self._distributed, "epoch", 0)):
            self._dealer.set_epoch(told)
        if self._reader is not None and isinstance(self._dealer, Lanes):
            if not self._dealer.position:
                self._reader.forget_look(self._dealer, may_be_in_use=self._open_iterators > 0)
            self._reader.keep_place(self._dealer)
            self._dealer.top = epoch
        self._is_iterating, is_part = True, self._dealer.steps_in_epoch > 0
        try:
            self._open_iterators += 1
            while not self._epoch_has_ended:
                for batch in self._next_step():
                    yield batch
                if self._owes_an_end:  # The script has gone back to a checkpoint.
                    return self._settle_end()
                if is_part and (self._epoch_has_ended or self._epoch_of_step > epoch):
                    refusal = _CYCLED if _is_in_a_cycle(batch) else None
                if self._epoch_of_step > epoch:
                    self._is_ending = False
                    return self._leave_old_epoch(epoch)
        except GeneratorExit:
            # If `epochs()` was closed first, the script has left both loops.
            self._is_ending, self._was_left = self._was_left, self._is_ending
            raise
        else:
            self._is_ending = False
        finally:
            self._open_iterators -= 1
            self._is_iterating = self._is_saved_open = False
            self._model._refusal = refusal  # Not raised, since the script may make no more steps.
            self._model._buffer_sync.undo.hook(is_on=False)
            if self._reader is not None and self._epoch_has_ended:
                self._reader.close()
            self._end_look()

    def state_dict(self) -> dict[str, Any]:
        """The same on every worker. It can be loaded by any number of workers."""
        hold = self._loaded_hold or (self._rate_hold and self._rate_hold.checkpoint()) or ""
        ending = self._is_ending or self._owes_an_end
        self._is_saved_open |= self._is_ending and self._is_iterating
        order = self._owed_order if self._owes_an_end else self._ended_order
        end = {"is_ending": ending, "ending_order": order if ending else None}
        return self._dealer.state_dict() | end | {"rate_hold": hold}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """The batch size may differ. A worker that is joining a running job loads nothing."""
        self._end_look()
        self._settle_end()
        self._loads += 1
        if self._joined_late and not self._has_dealt:
            return
        if ("layout" in state) != (self._reader is not None):
            raise ValueError("the state is of another kind of loader; call resume_at() instead")
        # A framework keeps its own place, and a sampler's state has its `ended_order`.
        if type(self) is Loader and state.keys().isdisjoint(("rate_hold", "ended_order")):
            state = _upgraded(state)
        state = {**state, "repeated_calls": self._dealer.repeated_calls}  # They are this run's.
        if isinstance(self._dealer, Lanes):
            assert self._reader is not None
            self._reader.close()
            self._dealer.resume(state, self._reader.can_name)
            if self._is_iterating:  # The loop goes on, and comes by no top.
                self._dealer.top = self._dealer.epoch
        else:
            if state.get("top_seed", [])[:2] == [state["epoch"], self._sampler_seed]:
                # The script is about to come to that seed, so nothing need be dealt anew.
                self._dealer.rules = replace(self._dealer.rules, seed=state["rules"]["seed"])
            self._dealer.resume(state)
        self._owes_an_end, self._loaded_hold = state.get("is_ending", False), state.get("rate_hold")
        self._owed_order = state.get("ending_order", state.get("last_order"))
        self._is_asked = self._is_measured = self._is_ending = self._was_left = False
        self._count_on()
        order = inspect.getattr_static(self._seeded, "epoch", None)
        self._sees_zero = self._owes_an_end and isinstance(order, int)
        if self._sees_zero and not order:
            self._seeded.epoch = _Untold()

    def resume_at(self, steps: int) -> None:
        """For a checkpoint that may lack this loader's state, such as one of DDP's."""
        self._end_look()
        self._loads += 1
        if not (self._has_dealt or self._joined_late) and self._dealer.steps != steps:
            self._dealer.skip(steps)
            self._settle_end()
            self._loaded_hold = None
            if self._reader is not None and self._reader.counts:
                self._reader.set_epoch(self._first_order + self._dealer.epoch * self._reader.counts)

    def _sampler_state(self) -> dict[str, Any]:
        return self.state_dict() | {"ended_order": self._ended_order}

    def _load_sampler(self, state: Mapping[str, Any]) -> None:
        self.load_state_dict(state)
        if self._has_dealt or not self._joined_late:
            self._ended_order = state.get("ended_order")
            self._resumes_at_an_end = self._ended_order is not None

    def _resume_in(self, epoch: int, position: int = 0) -> None:
        """For a framework's checkpoint, whose epochs may have been of another length."""
        dealer = self._dealer
        if self.has_length:
            steps = epoch * self.steps_per_epoch + position
            # A limit ends the data's epoch with the framework's.
            is_kept = self._loads and not (dealer._limit and dealer.epoch != epoch)
            if is_kept and steps != dealer.steps and not (self._has_dealt or self._joined_late):
                dealer.recount(steps)
            self.resume_at(steps)
        elif not (self._loads or self._joined_late):
            self.resume_at(position)
            self._dealer.epoch = epoch

    def _plan(
        self,
        collectives: Collectives,
        loader: Any,
        accumulation: int,
        lengths: Sequence[float] | None,
        seed: int | None,
        is_whole: bool | None,
    ) -> None:
        if accumulation < 1:
            raise ValueError(f"a loader cannot have accumulation={accumulation}")
        self._name, self.accumulation = collectives.name, accumulation
        self._source, self._seed = loader, seed
        self.dataset: Any = getattr(loader, "dataset", loader)
        self.batch_size: int | None = getattr(loader, "batch_size", None)
        sampler: Any = getattr(loader, "sampler", None)
        self.sampler = sampler
        self.batch_sampler: Any = getattr(loader, "batch_sampler", None)
        stated = is_whole
        if self._sharding and is_whole is None:
            is_whole = has_rank(
                loader
            )  # Under DDP, a framework gives each worker all of any other.
        self._dealer: Dealer | Lanes
        self._reader: Reader | None = None
        is_distributed = isinstance(sampler, data.DistributedSampler)
        self._distributed = sampler if is_distributed and not self._sharding else None
        is_trimmed = getattr(self._distributed, "drop_last", False)
        if is_plain(loader) and is_whole is not False and not is_trimmed:
            rules = _rules(loader, accumulation, lengths, seed)
            workers = _agree(collectives, rules, loader, bool(stated))
            if self._sharding and lengths is None:
                drops = self._sharding == "padded" and getattr(sampler, "drop_last", False)
                sharding = "trimmed" if drops else self._sharding
                rules = replace(rules, sharding=sharding, workers=len(workers), tail=self._tail)
                if not rules.shard:
                    raise ValueError(f"{rules.samples} samples are too few for one step")
            self._dealer = Dealer(rules, workers)
            self._prefetcher = Prefetcher(loader, accumulation)
            self._order, self._cut = _order(loader, seed), _cut(loader)
        elif lengths is not None:
            raise Unsupported(
                "with lengths= ringsum makes the batches, so give it the whole dataset, and no "
                "sampler of your own or DistributedSampler(drop_last=True)"
            )
        else:
            self._reader = Reader(loader, accumulation if self._tail == "dropped" else 1)
            may_seed = stated is None and is_whole is not None  # Under a framework.
            layout = self._reader.agree(collectives, accumulation, is_whole, may_seed=may_seed)
            self._first_order = self._reader.order or 0
            self._dealer = Lanes(layout, accumulation, is_fixed=self._tail == "fixed")
            is_torchs = getattr(type(sampler), "__iter__", None) is data.DistributedSampler.__iter__
            if is_torchs and (usual := self._distributed) is not None:
                self._dealer.shuffling = lambda: int(usual.seed) if usual.shuffle else None
        self._first_seed = self._sampler_seed
        self.samples: list[Any] = []
        self.counted: list[Any] = []
        self._offered: list[Any] = []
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

    def _follow_changes(self) -> None:
        """Those that the script has made to its DataLoader since it was last iterated."""
        if self._reader is not None:
            return self._reader.follow()
        assert isinstance(self._dealer, Dealer)
        if changed := [key for key, now in _cut(self._source).items() if now != self._cut[key]]:
            raise Unsupported(
                f"the script has changed batch_sampler.{changed[0]}, by which a Loader plans all "
                "its epochs when it is made. Save a checkpoint, and resume it with the new value"
            )
        # Only changes: a restart has the job's order, and may not have run the line that set it.
        before, self._order = self._order, _order(self._source, self._seed)
        self._dealer.reorder({key: now for key, now in self._order.items() if now != before[key]})
        if self._prefetcher.follow(self._source):
            self._prefetched = None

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
        if model._replica.joined_late and model._saves_as_rank_0:
            raise Unsupported(
                f"rank 0 has restarted in epoch {self.epoch}, and would repeat what follows "
                f"epochs({total}), such as a save, with later weights. Leave out the loops that "
                "end before loader.epoch, or save with model.save()"
            )

    @property
    def _seeded(self) -> Any:
        """That whose `set_epoch` the script may call."""
        return self._distributed if self._reader is None else self._reader._seeded

    @property
    def _sampler_seed(self) -> int | None:
        """If the workers split one order, and so must have the same."""
        is_shared = isinstance(self._dealer, Dealer) or self._dealer.layout.is_named
        seed = getattr(self._seeded, "__dict__", {}).get("seed")
        return seed if is_shared and self._seed is None and type(seed) is int else None

    def _keep_seed(self) -> None:
        """A worker that has left epochs out has not run their lines, such as `sampler.seed += 1`.

        It takes the seed that the job had at this top, unless the script has given it another.
        """
        epoch, seed, last = self.epoch, self._sampler_seed, self._last_top
        self._last_top = epoch, self._loads
        if seed is None or self._first_seed is None:
            return
        has_jumped = last is not None and last[0] < epoch and last[1] == self._loads
        is_known = self._dealer.top_seed[:2] == [epoch, self._first_seed]
        if is_known and (has_jumped or seed == self._first_seed):
            self._seeded.seed = self._dealer.top_seed[2]
        else:
            self._dealer.top_seed = [epoch, self._first_seed, seed]

    @property
    def _is_untold(self) -> bool:
        return type(inspect.getattr_static(self._seeded, "epoch", None)) is _Untold

    def _settle_end(self) -> None:
        """The script may save its sampler's epoch, which must then be a plain number."""
        if self._owes_an_end and self._is_untold:
            self._seeded.epoch = 0
        self._owes_an_end = False

    def _is_back_in_the_ended_epoch(self) -> bool | None:
        """Or in the next. None if the script counts its epochs itself, and does not say which."""
        dealer, reader = self._dealer, self._reader
        if self._model.collectives._set_up.epoch is not None:
            return True
        told = getattr(self._seeded, "epoch", None) if reader is None else reader.order
        ended = dealer.epoch - 1 + dealer._shift if isinstance(dealer, Dealer) else self._owed_order
        is_told = not self._is_untold and (told or self._sees_zero)
        if is_told and ended is not None and not self._tells_its_sampler:
            if told == ended:
                return True
            if told == ended + 1 and not (reader and reader.counts):
                return False
        # It may have a count of its own, as by `len()`, and read ours only to log it.
        counts_by_ours = self._is_asked and not (self._is_measured or dealer.counts_apart)
        return counts_by_ours or self._model._progress.passes is not None or None

    def _check_iterator(self) -> None:
        """Only now can a save in an epoch's last step be told from one after its last lines."""
        is_saved_open, self._is_saved_open = self._is_saved_open, False
        if is_saved_open:
            raise Unsupported(_LEFT_OPEN)

    def _end_again(self) -> None:
        """The script is back in an epoch that has had all its batches. What follows is training."""
        self._model._enter_loop()
        self._model.collectives.begin_step()
        self._settle_end()
        self._epoch_has_ended = True

    def _count_on(self) -> None:
        """A sampler that counts its own passes has not made the job's, after a fault or a load."""
        reader, lanes = self._reader, self._dealer
        if reader is None or not isinstance(lanes, Lanes):
            return
        if reader.counts and lanes.last_order is not None and not lanes.position:
            reader.close()
            reader.set_epoch(lanes.last_order + reader.counts)

    def _check_top(self, epoch: int) -> None:
        """`range(loader.epoch, n)` is the top of the loop over epochs, as `epochs()` is."""
        set_up, dealer = self._model.collectives._set_up, self._dealer
        if not self._has_dealt:
            set_up.check_repeated(dealer.repeated_calls, epoch)
        elif not set_up.repeated.issubset(dealer.repeated_calls):
            dealer.repeated_calls = sorted(set_up.repeated.union(dealer.repeated_calls))
            logger.warning("%s: no worker can restart from now on, %s", self._name, _AT_TOP)
        if self._asked_at is not None and set_up.epoch is None and not self._has_dealt:
            set_up.check_calls_since(self._asked_at, epoch)

    def _leave_old_epoch(self, epoch: int) -> None:
        """Or the script would train on, and save, with that epoch's variables."""
        model = self._model
        what = f"{self._name} was in epoch {epoch}, and has been given the model of a later one"
        tracked = (x for x in model._replica._others if x not in (self._dealer, self._rate_hold))
        if kinds := " and ".join(type(each).__name__ for each in tracked if each.state_dict()):
            raise Unsupported(f"{what}, whose tracked {kinds} it would change again. Restart it")
        if model._saves_as_rank_0:
            raise Unsupported(
                f"{what}, which it would save as that epoch's. Restart it, or save with "
                "model.save()"
            )
        if not self._epoch_has_ended:
            model.collectives.refuse_until_top(what)
        logger.warning("%s. It ends that epoch alone, and needs a restart if that fails", what)

    def _end_look(self) -> None:
        if self._is_look:
            self._is_look = self._has_dealt = self._has_dealt_this_step = False
            self._model._refusal, self._model._lacks_batches = None, False
            self._model._buffer_sync.note_batch(is_spare=False)
            if self._reader is not None:
                self._reader.close()
            self._model._resume_set_up()

    def _next_step(self) -> Iterator[Any]:
        dealer, model = self._dealer, self._model
        model._enter_loop()
        if self._has_strayed:
            raise self._out_of_step("made a step on none")
        model.collectives.begin_step()
        assert self._rate_hold is not None
        if self._loaded_hold and not model._replica.joined_late:
            self._rate_hold.resume(self._loaded_hold)
        if self._overrun() is not None:
            self._rate_hold.hold()
        is_again = self._has_dealt_this_step
        self._has_given_all &= is_again
        self._has_dealt = self._has_dealt_this_step = True
        turn = self._read(dealer) if isinstance(dealer, Lanes) else self._deal(dealer)
        count, repeats, model._weight, load = turn
        steps, plan, model._is_weighed, self._offered = dealer.steps, dealer.plan, False, []
        if self.flush_epochs and dealer.has_steps_left(2):
            model.flush_at(model.step + 2)
        is_real = model._weight > 0
        model._repeats.begin_step(count, repeats)
        unused = [p for p in model._summed if p.grad is None] if repeats else []
        for index in range(count):
            if dealer.plan is plan and dealer.steps != steps:
                raise self._out_of_step(f"made a step after {index}")
            # A copy of the job's model brings another plan.
            is_real = is_real and dealer.plan is plan and not model._is_behind()
            loaded = load(index) if is_real else None
            self.samples, batch = loaded or ([], self._spare())
            model._repeats.note_batch()
            if index < repeats:
                self.samples = []
            elif loaded and 0 < index == repeats:
                model._repeats.take_back(repeats, partial(model._forget_passes, unused))
            is_real, self._batches_left = loaded is not None, count - 1 - index
            model._is_idle = not (is_real or model._is_empty)
            self._has_given_all |= not self._batches_left
            model._lacks_batches = is_again and not self._has_given_all
            if not index:
                may_be_void = 0 < model._exchange.part < 1
                model._buffer_sync.note_batch(is_spare=not is_real, may_be_void=may_be_void)
            yield batch if self._transform is None else self._transform(batch)
        if self._has_dealt_this_step:
            raise self._out_of_step(f"made no step after {count}")

    def _deal(self, dealer: Dealer) -> _Turn:
        plan, position = dealer.plan, dealer.position
        share = dealer.share_of(self._name, position)
        own = plan.batches(share, position) if len(share) else []
        # Half a sample less, so that no rounding decides whether the parts make a whole.
        self._model._exchange.part = len(share) / (least - 0.5) if (least := dealer.least) else 0.0

        def batches(position: int) -> list[list[int]]:
            share = plan.shares(position)[dealer.workers.index(self._name)]
            return plan.batches(share, position) if len(share) else []

        def load(index: int) -> tuple[list[int], Any] | None:
            if self._prefetched is not plan:
                _check_length(self.dataset, dealer.rules)
                self._prefetcher.plan(batches, len(plan.rows))
                self._prefetched = plan
            loaded = self._prefetcher.take(position, index, self._model._is_behind)
            self._offered = share.tolist()
            return (own[index], loaded.pop()) if loaded else None

        return dealer.batch_count, plan.repeats(share), len(share) / dealer.rules.share, load

    def _read(self, lanes: Lanes) -> _Turn:
        """A last step that is short of batches repeats some, and weighs less."""
        reader, model, count, real = self._reader, self._model, lanes.batch_count, 0
        assert reader is not None
        if self._tail == "fixed":
            lanes.order = lanes.epoch
            if lanes.position and self.has_length:
                reader.keep_order(lanes, is_told=not lanes.steps % self.steps_per_epoch)
        elif not lanes.position or lanes.order is None:
            lanes.order = reader.order if lanes.layout.is_named or reader.counts else None
        task = lanes.task_of(self._name)
        is_due = self._name in lanes.workers and not model._is_behind()
        if task is not None and is_due and (self._is_unannounced or self._reaches(lanes, task)):
            note, mark = RESTARTED, 0
            if not self._is_unannounced:
                note = SEEKING
                # Or it would be evicted, and its batch blamed for that.
                if reader.seek(lanes, task, model.ring._step_timeout / 2):
                    real, is_last = reader.look(lanes, task, count)
                    # The others must hear of another order, even if that costs an empty step.
                    is_last &= task.is_inexact or not reader.is_anew
                    note = LAST if is_last else ANEW * reader.is_anew
                    mark = reader.mark() if real and self._name in lanes.markers else 0
            model._notes, model._is_empty = lanes.write(self._name, note, mark), not real
            self._ends_in = (lanes.plan, lanes.steps) if note == LAST else None
        if self._sharding and self._tail == "short":
            count = max(real, min(count, lanes.batches_left or count))
        if self._keeps_repeats and 0 < real < count and not self.has_length:
            model._progress.warn_once(
                "the data has no len(), and ends inside a step. That step may repeat batches, and "
                "so be larger than under DDP. Have the batches of an epoch fill whole steps"
            )

        is_short = self._tail == "short" or (self._tail == "fixed" and not self.has_length)
        repeats = count - real if real and is_short and not self._keeps_repeats else 0

        def load(index: int) -> tuple[list[Any], Any]:
            samples, batch = reader.take((index - repeats) % real)
            self._offered += samples * (0 <= index - repeats < real)
            return samples, batch

        return count, repeats, real / count, load

    def _reaches(self, lanes: Lanes, task: Task) -> bool:
        """A stream's place, in time. The others' collectives wait for us, and would time out.

        After a resume all are reading, so none gives up before the job has gone on without it, or
        has long been waiting to.
        """
        assert self._reader is not None
        ring = self._model.ring
        seconds = min(ring._step_timeout, self._model.collectives.timeout) / 2
        deadline, awaited_since = time.monotonic() + seconds, math.inf

        def is_late() -> bool:
            nonlocal awaited_since
            if self._model._is_behind() or (self._joined_late and time.monotonic() > deadline):
                return True
            # The ring counts anew whenever it has tried to go on without this worker.
            if awaited := ring._core.seconds_awaited():
                awaited_since = min(awaited_since, time.monotonic() - awaited)
            return time.monotonic() - awaited_since > ring._step_timeout

        return self._reader.read_towards(lanes, task, seconds, is_late)

    def _spare(self) -> Any:
        """Before any has counted, another worker's: ours may be what killed our last process."""
        if isinstance(dealer := self._dealer, Lanes):
            assert self._reader is not None
            return self._reader.spare(dealer)

        def safe_batch() -> list[int]:
            shares = zip(dealer.workers, dealer.plan.shares(dealer.position), strict=True)
            _, share = min(shares, key=lambda each: (not len(each[1]), each[0] == self._name))
            return dealer.readable or dealer.plan.batches(share, dealer.position)[0]

        return self._prefetcher.spare(safe_batch)

    def _overrun(self) -> int | None:
        """The steps that the epochs were to have, once they have had them."""
        planned = self._dealer.planned_steps
        return planned if planned is not None and self._dealer.steps >= planned else None

    def _out_of_step(self, what: str) -> Unsupported:
        return Unsupported(
            f"the script {what} of this loader's batches, and accumulation is "
            f"{self.accumulation}. Give accumulation= the number of batches in a "
            "step, sum all of a step's losses in one backward pass or inside no_sync(), and "
            "evaluate with an ordinary DataLoader"
        )

    def _note_refusal(self, refusal: BadInput) -> None:
        """It took the workers' notes with it, and the epoch would need another step to end."""
        collectives, lanes, ends_in = self._model.collectives, self._dealer, self._ends_in
        is_last = ends_in is not None and ends_in[0] is lanes.plan and ends_in[1] == lanes.steps
        try:
            if self._has_dealt and refusal is not self._last_outcome:
                with collectives.over_present():
                    said = collectives.gather_bytes(bytes(is_last), "a refused step's notes")
                self._last_ones = [name for name, note in said.items() if note]
        finally:
            self._note(refusal)
            self._last_ones = ()

    def _note(self, outcome: Step | BadInput) -> None:
        """Steps before the first batch, such as a warm-up's, are none of the loader's."""
        self._model._repeats.end_step()
        was_dealt = self._has_dealt_this_step
        self._has_dealt_this_step = self._is_look = self._model._lacks_batches = False
        if outcome is self._last_outcome or not (self._has_dealt or self._joined_late):
            return
        self._last_outcome, dealer = outcome, self._dealer
        self._settle_end()  # Not before: it may have been a look.
        self._loaded_hold = None
        step = outcome if isinstance(outcome, Step) else None
        members, skipped = (step.members, step.skipped) if step else (None, ())
        is_too_small = step is not None and is_void(step)
        has_counted = self._name in (members or ()) and not is_too_small
        self._epoch_of_step, self.counted = dealer.epoch, self._offered if has_counted else []
        is_stray = self._has_dealt and not (was_dealt or self._model._is_idle)
        self._has_strayed |= has_counted and is_stray
        self._is_unannounced &= not has_counted
        if isinstance(dealer, Lanes):
            notes = (
                dealer.read(step.sums["(notes)"]) if step else dict.fromkeys(self._last_ones, LAST)
            )
            is_empty = step is not None and not step.sums["(weight)"][0]
            self._model._announced = {
                name
                for name, note in notes.items()
                if dealer.says_only(note) or (is_empty and note)
            }
            if step:
                dealer.keep_marks(step.sums["(notes)"])
            dealer.advance(members, skipped, notes)
        else:
            dealer.advance(members, skipped, is_void=is_too_small)
        assert self._rate_hold is not None
        period = dealer.steps_per_epoch if dealer.is_open_ended and self.has_length else None
        self._rate_hold.note_step(self._overrun(), period)
        self._epoch_has_ended |= dealer.epoch != self._epoch_of_step
        self._is_ending = self._epoch_has_ended and self._is_iterating
        if self._epoch_has_ended and self._reader is not None:
            assert isinstance(dealer, Lanes)
            self._ended_order = dealer.last_order if self._reader.counts else self._reader.order
            self._count_on()


class EndlessLoader(Loader):
    """For frameworks that fix the number of steps in advance, and count the epochs themselves.

    Each sample still counts once before any counts again, but after a fault the framework's epochs
    end a little before the data's, unless that has no length. It follows its model later, since
    they ask for its length first.
    """

    def __init__(
        self,
        collectives: Collectives,
        loader: Iterable[Any],
        *,
        accumulation: int = 1,
        lengths: Sequence[float] | None = None,
        seed: int | None = None,
        sharding: str,
        is_whole: bool | None = None,
    ) -> None:
        self._sharding, self._tail, self._last_place = sharding, "fixed", (0, 0)
        self._plan(collectives, loader, accumulation, lengths, seed, is_whole)

    @property
    def steps(self) -> int:
        """The job's steps so far, those before a checkpoint too."""
        return self._dealer.steps

    def place(self, ahead: int = 0) -> tuple[int, int]:
        """The framework's epoch and position of the next step, or with -1 of the last one."""
        dealer = self._dealer
        if self.has_length:
            return divmod(dealer.steps + ahead, dealer.steps_per_epoch)
        epochs, position = divmod(dealer.position + ahead, dealer._limit or 1 << 60)
        return self._last_place if ahead < 0 else (dealer.epoch + epochs, position)

    def limit(self, steps: int) -> None:
        """The framework takes only the first so many steps of each epoch."""
        self._dealer.limit(steps)

    def warn_of_samples_left(self) -> None:
        """Once the framework has made its last step."""
        dealer = self._dealer
        if not self.has_length:
            return
        epochs, position = divmod(dealer.steps, dealer.steps_per_epoch)
        if not position and dealer.epoch < epochs:
            logger.warning(
                "faults have cost the run %.3g of its %d epochs of data, or a resume has, since "
                "its number of steps is fixed. A run that resumes goes on with those samples",
                *(epochs - self.progress, epochs),
            )

    def __iter__(self) -> Iterator[Any]:
        self._prefetched = None  # The script may have changed the dataset for this epoch.
        self._follow_changes()
        while True:
            yield from self._next_step()

    def _note(self, outcome: Step | BadInput) -> None:
        if outcome is not self._last_outcome:
            self._last_place = self.place()
        super()._note(outcome)


def is_plain(loader: Any) -> bool:
    """Whether it only shuffles and cuts a dataset with indices, which ringsum can do as well."""
    if is_stream(loader):
        return False
    if type(loader).__iter__ is not data.DataLoader.__iter__:
        raise Unsupported(
            f"ringsum loads the batches itself, so {type(loader).__name__}.__iter__ would never "
            "run. Give a plain DataLoader, and do that work in its collate_fn or in transform="
        )
    sampler = loader.sampler
    if loader.batch_size is None:
        return False
    if type(sampler).__iter__ is data.DistributedSampler.__iter__:
        return sampler.dataset is loader.dataset
    if type(sampler) is data.RandomSampler:
        return not sampler.replacement and len(sampler) == len(loader.dataset)
    return type(sampler) is data.SequentialSampler and len(sampler) == len(loader.dataset)


def _is_in_a_cycle(batch: Any) -> bool:
    """Whether it is the last that an `itertools.cycle` has kept, perhaps in a tuple of `zip`'s."""
    if batch is None or isinstance(batch, int):  # The whole process shares those.
        return False
    # Not `get_objects()`: to hold a tuple that another thread is building makes that thread raise.
    lasts = [batch, *(each for each in gc.get_referrers(batch) if type(each) is tuple)]
    lists = (each for each in gc.get_referrers(*lasts) if type(each) is list)
    kept = [each for each in lists if any(x is last for x in each[-1:] for last in lasts)]
    return any(type(each) is cycle for each in gc.get_referrers(*kept))


def _check_length(dataset: Any, rules: Rules) -> None:
    if len(dataset) != rules.samples:
        raise Unsupported(
            f"the dataset had {rules.samples} samples, and now has {len(dataset)}. A Loader "
            "deals out a fixed number: run a job for each size, or use a plain loop"
        )


def _order(loader: Any, seed: int | None) -> dict[str, Any]:
    sampler = loader.sampler
    if isinstance(sampler, data.DistributedSampler):
        return {"shuffle": bool(sampler.shuffle), "seed": sampler.seed if seed is None else seed}
    return {"shuffle": type(sampler) is data.RandomSampler, "seed": seed or 0}


def _cut(loader: Any) -> dict[str, Any]:
    """The DataLoader's own attributes of these names have no effect once it is made."""
    keys = "batch_size", "drop_last", "sampler"
    return {key: getattr(loader.batch_sampler, key, getattr(loader, key)) for key in keys}


def _upgraded(state: Mapping[str, Any]) -> Mapping[str, Any]:
    """An older release's state, to which the script may have added `is_ending`."""
    if state["position"] or not state["epoch"]:
        return {**state, "is_ending": False}
    if "is_ending" not in state:
        raise Unsupported(_OLD_END.format(state["epoch"] - 1))
    return state


def _rules(
    loader: Any, accumulation: int, lengths: Sequence[float] | None, seed: int | None
) -> Rules:
    samples, cut = len(loader.dataset), _cut(loader)
    if not samples:
        raise ValueError("a loader cannot have 0 samples")
    frames = None if lengths is None else np.asarray(lengths, np.float64)
    if frames is not None and not (frames.shape == (samples,) and (frames >= 0).all()):
        raise ValueError(f"lengths must be {samples} numbers, one for each sample, none negative")
    settings = _order(loader, seed) | {"drop_last": cut["drop_last"]}
    return Rules(samples, cut["batch_size"], accumulation, lengths=frames, **settings)


def _agree(collectives: Collectives, rules: Rules, loader: Any, is_whole: bool) -> list[str]:
    """The job's first workers, once they are seen to have the same rules as we have."""
    dataset, sampler, is_late = loader.dataset, loader.sampler, collectives._set_up.is_complete
    indices = dataset.indices if isinstance(dataset, data.Subset) else ()
    ours = rules.summary | {"subset": zlib.crc32(np.asarray(indices, np.int64).tobytes())}
    seen: dict[str, Any] = {"rows": 0, "place": None, "ignores": None}
    if isinstance(sampler, data.DistributedSampler):
        seen["place"] = None if is_whole else (sampler.rank, sampler.num_replicas)
    elif not is_whole:
        seen["rows"], middle = shards.digest(dataset), range(rules.samples // 2, rules.samples)
        seen["ignores"] = (
            None if is_late else shards.ignores_first(loader, middle[: rules.batch_size])
        )
    gathered, workers = compare(collectives, ours | {"seen": seen})
    for name, theirs in gathered.items():
        if differing := {key: (ours[key], theirs[key]) for key in ours if ours[key] != theirs[key]}:
            raise Unsupported(
                f"the loaders of {collectives.name} and {name} differ in {differing}. Every worker "
                "must give the whole dataset with the same settings, or its own with is_whole=False"
            )
        # A restart may have unpacked the same files in another place.
        if seen["rows"] != theirs["seen"]["rows"] and not is_late:
            raise Unsupported(
                f"{collectives.name} and {name} have other samples, as if each had a shard, of "
                f"which most would then never be read. {shards.ADVICE}"
            )
    places = [place for each in gathered.values() if (place := each["seen"]["place"])]
    size = max(each["first_workers"] for each in gathered.values())  # A newcomer may be there too.
    if not (are_ranks(places[:size], size) or are_ranks(places, len(workers))):
        raise Unsupported(
            f"the job has {size} workers, and their DistributedSamplers' (rank, num_replicas) are "
            f"{places[:8]}. If each has a shard, give is_whole=False. If each has the whole "
            "dataset, give is_whole=True or the job's own rank and size"
        )
    shards.check_whole_batches([each["seen"]["ignores"] for each in gathered.values()])
    return workers
