"""A worker restarts in a later stage of training, which has a scheduler of its own."""

import contextlib
import threading

import pytest
import test_right_weights
from support import until
from test_right_weights import train
from torch.optim import lr_scheduler

wrap = test_right_weights.wrap


class OwnScheduler:
    """As timm's, it does not derive from PyTorch's."""

    def __init__(self, optimizer):
        self.optimizer, self.steps = optimizer, 0

    def step(self):
        self.steps += 1
        self.optimizer.param_groups[0]["lr"] = 0.01 / self.steps

    def state_dict(self):
        return {"steps": self.steps}

    def load_state_dict(self, state):
        self.steps = state["steps"]


MAKERS = {
    "c": lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, 50),
    "l": lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: 1 / (1 + step)),
    "s": lambda optimizer: lr_scheduler.SequentialLR(
        optimizer, [lr_scheduler.LinearLR(optimizer), MAKERS["c"](optimizer)], [1]
    ),
    "o": OwnScheduler,
    "-": lambda optimizer: None,
}


@pytest.mark.parametrize(
    ("kinds", "habit"),
    [
        *((kinds, "drops") for kinds in ("ccc", "lsc", "-ls", "ooo")),
        *(("lcc", habit) for habit in ("keeps", "leaves out")),
        ("-cl", "steps all"),
    ],
)
def test_a_worker_joins_in_the_third_stage(job, wrap, kinds, habit):
    def worker(rank):
        (model, optimizer), held, made = wrap(rank, 2, min_workers=2), [], 0
        with contextlib.closing(model):
            for kind, stop in zip(kinds, (3, 6, 10**9), strict=True):
                if habit == "leaves out" and model.step >= stop:
                    continue
                held = [*held * (habit != "drops"), MAKERS[kind](optimizer)]
                for step in model.steps(stop):
                    train(model, optimizer)
                    for scheduler in filter(None, held if habit == "steps all" else held[-1:]):
                        scheduler.step()
                    if step == 8:
                        started.set()
                    made += model.ring.name in model.last_step.members
                    if model.collectives.max(done.is_set() or (rank == 2 and made > 2)):
                        return optimizer.param_groups[0]["lr"]

    started, done = threading.Event(), threading.Event()
    founders = [job.start(worker, rank) for rank in range(2)]
    until(lambda: started.is_set() or founders[0].done())
    try:
        rate = job.start(worker, 2).result()
    finally:
        done.set()
    assert [each.result() for each in founders] == [rate] * 2
