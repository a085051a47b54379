"""The report as one page, which needs no other file and runs no script."""

import io
from datetime import datetime
from importlib.resources import files
from typing import Any

import numpy as np
from jinja2 import Environment, StrictUndefined
from matplotlib import dates, rc_context, ticker
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from ringsum.tools.report import text
from ringsum.tools.report.accounts import Accounts
from ringsum.tools.report.causes import USEFUL, Cause
from ringsum.tools.report.reading import Column
from ringsum.tools.report.summary import Summary
from ringsum.tools.report.text import cause_of

_BINS = 360
_INK, _LINE = "#7b8494", "#3d7be0"
"""Both can be read on a light page and on a dark one."""
_LABELS_APART_SHARE = 0.022
_SECONDS_A_DAY = 86400
_SHORTEST_SECONDS = 0.001
"""That a record can tell."""
_STYLE: Any = {
    "svg.fonttype": "none",
    "font.size": 10,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "legend.frameon": False,
    **dict.fromkeys(
        ("text.color", "axes.labelcolor", "axes.edgecolor", "xtick.color", "ytick.color"), _INK
    ),
}


def render(accounts: Accounts, summary: Summary) -> str:
    """Names come from workers, so the template escapes them, and the plots have none."""
    template = (files(__package__) / "page.html").read_text("utf-8")
    environment = Environment(autoescape=True, undefined=StrictUndefined, trim_blocks=True)
    return environment.from_string(template).render(
        summary=summary,
        text=text,
        useful=USEFUL,
        plots=_draw(accounts, summary),
        status_style=(files("ringsum.tools.watch") / "page/page.css").read_text("utf-8"),
    )


def _draw(accounts: Accounts, summary: Summary) -> str:
    """The plots, over one axis of time, as an SVG of the same size for any length of job."""
    bins = np.linspace(summary.began, summary.ended, _BINS + 1)
    with rc_context(_STYLE):
        figure = Figure(figsize=(13, 6.6), layout="constrained")
        shares, steps, pace, members = figure.subplots(4, sharex=True, height_ratios=[5, 3, 3, 1.6])
        _shares(shares, accounts, bins)
        _incidents(shares, summary)
        _steps(steps, accounts, summary, bins)
        _pace(pace, accounts, bins)
        _members(members, accounts, summary, bins)
        zone = datetime.fromtimestamp(summary.ended).astimezone().tzinfo
        members.xaxis.set_major_locator(locator := dates.AutoDateLocator(zone))
        members.xaxis.set_major_formatter(formatter := dates.ConciseDateFormatter(locator, zone))
        formatter.formats[-1] = formatter.zero_formats[-1] = "%H:%M:%S"
        formatter.show_offset = False
        members.set_xlim(bins[0] / _SECONDS_A_DAY, bins[-1] / _SECONDS_A_DAY)
        figure.align_ylabels()
        figure.savefig(svg := io.StringIO(), format="svg", transparent=True)
    return svg.getvalue()[svg.getvalue().index("<svg") :]


def _shares(axes: Axes, accounts: Accounts, bins: Column) -> None:
    below = np.zeros(_BINS)
    for cause, seconds in accounts.seconds.items():
        if seconds.any():
            so_far = np.interp(bins, accounts.edges, np.append(0, np.cumsum(seconds)))
            above = below + np.diff(so_far) / np.diff(bins)
            area = axes.stairs(above, bins / _SECONDS_A_DAY, baseline=below, fill=True)
            area.set(color=cause.colour, linewidth=0, gid=f"share-{cause.key}")
            below = above
    axes.set(ylabel="share of the time", ylim=(0, 1))
    axes.yaxis.set_major_formatter(ticker.PercentFormatter(1))


