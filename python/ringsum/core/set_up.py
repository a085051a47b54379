"""Collectives before the first step: the ring that carries them, and a log of their answers.

Scripts call collectives before they have a model, and so before they can join the job. The job's
first workers form a small ring of its own for those. A worker that starts later runs the same lines
when the others are long past them, so it is answered from a log that every worker keeps.
"""

import _thread
import io
import logging
import os
import pickle
import queue
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from ringsum import _core
from ringsum.core import exchanges, sites
from ringsum.core.errors import CallMismatch, CollectiveTimeout, Error, JoinError
from ringsum.core.exchanges import Answer
from ringsum.core.joining import join
from ringsum.core.keeping import SET_UP_SUFFIX, Notes, is_worker, keeper, leave_with_launcher
from ringsum.core.ring import Ring
from ringsum.core.settings import Settings, resolve

logger = logging.getLogger("ringsum")

SUFFIX = SET_UP_SUFFIX
"""After the job's name, it names the small ring."""
BARRIER = "barrier"
BUFFERS = "a step's buffers"
"""Their broadcast belongs to a step, which a restarted worker's dry run does not make."""
START = exchanges.START
"""Only the first workers make it."""
_TOP = "step"
"""The last entry of a log, if the script marks the top of its loop."""
_AT_TOP = (
    "since the script makes a collective before an epoch's first batch, and that answer is not "
    "kept. Derive the value from the epoch, or make the call at the epoch's end"
)
_IF_ONCE = ". If it is made only once, make it before asking for loader.epoch"
_IS_OVER = (
    "the job's last run has finished without this worker, so if this is its restart, there is "
    "nothing left to do"
)
_LOG_BYTES = 1 << 26
_POLL_SECONDS = 0.25
_MOST_SILENCE_SECONDS = 60.0


