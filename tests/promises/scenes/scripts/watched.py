"""A `Job` that records all that it unpickles."""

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

OPTIONS = json.loads(os.environ["CHECK_OPTIONS"])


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
sys.setprofile(watch)
torch.manual_seed(0)
net = torch.nn.Linear(4, 4)
optimizer = torch.optim.AdamW(net.parameters(), 0.1)
state = {"tracked": ringsum.torch.ByValue(Tracked())}
job = ringsum.torch.Job(net, optimizer, state=state, checkpoints="out")


def loss(x):
    time.sleep(0.15)
    return net(torch.tensor(x * 2) / 120).square().mean()


def note():
    weights = zlib.crc32(net.weight.detach().numpy())
    record("stepped", run=0, step=job.step, agreed=weights, is_whole=True)


job.every(note, steps=1)
job.run(loss, ringsum.torch.Batches(range(120), 2, collate=list), epochs=100)
