"""Follows every residual through the record, and balances the books of every step.

A worker's residual has one *version* from each step that counts it to the next. Within a version it
may change in four ways only: a checkpoint replaces it, it is written off aloud, its owner leaves,
or it takes in that of a worker that left. The last may show at any time, even in the first sight of
a version.

A step that skips a worker gives it a new version too, since it still relays. Its caller is away,
and may never see that version. Such steps are balanced together, until all the versions show.
"""

import itertools
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from ringsum.lab.check.history import History, Step
from ringsum.lab.faults.record import Entry, unpack

Values = NDArray[np.float64]

_BEFORE_ANY_STEP = -1
_ZERO = np.zeros(1)
_EPSILON = 2.0**-23
# A write-off gives the norm "as last heard", which may be a step old, or from before a handoff.
_NORM_SLACK = 4.0
_MOST_GIFTS_AT_ONCE = 8


@dataclass(eq=False)
class _Gift:
    """The residual of a worker that left, until it turns up in another's."""

    giver: str
    step: int
    values: Values
    left_at: float
    is_unseen: bool = False
    """It was last changed by a step that skipped the giver, so it may hold anything."""
    is_masked: bool = False
    """Some step balanced both with it and without, as if it is zero, or a spike dwarfs it."""
    is_overdue: bool = False
    """Every possible heir has been balanced without it, so it can neither hide nor excuse now."""


@dataclass
class _Span:
    """Steps that are balanced together."""

    drift: Values = field(default_factory=_ZERO.copy)
    sizes: Values = field(default_factory=_ZERO.copy)
    steps: int = 0
    is_spoilt: bool = False
    """A residual was lost before anyone saw it."""


