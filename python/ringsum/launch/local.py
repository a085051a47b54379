"""A whole job on this machine, which needs no agent: its crew decides everything by itself."""

import json
import os
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from ringsum import _core
from ringsum.core.errors import BROKEN
from ringsum.core.names import some_of
from ringsum.launch.crew import STUCK_AFTER_SECONDS, Crew
from ringsum.launch.supervisor import Supervisor

_LOOK_EVERY_SECONDS = 0.5

Look = Callable[[], dict[str, Any] | None]


def identity() -> dict[str, str]:
    """The job's name and secret, unless the user has given them."""
    return {
        "RINGSUM_JOB": os.environ.get("RINGSUM_JOB", "run"),
        "RINGSUM_SECRET": os.environ.get("RINGSUM_SECRET") or secrets.token_urlsafe(32),
        "RINGSUM_GENERATION": "0",
    }


def look(url: str, job: str, secret: str) -> dict[str, Any] | None:
    """The job's status as the native observer gives it, or None if the store is down."""
    with suppress(ConnectionError):
        return dict(json.loads(_core.Observer(url, job, secret).look()))
    return None


def run(crew: Crew, supervisor: Supervisor, look: Look) -> int:
    """Tends a crew to its end, and returns its code."""
    crew.tend()
    not_stuck_at = time.monotonic()
    while not crew.is_done:
        if not (crew.code == BROKEN and crew.is_stuck and crew.is_live) or crew.is_stopping:
            not_stuck_at = time.monotonic()
        elif time.monotonic() - not_stuck_at > STUCK_AFTER_SECONDS:
            crew.say("the ring needs a worker that is never restarted, so the others are ended")
            crew.ask_to_stop(crew.grace)
        if crew.has_quit_on_a_warning:
            crew.ask_to_stop(crew.grace, spares_savers=True)
        if not crew.is_lost and _is_stranded(crew, look):
            ended = (worker.name for worker in crew.workers if not worker.running)
            crew.say(f"no ring can form without {some_of(ended)}, so the others are ended")
            crew.dismiss(1)
        else:
            supervisor.wait_for_an_exit(0.1 if crew.is_lost else _LOOK_EVERY_SECONDS)
        crew.tend()
    return crew.code


def _is_stranded(crew: Crew, look: Look) -> bool:
    """Whether all that still run wait at a rendezvous, for workers that will not come."""
    workers = [worker for worker in crew.workers if worker.running]
    if len(workers) in (0, len(crew.workers)):
        return False
    if not crew.is_stuck and any(worker.starts == 1 for worker in workers):
        return False
    names, waiting = {worker.name for worker in workers}, (look() or {}).get("rendezvous")
    return bool(waiting and names == {*waiting["present"]} and len(names) < waiting["workers"])
