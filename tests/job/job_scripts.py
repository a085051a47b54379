"""A training script whose parts a test may override, and its replay in plain PyTorch."""

import json
import os
import time
from collections import Counter
from pathlib import Path

import pytest
import torch
from ringsum.job import seed_everything
from ringsum.torch import Batches, Job
from torch import nn
from torch.nn.functional import cross_entropy
from torch.optim.swa_utils import AveragedModel, get_ema_multi_avg_fn

torch.set_num_threads(1)  # Idle threads would spin against the workers.

ITEMS = 190
NEEDS_CUDA = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")


class Script:
    """A batch is a tensor of the numbers of its items, so that a record of it is small."""

    device = "cpu"
    steps, epochs, micro_batches = None, 3, 2
    two_rounds = False
    options = {}
    way = {}
    """More arguments of `job.run`."""
    faults = ()
    """Each is a worker, a place in the script, the first step at which it is due, and a signal."""
    is_replay = False

    def __init__(self):
        torch.manual_seed(0)
        self.name = os.environ.get("RINGSUM_NAME")
        self.x = torch.randn(1000, 8).to(self.device)
        self.y = (self.x @ torch.randn(8, 4).to(self.device)).argmax(1)
        self.model = self.make_model().to(self.device)
        self.optimizer = self.make_optimizer()
        self.state = self.make_state()

    def make_model(self):
        norm = nn.BatchNorm1d(32, eps=0.1)  # With less, batches this small would blow rounding up.
        layers = nn.Linear(8, 32, bias=False), norm, nn.Tanh(), nn.Dropout(0.1)
        return nn.Sequential(*layers, nn.Linear(32, 4))

    def make_optimizer(self):
        return torch.optim.AdamW(self.model.parameters(), 0.01)

    def make_state(self):
        return {
            "scheduler": torch.optim.lr_scheduler.StepLR(self.optimizer, 10, 0.9),
            "ema": AveragedModel(self.model, multi_avg_fn=get_ema_multi_avg_fn(0.8)),
        }

    def data(self):
        return Batches(range(ITEMS), 4)

    def add_tasks(self):
        pass

    def loss(self, items):
        noisy = self.x[items] + 0.1 * torch.randn(len(items), 8, device=self.device)
        return cross_entropy(self.model(noisy), self.y[items], reduction="sum"), len(items)

    def update(self):
        nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
        self.optimizer.step()
        self.state["scheduler"].step()
        self.state["ema"].update_parameters(self.model)

    def turns(self):
        return [(self.loss, self.update)]

    def record(self, kind, /, **values):
        event = {"time": time.monotonic(), "worker": self.name, "step": self.job.step, **values}
        with open(f"{kind}-{os.getpid()}.jsonl", "a") as file:
            file.write(json.dumps(event, default=lambda each: each.tolist()) + "\n")

    def once(self, what):
        """True for the first call in any of the test's processes."""
        if self.is_replay or Path(f"once-{what}").exists():
            return False
        Path(f"once-{what}").touch()
        return True

    def at(self, place):
        for index, (worker, where, step, number) in enumerate(self.faults):
            if (worker, where) == (self.name, place) and self.job.step >= step and self.once(index):
                os.kill(os.getpid(), number)

    def main(self):
        options = {"bits": 32, "save_every": 10, "log": lambda r: self.record("log", **r)}
        options |= {"checkpoints": "exp", "state": declared(self.state), **self.options}
        # Tests end a job early by `steps`, and go on with it at another size.
        options["accept"] = [*options.get("accept", ()), "steps"]
        self.job = Job(self.model, self.optimizer, **options)
        self.add_tasks()
        turns = [self._recording(turn, *pair) for turn, pair in enumerate(self.turns())]
        losses, updates = zip(*turns, strict=True)
        if self.steps is None and self.epochs is None:
            self.job.every(lambda: time.sleep(0.02), steps=1)
        ends = {"steps": self.steps, "epochs": self.epochs, "two_rounds": self.two_rounds}
        way = {"micro_batches": self.micro_batches, **self.way}
        self.job.run(losses, self.data(), update=updates, **way, **ends)
        torch.save(self.outcome(), f"{self.name}.pt")

    def _recording(self, turn, loss, update):
        def recorded_loss(items):
            self.record("loss", batch=self.job.batch, items=items)
            self.at(f"loss{turn or ''}")
            if Path("released").exists():
                self.job.request("stop")
            return loss(items)

        def recorded_update():
            self.record("update", turn=turn, epoch=self.job.epoch, members=self.job.members)
            self.at(f"update{turn or ''}")
            update()

        return recorded_loss, recorded_update

    def outcome(self):
        optimizers = self.optimizer if isinstance(self.optimizer, list) else [self.optimizer]
        objects = {"model": self.model, **dict(enumerate(optimizers)), **self.state}
        states = {k: v.state_dict() if hasattr(v, "state_dict") else v for k, v in objects.items()}
        return states | {"step": self.job.step}


