"""Scores the last weights, and their average over the last epochs, on the held-out prompts.

python examples/recipe/decode.py build/recipe/exp

The folder may be train.py's or train_ddp.py's.
"""

import json
from pathlib import Path

import torch
import typer
from lhotse import CutSet
from lhotse.dataset import DynamicCutSampler, K2SpeechRecognitionDataset
from model import Recognizer, count_errors, ctc_loss
from ringsum.job import load_checkpoint


def main(exp_dir: Path, data: Path = Path("build/recipe/data"), epochs: int = 2):
    load = load_of_ddp if any(exp_dir.glob("epoch-*.pt")) else load_of_job
    end = load(exp_dir)
    if not 0 < epochs <= end["epoch"]:
        raise typer.BadParameter(
            f"--epochs must be from 1 to {end['epoch']}, the last one's number"
        )
    start = load(exp_dir, end["epoch"] - epochs)
    sampler = DynamicCutSampler(CutSet.from_file(data / "valid.jsonl"), max_duration=100)
    batches = [K2SpeechRecognitionDataset()[cuts] for cuts in sampler]
    models = {"last": end["model"], "average": average_between(start, end)}
    print(json.dumps({name: score(weights, batches) for name, weights in models.items()}))


def load_of_job(exp_dir, epoch=None):
    saved = load_checkpoint(exp_dir, "last-epoch" if epoch is None else f"epoch-{epoch}")
    return saved | {"epoch": saved["counters"]["epoch"], "averaged": saved["counters"]["averaged"]}


def load_of_ddp(exp_dir, epoch=None):
    if epoch is None:
        epoch = max(int(path.stem.removeprefix("epoch-")) for path in exp_dir.glob("epoch-*.pt"))
    saved = torch.load(exp_dir / f"epoch-{epoch}.pt", weights_only=False)
    averaged = saved["counters"]["batches"] // saved["average_period"]
    return saved | {"epoch": epoch, "averaged": averaged}


def average_between(start, end):
    """Each checkpoint has the average of all that came before it."""
    first, last = start["averaged"], end["averaged"]
    return {
        name: (last * mean - first * start["model_avg"][name]) / (last - first)
        for name, mean in end["model_avg"].items()
    }


@torch.no_grad()
def score(weights, batches):
    model = Recognizer().eval()
    model.load_state_dict(weights)
    loss = errors = characters = 0
    for batch in batches:
        texts = batch["supervisions"]["text"]
        result = *model(batch["inputs"], batch["supervisions"]["num_frames"]), texts
        loss, errors = loss + ctc_loss(*result).item(), errors + count_errors(*result)
        characters += sum(map(len, texts))
    return {"loss": loss / characters, "error rate": errors / characters}


if __name__ == "__main__":
    typer.run(main)
