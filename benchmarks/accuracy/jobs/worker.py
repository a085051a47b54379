"""One worker of a run: a script for `Job`, with a side channel that gives each step's exact sum."""

import gc
import time
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import ringsum
import torch
from ringsum.torch import Batches, Job
from torch import Tensor, nn

from .runs import FLOAT32, Run
from .tasks import TASKS


class Outcome(NamedTuple):
    loss: float
    errors: list[float]
    bytes_sent: int
    values_summed: int
    core_seconds: float


class Witness:
    """Copies this worker's gradients to shared memory, where the first worker adds them all up.

    Rounds alternate between two copies, since a worker may be one round ahead of the first.
    """

    def __init__(self, network: nn.Module, shared: Any, workers: int, rank: int) -> None:
        self.errors: list[float] = []
        self.values_summed = self._rounds = 0
        self._rank, self._parameters = rank, [it for it in network.parameters() if it.requires_grad]
        copies = torch.frombuffer(shared, dtype=torch.float32).view(2, workers, -1)
        self._copies = copies.split([each.numel() for each in self._parameters], 2)
        for parameter, copy in zip(self._parameters, self._copies, strict=True):
            parameter.register_hook(partial(self._keep, copy))

    def compare(self) -> None:
        """Call it in `update`, before clipping."""
        error = energy = 0.0
        for parameter, copy in zip(self._parameters, self._copies, strict=True):
            if parameter.grad is not None and self._rank == 0:
                exact = copy[self._rounds % 2].to(parameter.device).mean(0)
                error += (parameter.grad.flatten() - exact).square().sum().item()
                energy += exact.square().sum().item()
                self.values_summed += parameter.numel()
        self.errors += [error / energy] if energy else []
        self._rounds += 1

    def _keep(self, copy: Tensor, gradient: Tensor) -> None:
        copy[self._rounds % 2, self._rank] = gradient.flatten()


def train(run: Run, shared: Any, **options: Any) -> Outcome:
    torch.set_num_threads(1)
    torch.manual_seed(run.seed)
    task, workers = TASKS[run.task], run.workers
    network = task.network().to("cuda" if torch.cuda.is_available() else "cpu")
    players = network if isinstance(network, nn.ModuleList) else [network] * task.turns
    optimizers = [task.optimizer(each, run.rate) for each in players]
    witness = Witness(network, shared, workers, options["rank"])
    if run.build == FLOAT32:
        options["bits"] = 32
    if run.tuning:
        options["tuning"] = dict(each.split("=") for each in run.tuning.split(","))
    job, rings, sent = Job(network, optimizers, **options), [], []

    def loss(turn: int, batch: list[int]) -> Tensor:
        step, share = divmod(batch[0], workers)
        assert step == job.step, "every arm must see the same batches in the same steps"
        return task.loss(network, run.seed, step, turn, slice(share, None, workers))

    def update(turn: int) -> None:
        assert len(job.batches) == workers
        witness.compare()
        if task.clip:
            nn.utils.clip_grad_norm_(network.parameters(), task.clip)
        optimizers[turn].param_groups[0]["lr"] = run.rate * task.schedule(job.step)
        optimizers[turn].step()
        if not rings:  # The job's log has the bytes of one worker only.
            rings.extend(each for each in gc.get_objects() if type(each) is ringsum.Ring)
        sent.append(sum(ring.bytes_sent for ring in rings))

    turns, batches = range(task.turns), range(task.steps * workers)
    job.run(
        [partial(loss, turn) for turn in turns],
        Batches(batches, 1, list, shuffle=False),
        steps=task.steps,
        update=[partial(update, turn) for turn in turns],
    )
    with torch.no_grad():
        score = task.score(network) if options["rank"] == 0 else np.nan
    # The first step's bytes are not told from those of founding the job, so a mean step's stand in.
    bytes_sent = (sent[-1] - sent[0]) * len(sent) // (len(sent) - 1)
    return Outcome(score, witness.errors, bytes_sent, witness.values_summed, time.process_time())
