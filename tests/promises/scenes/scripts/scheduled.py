"""A job with a `Loader` and a falling rate, which records each rate and all that it unpickles."""

import json
import os
import pickle
import sys
import time
import traceback
import zlib

import ringsum.torch
import torch
from crew import record
from torch.optim import lr_scheduler

OPTIONS, EPOCHS = json.loads(os.environ["CHECK_OPTIONS"]), 3


def watch(frame, event, function):
    if event == "c_call" and (function is pickle.loads or function is pickle.load):
        record("unpickled", by=[f.f_code.co_name for f, _ in traceback.walk_stack(frame)][:8])


def audit(event, given):
    if event == "pickle.find_class":
        record("found", what=".".join(given))


class Tracked:
    def __init__(self):
        self.state = {"best": [1.5, None], "mean": torch.zeros(3)}

    def state_dict(self):
        return self.state

    def load_state_dict(self, state):
        self.state = pickle.loads(pickle.dumps(state)) if OPTIONS.get("pickles") else state


sys.addaudithook(audit)
if OPTIONS.get("watches"):
    sys.setprofile(watch)
torch.manual_seed(0)
net = torch.nn.Linear(4, 4)
optimizer = torch.optim.AdamW(net.parameters(), 0.1)
model = ringsum.torch.DataParallel(net, optimizer, also=[Tracked()])
loader = ringsum.torch.Loader(model, torch.utils.data.DataLoader(torch.randn(120, 4), 2))
steps = EPOCHS * len(loader)
scheduler = dict(
    cosine=lambda: lr_scheduler.CosineAnnealingLR(optimizer, steps, 0.001),
    square=lambda: lr_scheduler.LambdaLR(optimizer, lambda step: (1 - step / steps) ** 2),
    linear=lambda: lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / steps),
    warmed=lambda: lr_scheduler.SequentialLR(
        optimizer,
        [
            lr_scheduler.LinearLR(optimizer, 0.1, total_iters=5),
            lr_scheduler.CosineAnnealingLR(optimizer, steps - 5),
        ],
        [5],
    ),
)[OPTIONS.get("schedule", "cosine")]()

for _ in loader.epochs(EPOCHS):
    for x in loader:
        time.sleep(0.15)
        model(x).square().mean().backward()
        rate = optimizer.param_groups[0]["lr"]
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        agreed = rate, zlib.crc32(net.weight.detach().numpy())
        rate += 0.01 * (model.step > steps) * OPTIONS.get("climbs", 0)
        fields = dict(agreed=agreed, is_whole=True, rate=rate, planned=steps)
        record("stepped", run=0, step=model.step, **fields)
model.save(model.state_dict(), "result", is_result=True)
