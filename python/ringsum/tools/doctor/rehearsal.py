"""A short job of its own among all the doctors, which shows that they can reach one another."""

import os
import statistics
from collections.abc import Iterator
from contextlib import closing

import numpy as np

import ringsum
from ringsum.tools.doctor.check import Check, Grade
from ringsum.tools.watch import Observer

# Uncompressed, so that the links and not the processors set the pace.
_VALUES = 2_000_000
_STEPS = 8
_JOIN_SECONDS = 60.0


def rehearse(coordinator: str, job: str) -> Iterator[Check]:
    job = f"{job}-rehearsal"
    # An earlier rehearsal has nothing to lose, whether it is silent or the store has forgotten it.
    os.environ["RINGSUM_REPLACE_AFTER"] = "0"
    observer, gradients = Observer(coordinator, job), {"ones": np.ones(_VALUES, np.float32)}
    wait = float(os.environ.get("RINGSUM_JOIN_TIMEOUT") or _JOIN_SECONDS)
    replica = os.environ.get("RINGSUM_REPLICA")
    name = os.environ.get("RINGSUM_NAME") or (f"w{replica}" if replica else None)
    try:
        ring = ringsum.join(
            {"ones": (_VALUES,)},
            coordinator,
            name=name,
            job=job,
            bits=32,
            join_timeout=wait,
            record=False,
            rejoin=True,
        )
        # Closed even if it fails, since no restart will want its residual.
        with closing(ring):
            seconds = [ring.allreduce(gradients).report.seconds for _ in range(_STEPS)]
            status = observer.look()
            # Nobody leaves before everyone has looked.
            workers = len(ring.allreduce(gradients).members)
    except ringsum.Error as error:
        fix = "Start it on all the workers within a minute, and read what the missing ones say."
        yield Check("rehearsal", Grade.FAILED, str(error), fix)
        return
    for finding in status.findings:
        grade = Grade.FAILED if finding.workers else Grade.WARNING
        yield Check("rehearsal", grade, finding.text, finding.fix)
    mbit_s = 2 * (workers - 1) / workers * 32 * _VALUES / statistics.median(seconds) / 1e6
    found = f"{workers} workers summed together, each sending {mbit_s:.0f} Mbit/s"
    yield Check("rehearsal", Grade.OK, found)
