"""What happens between steps: evaluations, which all workers share, and the script's own tasks."""

import json
import time
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from itertools import compress, count
from typing import Any

import numpy as np
import torch

from ringsum import NOTES_BYTES
from ringsum.job.buffers import Buffers
from ringsum.job.course import Course
from ringsum.job.data import BatchFailed, BatchId, Catalogue, Unready
from ringsum.job.errors import JobError, blaming
from ringsum.job.failures import PROVEN, Failures, trying
from ringsum.job.ledger import Ledger
from ringsum.job.loaders import Loaders, Read
from ringsum.job.log import Log
from ringsum.job.modes import Modes
from ringsum.job.notes import Note, Notes
from ringsum.job.order import Checksums, check_order
from ringsum.job.recipe import Recipe
from ringsum.job.seeds import seed_everything
from ringsum.torch import private
from ringsum.torch.tensor_bytes import checksum

_SECONDS_A_ROUND = 3.0
"""A worker scores for about this long and then reports, so as not to hold up signals and saves."""

_Totals = dict[str, Any]
"""As JSON. A list is joined to the next, a number is added, and so is `{"array": values}`."""


class Tasks:
    def __init__(
        self,
        recipe: Recipe,
        course: Course,
        modes: Modes,
        buffers: Buffers,
        failures: Failures,
        log: Log,
    ) -> None:
        self._tasks, self._seed, self._course = recipe.tasks, recipe.seed, course
        self._modes, self._buffers, self._failures, self._log = modes, buffers, failures, log
        self._results: dict[int, _Totals] = {}
        """Of the evaluation under way, by unit."""
        self._away: dict[str, int] = {}
        """The workers that have gone silent in it, and the first unit that each owed."""
        self.batch: BatchId | None = None
        """The one that the script is scoring."""
        # This worker's own progress. What it has scored is offered until a round has counted it.
        self._occasion: tuple[str, int, int] | None = None
        self._scored: dict[int, _Totals] = {}
        self._begun: dict[int, Iterator[bool]] = {}
        self._parameters = recipe.parameters
        self.awaits_save = False
        """The round at hand has asked for a tagged save, so later tasks wait for another round."""
        self._tagged: list[tuple[str, list[int]]] | None = None
        """While a task runs: each tag that it has saved, with the weights' checksums then."""

    def state_dict(self) -> dict[str, Any]:
        results = json.dumps(list(self._results.items()))
        return {"results": results, "away": self._away}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._results, self._away = dict(json.loads(state["results"])), state.get("away", {})
        self._occasion = None  # What this worker has scored may be of a state that was wrong.
        for task in self._tasks.values():
            if task.catalogue:
                task.catalogue.forget(0)

    def resume(self) -> None:
        """This launch may have other tasks, or other data, so an evaluation starts again."""
        self._course.agenda = [name for name in self._course.agenda if name in self._tasks]
        self._results, self._away = {}, {}

    # ---- Work

    def work(self, worker: str, ledger: Ledger, loaders: Mapping[str, Loaders], note: Note) -> None:
        if not (catalogue := self._tasks[name := self._course.agenda[0]].catalogue):
            return
        if self._occasion != (occasion := (name, self._course.step, ledger.epoch)):
            self._occasion, self._scored, self._begun = occasion, {}, {}
        self._scored = {k: v for k, v in self._scored.items() if k not in self._results}
        try:
            if not self._scored:
                with self._modes.evaluating():
                    units = self._share(worker, catalogue, ledger)
                    for _ in self._score(worker, loaders[name], units):
                        note.details[PROVEN] = True
        except BatchFailed as failed:
            del self._begun[failed.batch.unit]
            if not isinstance(failed, Unready):
                note.details["failed"] = self._failures.report(worker, catalogue, failed)
            elif failed.why == PROVEN:
                note.details[PROVEN] = True
        room = NOTES_BYTES // 2 // max(1, len(ledger.seats))
        for unit, totals in self._scored.items():
            if (size := len(json.dumps(totals))) > NOTES_BYTES // 2:
                raise JobError(f"one batch or shard of {name} scores {size} bytes; return less")
            note.details.setdefault("scores", []).append([unit, totals])
            if (room := room - size) < 0:
                break

    def _share(self, worker: str, catalogue: Catalogue, ledger: Ledger) -> list[int]:
        """A unit stays its seat's, unless that is late. After a failure it goes to a proven seat.

        After a death, a worker has only one unit in a round, so that the next death can be blamed.
        """
        victims = self._failures.last_victims(catalogue.name)
        suspects = victims | self._failures.suspects(catalogue.name)
        stride = ledger.processes if victims else 1
        seats, is_present = ledger.seats[::stride], ledger.present[::stride]
        present = list(compress(seats, is_present))
        back = ledger.processes // stride if len(present) > ledger.processes else 1
        proven = self._failures.proven

        def owner(unit: int) -> str:
            if unit in suspects and suspects[unit] in present:
                first = present.index(suspects[unit])
                before = (present[first - at] for at in range(back, len(present) - back + 1))
                return next((s for s in before if s in proven), None) or present[first - back]
            seat = unit % len(seats)
            return seats[seat] if is_present[seat] else present[unit % len(present)]

        owed = [unit for unit in range(catalogue.count(0, 0)) if unit not in self._results]
        return [unit for unit in owed if present and owner(unit) == worker][
            : 1 if victims else None
        ]

    def _score(self, worker: str, loaders: Loaders, units: list[int]) -> Iterator[None]:
        """Yields after each batch that it has scored, until the round's time is up."""
        deadline = time.monotonic() + _SECONDS_A_ROUND
        units.sort(key=lambda unit: unit not in self._begun)
        for at, unit in enumerate(units, 1):
            if unit not in self._begun:
                after = units[at : at + 2 * loaders.catalogue.data.num_workers]
                self._begun[unit] = self._scoring(worker, loaders, unit, after)
            for has_scored in self._begun[unit]:
                if has_scored:
                    yield
                if time.monotonic() > deadline:
                    return
            del self._begun[unit]

    def _scoring(
        self, worker: str, loaders: Loaders, unit: int, after: list[int]
    ) -> Iterator[bool]:
        """Scores one unit, and yields after each of its batches: whether that was there."""
        catalogue, totals, known = loaders.catalogue, _Totals(), Checksums()
        later = [BatchId(0, each, 0) for each in after]
        for position in count():
            batch = BatchId(0, unit, position)
            following = [] if catalogue.data.is_indexed else [BatchId(0, unit, position + 1)]
            loaders.hold([batch, *later], [batch, *following, *later])
            read = self._failures.read(worker, loaders, batch, partial(self._score_one, catalogue))
            check_order(catalogue, known, batch, read.checksums)
            if read.pickled is not None:
                with self._failures.last_batch.at(catalogue, batch):
                    _add(totals, self._score_one(catalogue, batch, read))
                self._failures.note_own_success(batch, read)
            if read.is_last:
                self._scored[unit] = totals
            yield read.pickled is not None
            if read.is_last:
                return

    def _score_one(self, catalogue: Catalogue, batch: BatchId, read: Read) -> _Totals:
        score, self.batch = self._tasks[name := catalogue.name].score, batch
        assert score
        try:
            with trying(batch), torch.no_grad():
                values = read.batch()
                seed_everything(self._seed, name, *batch)
                return _finite(batch, _as_json(name, score(values)))
        finally:
            self.batch = None
            self._buffers.put_back()

    # ---- Apply

    def schedule(self, step_before: int, epoch_before: int, epoch: int) -> None:
        for name, task in self._tasks.items():
            by_steps = is_due(task.steps, step_before, self._course.step)
            if by_steps or is_due(task.epochs, epoch_before, epoch):
                self._course.agenda.append(name)

    def schedule_start(self) -> None:
        agenda = self._course.agenda
        agenda += [k for k, task in self._tasks.items() if task.at_start and k not in agenda]

    def judge_absences(self, notes: Notes, ledger: Ledger) -> None:
        """Only its restart shows that a silent worker had died, and was not merely slow."""
        catalogue, new = self._tasks[self._course.agenda[0]].catalogue, notes.details("new")
        if not (catalogue and catalogue.data.is_indexed):
            return  # No round tells how far a worker had come in its shard.
        heard, workers = {*notes.names} - {*new}, slice(None, None, ledger.processes)
        self._away = {name: unit for name, unit in self._away.items() if name not in heard}
        for name in compress(ledger.seats[workers], ledger.present[workers]):
            if name not in heard and (share := self._share(name, catalogue, ledger)):
                if self._failures.must_prove(name, catalogue.name, [BatchId(0, share[0], 0)]):
                    self._away.pop(name, None)
                else:
                    self._away[name] = share[0]
        for name in sorted(new.keys() & self._away.keys()):
            self._failures.judge_lost(catalogue, name, [BatchId(0, self._away.pop(name), 0)])

    def collect(self, notes: Notes, ledger: Ledger) -> None:
        if not (catalogue := self._tasks[self._course.agenda[0]].catalogue):
            return
        scores = [each for many in notes.details("scores").values() for each in many]
        for unit, totals in scores:
            self._results.setdefault(unit, totals)
        failed, proven = notes.by_seat("failed"), notes.by_seat(PROVEN)
        self._failures.prove(proven)
        self._failures.judge(
            catalogue,
            failed,
            ledger,
            has_good_ones=any(totals for _, totals in scores),
            is_waiting=bool(proven.keys() - failed.keys()),
        )

    def run_those_ready(self) -> None:
        while (agenda := self._course.agenda) and not self.awaits_save:
            task, arguments = self._tasks[name := agenda[0]], []
            if task.catalogue:
                if len(self._results) < task.catalogue.count(0, 0):
                    return
                arguments.append(totals := self._totals())
                task.catalogue.forget(0)
                self._away = {}
                if not totals:
                    self._failures.check_end(name)
                self._failures.forget(name)
                self._log.add(**{name: totals})
            del agenda[0]
            if task.then:
                self._run(name, partial(task.then, *arguments))

    def _run(self, name: str, then: Callable[[], object]) -> None:
        seed_everything(self._seed, "task", name, self._course.step)
        self._tagged = tagged = list[tuple[str, list[int]]]()
        try:
            with blaming(f"the task {name}, at step {self._course.step},"):
                then()
        finally:
            self._tagged = None
        if tagged and tagged[0][1] != self._checksums():
            raise JobError(
                f"the task {name} changes the weights after job.save({tagged[0][0]!r}), and a "
                "checkpoint has the state at a task's end. Move those lines into a task of their "
                "own, and add that after this one with job.every(). It then waits for the save"
            )

    def note_save(self, tag: str) -> None:
        """The tag is to stand for the weights as they are when `update` or this task ends."""
        self.awaits_save = True
        if self._tagged is not None:
            self._tagged.append((tag, self._checksums()))

    def _checksums(self) -> list[int]:
        shards = filter(torch.numel, map(private.local, self._parameters.values()))
        return [int(checksum(each)) for each in shards]

    def _totals(self) -> dict[str, Any]:
        """In the data's order, so that they do not depend on who scored what."""
        totals, results, self._results = _Totals(), self._results, {}
        for unit in sorted(results):
            _add(totals, results[unit])
        return {
            key: torch.from_numpy(np.array(each["array"])) if isinstance(each, dict) else each
            for key, each in totals.items()
        }


