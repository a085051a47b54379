"""A run whose rounds the test turns by hand, on real storage behind mounts that it can sicken."""

import errno
import itertools
import json
import logging
import threading
import time
from concurrent import futures
from contextlib import contextmanager, nullcontext
from types import SimpleNamespace

import numpy as np
from ringsum.checkpoints import Checkpoints, Folder, NamedArrays
from ringsum.checkpoints.resuming import CARRIER
from ringsum.core.rows import Rows
from ringsum.core.storage import storage_at

WRITES = ("create", "replace", "remove", "remove_folder")
_run_ids = itertools.count(1)


def arrays_at(step):
    """The state after so many steps: uneven sizes and mixed widths."""
    rng = np.random.default_rng(step)
    return {
        "model/weight": rng.standard_normal((301, 67)).astype(np.float32),
        "model/half": rng.standard_normal(1001).astype(np.float16),
        "model/mask": rng.random(13) < 0.5,
        "model/empty": np.zeros((0, 4), np.float32),
        "moments": rng.standard_normal(7919),
        "best": np.array(np.inf),
        "step": np.array(step),
    }


def assert_at(arrays, step):
    np.testing.assert_equal(arrays, arrays_at(step))


def assert_readable(location):
    """Returns the steps of all that the log keeps, each of which has its step's values."""
    folder = Folder(location)
    for checkpoint in (kept := folder.checkpoints()):
        folder.load(checkpoint, NamedArrays(arrays := arrays_at(10**6)))
        assert_at(arrays, checkpoint.step)
    return [checkpoint.step for checkpoint in kept]


def warnings_in(caplog):
    return "\n".join(r.getMessage() for r in caplog.records if r.levelno >= logging.WARNING)


class Mount:
    """One worker's view of the storage. `before(verb, name)` may raise or block."""

    def __init__(self, location):
        self.storage, self.calls = storage_at(str(location)), []
        self.before = lambda verb, name: None
        self.woken = threading.Event()

    def __getattr__(self, verb):
        def call(name, *data):
            self.before(verb, name)
            self.calls.append((verb, name))
            return getattr(self.storage, verb)(name, *data)

        return call

    def fail(self, code, when=lambda verb, name: verb in WRITES):
        def before(verb, name):
            if when(verb, name):
                raise OSError(code, errno.errorcode[code])

        self.before = before

    def hang(self, when=lambda verb, name: True):
        self.before = lambda verb, name: when(verb, name) and self.woken.wait()

    def heal(self):
        self.before = lambda verb, name: None
        self.woken.set()


class Worker:
    def __init__(self, name, location, options):
        self.name, self.arrays, self.mount = name, arrays_at(0), Mount(location)
        state = NamedArrays(self.arrays, may_be_infinite=["best"])
        self.checkpoints = Checkpoints(Folder(location, self.mount), state, **options)

    def set_step(self, step):
        for name, values in arrays_at(step).items():
            self.arrays[name][...] = values

    def copy_from(self, donor):
        header, buffers = donor.checkpoints.describe()
        for ours, theirs in zip(self.checkpoints.prepare(header), buffers, strict=True):
            ours[...] = theirs
        self.checkpoints.loaded()


