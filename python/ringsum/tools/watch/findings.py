"""Turns what was seen of a job into sentences that name the culprit, and say what to do."""

import math
import re
import statistics
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import takewhile

from ringsum.core.names import by_number, some_of
from ringsum.tools.watch.status import (
    Absentee,
    Cause,
    Finding,
    Member,
    Metrics,
    Rendezvous,
    Ring,
    State,
)

# Someone is always last. It is late only if it costs this much of a step, in most recent steps.
_LATE_SHARE = 0.2
_LEAST_LATE_SECONDS = 0.05
_LATE_STEPS = 5
_OFTEN_SKIPPED_SHARE = 0.25
_BOTTLENECK_STEPS = 8
_AS_SLOW_SHARE = 0.5
# Two flows may share an end by chance.
_FLOWS_TO_CONVICT = 3
_EMPTY_ROUNDS, _IDLE_SECONDS = 3, 3.0

_Flow = tuple[Member, Member]

_MEND_LINK = "Check its cable, card and switch port."
_FIX_FOR_REASON = {
    "Died": "Start it again under the same name, and it gets its residual back.",
    "Gone": "If its host comes back, start it again under the same name.",
    "Silent": "It is paused, down, or its link is cut or choked. It returns by itself once it can.",
    "Idle": "Its training loop hangs: `ringsum stacks` shows where.",
    "Slow": f"{_MEND_LINK} It returns by itself once probes show the link healthy.",
    "NonFinite": "Check its accelerator and its data, then restart it.",
    "Diverged": "Suspect its memory or its processor.",
}


def of_store(error: OSError) -> Finding:
    if isinstance(error, PermissionError):
        fix = "Set RINGSUM_SECRET here, and for etcd RINGSUM_ETCD_*, as the job's workers have it."
        return Finding(Cause.SECRET, str(error), fix)
    fix = "Check that address, and that the store runs. A ring that has formed steps without it."
    return Finding(Cause.STORE, str(error), fix)


def of_no_answer(job: str, unanswered: Sequence[Mapping[str, str]]) -> tuple[State, Finding]:
    if not unanswered:
        fix = "Start its workers, or give --job the name that they have as RINGSUM_JOB."
        return State.NOT_RUNNING, Finding(Cause.JOB, f"the store knows no job '{job}'", fix)
    alive = [worker for worker in unanswered if not worker["gone"]]
    if not alive:
        fix = "If it was not meant to, read its workers' logs."
        return State.NOT_RUNNING, Finding(Cause.JOB, f"job '{job}' has ended", fix)
    text = "no worker answers; {name}, at {address}: {why}".format(**alive[0])
    fix = "Run this where that address can be reached. If it is wrong, set RINGSUM_ADVERTISE there."
    if "another release" in alive[0]["why"]:
        fix = "Run this command with the job's own release."
    return State.UNREACHABLE, Finding(Cause.JOB, text, fix)


def of_lost_view(job: str) -> Finding:
    text = f"job '{job}' is running, but the store has lost its ring"
    return Finding(Cause.STORE, text, "Its members put that back within two steps.")


def of_rendezvous(rendezvous: Rendezvous) -> Finding:
    missing = _missing(rendezvous)
    text = f"{len(rendezvous.present)} of {rendezvous.workers} workers have arrived"
    text = (
        f"{some_of(missing)} missing: {text}"
        if missing
        else f"{text}: {some_of(rendezvous.present)}"
    )
    fix = "A worker with a wrong secret or address never gets this far: run `ringsum doctor` there."
    return Finding(Cause.MISSING, text, rendezvous.conflict or fix, missing)


def _missing(rendezvous: Rendezvous) -> list[str]:
    """Known only if the workers are named for their ranks, as they are by default."""
    prefix = re.sub(r"\d+$", "", rendezvous.present[0]) if rendezvous.present else ""
    expected = {f"{prefix}{rank}" for rank in range(rendezvous.workers)}
    present = set(rendezvous.present)
    return sorted(expected - present, key=by_number) if present <= expected else []


