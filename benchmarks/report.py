"""A row's result as Markdown: a line for each case, then each target, met or missed."""

from collections.abc import Iterator

from benchmarks.results import RowResult
from benchmarks.rows import Row, Target

_HEADINGS = [
    "case",
    "schedule, bits",
    "exposed (ms)",
    "worst run (ms)",
    "over floor",
    "compression",
    "CPU (s)",
    "memory (MB)",
    "command",
]


def markdown(name: str, row: Row, result: RowResult) -> str:
    lines = [f"### {name}: {row.title}", "", _line(_HEADINGS), _line(["---"] * len(_HEADINGS))]
    lines += [_line(list(_cells(result, case))) for case in result.runs]
    lines += ["", *(f"- **FAILED:** `{result.commands[case]}`" for case in result.failed)]
    lines += [f"- {_verdict(target, result)}" for target in row.targets]
    return "\n".join([*lines, ""])


def _cells(result: RowResult, case: str) -> Iterator[str]:
    runs = result.runs[case]
    first = runs[0]
    yield case
    yield f"{first['schedule']}, {first['job']['bits']}" if first["schedule"] else ""
    yield f"{result.figure(case, 'median_seconds') * 1e3:.1f}"
    yield f"{max(run['median_seconds'] for run in runs) * 1e3:.1f}"
    for name in ["floor_multiple", "compression"]:
        yield f"{result.figure(case, name):.2f}x" if first[name] else ""
    yield f"{result.figure(case, 'cpu_seconds'):.3f}"
    yield f"{result.figure(case, 'memory_bytes') / 1e6:.0f}"
    yield f"`{result.commands[case]}`"


def _verdict(target: Target, result: RowResult) -> str:
    limit = f"at least {target.at_least}" if target.at_least else f"at most {target.at_most}"
    try:
        value = target.value(result.figure)
    except KeyError:
        return f"{target.claim} ({limit}): not measured"
    verdict = "met" if target.is_met_by(value) else "**missed**"
    return f"{target.claim} ({limit}): {value:.3g}, {verdict}"


def _line(cells: list[str]) -> str:
    return "| " + " | ".join(cells) + " |"
