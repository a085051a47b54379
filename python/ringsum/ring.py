"""A worker's handle on its job."""

import atexit
import logging
import os
import sys
import threading
import time
import weakref
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager
from typing import Any, Literal, NamedTuple, NoReturn, cast, overload

import numpy as np

from ringsum import _core
from ringsum.errors import BadInput, Error
from ringsum.growth import GrowthWatch
from ringsum.settings import Settings
from ringsum.step import Array, Report, Step
from ringsum.sums import OVERWRITTEN, Sums
from ringsum.timeline import Event

logger = logging.getLogger("ringsum")

_WASTED_BEFORE_WARNING = 10


class WriteOff(NamedTuple):
    """A residual that is gone for good, and so will never be delivered."""

    worker: str
    norm: float
    """Its Euclidean norm as last heard, or NaN if nobody who heard it is left."""
    step: int
    """The first step after the loss."""


class Ring:
    """One worker of a job, from `ringsum.join`. One thread at a time may step it."""

    def __init__(
        self, core: _core.Ring, shapes: dict[str, tuple[int, ...]], settings: Settings
    ) -> None:
        self.name = settings.name
        self.bits = settings.bits
        self.shapes = shapes
        self._core = core
        self._tensors = sorted(shapes)
        self._index = {name: index for index, name in enumerate(self._tensors)}
        self._places = core.places()
        buffer = core.sums()
        self._sums = Sums(buffer, self._split(buffer))
        self._schedule = settings.schedule
        self._measured: dict[str, list[float]] = {}
        self._growth = GrowthWatch(self.name)
        self._wasted_gradients = 0
        self._pending: object | None = None
        self._calling = threading.Lock()
        self._pid = os.getpid()
        _open_rings.add(self)

    def allreduce(self, gradients: Mapping[str, Array]) -> Step:
        """Sums float32 gradients over all members. Blocks, retries, and never alters its input.

        If this worker is `behind`, its gradient does not count, and it is given the next step that
        it missed.

        Raises:
            BadInput: Some member's gradient cannot be summed. All raise it, and nothing changed.
            StepAborted: Too few workers are within reach. Nothing changed, so call again.
            OutcomeUnknown: This worker is cut off. Call again with the same gradient.
        """
        began = time.perf_counter()
        if fault := self._first_fault(gradients):
            pending = self.begin()
            pending.refuse(*fault)
            return pending.finish()
        arrays = [self._sums.readable(gradients[name]) for name in self._tensors]
        with self._call():
            self._sums.begin()
            return self._answer(self._core.allreduce(arrays), began)

    def begin(self) -> "Pending":
        """Starts a step whose tensors are handed in as the backward pass yields them.

        A step that was begun and not finished is taken back.
        """
        with self._call():
            self._core.begin()
            self._pending = token = object()
            self._sums.begin()
        return Pending(self, token)

    @property
    def behind(self) -> int:
        """Committed steps that this worker has yet to see, as far as it knows."""
        return self._core.behind()

    @overload
    def catch_up(self, *, refusals: Literal[False] = False) -> Iterator[Step]: ...
    @overload
    def catch_up(self, *, refusals: Literal[True]) -> Iterator[Step | BadInput]: ...
    def catch_up(self, *, refusals: bool = False) -> Iterator[Step | BadInput]:
        """Yields the steps that this worker missed, and ends once it is level and a member.

        Apply each before taking the next. A refusal that it missed is raised, as it was on the
        members, and then this may be called again; with `refusals`, it is yielded instead.
        """
        while True:
            began = time.perf_counter()
            try:
                with self._call():
                    raw = self._core.next_missed()
            except BadInput as refusal:
                if not refusals:
                    raise
                yield refusal
                continue
            if raw is None:
                return
            yield self._step(raw, began)

    @property
    def next_step(self) -> int:
        """The number of the next step that this worker will be given."""
        return self._core.next_step()

    @property
    def members(self) -> tuple[str, ...]:
        """The members of the current ring, in its order."""
        return tuple(self._core.members())

    @property
    def schedule(self) -> str:
        """The schedule in use, with `auto` resolved once this worker has been a member."""
        self._schedule = self._core.schedule() or self._schedule
        return self._schedule

    @property
    def bytes_sent(self) -> int:
        """All that this worker's links have handed to sockets: headers, votes and TLS too."""
        return self._core.bytes_sent()

    @property
    def write_offs(self) -> list[WriteOff]:
        """The residuals that the job has lost, oldest first. Every member is told of each."""
        return [WriteOff(*lost) for lost in self._core.write_offs()]

    @contextmanager
    def timeline(self, limit: int = 1_000_000) -> Iterator[list[Event]]:
        """Records what this worker's threads do. The list is filled when the block ends.

        Only the first `limit` events are kept. A step has about ten for each of its chunks.
        """
        events: list[Event] = []
        origin = time.monotonic()
        self._core.start_timeline(limit)
        try:
            yield events
        finally:
            for name, number, thread, start, seconds in self._core.stop_timeline():
                subject = self._tensors[number] if name == "add" and number is not None else number
                events.append(Event(name, subject, thread, origin + start, seconds))

    def residuals(self) -> dict[str, Array]:
        """A copy of what this worker has submitted and the job has yet to deliver."""
        return self._split(self._core.checkpoint()[0])

    def state_dict(self) -> dict[str, Any]:
        """This worker's `residuals`, and the `codec` state that all members share, as of `step`."""
        residual, codec = self._core.checkpoint()
        return {"residuals": self._split(residual), "codec": codec, "step": self.next_step}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Goes on from a `state_dict`, bit for bit. All members call it between the same two steps.

        Step numbers are not restored. To restore with another number of workers, see `reshard`.
        """
        residuals = state["residuals"]
        if fault := self._first_fault(residuals):
            raise ValueError("the residual of tensor '{}' {}".format(*fault))
        if not all(np.isfinite(residual).all() for residual in residuals.values()):
            raise ValueError("a residual holds a NaN or an infinity")
        arrays = [self._sums.readable(residuals[name]) for name in self._tensors]
        with self._call():
            self._core.restore(arrays, state.get("codec"))

    def leave(self) -> None:
        """Goes while the job goes on, and hands the residual to a member that stays.

        Raises:
            StepAborted: No member could take it. This worker has not left.
        """
        with self._call():
            self._core.leave()

    def close(self) -> None:
        """Ends this worker, and frees its shared memory.

        If the job goes on, it writes the residual off. Any thread may call this, more than once.
        """
        if os.getpid() == self._pid:
            self._core.close()

    def __enter__(self) -> "Ring":
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        """Closes the ring, unless the block failed: then the residual waits for the restart."""
        if error is None or (isinstance(error, SystemExit) and not error.code):
            self.close()
        else:
            self._detach()

    def __repr__(self) -> str:
        return f"<Ring {self.name}: step {self.next_step}, {len(self.members)} members>"

    def _detach(self) -> None:
        """Ends this worker as a kill would, and so keeps its residual."""
        if os.getpid() == self._pid:
            self._core.detach()

    def _call(self) -> AbstractContextManager[bool]:
        """The lock itself, since Ctrl-C could come between any Python code and its release."""
        if os.getpid() != self._pid:
            raise Error("a ring does not survive a fork; call join() in the child")
        if self._calling.locked():
            raise Error(f"worker {self.name} is already in a call; step it from one thread at once")
        self._pending = None
        return self._calling

    def _answer(self, raw: "_core.RawStep", began: float) -> Step:
        """The step that a call with a gradient returns."""
        step = self._step(raw, began)
        self._wasted_gradients = 0 if self.name in step.members else self._wasted_gradients + 1
        if self._wasted_gradients == _WASTED_BEFORE_WARNING:
            logger.warning(
                "%s: its last %d gradients did not count, since it is behind. Apply the steps of "
                "ring.catch_up() before computing a gradient, or it may never be level again",
                self.name,
                self._wasted_gradients,
            )
        return step

    def _step(self, raw: "_core.RawStep", began: float) -> Step:
        measured = {self._tensors[number]: figures for number, figures in raw.tensors}
        # A new dict, since earlier reports still look at the old one.
        self._measured = self._measured | measured
        report = Report(raw, self._measured, time.perf_counter() - began)
        self._growth.note(report)
        return Step(raw.number, raw.members, self._sums.deliver(), report)

    def _split(self, buffer: Array) -> dict[str, Array]:
        return {
            name: buffer[slice(*self._places[self._index[name]])].reshape(shape)
            for name, shape in self.shapes.items()
        }

    def _first_fault(self, tensors: Mapping[str, Array]) -> tuple[str, str] | None:
        """A tensor that is missing or cannot be summed, and why."""
        if not isinstance(tensors, Mapping):
            return "*", f"came in a {type(tensors).__name__}, and not a mapping from names"
        for name, values in tensors.items():
            if reason := self._fault(name, values):
                return str(name), reason
        if len(tensors) < len(self.shapes):
            return next(name for name in self.shapes if name not in tensors), "is missing"
        return None

    def _fault(self, name: str, values: object, *, streamed: bool = False) -> str | None:
        if name not in self.shapes:
            return "is not among the shapes given to join()"
        if not isinstance(values, np.ndarray | np.generic):
            return f"is a {type(values).__name__}, and not a NumPy array"
        if values.dtype != np.float32:
            return f"has dtype {values.dtype}, and not float32"
        if values.shape != self.shapes[name]:
            return f"has shape {values.shape}, and not {self.shapes[name]}"
        if self._sums.is_overwritten(values, name if streamed else None):
            return OVERWRITTEN
        return None


class Pending:
    """A step that has begun. It gives the same bits as `allreduce`, whatever the order of `add`."""

    def __init__(self, ring: Ring, token: object) -> None:
        self._ring = ring
        self._token = token
        self._added: set[str] = set()

    def add(self, name: str, gradient: Array) -> None:
        """Hands in one tensor, which must not change until `finish` returns. Does not block.

        If it cannot be summed, `finish` raises `BadInput` on every member.
        """
        ring = self._open()
        if name in self._added:
            self.refuse(name, "was added twice")
        elif reason := ring._fault(name, gradient, streamed=True):
            self.refuse(str(name), reason)
        else:
            self._added.add(name)
            ring._core.add(ring._index[name], ring._sums.readable(gradient))

    def refuse(self, tensor: str, reason: str) -> None:
        """Makes this step a `BadInput` on every member: "tensor T of worker W <reason>"."""
        self._open()._core.refuse(tensor[:1000], reason[:1000])

    def finish(self) -> Step:
        """Waits for the commit, as `allreduce` does. Tensors never added count as zero."""
        began = time.perf_counter()
        ring = self._open()
        with ring._call():
            return ring._answer(ring._core.finish(), began)

    def _open(self) -> Ring:
        if self._ring._pending is not self._token:
            raise Error("this step is over; call ring.begin() for the next")
        return self._ring


_open_rings: "weakref.WeakSet[Ring]" = weakref.WeakSet()


@atexit.register
def _close_at_exit() -> None:
    """A script that crashes leaves its residual for its restart. One that ends frees it."""
    crashed = hasattr(sys, "last_value")
    for ring in list(_open_rings):
        if crashed:
            ring._detach()
        else:
            ring.close()


class _Inherited:
    """Stands in for the native ring in a forked child, which has none of its threads or files."""

    def __getattr__(self, name: str) -> NoReturn:
        raise Error("a ring does not survive a fork; call join() in the child")


def _disown_in_child() -> None:
    for ring in _open_rings:
        ring._core = cast(_core.Ring, _Inherited())


os.register_at_fork(after_in_child=_disown_in_child)