def of_ring(ring: Ring, metrics: Metrics) -> list[Finding]:
    found = [
        *_of_step(metrics),
        *_of_pace(ring, metrics),
        *_of_skips(metrics),
        *_of_absent(ring),
        *_of_write_offs(ring),
    ]
    if ring.may_be_rolled_back:
        text = "etcd may have come back old, so a view change now needs more survivors"
        fix = (
            "After a restart of etcd this passes within a few steps. If it stays, etcd serves no "
            "/metrics at its client addresses: set RINGSUM_ETCD_METRICS_PORT."
        )
        found.append(Finding(Cause.ROLLBACK, text, fix))
    found.sort(key=lambda finding: list(Cause).index(finding.cause))
    return [_with_hosts(finding, ring) for finding in found]


def _with_hosts(finding: Finding, ring: Ring) -> Finding:
    """It is a host that an operator drains or mends."""
    hosts = {worker.name: worker.host for worker in (*ring.absent, *ring.members)}
    at_fault = {hosts[name] for name in finding.workers if name in hosts}
    if not at_fault or len({*hosts.values()}) < 2:
        return finding
    return replace(finding, text=f"{finding.text} (on {some_of(at_fault)})")


def is_idling(metrics: Metrics) -> bool:
    """Whether the ring keeps making rounds, and the model no step."""
    return metrics.empty_rounds >= _EMPTY_ROUNDS and metrics.seconds_since_commit > _IDLE_SECONDS


def _of_step(metrics: Metrics) -> Iterator[Finding]:
    step = f"step {metrics.step}"
    if is_idling(metrics):
        text = f"no gradient for {step}: {metrics.empty_rounds} rounds in a row have summed none"
        fix = "The data cannot be read, or every gradient is refused. The workers' logs say which."
        yield Finding(Cause.COMPUTE, text, fix)
    if metrics.blocked:
        text, _, fix = metrics.blocked.rpartition("; ")
        yield Finding(Cause.JOB, f"{step} cannot go on: {text or fix}", _sentence(text and fix))
    if metrics.silent:
        text = f"{some_of(metrics.silent)} silent: {step} is waiting"
        fix = "It is paused or cut off. After `heartbeat_timeout` seconds it is evicted."
        yield Finding(Cause.SILENT, text, fix, metrics.silent)
    if awaited := [name for name in metrics.awaited if name not in metrics.silent]:
        text = f"{some_of(awaited)} still computing: {step} is waiting for the gradient"
        fix = "The process lives and its link is well. Look at its training loop and data loader."
        yield Finding(Cause.COMPUTE, text, fix, awaited)
    if late := [name for name in metrics.awaited_in_collective if name not in metrics.silent]:
        text = f"{some_of(late)} still busy: a collective before {step} is waiting"
        fix = "It may be saving, evaluating or replaying. `ringsum stacks` shows where it is."
        yield Finding(Cause.COMPUTE, text, fix, late)


def _of_pace(ring: Ring, metrics: Metrics) -> Iterator[Finding]:
    """A bottleneck makes members finish at different times, which is no evidence on compute."""
    if slow := [member.name for member in ring.members if member.slow]:
        text = f"{some_of(slow)} on a slow link, and kept only because min_workers needs it"
        fix = f"{_MEND_LINK} Meanwhile it owns no stripe and relays nothing."
        yield Finding(Cause.LINK, text, fix, slow)
    elif len(flows := _lasting_bottlenecks(ring, metrics)) > 1:
        yield _of_common_end(ring, flows) or _of_flow(flows[0])
    elif not any(sample.bottleneck for sample in metrics.recent[-_LATE_STEPS:]):
        yield from _of_compute(ring, metrics)


def _lasting_bottlenecks(ring: Ring, metrics: Metrics) -> list[_Flow]:
    """Latest first. A step that a probe disturbed names none, and is known by being as slow."""
    members = {member.name: member for member in ring.members}
    samples = metrics.recent[-_BOTTLENECK_STEPS:][::-1]
    slow_s = next((sample.exposed_s for sample in samples[:2] if sample.bottleneck), math.inf)
    lasting = takewhile(lambda sample: sample.exposed_s >= _AS_SLOW_SHARE * slow_s, samples)
    ends = [sample.bottleneck for sample in lasting if sample.bottleneck]
    return [(members[a], members[b]) for a, b in ends if a in members and b in members]


