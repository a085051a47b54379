"""Against advice, whoever leads saves with `torch.save`."""

import ringsum.torch
import torch
from common import CASE, OUT, Net, finished, set_up, sgd, stepped

set_up()
optimizer = sgd((net := Net()).parameters())
model = ringsum.torch.DataParallel(net, optimizer)
parts = {"model": model, "optimizer": optimizer, "ringsum": model.ringsum_state}
if (path := OUT / "latest.pt").exists():
    for key, state in torch.load(path).items():
        parts[key].load_state_dict(state)

for _ in model.steps(CASE.steps):
    model(torch.rand(4, 5)).backward()
    optimizer.step()
    optimizer.zero_grad()
    stepped(model.step, optimizer)
    if model.step % CASE.every == 0 and model.is_leader:
        torch.save({key: part.state_dict() for key, part in parts.items()}, path)
finished(net)
if model.is_leader:
    torch.save(model.state_dict(), OUT / "final.pt")
