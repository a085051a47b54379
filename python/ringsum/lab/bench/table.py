"""Results as text, in the manner of nccl-tests, whose columns come first."""

from collections.abc import Callable
from typing import NamedTuple

from ringsum.lab.bench.result import Result


class _Column(NamedTuple):
    title: str
    unit: str
    width: int
    style: str
    value: Callable[[Result], object]


_COLUMNS = [
    _Column("size", "(B)", 11, "d", lambda r: 4 * r.job.values),
    _Column("count", "(values)", 10, "d", lambda r: r.job.values),
    _Column("backend", "", 11, "s", lambda r: r.job.backend.value),
    _Column("schedule", "", 8, "s", lambda r: r.schedule),
    _Column("time", "(ms)", 9, ".2f", lambda r: r.median_seconds * 1e3),
    _Column("algbw", "(GB/s)", 6, ".3f", lambda r: r.algbw_gbytes),
    _Column("busbw", "(GB/s)", 6, ".3f", lambda r: r.busbw_gbytes),
    _Column("#wrong", "", 6, "d", lambda r: r.wrong),
    _Column("slow 1%", "(ms)", 9, ".2f", lambda r: r.slowest_percent_seconds * 1e3),
    _Column("worst", "(ms)", 9, ".2f", lambda r: r.worst_seconds * 1e3),
    _Column("floor", "(x)", 6, ".2f", lambda r: r.floor_multiple),
    _Column("compr.", "(x)", 6, ".2f", lambda r: r.compression),
    _Column("error", "", 7, ".2g", lambda r: r.error),
    _Column("cpu", "(ms)", 7, ".1f", lambda r: r.cpu_seconds * 1e3),
    _Column("memory", "(MB)", 7, ".0f", lambda r: r.memory_bytes / 1e6),
]

HEADER = "\n".join(
    [
        "# time is exposed time, the median step; floor is time over the wire floor;",
        "# error is the last step's squared error over its energy; cpu is for a worker and a step;",
        "# memory is a worker's peak beyond its gradient.",
        "#" + " ".join(column.title.rjust(column.width) for column in _COLUMNS),
        "#" + " ".join(column.unit.rjust(column.width) for column in _COLUMNS),
    ]
)


def row(result: Result) -> str:
    cells = []
    for column in _COLUMNS:
        value = column.value(result)
        cells.append(("-" if value is None else format(value, column.style)).rjust(column.width))
    return " " + " ".join(cells)
