"""A round as a replica takes it: one gradient and one note go out, and all get the outcome."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor

from ringsum import _core
from ringsum.checkpoints import Shard
from ringsum.checkpoints.resuming import CARRIER
from ringsum.core.buffers import DEVICE_BYTES, Buffer
from ringsum.core.rows import Rows
from ringsum.core.state import SharedState
from ringsum.core.step import Array, Step
from ringsum.job.notes import Flag, Note, joined
from ringsum.job.recipe import Recipe
from ringsum.job.replica.teams import Teams
from ringsum.job.seeds import number_of
from ringsum.replicas.gradients import Gradients
from ringsum.replicas.processes import Processes
from ringsum.replicas.ring import RingView, by_the_first, make_portable, together
from ringsum.replicas.room import Room
from ringsum.replicas.shards import blocks_of
from ringsum.replicas.state import Shares
from ringsum.torch.autograd import GradientHooks
from ringsum.torch.exchange import Metadata, Outcome

_Exact = dict[str, Array]
_ZERO = np.float32(0)


class JobRing(RingView):
    """As much of a `Ring` as a job uses, in every process of a replica."""

    FIXED = (*RingView.FIXED, "fewest_workers", "waits_for_all")
    CHANGING = (*RingView.CHANGING, "behind", "is_inheriting")

    discard = together("discard", "job.discard()")
    take_copy = together("take_copy", "a copy")
    set_model_step = by_the_first("set_model_step")
    note_times = by_the_first("note_times")
    cancel = by_the_first("cancel")
    __enter__, __exit__ = by_the_first("__enter__"), by_the_first("__exit__")

    def state_dict(self) -> dict[str, Any]:
        """The other processes get zeros for the owed sum, which take no memory."""

        def outline(_: object) -> tuple[dict[str, Any], dict[str, Any]]:
            own.update(self.real.state_dict())
            shapes = {name: each.shape for name, each in own.get("owed", {}).items()}
            return {key: each for key, each in own.items() if key != "owed"}, shapes

        own: dict[str, Any] = {}
        state, shapes = self.call("the ring's state", outline)
        zeros = {name: np.zeros(shape, np.float32) for name, shape in shapes.items()}
        return own or state | ({"owed": zeros} if zeros else {})

    def is_in_a_live_ring(self) -> bool:
        """The other processes say yes, since the first looks out for them."""
        return not self.real or self.real.is_in_a_live_ring()


class ReplicaExchange(Gradients):
    """As much of an `Exchange` as a job uses. Its gradients are always sums, and unscaled.

    In a round every process calls `begin` at least once, and then `settle` and `finish`.
    """

    ring: JobRing
    foreseen = None

    def __init__(
        self,
        processes: Processes,
        teams: Teams,
        reshard: Callable[[], None] | None,
        recipe: Recipe,
        sizes: Mapping[str, int],
        quorum_timeout: float,
        settings: Mapping[str, Any],
    ) -> None:
        """Only a sharded replica has a function to `reshard` by."""
        super().__init__(processes, recipe.parameters, teams.captains, is_sharded=bool(reshard))
        self._teams, self._reshard = teams, reshard or bool
        self._mean = 1 / len(teams.seated) if any(each.is_reduced for each in self._parts) else 1.0
        """FSDP multiplies by it, so it goes for all gradients."""
        self._hooks = GradientHooks(recipe.parameters.values(), self._on_gradient)
        self._seen: set[int] | None = None
        """While a backward pass hands its gradients in."""
        self._overlaps = True
        self._has_begun = self._is_spoilt = self._takes_back = self._has_rows = False
        self._exact_sizes = {**sizes, "(weight)": 1}
        most = sum(self._exact_sizes.values()) + 2 * _core.ROWS_EXPANSION * sizes[CARRIER]
        self._sums, self._outcome = Room(processes, 4 * most), cast(Outcome | None, None)

        # The name of this tensor has `join` refuse a replica of another kind.
        layout = number_of(teams.captains, blocks_of(processes, self._parameters)) % 10**6
        kind = (
            f"(a replica of {processes.size} processes{f', sharded as {layout}' * bool(reshard)})"
        )
        Shares(processes, _Unsharded(settings["state"]), None).start_alike()
        shares = Shares(processes, settings["state"], 0 if reshard else None)
        terms = {**sizes, kind: 1}, quorum_timeout, {**settings, "state": shares}
        self.ring = JobRing(processes, shares, partial(self._join, recipe.objects["model"], *terms))
        if real := self.ring.real:
            processes.is_left_behind = lambda: bool(real.behind) or real.name not in real.members

    @property
    def is_stuck(self) -> bool:
        return bool(self._real and self._real.is_stuck)

    def begin(self, weight: float | None, loss_scale: float = 1.0, **how: Any) -> None:
        """A second call in a round does nothing. The process's note says that it has given up."""

        def begin(parts: list[tuple[float | None, float]]) -> list[int] | None:
            given = [each for each, _ in parts if each is not None]
            # A process that hands in nothing has no loss scale.
            scale = next((scale for each, scale in parts if each is not None), 1.0)
            self._real.begin(sum(given) if given else None, scale * self._mean, **how)
            return self._open() if given else None

        how |= {"is_sum": True, "unscaled": True}
        if not self._has_begun:
            self._has_begun = True
            order = self.ring.call("a round's start", begin, (weight, loss_scale))
            if order is not None:
                self._start(order, self._mean)

    @contextmanager
    def handing_in(self, **_: bool) -> Iterator[None]:
        """No pass is watched, since the ring cannot tell whose part of a sum was not finite."""
        self._hooks.refresh()
        self._seen = set() if self._overlaps else None
        try:
            yield
        finally:
            self._seen = None
        self.add_early(self.lacking())

    def add_early(self, parameters: Sequence[Tensor]) -> None:
        for parameter in parameters:
            self.add(parameter, parameter.grad)

    def settle(self, note: Note, exact: _Exact, is_ready: bool) -> tuple[Note, _Exact]:
        """On the first process, returns the replica's. Until the job `is_ready`, none plays."""

        def settle(parts: list[tuple[Note, _Exact]]) -> None:
            nonlocal note, exact
            notes = [parts[rank][0] for rank in self._teams.order]
            note = joined(notes, len(self._teams.seated), is_sharded=self._is_sharded)
            self._takes_back = is_ready and not note.flags & Flag.PLAYED
            exact = {}
            for name, values in (item for _, each in parts for item in each.items()):
                exact[name] = exact[name] + values if name in exact else values

        if self._is_spoilt:
            note.flags, note.is_idle, self._is_spoilt = note.flags & ~Flag.PLAYED, False, False
        self.flush()
        self.processes.call("a round's notes", settle, (note, exact))
        return (Note(), {}) if self.processes.rank else (note, exact)

    def finish(self, metadata: Callable[[], Metadata], note: Callable[[], bytes]) -> Outcome:
        def finish() -> Outcome:
            if self._takes_back:
                self._real.begin(None)
            return cast(Outcome, self._real.finish(metadata, note))

        self._has_begun = False
        return cast(Outcome, self._shared("a round's end", finish))

    def next_missed(self) -> Outcome | None:
        self._reshard()  # A task's forward pass would leave weights that go stale.
        return self._shared("a round", lambda: self._real.next_missed())

    def abandon(self) -> None:
        if self._real:
            self._real.abandon()

    def withdraw(self) -> None:
        if self._real:
            self._real.withdraw()

    @torch.compiler.disable
    def _on_gradient(self, parameter: Tensor) -> None:
        """FSDP reduces a layer once for each time that it ran, so the first may not be all."""
        if self._seen is None or not self._hooks.is_final(parameter):
            return
        if id(parameter) in self._seen:
            self._overlaps, self._is_spoilt = False, True
        else:
            self._seen.add(id(parameter))
            self.add(parameter, parameter.grad)

    def _shared(self, what: str, get: Callable[[], Outcome | None]) -> Outcome | None:
        """The sums go through shared memory, since a resume's are large."""

        def lead(_: object) -> Outcome | None:
            self._outcome = outcome = get()
            if not isinstance(outcome, Step):
                return outcome
            had_rows, self._has_rows = self._has_rows, isinstance(outcome.sums[CARRIER], Rows)
            if had_rows > self._has_rows:
                self._sums.free()
            make_portable(outcome.report)
            sums = {name: outcome.sums[name] for name in self._exact_sizes.keys() - outcome.absent}
            return replace(outcome, sums=cast(Any, self._sums.put(sums)))

        outcome = self.ring.call(what, lead)
        if not (self.processes.rank and isinstance(outcome, Step)):
            return outcome if self.processes.rank else self._outcome
        zeros = {name: np.broadcast_to(_ZERO, size) for name, size in self._exact_sizes.items()}
        return replace(outcome, sums=zeros | self._sums.get(cast(Any, outcome.sums)))


class _Unsharded:
    """A state of which each process keeps its shards."""

    def __init__(self, state: SharedState) -> None:
        self._state, self.loaded = state, state.loaded

    def describe(self) -> tuple[bytes, Sequence[Buffer]]:
        header, buffers = self._state.describe()
        self._shards = [each for each in buffers if isinstance(each, Shard)]
        return header, [each for each in buffers if not isinstance(each, Shard)]

    def prepare(self, header: bytes, /) -> Sequence[Buffer]:
        rooms = self._state.prepare(header)
        # Most are in place, but one that the state has under two names is given new memory.
        for old, new in zip(self._shards, (x for x in rooms if isinstance(x, Shard)), strict=True):
            for start in range(0, old.nbytes, DEVICE_BYTES):
                new.write(start, old.read(start, min(start + DEVICE_BYTES, old.nbytes)))
        return [each for each in rooms if not isinstance(each, Shard)]
