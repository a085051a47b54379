"""Made the folder `carried` beside it, with the argument `carry`, under the release 366eaa30."""

import json
import sys

import torch
from ringsum.torch import Batches, Job

torch.manual_seed(0)
model, counts, steps = torch.nn.Linear(16, 1), torch.zeros(60, dtype=torch.long), []
optimizer = torch.optim.SGD(model.parameters(), 0.01)
job = Job(model, optimizer, state={"counts": counts}, checkpoints="carried", record=False)


def loss(items):
    job.add(counts=items.bincount(minlength=60))
    if sys.argv[1] == "carry" and job.step == 3:
        job.request("pause")
    return model(torch.randn(16)).square().sum()


def update():
    optimizer.step()
    counts.add_(job.sums["counts"])
    steps.append(job.step)


way = {} if sys.argv[1] == "plain" else {sys.argv[1]: True}
job.run(loss, Batches(range(60), 2), epochs=1, update=update, micro_batches=3, **way)
print(json.dumps([steps[0] > 0, counts.tolist()]))
