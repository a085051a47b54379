from pathlib import Path

import ringsum.torch
import torch
from common import CASE, OUT, Net, finished, insist, may_fail, names, newest, set_up, sgd, stepped

set_up()
optimizer = sgd((net := Net()).parameters())
model = ringsum.torch.DataParallel(net, optimizer)
parts = {"model": model, "optimizer": optimizer, "ringsum": model.ringsum_state}
if path := newest():
    for key, part in parts.items():
        part.load_state_dict(
            torch.load(path / f"{key}.pt") if path.is_dir() else torch.load(path)[key]
        )


def write(to):
    (to := Path(to)).mkdir(exist_ok=True)
    for key, part in parts.items():
        torch.save(part.state_dict(), to / f"{key}.pt")


for _ in model.steps(CASE.steps):
    model(torch.rand(4, 5) + model.step % 3).backward()
    optimizer.step()
    optimizer.zero_grad()
    stepped(model.step, optimizer)
    if model.step % CASE.every == 0:
        is_file = CASE.layout == "file"
        path, needless = names(model.step, ".pt" * is_file)
        state = {key: part.state_dict() for key, part in parts.items()} if is_file else write
        with may_fail(model.step):
            model.save(state, path, remove=needless, merge=CASE.layout == "merge")
finished(net)
insist(lambda: model.save(model.state_dict(), OUT / "final.pt", is_result=True))
