"""A verdict as text."""

import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator

from ringsum.lab.check import Verdict
from ringsum.lab.check.recovery import Recovery

_VIOLATIONS_SHOWN = 5


def summary(verdict: Verdict) -> Iterator[str]:
    history, ledger = verdict.history, verdict.ledger
    refused = {(entry["step"], entry["worker"]) for _, entry in history.entries("refusal")}
    yield (
        f"{len(history.steps)} steps, {len(refused)} refusals, {len(history.runs)} workers in "
        f"{len(history.all_runs())} runs, {len(verdict.recoveries)} faults, "
        f"{len(history.entries('aborted'))} calls aborted, "
        f"{len(history.entries('unknown'))} unknown, "
        f"{len(history.entries('interrupted'))} interrupted, "
        f"{sum(len(step.skipped) for step in history.steps.values())} skips, "
        f"{sum(step.is_flush for step in history.steps.values())} flushes, "
        f"{len({entry['step'] for _, entry in history.entries('restored')})} loads, "
        f"{len(history.entries('left'))} leaves, {len(history.write_offs)} write-offs"
    )
    yield (
        f"the books of {ledger.balanced_steps} steps can be drawn up, and rounding takes at most "
        f"{ledger.worst_share_of_bound:.2f} of the bound"
    )
    for promise, violations in verdict.broken.items():
        if not violations and (why := verdict.unchecked.get(promise)):
            yield f"unchecked {promise}: {why}"
            continue
        yield f"{'BROKEN' if violations else 'kept':8}{promise}"
        yield from (f"{'':10}{how}" for how in violations[:_VIOLATIONS_SHOWN])
        if len(violations) > _VIOLATIONS_SHOWN:
            yield f"{'':10}and {len(violations) - _VIOLATIONS_SHOWN} more"


def recovery_table(recoveries: Iterable[Recovery]) -> Iterator[str]:
    """In Markdown. Bystanders are workers that were evicted although the fault spared them."""
    by_fault = defaultdict(list)
    for recovery in recoveries:
        by_fault[recovery.fault].append(recovery)
    columns = ["trials", "median s", "worst s", "bound s", "longest wait s", "bystanders out"]
    row = "| {:18} |" + "".join(f" {{:>{len(column)}}} |" for column in columns)
    yield row.format("fault", *columns)
    yield row.format("-" * 18, *("-" * (len(column) - 1) + ":" for column in columns))
    for fault, trials in sorted(by_fault.items()):
        seconds = [trial.seconds for trial in trials]
        bounds = [trial.within for trial in trials if trial.within]
        yield row.format(
            fault,
            len(trials),
            f"{statistics.median(seconds):.2f}",
            f"{max(seconds):.2f}",
            f"{min(bounds):.2f}" if bounds else "",
            f"{max(trial.longest_wait for trial in trials):.2f}",
            sum(len(trial.removed - trial.victims) for trial in trials),
        )
