"""Made `paused-turns.tar.gz`, under `ringsum run -n 2` of each release that names a folder there.

Its words are the folder, the kind of data, and the turn of step 3 in which to ask for a pause. So
the job pauses in mid-epoch, either between its two turns or after them. A test resumes it.
"""

import inspect
import json
import sys

import torch
from ringsum.torch import Batches, Job, Stream

folder, kind, pause_in, *way = sys.argv[1:]
ITEMS, EPOCHS = 96, 2
model = torch.nn.ModuleList(torch.nn.Linear(1, 1) for _ in range(2))
optimizers = [torch.optim.SGD(each.parameters(), 0.1) for each in model]
counts, sizes = torch.zeros(2, EPOCHS + 1, ITEMS, dtype=torch.long), torch.zeros(200, 2).long()
state = {"counts": counts, "sizes": sizes}
job = Job(model, optimizers, state=state, checkpoints=folder, bits=32, progress=False)


def stream(shards):
    least = {"min_items": 12} if "min_items" in inspect.signature(Stream).parameters else {}
    return Stream(shards, lambda at: torch.arange(at, at + 12).split(2), key=list, **least)


def loss(turn, items):
    own = torch.zeros(EPOCHS + 1, ITEMS, dtype=torch.long)
    own[min(job.batch[0], EPOCHS), items] = 1
    job.add(counts=own)
    if (job.step, str(turn)) == (3, pause_in):
        job.request("pause")
    return model[turn](items[:, None] / ITEMS).square().mean()


def update(turn):
    optimizers[turn].step()
    counts[turn] += job.sums["counts"]
    sizes[job.step, turn] = job.sums["counts"].sum()


data = {
    "batches": lambda: Batches(range(ITEMS), 2),
    "mix": lambda: Stream.mix({stream(range(0, 72, 12)): 0.7, stream(range(72, 96, 12)): 0.3}),
}[kind]()
losses = [lambda items: loss(0, items), lambda items: loss(1, items)]
updates = [lambda: update(0), lambda: update(1)]
job.run(losses, data, epochs=EPOCHS, update=updates, **json.loads(way[0]))
weight = job.total_weight if folder.startswith("02a09384") else None  # Earlier ones lack it.
print(json.dumps([counts[:, :EPOCHS].unique().tolist(), sizes.T.tolist(), weight]))
