"""Finds the script's state that a restart, a replay or a resume loses.

Runs with other members have other weights, so the undisturbed run only shows how each variable
behaves. A new process is held against the workers that stayed, or the process that it replaces.
"""

import re
from collections.abc import Iterator
from typing import Any

from ringsum.tools.drill.findings import Finding, finding
from ringsum.tools.drill.runs import WORKERS, Event, Run
from ringsum.tools.drill.source import Source

Looks = dict[int, Event]
Loss = tuple[str, Any, Any, bool]
"""A variable, its right and its wrong value, and whether the difference is sure to last."""


class State:
    def __init__(self, calm: Run, source: Source) -> None:
        self._source, self._calm = source, calm
        steps = [s for s in calm.steps if all(s in calm.looks[name, 1] for name in WORKERS)]
        looks = [[calm.looks[name, 1][step] for step in steps] for name in WORKERS]
        self.first, self.has_loader = looks[0][0], bool(looks[0][0].get("(loader)"))
        roots = {re.split(r"[.[]", name)[0] for name in self.first}
        self._series = {
            name: [[look.get(name) for look in each] for each in looks]
            for name in sorted({name for look in looks[0] for name in look})
            if re.split(r"[.[]", name)[0] in roots
        }
        """For each variable that is there from the first step, and each worker: its values."""
        self._shared = {n for n, (own, *rest) in self._series.items() if rest == [own, own]}
        changing = [name for name, series in self._series.items() if _changes(series[0])]
        temporary = [name for name in changing if source.name_of(name) in source.temporary]
        self._batches = [name for name in temporary if _is_digest(self.first.get(name))]
        has_same_data = bool(self._batches) and self._shared.issuperset(self._batches)
        self._names = [
            name
            for name in changing
            if name not in temporary
            or isinstance(self.first.get(name), int)
            or (name in self._shared and name not in self._batches and not has_same_data)
        ]
        constants = sorted(self._shared.difference(changing))
        self._names += [
            n for n in constants if _is_digest(self.first.get(n), "#weights", "#tensor")
        ]

    def lost_in_restarts(self, run: Run) -> Iterator[Finding]:
        losses: list[Loss] = []
        for worker in [name for name in ("w0", "w2") if run.looks[name, 2]]:
            old, new, usual = (
                run.looks[worker, 1],
                run.looks[worker, 2],
                self._calm.looks[worker, 1],
            )
            losses += self._differences(run, (worker, 2), ("w1", 1))
            for name in self._names:
                kept, after = [look.get(name) for look in old.values()], new[min(new)].get(name)
                if after == kept[-1]:
                    continue
                is_older = after in kept and self._is_rank_0s(name)  # As from a checkpoint.
                is_own = name not in self._shared and _is_digest(kept[-1]) and _changes(kept)
                if self._is_reset(name, kept[-1], self.first.get(name) if is_older else after):
                    losses.append((name, kept[-1], after, True))
                elif is_own and new[max(new)].get(name) != usual.get(max(new), {}).get(name):
                    losses.append((name, kept[-1], after, self._is_built_up(name)))
        yield from self._describe("lost in restart", losses)
        if not self.has_loader:  # That deals lost batches out again.
            yield from self._same_data("A restarted worker", run.looks["w0", 1], run.looks["w0", 2])

    def lost_in_replay(self, run: Run) -> Iterator[Finding]:
        losses = [loss for n in ("w0", "w1") for loss in self._differences(run, (n, 1), ("w2", 1))]
        return self._describe("lost in replay", [loss for loss in losses if loss[3]])

    def lost_with_leader(self, run: Run) -> Iterator[Finding]:
        """What only rank 0 changed in the undisturbed run, and now rank 1 does in its place."""
        last, losses = [*run.looks["w0", 1].values()][-1], list[Loss]()
        for name in filter(self._is_rank_0s, self._names):
            right, values = last.get(name), [look.get(name) for look in run.looks["w1", 1].values()]
            is_state = (
                self._is_built_up(name)
                if _is_digest(right)
                else self._is_reset(name, right, values[0])
            )
            if is_state and _changes(values) and right != self.first.get(name):
                losses.append((name, right, values[0], True))
        return self._describe("lost with leader", losses)

    def resumed_from(self, before: Run, run: Run) -> int | None:
        """The step whose weights the run began with. With NumPy alone, its ring's."""
        old, first = before.looks["w0", 1], run.looks["w0", 1][run.steps[0]]
        weights = first.get("(weights)", run.steps[0])
        steps = [step for step in old if old[step].get("(weights)", step) == weights]
        is_at_start = first.get("(step)") == self.first.get("(step)")
        return max(steps, default=min(old) if is_at_start else None)

    def lost_in_resume(self, before: Run, run: Run, step: int) -> Iterator[Finding]:
        old, shift = before.looks["w0", 1], step - run.steps[0]
        new = {at + shift: look for at, look in run.looks["w0", 1].items()}
        saved, first, losses = old[step], new[step], list[Loss]()
        if first.get("(step)") != saved.get("(step)"):
            yield finding("wrong step", saved["(step)"], first["(step)"])
        if first.get("(optimizer)") != saved.get("(optimizer)"):
            yield finding("wrong optimizer", step)
        yield from self._wrong_rates(old, new)
        for name in [name for name in self._names if not name.startswith("(")]:
            right, got = saved.get(name), first.get(name)
            if right != got and _is_digest(right):
                losses.append((name, right, got, name in self._shared or self._is_built_up(name)))
            elif right != got == self.first.get(name):
                losses.append((name, right, got, self._is_reset(name, right, got)))
        yield from self._describe("lost in resume", losses)
        yield from self._same_data("A resumed job", old, new)

    def _differences(self, run: Run, own: tuple[str, int], other: tuple[str, int]) -> list[Loss]:
        """In what is usually the same on every worker."""
        ours, theirs, losses = run.looks[own], run.looks[other], []
        steps = sorted({*run.counted[own]} & {*run.counted[other]} & ours.keys() & theirs.keys())
        for name in [name for name in self._names if name in self._shared]:
            wrong = [step for step in steps if ours[step].get(name) != theirs[step].get(name)]
            if wrong and name in ours[steps[-1]]:
                is_in_model = self._source.name_of(name) not in self._source.lines
                values = theirs[wrong[0]].get(name), ours[wrong[0]].get(name)
                losses.append((name, *values, wrong[-1] in steps[-5:] or is_in_model))
        return losses

    def _wrong_rates(self, old: Looks, new: Looks) -> list[Finding]:
        """In a resume's first steps. Later ones may follow a loss, which differs by chance."""
        calm, known = self._calm.looks["w0", 1], [*old][:-1]
        if all(old[step].get("(rates)") == calm.get(step, {}).get("(rates)") for step in known):
            old, known = calm, [*calm][:-1]
        steps = [step for step in [*new][:-1][:3] if step in known and "(rates)" in new[step]]
        pairs = [p for s in steps for p in zip(old[s]["(rates)"], new[s]["(rates)"], strict=False)]
        return [finding("wrong rate", right, got) for right, got in pairs if right != got][:1]

    def _same_data(self, who: str, old: Looks, new: Looks) -> Iterator[Finding]:
        usual = self._calm.looks["w0", 1]
        for name in [name for name in self._batches if name not in self._shared]:
            early = {look.get(name) for look in [*old.values()][:20]}
            pairs = [(new[s].get(name), usual.get(s, new[s]).get(name)) for s in [*new][:10]]
            if len(early & {got for got, right in pairs if got != right}) >= 3:
                yield finding("same data", who, name, is_problem="DataLoader" in self._source.words)
                return

    def _is_built_up(self, name: str) -> bool:
        """Weights, or anything of rank 0's alone. A model to evaluate is a mere copy."""
        copies = {f"#weights{weights}" for weights in self._series.get("(weights)", [[]])[0]}
        is_weights = _is_digest(self.first.get(name), "#weights")
        return (is_weights or self._is_rank_0s(name)) and self._series[name][0][-1] not in copies

    def _is_rank_0s(self, name: str) -> bool:
        return [*map(_changes, self._series[name])] == [True, False, False]

    def _is_reset(self, name: str, before: Any, after: Any) -> bool:
        """A number has gone back that never does: a count, a best loss or a running mean."""
        numbers: list[Any] = [
            value for value in self._series[name][0] if isinstance(value, int | float)
        ]
        first = self.first.get(name)
        if not isinstance(before, int | float) or before == first:
            return False
        if numbers not in (sorted(numbers), sorted(numbers, reverse=True)):
            is_periodic = first in numbers[numbers.count(first) :]
            is_carried = self._source.name_of(name) in self._source.carried
            return after == first and is_carried and not is_periodic
        if isinstance(first, int | float) and isinstance(after, int | float) and after != first:
            return abs(after - first) < abs(before - first) / 4 < float("inf")
        return bool(after == first)

    def _describe(self, kind: str, losses: list[Loss]) -> Iterator[Finding]:
        source, found = self._source, {}
        for name, right, got, lasts in sorted(losses, key=lambda loss: loss[3]):
            line = source.lines.get(key := source.name_of(name))
            text = f"`{name.partition('[')[0] if _is_digest(right) else name}`"
            text = f"the replica's {name[1:-1]}" if name.startswith("(") else text
            text += f" ({line})" if line else ""
            text += ", which only rank 0 keeps" if self._is_rank_0s(name) else ""
            values = "" if _is_digest(right) else f": {_short(got)} in place of {_short(right)}"
            if line and key not in source.used:
                found[text] = finding("only printed", text, is_problem=False)
            else:
                found[text] = finding(
                    kind, text, values, is_problem=lasts and key not in source.indices
                )
        return iter(found.values())


def _changes(series: list[Any]) -> bool:
    return any(value != series[0] for value in series)


def _is_digest(value: Any, *kinds: str) -> bool:
    return isinstance(value, str) and value.startswith(kinds or "#")


def _short(value: Any) -> str:
    return f"{value:.4g}" if isinstance(value, float) else repr(value)
