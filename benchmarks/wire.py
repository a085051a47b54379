"""Times the steps that the network decides, and says where their exposed time goes.

    python -m benchmarks.wire [--trace] [ROW...] [-- OPTIONS OF `ringsum bench`]

Rows with a rate need root. With `--trace`, a second run gives the milliseconds from the end of the
compute until the last worker had handed in, encoded, voted, committed and returned.
"""

import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from statistics import median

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
USUAL = "--warmup=4", "--steps=7"
STAGES = "finish", "encode", "ready", "commit", "exposed"


def bench(*options):
    command = [sys.executable, "-m", "ringsum", "bench", "--json", *USUAL, *options]
    if (run := subprocess.run(command, capture_output=True, text=True)).returncode:
        sys.exit(run.stderr)
    results = [json.loads(line) for line in run.stdout.splitlines()]
    assert not any(result["wrong"] for result in results), results
    return results


def stages(events):
    """The median over steps of when each stage had ended everywhere, and the codec's share."""
    ends, codec = defaultdict(lambda: defaultdict(float)), defaultdict(float)
    for event in (event for event in events if "ts" in event):
        step, name = ends[event["args"]["step"]], event["name"]
        step[name] = max(step[name], event["ts"] + event.get("dur", 0))
        if name == "exposed":
            step["computed"] = event["ts"]
        if name in ("encode", "decode"):
            codec[event["pid"], event["args"]["step"]] += event["dur"]
    steps = [*ends.values()][4:]
    late = {name: median(step[name] - step["computed"] for step in steps) for name in STAGES}
    return late | {"in the codec": median(codec.values())}


def main(words):
    at = words.index("--") if "--" in words else len(words)
    for row in [word for word in words[:at] if word != "--trace"] or ROWS:
        options = *ROWS[row].split(), *words[at + 1 :]
        for result in bench(*options):
            times = (result[f"{key}_seconds"] * 1e3 for key in ("median", "worst", "cpu"))
            print(row, "{:.1f} ms, worst {:.0f}, CPU {:.0f}".format(*times), flush=True)
        if "--trace" in words[:at]:
            with tempfile.NamedTemporaryFile() as file:
                bench(*options, "--steps=3", f"--trace={file.name}")
                found = stages(json.load(file)["traceEvents"])
            print("  " + ", ".join(f"{name} {us / 1e3:.1f}" for name, us in found.items()))


if __name__ == "__main__":
    main(sys.argv[1:])
