"""What a study's workers read: a model's top, and its front's output for every recording.

Making them needs the model hub and Debian's packages. Training needs only their two files.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from rich.progress import track

from . import recognizers
from .recognizers import Top, Utterance
from .recordings import Recording, recordings


def device() -> torch.device:
    return torch.device("cuda" if torch.cuda.is_available() else "cpu")


def autocast() -> torch.autocast:
    """Every arm computes in bfloat16, as large jobs do. Weights and gradients are float32."""
    return torch.autocast(device().type, torch.bfloat16)


class Prepared:
    def __init__(self, work: Path, model: str, trained: int) -> None:
        self._model, self._trained = model, trained
        self._folder = work / f"{Path(model).name}-{trained}"

    def make(self) -> None:
        """Unless that has been done."""
        if self._folder.exists():
            return
        spoken = recordings()
        letters = "".join(sorted({letter for each in spoken for letter in each.text}))
        front, top = recognizers.cut(self._model, self._trained, letters, device())

        def listen(recording: Recording) -> torch.Tensor:
            with torch.no_grad(), autocast():
                return front(recording.audio()).bfloat16().cpu()

        torch.set_num_threads(1)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            frames = list(track(pool.map(listen, spoken), "listening", len(spoken)))
        pairs = zip(spoken, frames, strict=True)
        self.save(top, [Utterance(each.language, each.text, its) for each, its in pairs])

    def save(self, top: Top, utterances: list[Utterance]) -> None:
        """The frames become views of one tensor, which all workers then map."""
        frames = [each.frames for each in utterances]
        views = torch.cat(frames).split([*map(len, frames)])
        rows = [(*each[:2], view) for each, view in zip(utterances, views, strict=True)]
        draft = self._folder.with_name(f"{self._folder.name}.draft")
        draft.mkdir(parents=True, exist_ok=True)
        torch.save(rows, draft / "utterances.pt")
        torch.save(top, draft / "top.pt")
        draft.rename(self._folder)

    def utterances(self) -> list[Utterance]:
        return [Utterance(*row) for row in torch.load(self._folder / "utterances.pt", mmap=True)]

    def top(self) -> Top:
        return torch.load(self._folder / "top.pt", weights_only=False)
