"""The promise about checkpoints: whoever resumes from one, its residuals' sum is conserved."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from ringsum.lab.check.history import History
from ringsum.lab.faults.record import Entry, unpack

_EPSILON = 2.0**-23


def violations(history: History) -> Iterator[str]:
    saved: dict[str, dict[str, Entry]] = defaultdict(dict)
    for worker, entry in history.entries("saved"):
        saved[entry["model"]][worker] = entry
    launches: dict[int, dict[str, Entry]] = defaultdict(dict)
    for worker, entry in history.entries("restored"):
        launches[entry["step"]][worker] = entry

    for step, restored in launches.items():
        first = next(iter(restored.values()))
        # The job may go on before a worker has loaded its share, and must then say so.
        launched = {worker for worker, entry in history.entries("loaded") if entry["step"] == step}
        if any(history.lost_its_share(worker, step) for worker in launched):
            continue
        before = np.array([unpack(entry["values"]) for entry in saved[first["model"]].values()])
        after = np.array([unpack(entry["values"]) for entry in restored.values()])
        drift = abs(after.sum(axis=0) - before.sum(axis=0))
        if (drift > len(before) * _EPSILON * abs(before).sum(axis=0)).any():
            yield (
                f"the residuals that {len(after)} workers resumed with at step {step} are off by "
                f"up to {drift.max():.3g} from those that {len(before)} saved"
            )
