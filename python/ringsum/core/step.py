"""A committed step, and how much compression cost it."""

import heapq
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    from ringsum._core import RawStep

Array = NDArray[np.float32]

_WORST_LISTED = 5
# The energies that are measured for each tensor. All members' totals of the first two are known.
_ERROR, _RESIDUAL, _SUM = range(3)


class TensorReport(NamedTuple):
    """`Report.error` and `Report.residual` for one tensor."""

    tensor: str
    error: float
    residual: float


class Report:
    """How a step went. Its figures leave out the exact tensors.

    A step that this worker only replayed has NaN for those that it could not measure.
    """

    def __init__(
        self, raw: "RawStep", tensors: Mapping[str, Sequence[float]], seconds: float
    ) -> None:
        self._raw = raw
        self._tensors = tensors
        self.seconds = seconds
        """How long the caller waited."""
        self.attempts: int = raw.attempts
        """More than one if the ring changed meanwhile, and zero for a replayed step."""

    @property
    def error(self) -> float:
        """The squared error of this step's sums, over the energy of the true sums.

        Later steps make up for it. It is good to about 3%, or 15% if a few hundred values hold it.
        If workers' gradients cancel, the true sums may be too small to measure. It then stops at a
        quarter of the root of the number of values, and at least 16.
        """
        return self._raw.error if self._raw.summary or self.attempts else math.nan

    @property
    def residual(self) -> float:
        """What has been submitted and not yet delivered: its energy, over the delivered sums'."""
        totals = self._raw.totals
        if self._raw.summary is not None:
            energy = float(self._raw.summary[_RESIDUAL])
        elif self.attempts:
            # Without the members' totals, we take the others to be like us.
            energy = totals[_RESIDUAL] * len(self._raw.members)
        else:
            return math.nan
        if totals[_SUM] == 0:
            return math.inf if energy else 0.0
        return energy / totals[_SUM]

    @property
    def norm(self) -> float:
        """Of all the sums, but for the exact tensors'."""
        return math.sqrt(self._raw.totals[_SUM])

    @property
    def split(self) -> dict[str, float]:
        """The average member's seconds since the last step: for its "data" and "compute", waiting
        for "others" and for the "sum", and in its "update". See `Ring.note_times`."""
        parts = "data", "compute", "others", "sum", "update"
        return dict(zip(parts, self._raw.split or [math.nan] * len(parts), strict=True))

    @property
    def last_in(self) -> tuple[str, float] | None:
        """The member that handed in its gradient last, and how many seconds after the first."""
        if self._raw.summary is None or not self._raw.members:
            return None
        _, _, place, seconds = self._raw.summary
        return self._raw.members[place], seconds

    @property
    def outlier(self) -> tuple[str, float] | None:
        """A member whose gradient's norm was over 8 times the others', and how many times."""
        if self._raw.outlier is None:
            return None
        rank, ratio = self._raw.outlier
        return self._raw.members[rank], ratio

    @cached_property
    def worst(self) -> list[TensorReport]:
        """The tensors with the largest relative error, the worst first.

        Eight tensors are measured each step, in turn, and each is listed as it was last measured.
        """
        reports = (TensorReport(name, *figures) for name, figures in self._tensors.items())
        harmed = (report for report in reports if report.error > 0)
        return heapq.nlargest(_WORST_LISTED, harmed, key=lambda report: report.error)

    def __repr__(self) -> str:
        return f"Report(error={self.error:.3g}, residual={self.residual:.3g})"


@dataclass(frozen=True, eq=False)
class Step:
    """One committed sum. Its number, members and sums are the same on every worker."""

    number: int
    """0, 1, 2, ...: a worker sees committed steps in order, with no gaps."""
    members: tuple[str, ...]
    """The workers in this sum. If ours is missing, our gradient did not count."""
    sums: dict[str, Array] = field(repr=False)
    """Valid until the next step begins. Copy what you want to keep."""
    report: Report
    skipped: tuple[str, ...] = ()
    """The ring's other workers, which were late or abstained. They relayed, and added nothing."""
    flushed: bool = False
    """It was asked to be a flush, and left the residuals of `members` and `skipped` at zero.
    Under `ringsum.torch`, a flush has followed it."""
    notes: Mapping[str, bytes] = field(default_factory=dict, repr=False)
    """Each worker's note, in the ring's order. One that was late, or gave none, is left out."""
    absent: frozenset[str] = field(default=frozenset(), repr=False)
    """The tensors that no member added. Unless the step is `flushed`, their sums are zero."""
    is_owed: bool = field(default=False, repr=False)
    """It was an owed round, which has no members and no sums. See `Ring.request_owed_round`."""
