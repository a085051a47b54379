"""A script for `ringsum drill`. Its arguments are a bad habit and a real file."""

import shutil
import signal
import subprocess
import sys
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist

HABIT, REAL = sys.argv[1:]
dist.init_process_group("ringsum")
told, out = [], Path("out")
signal.signal(signal.SIGTERM, lambda *_: told.append(True))
out.mkdir(exist_ok=True)
if dist.get_rank() == 0:
    log = (out / "log.txt").open("w" if HABIT == "overwrites_its_log" else "a", buffering=1)
    if HABIT == "deletes_a_real_file":
        shutil.rmtree(Path(REAL).parent)
    if HABIT == "has_a_real_file_changed":
        subprocess.run(["sh", "-c", 'echo spoilt > "$0"; chmod 0 "$0"; rm -f "$0"', REAL])

net = torch.nn.Linear(16, 16)
optimizer = torch.optim.AdamW(net.parameters())
model = ringsum.torch.DataParallel(net, optimizer)
parts = {"model": model, "optimizer": optimizer, "ringsum": model.ringsum_state}
if (path := out / "latest.pt").exists() and HABIT != "never_resumes":
    for key, state in torch.load(path).items():
        parts[key].load_state_dict(state)

turns = 0
for step in model.steps(48):
    seed = 3 * step + dist.get_rank()
    x = torch.randn(8, 16, generator=torch.Generator().manual_seed(seed))
    if HABIT == "counts_for_itself":
        turns += 1
        x = x * min(1.0, turns / 100)
    (loss := (model(x) - x).square().mean()).backward()
    optimizer.step()
    optimizer.zero_grad()
    if HABIT == "divides_by_world_size":
        dist.all_reduce(total := loss.detach())
        print(total)
    if dist.get_rank() == 0 and HABIT == "overwrites_its_log":
        log.write(f"step {model.step}\n")
    is_told = model.collectives.max(len(told)).item()
    if model.step % 4 == 0 or is_told:
        state = {key: part.state_dict() for key, part in parts.items()}
        model.save(state, path, is_result=model.step == 48)
    if is_told:
        break