def _incidents(axes: Axes, summary: Summary) -> None:
    """Their numbers are those of the table. One that would cover another moves to the right."""
    length, place = summary.ended - summary.began, -1.0
    middles = [((e.began + e.ended) / 2 - summary.began) / length for e in summary.incidents]
    for at in np.argsort(middles, kind="stable"):
        place = max(middles[at], place + _LABELS_APART_SHARE)
        colour = cause_of(summary.incidents[at].cause).colour
        axes.annotate(
            str(at + 1),
            (middles[at], 1),
            (place, 1.09),
            "axes fraction",
            arrowprops={"arrowstyle": "-", "color": colour, "shrinkB": 0},
            bbox={"boxstyle": "round", "facecolor": "none", "edgecolor": colour, "linewidth": 1.5},
            horizontalalignment="center",
        )


def _steps(axes: Axes, accounts: Accounts, summary: Summary, bins: Column) -> None:
    ends, step = accounts.edges[1:], accounts.rows["step"]
    axes.plot(bins / _SECONDS_A_DAY, step[_rows_at(accounts, bins, done=True)], color=_LINE)
    if summary.saves:
        times = _thinned([save.time for save in summary.saves], bins)
        saved = step[np.maximum(np.searchsorted(ends, times) - 1, 0)]
        axes.plot(times / _SECONDS_A_DAY, saved, ".", color=Cause.SAVING.colour, label="saved")
        axes.legend(loc="upper left")
    axes.set_ylabel("the model's step")
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.yaxis.set_major_locator(ticker.MaxNLocator(4, integer=True))


def _pace(axes: Axes, accounts: Accounts, bins: Column) -> None:
    periods, is_step = np.diff(accounts.edges), accounts.rows["made"] > 0
    is_step &= accounts.seconds[Cause.STARTING] + accounts.seconds[Cause.RESTART] == 0
    rows, figures = _rows_at(accounts, bins), np.full((2, _BINS), np.nan)
    for at, (first, last) in enumerate(zip(rows, rows[1:] + 1, strict=False)):
        if len(within := periods[first:last][is_step[first:last]]):
            figures[:, at] = np.median(within), within.max()
    axes.set_ylabel("seconds a step")
    if not np.nansum(figures):
        return  # A run's first step has no time of its own, and there has been no other.
    days, figures = bins / _SECONDS_A_DAY, np.maximum(figures, _SHORTEST_SECONDS)
    axes.stairs(figures[1], days, baseline=None, color=Cause.SLOW.colour, label="longest")
    axes.stairs(figures[0], days, baseline=None, color=_LINE, linewidth=1.5, label="median")
    axes.set_yscale("log")
    axes.yaxis.set(major_formatter="{x:g}", minor_formatter=ticker.NullFormatter())
    axes.margins(y=0.35)
    low, high = axes.get_ylim()
    axes.yaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5) if high < 100 * low else (1,)))
    axes.legend(loc="upper left", ncols=2, borderaxespad=0)


def _members(axes: Axes, accounts: Accounts, summary: Summary, bins: Column) -> None:
    members, rows = accounts.rows["members"], _rows_at(accounts, bins)
    counts = members[(rows[:-1] + rows[1:]) // 2]
    axes.stairs(counts, bins / _SECONDS_A_DAY, fill=True, color=_LINE, alpha=0.45)
    days = _thinned([fault.time for fault in summary.faults], bins) / _SECONDS_A_DAY
    top = np.full(len(days), members.max())
    axes.plot(days, top, "v", color=Cause.FAULT.colour, clip_on=False, gid="faults-marked")
    axes.set(ylabel="workers", yticks=[0, members.max()])


def _thinned(times: list[float], bins: Column) -> Column:
    """Those whose marks would not cover one another."""
    return np.take(times, np.unique(np.searchsorted(bins, times) // 3, return_index=True)[1])


def _rows_at(accounts: Accounts, times: Column, *, done: bool = False) -> Column:
    """The row that is under way at each, or the last that is `done`."""
    rows = np.searchsorted(accounts.edges[1:], times, "right") - done
    return np.clip(rows, 0, len(accounts.edges) - 2)
