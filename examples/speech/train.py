"""Trains a small Conformer on recorded speech. Kill or pause a worker, and the rest go on.

ringsum run -n 8 --restarts 1 -- python examples/speech/train.py
"""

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

CLIPS = 8


def main(steps: int = 600, seed: int = 0, plot: Path = Path("build/speech/loss.png")):
    recordings = Recordings()
    torch.manual_seed(seed)
    model = Conformer(FEATURES, UNITS)
    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.98), fused=True)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.006, steps, cycle_momentum=False)

    model = ringsum.torch.DataParallel(model, optimizer)
    worker = zlib.crc32(model.ring.name.encode())
    print(f"process {os.getpid()} starts at step {model.step}")

    history = []
    for step in model.steps(steps):
        speech, hidden, units = recordings.batch(CLIPS, seed, worker, step)
        loss = cross_entropy(model(speech, hidden), units)
        model.weigh(len(units))  # Workers have unequal numbers of hidden frames.
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()

        members = model.last_step.members
        history.append((step, loss.item(), len(members)))
        if members[0] == model.ring.name and model.step % max(1, steps // 40) == 0:
            bar = "#" * (30 * model.step // steps)
            print(f"[{bar:.<30}] step {model.step}, loss {loss:.3f}, {len(members)} workers")

    speech, hidden, units = recordings.validation()
    with torch.no_grad():
        loss = cross_entropy(model.eval()(speech, hidden), units)
    weights = b"".join(tensor.numpy().tobytes() for tensor in model.module.state_dict().values())
    print(f"validation loss {loss:.4f}, weights {zlib.crc32(weights):08x}")
    if history and members[0] == model.ring.name:
        draw(history, plot)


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
