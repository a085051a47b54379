"""Divides each round of one run among its causes, by holding it against the run's usual round."""

from dataclasses import dataclass

import numpy as np

from ringsum.tools.report import blame
from ringsum.tools.report.blame import Culprits
from ringsum.tools.report.causes import USEFUL, Cause
from ringsum.tools.report.reading import EVALUATING, NOBODY, SAVING, STARTING, TRAINING, Column, Run

# A wait is unusual if it is over the median by this many times the gap to the lower quartile, by
# this share of a step, and by more than the record's times are rounded.
_QUARTILE_GAPS, _SHARE_OF_A_STEP, _LEAST_SECONDS = 4, 0.05, 0.003
_ALWAYS_LAST_SHARE = 0.95
_STALL_FACTOR = 2
_HALF_A_FREEZE_SECONDS = 0.25


@dataclass
class Shares:
    """A column for each cause. Those in `seconds` add up to each round's time."""

    seconds: dict[Cause, Column]
    blame: dict[Cause, Column]


def divide(run: Run, culprits: Culprits) -> Shares:
    rounds = run.rounds
    period = np.diff(rounds["time"], prepend=run.began)
    is_step = (rounds["purpose"] == TRAINING) & (rounds["gradients"] > 0)
    is_early = (np.cumsum(is_step) - is_step == 0) & np.isin(
        rounds["purpose"], (TRAINING, STARTING)
    )
    is_gap = np.diff(rounds["round"], prepend=-1) > 1
    is_measured = is_step & (rounds["slowest"] != NOBODY) & ~is_early & ~is_gap

    seconds, usual = _of_steps(run, period, is_measured, culprits)
    blamed = {
        Cause.SLOW: np.where(rounds["skips"] > 0, rounds["skipped"], rounds["slowest"]),
        Cause.NETWORK: blame.of_links(run, seconds[Cause.NETWORK] > 0, culprits),
        Cause.FAULT: blame.of_faults(
            run, seconds[Cause.NETWORK] > _HALF_A_FREEZE_SECONDS, culprits
        ),
        Cause.SKIPPED: rounds["skipped"],
        Cause.ABSENT: blame.of_absences(run, culprits),
    }
    is_struck = blamed[Cause.FAULT] != NOBODY

    # Any other step counts for as much as a usual one, and any other round for its own purpose.
    is_plain = is_measured & ~is_struck
    kept = np.minimum(period / (sum(usual.values()) or 1.0), 1.0) * (is_step & ~is_plain)
    seconds = {cause: seconds.get(cause, 0.0) * is_plain for cause in Cause}
    for cause in USEFUL:
        seconds[cause] += usual.get(cause, 0.0) * kept
    rest = (period - sum(usual.values()) * kept) * ~is_plain
    for cause, is_so in [
        (Cause.UNRECORDED, is_gap),
        (Cause.STARTING, is_early),
        (Cause.EVALUATING, rounds["purpose"] == EVALUATING),
        (Cause.SAVING, rounds["purpose"] == SAVING),
        (Cause.REPEATED, rounds["gradients"] < 0),
        (Cause.FAULT, is_struck | is_step),
        (Cause.STALLED, ~is_step),
    ]:
        part = rest * is_so
        if cause in (Cause.EVALUATING, Cause.SAVING):
            part = np.where(is_struck, np.minimum(part, _median(period[is_so & ~is_struck])), part)
        seconds[cause] += part
        rest = np.where(is_so & is_struck, rest - part, rest * ~is_so)

    wanted = np.maximum.accumulate(np.maximum(rounds["members"], run.workers))
    missing = {Cause.ABSENT: wanted - rounds["members"], Cause.SKIPPED: rounds["skips"]}
    for useful in USEFUL:
        for cause, part in [
            (cause, seconds[useful] * missing[cause] / wanted) for cause in missing
        ]:
            seconds[cause] += part
            seconds[useful] -= part
    # A worker's work holds these too.
    work = np.maximum(rounds["work"] - rounds["over_mean"], rounds["data"] + rounds["update"])
    each = seconds[Cause.COMPUTE] / np.maximum(work, 1)
    for cause in Cause.DATA, Cause.UPDATE:
        seconds[cause] = each * rounds[cause.key]
        seconds[Cause.COMPUTE] -= seconds[cause]
    return Shares(seconds, blamed)


