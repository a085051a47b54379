"""A Job that trains until the test ends it, and saves only when it must."""

import torch
from ringsum.torch import Batches, Job
from witness import BATCH, END, ITEMS, note_result, note_step

torch.manual_seed(0)
inputs = torch.randn(ITEMS, 64)
model = torch.nn.Linear(64, 64)
optimizer = torch.optim.AdamW(model.parameters(), 0.01)
state = {"seen": torch.zeros(ITEMS, dtype=torch.int64), "is_last_epoch": False}
job = Job(model, optimizer, state={"test": state}, checkpoints="exp", save_every=10**6)


def loss(items):
    job.add(seen=items.bincount(minlength=ITEMS), end=torch.tensor(int(END.exists())))
    return (model(inputs[items]) - inputs[items]).square().mean()


def update():
    optimizer.step()
    state["seen"] += job.sums["seen"]
    state["is_last_epoch"] |= bool(job.sums["end"])
    note_step(job.step + 1, len(job.members))


def end_of_epoch():
    if state["is_last_epoch"]:
        job.stop()


job.every(end_of_epoch, epochs=1)
job.run(loss, Batches(torch.arange(ITEMS), BATCH, num_workers=1), epochs=10**6, update=update)
note_result(state["seen"], job.epoch)
