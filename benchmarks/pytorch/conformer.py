"""What ringsum adds to the step of a real Conformer: python -m benchmarks.pytorch.conformer

Each worker times the model alone and then in `DataParallel`, first eagerly and then compiled whole.
A step alone ends with a barrier, since no synchronous method can outrun its slowest worker.
"""

import copy
import os
import statistics
import sys
import time
from collections.abc import Callable

import ringsum.torch
import torch
import torch.distributed as dist
import typer
from ringsum.lab import Fleet, Topology
from torch import nn

from examples.speech.conformer import Conformer

FEATURES, UNITS, FRAMES, WARMUP = 80, 64, 128, 3


class Trainer:
    def __init__(self, device: str, clips: int, steps: int) -> None:
        self._device, self._clips, self._steps = device, clips, steps

    def time(self, model: nn.Module, wait: Callable[[], float]) -> tuple[float, float]:
        """The median period, and the median wait of the worker that was last in each step."""
        periods, waits = torch.zeros(2, WARMUP + self._steps, dtype=torch.float64)
        for step in range(len(periods)):
            began = time.perf_counter()
            self.step(model)
            waits[step] = wait()
            periods[step] = time.perf_counter() - began
        dist.all_reduce(waits, dist.ReduceOp.MIN)
        period, waited = (statistics.median(each[WARMUP:].tolist()) for each in (periods, waits))
        return period, waited

    def step(self, model: nn.Module) -> None:
        model.zero_grad()
        speech = torch.randn(self._clips, FRAMES, FEATURES, device=self._device)
        with torch.autocast("cuda", torch.bfloat16, enabled=self._device == "cuda"):
            loss = model(speech, slice(None)).float().square().mean()
        loss.backward()
        loss.item()  # Waits for the device.


def barrier() -> float:
    dist.barrier()
    return 0.0


def compare(module: nn.Module, trainer: Trainer, compiled: bool) -> str:
    def prepared(model: nn.Module) -> nn.Module:
        torch.compiler.reset()
        return torch.compile(model) if compiled else model

    alone, _ = trainer.time(prepared(module), barrier)
    optimizer = torch.optim.SGD(module.parameters())
    model = ringsum.torch.DataParallel(module, optimizer, job=f"compiled-{compiled}")
    period, wait = trainer.time(prepared(model), lambda: model.last_step.report.seconds)
    model.close()
    figures = " | ".join(f"{1000 * each:.0f}" for each in (alone, period, period - alone, wait))
    return f"| {'compiled' if compiled else 'eager'} | {figures} |"


def main(
    workers: int = 4,
    threads: int = 4,
    width: int = 256,
    depth: int = 8,
    clips: int = 32,
    steps: int = 15,
    mbit: float = 100,
    device: str = "cpu",
    dtype: str = "float32",
    compiled: bool = True,
) -> None:
    """Needs root, unless --mbit 0 puts the workers on loopback."""
    if "RANK" not in os.environ:
        command = [sys.executable, "-m", "benchmarks.pytorch.conformer", *sys.argv[1:]]
        env = {"OMP_NUM_THREADS": str(threads), "TORCH_CPP_LOG_LEVEL": "ERROR"}
        topology = Topology(1e6 * mbit) if mbit else None
        with Fleet(command, workers, topology=topology, env=env) as fleet:
            fleet.start()
            raise typer.Exit(fleet.wait())

    dist.init_process_group("gloo")
    torch.manual_seed(0)
    with torch.device(device):
        module = Conformer(FEATURES, UNITS, width, depth).to(getattr(torch, dtype))
    torch.manual_seed(dist.get_rank())
    say = print if dist.get_rank() == 0 else lambda *_, **__: None
    say(f"{sum(p.numel() for p in module.parameters()):.3g} parameters of {dtype}, on {device}")
    say("| ms | alone | with ringsum | exposed | of that, the last worker's wait |")
    for mode in [False, True][: 1 + compiled]:
        say(compare(copy.deepcopy(module), Trainer(device, clips, steps), mode), flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    typer.run(main)
