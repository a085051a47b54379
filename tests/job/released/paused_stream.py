"""Made the folders `paused-stream-STEP`, under `ringsum run -n 2` of the release 366eaa30.

All paused with half-read shards. At step 2 the next epoch had been dealt, by step 6 some of its
batches had counted, and by step 7 a task had added shards to it. A test resumes them. With
`REMOVES=1` the tasks also remove the first shards.
It has since gained its `min_items=` and its `InPlace`, as an upgrade asks.
"""

import json
import os
import random
import sys

import torch
from ringsum.torch import InPlace, Job, Stream


class Counts:
    def __init__(self):
        self.items = counts

    def state_dict(self):
        return {"items": self.items}

    def load_state_dict(self, state):
        self.items = state["items"]


torch.manual_seed(0)
model, counts, size = torch.nn.Linear(1, 1), torch.zeros(64, dtype=torch.long), {"shards": 4}
optimizer = torch.optim.SGD(model.parameters(), 0.1)
state = {"counts": InPlace(Counts()), "size": size}
job = Job(model, optimizer, state=state, checkpoints="paused-stream", bits=32, record=False)


def shards(*_):
    kept = range((size["shards"] - 4) * int(os.getenv("REMOVES", "0")), size["shards"])
    return random.sample(kept, len(kept))


def read(shard):
    return torch.arange(8 * shard, 8 * shard + 8).split(2 + 2 * (shard % 2))


def loss(items):
    job.add(counts=items.bincount(minlength=64))
    if sys.argv[1:] == [str(job.step)]:
        job.request("pause")
    return model(items[:, None] / 64).square().mean()


def update():
    optimizer.step()
    counts.add_(job.sums["counts"])


job.every(lambda: size.update(shards=size["shards"] + 2), epochs=1)
job.run(loss, Stream(shards, read, key=list, min_items=8), epochs=3, update=update)
print(json.dumps(counts[::8].tolist() if counts.equal(counts[::8].repeat_interleave(8)) else None))