def is_due(period: int | None, before: int, now: int) -> bool:
    return period is not None and now // period > before // period


def _as_json(name: str, scores: Any) -> _Totals:
    def plain(value: Any) -> Any:
        if isinstance(value, torch.Tensor | np.ndarray | np.generic):
            return {"array": value.tolist()} if value.ndim else value.item()
        if isinstance(value, list | tuple):
            return json.loads(json.dumps(value, default=lambda each: each.tolist()))
        return value + 0

    try:
        return {key + "": plain(value) for key, value in scores.items()}
    except (AttributeError, TypeError):
        raise JobError(
            f"the score of {name} must return a dict of numbers or tensors, which are added up, "
            f"and of lists of strings or numbers, which are joined. It returned {scores!r:.200}"
        ) from None


def _finite(batch: BatchId, scores: _Totals) -> _Totals:
    """Of those that are added up. A list may hold what it likes."""
    for key, value in scores.items():
        summed = value["array"] if isinstance(value, dict) else value
        if not isinstance(value, list) and not np.isfinite(np.array(summed, float)).all():
            raise BatchFailed(batch, f"its score {key!r} is {summed!s:.200}")
    return scores


def _add(totals: _Totals, scores: _Totals) -> None:
    for key, value in scores.items():
        try:
            if isinstance(value, list):
                totals.setdefault(key, []).extend(value)
            elif isinstance(value, dict) and key in totals:
                both = np.stack([totals[key]["array"], value["array"]])
                totals[key] = {"array": both.sum(axis=0).tolist()}
            else:
                totals[key] = value if isinstance(value, dict) else totals.get(key, 0) + value
        except (AttributeError, TypeError, ValueError):
            raise JobError(
                f"the score {key!r} has another kind or shape for each batch, so it cannot be "
                "added up. Sum it over the batch, or return a list"
            ) from None
