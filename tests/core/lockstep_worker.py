"""A worker in lockstep, which obeys the lines of its input and answers each with a line of JSON."""

import ctypes
import json
import os
import sys
import zlib

import numpy as np
import ringsum

VALUES = int(os.environ.get("VALUES", 100_000))
ring: ringsum.Ring


def join(**settings):
    global ring
    ring = ringsum.join({"w": (VALUES,)}, **{"lockstep": True, **settings})
    return ring.run_id


def steps(count):
    """The checksum of each step's sums, and its number of members."""
    made = []
    for _ in range(count):
        rng = np.random.default_rng([ring.next_step, int(ring.name[1:])])
        step = ring.allreduce({"w": rng.standard_normal(VALUES, dtype=np.float32)})
        made.append([zlib.crc32(step.sums["w"].tobytes()), len(step.members)])
    return made


def barrier(timeout=600):
    return len(ring.all_gather(b"", timeout)[0][0][0])


def hold_the_gil():
    ctypes.PyDLL(None).sleep(600)


def swallow(call):
    try:
        call()
    except ringsum.Error as error:
        return describe(error)


def describe(error):
    facts = {key: getattr(error, key, None) for key in ("workers", "cause")}
    return {"error": type(error).__name__, "message": str(error), **facts}


if __name__ == "__main__":
    for line in sys.stdin:
        try:
            print(json.dumps(eval(line)), flush=True)
        except ringsum.Error as error:
            print(json.dumps(describe(error)), flush=True)
            raise
