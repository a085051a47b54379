"""A job whose workers are threads of the test's own process, on real sockets."""

import socket
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import ringsum
from support import hold_a_port

T = TypeVar("T")
Tensors = dict[str, np.ndarray]

SHAPES = {"weight": (96, 700), "bias": (96,), "embedding": (300, 40), "gain": ()}


def gradient(shapes: Mapping[str, tuple[int, ...]], *seed: int) -> Tensors:
    """Heavy tails, and scales decades apart."""
    rng = np.random.default_rng(seed)
    return {
        name: np.asarray(rng.standard_t(4, shape) * 30.0 ** (index % 3 - 1), dtype=np.float32)
        for index, (name, shape) in enumerate(sorted(shapes.items()))
    }


def copy(tensors: Mapping[str, np.ndarray]) -> Tensors:
    return {name: values.copy() for name, values in tensors.items()}


def bits_of(tensors: Mapping[str, np.ndarray]) -> bytes:
    return b"".join(tensors[name].tobytes() for name in sorted(tensors))


def total(many: Iterable[Mapping[str, np.ndarray]]) -> np.ndarray:
    """The sum of several sets of tensors, as one vector of float64."""
    vectors = [np.concatenate([each[name].ravel() for name in sorted(each)]) for each in many]
    return np.sum(vectors, axis=0, dtype=np.float64)


def norm_of(ring: ringsum.Ring) -> float:
    return float(np.linalg.norm(total([ring.residuals()])))


def assert_conserved(
    sums: Tensors, gradients: list[Tensors], before: list[Tensors], after: list[Tensors]
) -> None:
    """The bound of docs/conservation.md, for each value of one step."""
    drift = total([sums, *after]) - total([*gradients, *before])
    sizes = total({k: np.abs(v) for k, v in t.items()} for t in [*gradients, *before, *after])
    assert (np.abs(drift) <= (len(gradients) + 1) * 2.0**-23 * sizes).all()


class Job:
    def __init__(self, state_dir: Path) -> None:
        self.state_dir = state_dir
        self._port = socket.socket()  # For tests that start the coordinator again.
        self.coordinator = ringsum.Coordinator(hold_a_port(self._port))
        self._threads = ThreadPoolExecutor(256)
        self._rings: list[ringsum.Ring] = []

    def start(self, call: Callable[..., T], *args: Any, **kwargs: Any) -> Future[T]:
        return self._threads.submit(call, *args, **kwargs)

    def join(self, name: str, shapes: Any = SHAPES, **settings: Any) -> ringsum.Ring:
        """Each call stands for a new launch of the same job, so it may rejoin."""
        settings = {"coordinator": self.coordinator.url, "state_dir": self.state_dir, **settings}
        settings = {"rejoin": True, **settings}
        ring = ringsum.join(shapes, name=name, **settings)
        self._rings.append(ring)
        return ring

    def forget(self, ring: ringsum.Ring) -> None:
        self._rings.remove(ring)

    def found(self, workers: int, shapes: Any = SHAPES, **settings: Any) -> list[ringsum.Ring]:
        return self.each(
            range(workers), lambda i: self.join(f"w{i}", shapes, workers=workers, **settings)
        )

    def each(self, items: Iterable[Any], call: Callable[[Any], T]) -> list[T]:
        """Makes the calls at once, and returns their results."""
        return [future.result() for future in [self.start(call, item) for item in items]]

    def errors(self, items: Iterable[Any], call: Callable[[Any], object]) -> list[Any]:
        return [future.exception() for future in [self.start(call, item) for item in items]]

    def step(self, rings: list[ringsum.Ring], gradients: list[Tensors] | None = None) -> Tensors:
        """One step, checked for agreement and conservation. Returns a copy of its sums."""
        if gradients is None:
            gradients = [gradient(r.shapes, r.next_step, i) for i, r in enumerate(rings)]
        before = [ring.residuals() for ring in rings]
        steps = self.each(zip(rings, gradients, strict=True), lambda p: p[0].allreduce(p[1]))
        assert len({(step.number, step.members, bits_of(step.sums)) for step in steps}) == 1
        assert sorted(steps[0].members) == sorted(ring.name for ring in rings)
        assert_conserved(steps[0].sums, gradients, before, [ring.residuals() for ring in rings])
        return copy(steps[0].sums)

    def __enter__(self) -> "Job":
        return self

    def __exit__(self, *_: object) -> None:
        self.each(self._rings, ringsum.Ring.close)
        self.coordinator.close()
        self._port.close()
        self._threads.shutdown(wait=False)


def crash(ring: ringsum.Ring) -> None:
    """Ends a worker without a word to the others, and leaves its files."""
    ring._detach()
