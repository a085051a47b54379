"""A summary in words, for the terminal and for the page."""

from collections.abc import Iterator
from datetime import datetime

from ringsum.core.names import some_of
from ringsum.tools.report.causes import ADVICE, USEFUL, Cause
from ringsum.tools.report.summary import Host, Incident, Summary

_SHOWN = 5
_STANDS_OUT_SHARE = 0.25
_LEAST_SHARE = 0.0005
_WORTH_NAMING_SHARE = 0.001


def lines(summary: Summary) -> Iterator[str]:
    yield f"{summary.job}: {span(summary)}"
    yield f"Goodput {summary.goodput:.1%}. {progress(summary)}"
    if hosts := costly_hosts(summary):
        yield f"{hosts[0].host} cost most. {harm(hosts[0], summary)}"
    yield from summary.remarks
    yield "\nWhere the time went"
    for cause, seconds, share in spending(summary):
        yield f"  {share:6.1%} {duration(seconds):>10}  {cause.label}"
    if hosts:
        yield "\nHosts that cost most"
    for host in hosts[:_SHOWN]:
        yield f"  {duration(host.seconds):>17}  {host.host}: {workers_of(host)}"
    if summary.incidents:
        yield "\nWhat cost most"
    for each in summary.incidents:
        yield (
            f"  {clock(each.began)} {duration(each.seconds):>10}  step {each.step}: "
            f"{cause_of(each.cause).label}. {culprit(each)}"
        ).rstrip()
    if summary.faults:
        yield f"\nWorkers that went: {len(summary.faults):,}. The latest:"
    for gone in summary.faults[-_SHOWN:]:
        yield f"  {clock(gone.time)}  step {gone.step}: {gone.worker} on {gone.host}: {gone.why}"


def span(summary: Summary) -> str:
    zone = datetime.fromtimestamp(summary.ended).astimezone().tzname()
    runs = f" in {summary.runs} runs" if summary.runs > 1 else ""
    length = duration(summary.ended - summary.began)
    return (
        f"{clock(summary.began)} to {clock(summary.ended)} {zone}, {length}{runs}; "
        f"{summary.outcome} at step {summary.step:,}"
    )


def progress(summary: Summary) -> str:
    repeated = f", and {summary.steps_repeated:,} were lost and made again"
    return (
        f"{summary.steps_kept:,} steps of about {duration(summary.step_seconds)} were kept"
        f"{repeated if summary.steps_repeated else ''}."
    )


def costly_hosts(summary: Summary) -> list[Host]:
    """In a long job every host is a little late now and then."""
    least = _WORTH_NAMING_SHARE * (summary.ended - summary.began)
    named = {host for each in summary.incidents for host in each.hosts}
    return [host for host in summary.hosts if host.seconds >= least or host.host in named]


def harm(host: Host, summary: Summary) -> str:
    cause = cause_of(next(iter(host.causes)))
    share = host.seconds / (summary.ended - summary.began)
    return (
        f"It cost {duration(host.seconds)}, or {share:.1%} of the time. "
        f"Most of that: {cause.label.lower()}. {ADVICE[cause]}"
    )


def spending(summary: Summary) -> list[tuple[Cause, float, float]]:
    """The useful causes, and then the largest losses first. Each has its seconds and its share."""
    total = summary.ended - summary.began or 1.0
    spent = [(cause_of(key), value, value / total) for key, value in summary.seconds.items()]
    shown = (each for each in spent if each[2] >= _LEAST_SHARE)
    return sorted(shown, key=lambda each: (each[0] not in USEFUL, -each[1]))


def workers_of(host: Host) -> str:
    """Those that stand out."""
    least = _STANDS_OUT_SHARE * max(host.workers.values())
    return some_of(name for name, seconds in host.workers.items() if seconds >= least)


def culprit(incident: Incident) -> str:
    who = f"{some_of(incident.workers)} on {some_of(incident.hosts)}" if incident.workers else ""
    return ": ".join(filter(None, [who, incident.why]))


def cause_of(key: str) -> Cause:
    return Cause[key.upper()]


def clock(time: float) -> str:
    return f"{datetime.fromtimestamp(time):%b %d %H:%M:%S}"


def duration(seconds: float) -> str:
    for unit, length, least in ("days", 86400, 3), ("h", 3600, 1.5), ("min", 60, 2), ("s", 1, 1):
        if seconds >= least * length:
            return f"{seconds / length:.1f} {unit}"
    return f"{seconds * 1e3:.0f} ms"
