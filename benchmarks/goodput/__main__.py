"""`python -m benchmarks.goodput ROW...`. It needs root, and the largest rows 32 idle cores.

To measure another release, copy this folder into its checkout.
"""

import json
import math
import pickle
import statistics
import sys
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated, Any

import typer
from ringsum.lab import Fleet

from benchmarks.goodput.links import Links
from benchmarks.goodput.rows import ROWS, STEP_SECONDS, Row

MOST_STEP = 1.05 * STEP_SECONDS
"""Of compute for each worker, on average. Larger steps would hide the sum for nothing."""
MOST_ERROR, LEAST_COSINE = 1.5, 0.25
"""Of a mean, against the true one. Chance gives a cosine of 0.06, and a lost divisor any error."""
DRAWN_SECONDS = 0.6

Steps = dict[int, list[dict[str, Any]]]


def run(row: Row, seed: int, *, draws_links: bool = False) -> Steps:
    """Returns what each worker wrote of each step."""
    with TemporaryDirectory(dir="/dev/shm") as path:
        (folder := Path(path)).joinpath("row").write_bytes(pickle.dumps((row, seed)))
        command = [sys.executable, "-m", f"{__package__}.worker", path]
        options = {"topology": row.topology, "env": {"OMP_NUM_THREADS": "1"}, "output": say}
        with Fleet(command, row.workers, **options) as fleet, ExitStack() as stack:
            if links := draws_links and Links(fleet.network):
                stack.enter_context(links.watching())
            fleet.start()
            while any(worker.running for worker in fleet.workers.values()):
                made = len(read(folder))
                time.sleep(0.5)
                if made == row.warm_up + row.steps:
                    break  # The last save would only take time.
                if row.faults and made >= row.warm_up:
                    row.faults(fleet, seed)
        steps = read(folder)
        if links:
            links.draw([*map(time_of, steps.values())][row.warm_up :], DRAWN_SECONDS)
        items = {tuple(batch): its for batch, its in lines_of(folder, "batches")}
        for line in (line for lines in steps.values() for line in lines if "batches" in line):
            line["batches"] = [items[tuple(batch)] for batch in line["batches"]]
        show_split([each["ringsum"] for each in lines_of(folder, "log")][row.warm_up :])
        return steps


def time_of(lines: list[dict[str, Any]]) -> float:
    return statistics.median(line["at"] for line in lines)


def show_split(logged: list[dict[str, float]]) -> None:
    """Earlier releases log none of it."""
    keys = [f"{part}_seconds" for part in ("data", "compute", "others", "sum", "update")]
    if logged := [each for each in logged if each.get(keys[0], math.nan) >= 0]:
        medians = (1e3 * statistics.median(each[key] for each in logged) for key in keys)
        print("ms:", *(f"{key[:-8]} {ms:.0f}," for key, ms in zip(keys, medians, strict=True)))


def say(name: str, line: str, is_error: bool) -> None:
    if is_error and name in ("w0", "w1"):
        print(name, line[:300], file=sys.stderr)


def lines_of(folder: Path, kind: str) -> Iterator[Any]:
    for file in folder.glob(f"*.{kind}"):
        yield from map(json.loads, file.read_text().split("\n")[:-1])


def read(folder: Path) -> Steps:
    steps = defaultdict(list)
    for line in lines_of(folder, "steps"):
        steps[line["step"]].append(line)
    return dict(sorted(steps.items()))


def wrong_answers(row: Row, seed: int, steps: Steps) -> list[str]:
    wrong, counts = [], Counter[int]()
    for step, lines in steps.items():
        if len({line["model"] for line in lines}) > 1:
            wrong.append(f"the models differ after step {step}")
        if not (line := next((line for line in lines if "batches" in line), None)):
            wrong.append(f"no worker has listed the batches of step {step}")
            continue
        counts.update(item for items in line["batches"] for item in items)
        if line["ticket"] != sum(zlib.crc32(repr(items).encode()) for items in line["batches"]):
            wrong.append(f"step {step} has summed other batches than it lists")
        cost = sum(row.cost(row, seed, items) for items in line["batches"])
        if abs(line["seconds"] - cost) > 1e-3 * cost:
            wrong.append(f"the batches of step {step} have not cost what their data says")
        if not (line["error"] < MOST_ERROR and line["cosine"] > LEAST_COSINE):
            wrong.append(f"the mean of step {step} is off by {line['error']:.2f} of its norm")
    if max(counts.values(), default=0) > 1:
        wrong.append("an item has counted twice")
    return wrong


def report(name: str, row: Row, seed: int, steps: Steps) -> bool:
    """Returns whether all answers were right."""
    if [*steps] != [*range(row.warm_up + row.steps)]:
        print(f"{name}: the job has ended after {len(steps)} steps")
        return False
    wrong = wrong_answers(row, seed, steps)
    timed = [lines for step, lines in steps.items() if step >= row.warm_up - 1]
    ends = [*map(time_of, timed)]
    periods = [later - earlier for earlier, later in pairwise(ends)]
    cost = sum(lines[0]["seconds"] for lines in timed[1:]) / row.workers
    if cost / len(periods) > MOST_STEP:
        wrong.append(f"the mean step has {cost / len(periods):.3f} s of compute, which is too much")
    errors = [line["error"] for lines in timed for line in lines]
    print(
        f"{name}: {row.workers} workers, {row.values:.2g} values, seed {seed}: "
        f"step {statistics.median(periods):.3f} s, longest {max(periods):.3f}, "
        f"mean {statistics.mean(periods):.3f}, "
        f"compute {cost / len(periods):.3f}, error {statistics.mean(errors):.2f}, "
        f"{len(wrong)} wrong, goal {row.goal:.0%}, goodput {cost / sum(periods):.1%}",
        *wrong[:10],
        sep="\n",
        flush=True,
    )
    return not wrong


def main(
    names: Annotated[list[str], typer.Argument(help=", ".join(ROWS))],
    seed: Annotated[int | None, typer.Option(help="By default a new one.")] = None,
    workers: int | None = None,
    values: float | None = None,
    steps: int | None = None,
    links: Annotated[bool, typer.Option(help="Draw how full the links are.")] = False,
) -> None:
    seed, are_right = time.time_ns() % 1_000_000 if seed is None else seed, []
    given = {"workers": workers, "values": values, "steps": steps}
    for name in names:
        row = replace(ROWS[name], **{key: int(value) for key, value in given.items() if value})
        are_right.append(report(name, row, seed, run(row, seed, draws_links=links)))
    raise typer.Exit(int(not all(are_right)))


if __name__ == "__main__":
    typer.run(main)
