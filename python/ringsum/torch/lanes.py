"""Which of a script's own batches each worker trains on in each step.

A lane is the batches that one rank would get in an epoch under DDP. A worker goes through its lane
in order, and offers a batch again until it has counted, so a fault only makes it lag. Once half the
workers have run out, they share what is left of the other lanes, if they can name those batches.

Every worker runs the same `Lanes` on the same committed steps. Nobody need know a lane's length,
since its worker says in the step that it has come to the end.
"""

import dataclasses
import logging
import math
import zlib
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np

from ringsum.core.exchanges import by_number
from ringsum.core.step import Array
from ringsum.torch.dealing import ABSENT_STEPS, SMALLEST_STEP, TRIES
from ringsum.torch.support import Unsupported

logger = logging.getLogger("ringsum")

LAST, RESTARTED, ANEW = 1, 2, 3
"""A worker's note in a step: it has no batch after these, it is a new process and gives none, or
these are of a lane that may have another order than it had."""
SEEKING = 3
"""Of a named sampler, which is never `ANEW`: it gives none, and is on its way to the next."""
NOTE_FLOATS = 96
_NOTES_IN_A_FLOAT = 12
"""Sums of float32 are exact to 24 bits."""
MARKS = 1 << 23
_SAVED = "steps epoch position length order _front _lost _planned _has_waited".split()  # noqa: SIM905


@dataclass(frozen=True)
class Layout:
    """What the first workers found their loaders to be."""

    kind: Literal["whole", "ranked", "own", "random", "stream"]
    """A "whole" sampler is the same everywhere, and is one lane. A "ranked" one gives any rank's
    batches, once its attribute is set. The rest give only their worker's: the same ones again,
    other ones each time, or none without loading them."""
    ranks: dict[str, int]
    batches: int | None
    """In the longest lane, if the loader has a length."""
    sizes: dict[str, int]
    """The attributes in which a ranked sampler keeps the number of workers, and what follows."""
    digest: int
    """Of rank 0's first batches, or of how a stream is cut into them."""
    batch_size: int = dataclasses.field(default=0, compare=False)
    """If the loader has one."""
    seed: int | None = None
    """If the sampler is repeatable only when it is drawn by a seed: that of epoch 0."""
    is_split: bool = dataclasses.field(default=False, compare=False)
    """Each worker reads all of a stream and keeps its part, so all must have one order."""

    def in_batches_of(self, other: "Layout", count: int) -> int:
        """So many of our batches as the other's, as far as their sizes can be told."""
        if self.batch_size and other.batch_size:
            return count * self.batch_size // other.batch_size
        ours, theirs = (
            (x.batches or 0) * (1 if x.kind == "whole" else len(x.ranks)) for x in (self, other)
        )
        # Each is too large by less than a batch for each lane, since they go by the longest.
        are_alike = -len(other.ranks) < ours - theirs < len(self.ranks)
        return count * theirs // ours if ours and theirs and not are_alike else count

    def can_compare(self, other: "Layout") -> bool:
        """Whether `in_batches_of` has anything to go by."""
        return bool((self.batch_size and other.batch_size) or (self.batches and other.batches))

    @property
    def is_named(self) -> bool:
        return self.kind in ("whole", "ranked")

    @property
    def is_repeatable(self) -> bool:
        return self.kind not in ("random", "stream")


@dataclass
class Task:
    """A lane's batches `next`, `next + stride` and so on, to its end."""

    worker: str
    lane: str
    next: int = 0
    stride: int = 1
    waited: int = 0
    """Steps since one of them counted."""
    tries: int = 0
    """Workers that have gone since then."""
    is_reseeded: bool = False
    """Its stream has begun again, and must not make the epoch longer."""
    failed: Sequence[str] = ()
    """The workers of those `tries`."""
    is_inexact: bool = False
    """Its lane has had another order in this epoch, or was cut otherwise, and so may repeat."""
    marked: int = 0
    mark: int = 0
    """The number of a stream's batch that has counted lately, and a checksum of it, or 0."""


