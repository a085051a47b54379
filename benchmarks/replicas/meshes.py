"""What a `Job`'s replica spends on its shards in a step: python -m benchmarks.replicas.meshes

It gathers their gradients in shared memory, scatters the averages, and meets before each
collective. The floor of the first two is a plain copy of as many bytes, by all processes at once.
Those are CPU times, and all are the slowest process's median. Memory is the replica's, without
weights and gradients.
"""

import json
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from functools import partial

import psutil
import typer
from ringsum.lab import Fleet

WARM_UP, REPLICAS, MEETINGS = 2, 2, 200


def measure(dp: int, tp: int, width: int, layers: int, steps: int, folder: str) -> None:
    import torch
    import torch.distributed as dist
    from ringsum.job.replica.passes import Passes
    from ringsum.replicas import gradients
    from ringsum.replicas.summing import Summing, copy
    from ringsum.torch import Batches, Job
    from torch import nn
    from torch.distributed.device_mesh import init_device_mesh
    from torch.distributed.fsdp import fully_shard
    from torch.distributed.tensor import Shard, parallel

    def timed(function, name):
        def call(*args, **options):
            began = time.thread_time()
            result = function(*args, **options)
            spent.update({name: time.thread_time() - began, f"{name} calls": 1})
            return result

        return call

    def pair(hidden: int) -> nn.Module:
        up, down = nn.Linear(width, hidden, bias=False), nn.Linear(hidden // 2, width, bias=False)
        both = nn.Sequential(nn.RMSNorm(width), up, nn.GLU(), down)
        if tp > 1:
            plan = {"0": parallel.SequenceParallel()}
            plan["1"] = parallel.ColwiseParallel(input_layouts=Shard(1))
            plan["3"] = parallel.RowwiseParallel(output_layouts=Shard(1))
            parallel.parallelize_module(both, mesh["tp"], plan)
        return both

    def together(work, times: int, clock=time.perf_counter) -> float:
        seconds = []
        for _ in range(5):
            dist.barrier()
            began = clock()
            for _ in range(times):
                work()
            seconds.append((clock() - began) / times)
        return statistics.median(seconds)

    def update() -> None:
        optimizer.step()
        history.append(spent.copy())
        spent.clear()
        if job.step == WARM_UP + steps - 1:
            own = sum(each.to_local().nbytes for each in model.parameters())
            found["memory"] = psutil.Process().memory_full_info().pss - before - 2 * own
            source, target = torch.ones(own // 4), torch.ones(own // 4)
            found["floor"] = together(lambda: copy(source, target), 1, time.thread_time)
            for way in job._replica.processes.meet, job._replica.processes.gather:
                found[way.__name__ + " us"] = 1e6 * together(partial(way, "a trial", 0), MEETINGS)

    spent, history, found = Counter(), [], {}
    Summing._add_in_turn = timed(Summing._add_in_turn, "gather")
    gradients.copy, Passes.meet = timed(copy, "scatter"), timed(Passes.meet, "meet")
    dist.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (dp, tp), mesh_dim_names=("dp", "tp"))
    torch.optim.SGD(nn.Linear(1, 1).parameters()).step()  # It imports much.
    before = psutil.Process().memory_full_info().pss
    torch.manual_seed(0)
    blocks = (nn.Sequential(pair(3 * width), pair(5 * width)) for _ in range(layers))
    model = nn.Sequential(*(fully_shard(each, mesh=mesh["dp"]) for each in blocks))
    optimizer = torch.optim.SGD(fully_shard(model, mesh=mesh["dp"]).parameters(), 1e-6)
    job = Job(model, optimizer, checkpoints=folder, replica=mesh, progress=False, record=False)

    def loss(_) -> torch.Tensor:
        return model(torch.randn(1, 1, width)).square().mean()

    job.run(loss, Batches(range(10**4), 1), update=update, steps=WARM_UP + steps)
    found |= {key: statistics.median(x[key] for x in history[WARM_UP:]) for key in history[-1]}
    print(json.dumps(found | {"values": sum(each.numel() for each in model.parameters())}))


def run(dp: int, tp: int, *sizes: int) -> list[dict[str, float]]:
    found = []

    def hear(name: str, line: str, is_error: bool) -> None:
        print(name, line, file=sys.stderr) if is_error else found.append(json.loads(line))

    env = {"OMP_NUM_THREADS": "1", "PYTHONWARNINGS": "ignore", "PYTHONUNBUFFERED": ""}
    env["MALLOC_MMAP_THRESHOLD_"] = str(1 << 17)  # Or freed memory would count.
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", __spec__.name, json.dumps([dp, tp, *sizes, folder])]
        with Fleet(command, REPLICAS, processes=dp * tp, env=env, output=hear) as fleet:
            fleet.start()
            assert fleet.wait() == 0
    return found


def main(meshes: str = "8x1,4x2,1x8", width: int = 1024, layers: int = 4, steps: int = 3) -> None:
    columns = "mesh", "values", "gather ms", "scatter ms", "floor ms", "meetings", "us each"
    print(f"| {' | '.join(columns)} | us by sockets | bytes a value |")
    for mesh in meshes.split(","):
        found = run(*map(int, mesh.split("x")), width, layers, steps)
        most = {key: max(each[key] for each in found) for key in found[0]}
        memory = sum(each["memory"] for each in found) / REPLICAS / most["values"]
        figures = [most["values"], *(1e3 * most[key] for key in ("gather", "scatter", "floor"))]
        figures += [most["meet calls"], most["meet us"], most["gather us"], memory]
        print(f"| {mesh} | {' | '.join(f'{x:.3g}' for x in figures)} |", flush=True)


if __name__ == "__main__":
    measure(*json.loads(sys.argv[1])) if "RINGSUM_REPLICA" in os.environ else typer.run(main)
