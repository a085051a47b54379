"""The first workers of a run may have read different checkpoints. It must not go back to the older.

They are compared when the first of them hands out its state, and before their first gradient. The
first step does it once more, for loads after a dry run, and for workers that came too late.
"""

import json
import zlib
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
from torch import Tensor

from ringsum import _core
from ringsum.core.collectives import Collectives
from ringsum.core.errors import TooFarBehind
from ringsum.core.exchanges import Answer, some_of
from ringsum.core.ring import Ring
from ringsum.core.set_up import START
from ringsum.core.step import Array, Step
from ringsum.torch import private
from ringsum.torch.checkpoint import digest
from ringsum.torch.replica import Diverged, Replica
from ringsum.torch.support import Unsupported

_STEP_BYTES, _CHECKSUM_BYTES = 5, 4
FLOAT_COUNT = 8 * (_STEP_BYTES + _CHECKSUM_BYTES)
_ADVICE = "Start them all again, and see that each reads the latest checkpoint"
_MOST_ASKED = 16


class Start:
    def __init__(self, replica: Replica, weights: Sequence[Tensor]) -> None:
        """Before the job is joined."""
        self._replica, self._progress, self._weights = replica, replica.progress, weights
        self._loaded_step = self._progress.step
        self._given: tuple[int, int] | None = None
        """The step and digest of the state that has replaced this worker's own."""
        self._needed: str | None = None
        """Whose that was. Only its part in the first step shows that it is at the same step."""
        self._confirmed: int | None = None
        """The first step as it was when that worker took part. A dry run may precede a load."""
        self._first: int | None = None
        """The step that the first workers were all given, until this one's first pass."""
        self._founders: set[str] = set()
        self._latest: int | None = None
        """The latest step that this worker would have started from, at any of its passes."""
        self._asked: tuple[set[str], int | None] = set(), None
        """The founders that a step lacked, and where this worker would then have started."""

    def compare(self, ring: Ring, collectives: Collectives) -> None:
        """Under DDP all start from rank 0's model, and here from the first worker's by name."""
        if not collectives._set_up._is_founder():
            return
        step, was_replaced = self._progress.step, self._replica.was_replaced
        ours = self._loaded_step, ring._rank == 0 and was_replaced
        parts = collectives.gather_bytes(json.dumps(ours).encode(), START)
        steps, are_lost = zip(*map(json.loads, parts.values()), strict=True)
        if any(are_lost):
            raise Unsupported(
                "all start from the model of the first worker by name, and rank 0's is another. "
                "Leave the workers their default names, or seed and load the same on every worker"
            )
        if ahead := tuple(name for name, its in zip(parts, steps, strict=True) if its > step):
            raise Diverged(
                f"all would start from the first worker's state, which is of step {step}, but "
                f"{some_of(ahead)} loaded a later one, up to step {max(steps)}. {_ADVICE}"
            )
        self._first = step if len(parts) > 2 else None  # Of two, neither outvotes the other.
        self._founders = {*parts}
        if was_replaced:
            self._given = step, self._digest()
            self._needed = next(iter(parts))

    def loaded_step(self) -> int | None:
        """For a save that comes before the first pass has compared the workers."""
        return self._progress.first_step

    def before_pass(self, ring: Ring, collectives: Collectives) -> None:
        """A step would count a gradient of older weights, or keep out a later load unseen.

        Only those whose step has been set since wrapping meet here. The others pass the call by.
        """
        self._tell_of_load(ring, collectives)
        first, step, answer = self._first, self._progress.step, Answer("", {}, {})
        is_level = first is not None and not ring.behind and ring.last_outcome is None
        if is_level and step != first and collectives._set_up._is_founder():
            ours = json.dumps([step, self._has_anothers_weights()]).encode()
            with suppress(TooFarBehind):
                answer = collectives._call(ours, START, False, ring._patience)
        self._first = None
        if first is None or not answer.parts:
            return
        told, passed = [*map(json.loads, answer.parts.values())], answer.that_are("passed")
        steps = [theirs for theirs, _ in told]
        is_clear = 2 * told.count([max(steps), False]) > len(told) + len(passed)
        if step < first and len(passed) > len(told):
            steps.append(first)
        if {*steps} != {step} and not (step == max(steps) and is_clear):
            raise Diverged(
                f"{ring.name} starts with model.step at {step}, and the first workers have loaded "
                f"steps {sorted({*steps})}. See that each reads the latest checkpoint, and start "
                "those that have ended again"
            )
        if passed and is_clear and step > first:
            ring.load_state_dict({**ring.state_dict(), "exact": True})  # It keeps them out.

    def _tell_of_load(self, ring: Ring, collectives: Collectives) -> None:
        """After a dry run the ring keeps a minority's load out of the step, and so of the vote."""
        if (step := self._progress.first_step) is None:
            return
        before = step if self._latest is None else self._latest
        self._latest = max(step, before)
        if self._founders and step > before:
            load = json.dumps([ring._run, ring.next_step, step]).encode()
            collectives._on_first(lambda: _write_load(ring, load))

    def check_absent(self, ring: Ring, collectives: Collectives, step: Step) -> None:
        if (ours := self._progress.first_step) is None or not step.members:
            return
        absent = self._founders.difference(step.members)
        if not absent or self._asked == (absent, ours):
            return
        self._asked = absent, ours
        loads = collectives._on_first(lambda: _read_loads(ring, sorted(absent)[:_MOST_ASKED]))
        for name, (run, number, theirs) in loads.items():
            if run == ring._run and number <= step.number and theirs > max(ours, self._latest or 0):
                raise Diverged(
                    f"{ring.name} starts at step {ours}, and {name} has loaded step {theirs}, "
                    f"which the job would overwrite. {_ADVICE}"
                )

    def vote(self) -> Array:
        """The bits of the step, highest first, and of their checksum."""
        step = (self._progress.step + 2**38).to_bytes(8, "big")[-_STEP_BYTES:]
        both = step + zlib.crc32(step).to_bytes(_CHECKSUM_BYTES, "big")
        return np.unpackbits(np.frombuffer(both, np.uint8)).astype(np.float32)

    def check(self, name: str, step: Step) -> None:
        """On a worker that is not outvoted, until the job has applied a step.

        It goes on without those that differ only if they are all at one step, and an earlier one.
        """
        if self._progress.first_step is None or not step.members:
            return
        ours, sums = self.vote(), step.sums["(start)"]
        against = np.where(ours, len(step.members) - sums, sums)
        bits = np.flatnonzero(against)
        if len(bits) and not (ours[bits[0]] and len({*against[bits]}) == 1):
            raise Diverged(
                f"{name} starts at step {self._progress.step}, and another of the first workers "
                f"may have loaded a later checkpoint, which the job would overwrite. {_ADVICE}"
            )
        is_resumed = self._progress.first_step > 1  # A fresh run may count from 1.
        is_due = is_resumed and self._confirmed != self._progress.first_step
        is_unconfirmed = len(bits) or (is_due and self._needed not in (None, *step.members))
        if is_unconfirmed and self._has_anothers_weights():
            raise Diverged(
                f"{name} starts at step {self._progress.step} with the first worker's weights in "
                f"place of its own, and those may be of another step. {_ADVICE}"
            )
        if self._needed in step.members and not len(bits):
            self._confirmed = self._progress.first_step

    def _has_anothers_weights(self) -> bool:
        """And a step that did not come with them."""
        if self._given is None:
            return False
        return self._progress.first_step != self._given[0] and self._digest() == self._given[1]

    def _digest(self) -> int:
        return digest(map(private.local, self._weights))


def _write_load(ring: Ring, load: bytes) -> None:
    with suppress(OSError, ValueError):
        _store(ring).write_career(f"(load of {ring.name})", load)


def _read_loads(ring: Ring, names: Sequence[str]) -> dict[str, list[int]]:
    """Each one's run, the ring's next step at the time, and the step that it loaded."""
    with suppress(OSError, ValueError):
        store = _store(ring)
        return {name: json.loads(it) for name in names if (it := store.career(f"(load of {name})"))}
    return {}


def _store(ring: Ring) -> _core.Observer:
    return _core.Observer(*getattr(ring, "_real", ring)._store)