class Lanes:
    postponed: Sequence[int] = ()
    dropped: Sequence[int] = ()

    def __init__(self, layout: Layout, accumulation: int, is_fixed: bool) -> None:
        """If `is_fixed`, a framework counts the epochs by their usual length."""
        self.layout = self._ours = layout
        """An epoch that resumes keeps that of its checkpoint."""
        self.accumulation, self._is_fixed = accumulation, is_fixed
        self.workers = sorted(layout.ranks, key=by_number)
        """Those in the last step's ring."""
        self.steps = self.epoch = self._limit = self._lost = self._planned = 0
        self.length = layout.batches
        """Of the longest lane that has ended, in this epoch or else in the last."""
        self.forecast = layout.batches
        """This worker's `len()`, which some samplers change with the epoch."""
        self.last_epoch: int | None = None
        self.is_open_ended = False
        self.repeated_calls: list[int] = []
        """For a restarted worker: the set-up's calls that have come again at an epoch's top."""
        self.top_seed: list[int] = []
        """An epoch, the sampler's first seed, and the one that it had at that epoch's top."""
        self.counts_apart = False
        """The job began its first epoch without asking which that was, and so counts them."""
        self.shuffling: Callable[[], object] = tuple
        """What a DistributedSampler's order goes by, besides its epoch. No copy sets that."""
        self.top: int | None = None
        """The epoch in which the script last began its loop over the batches."""
        self._given_seed = ""
        self._has_waited = False
        self.last_order: int | None = None
        """The `order` of the epoch before."""
        self._ends: dict[str, int] = {}
        """For some lanes, a batch that they do not have."""
        self._longest: dict[str, int] = {}
        """For unnamed lanes that have been read to their ends, the most batches that they had."""
        self._arrivals: set[str] = set()
        """Workers that came with no task, and have yet to count. No batch made them restart."""
        self._unchecked: set[str] = set()
        """Lanes of a split stream whose workers have restarted, and have not counted since."""
        self._out_of_step: set[str] = set()
        """Those that did not then show their old order. They may overlap in any later epoch."""
        self._start_epoch()

    @property
    def steps_per_epoch(self) -> int:
        if (batches := self.batches_per_epoch) is None:
            raise TypeError("the loader's sampler or stream has no len()")
        return self._limit or -(-batches // self.accumulation)

    @property
    def batches_per_epoch(self) -> int | None:
        """A first worker's, without faults."""
        ours = self._ours
        return ours.batches and -(-ours.batches // (len(ours.ranks) if ours.kind == "whole" else 1))

    @property
    def batch_count(self) -> int:
        """In the next step."""
        batches, steps = self.batches_per_epoch, self.steps + 1
        if self._is_fixed and batches and not self._limit and steps % self.steps_per_epoch == 0:
            return (batches - 1) % self.accumulation + 1
        return self.accumulation

    @property
    def planned_steps(self) -> int | None:
        """Up to the end of the last epoch, had there been no fault. None until there is one."""
        last = self.epoch if self.is_open_ended else self.last_epoch
        if last is None or not (self._has_waited and self.batches_per_epoch):
            return None
        return self._planned + (last + 1 - self.epoch) * self.steps_per_epoch

    @property
    def progress(self) -> float:
        if self.layout.batches is None:
            raise Unsupported("progress needs a sampler or stream with a len(); use model.step")
        lanes = 1 if self.layout.kind == "whole" else len(self.layout.ranks)
        left = sum(self._left(task, self.layout.batches) for task in self.plan)
        return self.epoch + 1 - min(1, left / (lanes * self.layout.batches))

    @property
    def lost(self) -> int:
        """Counts those of a stream whose worker is away, since its epoch may never end."""
        away = (task for task in self.plan if task.worker not in self.workers)
        return self._lost + (0 if self.layout.is_repeatable else sum(map(self._lag, away)))

    @property
    def batches_left(self) -> int | None:
        """The most that any worker has yet to give. A forecast, on which workers may differ."""
        return self.forecast and max(self._left(task, self.forecast) for task in self.plan)

    @property
    def steps_in_epoch(self) -> int:
        return self.position

    def has_steps_left(self, steps: int) -> bool:
        return -(-(self.batches_left or 0) // self.accumulation) == steps

    def task_of(self, worker: str) -> Task | None:
        return next((task for task in self.plan if task.worker == worker), None)

    @property
    def markers(self) -> list[str]:
        """Those that send a `mark` in the next step. They take turns at the notes' spare floats."""
        workers, room = self.workers, NOTE_FLOATS - math.ceil(len(self.workers) / _NOTES_IN_A_FLOAT)
        count = min(room, len(workers)) if self.layout.kind == "stream" else 0
        return [workers[(self.steps * count + at) % len(workers)] for at in range(count)]

    def write(self, worker: str, note: int, mark: int = 0) -> Array:
        at, digit = divmod(self.workers.index(worker), _NOTES_IN_A_FLOAT)
        if len(self.workers) > NOTE_FLOATS * _NOTES_IN_A_FLOAT:
            raise Unsupported(f"a Loader serves {NOTE_FLOATS * _NOTES_IN_A_FLOAT} workers at most")
        values = np.zeros(NOTE_FLOATS, np.float32)
        values[at] = note / 4 ** (digit + 1)
        if mark:
            values[-1 - self.markers.index(worker)] = mark / MARKS
        return values

    def keep_marks(self, sums: Array) -> None:
        """Before `advance`."""
        marks = dict(zip(self.markers, sums[::-1].tolist(), strict=False))
        for task in self.plan:
            if mark := marks.get(task.worker):
                task.marked, task.mark = task.next, int(mark * MARKS)

    def read(self, sums: Array) -> dict[str, int]:
        digits = sums[:, None].astype(np.float64) * 4.0 ** np.arange(1, _NOTES_IN_A_FLOAT + 1)
        return dict(zip(self.workers, (digits.astype(np.int64) % 4).ravel().tolist(), strict=False))

    def says_only(self, note: int) -> bool:
        """Whether a worker with that note has no batch."""
        return note == RESTARTED or (note == SEEKING and self.layout.is_named)

    def limit(self, steps: int) -> None:
        """Ends every epoch after so many steps, if it has more."""
        if self.batches_per_epoch is None or steps < self.steps_per_epoch:
            self._limit = steps

    def advance(
        self, members: Collection[str] | None, skipped: Collection[str], notes: Mapping[str, int]
    ) -> None:
        """A refused step has no members. Its batches are skipped, as under DDP."""
        count, counted = self.batch_count, set(self.workers if members is None else members)
        self.steps += 1
        self.position += 1
        self._front += count
        self._has_waited |= members is None  # If a note of "last" was lost, a step is added.
        before, restarted = set(self.workers), []
        self.workers = sorted({*counted, *skipped}, key=by_number) or self.workers
        for task in [*self.plan]:
            if (note := notes.get(task.worker)) == RESTARTED:
                restarted.append(task)
            elif note == SEEKING and self.layout.is_named:
                task.waited, self._has_waited = 0, True
            elif task.worker in counted:
                task.next, task.waited = task.next + count * task.stride, 0
                task.tries, task.failed = 0, ()
                task.is_inexact |= note == ANEW
                self._lost += count * (task.is_inexact or task.lane in self._out_of_step)
                if members is not None:
                    task.is_reseeded = note == ANEW
                    self._check(task, note)
                if note == LAST:
                    self._measure(task)
                    self._end(task)
            else:
                task.waited, self._has_waited = task.waited + 1, True
        for task in restarted:
            self._restart(task)
        if self._ours.is_split:
            self._unchecked |= {name for name, note in notes.items() if note == RESTARTED}
        arrived = {*self.workers} - before - {task.worker for task in self.plan}
        self._arrivals = (self._arrivals | arrived).intersection(self.workers) - counted
        made = self.position if self.batches_per_epoch is None else self.steps
        if self._limit and made % self._limit == 0:
            self.cut_epoch_short()
        elif self.layout.is_named:
            self._go_on_with_any_lane(has_grown=not before >= set(self.workers))
        else:
            self._go_on_with_own_lanes()

    def let_the_rest_go(self, why: str) -> None:
        """Before `cut_epoch_short`, which counts what `lost` already has of those that are away."""
        length = max(self.layout.batches or self._front, self.length or 0)
        left = sum(self._left(task, length) for task in self.plan)
        self._let_go(max(0, left - (self.lost - self._lost)), why)

    def cut_epoch_short(self) -> None:
        is_cut, self._lost = self._has_waited and self.batches_per_epoch, self.lost
        self._planned += min(self.position, self.steps_per_epoch) if is_cut else self.position
        while self._unchecked:
            self._doubt(self._unchecked.pop(), "has not shown its order before the epoch's end")
        self.epoch, self.last_order = self.epoch + 1, self.order
        self._start_epoch()

    def skip(self, steps: int) -> None:
        """As if that many steps had gone by without a fault."""
        has_length = self._limit or self.batches_per_epoch
        if steps and not has_length and self._ours.kind != "stream":
            raise Unsupported(
                f"the sampler has no len(), so where step {steps} falls is unknown. Load the "
                "loader's state_dict(), or call resume_at(0) to begin the data afresh"
            )
        self.epoch, position = (
            divmod(steps, self._limit or self.steps_per_epoch) if has_length else (0, steps)
        )
        self.steps, self._planned = steps, steps - position
        self._start_epoch(position * self.accumulation * len(self._ours.ranks))
        self.position = position
        self._note_reseeds()

    def recount(self, steps: int) -> None:
        """After `resume`, if a framework counts otherwise. The place in the data stays."""
        self.steps = steps

    def resume(self, state: Mapping[str, Any], can_name: Callable[[Layout], bool]) -> None:
        """From a checkpoint, which other workers may have made. Ours `can_name` their batches."""
        ours, founders = self._ours, sorted(self._ours.ranks, key=by_number)
        self.load_state_dict(state)
        theirs, position, self.workers = self.layout, self.position, founders
        is_same = theirs == ours and (
            ours.kind != "stream" or theirs.batch_size in (0, ours.batch_size)
        )
        self._longest = self._longest if is_same else {}
        if not position:
            self.length = self.length if theirs.ranks == ours.ranks else ours.batches
            self._start_epoch()
        elif not is_same and can_name(theirs):
            self._share()
        elif not is_same:
            logger.warning(
                "the checkpoint's epoch had other workers or batches, which cannot be named again. "
                "It goes on at the same share, and may repeat some samples and miss others"
            )
            self._lost += sum(map(self._lag, self.plan))
            if not theirs.can_compare(ours):
                why = "they are passed over, and may hold more than the checkpoint's workers had"
                self._let_go(self._front * len(theirs.ranks), why)
            whole = theirs.in_batches_of(ours, (self.length or 0) * len(theirs.ranks))
            self.length = ours.batches or whole // len(ours.ranks) or None
            done = theirs.in_batches_of(ours, self._front * len(theirs.ranks))
            # A lane that is given an odd batch of another size would pass over samples.
            is_recut = ours.kind == "stream" and theirs.batch_size != ours.batch_size
            self._start_epoch(done - done % len(ours.ranks) if is_recut else done)
            self.position = position
            for task in self.plan:
                task.is_inexact = True
        self._note_reseeds()

    def fingerprint(self) -> bytes:
        place = sum(task.next for task in self.plan)
        seed = self._seed()
        return repr((self.steps, self.epoch, self.order, len(self.plan), place, seed)).encode()

    def _seed(self) -> str:
        """The job's, until the script has been at this epoch's top, where it may set it."""
        if not (self.position and self.layout.is_named):
            return ""
        return repr(self.shuffling()) if self.top == self.epoch else self._given_seed

    def state_dict(self) -> dict[str, Any]:
        """Text and numbers, a few for each worker."""
        return {
            **{name: getattr(self, name) for name in _SAVED},
            "layout": dataclasses.asdict(self.layout),
            "plan": [[*(vars(task) | {"failed": [*task.failed]}).values()] for task in self.plan],
            "ends": dict(self._ends),
            "longest": dict(self._longest),
            "last_order": self.last_order,
            "workers": [*self.workers],
            "repeated_calls": [*self.repeated_calls],
            "counts_apart": self.counts_apart,
            "top_seed": [*self.top_seed],
            "arrivals": sorted(self._arrivals),
            "sampler_seed": self._seed(),
            "unchecked": sorted(self._unchecked),
            "out_of_step": sorted(self._out_of_step),
        }

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        vars(self).update({name: state[name] for name in _SAVED})
        self.layout, self.plan = Layout(**state["layout"]), [Task(*each) for each in state["plan"]]
        self._ends, self.workers = dict(state["ends"]), [*state["workers"]]
        self.last_order, self._arrivals = state.get("last_order"), {*state.get("arrivals", ())}
        self.repeated_calls = [*state.get("repeated_calls", ())]
        self.top_seed = [*state.get("top_seed", ())]
        self._longest = dict(state.get("longest", {}))
        self.counts_apart = state.get("counts_apart", False)
        self._given_seed = state.get("sampler_seed", "")
        self._unchecked = {*state.get("unchecked", ())}
        self._out_of_step = {*state.get("out_of_step", ())}

    def _start_epoch(self, done: int = 0) -> None:
        """`done` batches are left out, as if they had been handed round by rank."""
        layout = self.layout = self._ours
        ranks, size = layout.ranks, len(layout.ranks)
        if layout.kind == "whole":
            places = enumerate(self.workers)
            self.plan = [Task(name, "", done + at, len(self.workers)) for at, name in places]
        else:
            self.plan = [Task(name, name, -((rank - done) // size)) for name, rank in ranks.items()]
        if not layout.is_named and not done:
            self.plan += [Task(name, name) for name in self.workers if name not in ranks]
        self.position, self._front = 0, -(-done // size)
        """The next step in this epoch, and the next batch of a lane that has not lagged."""
        self.order: int | None = None
        """For the `set_epoch` of a named sampler, or of any in a framework."""
        self._ends = {}
        if layout.kind == "ranked" and not ranks.keys() >= set(self.workers):
            self._share()

    def _note_reseeds(self) -> None:
        for task in self.plan:
            task.is_reseeded = self.layout.kind == "stream" and task.next > 0
            task.is_inexact |= self.layout.kind == "random" and task.next > 0

    def _left(self, task: Task, length: int | None) -> int:
        end = min(self._ends.get(task.lane, 1 << 60), length or 1 << 60)
        return max(1, -((task.next - end) // task.stride))

    def _lag(self, task: Task) -> int:
        length = self.length if self._ends and self.length else self._front
        return max(0, min(self._front, length) - task.next)

    def _check(self, task: Task, note: int | None) -> None:
        # A last batch cannot say that it is `ANEW` too.
        if note and task.is_inexact and task.lane in self._unchecked:
            self._doubt(task.lane, "has other batches than it had")
        self._unchecked.discard(task.lane)

    def _doubt(self, lane: str, why: str) -> None:
        """Nothing brings a restart's generators back in step with the other workers'."""
        self._out_of_step.add(lane)
        logger.warning(
            "%s has restarted, and its stream %s. Unless the order depends on set_epoch() alone, "
            "its part may overlap the others' in every later epoch, so loader.lost counts all its "
            "batches from now on",
            lane,
            why,
        )

    def _measure(self, task: Task) -> None:
        if not (self.layout.is_named or task.is_inexact):
            self._longest[task.lane] = max(task.next, self._longest.get(task.lane, 0))

    def _owed(self, task: Task) -> int:
        """The most that is left of an unnamed lane, once another has ended.

        One that nobody has measured may have the odd sample of an even split, and so a batch more.
        """
        length = self.length or 0
        longest = self._longest.get(task.lane) or self.layout.batches or length + 1
        return max(0, max(length, longest) - task.next)

    def _end(self, task: Task) -> None:
        self.plan.remove(task)
        self._ends[task.lane] = min(task.next, self._ends.get(task.lane, task.next))
        self.length = max(self._ends.values())

    def _restart(self, task: Task) -> None:
        self._has_waited, task.waited = True, 0
        if self.layout.is_named:
            if task.worker in self._arrivals:
                return
            is_again = bool(task.failed)
            self._blame(task)
            if is_again and task.failed:
                self._trade(task)
        elif self.layout.is_repeatable:
            self._blame(task)
        else:
            task.is_inexact |= self.layout.kind == "random" and task.next > 0
            self._let_go(lag := self._lag(task), f"{task.worker} restarted, and cannot seek")
            task.next, task.is_reseeded, task.tries = task.next + lag, True, task.tries + 1

    def _trade(self, task: Task) -> None:
        """With another worker, which shows whether it is the batch or the machine that is bad."""
        unfit = {*task.failed, *(x.worker for x in self.plan if x.failed or self._is_stuck(x))}
        if fit := [name for name in self.workers if name not in unfit]:
            chosen = self._choose(fit)
            if (theirs := self.task_of(chosen)) is not None:
                theirs.worker = task.worker
            task.worker = chosen

    def _choose(self, names: Sequence[str]) -> str:
        """At random, since machines are drained and fail in the order of their ranks."""
        return names[zlib.crc32(str(self.steps).encode()) % len(names)]

    def _blame(self, task: Task) -> None:
        """A worker counts once, for as long as others could try the batch."""
        if task.worker in task.failed and self.layout.is_named and {*self.workers} - {*task.failed}:
            return
        task.tries, task.failed = task.tries + 1, [*task.failed, task.worker]
        if task.tries == TRIES:
            where = f"batch {task.next} of {task.lane or 'the sampler'} in epoch {self.epoch}"
            self._let_go(self.accumulation, f"{TRIES} workers in a row went at {where}")
            task.next += self.accumulation * task.stride
            task.tries, task.failed = 0, ()

    def _let_go(self, batches: int, why: str) -> None:
        self._lost += batches
        logger.warning("%d batches are let go, %d so far: %s", batches, self._lost, why)

    def _is_stuck(self, task: Task) -> bool:
        return task.worker not in self.workers or task.waited >= ABSENT_STEPS

    def _go_on_with_own_lanes(self) -> None:
        for task in [*self.plan]:
            if task.is_reseeded and task.next >= (self.length or math.inf):
                if left := self._owed(task):
                    self._let_go(left, f"the lane of {task.worker} ends with the others")
                self._end(task)
        known = {*self._ends, *(task.lane for task in self.plan)}
        self.plan += [Task(name, name, self._front) for name in self.workers if name not in known]
        going = [task for task in self.plan if not self._is_stuck(task)]
        # A lane that has come as far as those that ended is longer, by how much nobody knows.
        near = max(self._ends.values(), default=0) - ABSENT_STEPS * self.accumulation
        is_longer = any(task.next >= near and not task.is_reseeded for task in going)
        if self._ends and len(going) < SMALLEST_STEP * len(self.workers) and not is_longer:
            if self.plan:
                names = ", ".join(task.worker for task in self.plan)
                left, self.plan = sum(max(1, self._owed(task)) for task in self.plan), []
                self._let_go(left, f"epoch {self.epoch} ends without the last ones of {names}")
            self.cut_epoch_short()

    def _go_on_with_any_lane(self, has_grown: bool) -> None:
        """To come to another's batch takes a pass over the sampler, so all do that at once."""
        if not self.plan:
            self.cut_epoch_short()
        elif has_grown or 2 * sum(not task.waited for task in self.plan) <= len(self.workers):
            self._share()

    def _share(self) -> None:
        busy = {task.worker for task in self.plan}
        free = [name for name in self.workers if name not in busy]
        for task in self.plan:
            if free and self._is_stuck(task):
                if task.worker not in self.workers:
                    self._blame(task)
                fit = [name for name in free if name not in task.failed] or free
                task.worker, task.waited = self._choose(fit) if task.failed else free[0], 0
                free.remove(task.worker)
        # Each worker that is still free helps where most is left.
        left = np.array([self._left(task, self.length) for task in self.plan], np.float64)
        helpers: Sequence[list[str]] = [[] for _ in self.plan]
        ways = np.ones(len(left))
        for name in free:
            if math.ceil((shares := left / ways).max()) > self.accumulation:
                helpers[most := int(shares.argmax())].append(name)
                ways[most] += 1
        for task, names in zip([*self.plan], helpers, strict=True):
            step, task.stride = task.stride, task.stride * (len(names) + 1)
            for at, name in enumerate(names, 1):
                helper = Task(name, task.lane, task.next + at * step, task.stride)
                helper.is_inexact = task.is_inexact
                self.plan.append(helper)
