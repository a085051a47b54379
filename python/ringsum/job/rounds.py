"""A worker's life in its job: it joins, takes part in rounds, and ends with the last checkpoint."""

import logging
import math
import os
import signal
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import replace
from typing import TYPE_CHECKING, Any, NoReturn, cast

from ringsum.checkpoints import Checkpoint, Checkpoints, News, Refused, Unavailable
from ringsum.core.buffers import Buffer
from ringsum.core.coordinator import Coordinator
from ringsum.core.errors import LOST, Cancelled, Error
from ringsum.core.launchers import place
from ringsum.core.reporting import ASKED, report, report_finished, report_paused
from ringsum.core.ring import Purpose, Ring
from ringsum.core.settings import resolve
from ringsum.core.step import Step
from ringsum.job.errors import JobError, Paused
from ringsum.job.interval import Interval
from ringsum.job.ledger import seat_of
from ringsum.job.loaders import Loaders
from ringsum.job.machine import Machine
from ringsum.job.notes import Flag, Format, Note, Notes
from ringsum.job.requests import Requests
from ringsum.job.tasks import is_due
from ringsum.job.watchdog import FINAL, PAUSED, Watchdog
from ringsum.torch.exchange import Exchange, Outcome

if TYPE_CHECKING:
    from ringsum.job.replica.replica import Replica

logger = logging.getLogger("ringsum")

_MOST_COPIES = 2
"""That a worker takes because its state was wrong. The next time it leaves."""
_MOST_TRIES = 3
"""The ring waits for a batch's third try, unless it has found the worker slow."""
_FEWEST_THAT_HALVE = 8
"""A smaller ring halves by a restart or two, which is no sign of worse to come."""
_SECONDS_IDLE = 0.005
_SECONDS_FOR_THE_LOG = 0.02
_SECONDS_TO_STAY = 7.5
"""For a leaver that finds the others too few without it."""
_SECONDS_FOR_HAND_OVERS = 60.0
"""A pause waits no longer for those under way. One ends with a view, and the store may be down."""
_SIGNALLED = 128 + signal.SIGTERM
_ALONE = {"rank": 0, "workers": 1}


