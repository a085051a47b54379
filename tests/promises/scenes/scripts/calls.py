"""Steps, each followed by a collective. After step 5 one worker does not play its part."""

import json
import os
import signal
import time

import numpy as np
import ringsum
from crew import record

RANK, OPTIONS = int(os.environ["RANK"]), json.loads(os.environ["CHECK_OPTIONS"])
ring = ringsum.join({"x": (8,)}, lockstep=True)
collectives = ringsum.Collectives(ring, timeout=OPTIONS["timeout"])
for step in range(10):
    ring.allreduce({"x": np.ones(8, np.float32)})
    verb = OPTIONS["verb"]
    if step == 5 and OPTIONS["rank"] == RANK:
        match OPTIONS["habit"]:
            case "dies":
                os.kill(os.getpid(), signal.SIGKILL)
            case "is late" | "never comes":
                time.sleep(6)
            case "differs":
                verb = "max"
    arguments = [[2.0**RANK], f"w{OPTIONS['rank'] * (step <= 5)}"][: 1 + (verb == "broadcast")]
    try:
        answer = float(getattr(collectives, verb)(*arguments)[0])
    except (ringsum.WorkerLost, ringsum.CollectiveTimeout, ringsum.CallMismatch) as error:
        answer = f"{type(error).__name__}: {error}"
    record("answer", step=step, answer=answer)
collectives.finish()
ring.close()
