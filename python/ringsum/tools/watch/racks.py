"""Finds groups of workers with a slow link between them, and whether racks would spare that link.

A flow that crosses such a link has data outstanding for the whole sum, and any other is soon done.
So the quick flows join the workers into groups, and the plan says what racks would have them send.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

from ringsum import _core
from ringsum.core.names import by_number, some_of
from ringsum.tools.watch.figures import lately
from ringsum.tools.watch.status import Cause, Finding, Member, Metrics, Ring

_LEAST_STEPS = 3
_LEAST_UNEVENNESS = 1.5
_DELAYED_ACK_SECONDS = 0.04
_SURELY_QUICK_SHARE = 0.08
"""Of the busiest flow's time."""
_LEAST_GAP = 2.0
_LEAST_GAIN = 1.5
_LEAST_SHARE_SAVED, _LEAST_SECONDS_SAVED = 0.15, 0.05
_GROUPS_SHOWN = 4


@dataclass(frozen=True)
class Flow:
    sender: str
    receiver: str
    bytes: float
    busy_s: float


def may_help(metrics: Metrics) -> bool:
    """From one member's figures: steps wait for the network, and more for some flows than most."""
    return (
        len(metrics.recent) >= _LEAST_STEPS
        and lately(metrics, "unevenness") >= _LEAST_UNEVENNESS
        and _is_worthwhile(lately(metrics, "exposed_s"), metrics)
    )


def suggest(ring: Ring, metrics: Metrics, flows: Sequence[Flow]) -> Finding | None:
    members = {member.name: member for member in ring.members}
    flows = [flow for flow in flows if flow.sender in members and flow.receiver in members]
    if {flow.sender for flow in flows} != members.keys():
        return None  # A member that has not answered would look like a group of its own.
    quick_s = _longest_quick(flows)
    groups = _groups(ring.members, flows, quick_s)
    if sum(len({member.machine for member in group}) > 1 for group in groups) < 2:
        return None  # All are near, but for single machines whose own links are slow.

    mean_bytes = sum(flow.bytes for flow in flows) / len(members)
    values = int(mean_bytes * 4 / metrics.bits)
    plan = _core.plan_cost([[*map(len, groups)]], metrics.schedule, metrics.bits, False, values)
    uplink_bytes, then_s = plan.uplink_bytes / plan.mean_bytes * mean_bytes, quick_s
    for names in ({member.name for member in group} for group in groups):
        if leaving := [f for f in flows if f.sender in names and f.receiver not in names]:
            rate = sum(flow.bytes for flow in leaving) / max(1e-3, *(f.busy_s for f in leaving))
            then_s = max(then_s, uplink_bytes / rate)
    now_s = max(flow.busy_s for flow in flows)
    saved = min(now_s - then_s, lately(metrics, "exposed_s"))  # The backward pass hides the rest.
    if now_s < _LEAST_GAIN * then_s or not _is_worthwhile(saved, metrics):
        return None
    return _finding(groups, len(members), lately(metrics, "period_s"), saved)


def _longest_quick(flows: Sequence[Flow]) -> float:
    """The time below the widest gap among the flows' times. With no wide one, all are quick."""
    floor = max(_SURELY_QUICK_SHARE * max(flow.busy_s for flow in flows), _DELAYED_ACK_SECONDS)
    times = sorted([floor, *(max(flow.busy_s, floor) for flow in flows)])
    below, above = max(pairwise(times), key=lambda pair: pair[1] / pair[0])
    return below if above >= _LEAST_GAP * below else times[-1]


def _is_worthwhile(seconds: float, metrics: Metrics) -> bool:
    return seconds >= max(_LEAST_SHARE_SAVED * lately(metrics, "period_s"), _LEAST_SECONDS_SAVED)


def _groups(members: Sequence[Member], flows: Sequence[Flow], quick_s: float) -> list[list[Member]]:
    """Of machines. Two are near if no flow between them was slow, in either direction."""
    machines = {member.name: member.machine for member in members}
    pairs = [(frozenset({machines[f.sender], machines[f.receiver]}), f.busy_s) for f in flows]
    slow = {pair for pair, busy_s in pairs if busy_s > quick_s}
    groups = {machine: frozenset([machine]) for machine in machines.values()}
    for pair in {pair for pair, _ in pairs} - slow:
        if len(apart := {groups[machine] for machine in pair}) > 1:
            groups |= dict.fromkeys(joined := frozenset.union(*apart), joined)
    # A machine may have only slow flows. Then it is of the one group to which it has none.
    large = {group for group in groups.values() if len(group) > 1}
    for machine in [machine for machine, group in groups.items() if len(group) == 1]:
        far = {other for pair in slow if machine in pair for other in pair}
        if len(near := [group for group in large if not group & far]) > 1:
            del groups[machine]
        elif near:
            groups[machine] = near[0]
    found: dict[frozenset[str], list[Member]] = {}
    for member in sorted(members, key=lambda member: by_number(member.name)):
        if member.machine in groups:
            found.setdefault(groups[member.machine], []).append(member)
    return [*found.values()]


def _finding(groups: list[list[Member]], members: int, period: float, saved: float) -> Finding:
    names = [{member.host for member in group} for group in groups]
    if sum(map(len, names)) > len(set.union(*names)):
        names = [{member.name for member in group} for group in groups]
    listed = "; ".join(map(some_of, names[:_GROUPS_SHOWN])) + "; ..." * (len(names) > _GROUPS_SHOWN)
    text = (
        f"racks would cut a step from {period:.2g} s to about {period - saved:.2g} s: "
        f"{len(groups)} groups have slow links between them ({listed})"
    )
    if unplaced := members - sum(map(len, groups)):
        text += f", and the flows do not show which has the other {unplaced}"
    fix = "Give each group its own RINGSUM_RACK at the next launch. --json lists them in full."
    return Finding(Cause.RACKS, text, fix, racks=[sorted(each, key=by_number) for each in names])
