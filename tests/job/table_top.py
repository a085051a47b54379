"""Plays a job's rounds in one process, with no ring and no clock, so that a seed fixes each event.

Every worker has the real `Machine`, with its ledger, blame, training, tasks and loaders.
"""

from collections import Counter, defaultdict
from contextlib import ExitStack, contextmanager
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock, patch

import numpy as np
import pytest
import torch
from ringsum.checkpoints import Start
from ringsum.core.errors import BadInput, Error
from ringsum.core.step import Step
from ringsum.job import absences, failures, job, loaders, pace, tasks, training
from ringsum.job.notes import Flag, Format, Note, Notes
from ringsum.torch import Batches, Job, JobError, Stream
from ringsum.torch.exchange import Exchange

_MOST_ROUNDS = 2000


class Killed(BaseException):
    """A loss or a score raises it in place of a crash."""


class Clock:
    now = 0.0

    def monotonic(self):
        self.now += 1e-9
        return self.now

    def sleep(self, seconds):
        pass


@contextmanager
def on_a_table():
    """Gives the clock, which only the test moves. `job.run` then returns before its first round."""
    with ExitStack() as stack:
        clock = Clock()
        for module in absences, failures, loaders, pace, tasks, training:
            stack.enter_context(patch.object(module, "time", clock))
        for name in "Rounds", "Checkpoints":
            stack.enter_context(patch.object(job, name))
        stack.enter_context(patch("logging.Logger.isEnabledFor", return_value=False))
        yield clock


class _Ring(SimpleNamespace):
    waits_for_all, bytes_sent = False, 0

    def __getattr__(self, name):
        return lambda *_, **__: None


class _Exchange(Exchange):
    """It carries the weight, and finds a NaN. No gradient travels."""

    def __init__(self, name, parameters):
        self.ring, self.parameters, self.foreseen = _Ring(name=name), parameters, {}

    def begin(self, weight, *_, **__):
        self.weight = weight

    @contextmanager
    def handing_in(self, **_):
        yield
        if not self.is_finite():
            raise FloatingPointError("its gradient is not finite")

    def is_finite(self):
        return training.are_finite(each.grad for each in self.parameters)

    def lacking(self):
        return []

    def averages(self, step):
        return {}

    def set_gradients(self, averages):
        pass


class Worker:
    def __init__(self, name, script, turns, is_new):
        """`script(worker)` calls `worker.job.run`, with a loss for each of the `turns`."""
        self.name, self.is_new, self.calls, self.is_signalled = name, is_new, 0, False
        self.weights = torch.nn.ParameterList(torch.zeros(()) for _ in range(turns))
        optimizers = [torch.optim.SGD([each]) for each in self.weights]
        self.job = Job(self.weights, optimizers, checkpoints="unused", progress=False)
        script(self)
        self.machine = machine = self.job._running[0]
        self.exchange, recipe = _Exchange(name, self.weights), machine.recipe
        catalogues = [recipe.catalogue, *(task.catalogue for task in recipe.tasks.values())]
        self.loaders = {
            each.name: loaders.Loaders(each, is_signalled=lambda: self.is_signalled, processes=0)
            for each in catalogues
            if each
        }
        machine.absences.step_timeout = 600.0

    def load(self, saved):
        header, contents = saved
        for buffer, content in zip(self.machine.state.prepare(header), contents, strict=True):
            buffer[...] = content
        self.machine.state.loaded()

    def saved(self):
        header, tensors = self.machine.state.tensors()
        return header, [np.array(each.buffer) for each in tensors]


