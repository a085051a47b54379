"""What the five scripts share: the task, the record that they leave, and their faults.

Each script runs in its folder, on ringsum or on stock DDP, with the options in $TRIAL. Three
workers have 12 batches and 6 steps in an epoch, and a checkpoint follows every fourth step.
"""

import atexit
import json
import os
import random
import signal
import subprocess
import sys
from collections import Counter, OrderedDict
from pathlib import Path
from types import SimpleNamespace

import torch
import torch.distributed as dist
from torch import nn
from torch.utils.data import Dataset, DistributedSampler, IterableDataset, Sampler

SAMPLES, BATCH, ACCUMULATION, EPOCHS, SAVE_STEPS = 70, 2, 2, 3, 4
DEFAULTS = {
    "stock": False,
    "ringsum": {"bits": 32},
    "fault": None,  # A rank, a place, and at which of its visits to that place it is killed.
    "full_disk": False,  # The fault is an OSError instead.
    "pause": False,  # Or a pause.
    "width": 72,
    "rate": 0.05,
    "data": "plain",
    "habits": False,  # What went wrong when a worker could be restarted alone.
    "float16": False,
    "nan": False,  # In one worker's sixth batch.
    "watch": False,  # Record the checkpoints before each of rank 0's changes to the disk.
    "lengths": False,
    "resumes": True,
    "keep": 2,
    "more": {},  # For the framework.
    "choices": {},  # For the integration, such as on_other_order.
}
options = SimpleNamespace(**DEFAULTS | json.loads(os.environ["TRIAL"]))
_visits = Counter()


def rank():
    return int(os.environ["RANK"])


def generation():
    counts = ("RINGSUM_GENERATION", "TORCHELASTIC_RESTART_COUNT")
    return max(int(os.environ.get(name, "0")) for name in counts)


def record(kind, value):
    with open(f"record-{generation()}-{rank()}.jsonl", "a") as file:
        print(json.dumps([kind, value]), file=file)


def visit(place):
    _visits[place] += 1
    if generation() == 0 and options.fault == [rank(), place, _visits[place]]:
        if options.pause:
            with subprocess.Popen(["sh", "-c", "kill -STOP $PPID; sleep 4; kill -CONT $PPID"]):
                return
        if options.full_disk:
            raise OSError(28, "No space left on device")
        os.kill(os.getpid(), signal.SIGKILL)


def _record_checkpoints(event, arguments):
    """They are what a kill at this moment would leave."""
    is_write = event == "open" and "out/" in str(arguments[0]) and "w" in (arguments[1] or "")
    is_change = event in ("os.rename", "os.remove", "os.rmdir", "os.mkdir", "os.symlink")
    if (is_write or is_change) and rank() == 0:
        seen = {}
        for pattern in "checkpoint-*", "checkpoints/checkpoint_*", "step-*", "CKPT*":
            for each in Path("out").glob(pattern):
                files = sorted(each.iterdir()) if each.is_dir() else [each]
                seen[each.name] = [[file.name, file.stat().st_size] for file in files]
        record("checkpoints", seen)


if options.watch:
    sys.addaudithook(_record_checkpoints)


@atexit.register
def _end_a_stock_worker():
    """Gloo's threads sometimes abort a process while Python shuts down."""
    if options.stock and not hasattr(sys, "last_value"):
        sys.stdout.flush()
        os._exit(0)


class InTheSave:
    """It is visited while the file that holds it is being written."""

    def __reduce__(self):
        visit("save")
        return OrderedDict, ()


class SGD(torch.optim.SGD):
    def __init__(self, parameters):
        super().__init__(parameters, lr=options.rate, momentum=0.9)

    def state_dict(self):
        is_probed = options.fault and options.fault[1] == "save" and _visits["pass"]
        return super().state_dict() | ({"probe": InTheSave()} if is_probed else {})


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        width = options.width
        self.body = nn.Sequential(nn.Linear(8, width), nn.Tanh(), nn.Linear(width, width))
        self.head = nn.Linear(width, 1)

    def forward(self, x, labels, index):
        return {"loss": loss_of(self.head(self.body(x)), labels, index)}


def loss_of(outputs, labels, index):
    is_training = torch.is_grad_enabled()
    visit("pass" if is_training else "validation")
    record("samples" if is_training else "validated", index.tolist())
    overflows = options.float16 and is_training and (rank(), _visits["pass"]) == (1, 10)
    if options.nan and is_training and (rank(), _visits["pass"]) == (1, 6):
        outputs = outputs * torch.nan
    return (outputs.float().squeeze(1) - labels).square().mean() * (1e38 if overflows else 0.1)


class Scaler(torch.amp.GradScaler):
    def update(self):
        super().update()
        record("scale", self.get_scale())


def scaler():
    """Its scale changes every few steps, which the residuals must outlive."""
    return Scaler("cpu", init_scale=64.0, growth_factor=4.0, growth_interval=5)


class Samples(Dataset):
    def __init__(self, count=SAMPLES):
        self.x = torch.randn(count, 8, generator=torch.Generator().manual_seed(count))

    def __len__(self):
        return len(self.x)

    def __getitem__(self, index):
        return {"x": self.x[index], "labels": self.x[index, :3].sum(), "index": index}


class Stream(IterableDataset):
    """It has no length, and shuffles by a global generator."""

    def __iter__(self):
        samples = Samples()
        return (samples[index] for index in random.sample(range(SAMPLES), SAMPLES - 4))


class RaisedSeed(DistributedSampler):
    def __iter__(self):
        self.seed += 1
        return super().__iter__()


class Lazy(Sampler):
    """It makes its list in its first pass, and shuffles it by a generator of its module."""

    pool = None

    def __len__(self):
        return SAMPLES

    def __iter__(self):
        self.pool = self.pool or list(range(SAMPLES))
        _shuffler.shuffle(self.pool)
        return iter(self.pool)


_shuffler = random.Random(1)
random.seed(0)
LENGTHS = [1 + index % 7 + 30 * (index % 11 == 0) for index in range(SAMPLES)]
if "stream" in options.data:
    options.choices.setdefault("on_other_order", "refuse")
lengths = {"lengths": LENGTHS} if options.lengths else {}
keywords = {} if options.stock else {"ringsum": options.ringsum, **lengths, **options.choices}


def training_loader():
    if options.data == "stream":
        return torch.utils.data.DataLoader(Stream(), BATCH)
    samplers = {"lazy": Lazy, "raised seed": lambda: RaisedSeed(Samples(), 3, rank())}
    sampler = samplers.get(options.data, lambda: None)()
    return torch.utils.data.DataLoader(Samples(), BATCH, sampler is None, sampler)


class AverageOnRank0:
    def __init__(self):
        self.value = 0.0

    def update(self, module):
        if rank() == 0:
            self.value = 0.9 * self.value + next(module.parameters()).sum().item()

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, state):
        self.value = state["value"]


def finish(module, owner):
    """`owner` is the integration's object."""
    record("backend", str(dist.get_backend()))
    for state in owner.ringsum.states if hasattr(owner, "ringsum") else ():
        record("members", state.ring.members)
        record("write-offs", [each.worker for each in state.ring.write_offs if each.worker == "*"])
    if rank() == 0:
        torch.save(module.state_dict(), "out/export.pt")
    torch.save(nn.utils.parameters_to_vector(module.parameters()).detach(), f"weights-{rank()}.pt")


def note_step(owner):
    if hasattr(owner, "ringsum"):
        record("bytes", sum(each.ring.bytes_sent for each in owner.ringsum.states))
