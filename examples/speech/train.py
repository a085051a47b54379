"""Trains a small Conformer on recorded speech. Kill or pause a worker, and the rest go on.

ringsum run -n 8 --restarts 1 -- python examples/speech/train.py

Kill them all, and the same command resumes. To start again, give it another --folder.
"""

import math
import os
import zlib
from pathlib import Path

import torch
import typer
from conformer import Conformer
from matplotlib.figure import Figure
from recordings import FEATURES, HELD_OUT_CLIPS, UNITS, Recordings
from ringsum.torch import Batches, Job
from torch.nn.functional import cross_entropy

CLIPS, PEAK_RATE = 8, 0.006


def main(batches: int = 4800, seed: int = 0, folder: Path = Path("build/speech")):
    """Trains on so many `batches` in all, however many workers share them."""
    recordings = Recordings()
    train = Batches(range(batches * CLIPS), CLIPS, recordings.random_clips, num_workers=1)
    valid = Batches(range(HELD_OUT_CLIPS), 32, recordings.validation)
    torch.manual_seed(seed)
    model = Conformer(FEATURES, UNITS)
    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.98), fused=True)
    history = {"batches": 0, "losses": [], "workers": [], "validation": math.inf}
    job = Job(
        model, optimizer, state={"history": history}, checkpoints=folder, save_every=100, seed=seed
    )

    def loss(batch):
        speech, hidden, units = batch
        # Batches have unequal numbers of hidden frames, and each frame is to weigh the same.
        return cross_entropy(model(speech, hidden), units, reduction="sum"), len(units)

    def update():
        history["batches"] += len(job.batches)
        history["losses"].append(job.loss)
        history["workers"].append(len(job.members))
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.param_groups[0]["lr"] = PEAK_RATE * schedule(history["batches"] / batches)
        optimizer.step()

    def score(batch):
        total, frames = loss(batch)
        return {"loss": total, "frames": frames}

    def judge(totals):
        history["validation"] = totals["loss"] / totals["frames"]

    print(f"this worker is process {os.getpid()}")
    job.evaluate("valid", score, valid, then=judge, epochs=1)
    job.run(loss, train, epochs=1, update=update)

    weights = b"".join(tensor.numpy().tobytes() for tensor in model.state_dict().values())
    print(f"validation loss {history['validation']:.4f}, weights {zlib.crc32(weights):08x}")
    draw(history, folder / "loss.png")  # Every worker draws it, since rank 0 may be dead by now.


def schedule(progress):
    """Up for 30% of the batches, then down. It counts batches, since faults add steps."""
    if progress < 0.3:
        return 0.52 - 0.48 * math.cos(math.pi * progress / 0.3)
    return 0.5 + 0.5 * math.cos(math.pi * (progress - 0.3) / 0.7)


def draw(history, path):
    losses, workers = history["losses"], history["workers"]
    steps = range(1, len(losses) + 1)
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
