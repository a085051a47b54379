"""One worker of a run: an ordinary script for `Job`."""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import count, groupby, islice
from typing import Any

import jiwer
import numpy as np
import torch
from ringsum.torch import Batches, Job
from torch import Tensor

from ..leads import Filtered
from .moments import TrueSecondMoment
from .prepared import Prepared, autocast, device
from .recognizers import Utterance
from .recordings import is_held_out, spell
from .runs import COMPRESSED, FILTERED, TRUE_MOMENT, UTTERANCES_IN_A_STEP, Result, Run

WARM_UP = 0.1
CLIP_NORM = 1.0
# With copies of the last frame. Each length costs each worker 15 MB of compiled kernels.
FRAMES_PADDED_TO = 64
MOST_IN_A_PASS = 8
# In frames. Longer utterances are too few to fill steps of their own.
LAST_BUCKET = 320


class Holdback:
    """The codec's filter on exact sums, as at 2 bits and in a step with no spike."""

    def __init__(self, parameters: list[Tensor]) -> None:
        self._parameters = parameters
        self.held = [torch.zeros_like(each) for each in parameters]
        """In units of the sum, as the codec's is."""

    def apply(self, step: int, weight: float) -> None:
        if step >= Filtered.EARLY_STEPS:
            for parameter, held in zip(self._parameters, self.held, strict=True):
                change = torch.add(
                    Filtered.INTAKE * parameter.grad, held, alpha=-Filtered.RELEASE / weight
                )
                parameter.grad -= change
                held.add_(change, alpha=weight)


def in_buckets(places: Iterator[int], bucket: Callable[[int], int]) -> Iterator[int]:
    """Each place waits until its bucket fills a step, as with Lhotse's dynamic buckets."""
    waiting = defaultdict(list)
    for at in places:
        waiting[bucket(at)].append(at)
        if len(waiting[bucket(at)]) == UTTERANCES_IN_A_STEP:
            yield from waiting.pop(bucket(at))


def train(run: Run, prepared: Prepared, workers: int, **place: Any) -> Result:
    """The result has this worker's `core_seconds`, and the writer of the log's `compression`."""
    torch.set_num_threads(1)
    utterances, model = prepared.utterances(), prepared.top().to(device()).train()
    test = [at for at, each in enumerate(utterances) if is_held_out(each.text, run.seed)]
    seen = np.setdiff1d(np.arange(len(utterances)), test)
    parameters = [each for each in model.parameters() if each.requires_grad]
    optimizer = torch.optim.AdamW(parameters, run.rate, betas=(0.9, 0.98), fused=True)
    holdback = Holdback(parameters if run.arm == FILTERED else [])
    oracle = TrueSecondMoment(model, run.members, **place) if run.arm == TRUE_MOMENT else None
    losses, totals, sent = [], {}, [0]

    def note_bytes(record: dict[str, Any]) -> None:
        if "ringsum" in record:
            sent.append(record["ringsum"]["bytes_sent"])

    if run.tuning:
        place["tuning"] = dict(each.split("=") for each in run.tuning.split(","))
    job = Job(
        model,
        optimizer,
        state={"held": holdback.held, "losses": losses, "totals": totals},
        log=note_bytes,
        workers=workers,
        **({"compression": run.compression} if run.arm == COMPRESSED else {"bits": 32}),
        **place,
    )

    def order(seed: int, _epoch: int) -> list[list[int]]:
        """All passes over the data are one epoch, so that every step is full."""
        rng = np.random.default_rng(seed)
        endless = (int(at) for _ in count() for at in rng.permutation(seen))
        if run.has_buckets:
            endless = in_buckets(endless, lambda at: min(length(at), LAST_BUCKET))
        size = UTTERANCES_IN_A_STEP // workers
        return [[*islice(endless, size)] for _ in range(run.steps * workers)]

    def length(at: int) -> int:
        return -(-len(utterances[at].frames) // FRAMES_PADDED_TO) * FRAMES_PADDED_TO

    def passes(places: list[int]) -> list[list[int]]:
        """Each has utterances of one length, so no result depends on which share a pass."""
        alike = [[*group] for _, group in groupby(sorted(places, key=length), length)]
        return [
            each[at : at + MOST_IN_A_PASS]
            for each in alike
            for at in range(0, len(each), MOST_IN_A_PASS)
        ]

    def fetch(at: int) -> Utterance:
        frames = utterances[at].frames
        padded = torch.cat([frames, frames[-1].expand(length(at) - len(frames), -1)])
        return utterances[at]._replace(frames=padded.to(device()).float())

    def loss(places: list[int]) -> tuple[Tensor, int]:
        with autocast():
            parts = [model.loss([*map(fetch, each)]) for each in passes(places)]
        return sum(summed for summed, _ in parts), sum(weight for _, weight in parts)

    def loss_by_member(places: list[int]) -> tuple[Tensor, int]:
        parts = [loss(each.tolist()) for each in np.split(np.array(places), run.members)]
        return sum(oracle.add(summed) for summed, _ in parts), sum(weight for _, weight in parts)

    def update() -> None:
        due = range(job.step * workers, (job.step + 1) * workers)
        assert sorted(batch.unit for batch in job.batches) == [*due], "the arms' steps must match"
        progress = (job.step + 0.5) / run.steps
        share = min(progress / WARM_UP, (1 - progress) / (1 - WARM_UP))
        optimizer.param_groups[0]["lr"] = run.rate * share
        holdback.apply(job.step, job.weight)
        if oracle:
            oracle.step(optimizer, job.weight, CLIP_NORM)
        else:
            torch.nn.utils.clip_grad_norm_(parameters, CLIP_NORM)
            optimizer.step()
        losses.append(job.loss)

    def score(places: list[int]) -> dict[str, Any]:
        summed, weight = loss(places)
        with autocast():
            heard = model.transcribe([*map(fetch, places)])
        said = [utterances[at].text for at in places]
        return {
            "loss": float(summed),
            "weight": weight,
            "said": said,
            "heard": [*map(spell, heard)],
        }

    everything = range(len(utterances))
    test_set = Batches(everything, lambda *_: passes(test), list)
    job.evaluate("test", score, test_set, then=totals.update, steps=run.steps)
    batches = Batches(everything, order, list)
    job.run(loss_by_member if oracle else loss, batches, steps=run.steps, update=update)

    said, values = totals["said"], sum(map(Tensor.numel, parameters))
    float32_bytes = 2 * (workers - 1) / workers * 4 * values * (len(sent) - 2)
    return Result(
        run,
        word_error_rate=round(jiwer.wer(said, totals["heard"]), 6),
        letter_error_rate=round(jiwer.cer(said, totals["heard"]), 6),
        loss=round(totals["loss"] / totals["weight"], 5),
        words=sum(len(text.split()) for text in said),
        training_loss=[round(part.mean(), 4) for part in np.array_split(np.array(losses), 10)],
        values=values,
        compression=round(float32_bytes / (sent[-1] - sent[1]), 2)
        if workers > 1 and sent[2:]
        else None,
        core_seconds=round(time.process_time()),
        device=device().type,
    )
