"""Runs an example of examples/frameworks, watching it from a hook on every optimizer.

As "ddp", its lines are first put back to what their comments say that they were. With "faults", w0
dies and later w2 freezes, and w1 slows the job down until each is back.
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
KILL_STEP, STEPS_AWAY = 3, 9


def on_ddp(source):
    """Also returns how many lines that changed, besides those that only import from ringsum."""
    source, beside = re.subn(r"(?m)^( *)\S.*  # was: (.*)$", r"\1\2", source)
    source, above = re.subn(r"(?m)^( *)# was: (.*)\n.*$", r"\1\2", source)
    return re.sub(r"(?m)^from ringsum.*\n", "", source), beside + above


class Watcher:
    def __init__(self, has_faults):
        self.name, self.has_faults = os.environ["RINGSUM_NAME"], has_faults
        self.model = self.optimizer = None
        self.steps_short = self.returns = 0
        self.compression = None

    def after_step(self, optimizer, *_):
        self.optimizer = optimizer
        if not self.has_faults:
            return
        if self.model is None:
            kind = sys.modules["ringsum.torch"].DataParallel
            (self.model,) = [each for each in gc.get_referrers(kind) if type(each) is kind]
            self.first_step, self.first_bytes = self.model.step, self.model.ring.bytes_sent
        if self.model.step == KILL_STEP and self.first_step < KILL_STEP:
            floats = sum(p.numel() for p in self.model.parameters()) * (KILL_STEP - self.first_step)
            self.compression = 4 * floats * 4 / 3 / (self.model.ring.bytes_sent - self.first_bytes)
            if self.name == "w0":
                os.kill(os.getpid(), signal.SIGKILL)

        if len(self.model.last_step.members) < 3:
            self.steps_short += 1
            if self.name == "w1" and self.steps_short >= STEPS_AWAY:
                print("bring back", "w2" if self.returns else "w0")
                time.sleep(0.5 * 1.2 ** (self.steps_short - STEPS_AWAY))
        elif self.steps_short:
            self.steps_short, self.returns = 0, self.returns + 1
            if self.name == "w2" and self.returns == 1:
                os.kill(os.getpid(), signal.SIGSTOP)

    def result(self):
        groups = self.optimizer.param_groups
        weights = [p.detach() for group in groups for p in group["params"]]
        state = {"weights": weights, "rates": [group["lr"] for group in groups]}
        return {"state": state, "returns": self.returns, "compression": self.compression}


def main(framework, mode, results, *options):
    path = EXAMPLES / f"with_{framework}.py"
    source = on_ddp(path.read_text())[0] if mode == "ddp" else path.read_text()
    watcher = Watcher(mode == "faults")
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