class Run:
    def __init__(self, location, workers, **options):
        self.location, self.options, self.id = location, options, next(_run_ids)
        self.workers, self.confirmed, self.differing = {}, [], []
        self.started, self.silent, self.longest_note = None, set(), 0
        for rank in range(workers):
            self._add(f"w{rank}")

    def __getitem__(self, rank):
        return self.workers[f"w{rank}"]

    def __iter__(self):
        return iter(list(self.workers.values()))

    @property
    def any(self):
        return next(iter(self)).checkpoints

    def _add(self, name):
        self.workers[name] = worker = Worker(name, self.location, self.options)
        ring = SimpleNamespace(name=name, run_id=self.id, is_replaced=lambda: False)
        ring.tensor_bits = dict.fromkeys(worker.checkpoints.shapes, 32)
        worker.checkpoints.open(ring)
        return worker

    def join(self, rank):
        donor = next(iter(self))
        self._add(f"w{rank}").copy_from(donor)

    def kill(self, *ranks):
        for worker in [self[rank] for rank in ranks] or list(self):
            worker.mount.fail(errno.ESRCH, lambda verb, name: True)
            self.workers.pop(worker.name).checkpoints.close()

    def round(self):
        """Checks that all members hear the same news, or raise the same, and stay alike."""
        heard = (self.workers[name] for name in self.workers.keys() - self.silent)
        sums = _summed([worker.checkpoints.parts() for worker in heard])
        notes = {w.name: w.checkpoints.note() for w in self if w.name not in self.silent}
        self.longest_note = max([self.longest_note, *map(len, notes.values())])
        outcomes = []
        for worker in self:
            try:
                outcomes.append(worker.checkpoints.apply(notes, self.workers, sums))
            except Exception as error:
                outcomes.append(error)
        assert len(set(map(repr, outcomes))) == 1, outcomes
        if isinstance(news := outcomes[0], Exception):
            raise news
        assert len({json.dumps(w.checkpoints.state_dict()) for w in self}) == 1
        self.started = self.started or news.started
        self.confirmed += filter(None, [news.confirmed])
        self.differing += news.differing
        for name in news.differing:
            self.workers[name].copy_from(next(w for w in self if w.name not in news.differing))
        self._begin_if_due()

    def until(self, condition):
        end = time.monotonic() + 60
        while not condition():
            assert time.monotonic() < end, self.any.state_dict()
            self.round()
            time.sleep(0.001)
        return self

    def start(self):
        return self.until(lambda: self.started)

    def reach(self, stage):
        return self.until(lambda: (self.any.state_dict()["stage"] or [None])[0] == stage)

    def begin(self, step, tag=None):
        for worker in self:
            worker.set_step(step)
        self.want(tag)

    def want(self, tag=None):
        for worker in self:
            worker.checkpoints.want(tag)
        self._begin_if_due()

    def confirm(self, step):
        return self.until(lambda: self.confirmed and self.confirmed[-1].step == step)

    def save(self, *steps, tag=None):
        for step in steps:
            self.begin(step, tag)
            self.confirm(step)
        return self

    def refuse(self, step, ranks):
        """The ring refuses those workers a round. Returns whether any of them is still saving."""
        names = [self[rank].name for rank in ranks]

        def tend(name):
            save = self.workers[name].checkpoints.save_as_a_survivor
            return save(step, lambda: nullcontext({"epoch": 1}), lambda: names)

        with futures.ThreadPoolExecutor(len(names)) as threads:
            return any([*threads.map(tend, names)])

    def survive(self, step, ranks, tag=None):
        for worker in self:
            worker.set_step(step)
            if tag:
                worker.checkpoints.want(tag)
        while self.refuse(step, ranks):
            pass
        return self

    def settle(self):
        """Waits for what its workers are removing."""
        futures.wait([each for worker in self for each in worker.checkpoints._member.tidying])
        return self

    @contextmanager
    def frozen(self):
        """As the folder sees it: its lease lapses."""
        for worker in self:
            worker.mount.fail(errno.EIO, lambda verb, name: "leases" in name)
        yield
        for worker in self:
            worker.mount.heal()

    def close(self):
        for worker in self:
            worker.mount.heal()
            self.workers.pop(worker.name).checkpoints.close(is_over=True)

    def _begin_if_due(self):
        for worker in self:
            if worker.checkpoints.is_due:
                worker.checkpoints.begin(worker.arrays["step"], {"epoch": 1})


def _summed(parts):
    """As the ring does. No two members may give one row."""
    if not (given := [part[CARRIER] for part in parts if part]):
        return {}
    numbers, values = map(np.concatenate, zip(*given, strict=True))
    assert len(set(numbers)) == len(numbers)
    return {CARRIER: Rows(np.sort(numbers), values[np.argsort(numbers)].view(np.float32))}
