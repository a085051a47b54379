"""Trains a small Conformer on recorded speech. Kill or pause a worker, and the rest go on.

ringsum run -n 8 --restarts 1 -- python examples/speech/train.py
"""

import math
import os
import zlib
from pathlib import Path

import ringsum.torch
import torch
import typer
from conformer import Conformer
from matplotlib.figure import Figure
from recordings import FEATURES, UNITS, Recordings
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

CLIPS, PEAK_RATE = 8, 0.006


def main(steps: int = 600, seed: int = 0, plot: Path = Path("build/speech/loss.png")):
    """Trains once on as many clips as would fill `steps`, if no worker were ever missing."""
    recordings, count = Recordings(), steps * CLIPS * int(os.environ["WORLD_SIZE"])
    clips = DataLoader(range(count), CLIPS, num_workers=1, collate_fn=recordings.clips(count, seed))
    torch.manual_seed(seed)
    model = Conformer(FEATURES, UNITS)
    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.98), fused=True)

    model = ringsum.torch.DataParallel(model, optimizer)
    loader = ringsum.torch.Loader(model, clips)
    print(f"process {os.getpid()} starts at step {model.step}")

    history = []
    for speech, hidden, units in loader:
        loss = cross_entropy(model(speech, hidden), units)
        model.weigh(len(units))  # Workers have unequal numbers of hidden frames.
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.param_groups[0]["lr"] = PEAK_RATE * schedule(loader.progress)
        optimizer.step()
        optimizer.zero_grad()

        members = model.last_step.members
        history.append((model.step, loss.item(), len(members)))
        if members[0] == model.ring.name and model.step % max(1, steps // 40) == 0:
            bar = "#" * int(30 * loader.progress)
            print(f"[{bar:.<30}] step {model.step}, loss {loss:.3f}, {len(members)} workers")

    speech, hidden, units = recordings.validation()
    with torch.no_grad():
        loss = cross_entropy(model.eval()(speech, hidden), units)
    weights = b"".join(tensor.numpy().tobytes() for tensor in model.module.state_dict().values())
    print(f"validation loss {loss:.4f}, weights {zlib.crc32(weights):08x}")
    if history and members[0] == model.ring.name:
        draw(history, plot)


def schedule(progress):
    """Up for 30% of the clips, and down for the rest. It counts clips, since faults add steps."""
    if progress < 0.3:
        return 0.52 - 0.48 * math.cos(math.pi * progress / 0.3)
    return 0.5 + 0.5 * math.cos(math.pi * (progress - 0.3) / 0.7)


def draw(history, path):
    steps, losses, workers = zip(*history, strict=True)
    figure = Figure(figsize=(7, 4), layout="constrained")
    top, bottom = figure.subplots(2, sharex=True, height_ratios=(3, 1))
    top.plot(steps, losses, linewidth=0.8)
    top.set(ylabel="training loss")
    bottom.step(steps, workers)
    bottom.set(xlabel="step", ylabel="workers", yticks=range(min(workers), max(workers) + 1))
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path)
    print(f"the loss is plotted in {path}")


if __name__ == "__main__":
    typer.run(main)
