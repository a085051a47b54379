"""Records each update of a script, in `AGE-PID.jsonl`.

Every script here takes its age, then `pause` or `kill`, and then words of its own. The age is `old`
for the first launch, `new` for today's resume, and `again` for a resume by the old release.
"""

import hashlib
import json
import os
import signal
import sys

import ringsum
import torch
from torch.optim import optimizer as optimizers

age, ending, *words = sys.argv[1:]
is_old = age != "new"
assert is_old == ("/releases/" in ringsum.__file__), ringsum.__file__
ITEMS, EPOCHS, WIDTH = 192, 2, 64
LAST_OLD_STEP = 10
VALUES = torch.randn(ITEMS, WIDTH, generator=torch.Generator().manual_seed(0))

pending = {"items": []}
"""What goes into the next update's line."""


def whole(tensor):
    return (tensor.full_tensor() if hasattr(tensor, "full_tensor") else tensor).detach()


def digest(optimizer):
    """Of the weights, and of all that the optimizer holds."""
    found = hashlib.sha256()
    for weight in optimizer.param_groups[0]["params"]:
        state = optimizer.state.get(weight, {})
        for tensor in weight, *(state[key] for key in sorted(state)):
            found.update(whole(tensor).numpy().tobytes())
    return found.hexdigest()


def before(optimizer, *_):
    if isinstance(optimizer, torch.optim.AdamW):
        pending.update(before=digest(optimizer), rate=optimizer.param_groups[0]["lr"])


def after(optimizer, *_):
    if not isinstance(optimizer, torch.optim.AdamW):  # A framework's wrapper.
        return
    step = int(next(iter(optimizer.state.values()))["step"])
    with open(f"{age}-{os.getpid()}.jsonl", "a") as file:
        print(json.dumps(pending | {"step": step, "after": digest(optimizer)}), file=file)
    pending["items"] = []
    if age == "old" and step == LAST_OLD_STEP:
        os.kill(os.getpid(), signal.SIGTERM if ending == "pause" else signal.SIGKILL)


optimizers.register_optimizer_step_pre_hook(before)
optimizers.register_optimizer_step_post_hook(after)


def layers():
    torch.manual_seed(0)
    hidden = torch.nn.Linear(WIDTH, 128)
    return torch.nn.Sequential(hidden, torch.nn.Tanh(), torch.nn.Linear(128, WIDTH))
