"""A model that sees each read and write of its state, and a job of threads that trains it."""

import contextlib
import threading
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import ringsum
from ringsum.tools.watch import Observer
from support import until
from threaded_job import Job, crash

VALUES = 1 << 20


class Model:
    """Its one buffer is out of NumPy's reach, as a device's is, and so sees each read and write."""

    def __init__(self, seed: int) -> None:
        self.weights = np.random.default_rng(seed).integers(0, 1 << 30, VALUES, np.int32)
        self.nbytes = self.weights.nbytes
        self.header = b"weights"
        self.bytes_read = self.bytes_written = self.loads = 0
        self.before_read: Callable[[], object] = lambda: None
        self.before_write: Callable[[], object] = lambda: None

    def describe(self) -> tuple[bytes, list["Model"]]:
        return self.header, [self]

    def prepare(self, header: bytes) -> list["Model"]:
        return [self]

    def loaded(self) -> None:
        self.loads += 1

    def read(self, start: int, stop: int) -> np.ndarray:
        self.before_read()
        self.bytes_read += stop - start
        return self.weights.view(np.uint8)[start:stop]

    def write(self, start: int, values: np.ndarray) -> None:
        self.before_write()
        self.bytes_written += len(values)
        self.weights.view(np.uint8)[start : start + len(values)] = values

    def apply(self, step: ringsum.Step) -> None:
        """Changes every value, so that a chunk of any other step would show."""
        self.weights += step.number + len(step.members)


class Training:
    """Workers that step until the block ends, and must then all hold the same model."""

    def __init__(self, job: Job, workers: int, values: int = 8, **settings: Any) -> None:
        self._gradient = np.ones(values, np.float32)
        self.job, self.settings = job, {"workers": workers, "bits": 32, **settings}
        self.models = {f"w{rank}": Model(0) for rank in range(workers)}
        self.rings: dict[str, ringsum.Ring] = {}
        self.steps: list[tuple[str, ...]] = []
        self._stop = threading.Event()
        self._running = {name: job.start(self._train, name) for name in self.models}

    def _train(self, name: str, **settings: Any) -> None:
        model = self.models[name]
        shapes = {"x": self._gradient.shape, "stop": ()}
        ring = self.job.join(name, shapes, state=model, **self.settings, **settings)
        self.rings[name] = ring
        while True:
            with contextlib.suppress(ringsum.StepAborted):
                for step in ring.catch_up():
                    model.apply(step)
                time.sleep(0.02)
                stop = np.array(self._stop.is_set(), np.float32)
                step = ring.allreduce({"x": self._gradient, "stop": stop})
                model.apply(step)
                self.steps.append(step.members)
                if step.sums["stop"]:
                    return

    def add(self, name: str, model: Model, **settings: Any) -> Model:
        self.models[name] = model
        self._running[name] = self.job.start(self._train, name, **settings)
        return model

    def kill(self, name: str) -> None:
        crash(self.rings[name])
        del self.models[name], self._running[name]

    def downloading(self) -> list[str]:
        status = Observer(self.job.coordinator.url, "default").look()
        return [transfer.worker for transfer in status.transfers]

    def until_all_step(self) -> None:
        def is_whole() -> bool:
            for running in self._running.values():
                assert not running.done(), running.exception()
            return any(set(members) == self.models.keys() for members in self.steps[known:])

        known = len(self.steps)
        until(is_whole)

    def __enter__(self) -> "Training":
        self.until_all_step()
        return self

    def __exit__(self, error: object, *_: object) -> None:
        if error is None:
            self.until_all_step()
            self._stop.set()
            [running.result() for running in self._running.values()]
            assert len({model.weights.tobytes() for model in self.models.values()}) == 1
