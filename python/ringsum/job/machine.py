"""The replicated state machine: what a worker does for a round, and what a committed round does."""

import logging
import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import compress
from typing import Any, NamedTuple

from ringsum.checkpoints import Start
from ringsum.core.errors import Error
from ringsum.core.ring import Ring
from ringsum.core.step import Array
from ringsum.job import start_from
from ringsum.job.absences import Absences
from ringsum.job.buffers import Buffers
from ringsum.job.checks import Checks
from ringsum.job.course import Course
from ringsum.job.data import BatchId
from ringsum.job.drill import Drill
from ringsum.job.errors import JobError
from ringsum.job.failures import Failures
from ringsum.job.halves import as_one_round
from ringsum.job.hyperparameters import Hyperparameters, check_schedulers_declared
from ringsum.job.ledger import seat_of
from ringsum.job.loaders import Loaders
from ringsum.job.log import Log
from ringsum.job.manifest import Manifest
from ringsum.job.modes import Modes
from ringsum.job.notes import Flag, Note, Notes
from ringsum.job.order import SHARD_ORDER, Reordered
from ringsum.job.recipe import Recipe
from ringsum.job.sinks import ProgressBar, Sink
from ringsum.job.state import SORTED_KEYS, State
from ringsum.job.tasks import Tasks
from ringsum.job.terms import Terms
from ringsum.job.training import Training
from ringsum.torch.exchange import Exchange, Outcome

logger = logging.getLogger("ringsum")

_ORDER_OF_TENSORS = 2
"""The codec's saved state knows tensors by their places. Raise this if a job's own ones move."""


class Parts(NamedTuple):
    """Those that a replica has its own kinds of."""

    training: Callable[..., Training] = Training
    tasks: Callable[..., Tasks] = Tasks
    state: Callable[..., State] = State


