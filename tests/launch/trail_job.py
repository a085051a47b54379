import torch
from ringsum.torch import Batches, Job
from trail import BATCH, END, ITEMS, WIDTH, dawdle, gradient, record, updated

dawdle("start-up")
model = torch.nn.Linear(WIDTH, 1, bias=False)
weights = model.weight.detach().zero_()[0]
state, known = {"is_last_epoch": False}, {}


def log(entry):
    if "saved" in entry:
        record("confirmed", step=entry["step"], weights=known.get(entry["step"]))


def loss(items):
    job.add(seen=items.bincount(minlength=ITEMS), end=torch.tensor(int(END.exists())))
    dawdle("step")
    return (model.weight * torch.tensor(gradient(weights.numpy(), items.tolist()))).sum()


def update():
    before, total = weights.tolist(), (model.weight.grad[0] * job.weight).round()
    weights.copy_(torch.tensor(updated(before, total.numpy())))
    known[job.step + 1] = weights.tolist()
    state["is_last_epoch"] |= bool(job.sums["end"])
    items = torch.arange(ITEMS).repeat_interleave(job.sums["seen"]).tolist()
    step = {"step": job.step + 1, "epoch": job.epoch, "items": items, "members": len(job.members)}
    record("step", before=before, weights=weights.tolist(), **step)


def score(items):
    dawdle("evaluation")
    return {"items": len(items)}


def end_of_epoch():
    if state["is_last_epoch"]:
        job.stop()


optimizer = torch.optim.SGD(model.parameters(), 0)
options = {"save_every": 20, "log": log, "progress": False, "bits": 32}
job = Job(model, optimizer, state={"test": state}, checkpoints="exp", **options)
job.evaluate("valid", score, Batches(torch.arange(3), 1), epochs=10)
job.every(end_of_epoch, epochs=1)
record("started")
job.run(loss, Batches(torch.arange(ITEMS), BATCH), epochs=10**6, update=update)
record("finished", step=job.step, weights=weights.tolist())