class TableTop:
    def __init__(self, turns=1):
        self.turns, self.workers, self.script = turns, {}, None
        self.dropped, self.gone = [], []
        """The warning of each batch that was dropped, and who died or left in the last round."""
        self.played, self.skips_empty_rounds, self._has_heard_all = [], False, True

    @property
    def machine(self):
        return next(iter(self.workers.values())).machine

    def launch(self, script, names):
        """After the first, it resumes from the state as it is."""
        saved, self.script = self.workers and next(iter(self.workers.values())).saved(), script
        self.workers = {name: Worker(name, script, self.turns, False) for name in names}
        for worker in self.workers.values():
            if saved:
                worker.load(saved)
            start = Start(SimpleNamespace(name="saved") if saved else None)
            worker.machine.start(start, MagicMock(**{"state_dict.return_value": {"codec": {}}}))
        self.round(is_held=True)

    def start(self, name):
        """A newcomer, or a restart, takes a copy."""
        worker = Worker(name, self.script, self.turns, True)
        worker.load(next(iter(self.workers.values())).saved())
        self.workers[name] = worker

    def round(self, is_late=lambda worker, note: False, is_held=False):
        """A round with no gradient skips nobody, or with `skips_empty_rounds` every other does."""
        work, self.gone = {}, []
        for name, worker in [*self.workers.items()]:
            try:
                work[name] = self._work(worker, is_held)
            except JobError:
                raise
            except (Killed, Error):
                self.gone.append(name)
        if sum(not self.workers[name].is_new for name in work) < 2:  # The ring needs the restarts.
            for name in self.gone:
                self.start(name)
                work[name] = self._work(self.workers[name], is_held)
        self.workers = {name: self.workers[name] for name in work}
        heard = {k: v for k, v in work.items() if not is_late(self.workers[k], v[0])}
        has_gradient = any(note.flags & Flag.PLAYED for note, _ in heard.values())
        if not (has_gradient or (heard and self.skips_empty_rounds and self._has_heard_all)):
            heard = work
        self._has_heard_all = len(heard) == len(work)
        self._apply(heard, is_held)

    def _work(self, worker, is_held):
        note = Note(details={"new": True} if worker.is_new else {})
        note.flags |= Flag.SIGNALLED * worker.is_signalled
        is_held |= worker.is_new
        return note, worker.machine.work(worker.exchange, worker.loaders, note, is_held=is_held)

    def _apply(self, heard, is_held):
        form = Format(1, is_indexed=self.machine.recipe.catalogue.data.is_indexed)
        written = {name: form.write(note, b"") for name, (note, _) in heard.items()}
        self.played = [name for name, (note, _) in heard.items() if note.flags & Flag.PLAYED]
        sums = defaultdict(lambda: np.zeros(2, np.float32))
        for name in self.played:
            sums["(weight)"] += self.workers[name].exchange.weight
            sums["(loss)"] += heard[name][1]["(loss)"]
        skipped = tuple(name for name in self.workers if name not in self.played)
        report = SimpleNamespace(seconds=0, error=0, residual=0, split={})
        report._raw = SimpleNamespace(error_shares=())
        step = Step(0, tuple(self.played), sums, report, skipped, notes=written)
        if not all(self.workers[name].exchange.is_finite() for name in self.played):
            step = BadInput("a gradient is not finite", "", "")
        notes, crew, log = Notes(form, written), frozenset(self.workers), self.machine.log
        assert not self.machine.checks.dissenters(notes, len(crew), self.machine.course.step)
        with patch.object(log, "add", lambda **record: self._hear(record)):
            for name, worker in self.workers.items():
                worker.is_new &= name not in heard
                worker.machine.apply(worker.exchange, step, notes, crew, counts=not is_held)
                worker.machine.course.round += 1
                worker.machine.course.signalled = notes.having(Flag.SIGNALLED)

    def _hear(self, record):
        if "dropped" in record:
            self.dropped.append(record["warning"])


class Plain:
    """A small script on a table. A test gives it the data, and what goes wrong."""

    def __init__(self, data, turns=1, valid=None, at=lambda worker, place, batch: None, **run):
        """`at` is called in each loss and score. It may raise, or return a loss or a score."""
        self.data, self.valid, self.at, self.way = data, valid, at, run
        self.table, self._names = TableTop(turns), {}
        self.updates, self.totals = [], []
        """Each update's step, turn, batches and `total_weight`, and each evaluation's totals."""

    def launch(self, workers, **way):
        self.way |= way
        self.table.launch(self._script, [f"w{rank}" for rank in range(workers)])
        return self

    def play(self, until=lambda: False, is_late=lambda worker, note: False, restarts=0):
        """To the job's end at most. Each worker that dies or leaves has so many `restarts`."""
        table, gone = self.table, Counter()
        for _ in range(_MOST_ROUNDS):
            if table.machine.is_done or until():
                return self
            table.round(is_late)
            gone.update(table.gone)
            for name in table.gone:
                if name not in table.workers and gone[name] <= restarts:
                    table.start(name)
        raise AssertionError(f"the job is still at step {table.machine.course.step}")

    def counted(self, turn=0):
        return [batch for _, its, batches, _ in self.updates if its == turn for batch in batches]

    def _script(self, worker):
        job = worker.job

        def loss(turn, batch):
            worker.calls += 1
            self._names[job.batch] = batch
            given = self.at(worker, turn, batch)
            return worker.weights[turn] + 1 if given is None else given

        def update(turn):
            if worker.machine is self.table.machine:
                batches = [self._names[batch] for batch in job.batches]
                self.updates.append((job.step, turn, batches, job.total_weight))

        def score(batch):
            worker.calls += 1
            given = self.at(worker, "score", batch)
            return {"batches": 1 if given is None else given}

        def judge(totals):
            if worker.machine is self.table.machine:
                self.totals.append(totals["batches"])

        if self.valid:
            job.evaluate("valid", score, self.valid, then=judge, steps=5, at_start=True)
        turns = range(self.table.turns)
        updates = [partial(update, turn) for turn in turns]
        job.run([partial(loss, turn) for turn in turns], self.data, update=updates, **self.way)


def numbers(count):
    """Each batch is its number."""
    return Batches(range(count), 1, sum, ids=range(count), version=1, shuffle=False)


def shards(name, count, length, each=lambda batch: batch, **options):
    """Each batch is the name, its shard and its position. It goes through `each` as it is read."""

    def read(shard):
        return (each((name, shard, position)) for position in range(length))

    options |= {"key": str, "min_items": 1, "version": 1, "shuffle": False}
    return Stream(range(count), read, **options)


@pytest.fixture
def clock():
    with on_a_table() as clock:
        yield clock
