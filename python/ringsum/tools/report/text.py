"""A summary in words, for the terminal and for the page."""

from collections.abc import Iterator
from datetime import datetime

from ringsum.core.names import some_of
from ringsum.tools.report.causes import USEFUL, Cause
from ringsum.tools.report.summary import Host, Incident, Summary

_HOSTS_SHOWN = 5
_WORKERS_SHOWN = 3
_LEAST_SHARE = 0.0005
_WORTH_NAMING_SHARE = 0.001


def lines(summary: Summary) -> Iterator[str]:
    yield f"{summary.job}: {span(summary)}"
    yield f"Goodput {summary.goodput:.1%}. {progress(summary)}"
    yield verdict(summary)
    yield from summary.remarks
    yield "\nWhere the time went"
    for cause, seconds, share in spending(summary):
        yield f"  {share:6.1%} {duration(seconds):>10}  {cause.label}"
    if summary.hosts:
        yield "\nHosts that cost most"
    for host in summary.hosts[:_HOSTS_SHOWN]:
        yield f"  {duration(host.seconds):>17}  {host.host}: {workers_of(host)}"
    if summary.incidents:
        yield "\nWhat cost most"
    for each in summary.incidents:
        yield (
            f"  {clock(each.began)} {duration(each.seconds):>10}  step {each.step}: "
            f"{cause_of(each.cause).label}. {culprit(each)}"
        ).rstrip()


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


def worst_host(summary: Summary) -> Host | None:
    least = _WORTH_NAMING_SHARE * (summary.ended - summary.began)
    return next((host for host in summary.hosts if host.seconds >= least), None)


def verdict(summary: Summary) -> str:
    if not (host := worst_host(summary)):
        return f"No host cost the job as much as {_WORTH_NAMING_SHARE:.1%} of its time."
    return (
        f"{host.host} cost most: {duration(host.seconds)}, or "
        f"{host.seconds / (summary.ended - summary.began):.1%} of the time. The largest part: "
        f"{cause_of(next(iter(host.causes))).label.lower()}."
    )


def spending(summary: Summary) -> list[tuple[Cause, float, float]]:
    """The useful causes, and then the largest losses first. Each has its seconds and its share."""
    total = summary.ended - summary.began or 1.0
    spent = [(cause_of(key), value, value / total) for key, value in summary.seconds.items()]
    shown = (each for each in spent if each[2] >= _LEAST_SHARE)
    return sorted(shown, key=lambda each: (each[0] not in USEFUL, -each[1]))


def workers_of(host: Host) -> str:
    costs = [f"{name} {duration(seconds)}" for name, seconds in host.workers.items()]
    more = f" and {len(costs) - _WORKERS_SHOWN} more" if len(costs) > _WORKERS_SHOWN else ""
    return ", ".join(costs[:_WORKERS_SHOWN]) + more if len(costs) > 1 else next(iter(host.workers))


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
