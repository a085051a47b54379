"""Trains the speech example until it is killed, and prints how many batches have counted.

A step has four micro-batches, whose numbers of clips vary by 25%.
"""

import itertools
import json
import os
import random
import socket
import sys
import time
from contextlib import nullcontext
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from ringsum.torch import Batches, Job
from torch.nn.functional import cross_entropy

from benchmarks.pytorch.worker import wrap
from examples.speech.conformer import Conformer
from examples.speech.recordings import FEATURES, UNITS, Recordings

MICRO_BATCHES, MEAN_CLIPS, EPOCH_CLIPS = 4, 8, 400_000
SAVE_EVERY_SECONDS = 5
TORCHFT_TIMEOUT = timedelta(seconds=2)


def draw_clips(dice: random.Random) -> int:
    return max(2, round(MEAN_CLIPS * dice.lognormvariate(-(0.25**2) / 2, 0.25)))


def uneven_batches(seed: int, epoch: int) -> list[range]:
    dice, batches = random.Random(f"{seed} {epoch}"), [range(0)]
    while (start := batches[-1].stop) < EPOCH_CLIPS:
        batches.append(range(start, min(start + draw_clips(dice), EPOCH_CLIPS)))
    return batches[1:]


class Trainer:
    def __init__(self, folder: Path) -> None:
        torch.manual_seed(0)
        self.folder, self.rank = folder, int(os.environ["RANK"])
        self.recordings, self.module = Recordings(), Conformer(FEATURES, UNITS)
        self.optimizer = torch.optim.AdamW(self.module.parameters(), 0.002, fused=True)

    def with_job(self, *, two_rounds: bool) -> None:
        def loss(batch: tuple[torch.Tensor, ...]) -> torch.Tensor:
            return cross_entropy(self.module(*batch[:2]), batch[2])

        def update() -> None:
            self._update()
            counted["batches"] += len(job.batches)
            say(counted["batches"], job.loss)

        counted = {"batches": 0}
        settings = {"checkpoints": self.folder, "state": {"counted": counted}, "progress": False}
        job = Job(self.module, self.optimizer, **settings)
        clips, collate = range(EPOCH_CLIPS), self.recordings.random_clips
        data = Batches(clips, uneven_batches, collate, durations=[1] * EPOCH_CLIPS)
        options = {"micro_batches": MICRO_BATCHES, "two_rounds": two_rounds}
        job.run(loss, data, epochs=100, update=update, **options)

    def with_ddp(self, method: str) -> None:
        dist.init_process_group("gloo")
        path, first, saved_at = self.folder / "last.pt", 1, time.monotonic()
        if path.exists():
            self._load(saved := torch.load(path))
            first = saved["step"] + 1
        model = wrap(method, self.module, self.optimizer)
        for step in itertools.count(first):
            loss = self._backward(model, step)
            self._update()
            say(step * MICRO_BATCHES * dist.get_world_size(), loss)
            if self.rank == 0 and time.monotonic() > saved_at + SAVE_EVERY_SECONDS:
                torch.save(self._state() | {"step": step}, draft := path.with_suffix(".draft"))
                draft.replace(path)
                saved_at = time.monotonic()

    def with_torchft(self) -> None:
        """Sums one flat float16 tensor. torchft's own DDP sends twice the bytes."""
        import torchft

        # torchft gives its peers this host's name, and the lab has no name server.
        socket.gethostname = lambda: os.environ["OWN_ADDRESS"]
        address = socket.gethostname()
        store = dist.TCPStore(address, 0, is_master=True, wait_for_workers=False)
        manager = torchft.Manager(
            torchft.ProcessGroupGloo(TORCHFT_TIMEOUT),
            self._load,
            self._state,
            min_replica_size=int(os.environ["WORLD_SIZE"]) // 2 + 1,
            rank=0,
            world_size=1,
            store_addr=address,
            store_port=store.port,
            hostname=address,
            replica_id=f"w{self.rank}",
        )
        while True:
            manager.start_quorum()
            loss = self._backward(self.module, manager.current_step())
            gradients = [each.grad for each in self.module.parameters()]
            flat = torch.cat([each.flatten() for each in gradients]).half()
            manager.allreduce(flat).wait()
            if manager.should_commit():
                parts = flat.split([each.numel() for each in gradients])
                for gradient, part in zip(gradients, parts, strict=True):
                    gradient.copy_(part.view_as(gradient))
                self._update()
                say(MICRO_BATCHES * manager.batches_committed(), loss)

    def _backward(self, model: torch.nn.Module, step: int) -> float:
        self.optimizer.zero_grad()
        dice, total = random.Random(f"{self.rank} {step}"), 0.0
        for left in reversed(range(MICRO_BATCHES)):
            speech, hidden, units = self.recordings.batch(draw_clips(dice), self.rank, step, left)
            with getattr(model, "no_sync", nullcontext)() if left else nullcontext():
                (loss := cross_entropy(model(speech, hidden), units) / MICRO_BATCHES).backward()
            total += loss.item()
        return total

    def _update(self) -> None:
        torch.nn.utils.clip_grad_norm_(self.module.parameters(), 1.0)
        self.optimizer.step()

    def _state(self) -> dict[str, Any]:
        return {"model": self.module.state_dict(), "optimizer": self.optimizer.state_dict()}

    def _load(self, state: dict[str, Any]) -> None:
        self.module.load_state_dict(state["model"])
        self.optimizer.load_state_dict(state["optimizer"])


def say(batches: int, loss: float) -> None:
    print(json.dumps({"time": time.monotonic(), "batches": batches, "loss": loss}), flush=True)


if __name__ == "__main__":
    method, trainer = sys.argv[1], Trainer(Path(sys.argv[2]))
    if method.startswith("job"):
        trainer.with_job(two_rounds=method == "job-two-rounds")
    elif method == "torchft":
        trainer.with_torchft()
    else:
        trainer.with_ddp(method)
