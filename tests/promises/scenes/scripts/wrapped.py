"""A PyTorch job in which every worker starts from weights of its own, and one may stray."""

import json
import os
import time
import zlib

import ringsum.torch
import torch
from crew import record

RANK, OPTIONS = int(os.environ["RANK"]), json.loads(os.environ["CHECK_OPTIONS"])
HABIT = OPTIONS.get("habit")


def digest():
    return zlib.crc32(b"".join(p.detach().numpy().tobytes() for p in net.parameters()))


def sockets():
    links = [f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")]
    targets = [os.readlink(link) for link in links if os.path.lexists(link)]
    return [target for target in targets if "socket" in target or ".disk" in target]


torch.manual_seed(RANK)
net = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 8))
if HABIT == "float64":
    net.double()
optimizer = torch.optim.AdamW(net.parameters())
if HABIT == "a foreign parameter":
    optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))]})
counters = {"best": 0.0}
record("built", weights=digest())
model = ringsum.torch.DataParallel(net, optimizer, also=[counters])
record("wrapped", weights=digest())
if HABIT == "a second wrapper":
    other = torch.nn.Linear(2, 2)
    ringsum.torch.DataParallel(other, torch.optim.AdamW(other.parameters()))

for step in model.steps(OPTIONS.get("steps", 40)):
    time.sleep(0.03)
    model(torch.randn(4, 8)).square().mean().backward()
    optimizer.step()
    optimizer.zero_grad()
    record("stepped", run=0, step=model.step, agreed=digest(), is_whole=True)
    if step == 5 and OPTIONS.get("rank") == RANK:
        match HABIT:
            case "weights":
                net[1].bias.data += 1e-3
            case "moments":
                optimizer.state[net[0].weight]["exp_avg"] += 1e-3
            case "rate":
                optimizer.param_groups[0]["lr"] *= 2
            case "counters":
                counters["best"] = 1.0
            case "looks":
                record("holds", files=sockets())
            case "forks" if not os.fork():
                record("holds", files=sockets())
                os._exit(0)
model.save(model.state_dict(), "result", is_result=True)
