"""Made the folder `paused` beside it, under `ringsum run -n 2` of the release a7a2fd91.

The release 366eaa30 made `paused-366eaa30` in the same way.
It paused within an evaluation, with batches of the next epoch dealt. A test resumes it.
It has since gained its `ids=`, as an upgrade asks.
"""

import json
import sys
import time

import torch
from ringsum.torch import Batches, Job


class Items:
    def __len__(self):
        return 20

    def __getitem__(self, index):
        return index


torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
model.bias.requires_grad_(False)
optimizer = torch.optim.SGD(model.parameters(), float(sys.argv[1]))
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
seen = {"counts": torch.zeros(20, dtype=torch.long), "scored": []}
state = {"scheduler": scheduler, "seen": seen}
job = Job(model, optimizer, state=state, checkpoints="paused", bits=32, record=False)


def loss(items):
    job.add(counts=items.bincount(minlength=20))
    return model(items[:, None] / 20).square().mean()


def update():
    optimizer.step()
    scheduler.step()
    model.bias.requires_grad_(True)
    seen["counts"] += job.sums["counts"]


def score(items):
    if "pause" in sys.argv:
        job.request("pause")
        time.sleep(3.1)  # So the evaluation outlasts this round.
    return {"items": items.tolist()}


valid = Batches.by_duration(Items(), [1 + index % 3 for index in range(20)], 6, ids=range(20))
job.evaluate("valid", score, valid, then=lambda got: seen["scored"].append(got["items"]), steps=4)
job.run(loss, Batches(Items(), 2, ids=range(20)), epochs=2, update=update)
found = {"counts": seen["counts"].tolist(), "rate": optimizer.param_groups[0]["lr"]}
print(json.dumps(seen | found | {"is_thawed": model.bias.requires_grad}))
