"""One fault in a loop over a Loader. The worker raises if it sees something wrong.

A step's gradient is non-zero just at its samples. Workers go on, epoch after epoch, until the fault
is over, and the file "done" says so.
"""

import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path

import ringsum.torch
import torch
from loader_training import Marks
from torch.utils.data import DataLoader

FAULT, FOLDER, NAME = sys.argv[1], Path(sys.argv[2]), os.environ["RINGSUM_NAME"]
WORKERS, STEPS_AWAY = int(os.environ["WORLD_SIZE"]), 12


class Samples:
    reads = 0

    def __len__(self):
        return {"unreadable": 200, "first": 16, "stages": 12, "top": 12, "own-top": 12}.get(
            FAULT, 3600
        )

    def __getitem__(self, index):
        if (FAULT, index) in [("unreadable", 77), ("first", 0)]:
            raise OSError(f"cannot decode {index}.flac")
        time.sleep(0.1 * (FAULT == "data-bound"))
        self.reads += 1
        return index


def wait_for(name):
    while not (FOLDER / name).exists():
        time.sleep(0.01)


def steps(model, loader, optimizer):
    """Yields each step's epoch and samples."""
    for epoch in loader.epochs(sys.maxsize):
        for samples in loader:
            if not (FAULT == "replay" and model.replay()):
                model(samples).backward()
            gradient = model.module.weight.grad
            counted = [] if gradient is None else gradient.nonzero()[:, 0].tolist()
            optimizer.step()
            optimizer.zero_grad()
            yield epoch, counted


def unreadable(model, loader, trained):
    for _ in trained:
        is_whole = len(model.ring.members) == WORKERS
        if loader.epoch >= 3 and len(model.last_step.members) == WORKERS:
            break
        time.sleep(0.3 * (not is_whole and NAME in model.last_step.members))
    assert loader.dropped == [77]


def first(model, loader, trained):
    for _ in trained:
        if model.step == 2:
            return


def look(model, loader, trained):
    """What follows the look is still set-up, which a restarted worker makes alone."""
    batch = next(iter(loader))
    assert model.collectives.sum(1) == WORKERS
    model(batch).backward()
    model.zero_grad()
    old_state(model, loader, trained)


def stages(model, loader, trained):
    for _ in loader.epochs(1):
        next(trained)
    if NAME == "w0":
        (FOLDER / "stage 1").write_text(str(loader.epoch))
    for _ in trained:
        if NAME == "w0" and model.step > 3:
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.1)


def top(model, loader, _):
    for epoch in range(loader.epoch, sys.maxsize):
        assert model.collectives.max(epoch) == epoch or model.ring.joined_late
        for samples in loader:
            model(samples).backward()
            model._replica.optimizers[0].step()
            if NAME == "w2" and epoch > 1:
                os.kill(os.getpid(), signal.SIGKILL)
            time.sleep(0.1)


def own_top(model, loader, _):
    for epoch in range(sys.maxsize):
        model.collectives.max(epoch)
        for samples in loader:
            assert not model.ring.joined_late, "it trains on the first epoch's answer"
            model(samples).backward()
            model._replica.optimizers[0].step()
            if NAME == "w2" and epoch > 1:
                os.kill(os.getpid(), signal.SIGKILL)
            time.sleep(0.1)


def late(model, loader, trained):
    """w2 is away for some steps, and the others wait at their end until it has replayed them."""
    for _ in trained:
        if (NAME, model.step) == ("w2", 3):
            wait_for("away")
            reads = loader.dataset.reads
        if (NAME, model.step) == ("w2", 3 + STEPS_AWAY):
            (FOLDER / "replayed").touch()
            assert loader.dataset.reads <= reads
        if NAME != "w2" and model.step == 4 + STEPS_AWAY:
            (FOLDER / "away").touch()
            wait_for("replayed")
        if model.step > 4 + STEPS_AWAY and len(model.last_step.members) == WORKERS:
            return
        time.sleep(0.02 * (NAME in model.last_step.members))


def data_bound(model, loader, trained):
    """w2 freezes. The others never wait for it, and load as fast as they can."""
    path = FOLDER / "frozen"
    for _ in trained:
        if (NAME, model.step) == ("w2", 3) and not path.exists():
            path.write_text(str(os.getpid()))
            os.kill(os.getpid(), signal.SIGSTOP)
        if (NAME, model.step) == ("w1", 3 + STEPS_AWAY):
            os.kill(int(path.read_text()), signal.SIGCONT)
        if model.step > 3 + STEPS_AWAY and len(model.last_step.members) == WORKERS:
            return
        assert model.step < 8 * STEPS_AWAY, "w2 never counted again"


def old_state(model, loader, trained):
    path, counts, steps_since = FOLDER / "loader.pt", Counter(), 0
    if path.exists():
        print("resumes at", model.step, loader.epoch)
        loader.load_state_dict(torch.load(path))
    for _, counted in trained:
        counts.update(counted)
        assert max(counts.values(), default=0) <= 1 + loader.epoch
        if model.step == 3 and NAME == "w2":
            torch.save(loader.state_dict(), path)
        if model.step == 9 and NAME == "w2":
            os.kill(os.getpid(), signal.SIGKILL)
        is_whole = len(model.last_step.members) == WORKERS
        steps_since += model.step > 9 and is_whole
        if steps_since == 5:
            return
        time.sleep(0.2 * (not is_whole and NAME in model.last_step.members))


def main():
    module = Marks()
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    model = ringsum.torch.DataParallel(module, optimizer)
    plain = DataLoader(Samples(), 4, num_workers=2 * (FAULT == "data-bound"))
    loader = ringsum.torch.Loader(model, plain)
    scenarios = {"unreadable": unreadable, "old-state": old_state, "data-bound": data_bound}
    scenarios |= {"first": first, "look": look, "stages": stages, "top": top, "own-top": own_top}
    try:
        scenarios.get(FAULT, late)(model, loader, steps(model, loader, optimizer))
    except (AssertionError, ringsum.Error):
        (FOLDER / "failed").touch()
        raise
    (FOLDER / "done").touch()


main()