class Rounds:
    def __init__(
        self,
        machine: Machine,
        checkpoints: Checkpoints,
        requests: Requests,
        replica: "Replica | None" = None,
    ) -> None:
        self._replica = replica
        self._machine, self._checkpoints, self._requests = machine, checkpoints, requests
        self._recipe = recipe = machine.recipe
        self._course = machine.course
        self._format = Format(recipe.processes, is_indexed=recipe.catalogue.data.is_indexed)
        self._watchdog = Watchdog(checkpoints, recipe, requests)
        self._loaders: dict[str, Loaders] = {}
        self._exchange: Exchange | None = None
        self._note = b""
        """For the round under way."""
        self._is_new = True
        """It says so before it works, since its batch may be what killed its forerunner."""
        self._unheard = 0
        """Its tries at a batch since one was last on time, and its reports between them."""
        self._copies = 0
        self._interval = Interval(recipe.save_every.seconds)
        self._awaits_leavers_until: float | None = None
        self._ending: str | None = None
        self._last_saved: Checkpoint | None = None
        self._was_late = False
        """A late worker's hash goes unheard, so it must itself compare that with the save's."""
        self._ends_for_all = False
        self.is_applying = False

    def run(self, quorum_timeout: float, options: Mapping[str, Any]) -> None:
        """Returns with the last checkpoint confirmed, and its state in the script's objects."""
        self._watchdog.workers = place(*map(options.get, ("name", "rank", "workers"))).workers or 1
        if not (final := self._watchdog.final()):
            if self._watchdog.refusal:
                raise JobError(self._watchdog.refusal)
            try:
                self._take_part(quorum_timeout, options)
            except Error as error:
                if isinstance(error, JobError):
                    raise
                if not (final := self._watchdog.final() or self._watchdog.paused):
                    if isinstance(error, Cancelled):
                        raise _paused("its ring does not answer, so it goes", _SIGNALLED) from None
                    raise
        if self._ending == PAUSED or (final and FINAL not in final.tags):
            report_paused()
            step = (final or self._course).step
            raise _paused(f"the job has saved step {step}, and paused", LOST)
        if final:
            folder = self._checkpoints.folder
            logger.warning(
                "the job in %s has ended already, at step %d", folder.location, final.step
            )
            folder.load(final, self._machine.state)
        elif self._was_late and not self._checkpoints.is_as_saved and self._last_saved:
            self._checkpoints.folder.load(self._last_saved, self._machine.state)
        report_finished()

    def _take_part(self, quorum_timeout: float, options: Mapping[str, Any]) -> None:
        sizes = {name: size for name, (size,) in self._checkpoints.shapes.items()}
        recipe, sizes = self._recipe, sizes | self._machine.training.sizes
        replica, halves = self._replica, self._machine.training.halves
        if recipe.two_rounds:
            summed, options = halves.make_twins(recipe.objects["model"], recipe.parameters, options)
            recipe = replace(recipe, parameters=summed)
        with ExitStack() as stack:
            for each in (recipe.catalogue, *(task.catalogue for task in recipe.tasks.values())):
                if each:
                    loaders = Loaders(
                        each, self._machine.log.between_records, self._requests.is_signalled
                    )
                    self._loaders[each.name] = stack.enter_context(closing(loaders))
            stack.enter_context(self._watchdog)
            stack.callback(self._machine.log.close)
            own = {"state": self, "same_start": True, "cancel": self._watchdog.gives_up}
            own |= {"desk": self._requests.desk, "repeats_work": True}
            if options.get("record") is None and not os.getenv("RINGSUM_RECORD"):
                own["record"] = f"{self._checkpoints.folder.location}/"
            if (replica.is_alone and not replica.seat) if replica else _is_alone(options):
                logger.warning("no launcher has started this script, so it trains as one worker")
                own |= {"coordinator": stack.enter_context(Coordinator()).url, **_ALONE}
            joining = sizes, quorum_timeout, {**options, **own, "when_stuck": self._survive}
            self._exchange = exchange = (
                cast(Exchange, replica.connect(recipe, *joining))
                if replica
                else Exchange(recipe.objects["model"], recipe.parameters, *joining)
            )
            stack.enter_context(exchange.ring)
            seat = seat_of(exchange.ring.name, recipe.rank)
            stack.enter_context(
                self._machine.last_batch.kept(self._checkpoints.folder.location, seat)
            )
            settings = replica or resolve(shares_model=True, **{**options, **own})
            self._machine.absences.step_timeout = settings.step_timeout
            stack.push(self._answer_orders)
            stack.callback(lambda: self._checkpoints.close(is_over=self._ends_for_all))
            stack.enter_context(self._requests.hearing_signals(lambda: self._ending == PAUSED))
            if replica:
                stack.enter_context(replica.failing_together())
            self._watchdog.cancel = exchange.ring.cancel
            self._watchdog.is_in_a_live_ring = exchange.ring.is_in_a_live_ring
            self._watchdog.is_stuck = lambda: exchange.is_stuck
            self._watchdog.has_missed = self._has_missed
            self._checkpoints.open(exchange.ring)
            self._make_rounds(exchange)

    def _make_rounds(self, exchange: Exchange) -> None:
        if ring := self._replica.exchange.ring.real if self._replica else exchange.ring:
            self._watchdog.watch_for_a_signal(lambda: ring.name not in ring.members)
        try:
            while not self._ending:
                exchange.ring.set_model_step(self._course.step, self._purpose)
                self._apply(exchange, exchange.next_missed() or self._work(exchange))
                self._watchdog.note_round()
        except Cancelled:
            if self._is_sent_off():
                self._leave(exchange)
            raise

    def _is_sent_off(self) -> bool:
        """A replica's first process says so for all."""
        if self._replica:
            return self._replica.exchange.ring.call(
                "a signal", lambda _: self._watchdog.end_watch()
            )
        return self._watchdog.end_watch()

    def _leave(self, exchange: Exchange) -> NoReturn:
        exchange.abandon()
        exchange.ring.leave(math.inf, stay=_SECONDS_TO_STAY)  # The signal's sender sets a limit.
        raise _paused(f"the job goes on without {exchange.ring.name}", _SIGNALLED)

    def _has_missed(self, pause: Checkpoint) -> bool:
        """The job may also have resumed from it."""
        course = self._course
        return self._checkpoints.is_ready and pause.step + course.is_pausing > course.step

    def _answer_orders(self, _: object, error: BaseException | None, __: object) -> None:
        """After a failure of this worker alone, another answers them."""
        is_of_a_save = isinstance(error, Refused | Unavailable) and self._checkpoints.is_ready
        if is_of_a_save or (isinstance(error, Error) and self._ends_for_all):
            self._requests.answer_all(False, f"it has failed: {error}")
        self._requests.desk.hand_over()

    @property
    def _is_held(self) -> bool:
        """The next round carries notes only."""
        course, checkpoints = self._course, self._checkpoints
        is_saving = checkpoints.holds_training or checkpoints.is_due or course.is_pausing
        return is_saving or course.is_owed_next or course.awaits_log or self._machine.is_done

    @property
    def _purpose(self) -> Purpose:
        if not self._checkpoints.is_ready:
            return "starting"
        return "saving" if self._is_held else "evaluating" if self._course.agenda else "training"

    def _work(self, exchange: Exchange) -> Outcome:
        note, exact, seconds = Note(), {}, 0.0
        # A slow worker's signals and slices would go unheard, so every other note comes alone.
        is_slow = self._unheard >= _MOST_TRIES and self._purpose == "training"
        only_reports = is_slow and (self._unheard - _MOST_TRIES) % 2 == 0
        if self._checkpoints.is_ready:
            if self._is_new:
                note.details["new"] = True
            is_held = self._is_held or self._is_new or only_reports
            with self._watchdog.working():
                if not (is_held or self._course.agenda):
                    self._requests.sleep(self._machine.seconds_to_wait(exchange.ring.name))
                began = time.monotonic()
                exact = self._machine.work(exchange, self._loaders, note, is_held=is_held)
                seconds = time.monotonic() - began
            if not (exact or note.details or is_held):
                time.sleep(_SECONDS_IDLE)  # Or rounds would spin while a late worker has the work.
        else:
            exchange.begin(0.0 if (exact := self._checkpoints.parts()) else None)
        self._report_log(note)
        self._report_hand_overs(exchange.ring, note)
        note.flags |= self._requests.flags()
        if seat_of(exchange.ring.name, self._recipe.rank) == self._course.scribe:
            self._interval.report(note)
        if self._interval.has_passed and not self._is_held:
            note.flags |= Flag.SAVE  # Clocks differ, so the first that is due asks for all.
        self._requests.add_orders(note)
        for key in ("failed", "scores") if self._requests.is_signalled() else ():
            note.details.pop(key, None)  # The signal may have killed a process that was reading.
        finished = note.finished
        if self._replica:
            note, exact = self._replica.exchange.settle(note, exact, self._checkpoints.is_ready)
        self._note = self._format.write(note, self._checkpoints.note())
        if note.flags & Flag.PLAYED and not self._replica:
            exchange.submit(lambda: exact, lambda: self._note)
            exchange.foresee()
        outcome = exchange.finish(lambda: exact, lambda: self._note)
        is_heard = exchange.ring.name in outcome.notes
        self._machine.absences.note_work(finished, seconds, is_heard=is_heard)
        self._unheard = 0 if is_heard and not only_reports else self._unheard + 1
        return outcome

    def _report_log(self, note: Note) -> None:
        """After the work, by when a quick log has written all of the last round."""
        if self._machine.log.holds_save:
            note.details["holds save"] = True
        if self._machine.log.holds_training():
            note.details["far behind"] = True
            time.sleep(_SECONDS_FOR_THE_LOG)

    def _report_hand_overs(self, ring: Ring, note: Note) -> None:
        if self._course.is_pausing and ring.is_inheriting:
            now = time.monotonic()
            self._awaits_leavers_until = self._awaits_leavers_until or now + _SECONDS_FOR_HAND_OVERS
            if now < self._awaits_leavers_until:
                note.details["inherits"] = True
                time.sleep(_SECONDS_IDLE)

    # ---- Apply: the same on every worker, whether it took part in the round or replays it

    def _apply(self, exchange: Exchange, outcome: Outcome) -> None:
        machine, course, ring = self._machine, self._course, exchange.ring
        notes = Notes(self._format, outcome.notes)
        crew = frozenset((*outcome.members, *outcome.skipped))
        is_held, self._is_new = self._is_held, self._is_new and ring.name not in notes.names
        self._was_late |= machine.is_done and ring.name not in notes.names
        sums = outcome.sums if isinstance(outcome, Step) else {}
        # A pause may have little time, and its checkpoint matters more than the log.
        is_put_off = not course.is_pausing and bool(notes.details("holds save"))
        news = self._checkpoints.apply({} if is_put_off else notes.of_checkpoints, crew, sums)
        if not self._checkpoints.is_ready:
            if ring.name in notes.having(Flag.LEAVING):
                raise _paused("the job had yet to start, so there is nothing to save", _SIGNALLED)
            return

        self._ends_for_all = True  # If this raises, it does on every worker.
        wrong = machine.checks.dissenters(notes, len(crew), course.step)
        self._ends_for_all = False
        is_spoilt = wrong is None or bool(wrong or news.differing)
        wrong = dict.fromkeys(news.differing, "a save found that its state differs") | (wrong or {})
        if is_spoilt and isinstance(outcome, Step) and outcome.members:
            ring.discard(outcome)  # It has a gradient of a wrong state. Its batches stay due.
        if ring.name in wrong:
            return self._take_copy(exchange, wrong[ring.name])
        for name, why in wrong.items():
            machine.log.add(differs=name, warning=f"{name} takes a copy of the state: {why}")
        notes.ignore(wrong)

        self._interval.follow(notes)
        self.is_applying = True
        try:
            if news.started:
                machine.start(news.started, ring)
                course.largest_crew = 0
                self._interval.restart()
            step = course.step
            with self._watchdog.working():
                machine.apply(exchange, outcome, notes, crew, counts=not is_held and not is_spoilt)
        except JobError:
            self._ends_for_all = True
            raise
        finally:
            self.is_applying = False
        if is_due(self._recipe.save_every.steps, step, course.step) and not course.is_pausing:
            self._checkpoints.want()
        self._save_if_halved(len(crew))
        self._follow_requests(exchange, notes, crew)
        if news.confirmed:
            ring.note_save(news.confirmed.name, self._interval.seconds)
        self._follow_saves(ring, news)
        course.round += 1
        course.awaits_log = not course.is_pausing and bool(notes.details("far behind"))
        machine.log.follow(seat_of(ring.name, self._recipe.rank), notes)
        course.is_owed_next = ring.is_owed_round_next
        if self._checkpoints.is_due and not self._ending:
            self._begin_save(
                ring, notes, follows_owed=isinstance(outcome, Step) and outcome.is_owed
            )

    def _begin_save(self, ring: Ring, notes: Notes, *, follows_owed: bool) -> None:
        """An exact save stays due until an owed round has been, and begins straight after that."""
        machine, course, ring_state = self._machine, self._course, ring.state_dict()
        tags = self._checkpoints.wanted_tags
        if PAUSED in tags and notes.details("inherits") and not ring_state["exact"]:
            return  # An owed round would lack what a leaver has yet to hand over.
        is_to_be_exact = PAUSED in tags or (self._recipe.exact_saves and not course.is_pausing)
        if is_to_be_exact and not (follows_owed or ring_state["exact"]):
            return ring.request_owed_round()
        self._interval.restart()
        with machine.saving(ring_state) as info:
            info["workers"] = self._watchdog.workers
            machine.log.note_save()
            # A score may swap an average in for the weights, and then back, on all workers alike.
            wait, leaving = bool(course.agenda), () if course.is_pausing else course.signalled
            self._checkpoints.begin(course.step, info, wait=wait, leaving=leaving)

    def _survive(self, ring: Ring) -> bool:
        """Of a replica, only the first process is here, so it needs to have the whole state."""

        @contextmanager
        def saving() -> Iterator[dict[str, Any]]:
            if (ring.survivors() or [""])[0] == ring.name:  # The save lacks its share till then.
                self._machine.log.write_what_is_owed()
            with self._machine.saving_aside(ring.state_dict()) as info:
                yield info | {"workers": self._watchdog.workers}

        if not (self._replica and self._replica.is_sharded):
            with suppress(Error):  # A step has committed after all, or a copy is half made.
                step = self._course.step
                return self._checkpoints.save_as_a_survivor(step, saving, ring.survivors)
        return False

    def _take_copy(self, exchange: Exchange, why: str) -> None:
        self._copies += 1
        if self._copies > _MOST_COPIES:
            name = exchange.ring.name
            raise JobError(f"{name} leaves the job, as its state keeps going wrong: {why}")
        exchange.abandon()
        exchange.ring.take_copy()

    def _save_if_halved(self, crew: int) -> None:
        """Whatever has taken half the workers may take the rest, and the state with them."""
        course = self._course
        course.largest_crew = max(course.largest_crew, crew)
        if course.largest_crew >= max(2 * crew, _FEWEST_THAT_HALVE):
            course.largest_crew = crew
            if not (course.is_pausing or self._machine.is_done):
                self._checkpoints.want()

    def _follow_requests(self, exchange: Exchange, notes: Notes, names: frozenset[str]) -> None:
        course, ring = self._course, exchange.ring
        if ring.name in notes.names:
            self._requests.note_heard()
        self._requests.hear_orders(notes, course.step)
        if notes.having(Flag.SAVE):
            self._checkpoints.want()
        if notes.having(Flag.STOP):
            course.stopped_under = [self._recipe.steps, self._recipe.epochs]

        # The others' notes may have left before the signal came, so none goes in its first round.
        may_leave = ring.name in course.signalled and ring.name in notes.having(Flag.LEAVING)
        silent = [name for name in course.signalled if name in names and name not in notes.names]
        course.signalled = sorted(silent + notes.having(Flag.SIGNALLED))
        signalled, crew, fewest = len(course.signalled), len(names), ring.fewest_workers
        is_too_many = signalled and (2 * signalled >= crew or crew - signalled < fewest)
        if notes.having(Flag.PAUSE):
            report(ASKED)
        if not course.is_pausing and (is_too_many or notes.having(Flag.PAUSE)):
            course.is_pausing = True
            self._checkpoints.want()
        goes = may_leave and not (course.is_pausing or self._machine.is_done)
        if goes and not self._is_sent_off():  # That would end the next call, even `leave`.
            self._leave(exchange)

    def _follow_saves(self, ring: Ring, news: News) -> None:
        course = self._course
        if saved := news.confirmed:
            self._last_saved = saved
            self._machine.log.add(step=saved.step, saved=saved.name, tags=saved.tags)
            self._ending = next((tag for tag in (FINAL, PAUSED) if tag in saved.tags), None)
            self._ends_for_all = self._ending is not None
            ending = {FINAL: "finished", PAUSED: "paused"}.get(self._ending or "")
            self._requests.answer_saved(saved, self._checkpoints.folder.location, ending)
        if why := self._checkpoints.failure:
            self._requests.answer_failing(why)
        figures = self._machine.training.figures | {"saved_at": self._checkpoints.saved_at}
        self._requests.desk.post(figures)
        if not self._checkpoints.holds_training:
            if self._machine.is_done:
                self._checkpoints.want(FINAL)
            # The time may run out during the owed round, so an ordinary save comes before it.
            elif course.is_pausing and (not self._checkpoints.is_due or ring.state_dict()["exact"]):
                self._checkpoints.want(PAUSED)

    # ---- The `SharedState` that a joiner copies

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        header, buffers = self._checkpoints.describe()
        terms = self._machine.terms.encoded()
        parts = [terms, self._machine.log.owed(), b"%r" % self._interval.told, header]
        return b"\n".join(parts), buffers

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        terms, self._owed, self._told, header = header.split(b"\n", 3)
        self._machine.terms.check(terms)
        # Whatever this worker has made for the round under way is of the state that now goes.
        self._note = b""
        if self._exchange:
            self._exchange.withdraw()
        return self._checkpoints.prepare(header)

    def loaded(self) -> None:
        self._checkpoints.loaded()
        self._machine.terms.check_with_the_state()
        self._machine.log.take_over(self._owed)
        self._interval.restart(float(self._told))


def _is_alone(options: Mapping[str, Any]) -> bool:
    """Nothing speaks of other workers, as under a plain `python train.py`."""
    given = {key for key, value in options.items() if value is not None}
    if given & {"coordinator", "name", *_ALONE} or os.getenv("RINGSUM_COORDINATOR"):
        return False
    _, rank, workers = place()
    if workers is None and any(map(os.getenv, ("RINGSUM_NAME", "RINGSUM_RANK", "RINGSUM_JOB"))):
        return False  # A fleet's worker, which lacks the rest of its variables.
    return not rank and workers in (None, 1)


def _paused(what: str, code: int) -> Paused:
    logger.warning("this worker was asked to stop: %s. The same command resumes", what)
    return Paused(what, code)
