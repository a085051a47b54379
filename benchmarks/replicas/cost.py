"""What ringsum costs a replica, against a single worker: python -m benchmarks.replicas.cost

Each layout runs without ringsum, as DDP or FSDP inside each replica, and then with it. The cost is
the difference. The backward pass sleeps, as a host does while its GPU computes. CPU is the sum of
each kind of thread's median step, over all of a replica's processes.
"""

import json
import os
import statistics
import sys
import time
from collections import Counter
from pathlib import Path

import psutil
import typer
from ringsum.lab import Fleet

LAYERS, WIDTH, WARM_UP, REPLICAS = 32, 1024, 3, 2
KINDS = {"ringsum-comp": "compute", "ringsum-share": "shares", "ringsum": "network"}
KINDS |= {"pt_gloo": "Gloo", "gloo": "Gloo"}


def cpu_by_kind() -> Counter:
    """Python's other threads include those that carry buckets, which end with each step."""
    seconds = Counter(main=time.thread_time())
    for thread in Path("/proc/self/task").iterdir():
        try:
            name, times = (thread / "comm").read_text(), (thread / "schedstat").read_text()
        except OSError:
            continue
        if kind := next((kind for start, kind in KINDS.items() if name.startswith(start)), None):
            seconds[kind] += 1e-9 * int(times.split()[0])
    seconds["other"] = time.process_time() - seconds.total()
    return seconds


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

    def timed(method):
        def call(*args):
            began = time.thread_time()
            method(*args)
            inside["hooks"] += time.thread_time() - began

        return call

    class Timed(ringsum.replicas.DataParallel):
        _before_forward = timed(ringsum.replicas.DataParallel._before_forward)
        _on_gradient = timed(ringsum.replicas.DataParallel._on_gradient)
        _finish = timed(ringsum.replicas.DataParallel._finish)

    inside = Counter()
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
        model = Timed(module, optimizer, replica=replica)
    elif layout == "whole":
        model = nn.parallel.DistributedDataParallel(module, process_group=replica)

    marks = []
    for _ in range(WARM_UP + steps):
        optimizer.zero_grad()
        model(torch.zeros((), requires_grad=True)).backward()
        marks.append(
            (time.perf_counter(), cpu_by_kind() + inside, is_ours and model.ring.bytes_sent)
        )
    dist.barrier()
    memory = psutil.Process().memory_full_info().pss
    pairs = [*zip(marks[WARM_UP - 1 :], marks[WARM_UP:], strict=False)]
    found = {k: statistics.median(b[1][k] - a[1][k] for a, b in pairs) for k in marks[-1][1]}
    found["period"] = statistics.median(b[0] - a[0] for a, b in pairs) / processes
    sent = (marks[-1][2] - marks[WARM_UP - 1][2]) / steps * (dist.get_rank(replica) == 0)
    print(json.dumps(found | {"memory": memory, "sent": sent}))
    dist.barrier()
    if is_ours:
        model.close()
    dist.destroy_process_group()


def run(layout: str, processes: int, is_ours: bool, *sizes: float) -> Counter:
    """A replica's period, memory and bytes, and the CPU of each kind of thread."""
    found = Counter()

    def hear(name: str, line: str, is_error: bool) -> None:
        print(name, line, file=sys.stderr) if is_error else found.update(json.loads(line))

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
    return Counter({key: total / REPLICAS for key, total in found.items()})


def main(
    values: float = 4e7,
    backward: float = 0.5,
    steps: int = 8,
    processes: str = "4,8",
    layouts: str = "whole,sharded",
) -> None:
    sizes, kinds = (values, backward, steps), [*dict.fromkeys(KINDS.values()), "main", "other"]
    rows = [("single", 1)]
    rows += [(x, int(n)) for n in processes.split(",") for x in layouts.split(",")]
    columns = "layout", "processes", "ms without", "exposed ms", "memory MB", "sent MB", "CPU ms"
    print(f"| {' | '.join([*columns, *kinds])} |")
    for layout, count in rows:
        plain, cost = (run(layout, count, is_ours, *sizes) for is_ours in (False, True))
        cost.subtract(plain)
        if layout == "sharded":
            # FSDP does the same work either way, and its noise would hide ours.
            cost["Gloo"], cost["main"] = 0, cost["hooks"]
        cpu = [1e3 * cost[kind] for kind in kinds]
        figures = [1e3 * plain["period"], 1e3 * cost["period"]]
        figures += [1e-6 * cost["memory"], 1e-6 * cost["sent"], sum(cpu), *cpu]
        print(f"| {layout} | {count} | {' | '.join(f'{x:.4g}' for x in figures)} |", flush=True)


if __name__ == "__main__":
    measure(*json.loads(sys.argv[1])) if "RINGSUM_NAME" in os.environ else typer.run(main)
