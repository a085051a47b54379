"""A job that trains until the step given. exp.tar.gz beside it was made by the release a7a2fd91:

ringsum run -n 2 -- python job.py 30
ringsum rollback 20 exp
ringsum run -n 2 -- python job.py 35
tar --exclude record --owner 0 --group 0 -czf exp.tar.gz exp weights.pt
"""

import os
import sys

import torch
from ringsum.torch import Batches, Job

torch.manual_seed(0)
model = torch.nn.Linear(4, 4)
optimizer = torch.optim.AdamW(model.parameters(), 0.01)
job = Job(model, optimizer, checkpoints="exp", save_every=5, keep=1, progress=False)
job.every(lambda: job.save("best") if job.step in (10, 25) else None, steps=5)
data = Batches(torch.arange(256).reshape(64, 4), 4)
job.run(lambda x: model(x / 256).square().mean(), data, steps=int(sys.argv[1]))
if os.environ.get("RANK", "0") == "0":
    torch.save(model.state_dict(), "weights.pt")