class Ledger:
    def __init__(self, history: History) -> None:
        self.violations: list[str] = []
        self.balanced_steps = 0
        """The rest counted a worker whose residual was lost before anyone saw it."""
        self.worst_share_of_bound = 0.0
        self.hand_overs = 0
        self._history = history
        self._gifts: list[_Gift] = []
        self._span = _Span()
        self._skipped_in: dict[str, set[int]] = defaultdict(set)
        for number, step in history.steps.items():
            for worker in step.skipped:
                self._skipped_in[worker].add(number)
        self._counted_in: dict[str, list[int]] = defaultdict(list)
        self._sights: dict[tuple[str, int], list[Entry]] = defaultdict(list)
        self._lost_at: dict[str, list[int]] = defaultdict(list)
        for worker, number in history.write_offs:
            self._lost_at[worker].append(number)
        for worker in history.runs:
            self._sort_sights(worker)
            self._check_launches(worker)
        deadlines = {gift: self._deadline(gift) for gift in self._gifts}

        carried = {worker: self._follow(worker, _BEFORE_ANY_STEP) for worker in history.runs}
        for number, step in history.steps.items():
            self._balance(number, step, carried)
            for gift in self._gifts:
                gift.is_overdue |= number >= deadlines[gift] and not self._span.steps
            carried |= {
                worker: self._follow(worker, number) for worker in [*step.counted, *step.skipped]
            }
        for gift in self._gifts:
            # Its heir's residual may have been lost with the gift inside.
            is_lost = any(step >= gift.step for _, step in history.write_offs)
            if not is_lost and not gift.is_masked:
                self.violations.append(f"{gift.giver} left after step {gift.step}, to no heir")

    def _sort_sights(self, worker: str) -> None:
        version, leaving = _BEFORE_ANY_STEP, False
        skips = sorted(self._skipped_in[worker])
        next_step = 0
        for entry in itertools.chain.from_iterable(self._history.runs[worker]):
            if entry["kind"] in ("step", "loaded"):
                next_step = entry["number"] + 1 if entry["kind"] == "step" else entry["step"]
            elif entry["kind"] == "left":
                while next_step in self._skipped_in[worker]:
                    next_step += 1
            if earlier := bisect_left(skips, next_step):
                version = max(version, skips[earlier - 1])
            if entry.get("behind") and next_step in self._skipped_in[worker] and "norm" in entry:
                continue  # There is no telling which version it saw.
            # A worker that was killed while leaving has left if it comes back with nothing.
            if entry["kind"] == "left" or (leaving and entry.get("norm") == 0):
                sights = self._sights[worker, version]
                values = unpack(sights[-1]["values"]) if sights else _ZERO
                self._gifts.append(_Gift(worker, version, values, entry["time"], not sights))
                self.hand_overs += 1
                sights.append({"kind": "left"})
            if entry["kind"] in ("leaving", "left", "residual"):
                leaving = entry["kind"] == "leaving"
            if entry["kind"] == "submit":
                step = self._history.steps.get(entry["step"])
                if step and step.counted.get(worker) is entry:
                    version = entry["step"]
                    self._counted_in[worker].append(version)
            elif entry["kind"] in ("residual", "restored"):
                self._sights[worker, version].append(entry)
        self._counted_in[worker] = sorted(self._counted_in[worker] + skips)

    def _check_launches(self, worker: str) -> None:
        """A new launch begins with nothing, even if nobody saw what the last one ended with."""
        for run in self._history.runs[worker]:
            sights = [entry for entry in run if entry["kind"] in ("residual", "restored")]
            is_founder = any(sight["kind"] == "restored" for sight in sights)
            if is_founder and sights[0]["kind"] == "residual" and sights[0]["norm"]:
                self.violations.append(f"{worker} brought a residual into a new launch")

    def _next_count(self, worker: str, version: int) -> float:
        counts = self._counted_in[worker]
        later = bisect_right(counts, version)
        return counts[later] if later < len(counts) else math.inf

    def _deadline(self, gift: _Gift) -> float:
        """The step by which every other worker has taken part since the giver left."""
        submissions = (entry for _, entry in self._history.entries("submit"))
        begun = [entry["step"] for entry in submissions if entry["time"] <= gift.left_at]
        first_after = max(begun, default=_BEFORE_ANY_STEP) + 1
        heirs = self._history.runs.keys() - {gift.giver}
        counts = (self._next_count(heir, first_after) for heir in heirs)
        return max(filter(math.isfinite, counts), default=math.inf)

    def _write_off(self, worker: str, version: int) -> int | None:
        end = self._next_count(worker, version)
        return next((step for step in self._lost_at[worker] if version < step <= end), None)

    def _balance(self, number: int, step: Step, carried: dict[str, Values]) -> None:
        """Asserts the bound of docs/conservation.md, for each sampled value."""
        span, sums, is_open = self._span, unpack(step.entry["sums"]), False
        span.drift, span.steps = span.drift + sums, span.steps + 1
        for worker in [*step.counted, *step.skipped]:
            sights = [sight for sight in self._sights[worker, number] if "values" in sight]
            if not sights and number + 1 in self._skipped_in[worker]:
                is_open = True
            elif not sights or (sights[0]["norm"] == 0 and self._write_off(worker, number)):
                span.is_spoilt = True
            submission = step.counted.get(worker)
            gradient = unpack(submission["gradient"]) if submission else _ZERO
            before, after = carried[worker], unpack(sights[0]["values"]) if sights else _ZERO
            span.drift = span.drift + after - before - gradient
            span.sizes = span.sizes + abs(gradient) + abs(before) + abs(after)
        if is_open:
            span.sizes = span.sizes + abs(sums)  # Stands in for the residuals that nobody saw.
            return
        self._span = _Span()
        if span.is_spoilt:
            return
        self.balanced_steps += span.steps
        roundings = len(step.members) + len(step.skipped) + 1
        if not self._is_explained(span.drift, span.sizes, roundings, number):
            self.violations.append(f"step {number} is off by up to {abs(span.drift).max():.3g}")

    def _is_explained(self, drift: Values, sizes: Values, roundings: int, step: float) -> bool:
        """Whether rounding explains the drift, once some gifts, now spent, are taken off it."""
        due = [gift for gift in self._gifts if gift.step <= step]
        pending = [gift for gift in due if not gift.is_unseen][-_MOST_GIFTS_AT_ONCE:]
        for count in range(len(pending) + 1):
            for gifts in itertools.combinations(pending, count):
                rest = abs(drift - sum(gift.values for gift in gifts))
                all_sizes = sizes + sum(abs(gift.values) for gift in gifts)
                bound = (roundings + count) * _EPSILON * all_sizes
                if (rest <= bound).all():
                    self._gifts = [gift for gift in self._gifts if gift not in gifts]
                    for gift in pending:
                        fits = bool((rest + abs(gift.values) <= bound).all())
                        gift.is_masked |= fits and not gift.is_overdue
                    share = np.divide(rest, bound, out=np.zeros_like(rest), where=bound > 0).max()
                    self.worst_share_of_bound = max(self.worst_share_of_bound, float(share))
                    return True
        unseen = [gift for gift in due if gift.is_unseen and not gift.is_overdue][:1]
        self._gifts = [gift for gift in self._gifts if gift not in unseen]
        return bool(unseen)

    def _follow(self, worker: str, version: int) -> Values:
        """Returns what the worker carries into its next step."""
        sights, lost_at = self._sights[worker, version], self._write_off(worker, version)
        where = f"the residual of {worker} after step {version}"
        if lost_at is not None:
            told, seen = (
                self._history.write_offs[worker, lost_at],
                sights[0]["norm"] if sights else 0,
            )
            if seen and (told > seen * _NORM_SLACK or told < seen / _NORM_SLACK):
                self.violations.append(f"{where} had norm {seen:.3g}, written off as {told:.3g}")

        last = sights[0] if sights and version != _BEFORE_ANY_STEP else None
        may_vanish = lost_at is not None
        for sight in sights:
            if sight["kind"] == "left":
                last = None
            elif sight["kind"] == "restored":
                last, may_vanish = sight, self._history.lost_its_share(worker, sight["step"])
            elif sight["norm"] == 0 and (may_vanish or last is None):
                last, may_vanish = None, False
            elif last is None or sight["digest"] != last["digest"]:
                if not self._took_gifts(last, sight, self._next_count(worker, version)):
                    self.violations.append(f"{where} changed, and no step counted it")
                last = sight
        # What was written off and then counts after all will show in the next step's drift.
        return _ZERO if last is None or may_vanish else unpack(last["values"])

    def _took_gifts(self, earlier: Entry | None, later: Entry, step: float) -> bool:
        after = unpack(later["values"])
        before = unpack(earlier["values"]) if earlier else _ZERO
        pending = len(self._gifts)
        explained = self._is_explained(after - before, abs(after) + abs(before), 1, step)
        return explained and len(self._gifts) < pending


def write_offs_are_told(history: History) -> Iterator[str]:
    """A member must know of a write-off by the time that it is given the first step after it."""
    for worker, run in history.all_runs():
        told_at = {
            (name, step): entry["time"]
            for entry in run
            if entry["kind"] == "told"
            for name, _, step in entry["write_offs"]
        }
        submitted = {entry["step"]: entry["time"] for entry in run if entry["kind"] == "submit"}
        for name, number in history.write_offs:
            step, next_call = history.steps.get(number), submitted.get(number + 1)
            was_member = step and worker in step.received and number in submitted
            if was_member and next_call and told_at.get((name, number), math.inf) > next_call:
                yield f"{worker} was not told of the write-off of {name} at step {number}"
