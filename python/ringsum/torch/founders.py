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

from ringsum.collectives import Collectives
from ringsum.errors import TooFarBehind
from ringsum.exchanges import some_of
from ringsum.ring import Ring
from ringsum.set_up import START
from ringsum.step import Array, Step
from ringsum.torch import private
from ringsum.torch.checkpoint import digest
from ringsum.torch.replica import Diverged, Replica
from ringsum.torch.support import Unsupported

_STEP_BYTES, _CHECKSUM_BYTES = 5, 4
FLOAT_COUNT = 8 * (_STEP_BYTES + _CHECKSUM_BYTES)
_ADVICE = "Start them all again, and see that each reads the latest checkpoint"


class Start:
    def __init__(self, replica: Replica, weights: Sequence[Tensor]) -> None:
        """Before the job is joined."""
        self._replica, self._progress, self._weights = replica, replica.progress, weights
        self._loaded_step = self._progress.step
        self._given: tuple[int, int] | None = None
        """The step and digest of the state that has replaced this worker's own."""
        self._needed: str | None = None
        """Whose that was, in a run that it cannot enter unless it has loaded a checkpoint."""
        self._is_due = False
        """It is one of the first workers, and has yet to compare the step of its first pass."""

    def compare(self, ring: Ring, collectives: Collectives) -> None:
        """Under DDP all start from rank 0's model, and here from the first worker's by name."""
        if not collectives._set_up._is_founder():
            return
        step, was_replaced = self._progress.step, self._replica.was_replaced
        must_resume = getattr(getattr(ring, "_real", ring), "_must_resume", False)
        ours = self._loaded_step, ring._rank == 0 and was_replaced, must_resume
        parts = collectives.gather_bytes(json.dumps(ours).encode(), START)
        steps, are_lost, must_resumes = zip(*map(json.loads, parts.values()), strict=True)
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
        self._is_due = len(parts) > 2  # Of two that differ, neither outvotes the other in a step.
        if was_replaced:
            self._given = step, self._digest()
            self._needed = next(iter(parts)) if any(must_resumes) else None

    def before_pass(self, ring: Ring, collectives: Collectives) -> None:
        """A step would count a gradient of older weights, or keep out a later load unseen."""
        if not self._is_due:
            return
        step, parts = self._progress.step, {}
        if not ring.behind and ring.last_outcome is None and collectives._set_up._is_founder():
            with suppress(TooFarBehind), collectives.over_present():
                parts = collectives.gather_bytes(b"%d" % step, START, ring._patience)
        self._is_due, steps = False, [*map(int, parts.values())]
        if {*steps} <= {step}:
            return
        latest = max(steps)
        if step != latest or 2 * steps.count(latest) <= len(steps) or self._has_anothers_weights():
            raise Diverged(
                f"{ring.name} starts with model.step at {step}, and the first workers have loaded "
                f"steps {sorted({*steps})}. See that each reads the latest checkpoint, and start "
                "those that have ended again"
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
        is_unconfirmed = len(bits) or self._needed not in (None, *step.members)
        if is_unconfirmed and self._has_anothers_weights():
            raise Diverged(
                f"{name} starts at step {self._progress.step} with the first worker's weights in "
                f"place of its own, and those may be of another step. {_ADVICE}"
            )

    def _has_anothers_weights(self) -> bool:
        """And a step that did not come with them."""
        if self._given is None:
            return False
        return self._progress.first_step != self._given[0] and self._digest() == self._given[1]

    def _digest(self) -> int:
        return digest(map(private.local, self._weights))
