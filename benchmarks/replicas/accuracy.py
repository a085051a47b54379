"""The speech example in replicas, at the defaults against float32: make replicas

At 32 bits the layouts are equal to rounding, so one reference serves both.
"""

import os
import statistics
import sys

import ringsum.replicas
import torch
import torch.distributed as dist
import typer
from ringsum.lab import Fleet
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.nn.functional import cross_entropy

from examples.speech.conformer import Conformer
from examples.speech.recordings import FEATURES, UNITS, Recordings

CLIPS, FIRST_SEED = 8, 101


def train(layout: str, processes: int, steps: int, seed: int) -> None:
    dist.init_process_group("gloo")
    replica, _ = dist.new_subgroups(processes)
    torch.manual_seed(seed)
    module, recordings = Conformer(FEATURES, UNITS), Recordings()
    if layout == "sharded":
        fully_shard(module, mesh=DeviceMesh.from_group(replica, "cpu"))
    optimizer = torch.optim.AdamW(module.parameters(), betas=(0.9, 0.98), fused=True)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.006, steps, cycle_momentum=False)
    model = ringsum.replicas.DataParallel(module, optimizer, replica=replica)
    for step in model.steps(steps):
        speech, hidden, units = recordings.batch(CLIPS, seed, dist.get_rank(), step)
        cross_entropy(model(speech, hidden), units).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
    if model.leads:
        speech, hidden, units = recordings.validation()
        with torch.no_grad():
            print(cross_entropy(module.eval()(speech, hidden), units).item())
    model.close()
    dist.destroy_process_group()


def main(replicas: int = 4, processes: int = 2, steps: int = 300, seeds: int = 4) -> None:
    def run(layout: str, seed: int, **env: str) -> float:
        def hear(_: str, line: str, is_error: bool) -> None:
            print(line, file=sys.stderr) if is_error else losses.append(line)

        losses: list[str] = []
        command = [sys.executable, "-m", __spec__.name, layout, *map(str, (processes, steps, seed))]
        env |= {"OMP_NUM_THREADS": "1", "TORCH_CPP_LOG_LEVEL": "ERROR", "PYTHONUNBUFFERED": ""}
        with Fleet(command, replicas * processes, env=env, output=hear) as fleet:
            fleet.start()
            assert fleet.wait() == 0
        return float(losses[0])

    gaps: dict[str, list[float]] = {"whole": [], "sharded": []}
    for seed in range(FIRST_SEED, FIRST_SEED + seeds):
        exact = run("whole", seed, RINGSUM_BITS="32")
        for layout, found in gaps.items():
            found.append(100 * (run(layout, seed) / exact - 1))
            print(f"seed {seed}, {layout}: {found[-1]:+.2f}% on {exact:.4f}", flush=True)
    for layout, found in gaps.items():
        error = statistics.stdev(found) / seeds**0.5
        print(f"{layout}: {statistics.mean(found):+.2f}% ± {error:.2f}, against a gate of 0.3%")


if __name__ == "__main__":
    if "RINGSUM_NAME" in os.environ:
        train(sys.argv[1], *map(int, sys.argv[2:]))
    else:
        typer.run(main)
