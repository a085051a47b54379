"""Follows every residual through the record, and balances the books of every step.

A worker's residual has one *version* from each step whose ring it is in to the next. A flush leaves
it zero. It never changes within a version, except that a write-off may take it away whole.

A caller that is skipped, or killed, may never see a version. Steps are then balanced together until
the residual shows again. If it is written off first, they may be off by its announced norm.

Members may inherit any part of a leaver's last version in any step, until the leaver has gone.
So those steps are balanced together too, and a part that counts twice or never shows.
"""

import itertools
import math
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from ringsum.lab.check.history import EVERYONE, History, Step
from ringsum.lab.faults.launch import first_step_of
from ringsum.lab.faults.record import Entry, unpack

Values = NDArray[np.float64]

_BEFORE_ANY_STEP = -1
_ZERO = np.zeros(1)
_NOTHING: Entry = {"norm": 0.0}
_EPSILON = 2.0**-23
# A write-off gives the norm "as last heard", which may be a step old.
_NORM_SLACK = 4.0
# Heirs may still hold parts when a leaver gives up, and add them until the next view.
_STEPS_AFTER_GIVING_UP = 2


@dataclass
class _Version:
    worker: str
    step: int
    is_flushed: bool
    write_offs: dict[tuple[str, int], float] = field(default_factory=dict)
    """Those that may have taken it."""
    sights: list[Entry] = field(default_factory=list)
    is_delivered: bool = False
    """So `leave()` said."""
    is_given_up: bool = False
    in_transit_until: float = -math.inf
    """The last step in which members may have inherited some of it."""

    def __str__(self) -> str:
        return f"the residual of {self.worker} after step {self.step}"

    @property
    def is_known_to_be_zero(self) -> bool:
        return self.is_flushed or self.step == _BEFORE_ANY_STEP

    @property
    def norm(self) -> float:
        return self.sights[0]["norm"] if self.sights else 0.0

    @property
    def values(self) -> Values:
        return unpack(self.sights[0]["values"]) if self.norm else _ZERO

    @property
    def is_unseen(self) -> bool:
        is_gone = self.write_offs and not self.norm
        return not self.is_known_to_be_zero and bool(is_gone or not self.sights)

    def note_leave(self, left: Entry) -> None:
        """What one leave has given up, and a view has written off, a restart no longer holds."""
        own = [step for name, step in self.write_offs if name != EVERYONE]
        is_gone = self.is_given_up and max(own, default=math.inf) <= left["step"]
        self.is_delivered |= left["flushed"] and not is_gone
        self.is_given_up |= not left["flushed"]

    def ties(self, step: int) -> bool:
        """Whether that step cannot be balanced without the next."""
        return step < self.in_transit_until or (self.is_unseen and not self.write_offs)

    def violations(self) -> Iterator[str]:
        if self.is_known_to_be_zero and any(sight["norm"] for sight in self.sights):
            yield f"{self} is not zero" + (", though that was a flush" if self.is_flushed else "")
        for earlier, later in itertools.pairwise(self.sights):
            if earlier["norm"] and not later["norm"] and not self.write_offs:
                yield f"{self} is gone, and no write-off says so"
            elif later["norm"] and later["digest"] != earlier.get("digest"):
                yield f"{self} changed, and no step counted it"
        for (worker, step), told in self.write_offs.items():
            # The last launch may have ended with a step that no caller lived to record.
            if worker == EVERYONE or first_step_of(step) > self.step:
                continue
            if self.is_flushed or self.is_delivered:
                yield f"{self} was written off, though a flush or a leave had delivered it"
            elif self.norm and (told > self.norm * _NORM_SLACK or told < self.norm / _NORM_SLACK):
                yield f"{self} had norm {self.norm:.3g}, and was written off as {told:.3g}"


@dataclass
class _Span:
    """Steps that are balanced together."""

    drift: Values = field(default_factory=_ZERO.copy)
    sizes: Values = field(default_factory=_ZERO.copy)
    steps: int = 0
    written_off: float = 0.0
    """The most that the norms can add up to, of residuals that were lost before anyone saw them."""


