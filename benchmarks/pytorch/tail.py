"""Where a step's exposed time goes: python -m benchmarks.pytorch.tail TRACE

The trace is that of `ringsum bench --backend torch --trace`. Each figure is the median of the steps
of a run, on the worker that ended last.
"""

import json
from collections import defaultdict
from pathlib import Path
from statistics import median

import typer

PARTS = "the passes' delay", "to finish", "to the last decode", "to the commit", "to the return"


def moments(events: list[dict]) -> list[float]:
    """When the compute alone would have ended, and the end of each of the parts."""
    last = defaultdict(float)
    for event in events:
        if not event["args"].get("tensor", "").startswith("("):
            last[event["name"]] = max(last[event["name"]], event["ts"] + event.get("dur", 0))
    return [last[name] for name in ("backward", "add", "finish", "decode", "commit", "exposed")]


def main(trace: Path, warmup: int = 3) -> None:
    steps = defaultdict(lambda: defaultdict(list))
    for event in json.loads(trace.read_text())["traceEvents"]:
        if event["args"].get("step", -1) >= warmup:
            steps[event["args"]["step"]][event["pid"]].append(event)
    slowest = [max(map(moments, each.values()), key=lambda x: x[-1]) for each in steps.values()]
    spans = (median(each[at + 1] - each[at] for each in slowest) for at in range(len(PARTS)))
    print(", ".join(f"{part} {us / 1e3:.1f} ms" for part, us in zip(PARTS, spans, strict=True)))


if __name__ == "__main__":
    typer.run(main)
