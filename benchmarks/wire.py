"""Times the steps that the network decides, and says where their exposed time goes.

    python -m benchmarks.wire [--trace] [ROW...] [-- OPTIONS OF `ringsum bench`]

Rows with a rate need root. With `--trace`, each row also gives the milliseconds from the end of the
compute until workers had handed in, encoded, voted, committed and returned, and when each tenth of
the bytes and of the codec's work was done.
"""

import json
import subprocess
import sys
import tempfile
from collections import defaultdict

import numpy as np

TORCH = "--backend torch --forward 0.5 --backward 1.0"
ROWS = {
    "latency": f"-n 64 --rate 100mbit --values 12e6 {TORCH}",
    "short-pass": "-n 16 --rate 1gbit --values 120e6 --forward 1.25 --backward 0.25",
    "crowd": "-n 256 --rate 100mbit --values 12e6",
    "blocking": "-n 64 --rate 100mbit --values 12e6",
    "tail": f"-n 2 --values 1.2e9 {TORCH}",
    "fast": "-n 2 --rate 25gbit --values 1.2e9",
    "fast-flush": "-n 2 --rate 25gbit --values 300e6 --bits 32",
    "unshaped-flush": "-n 2 --values 300e6 --bits 32",
    "tiny": "-n 16 --values 1024 --steps 500",
}
WARMUP = 4
USUAL = f"--warmup={WARMUP}", "--steps=7"
STAGES = "finish", "encode", "ready", "commit", "exposed"


def bench(*options):
    command = [sys.executable, "-m", "ringsum", "bench", "--json", *USUAL, *options]
    if (run := subprocess.run(command, capture_output=True, text=True)).returncode:
        sys.exit(run.stderr)
    results = [json.loads(line) for line in run.stdout.splitlines()]
    assert not any(result["wrong"] for result in results), results
    return results


def stages(events):
    """Medians over steps: when each stage had ended on the first, median and last worker."""
    ends, work = defaultdict(lambda: defaultdict(float)), defaultdict(list)
    events = [event for event in events if "ts" in event and event["args"]["step"] >= WARMUP]
    computed = {it["args"]["step"]: it["ts"] for it in events if it["name"] == "exposed"}
    for event in events:
        name, step, worker = event["name"], event["args"]["step"], event["pid"]
        end = (event["ts"] + event.get("dur", 0) - computed[step]) / 1e3
        ends[name, step][worker] = max(ends[name, step][worker], end)
        if name in ("write", "encode", "decode"):
            work[name].append((end, event["args"].get("bytes") or event.get("dur", 0)))
    for name in STAGES:
        spread = [np.percentile([*ends[name, step].values()], [0, 50, 100]) for step in computed]
        yield name + " {:.1f} {:.1f} {:.1f}".format(*np.median(spread, axis=0))
    for name, parts in work.items():
        times, amounts = np.transpose(sorted(parts))
        tenths = times[amounts.cumsum().searchsorted(np.arange(10) * amounts.sum() / 10)]
        each = len(computed) * len(ends["exposed", WARMUP])
        total = f"{amounts.sum() / each / 1e3:.0f} {'kB' if name == 'write' else 'ms'}"
        yield f"{len(parts) // each} of {name}, {total}, tenths from {tenths.round().astype(int)}"


def main(words):
    at = words.index("--") if "--" in words else len(words)
    for row in [word for word in words[:at] if word != "--trace"] or ROWS:
        options = *ROWS[row].split(), *words[at + 1 :]
        with tempfile.NamedTemporaryFile() as file:
            tracing = ["--steps=3", f"--trace={file.name}"] * ("--trace" in words[:at])
            for result in bench(*tracing, *options):
                times = (result[f"{key}_seconds"] * 1e3 for key in ("median", "worst", "cpu"))
                print(row, "{:.1f} ms, worst {:.0f}, CPU {:.0f}".format(*times), flush=True)
            if tracing:
                print("  " + "; ".join(stages(json.load(file)["traceEvents"])), flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
