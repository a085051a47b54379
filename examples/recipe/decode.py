"""Scores the last weights, and their average over the last epochs, on the held-out prompts.

python examples/recipe/decode.py build/recipe/exp
"""

import json
from pathlib import Path

import torch
import typer
from lhotse import CutSet
from lhotse.dataset import DynamicCutSampler, K2SpeechRecognitionDataset
from model import Recognizer, count_errors, ctc_loss


def main(exp_dir: Path, data: Path = Path("build/recipe/data"), epochs: int = 2):
    last = max(int(path.stem.removeprefix("epoch-")) for path in exp_dir.glob("epoch-*.pt"))
    paths = (exp_dir / f"epoch-{epoch}.pt" for epoch in (last - epochs, last))
    start, end = (torch.load(path, weights_only=False) for path in paths)
    sampler = DynamicCutSampler(CutSet.from_file(data / "valid.jsonl"), max_duration=100)
    batches = [K2SpeechRecognitionDataset()[cuts] for cuts in sampler]
    models = {"last": end["model"], "average": average_between(start, end)}
    print(json.dumps({name: score(weights, batches) for name, weights in models.items()}))


def average_between(start, end):
    """Each checkpoint has the average of all that came before it."""
    first, last = (each["counters"]["batches"] // each["average_period"] for each in (start, end))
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
