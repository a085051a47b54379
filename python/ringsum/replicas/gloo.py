"""Keeps Gloo's threads from aborting a process whose script ends straight after a collective.

Such a thread lets go of a collective's tensors after its caller has gone on, and needs the GIL for
that. If the interpreter has ended by then, the process aborts. `destroy_process_group()` would wait
for the thread, but FSDP and ZeRO keep their group alive.
"""

import time
from contextlib import suppress
from pathlib import Path

_SECONDS_BETWEEN_LOOKS, _MOST_SECONDS = 0.02, 10.0


def wait_until_idle() -> None:
    """A thread that sleeps at two looks, and has not run between them, is not after the GIL."""
    deadline, earlier = time.monotonic() + _MOST_SECONDS, None
    while (threads := _look()) and time.monotonic() < deadline:
        if threads == earlier and all(is_asleep for is_asleep, _ in threads):
            return
        earlier = threads
        time.sleep(_SECONDS_BETWEEN_LOOKS)


def _look() -> list[tuple[bool, list[str]]]:
    """Whether each thread sleeps, and how often it has stopped running."""
    found = []
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            lines = (thread / "status").read_text(errors="replace").splitlines()
            if "Name:\tpt_gloo_runloop" in lines:
                switches = [line for line in lines if "ctxt_switches" in line]
                found.append(("State:\tS (sleeping)" in lines, switches))
    return found