def _of_common_end(ring: Ring, flows: Sequence[_Flow]) -> Finding | None:
    """Every flow that a slow link holds up has one end behind it."""
    if len(flows) < _FLOWS_TO_CONVICT:
        return None
    machines = set.intersection(*({end.machine for end in flow} for flow in flows))
    racks = set.intersection(*({end.rack for end in flow} for flow in flows))
    sharing = [member.name for member in ring.members if {member.machine} == machines]
    if len(sharing) > 1:
        text = f"{some_of(sharing)} on a slow link, that of their machine {machines.pop()}"
        fix = f"{_MEND_LINK} Workers that share a link stay in the ring: stop them to go faster."
        return Finding(Cause.LINK, text, fix, sharing)
    if len(racks) == 1 and all(a.rack != b.rack for a, b in flows):
        text = f"rack {racks.pop()} holds steps up: the slowest flows all enter or leave it"
        fix = "Suspect its uplink, unless one of its workers is named for a slow link soon."
        return Finding(Cause.NETWORK, text, fix)
    return None


def _of_flow(flow: _Flow) -> Finding:
    ends = [f"{end.name} (rack {end.rack})" if end.rack else end.name for end in flow]
    text = f"the network holds steps up, most of all from {ends[0]} to {ends[1]}"
    fix = "If neither is named for a slow link soon, suspect an uplink or switch between them."
    return Finding(Cause.NETWORK, text, fix)


def _of_compute(ring: Ring, metrics: Metrics) -> Iterator[Finding]:
    delays: dict[str, list[float]] = {}
    for sample in metrics.recent[-_LATE_STEPS:]:
        if sample.late_s >= max(_LEAST_LATE_SECONDS, _LATE_SHARE * sample.period_s):
            delays.setdefault(sample.last_in, []).append(sample.late_s)
    for member in ring.members:
        if len(late := delays.get(member.name, [])) >= _LATE_STEPS - 1:
            text = f"{member.name} computes slowly: {statistics.median(late):.2g} s late each step"
            fix = "Its link is not to blame. Look at its accelerator, data loader and batch size."
            yield Finding(Cause.COMPUTE, text, fix, [member.name])


def _of_skips(metrics: Metrics) -> Iterator[Finding]:
    """One stall costs a worker a step or two, and is not worth a finding."""
    steps = Counter(name for sample in metrics.recent for name in sample.skipped)
    least = max(_LATE_STEPS, len(metrics.recent) * _OFTEN_SKIPPED_SHARE)
    lately = {name for sample in metrics.recent[-_LATE_STEPS:] for name in sample.skipped}
    if names := [name for name, count in steps.items() if count >= least and name in lately]:
        most = max(steps[name] for name in names)
        text = f"{some_of(names)} late: skipped in {most} of the last {len(metrics.recent)} steps"
        fate = "count in later steps" if metrics.repeats_work else "are not trained on"
        fix = f"Those batches {fate}. Look at its accelerator, data loader and batch size."
        yield Finding(Cause.COMPUTE, text, fix, names)


def _of_absent(ring: Ring) -> Iterator[Finding]:
    groups: dict[tuple[str, bool], list[Absentee]] = {}
    for absentee in ring.absent:
        groups.setdefault((absentee.reason, absentee.ever_counted), []).append(absentee)
    for (reason, ever_counted), group in groups.items():
        first, names = min(group, key=lambda a: a.since_step), [a.name for a in group]
        text = f"{some_of(names)} evicted since step {first.since_step}: {first.why}"
        fix = _FIX_FOR_REASON.get(reason, "")
        if reason == "Partitioned" or (reason == "Silent" and not ever_counted):
            fix = (
                f"{first.name} tells the others to dial {first.address}. If that is wrong, set "
                "RINGSUM_LISTEN or RINGSUM_ADVERTISE there. If not, check routes and firewalls."
            )
        yield Finding(Cause.LINK if reason == "Slow" else Cause.EVICTED, text, fix, names)


def _of_write_offs(ring: Ring) -> Iterator[Finding]:
    if ring.write_offs:
        last, others = ring.write_offs[-1], len(ring.write_offs) - 1
        norm = "unknown" if last.norm is None else f"{last.norm:.3g}"
        text = f"the residual of {last.worker} (norm {norm}) was written off at step {last.step}"
        text += f", and {others} more before it" if others else ""
        yield Finding(Cause.WRITE_OFF, text, "A state_dir that outlives the worker prevents this.")


def _sentence(clause: str) -> str:
    return f"{clause[0].upper()}{clause[1:]}." if clause else ""
