"""A Conformer's step alone, with the CPU's codec and with the GPU's.

    python -m benchmarks.pytorch.gpu_codec

With --device cpu the device is emulated, and only the counts mean anything.
"""

import os
import statistics
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import ringsum.torch
import torch
import typer
from ringsum.lab import Fleet
from ringsum.torch.bridges import coding, simulated
from torch import nn

from benchmarks.pytorch.conformer import FEATURES, UNITS, WARMUP, Trainer
from examples.speech.conformer import Conformer

COUNTS = "bytes_up", "bytes_down", "values_on_host"


def seconds_beside_the_script() -> float:
    """Of all threads but the script's and autograd's, which spin while they wait for the device."""
    total = time.process_time()
    for thread in Path("/proc/self/task").iterdir():
        try:
            if thread.name == str(os.getpid()):
                total -= time.thread_time()
            elif (thread / "comm").read_text().startswith("pt_autograd"):
                ticks = (thread / "stat").read_text().rpartition(")")[2].split()[11:13]
                total -= sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        except OSError:
            continue  # It has ended.
    return total


def measure(trainer: Trainer, model: nn.Module, steps: int, counts: Callable[[], dict]) -> Counter:
    """For one step."""
    periods = []
    for step in range(WARMUP + steps):
        if step == WARMUP:
            before = Counter(counts(), cores=seconds_beside_the_script())
        began = time.perf_counter()
        trainer.step(model)
        periods.append(time.perf_counter() - began)
    after = Counter(counts(), cores=seconds_beside_the_script())
    each = {key: (after[key] - before[key]) / steps for key in after}
    return Counter(each, period=statistics.median(periods[WARMUP:]), first=periods[0])


def main(
    workers: int = 1,
    width: int = 2048,
    depth: int = 12,
    clips: int = 256,
    steps: int = 9,
    device: str = "cuda",
    codecs: str = "off,stream,cache",
) -> None:
    """A codec such as cache:8 has so many threads."""
    if "RANK" not in os.environ:
        command = [sys.executable, "-m", "benchmarks.pytorch.gpu_codec", *sys.argv[1:]]
        with Fleet(
            command, workers, env={simulated.VARIABLE: "1e11", "OMP_NUM_THREADS": "1"}
        ) as fleet:
            fleet.start()
            raise typer.Exit(fleet.wait())

    torch.manual_seed(0)
    with torch.device(device):
        module = Conformer(FEATURES, UNITS, width, depth)
    torch.manual_seed(rank := int(os.environ["RANK"]))
    values, trainer = sum(p.numel() for p in module.parameters()), Trainer(device, clips, steps)

    def say(*cells: str) -> None:
        if rank == 0:
            print("|", " | ".join(cells), "|", flush=True)

    alone = measure(trainer, module, steps, dict)
    names = [f"{each.replace('_', ' ')} a value" for each in COUNTS]
    say(
        f"{values:.3g} parameters",
        "first, s",
        "ms",
        "more",
        "core-s",
        "of that, the driver",
        *names,
        "waits",
    )
    say(
        "alone",
        f"{alone['first']:.1f}",
        f"{1e3 * alone['period']:.0f}",
        "",
        f"{alone['cores']:.3f}",
    )
    for index, codec in enumerate(codecs.split(",")):
        os.environ[coding.VARIABLE], _, os.environ["RINGSUM_THREADS"] = codec.partition(":")
        optimizer = torch.optim.SGD(module.parameters())
        tuning = {"early_steps": 1}  # So that owners hold back, as in all of a job but its start.
        model = ringsum.torch.DataParallel(module, optimizer, job=f"codec-{index}", tuning=tuning)
        gpus = getattr(model._exchange.bridge, "gpus", None)
        if codec != "off" and not gpus:
            sys.exit("the codec is not on the device")
        found = measure(trainer, model, steps, lambda it=gpus: it.counts()[0] if it else {})
        model.close()
        times = f"{found['first']:.1f}", f"{1e3 * found['period']:.0f}"
        costs = f"{found['period'] / alone['period'] - 1:.1%}", f"{found['cores']:.3f}"
        counts = [f"{found['driver_nanoseconds'] / 1e9:.3f}"]
        counts += [*(f"{found[each] / values:.3g}" for each in COUNTS), f"{found['waits']:.0f}"]
        say(codec, *times, *costs, *(counts if gpus else []))


if __name__ == "__main__":
    typer.run(main)
