"""A round as a replica takes it: one gradient and one note go out, and all get the outcome."""

import mmap
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor

from ringsum import _core
from ringsum.checkpoints.resuming import CARRIER
from ringsum.core.ring import Ring
from ringsum.core.rows import Rows
from ringsum.core.state import SharedState
from ringsum.core.step import Array, Step
from ringsum.job.notes import Flag, Note, joined
from ringsum.job.recipe import Recipe
from ringsum.job.replica.ring import ReplicaRing
from ringsum.replicas import fsdp
from ringsum.replicas.gradients import Gradients
from ringsum.replicas.processes import Processes
from ringsum.replicas.ring import make_portable
from ringsum.torch.autograd import GradientHooks
from ringsum.torch.exchange import Metadata, Outcome

_Exact = dict[str, Array]
_ZERO = np.float32(0)


class ReplicaExchange:
    """As much of an `Exchange` as a job uses. Its gradients are always sums, and unscaled.

    In a round every process calls `begin` at least once, and then `settle` and `finish`.
    """

    def __init__(
        self,
        processes: Processes,
        sharded: Sequence[Any],
        recipe: Recipe,
        sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> None:
        self._processes, self._sharded, self._recipe = processes, sharded, recipe
        self._real: Any = None
        self.foreseen = None
        self._gradients = Gradients(processes, recipe.parameters)
        self.lacking = self._gradients.lacking
        self._hooks = GradientHooks(recipe.parameters.values(), self._on_gradient)
        self._arrived: set[int] | None = None
        """While a backward pass hands its gradients in."""
        self._overlaps = True
        self._has_begun = self._is_spoilt = self._takes_back = False
        dense = {name: size for name, size in sizes.items() if name != CARRIER} | {"(weight)": 1}
        self._sums = {k: np.frombuffer(v, np.float32) for k, v in _cut(processes, dense).items()}
        self._rows = processes.share(4 * _core.ROWS_EXPANSION * sizes[CARRIER])
        """A resume's. It takes memory only while it holds some."""
        self._has_rows = False
        self._outcome: Outcome | None = None

        def join(state: SharedState) -> Ring:
            # The name of this tensor has `join` refuse a replica of another kind.
            kind = f"(a replica of {processes.size} processes{', sharded' * bool(sharded)})"
            self._real = self._gradients.connect(
                recipe.objects["model"],
                {**sizes, kind: 1},
                quorum_timeout,
                {**settings, "state": state},
            )
            return cast(Ring, self._real.ring)

        self.ring = ReplicaRing(processes, settings["state"], join, is_sharded=bool(sharded))

    @property
    def is_stuck(self) -> bool:
        return bool(self._real and self._real.is_stuck)

    def begin(self, weight: float | None, loss_scale: float = 1.0, **how: Any) -> None:
        """A second call in a round does nothing. The process's note says that it has given up."""

        def begin(parts: list[tuple[float | None, float]]) -> list[int] | None:
            given = [each for each, _ in parts if each is not None]
            # A process that hands in nothing has no loss scale.
            scale = next((scale for each, scale in parts if each is not None), 1.0)
            # FSDP has divided by the number of processes.
            scale = scale / self._processes.size if self._sharded else scale
            self._real.begin(sum(given) if given else None, scale, **how)
            return self._gradients.open() if given else None

        how |= {"is_sum": True, "unscaled": True}
        if not self._has_begun:
            self._has_begun = True
            order = self.ring.call("a round's start", begin, (weight, loss_scale))
            if order is not None:
                self._gradients.begin(order, 1.0)

    @contextmanager
    def handing_in(self, **_: bool) -> Iterator[None]:
        """No pass is watched, since the ring cannot tell whose part of a sum was not finite."""
        self._hooks.refresh()
        self._arrived = set() if self._overlaps else None
        try:
            yield
        finally:
            self._arrived = None
        for parameter in self.lacking():
            self.add(parameter, parameter.grad)

    def add(self, parameter: Tensor, gradient: Tensor | None) -> None:
        self._gradients.add(parameter, gradient)

    def add_early(self, parameters: Sequence[Tensor]) -> None:
        for parameter in parameters:
            self.add(parameter, parameter.grad)

    def settle(self, note: Note, exact: _Exact, is_ready: bool) -> tuple[Note, _Exact]:
        """On the first process, returns the replica's. Until the job `is_ready`, none plays."""

        def settle(parts: list[tuple[Note, Metadata]]) -> None:
            nonlocal note, exact
            note = joined([each for each, _ in parts], is_sharded=bool(self._sharded))
            self._takes_back = is_ready and not note.flags & Flag.PLAYED
            exact = _added([each for _, each in parts])

        if self._is_spoilt:
            note.flags, note.is_idle, self._is_spoilt = note.flags & ~Flag.PLAYED, False, False
        self._processes.call("a round's notes", settle, (note, exact))
        return (Note(), {}) if self._processes.rank else (note, exact)

    def finish(self, metadata: Callable[[], Metadata], note: Callable[[], bytes]) -> Outcome:
        def finish() -> Outcome:
            if self._takes_back:
                self._real.begin(None)
            return cast(Outcome, self._real.finish(metadata, note))

        self._gradients.flush()
        self._has_begun = False
        return cast(Outcome, self._shared("a round's end", finish))

    def next_missed(self) -> Outcome | None:
        for each in self._sharded:
            fsdp.reshard(each)  # A task's forward pass would leave weights that go stale.
        return self._shared("a round", lambda: self._real.next_missed())

    def averages(self, step: Step) -> dict[Tensor, Tensor]:
        used = self.ring.call("an update", lambda _: self._gradients.decode(step, 1.0))
        return self._gradients.take(used)

    def set_gradients(self, gradients: Mapping[Tensor, Tensor]) -> None:
        for parameter, gradient in gradients.items():
            parameter.grad = gradient

    def abandon(self) -> None:
        if self._real:
            self._real.abandon()

    def withdraw(self) -> None:
        if self._real:
            self._real.withdraw()

    @torch.compiler.disable
    def _on_gradient(self, parameter: Tensor) -> None:
        """FSDP reduces a layer once for each time that it ran, so the first may not be all."""
        if self._arrived is None or not self._hooks.is_final(parameter):
            return
        if id(parameter) in self._arrived:
            self._overlaps, self._is_spoilt = False, True
        else:
            self._arrived.add(id(parameter))
            self.add(parameter, parameter.grad)

    def _shared(self, what: str, get: Callable[[], Outcome | None]) -> Outcome | None:
        """The sums go through shared memory, since a resume's are large."""

        def lead(_: object) -> Outcome | None:
            self._outcome = outcome = get()
            if not isinstance(outcome, Step):
                return outcome
            for name in self._sums.keys() - outcome.absent:
                self._sums[name][:] = outcome.sums[name]
            make_portable(outcome.report)
            return replace(outcome, sums=self._share_rows(outcome.sums[CARRIER]))

        outcome = self.ring.call(what, lead)
        if not self._processes.rank:
            return self._outcome
        if isinstance(outcome, Step):
            for name, values in self._sums.items():
                is_absent = name in outcome.absent
                outcome.sums[name] = np.broadcast_to(_ZERO, values.shape) if is_absent else values
            if shared := cast(Any, outcome.sums.get(CARRIER)):
                outcome.sums[CARRIER] = cast(Array, Rows(shared[0], self._room(shared[1])))
        return outcome

    def _share_rows(self, rows: object) -> dict[str, Any]:
        """Returns their numbers, and the shape of their values."""
        had_rows, self._has_rows = self._has_rows, isinstance(rows, Rows)
        if isinstance(rows, Rows):
            self._room(rows.values.shape)[:] = rows.values
            return {CARRIER: (rows.numbers, rows.values.shape)}
        if had_rows:
            cast(mmap.mmap, self._rows.obj).madvise(mmap.MADV_REMOVE)
        return {}

    def _room(self, shape: tuple[int, ...]) -> Array:
        return np.ndarray(shape, np.float32, self._rows)


def _cut(processes: Processes, sizes: Mapping[str, int]) -> dict[str, memoryview]:
    memory, parts = processes.share(4 * sum(sizes.values())), {}
    for name, size in sizes.items():
        parts[name], memory = memory[: 4 * size], memory[4 * size :]
    return parts


def _added(parts: Sequence[Metadata]) -> dict[str, Array]:
    total: dict[str, Array] = {}
    for part in parts:
        for name, values in part.items():
            total[name] = total[name] + values if name in total else values
    return total
