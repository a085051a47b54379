"""Made the folder `paused-durations`, under `ringsum run -n 2` of the release 366eaa30.

It paused early in its first epoch, with cards that have no costs. A test resumes it. The argument
has more keywords for `job.run`, as JSON. With none it pauses.
"""

import json
import sys

import torch
from ringsum.torch import Batches, Job

ITEMS = 200
torch.manual_seed(0)
model, counts = torch.nn.Linear(1, 1), torch.zeros(ITEMS, dtype=torch.long)
optimizer, steps = torch.optim.SGD(model.parameters(), 0.01), []
job = Job(model, optimizer, state={"counts": counts}, checkpoints="exp", bits=32, record=False)


def loss(items):
    job.add(counts=items.bincount(minlength=ITEMS))
    if not sys.argv[1:] and job.step == 1:
        job.request("pause")
    return model(items[:, None] / ITEMS).square().mean()


def update():
    optimizer.step()
    steps.append(job.step)
    counts.add_(job.sums["counts"])


data = Batches.by_duration(range(ITEMS), [1 + item % 9 for item in range(ITEMS)], 20.0, buckets=4)
way = json.loads(sys.argv[1]) if sys.argv[1:] else {"micro_batches": 3}
job.run(loss, data, epochs=2, update=update, **way)
print(json.dumps({"first step": steps[0], "counts": counts.unique().tolist()}))
