"""A script that declares all of its state."""

import copy
from pathlib import Path

import torch
from ringsum.torch import Batches, Job

model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.BatchNorm1d(8), torch.nn.Dropout(0.1))
optimizer = torch.optim.AdamW(model.parameters())
scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 4, 0.5)
average = copy.deepcopy(model[0]).requires_grad_(False)
for weight in average.parameters():
    weight.zero_()
data = torch.randn(int(Path("size.txt").read_text()), 8, generator=torch.manual_seed(0))
state = {"scheduler": scheduler, "average": average}
job = Job(model, optimizer, state=state, checkpoints="exp", log="exp/log")


def update():
    optimizer.step()
    scheduler.step()
    average.weight.lerp_(model[0].weight.data, 0.1)


job.evaluate("valid", lambda x: {"error": (average(x) - x).norm()}, Batches(data, 16), steps=5)
job.every(lambda: torch.save(average.state_dict(), "exp/last.pt"), epochs=1)
job.run(lambda x: (model(x) - x).square().mean(), Batches(data, 4), epochs=3, update=update)
raise AssertionError("a drill ends with job.run()")