class Ledger:
    def __init__(self, history: History) -> None:
        self.violations: list[str] = []
        self.balanced_steps = 0
        """To within rounding. The rest left a residual that nobody saw."""
        self.worst_share_of_bound = 0.0
        self.owing: dict[int, list[str]] = {}
        """After each step, the workers whose residuals are surely neither zero nor written off."""
        self.losses: list[set[tuple[str, int]]] = []
        """The write-offs of each residual that no load made void. Its owner may list one too."""
        self._history = history
        self._span = _Span()
        self._largest_norm = 0.0

        versions = {worker: self._versions(worker) for worker in history.runs}
        for worker, by_step in versions.items():
            self._sort_sights(worker, by_step)
            self._follow_hand_overs(worker, by_step)
            self.violations += [how for each in by_step.values() for how in each.violations()]
            named = (set(each.write_offs) for each in by_step.values())
            self.losses += [each for each in named if {name for name, _ in each} == {worker}]
        current = {worker: by_step[_BEFORE_ANY_STEP] for worker, by_step in versions.items()}
        for number, step in history.steps.items():
            moved = [(current[worker], versions[worker][number]) for worker in step.ring]
            current |= {after.worker: after for _, after in moved}
            self._balance(number, step, moved, any(v.ties(number) for v in current.values()))
            self.owing[number] = [v.worker for v in current.values() if _is_owed(v, number)]

    def _versions(self, worker: str) -> dict[int, _Version]:
        steps = self._history.steps
        numbers = [_BEFORE_ANY_STEP, *(n for n, step in steps.items() if worker in step.ring)]
        versions = [_Version(worker, n, n in steps and steps[n].is_flush) for n in numbers]
        for (name, step), norm in self._history.write_offs.items():
            if name in (worker, EVERYONE):
                versions[bisect_left(numbers, step) - 1].write_offs[name, step] = norm
        return {version.step: version for version in versions}

    def _sort_sights(self, worker: str, versions: dict[int, _Version]) -> None:
        steps = self._history.steps
        skips = [number for number, step in steps.items() if worker in step.skipped]
        version, next_step, launch = _BEFORE_ANY_STEP, 0, 0
        for entry in itertools.chain.from_iterable(self._history.runs[worker]):
            kind = entry["kind"]
            is_relaunch = kind == "start" and entry["launch"] != launch
            if is_relaunch:
                next_step = launch = entry["launch"]
            elif kind in ("step", "loaded", "left"):
                next_step = entry["number"] + 1 if kind == "step" else entry["step"]
            elif kind == "submit" and (step := steps.get(entry["step"])):
                version = entry["step"] if step.counted.get(worker) is entry else version
            is_skipped = next_step in steps and worker in steps[next_step].skipped
            if earlier := bisect_left(skips, next_step):
                version = max(version, skips[earlier - 1])

            if kind == "left":
                versions[version].note_leave(entry)
            if is_relaunch or kind in ("left", "restored"):
                versions[version].sights.append(_NOTHING)
            # Otherwise there is no telling which version it saw.
            elif kind == "residual" and not (entry["behind"] and is_skipped):
                versions[version].sights.append(entry)

    def _follow_hand_overs(self, worker: str, versions: dict[int, _Version]) -> None:
        steps, runs = self._history.steps, self._history.runs[worker]
        for run, restart in zip(runs, [*runs[1:], None], strict=True):
            hands_over = any(entry.get("hands_over") for entry in run)
            left = next((entry for entry in run if entry["kind"] == "left"), None)
            back = restart[0]["time"] if restart else math.inf
            earlier = (n for n in versions if n in steps and steps[n].first_given < back)
            last = versions[max(earlier, default=_BEFORE_ANY_STEP)]
            if not hands_over or last.is_known_to_be_zero:
                continue
            # A restart sees only what is left. It ties the steps until it counts again.
            last.sights = [_NOTHING] if left else []
            if left:
                later = (n for n, step in steps.items() if step.first_given > left["time"])
                last.in_transit_until = min(later, default=math.inf)
                last.in_transit_until += 0 if left["flushed"] else _STEPS_AFTER_GIVING_UP
                last.write_offs = {
                    (name, step): norm
                    for (name, step), norm in last.write_offs.items()
                    if name != EVERYONE or step <= last.in_transit_until
                }
            ends = [step for _, step in last.write_offs]
            last.in_transit_until = max(last.in_transit_until, min(ends, default=-math.inf))

    def _balance(
        self,
        number: int,
        step: Step,
        moved: list[tuple[_Version, _Version]],
        is_tied_to_the_next: bool,
    ) -> None:
        """Asserts the bound of docs/conservation.md, for each sampled value."""
        span, sums = self._span, unpack(step.entry["sums"])
        span.drift, span.steps = span.drift + sums, span.steps + 1
        # An owed round takes its sum out of the residuals, and the next step puts it back.
        for sign, each in (1, step), (-1, self._history.steps.get(number - 1)):
            if each and "owed" in each.entry:
                owed = unpack(each.entry["owed"])
                span.drift, span.sizes = span.drift + sign * owed, span.sizes + abs(owed)
        for gradient in step.gradients():
            span.drift = span.drift - np.nan_to_num(gradient)
            span.sizes = span.sizes + abs(np.nan_to_num(gradient))
        self._largest_norm = max(self._largest_norm, *(after.norm for _, after in moved))
        for before, after in moved:
            # What was written off, and then counts after all, shows as drift.
            carried = _ZERO if before.write_offs else before.values
            span.drift = span.drift + after.values - carried
            span.sizes = span.sizes + abs(carried) + abs(after.values)
            if after.is_unseen and after.write_offs:
                told = [norm for norm in after.write_offs.values() if math.isfinite(norm)]
                span.written_off += _NORM_SLACK * max(told, default=self._largest_norm)
        if is_tied_to_the_next:
            span.sizes = span.sizes + abs(sums)  # Stands in for the residuals that nobody saw.
            return
        self._span = _Span()
        drift, bound = abs(span.drift), (len(step.ring) + 1) * _EPSILON * span.sizes
        if not np.linalg.norm(np.maximum(drift - bound, 0)) <= span.written_off:
            self.violations.append(f"step {number} is off by up to {drift.max():.3g}")
        elif not span.written_off:
            self.balanced_steps += span.steps
            share = np.divide(drift, bound, out=np.zeros_like(drift), where=bound > 0)
            self.worst_share_of_bound = float(share.max(initial=self.worst_share_of_bound))


