"""What ringsum costs a replica, against a single worker: python -m benchmarks.replicas.cost

Each layout runs without ringsum, as DDP or FSDP inside each replica, and then with it. The cost is
the difference. The backward pass sleeps, as a host does while its GPU computes.
"""

import json
import os
import statistics
import sys
import time

import psutil
import typer
from ringsum.lab import Fleet

LAYERS, WIDTH, WARM_UP, REPLICAS = 32, 1024, 3, 2


def measure(
    layout: str, processes: int, is_ours: bool, values: float, backward: float, steps: int
) -> None:
    import ringsum.replicas
    import torch
    import torch.distributed as dist
    from torch import nn
    from torch.distributed.device_mesh import DeviceMesh
    from torch.distributed.fsdp import fully_shard

    class Compute(torch.autograd.Function):
        @staticmethod
        def forward(context, x, weight):
            return x.clone()

        @staticmethod
        def backward(context, x):
            time.sleep(backward / LAYERS)
            return x, noise.clone()

    class Layer(nn.Module):
        def __init__(self):
            super().__init__()
            self.weight = nn.Parameter(torch.zeros_like(noise))

        def forward(self, x):
            return Compute.apply(x, self.weight)

    noise = torch.randn(int(values) // LAYERS // WIDTH, WIDTH)
    dist.init_process_group("gloo")
    replica, _ = dist.new_subgroups(processes)
    model = module = nn.Sequential(*(Layer() for _ in range(LAYERS)))
    if layout == "sharded":
        mesh = DeviceMesh.from_group(replica, "cpu")
        for part in [*module, module]:
            fully_shard(part, mesh=mesh)
    optimizer = torch.optim.SGD(module.parameters())
    if is_ours and layout == "single":
        model = ringsum.torch.DataParallel(module, optimizer)
    elif is_ours:
        model = ringsum.replicas.DataParallel(module, optimizer, replica=replica)
    elif layout == "whole":
        model = nn.parallel.DistributedDataParallel(module, process_group=replica)

    marks = []
    for _ in range(WARM_UP + steps):
        optimizer.zero_grad()
        model(torch.zeros((), requires_grad=True)).backward()
        marks.append((time.perf_counter(), time.process_time(), is_ours and model.ring.bytes_sent))
    dist.barrier()
    memory = psutil.Process().memory_full_info().pss
    periods = [b[0] - a[0] for a, b in zip(marks[WARM_UP - 1 :], marks[WARM_UP:], strict=False)]
    _, cpu, sent = ((b - a) / steps for a, b in zip(marks[WARM_UP - 1], marks[-1], strict=True))
    sent *= dist.get_rank(replica) == 0
    print(json.dumps([statistics.median(periods) / processes, cpu, memory, sent]))
    dist.barrier()
    if is_ours:
        model.close()
    dist.destroy_process_group()


def run(layout: str, processes: int, is_ours: bool, *sizes: float) -> list[float]:
    """A replica's period, and its CPU, memory and bytes."""
    found = []

    def hear(name: str, line: str, is_error: bool) -> None:
        print(name, line, file=sys.stderr) if is_error else found.append(json.loads(line))

    command = [
        sys.executable,
        "-m",
        __spec__.name,
        json.dumps([layout, processes, is_ours, *sizes]),
    ]
    # Otherwise the allocator's luck with freed gradients outweighs what is measured.
    env = {"OMP_NUM_THREADS": "1", "TORCH_CPP_LOG_LEVEL": "ERROR", "PYTHONUNBUFFERED": ""}
    env |= {"MALLOC_MMAP_THRESHOLD_": str(1 << 25), "MALLOC_TRIM_THRESHOLD_": str(1 << 40)}
    with Fleet(command, REPLICAS * processes, env=env, output=hear) as fleet:
        fleet.start()
        assert fleet.wait() == 0
    return [sum(column) / REPLICAS for column in zip(*found, strict=True)]


def main(
    values: float = 4e7, backward: float = 0.5, steps: int = 8, processes: str = "4,8"
) -> None:
    sizes = values, backward, steps
    rows = [("single", 1)]
    rows += [(x, int(n)) for n in processes.split(",") for x in ("whole", "sharded")]
    print("| layout | processes | ms without | exposed ms | CPU ms | memory MB | sent MB |")
    for layout, count in rows:
        plain, ours = (run(layout, count, is_ours, *sizes) for is_ours in (False, True))
        units = (1e3, 1e3, 1e-6, 1e-6)
        costs = [(a - b) * u for a, b, u in zip(ours, plain, units, strict=True)]
        figures = " | ".join(f"{each:.4g}" for each in [1e3 * plain[0], *costs])
        print(f"| {layout} | {count} | {figures} |", flush=True)


if __name__ == "__main__":
    measure(*json.loads(sys.argv[1])) if "RINGSUM_NAME" in os.environ else typer.run(main)
