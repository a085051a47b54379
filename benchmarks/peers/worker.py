"""Trains the speech example until it is killed, and prints how many batches have counted."""

import itertools
import json
import os
import socket
import sys
import time
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from ringsum.torch import Batches, Job
from torch.nn.functional import cross_entropy

from benchmarks.pytorch.worker import CLIPS, wrap
from examples.speech.conformer import Conformer
from examples.speech.recordings import FEATURES, UNITS, Recordings

SAVE_EVERY_SECONDS = 5
TORCHFT_TIMEOUT = timedelta(seconds=2)


class Trainer:
    def __init__(self, folder: Path) -> None:
        torch.manual_seed(0)
        self.folder, self.rank = folder, int(os.environ["RANK"])
        self.recordings, self.module = Recordings(), Conformer(FEATURES, UNITS)
        self.optimizer = torch.optim.AdamW(self.module.parameters(), 0.002, fused=True)

    def with_job(self) -> None:
        def loss(batch: tuple[torch.Tensor, ...]) -> torch.Tensor:
            return cross_entropy(self.module(*batch[:2]), batch[2])

        def update() -> None:
            self._update()
            counted["batches"] += len(job.batches)
            say(counted["batches"], job.loss)

        counted = {"batches": 0}
        settings = {"checkpoints": self.folder, "state": {"counted": counted}, "progress": False}
        job = Job(self.module, self.optimizer, **settings)
        data = Batches(range(10**7), CLIPS, self.recordings.random_clips)
        job.run(loss, data, epochs=1, update=update)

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
            if method == "alone":
                dist.barrier()  # A step's compute is its slowest worker's.
            say(step * dist.get_world_size(), loss)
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
                say(manager.batches_committed(), loss)

    def _backward(self, model: torch.nn.Module, step: int) -> float:
        self.optimizer.zero_grad()
        speech, hidden, units = self.recordings.batch(CLIPS, self.rank, step)
        (loss := cross_entropy(model(speech, hidden), units)).backward()
        return loss.item()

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
    if method == "job":
        trainer.with_job()
    elif method == "torchft":
        trainer.with_torchft()
    else:
        trainer.with_ddp(method)
