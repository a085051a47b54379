"""Holds `ringsum plan --measure` against `ringsum bench`. Needs root, and 32 idle cores.

    python -m benchmarks.forecast ["OPTIONS OF `ringsum bench`"...]

All workers share this machine, so each is planned with its share of the cores. A core is slower
the more of its neighbours are busy, so the plan measures on as many as the row has threads.
"""

import json
import os
import subprocess
import sys
from functools import cache

from ringsum.tools.forecast import FleetSpec

from benchmarks.wire import TORCH, bench

# None of these was used to find the forecast's constants: see journal/the-forecast.md.
ROWS = [
    f"-n 2 --values 1.2e9 {TORCH}",
    f"-n 2 --values 1.2e9 --threads 2 {TORCH}",
    f"-n 64 --rate 100mbit --values 12e6 {TORCH}",
    "-n 16 --rate 1gbit --values 120e6 --forward 1.25 --backward 0.25",
    "-n 256 --rate 100mbit --values 12e6",
]
CORES = sorted(os.sched_getaffinity(0))
LOOPBACK_RATE = 100e9


def plan(*options: str, cores: int = len(CORES)) -> dict[str, float]:
    command = ["taskset", "-c", ",".join(map(str, CORES[:cores])), sys.executable, "-m", "ringsum"]
    return dict(json.loads(subprocess.check_output([*command, "plan", "--json", *options])))


@cache
def slowness(cores: int) -> float:
    return plan("-n2", "--values=1e6", "--rate=1gbit", "--measure", cores=cores)["slowness"]


def compare(row: str) -> str:
    (result,) = bench(*row.split())
    job, rate = result["job"], result["link_rate"] or LOOPBACK_RATE
    threads = FleetSpec(job["workers"], job["values"], rate, threads=job["threads"]).codec_threads
    slow = slowness(min(len(CORES), job["workers"] * threads))
    options = {key: job[key] for key in ("workers", "values", "backward", "micro_batches", "bits")}
    options |= {"rate": f"{rate / 1e6:g}mbit", "threads": threads, "slowness": slow}
    options |= {"cores": len(CORES) / job["workers"]}
    words = [f"--{key.replace('_', '-')}={value}" for key, value in options.items() if value]
    planned = plan(*words, *["--numpy"] * (job["backend"] == "ringsum"))
    exposed, expected = result["median_seconds"], planned["exposed_seconds"]
    return (
        f"{row.replace(TORCH, 'torch')}: {1e3 * exposed:.0f} ms, planned {1e3 * expected:.0f} "
        f"({expected / exposed - 1:+.0%}); CPU {result['cpu_seconds']:.3g} s, "
        f"planned {planned['core_seconds']:.3g}; slowness {slow:.2f}"
    )


if __name__ == "__main__":
    for row in sys.argv[1:] or ROWS:
        print(compare(row), flush=True)
