"""`ringsum check` passes the record of a lab's job, and fails it once it has been forged."""

import json
import subprocess
import sys


def forge(entries, how, since):
    steps = [entry for entry in entries if entry["kind"] == "step"]
    middle = steps[len(steps) // 2]
    if how == "other bits":
        middle["digest"] = "0" * 12
    elif how == "a gap":
        entries.remove(middle)
    elif how == "counted twice":
        for step in steps:
            step["tickets"] = [2 * ticket for ticket in step["tickets"]]
    elif how == "a late recovery":
        for entry in entries:
            entry["time"] += 60 * (entry["time"] > since)


def forged_record(stage):
    how = stage.choose("other bits", "a gap", "counted twice", "a late recovery")
    folder, tool = stage.folder / "lab", [sys.executable, "-m", "ringsum"]
    stage.fault("a kill in the lab")
    job = ["lab", "-n", "3", "--record", folder, "--faults", "kill", "--values", "1e4"]
    subprocess.run([*tool, *job, "--seed", str(stage.dice.randrange(1000)), "--allowance", "20"])
    check = [*tool, "check", folder, "--allowance", "20"]
    stage.hold("P97", subprocess.run(check).returncode == 0, "a true record fails")
    faults = [json.loads(line) for line in (folder / "faults.jsonl").read_text().splitlines()]
    since = next(entry["time"] for entry in faults if entry["kind"] == "struck")
    if how == "a late recovery" and not stage.plant:
        for entry in faults:
            entry["time"] += 60 * (entry["time"] > since)
        (folder / "faults.jsonl").write_text("".join(json.dumps(each) + "\n" for each in faults))
    paths = sorted(folder.glob("*.run.jsonl"), key=lambda path: -path.stat().st_size)
    for path in paths[:1] if how in ("other bits", "a gap") else paths:
        entries = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        if not stage.plant and any(entry["kind"] == "step" for entry in entries):
            forge(entries, how, since)
        path.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
    done = subprocess.run(check, capture_output=True, text=True)
    is_caught = done.returncode == 1 and "Traceback" not in done.stderr
    stage.hold("P97", is_caught, f"{how} passes, with {done.returncode}: {done.stdout[-500:]}")


SCENES = [forged_record]