def time_saving(run: Run, edges: Column) -> Column:
    """For how long a save was under way between each two of these times."""
    saves = np.array([(e.time - e.seconds, e.time) for e in run.events if e.what == "saved"])
    knots = np.maximum.accumulate(np.append(saves.ravel(), [edges[-1]] * 2))
    so_far = np.cumsum(np.diff(knots, prepend=0) * (np.arange(len(knots)) % 2))
    return np.diff(np.interp(edges, knots, so_far))


def _of_steps(
    run: Run, period: Column, is_measured: Column, culprits: Culprits
) -> tuple[dict[Cause, Column], dict[Cause, float]]:
    """The parts of each step that is measured, and of a usual one."""
    rounds, sample = run.rounds, is_measured
    work = np.minimum(rounds["work"] / 1e3, period)
    mean, least = (
        np.maximum(work - rounds[key] / 1e3, 0) for key in ("over_mean", "over_shortest")
    )
    usual_work, usual_period = _median(mean[sample]), _median(period[sample])
    # What a worker needed that was not slow. The mean will not do if many were.
    typical = np.clip(usual_work, least, mean)

    def unusual(values: Column, sample: Column) -> tuple[Column, float]:
        lower, usual = np.quantile(values[sample], [0.25, 0.5]) if sample.any() else (0.0, 0.0)
        floor = max(_SHARE_OF_A_STEP * (usual_work + usual), _LEAST_SECONDS)
        is_over = values - usual > max(_QUARTILE_GAPS * (usual - lower), floor)
        return (values - usual) * is_over, usual

    late, summing = work - typical, period - work
    slow, usual_late = unusual(late, _but_for_the_usual_suspect(run, sample, culprits))
    is_clear = sample & (rounds["sender"] == NOBODY)
    slow_sum, usual_sum = unusual(summing, is_clear if is_clear.any() else sample)
    # Long batches, and a GAN's longer turn, are no stall.
    longest = max(
        usual_period, _LEAST_SECONDS, np.quantile(typical[sample], 0.9) if sample.any() else 0.0
    )
    stall = (typical - usual_work) * (typical > _STALL_FACTOR * longest)

    saving = time_saving(run, np.append(run.began, rounds["time"]))
    by_all = np.minimum(saving, np.maximum(typical - usual_work, 0))
    by_the_writer = np.minimum(saving - by_all, slow) * run.lockstep
    is_flush, has_skipped = rounds["flush"] > 0, rounds["skips"] > 0
    seconds = {
        Cause.COMPUTE: typical - np.maximum(stall, by_all),
        Cause.UNEVEN: late - slow,
        Cause.SUM: summing - slow_sum,
        Cause.SLOW: slow - by_the_writer + slow_sum * (has_skipped & ~is_flush),
        Cause.NETWORK: slow_sum * (~has_skipped & ~is_flush & sample),
        Cause.STALLED: np.maximum(stall - by_all, 0),
        Cause.SAVING: by_all + by_the_writer + slow_sum * is_flush,
    }
    return seconds, {Cause.COMPUTE: usual_work, Cause.UNEVEN: usual_late, Cause.SUM: usual_sum}


def _but_for_the_usual_suspect(run: Run, sample: Column, culprits: Culprits) -> Column:
    """Leaves out the steps in which one host was last, so that its lateness cannot become usual."""
    if not sample.any():
        return sample
    _, hosts = np.unique([worker.host for worker in culprits.workers], return_inverse=True)
    slowest = run.rounds["slowest"]
    last = hosts[slowest] if hosts.any() else slowest
    others: Column = sample & (last != np.bincount(last[sample]).argmax())
    return others if others.sum() > (1 - _ALWAYS_LAST_SHARE) * sample.sum() else sample & False


def _median(values: Column) -> float:
    return float(np.median(values)) if len(values) else 0.0
