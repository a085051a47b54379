"""A NumPy loop that resumes and saves as a `Job` does. See docs/checkpoints.md.

ringsum run -n 2 -- python examples/numpy_checkpoints.py
"""

import numpy as np
import ringsum
from ringsum.checkpoints import Checkpoints, NamedArrays

weight, steps = np.zeros(1000, np.float32), np.zeros((), np.int64)
saves = Checkpoints("exp", NamedArrays({"weight": weight, "steps": steps}), identity={"rate": 0.1})


def work():
    pending = ring.begin()
    tensors = saves.parts() if saves.holds_training else {"weight": weight - 1}
    for name, values in tensors.items():
        pending.add(name, values)
    if not tensors:
        pending.abstain()
    pending.note(saves.note())
    return pending.finish()


with ringsum.join({"weight": weight.shape} | saves.shapes, exact=saves.shapes, state=saves) as ring:
    saves.open(ring)
    while True:
        try:
            step = next(ring.catch_up(), None) or work()
        except ringsum.StaleGradient:
            continue
        was_held = saves.holds_training
        news = saves.apply(step.notes, step.members + step.skipped, step.sums)
        if news.confirmed and news.confirmed.tags:
            break
        if ring.name in news.differing:
            ring.take_copy()
            continue
        if step.members and not was_held:
            weight -= 0.1 * step.sums["weight"] / len(step.members)
            steps += 1
            if steps % 20 == 0:
                saves.want()
        if steps >= 100 and not saves.holds_training:
            saves.want("final")
        if saves.is_due:
            saves.begin(steps)
    saves.close(is_over=True)
