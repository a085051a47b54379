"""Ends the wait of a worker whose ring will not answer: the job is over, or it was told to go."""

import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from ringsum.checkpoints import Checkpoint, Checkpoints
from ringsum.checkpoints.log import SURVIVORS
from ringsum.core.launchers import is_restart
from ringsum.job.recipe import Recipe
from ringsum.job.requests import Requests

logger = logging.getLogger("ringsum")

FINAL, PAUSED = "final", "paused"

_SECONDS_OF_QUIET = 2.0
_SECONDS_FOR_THE_FOLDER = 10.0
_SECONDS_AFTER_A_SIGNAL = 60.0
_SECONDS_TO_HEAR_A_SIGNAL = 0.25


class Watchdog:
    """Only the folder can tell a worker that was away that its job has ended meanwhile."""

    def __init__(self, checkpoints: Checkpoints, recipe: Recipe, requests: Requests) -> None:
        self._checkpoints, self._recipe, self._requests = checkpoints, recipe, requests
        self._final: Checkpoint | None = None
        self.paused: Checkpoint | None = None
        """What the job has paused with, without this worker. `final` looks for it."""
        self.has_missed: Callable[[Checkpoint], bool] = lambda _: False
        self.workers = 1
        """How many this launch has."""
        self.refusal = ""
        """Why `final` could not tell whether the job is to go on."""
        self._heard_at = self._worked_at = time.monotonic()
        self._is_closed = threading.Event()
        self.gives_up = threading.Event()
        self._signals = threading.Lock()
        self._is_sent_off = self._is_leaving = False
        self.cancel: Callable[[], None] = lambda: None
        """Ends the ring's call that is under way."""
        self.is_in_a_live_ring: Callable[[], bool] = lambda: False
        """Such a ring will itself say that the job has ended, however long its step takes."""
        self.is_stuck: Callable[[], bool] = lambda: True
        """Not while the ring only waits for a live worker's score, after which it will save."""

    def final(self) -> Checkpoint | None:
        """The job's last checkpoint, if it has ended. A sick mount is not waited for."""
        if not self._final:
            (look := threading.Thread(target=self._look, daemon=True)).start()
            look.join(_SECONDS_FOR_THE_FOLDER)
        return self._final

    def note_round(self) -> None:
        self._heard_at = time.monotonic()

    @contextmanager
    def working(self) -> Iterator[None]:
        """A score or a task may take minutes, and the save that a signal asks for comes after."""
        self._worked_at = math.inf
        try:
            yield
        finally:
            self._worked_at = time.monotonic()

    def __enter__(self) -> None:
        threading.Thread(target=self._watch, name="ringsum-watchdog", daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self._is_closed.set()

    def watch_for_a_signal(self, is_outside: Callable[[], bool]) -> None:
        """No round carries an outsider's notes, so its call is ended, for it to leave by itself."""

        def watch() -> None:
            while not self._is_closed.wait(_SECONDS_TO_HEAR_A_SIGNAL):
                with self._signals:
                    if (
                        self._requests.seconds_since_signal
                        and is_outside()
                        and not self._is_leaving
                    ):
                        self._is_sent_off = True
                        return self.cancel()

        threading.Thread(target=watch, name="ringsum-signals", daemon=True).start()

    def end_watch(self) -> bool:
        """Before `leave`, whose worker the view lacks too. Says whether a call has been ended."""
        with self._signals:
            self._is_leaving = True
            return self._is_sent_off

    def _watch(self) -> None:
        quiet = 0.0
        # Looks grow rarer, since a thousand workers may be waiting to join.
        while not self._is_closed.wait(min(max(_SECONDS_OF_QUIET, quiet / 2), 15.0)):
            quiet = time.monotonic() - self._heard_at
            waited = min(quiet, time.monotonic() - self._worked_at)
            is_told_to_go = (
                min(waited, self._requests.seconds_since_signal) > _SECONDS_AFTER_A_SIGNAL
            )
            is_cut_off = quiet > _SECONDS_OF_QUIET and not self.is_in_a_live_ring()
            if (is_told_to_go and self.is_stuck()) or (
                is_cut_off and (self.final() or self.paused)
            ):
                self.gives_up.set()
                self.cancel()

    def _look(self) -> None:
        try:
            newest, is_ours = self._checkpoints.peek()
            if not newest or not {FINAL, PAUSED} & {*newest.tags}:
                return
            last = self._checkpoints.folder.log.last()
        except Exception as error:  # The run's opening will name whatever is wrong with the folder.
            logger.debug("cannot read the checkpoints' folder: %r", error)
            return
        # A survivors' save does not end a pause, whose ring may yet make the exact one.
        is_a_pause = PAUSED in newest.tags and SURVIVORS not in newest.info
        if is_ours and is_a_pause and self.has_missed(newest):
            self.paused = newest
        if FINAL not in newest.tags:
            return
        info = newest.info
        if is_ours and self._recipe.is_done(newest.step, info["epoch"], info["stopped_under"]):
            self._final = newest
        elif info.get("workers", self.workers) != self.workers:
            has_gone_on = last.number > newest.entry and last.kind != "rollback"
            self._judge_another_size(newest, has_gone_on=has_gone_on)

    def _judge_another_size(self, final: Checkpoint, *, has_gone_on: bool) -> None:
        """The script's end or settings differ, by its user's wish or only through WORLD_SIZE.

        If a launch `has_gone_on` from that checkpoint, the wish is known.
        """
        accept = self._recipe.accept
        if "steps" in accept or (has_gone_on and "finished" not in accept):
            return
        if "finished" in accept or is_restart():
            self._final = final
        else:
            self.refusal = (
                f"{final.info['workers']} workers have finished this job, and under {self.workers} "
                "its end or its settings differ, perhaps only since they depend on WORLD_SIZE. To "
                "train it further, set RINGSUM_ACCEPT=steps. To only load it and run the rest of "
                "the script, set RINGSUM_ACCEPT=finished. To start again, give it a new folder"
            )
