"""What a training script shows the test, and how the test tells it to end."""

import json
import os
import socket
import time
from pathlib import Path

ITEMS, BATCH = 60, 2
STEPS, END, RESULT = Path("steps.jsonl"), Path("end"), Path("result.json")
HOLD = Path("hold")
"""While it exists no step ends, as if the step or a save were long."""


def note_step(step, workers):
    line = {"host": socket.gethostname(), "pid": os.getpid(), "step": step, "workers": workers}
    line["process"] = _PROCESS
    with STEPS.open("a") as file:
        file.write(json.dumps(line) + "\n")
    time.sleep(0.2)
    while HOLD.exists():
        time.sleep(0.2)


def note_result(seen, epochs):
    """`seen` is part of the trained state, and counts the times that each item was trained on."""
    draft = Path(_PROCESS)
    draft.write_text(json.dumps({"seen": seen.tolist(), "epochs": epochs}))
    draft.replace(RESULT)


_PROCESS = os.urandom(8).hex()
