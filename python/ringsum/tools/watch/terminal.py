"""Draws a status in a terminal: what is wrong first, then the figures, then the ring by rack."""

from collections import Counter
from collections.abc import Iterator

from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from ringsum.core.names import some_of
from ringsum.tools.watch.figures import FIGURES, deadline_advice, where_time_goes
from ringsum.tools.watch.status import Cause, State, Status

# Beyond this many racks, those where all is well are only counted.
_RACKS_SHOWN = 16
_SKIPPED_SHOWN = 5
_TRANSFERS_SHOWN = 4
# Each has a letter too, for those who see no colour.
_MARKS = {
    None: ("·", "green"),
    Cause.SILENT: ("S", "bold red"),
    Cause.LINK: ("L", "bold magenta"),
    Cause.COMPUTE: ("C", "bold yellow"),
    Cause.EVICTED: ("X", "bold red"),
}


def draw(status: Status) -> RenderableType:
    parts = [
        headline(status),
        _findings(status),
        _transfers(status),
        _figures(status),
        _time(status),
        _skips(status),
        _racks(status),
    ]
    return Group(*(line for part in parts if part for line in (part, "")))


def headline(status: Status) -> Text:
    colour = "green" if status.state is State.STEPPING else "red"
    state = (f" {status.state.value.upper()} ", f"bold reverse {colour}")
    return Text.assemble(state, (f" {status.job}", "bold"), f"  {summary(status)}")


def summary(status: Status) -> str:
    ring, metrics = status.ring, status.metrics
    if not (ring and metrics):
        return f"at {status.coordinator}"
    return (
        f"step {metrics.step}, last commit {metrics.seconds_since_commit:.1f} s ago; "
        f"{len(ring.members)} of {ring.workers} workers (min {ring.min_workers}) "
        f"in ring {ring.number}; {metrics.schedule}, {metrics.bits} bits"
    )


def _findings(status: Status) -> Table | None:
    table = Table.grid(padding=(0, 2))
    for finding in status.findings:
        _, style = _MARKS.get(finding.cause, ("", "bold red"))
        table.add_row(Text(finding.cause.value, style), Text(finding.text, "bold"))
        table.add_row("", Text(finding.fix, "dim"))
    return table if status.findings else None


def _transfers(status: Status) -> Text:
    """The slowest first."""
    transfers = sorted(status.transfers, key=lambda transfer: transfer.done_bytes)
    lines = [str(transfer) for transfer in transfers[:_TRANSFERS_SHOWN]]
    if others := len(transfers) - len(lines):
        lines.append(f"and so are {others} more")
    return Text("\n".join(lines), "cyan")


def _figures(status: Status) -> Table | None:
    known = [(figure, value) for figure in FIGURES if (value := figure.now(status)) is not None]
    table = Table.grid(padding=(0, 3))
    table.add_row(*(Text(figure.label, "dim") for figure, _ in known))
    table.add_row(*(f"{value:.3g}{figure.unit}" for figure, value in known))
    return table if known else None


def _time(status: Status) -> Text | None:
    if not (status.metrics and (parts := where_time_goes(status.metrics))):
        return None
    advice = deadline_advice(status.metrics)
    return Text.assemble(("a step's time  ", "dim"), parts, advice and f"\n{advice}")


def _skips(status: Status) -> Text | None:
    if not (status.metrics and status.metrics.skips):
        return None
    skips = Counter(status.metrics.skips)
    most = ", ".join(f"{name} in {steps}" for name, steps in skips.most_common(_SKIPPED_SHOWN))
    rest = f", and {len(skips) - _SKIPPED_SHOWN} more" if len(skips) > _SKIPPED_SHOWN else ""
    cost = f"; stragglers have cost {status.metrics.stragglers_s:.3g} s"
    return Text.assemble(("steps skipped  ", "dim"), most, rest, cost)


def _racks(status: Status) -> Table | None:
    racks = status.racks()
    table = Table.grid(padding=(0, 2))
    for column in range(3):
        table.add_column(overflow="fold", max_width=64 if column == 1 else None)
    shown = [rack for rack in racks if len(racks) <= _RACKS_SHOWN or any(racks[rack].values())]
    for rack in shown[:_RACKS_SHOWN]:
        marks = Text.assemble(*(_MARKS[cause] for cause in racks[rack].values()))
        table.add_row(Text(rack or "ring", "dim"), marks, Text("; ".join(_blamed(racks[rack]))))
    if troubled := shown[_RACKS_SHOWN:]:
        table.add_row("", f"and trouble in {len(troubled)} more racks")
    if well := len(racks) - len(shown):
        table.add_row("", Text(f"all is well in {well} racks", "green"))
    return table if racks else None


def _blamed(workers: dict[str, Cause | None]) -> Iterator[str]:
    for cause in Cause:
        if names := [name for name in workers if workers[name] is cause]:
            yield f"{some_of(names)}: {cause.value}"
