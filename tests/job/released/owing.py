"""Made the folder `owing-02a09384` beside it, with `pause` and two workers of that release.

Every gradient is the same, and the job adds up what it is given. So what is missing from that total
is what the job owes. At the pause that is mostly the holdback, which Adam no longer gets.
"""

import sys

import torch
from ringsum.torch import Batches, Job

torch.manual_seed(0)
model = torch.nn.Linear(66, 64, bias=False)
optimizer = torch.optim.AdamW(model.parameters())
slopes, seen = torch.arange(64 * 66.0).view(64, 66).sin() + 2, {"total": torch.zeros(64, 66)}
options = {"checkpoints": "owing", "save_every": None, "straggler_wait": float("inf")}
job = Job(model, optimizer, state={"seen": seen}, record=False, **options)


def update():
    seen["total"] += model.weight.grad
    optimizer.step()
    if "pause" in sys.argv and job.step == 108:
        job.request("pause")


job.run(lambda _: (model.weight * slopes).sum(), Batches(range(8), 1), steps=700, update=update)
print(float((job.step - seen["total"] / slopes).mean()))