def _is_owed(version: _Version, after_step: int) -> bool:
    """A member may know of a loss once the step before it is over. It cannot foresee a load."""
    known = (step <= after_step + (name != EVERYONE) for name, step in version.write_offs)
    return bool(version.norm) and not any(known) and version.step >= first_step_of(after_step)


def absent_gradients_wait(history: History) -> Iterator[str]:
    """Only a flush delivers the residual of a tensor for which nobody has a gradient."""
    for number, step in history.steps.items():
        unasked = np.where(np.isnan(step.gradients()).all(axis=0), unpack(step.entry["sums"]), 0)
        if not step.is_flush and unasked.any():
            yield f"step {number} has a sum for a tensor that no member added"


def flushes_are_granted(history: History) -> Iterator[str]:
    """A request rides with the next gradient. If that counts, the step after it is a flush."""
    for number, step in history.steps.items():
        asking = [worker for worker, entry in step.counted.items() if entry.get("asks_for_flush")]
        if asking and (flush := history.steps.get(number + 1)) and not flush.is_flush:
            yield f"step {number + 1} is not the flush that {asking[0]} asked for"


def write_offs_are_told(history: History, ledger: Ledger) -> Iterator[str]:
    """A member must know of a loss by the time that it is given the first step after it."""
    for worker, run in history.all_runs():
        told_at = {
            (name, step): entry["time"]
            for entry in run
            if entry["kind"] == "told"
            for name, _, step in entry["write_offs"]
        }
        submitted = {entry["step"]: entry["time"] for entry in run if entry["kind"] == "submit"}
        for write_offs in ledger.losses:
            name, number = max(write_offs)
            step, next_call = history.steps.get(number), submitted.get(number + 1)
            was_member = step and worker in step.received and number in submitted
            told = min(told_at.get(write_off, math.inf) for write_off in write_offs)
            if was_member and next_call and told > next_call:
                yield f"{worker} was not told of the write-off of {name} at step {number}"
