"""Runs an example of examples/frameworks, watching it from a hook on every optimizer.

As "ddp", its lines are first put back to what their comments say that they were. With "faults", w0
dies and later w2 freezes, and w1 slows the job down until each is back. With "long-pause", w0
freezes for more steps than the others keep.
"""

import gc
import os
import re
import signal
import sys
import time
from pathlib import Path

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook

EXAMPLES = Path(__file__).parents[2] / "examples" / "frameworks"
KILL_STEP = 3
STEPS_AWAY = {"faults": 9, "long-pause": 19}


def on_ddp(source):
    """Also returns how many lines that changed, besides those that only import from ringsum."""
    source, beside = re.subn(r"(?m)^( *)\S.*  # was: (.*)$", r"\1\2", source)
    source, above = re.subn(r"(?m)^( *)# was: (.*)\n.*$", r"\1\2", source)
    return re.sub(r"(?m)^from ringsum.*\n", "", source), beside + above


class Watcher:
    def __init__(self, mode):
        self.name, self.mode = os.environ["RINGSUM_NAME"], mode
        self.steps = []
        self.model = self.optimizer = None
        self.steps_short = self.returns = self.batches_lost = 0
        self.compression = None

    def after_step(self, optimizer, *_):
        self.optimizer = optimizer
        if self.mode not in STEPS_AWAY:
            return
        if self.model is None:
            kind = sys.modules["ringsum.torch"].DataParallel
            (self.model,) = [each for each in gc.get_referrers(kind) if type(each) is kind]
            self.first_step, self.first_bytes = self.model.step, self.model.ring.bytes_sent
        self.steps.append(self.model.step)
        if self.model.step == KILL_STEP and self.first_step < KILL_STEP:
            floats = sum(p.numel() for p in self.model.parameters()) * (KILL_STEP - self.first_step)
            self.compression = 4 * floats * 4 / 3 / (self.model.ring.bytes_sent - self.first_bytes)
            if self.name == "w0":
                os.kill(os.getpid(), signal.SIGKILL if self.mode == "faults" else signal.SIGSTOP)

        if lost := int(os.environ["WORLD_SIZE"]) - len(self.model.last_step.members):
            self.batches_lost += lost
            self.steps_short += 1
            overdue = self.steps_short - STEPS_AWAY[self.mode]
            if self.name == "w1" and overdue >= 0:
                print("bring back", "w2" if self.returns else "w0")
                time.sleep(0.5 * 1.2**overdue)
        elif self.steps_short:
            self.steps_short, self.returns = 0, self.returns + 1
            if (self.mode, self.name, self.returns) == ("faults", "w2", 1):
                os.kill(os.getpid(), signal.SIGSTOP)

    def result(self):
        groups = self.optimizer.param_groups
        weights = [p.detach() for group in groups for p in group["params"]]
        state = {"weights": weights, "rates": [group["lr"] for group in groups]}
        seen = {"returns": self.returns, "steps": self.steps, "compression": self.compression}
        return {"state": state, "batches_lost": self.batches_lost, **seen}


def main(framework, mode, results, *options):
    path = EXAMPLES / f"with_{framework}.py"
    source = on_ddp(path.read_text())[0] if mode == "ddp" else path.read_text()
    watcher = Watcher(mode)
    register_optimizer_step_post_hook(watcher.after_step)
    sys.path.insert(0, str(EXAMPLES))
    sys.argv[1:] = options
    try:
        exec(compile(source, path, "exec"), {"__name__": "__main__"})
    except SystemExit as end:
        if end.code:
            raise
    torch.save(watcher.result(), Path(results, f"{watcher.name}.pt"))


if __name__ == "__main__":
    main(*sys.argv[1:])
