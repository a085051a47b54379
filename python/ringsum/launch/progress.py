"""How far a host's scripts have come, by what they report in their launcher's folder."""

import math
import os
import shutil
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

from ringsum.core import reporting
from ringsum.core.reporting import CLOSED, FAILED, FINISHED, FORMED, JOINED, JOINING, STUCK
from ringsum.launch.process import Process
from ringsum.launch.reasons import Cause, is_past_a_job

HAS_PAUSED = f"{reporting.PAUSED}-"


class Progress:
    def __init__(self, workers: Sequence[Process], folder: Path) -> None:
        self.stage = 0
        """The furthest of any script of this generation, here or on another host."""
        self.opened = 0
        """How many of the script's jobs have had a ring."""
        self.joiners: set[Process] = set()
        self._workers, self._folder = workers, folder
        self._files: set[str] = set()
        self._past: dict[Process, int] = {}
        """The generation's stage when each was last seen past a `Job`, in any run."""
        self._entered: dict[Process, tuple[int, int]] = {}
        """Each run's own stage, and the generation's when it came to that."""

    @property
    def finishers(self) -> list[Process]:
        """A restart that passes an ended `Job` is none, if the others are in a later one."""
        is_past = is_past_a_job(self.stage)
        return [worker for worker, stage in self._past.items() if is_past and stage == self.stage]

    @property
    def pause(self) -> Cause:
        if self.holds(reporting.HELD):
            return Cause.ORDER
        return Cause.SCRIPT if self.holds(reporting.ASKED) else Cause.NONE

    @property
    def in_rings(self) -> set[Process]:
        """Those that have entered a ring, and have not closed it."""
        return self.reporting(FORMED) - self.reporting(JOINING, CLOSED, FINISHED)

    @property
    def starting(self) -> set[Process]:
        """Those whose run has been in no ring, and is not joining one."""
        return {*self._workers} - self.reporting(FORMED, JOINING) - {*self.finishers}

    @property
    def left_behind(self) -> set[Process]:
        """Those that are still in the ring of one job, though others have come to the next."""
        early = {it for it, (_, stage) in self._entered.items() if stage + 2 <= self.stage}
        return early and early & self.in_rings

    def stepped_at(self, worker: Process) -> float:
        """When it last said that it had made a step, as a Unix time."""
        with suppress(FileNotFoundError):
            return (self._folder / f"{reporting.STEPPED}{worker.name}").stat().st_mtime
        return -math.inf

    def holds(self, word: str) -> bool:
        return (self._folder / word).exists()

    def reporting(self, *words: str) -> set[Process]:
        files = self._list()
        return {it for it in self._workers for word in words if f"{word}{it.name}" in files}

    def _list(self) -> set[str]:
        """logind empties /dev/shm at a logout. No worker would report these words again."""
        try:
            self._files = set(os.listdir(self._folder))
        except FileNotFoundError:
            self._folder.mkdir(0o700, exist_ok=True)
            for name in self._files:
                if name.startswith((FORMED, reporting.LOCKSTEP)):
                    (self._folder / name).touch()
        return self._files

    def read(self, workers: Collection[Process]) -> None:
        """Call it for those that run, and once after each run has ended."""
        # The counts come first, since a script that ends a `Job` raises its count last.
        passed = {it: reporting.jobs_passed(self._folder, it.name) for it in workers}
        joined, inside = self.reporting(JOINED), self.reporting(FORMED) - self.reporting(JOINING)
        past = self.reporting(FINISHED)
        self.joiners |= joined
        stages = {it: 2 * count + (it in joined - past) for it, count in passed.items()}
        self.stage = max([self.stage, *stages.values()])
        for worker, count in passed.items():
            self.opened = max(self.opened, count + (worker in inside - past))
            if worker not in inside or self._entered.get(worker, (0, 0))[0] != stages[worker]:
                self._entered[worker] = stages[worker], self.stage
        self._past |= dict.fromkeys(past.intersection(workers), self.stage)

    def forget_a_run(self, worker: Process) -> None:
        self._entered.pop(worker, None)
        for word in (FORMED, STUCK, FAILED, FINISHED, JOINING, CLOSED, HAS_PAUSED):
            (self._folder / f"{word}{worker.name}").unlink(missing_ok=True)
        shutil.rmtree(self._folder / f"{reporting.PASSED}{worker.name}", ignore_errors=True)

    def forget_a_generation(self) -> None:
        self.stage, self._past = 0, {}
        for word in (reporting.PAUSED, reporting.HELD, reporting.ASKED):
            (self._folder / word).unlink(missing_ok=True)
