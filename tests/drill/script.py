"""A script that survives everything. test_drill.py puts faults into it, by replacing its lines."""

import copy
import signal
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist


class Best:
    loss = float("inf")

    def state_dict(self):
        return {"loss": self.loss}

    def load_state_dict(self, state):
        self.loss = state["loss"]


def batch(seed):
    return torch.randn(16, 32, generator=torch.Generator().manual_seed(seed))


dist.init_process_group("ringsum")
rank, told, folder = dist.get_rank(), [], Path("out")
signal.signal(signal.SIGTERM, lambda *_: told.append(True))
folder.mkdir(exist_ok=True)
log = (folder / "log.txt").open("a", buffering=1)

net = torch.nn.Sequential(torch.nn.Linear(32, 32), torch.nn.Dropout(0.1), torch.nn.Linear(32, 32))
optimizer = torch.optim.AdamW(net.parameters(), lr=0.01)
scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 60)
average, best = copy.deepcopy(net), Best()
model = ringsum.torch.DataParallel(net, optimizer, also=[average, best])
parts = {"model": model, "optimizer": optimizer, "ringsum": model.ringsum_state}
parts |= {"scheduler": scheduler, "average": average, "best": best}
if saved := sorted(folder.glob("step-*.pt")):
    for key, state in torch.load(saved[-1]).items():
        parts[key].load_state_dict(state)

shown, total = 0, 0.0
for step in model.steps(60):
    net[1].p = 0.3 * step / 60
    x = batch(3 * step + rank)
    loss = (model(x) - x).square().mean()
    loss.backward()
    optimizer.step()
    scheduler.step()
    optimizer.zero_grad()
    with torch.no_grad():
        for mean, weight in zip(average.parameters(), net.parameters(), strict=True):
            mean.lerp_(weight, 0.1)

    shown, total = shown + 1, total + loss.item()
    if shown % 10 == 0:
        print(f"mean loss {total / shown:.3f}")
    dist.all_reduce(stop := torch.tensor(len(told)), dist.ReduceOp.MAX)
    if model.step % 5 == 0 or stop:
        best.loss = min(best.loss, (average.eval()(batch(0)) - batch(0)).square().mean().item())
        if model.is_leader:
            log.write(f"step {model.step}: best loss {best.loss}\n")
        state = {key: part.state_dict() for key, part in parts.items()}
        model.save(state, folder / f"step-{model.step:03}.pt", is_result=model.step == 60)
    if stop:
        break
