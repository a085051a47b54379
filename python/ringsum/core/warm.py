"""How a warm spare's script is told its place, which it lacks when it starts."""

import json
import os
import signal
import time
from collections.abc import Mapping
from pathlib import Path

WARM = "_RINGSUM_WARM"
"""Names the file in which the variables of that place will appear."""
_LOOK_EVERY_SECONDS = 0.05


def give_a_place(path: str, variables: Mapping[str, str]) -> None:
    (draft := Path(f"{path}.draft")).write_text(json.dumps(variables))
    draft.rename(path)


def await_a_place() -> None:
    """Returns at once in any other process."""
    if path := os.environ.get(WARM):
        _end_unless_the_command()
        while not os.path.exists(path):
            time.sleep(_LOOK_EVERY_SECONDS)
        variables = json.loads(Path(path).read_text())
        if "RINGSUM_REPLICA" in variables:  # Its processes have ranks of their own.
            del variables["RANK"]
        os.environ.update(variables | {WARM: ""})


def _end_unless_the_command() -> None:
    """A shell around this script would never learn its rank, and so skip what rank 0 must do.

    Each command leads a session. For a replica, that is the parent of its processes.
    """
    if (leader := os.getsid(0)) != (os.getppid() if os.getenv("RINGSUM_REPLICA") else os.getpid()):
        os.write(2, b"ringsum: a spare stays warm only if its command is the script itself\n")
        for group in leader, os.getpgrp():
            os.killpg(group, signal.SIGKILL)