def declared(state):
    """A test's object names its `InPlace` or `ByValue` as its `meaning`."""
    return {k: v.meaning(v) if getattr(v, "meaning", None) else v for k, v in state.items()}


def variant(script, **attributes):
    return type(script.__name__, (script,), attributes)


def history(crew):
    """The last update of each step and turn, with its batches and their items."""
    items = {tuple(event["batch"]): event["items"] for event in crew.events("loss")}
    updates = {(event["step"], event["turn"]): event for event in crew.events("update")}
    for event in updates.values():
        batches = [tuple(batch) for each in event["members"].values() for batch in each]
        event["batches"] = [(batch, items[batch]) for batch in batches]
    return [updates[key] for key in sorted(updates)]


def counts(crew, turn=0):
    """How often each item has counted in each epoch."""
    batches = (
        each for event in history(crew) if event["turn"] == turn for each in event["batches"]
    )
    return Counter((batch[0], item) for batch, items in batches for item in items)


def check_each_item_once(crew, epochs=None, items=range(ITEMS), turn=0):
    """With no `epochs`, the job was stopped, so its last may be unfinished."""
    counted = counts(crew, turn)
    assert set(counted.values()) == {1}
    whole = history(crew)[-1]["epoch"] if epochs is None else epochs
    expected = {(epoch, item) for epoch in range(whole) for item in items}
    assert {key for key in counted if epochs or key[0] < whole} == expected


class _PlainJob:
    step = epoch = 0
    is_discarded = False

    def add(self, **values):
        for name, value in values.items():
            self.sums[name] = self.sums.get(name, 0) + torch.as_tensor(value).detach()

    def discard(self):
        self.is_discarded = True


def replay(crew, after_step=lambda script: None):
    """One process and no ring: what docs/job.md says that those steps compute."""
    script = variant(crew.script, is_replay=True)()
    script.job = job = _PlainJob()
    for event in history(crew):
        job.step, job.epoch, job.sums = event["step"], event["epoch"], {}
        _, update = script.turns()[event["turn"]]
        saved = script.model.state_dict().keys() & dict(script.model.named_buffers()).keys()
        before = {name: script.model.get_buffer(name).clone() for name in saved}
        moved = dict.fromkeys(before, 0.0)
        script.model.zero_grad()
        weight = 0.0
        for batch, items in event["batches"]:
            seed_everything(0, "train", *batch)
            result = script.turns()[event["turn"]][0](torch.tensor(items))
            total, its_weight = result if isinstance(result, tuple) else (result, 1)
            total.backward()
            weight += its_weight
            for name, value in before.items():
                moved[name] += script.model.get_buffer(name).double() / len(event["batches"])
                script.model.get_buffer(name).data.copy_(value)
        for name, mean in moved.items():
            buffer = script.model.get_buffer(name)
            buffer.data.copy_(mean if buffer.is_floating_point() else mean.round())
        for parameter in script.model.parameters():
            if parameter.grad is not None:
                parameter.grad /= weight or 1
        seed_everything(0, "update", job.step, event["turn"])
        update()
        if vars(job).pop("is_discarded", False):
            script.model.load_state_dict(before, strict=False)
        job.step += 1
        after_step(script)
    return script


def check_against_plain_pytorch(crew, tolerance=2e-5, of_weights=None):
    """Every worker that finished has the same bits, and they are those of one plain loop."""
    finished = [name for name in crew.processes if crew.code(name) == 0]
    assert finished, crew.output()
    first, *others = map(crew.result, finished)
    for other in others:
        torch.testing.assert_close(other, first, rtol=0, atol=0)
    plain = replay(crew).outcome()
    torch.testing.assert_close(first, plain, rtol=10 * tolerance, atol=tolerance)
    if of_weights:
        torch.testing.assert_close(first["model"], plain["model"], rtol=0, atol=of_weights)
