"""Runs an example of examples/frameworks, watching it from a hook on every optimizer.

As "ddp", its lines are first put back to what their comments say that they were. With "faults", w0
dies and later w2 freezes, and w1 slows the job down until each is back. With "long-pause", w0
freezes for more steps than the others keep.
"""

import gc
import os
import random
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
VARIANTS = {
    "dynamic": {'{"batch_size": 4,': '{"batch_sampler": by_duration(recordings),'},
    "streamed": {
        "Prompts(recordings)": "Streamed(Prompts(recordings))",
        "num_train_epochs=epochs": "max_steps=6 * epochs, save_steps=6, eval_steps=6",
        '="epoch"': '="steps"',
    },
}
"""What is replaced in an example, for a name such as speechbrain-dynamic."""


def by_duration(count):
    """Batches of 3 and of 6, which are 4 on average."""
    from speechbrain.dataio.sampler import DynamicBatchSampler

    lengths = [1 + index % 2 for index in range(count)]
    return DynamicBatchSampler(range(count), 6, lengths_list=lengths, bucket_boundaries=[1, 2])


class Streamed(torch.utils.data.IterableDataset):
    def __init__(self, samples):
        self.samples, self.epoch = samples, 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        order = random.Random(self.epoch).sample(range(len(self.samples)), len(self.samples))
        reader = torch.utils.data.get_worker_info()
        return (self.samples[index] for index in order[reader.id :: reader.num_workers])


def source_of(name):
    framework, _, variant = name.partition("-")
    source = (EXAMPLES / f"with_{framework}.py").read_text()
    for old, new in VARIANTS.get(variant, {}).items():
        assert old in source
        source = source.replace(old, new)
    return source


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
    source = on_ddp(source_of(framework))[0] if mode == "ddp" else source_of(framework)
    watcher = Watcher(mode)
    register_optimizer_step_post_hook(watcher.after_step)
    sys.path.insert(0, str(EXAMPLES))
    sys.argv[1:] = options
    try:
        exec(compile(source, framework, "exec"), {**globals(), "__name__": "__main__"})
    except SystemExit as end:
        if end.code:
            raise
    torch.save(watcher.result(), Path(results, f"{watcher.name}.pt"))


if __name__ == "__main__":
    main(*sys.argv[1:])