class SetUp:
    def __init__(self, ring: Ring | None, given: Mapping[str, Any]) -> None:
        self.ring = ring
        """What carries collectives now. None for a latecomer, until its ring is attached."""
        self.is_complete = False
        """This worker is a latecomer to a job that has made a step, and has its whole log."""
        self.has_top = self.has_ended = False
        self.is_closed = False
        """Nothing more is recorded."""
        self.cursor = 0
        """The entry that answers this worker's next call, or that its answer becomes."""
        self.checkpoint: str | None = None
        """What may be one, whose path was broadcast."""
        self.epoch: int | None = None
        """Inside `Loader.epochs()`, whose first turn is set-up until its first batch."""
        self.allows_for_restarts = False
        """The script has asked whether it joined late."""
        self.repeated: set[int] = set()
        """Entries whose lines the script has come to again: they were a loop's first turn."""
        self.successor: str | None = None
        """A checkpoint that it was given in place of one that has been rotated away."""
        self.notes = Notes()
        self._is_borrowed = False
        """It has been given a log, and has yet to join the workers whose log that is."""
        self._own_ring: Ring | None = None
        self._observers: list[_core.Observer] = []
        self._log = b""
        self._entries: list[Answer] = []
        self._recalled: set[int] = set()
        self._unchecked: dict[tuple[str, int], list[Answer]] = {}
        """The answers that each line has been given from the log, until `check_turns`."""
        self._heard_at, self._patience = 0.0, _MOST_SILENCE_SECONDS
        if ring is None:
            settings = resolve(**given)
            # Those that start again wait for this worker, and must not give up first.
            self._patience = min(self._patience, settings.join_timeout / 4)
            self.name = settings.name
            self.ring = self._own_ring = self._find_job(settings)
            self._keep_saves()
        else:
            self.name = ring.name
            self.attach(ring)

    def attach(self, ring: Ring) -> None:
        if getattr(ring, "_has_collectives", False):
            raise Error(
                f"{ring.name}'s ring has a Collectives already, and a second would be given the "
                "first one's answers. Make Collectives(ring) once, and pass it to whatever needs "
                "it. Under PyTorch, use model.collectives"
            )
        # The job's ring needs all the first workers, so none of them still needs the small one.
        self._check_run(ring)
        self.ring, self.notes.run, self._is_borrowed = ring, ring._run, False
        if self._is_founder():
            self.cursor, self.notes.founded = len(self._entries), time.time()
            self.notes.way_in = sites.way_in(frames := sites.stack())
            self.notes.sources |= sites.sources(frames)
        elif not self.is_complete:
            self._fetch()
        self._publish()
        self.close()
        self._keep_saves()
        ring._has_collectives = True

    def _check_run(self, ring: Ring) -> None:
        """A log from the small ring names no run, so some member must have a set-up of its own."""
        if not self._is_borrowed:
            return
        run, deadline = self.notes.run, time.monotonic() + self._patience
        while run is None and time.monotonic() < deadline:
            if ring._core.fetch_set_up_log():
                return
            time.sleep(_POLL_SECONDS)
        if run != ring._run:
            raise JoinError(
                f"{self.name} was set up as a latecomer, with the answers of an earlier launch of "
                "the job, and this run is not that one's. Start it again, once that has ended"
            )

    def note_saves(self, paths: Iterable[str]) -> None:
        """Before they are in place, so that no restart finds a file and not its name."""
        if new := {*map(os.path.abspath, paths)}.difference(self.notes.saves):
            self.notes.saves += new
            leave_with_launcher(Notes([*new]))
            self._publish()

    def note_removal(self, paths: Iterable[str]) -> None:
        if gone := tuple(f"{os.path.abspath(path)}/" for path in paths):
            self.notes.saves = [s for s in self.notes.saves if not f"{s}/".startswith(gone)]

    def note_foreign_group(self) -> None:
        self.notes.has_foreign_group = True
        self._publish()

    def _keep_saves(self) -> None:
        if self._is_founder():
            keeper.stop(is_training=False)
        elif self.is_complete and is_worker():
            keeper.watch(self.notes)

    def close(self) -> None:
        if self._own_ring is not None:
            self._own_ring.close()
        self._own_ring, self._observers = None, []

    def record(self, answer: Answer, frames: Sequence[sites.Frame] = ()) -> None:
        """A call that is made again, after an exception, finds its entry already there."""
        is_for_restarts = BUFFERS not in answer.kind and answer.kind != START
        if self.is_closed or not self._is_founder() or not is_for_restarts:
            return
        if self.cursor == len(self._entries):
            if self.epoch is not None and answer.kind not in (BARRIER, _TOP):
                logger.warning("%s: no worker can restart after this epoch, %s", self.name, _AT_TOP)
            entry = pickle.dumps(answer)
            if len(self._log) + len(entry) > _LOG_BYTES:
                self.is_closed = True
                return logger.warning(
                    "%s: no worker will be able to restart, since the collectives before the first "
                    "step exceed %d MB with this %s. Pass such data in a file",
                    *(self.name, _LOG_BYTES >> 20, answer.kind),
                )
            self._log, self._entries = self._log + entry, [*self._entries, answer]
            self.notes.sources |= sites.sources(frames)
            self._publish()
        self.cursor += 1

    def check_calls_since(self, cursor: int, epoch: int) -> None:
        """For calls that turn out to have been made at an epoch's top."""
        if all(entry.kind in (BARRIER, _TOP) for entry in self._entries[cursor : self.cursor]):
            return
        if self.is_complete and epoch:
            raise CallMismatch(f"{self.name} cannot restart in epoch {epoch}, {_AT_TOP}{_IF_ONCE}")
        logger.warning("%s: no worker can restart after epoch 0, %s", self.name, _AT_TOP + _IF_ONCE)

    def note_call(self, kind: str, site: int, answer: Answer) -> None:
        """For a call that comes once training has begun."""
        changed = set(self.notes.changed)
        for at, entry in enumerate(self._entries):
            if entry.kind == _TOP:
                break
            if entry.kind == kind != BARRIER and site in entry.sites:
                self.repeated.add(at)
                if answer.parts != entry.parts:
                    changed.add(at)
        if self.repeated.difference(self.notes.repeated) or changed.difference(self.notes.changed):
            self.notes.repeated = sorted(self.repeated.union(self.notes.repeated))
            self.notes.changed = sorted(changed)
            self._publish()

    def look_up(self, kind: str, site: int) -> set[int]:
        """The log's entries for a call from these lines. It brings the notes up to date too."""
        self._fetch()
        entries = enumerate(self._entries)
        return {at for at, entry in entries if entry.kind == kind and site in entry.sites}

    def check_repeated(self, entries: Collection[int], epoch: int) -> None:
        """Given the others' `repeated`, in a script that counts its epochs itself."""
        if self.is_complete and not self._recalled.isdisjoint(entries):
            raise CallMismatch(f"{self.name} cannot restart in epoch {epoch}, {_AT_TOP}")

    def check_turns(self) -> None:
        """A line that made fewer calls than it first did may have got other turns' answers."""
        if not self._unchecked:
            return
        for at, entry in enumerate(self._entries):
            if entry.kind == _TOP and at >= self.cursor:
                break
            if at in self._recalled or entry.is_in_loop:
                continue
            given = (self._unchecked.get((entry.kind, site), []) for site in entry.sites)
            if any(each.parts != entry.parts for answers in given for each in answers):
                raise CallMismatch(
                    f"{self.name} joined a job that had begun, and called a {entry.kind} in fewer "
                    "turns of a loop than the job's first workers did, so it cannot tell which "
                    "answers are its own. Make the call in every turn, or in none"
                )
        self._unchecked = {}

    def note_top(self) -> None:
        if self.has_top:
            return
        if self.is_complete:
            self._fetch()  # It may have come during a dry run, and must pass on the whole log.
        self.record(Answer(_TOP, {}, {}))
        self.has_top = self.is_closed = True

    def reopen(self) -> None:
        """The log only grows, so its entry for the top stays, and is passed over."""
        if self._is_founder():
            self.has_top = self.is_closed = False

    def end(self) -> None:
        """This worker has made a step, so none of its later calls is part of setting up."""
        if not self.has_ended:
            self.has_ended = True
            keeper.stop(is_training=True)
            self.notes.began = self.notes.began or time.time()
            leave_with_launcher(Notes(began=self.notes.began))
            self._publish()  # One that restarted before the first step may be the last to have it.
        checkpoint, self.checkpoint = self.checkpoint, None
        if checkpoint is not None and not self.allows_for_restarts:
            logger.warning(
                "%s: a worker that restarts will be given the path %s again, and can never return "
                "if that has been deleted. If it is a checkpoint, such a worker needs none: load "
                "it under `if not ringsum.torch.joined_late():`",
                *(self.name, checkpoint),
            )

    def recall(
        self, kind: str, site: int, timeout: float, frames: Sequence[sites.Frame] = ()
    ) -> Answer:
        """The next answer to a call from the same lines or, if there is none, the next of all.

        Barriers carry nothing, and may be added or left out.
        """
        ahead = enumerate(self._entries[self.cursor :], self.cursor)
        same = (at for at, entry in ahead if entry.kind == kind and site in entry.sites)
        found = next(same, None)
        if found is None and self.epoch is not None and self.is_complete and kind != BARRIER:
            raise CallMismatch(f"{self.name} cannot restart in epoch {self.epoch}, {_AT_TOP}")
        self.cursor = self.cursor if found is None else found
        while (entry := self._next_entry(kind, timeout)) and entry.kind in (kind, BARRIER):
            if entry.kind == kind != BARRIER and site not in entry.sites:
                self._check_lines(entry, frames)
            self._recalled.add(self.cursor)
            self.cursor += 1
            if entry.kind == kind:
                if kind != BARRIER and site in entry.sites:
                    self._unchecked.setdefault((kind, site), []).append(entry)
                return entry
        if kind == BARRIER:
            return Answer(BARRIER, {self.name: b""}, {})
        theirs = "no more" if entry is None or entry.kind == _TOP else f"a {entry.kind}"
        raise CallMismatch(
            f"{self.name} joined a job that had begun, and called a {kind} where the job's first "
            f"workers called {theirs}. A script must make the same calls each time that it sets up"
        )

    def _check_lines(self, entry: Answer, frames: Sequence[sites.Frame]) -> None:
        """Refuses the script's own call an answer that is known to be another's, or a loop's."""
        notes, line = self.notes, sites.scripts_own_call(frames)
        if line is None:
            return
        is_comparable = not sites.is_edited(frames, notes.sources)
        known = {site - (self.epoch or 0) for site in entry.sites}
        is_anothers = is_comparable and sites.is_elsewhere(frames, notes.way_in, known)
        if is_anothers or self.cursor in notes.repeated:
            raise CallMismatch(
                f"{self.name} joined a job that had begun, and called a {entry.kind} at "
                f"{line.file}:{line.number}, by lines that the job's first workers did not take "
                "before their first step, so no answer is kept. Make that call on every path "
                "through the set-up. If it follows a step, keep its value in the shared state, and "
                "leave the call out on a restart"
            )

    def _next_entry(self, kind: str, timeout: float) -> Answer | None:
        """The first workers may still be setting up, and then we must not overtake them."""
        self._heard_at = began = time.monotonic()
        deadline = began + timeout
        while self.cursor + 1 < len(self._entries) and self._entries[self.cursor].kind == _TOP:
            self.cursor += 1
        while self.cursor >= len(self._entries):
            if self._fetch():
                continue
            if self.is_complete:
                return None
            if time.monotonic() > self._heard_at + self._patience:
                raise JoinError(
                    f"{self.name} joined a job that was setting up, and none of its workers has "
                    f"answered for {self._patience:g} s. They may be starting again: restart it too"
                )
            if time.monotonic() > deadline:
                raise CollectiveTimeout(
                    f"{self.name} joined a job that had begun, and called a {kind} that the others "
                    f"have not made within {timeout:g} s. Every worker must make the same calls"
                )
            time.sleep(_POLL_SECONDS)
        return self._entries[self.cursor]

    def _is_founder(self) -> bool:
        """Whether this worker began the job, and has been through all of it."""
        return self.ring is not None and self.ring._core.collective_place()[1] is None

    def _find_job(self, settings: Settings) -> Ring | None:
        """The small ring, or None if it turns out that the job has begun without this process."""
        jobs = (settings.job, settings.job + SUFFIX)
        self._observers = [_core.Observer(settings.coordinator, j, settings.secret) for j in jobs]
        if self._has_begun():
            return None
        # Ctrl-C can break the locks of `threading` and of futures, and not these.
        joined: queue.SimpleQueue[Ring | Exception] = queue.SimpleQueue()
        cancel = _core.Cancel()

        def join_small_ring() -> None:
            cancel.apply_to_this_thread()
            try:
                joined.put(_join(jobs[1], settings))
            except Exception as error:
                joined.put(error)

        def close_small_ring() -> None:
            if isinstance(late := joined.get(), Ring):
                late.close()

        found, is_over = None, False
        _thread.start_new_thread(join_small_ring, ())
        try:
            # The store may have forgotten a running job for a moment, so we go on looking for one.
            while found is None:
                try:
                    found = joined.get(timeout=8 * _POLL_SECONDS)
                except queue.Empty:
                    if self._has_begun():
                        return None
                    if not is_over and (is_over := self._has_missed_the_end()):
                        logger.warning("%s: %s", self.name, _IS_OVER)
        finally:
            if found is None:
                cancel.set()  # Or the others' restarts would form a second small ring with it.
                _thread.start_new_thread(close_small_ring, ())
        if isinstance(found, JoinError) and self._has_missed_the_end():
            raise JoinError(f"{found}; {_IS_OVER}")
        if isinstance(found, Exception):
            raise found
        if found._core.collective_place()[1] is None:
            return found
        # A latecomer has no log to give. If it stayed, the ring would outlive the first workers,
        # and take in their restarts as latecomers too.
        found.close()
        return None

    def _has_missed_the_end(self) -> bool:
        """The small ring's own last run ended with the set-up, and says nothing of the job's."""
        try:
            return self._observers[0].has_finished_without(self.name)
        except ConnectionError:
            return False

    def _has_begun(self) -> bool:
        return self._fetch() or self.is_complete

    def _fetch(self) -> bool:
        """Takes in what the log has gained. Returns whether there was anything new."""
        found = self.ring._core.fetch_set_up_log() if self.ring is not None else []
        for observer in self._observers:
            try:
                found = found or observer.set_up_log()
            except ConnectionError:
                break
        if not found:
            return False
        log = b""
        for published, is_complete in found:
            notes, theirs = Notes.unpack(published)
            self.notes.add(notes)
            self.is_complete |= is_complete
            log = max(log, theirs, key=len)
        self._is_borrowed |= self.ring is None
        self._heard_at = time.monotonic()
        if not log.startswith(self._log) or log == self._log:
            return False
        news = io.BytesIO(log)
        news.seek(len(self._log))
        while news.tell() < len(log):
            self._entries.append(pickle.load(news))
        self.has_top |= self._entries[-1].kind == _TOP
        self._log = log
        self._publish()
        return True

    def _publish(self) -> None:
        """A latecomer publishes no log until it has the whole, or others would take it for that."""
        if self.ring is not None and (self.is_complete or self.has_ended or self._is_founder()):
            self.ring._core.publish_set_up_log(self.notes.pack(self._log))


def _join(job: str, settings: Settings) -> Ring:
    """The job needs all its first workers anyway, so this ring never goes on without one."""
    shared = ("coordinator", "name", "workers", "secret", "join_timeout", "step_timeout")
    return join(
        {"unused": (1,)},
        **{key: getattr(settings, key) for key in shared},
        job=job,
        min_workers=settings.workers,
        history=0,
        state_dir=settings.state_dir,
        listen=_next_port(settings.listen),
        advertise=_next_port(settings.advertise),
    )


def _next_port(address: str | None) -> str | None:
    """Both rings are open for a moment, so they cannot share a fixed port."""
    if address is None:
        return None
    host, _, port = address.rpartition(":")
    return f"{host}:{int(port) and int(port) + 1}"