class Machine:
    def __init__(
        self, recipe: Recipe, sinks: Sequence[Sink], parts: Parts, *, shows_progress: bool
    ) -> None:
        self.recipe, self.terms = recipe, Terms(recipe)
        self.course = course = Course(loss_scale=recipe.loss_scale or 1.0)
        bars = [ProgressBar(recipe.steps, self._share_done)] if shows_progress else []
        self.log = Log(course, [*sinks, *bars])
        modes = Modes(recipe.modules)
        self._buffers = Buffers(recipe.modules)
        self._failures = Failures(recipe.max_dropped, course, self.log)
        self.last_batch = self._failures.last_batch
        self.absences = Absences()
        shared = recipe, course, modes, self._buffers, self._failures, self.log
        self.training, self.tasks = parts.training(*shared), parts.tasks(*shared)
        self.ledger = self.training.ledger
        self.checks = Checks(recipe.objects, modes)
        self._hyperparameters = Hyperparameters(recipe.objects, modes)
        scored = {name: it.catalogue.data for name, it in recipe.tasks.items() if it.catalogue}
        self._manifest = Manifest(recipe.catalogue.data, recipe.accept, scored)
        self._codec: dict[str, Any] = {}
        """The ring's own state, as of the last save."""
        self._owed: dict[str, Any] = {}
        """Empty but in a save or a load. The ring holds the sum, and gives it to a joiner."""
        own = {
            "course": course,
            "ledger": self.ledger,
            "quotas": self.ledger.quotas,
            "modes": modes,
            "sums": self.training.sums,
            "failures": self._failures,
            "absences": self.absences,
            "evaluation": self.tasks,
            "hyperparameters": self._hyperparameters,
            "sample": self._manifest,
            "codec": self._codec,
            "owed": self._owed,
        }
        self.state = parts.state(recipe.declared | {f"({k})": each for k, each in own.items()})
        self.state.accepts_sorted_keys = SORTED_KEYS in recipe.accept
        self.compared_by_the_job = self._hyperparameters.names_of_schedulers
        """The names in `identity` that the folder is to let pass."""
        self._checked: set[str] = set()
        """The turns and evaluations whose work has been checked against all weights."""
        self._has_stale_reads = False
        self._listed_in: int | None = None
        """The epoch in which this worker last listed the data afresh."""
        self._optimized = self._count_optimized()
        summed = set(recipe.parameters.values())
        self._named = dict(recipe.objects["model"].named_parameters())
        self._not_summed = {name: each for name, each in self._named.items() if each not in summed}

    @property
    def is_done(self) -> bool:
        course = self.course
        is_at_end = self.recipe.is_done(course.step, self.ledger.epoch, course.stopped_under)
        return is_at_end and not course.turn and not course.agenda

    def identity(self) -> dict[str, Any]:
        """What a launch must share with the checkpoint that it resumes from."""
        return {
            "data": self.recipe.catalogue.fingerprint(),
            "hyperparameters": self._hyperparameters.identity(),
            "seed": self.recipe.seed,
            "state": dict.fromkeys(self.recipe.objects, "declared"),
        }

    def seconds_to_wait(self, worker: str) -> float:
        """Before this round's work, so that another worker's slow batch is not late."""
        if not (awaited := self.absences.awaited()):
            return 0.0

        def longest(seats: Iterable[str]) -> float:
            batches = (batch for seat in seats for batch in self.training.next_batches(seat))
            return max((awaited.get(batch, 0.0) for batch in batches), default=0.0)

        ledger = self.ledger
        return longest(compress(ledger.seats, ledger.present)) - longest(ledger.names_of([worker]))

    def work(
        self, exchange: Exchange, loaders: Mapping[str, Loaders], note: Note, *, is_held: bool
    ) -> dict[str, Array]:
        """Begins a round, and fills in its note. Returns the exact tensors to hand in."""
        course, exact = self.course, {}
        note.digests = self.checks.before_work(
            course.round,
            [repr(course).encode(), *self.ledger.marks()],
            self._buffers.begin(),
            is_thorough=not is_held and course.work not in self._checked,
        )
        self.log.report(note)
        self.absences.report(note)
        # A replica's processes watch each other, and a first batch may be compiled at length.
        is_watched = isinstance(exchange, Exchange) and self._failures.has_succeeded
        most_seconds = self.absences.step_timeout if is_watched and not course.agenda else math.inf
        self.last_batch.limit(
            most_seconds, lambda: exchange.ring._core.is_missed(), self._has_victims
        )
        if is_held:
            exchange.begin(None)
            return {}
        if self._has_stale_reads:
            self._has_stale_reads = False
            loaders[self.recipe.catalogue.name].hold([], [])
        for name, each in loaders.items():
            is_training = name == self.recipe.catalogue.name
            occasion = self.state.loads, self.ledger.epoch, 0 if is_training else course.step
            each.renew(occasion, keeps_shards=is_training)
        try:
            if course.agenda:
                seat = seat_of(exchange.ring.name, self.recipe.rank)
                self.tasks.work(seat, self.ledger, loaders, note)
                exchange.begin(None)
            else:
                exact = self.training.work(exchange, loaders[self.recipe.catalogue.name], note)
        except Reordered as error:
            note.details["reordered"] = str(error)
            exchange.begin(None)
        if changed := self.checks.changed_by_work():
            note.details["changed"] = changed
        elif note.flags & Flag.PLAYED or "scores" in note.details:
            self._checked.add(course.work)
        return exact

    def _has_victims(self, seat: str, batch: BatchId) -> bool:
        """Besides this seat, which may have been late with it before."""
        is_away = any(batch in own for name, own in self.absences.away.items() if name != seat)
        return is_away or self._failures.has_victims(self.recipe.catalogue.name, batch)

    def apply(
        self,
        exchange: Exchange,
        outcome: Outcome,
        notes: Notes,
        crew: frozenset[str],
        *,
        counts: bool,
    ) -> None:
        """A committed round. Unless its work `counts`, it only tells who is in the ring."""
        course, ledger = self.course, self.ledger
        restarted = ledger.names_of(name for name in notes.details("new") if name in ledger.seats)
        lost = ledger.names_of(ledger.lacking_in(crew)) + restarted
        vacated = int(ledger.seats_of(lost)[0]) if counts and lost else None
        is_launch = len(notes.details("new")) == len(crew)
        has_worked = counts and not course.agenda and not is_launch
        self._judge_absences(notes, lost, has_worked=has_worked)
        if counts and course.agenda and not is_launch:
            self.tasks.judge_absences(notes, ledger)
        if counts:
            self._count(exchange, outcome, notes)
        self._failures.forget_seats(lost)
        ledger.seat(crew, notes.names, notes.taken())
        if course.signalled and not course.is_pausing:  # They read no more, and will soon leave.
            ledger.present &= ~ledger.flags_of(course.signalled)
        if restarted:
            ledger.pass_on(restarted, self._failures.proven)
        if not course.agenda and self._listed_in != ledger.epoch:
            self._listed_in = ledger.epoch
            ledger.forget_lists()
        self.absences.forget(ledger.is_due)
        ledger.withheld = self._failures.nearly_condemned(self.recipe.catalogue, self.absences.away)
        ledger.accusers = {*self._failures.suspects(self.recipe.catalogue.name).values()}
        may_list = not (course.agenda or course.stopped_under)
        feared = set() if course.agenda else self._failures.feared(self.recipe.catalogue.name)
        proven = self._failures.proven
        ledger.deal(course.step, vacated=vacated, may_list=may_list, feared=feared, proven=proven)

    def _judge_absences(self, notes: Notes, lost: list[str], *, has_worked: bool) -> None:
        ledger, absences, catalogue = self.ledger, self.absences, self.recipe.catalogue
        self._failures.acquit(catalogue, absences.hear_slow(notes))
        unheard = ledger.names_of(ledger.unheard_in(notes.names))
        if not (lost or unheard or absences.away):
            return
        new, were_away = ledger.names_of(notes.details("new")), {*absences.away}
        leavers = {*ledger.names_of(self.course.signalled)}
        for seat, batches in absences.verdicts(notes, {*ledger.names_of(notes.names)}, new):
            self._failures.judge_lost(catalogue, seat, batches)
        for seat in dict.fromkeys(lost + unheard) if has_worked else ():
            if (
                seat in were_away
                or seat in leavers
                or not (batches := self.training.next_batches(seat))
                or self._failures.must_prove(seat, catalogue.name, batches)
            ):
                continue
            if seat in new or (seat in lost and ledger.present[ledger.seats_of([seat])]):
                self._failures.judge_lost(catalogue, seat, batches)
            else:
                absences.away[seat] = [*map(tuple, batches)]

    def _count(self, exchange: Exchange, outcome: Outcome, notes: Notes) -> None:
        course, ledger, self.tasks.awaits_save = self.course, self.ledger, False
        reordered = notes.details("reordered")
        if reordered and (course.agenda or not course.may_rewind):
            raise JobError("on {}, {}".format(*min(reordered.items())))
        if course.agenda:
            self.tasks.collect(notes, ledger)
        else:
            step, epoch = course.step, ledger.epoch
            self.training.apply(exchange, outcome, notes)
            if reordered:
                course.may_rewind = False
                self._rewind_shards()
            self.tasks.schedule(step, epoch, ledger.epoch)
            if (step, course.step) == (0, 1):
                self.state.check()
            if ledger.epoch > epoch and (course.lacks_weight or not course.step):
                self._failures.check_end(self.recipe.catalogue.name)
                raise JobError(
                    "a whole epoch has passed with no weight. Either the data yields no batch, or "
                    "loss() gives every batch the weight 0"
                )
            if ledger.epoch > epoch:
                self._failures.forget(self.recipe.catalogue.name, ledger.is_over)
        due = len(course.agenda)
        self._run_tasks()
        if len(course.agenda) < due:
            self.state.check_sharing()
        self._check_parameters()
        if self.is_done and not course.step:
            self._failures.check_end(self.recipe.catalogue.name)

    def _run_tasks(self) -> None:
        """Each epoch has its own, though a stream may complete several epochs in one round."""
        course, ledger, catalogue = self.course, self.ledger, self.recipe.catalogue
        self.tasks.run_those_ready()
        while not (catalogue.data.is_indexed or course.agenda):
            if not self.is_done:
                ledger.list_again()
            if ledger.epoch == self.recipe.epochs or not ledger.end_epoch():
                return
            self._failures.forget(catalogue.name, ledger.is_over)
            self.tasks.schedule(course.step, ledger.epoch - 1, ledger.epoch)
            self.tasks.run_those_ready()

    def start(self, start: Start, ring: Ring) -> None:
        """The state has been loaded from a checkpoint, if there was one."""
        if not start.checkpoint:
            if why := self.terms.unread:
                raise JobError(f"workers compare their data's first batch, and cannot read {why}")
            if not Drill.ordered():  # A drill goes on, to show what a fault would lose.
                check_schedulers_declared(self.recipe.objects)
            if self.recipe.start_from:
                place = start_from.load(self.recipe, self.state)
                self._hyperparameters.note_loaded_rates()
                self._go_to(place, ring)
            self.tasks.schedule_start()
            return
        course, changed = self.course, {name.partition(".")[0] for name in start.changed}
        saved = self._codec | self._owed
        self._owed.clear()
        if saved.get("owed") and not self.recipe.two_rounds:
            saved["owed"] = as_one_round(saved["owed"])
        fits = saved.get("order") == _ORDER_OF_TENSORS and _loads(ring, saved)
        if not fits:
            ring.load_state_dict(saved | {"codec": ring.state_dict()["codec"]})
        if not fits and not self.recipe.rank:
            logger.warning(
                "the codec's statistics start afresh, since the checkpoint's are of other tensors "
                "or widths, or of an earlier ringsum. All else resumes"
            )
        self._hyperparameters.put_in_changes(
            is_accepted=bool(changed), has_start_from=bool(self.recipe.start_from)
        )
        if has_new_data := self._manifest.resume() or bool(changed & {"data", "seed"}):
            self._failures.forget(self.recipe.catalogue.name)
        if self.ledger.has_other_turns:
            course.turn = 0
        self._skip(start.skip_batches)
        if not (has_new_data or self.ledger.has_other_turns):
            self.ledger.skip_indexed()
        self.ledger.resume(
            has_new_data=has_new_data, has_tasks_due=bool(course.agenda), step=course.step
        )
        is_accepted = SHARD_ORDER in start.accepted
        if is_accepted and not course.accepts_order:
            self._rewind_shards()
        course.may_rewind, course.accepts_order = is_accepted and course.accepts_order, is_accepted
        self.tasks.resume()
        self.absences.resume()
        self._failures.resume()
        course.is_pausing, course.signalled = False, []
        if course.stopped_under != [self.recipe.steps, self.recipe.epochs]:
            course.stopped_under = None
        if not self.recipe.loss_scale or (course.loss_scale == 1 and not course.scaled_at):
            course.loss_scale = self.recipe.loss_scale or 1.0
        is_known = all(source.is_known for source in self.recipe.catalogue.data.sources)
        self.log.add(resumed=start.checkpoint.name)
        if not is_known and not self.recipe.rank:
            logger.warning(
                "the job resumes on its data as that is now, and cannot tell whether the files "
                "have changed. To have a change refused, give Batches or Stream a version="
            )
        self._run_tasks()

    @contextmanager
    def saving(self, ring_state: Mapping[str, Any]) -> Iterator[dict[str, Any]]:
        """Around the start of a save. Gives what the folder's log is to say of the checkpoint."""
        if renamed := self._named.keys() ^ dict(self.recipe.objects["model"].named_parameters()):
            raise JobError(
                f"the model has gained or lost the parameter {min(renamed)}, so no restart could "
                "load it. Prune or reparametrize it before you make the Job"
            )
        self._codec.update(ring_state, order=_ORDER_OF_TENSORS)
        if "owed" in ring_state:  # The rest is not exact without the sum.
            self._owed.update(owed=self._codec.pop("owed"), exact=ring_state["exact"])
            self._codec["exact"] = False
        try:
            yield {"epoch": self.ledger.epoch, "stopped_under": self.course.stopped_under}
        finally:
            self._owed.clear()

    @contextmanager
    def saving_aside(self, ring_state: Mapping[str, Any]) -> Iterator[dict[str, Any]]:
        """As `saving`, for a save that only some workers make. It leaves the state as it was."""
        codec = dict(self._codec)
        try:
            with self.saving(ring_state) as info:
                yield info
        finally:
            self._codec.clear()
            self._codec.update(codec)

    def _skip(self, batches: int) -> None:
        if self.recipe.catalogue.data.is_indexed:
            self.ledger.to_skip += batches
        elif batches:
            raise JobError(
                "--skip-batches cannot tell which of a Stream's batches had followed that step. "
                "Run `ringsum rollback` again without it, and name their shards in the Stream's "
                "leave_out=. In update(), job.unit(batch) gives a batch's shard"
            )
        elif rest := self.ledger.to_skip:
            self.ledger.to_skip = 0
            self.log.add(
                warning=f"a Stream skips no batches, so the last {rest} of a skip will count"
            )

    def _rewind_shards(self) -> None:
        self._has_stale_reads = True
        if repeated := self.ledger.rewind_shards():
            why = (
                f"{SHARD_ORDER} is accepted, so {repeated} batches of half-read shards count again"
            )
            self.log.add(repeated=repeated, warning=why)

    def _go_to(self, place: start_from.Place, ring: Ring) -> None:
        course = self.course
        ring.load_state_dict(ring.state_dict() | {"exact": place.is_exact})
        course.step = course.scaled_at = place.step
        course.total_weight = None if place.step else 0.0
        if self.recipe.loss_scale and place.loss_scale:
            course.loss_scale = place.loss_scale
        self.ledger.epoch = place.epoch
        self.ledger.resume(has_new_data=True)
        self.tasks.schedule(place.step, place.epoch - place.owes_an_epochs_end, place.epoch)
        self.tasks.run_those_ready()

    def _share_done(self) -> float | None:
        return self.ledger.epochs_dealt / self.recipe.epochs if self.recipe.epochs else None

    def _count_optimized(self) -> list[int]:
        return [len(g["params"]) for each in self.recipe.optimizers for g in each.param_groups]

    def _check_parameters(self) -> None:
        thawed = next((name for name, each in self._not_summed.items() if each.requires_grad), None)
        if thawed or self._count_optimized() != self._optimized:
            what = f"{thawed} was unfrozen" if thawed else "an optimizer's groups have changed"
            raise JobError(
                f"{what}, and a restarted worker's optimizer would not have that. Give the "
                "optimizer every parameter when you make it, and freeze those that are to wait"
            )


def _loads(ring: Ring, state: Mapping[str, Any]) -> bool:
    """The codec refuses a state of other tensors, and is then unchanged."""
    try:
        ring.load_state_dict(state)
    except Error:
        return False
    return True
