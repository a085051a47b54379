import pickle
import time
from pathlib import Path

import numpy as np
import ringsum
from common import CASE, OUT, SHAPE, insist, marks, may_fail, names, newest, record, set_up

set_up()
weights, moments, count = np.zeros(SHAPE, np.float32), np.zeros(SHAPE, np.float32), np.zeros(1, int)
ring = ringsum.join({"weights": SHAPE}, lockstep=True)
collectives, noise = ringsum.Collectives(ring), np.random.default_rng()
if path := newest():
    weights[...], moments[...] = np.load(path / "weights.npy")[0], np.load(path / "moments.npy")[0]
    count[0], state = pickle.loads((path / "ring").read_bytes())
    ring.load_state_dict(state)


def write(to):
    (to := Path(to)).mkdir(exist_ok=True)
    np.save(to / "weights.npy", [weights])
    np.save(to / "moments.npy", [moments])
    (to / "ring").write_bytes(pickle.dumps((count[0], ring.state_dict())))


def apply(step):
    moments[...] = 0.9 * moments + step.sums["weights"]
    weights[...] -= 0.01 * moments
    count[0] += 1
    record("stepped", step=(number := int(count[0])), marks=marks([weights, moments]))
    if number % CASE.every == 0:
        path, needless = names(number)
        with may_fail(number):
            collectives.save(write, path, remove=needless, merge=CASE.layout == "merge")


while count[0] < CASE.steps:
    time.sleep(0.04)
    apply(ring.allreduce({"weights": noise.standard_normal(SHAPE, np.float32)}))
record("finished", marks=marks(weights))
insist(
    lambda: collectives.save(lambda to: np.save(to, [weights]), OUT / "final.npy", is_result=True)
)
collectives.finish()
ring.close()
