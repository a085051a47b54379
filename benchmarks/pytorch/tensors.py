"""A step of very many small tensors, by each way in: python -m benchmarks.pytorch.tensors

Two workers train it with SGD on loopback. They must end with the same loss.
"""

import json
import os
import statistics
import sys
import tempfile
import time
from itertools import pairwise

import typer
from ringsum.lab import Fleet

WORKERS, WARM_UP = 2, 3


def measure(folder: str, way: str, tensors: int, width: int, steps: int) -> None:
    import ringsum.torch
    import torch
    from torch import nn

    class Model(nn.ModuleList):
        def forward(self, x):
            return torch.stack([layer(x) for layer in self]).square().mean() * len(self)

    def update():
        optimizer.step()
        marks.append((time.perf_counter(), time.process_time()))

    torch.manual_seed(0)
    model = module = Model(nn.Linear(width, width) for _ in range(tensors // 2))
    optimizer, x, marks = torch.optim.SGD(module.parameters(), lr=0.1), torch.randn(4, width), []
    if way in ("ddp", "hook"):
        torch.distributed.init_process_group("gloo")
        model = nn.parallel.DistributedDataParallel(module)
    if way == "hook":
        state = ringsum.torch.HookState(model, optimizer=optimizer)
        model.register_comm_hook(state, ringsum.torch.ddp_hook)
    elif way == "wrapper":
        model = ringsum.torch.DataParallel(module, optimizer)
    if way == "job":
        batches = ringsum.torch.Batches(range(WORKERS * (WARM_UP + steps)), 1)
        job = ringsum.torch.Job(module, optimizer, checkpoints=folder)
        job.run(lambda _: model(x), batches, update=update, epochs=1)
    else:
        for _ in range(WARM_UP + steps):
            optimizer.zero_grad()
            model(x).backward()
            update()
    spans = [*pairwise(marks[WARM_UP - 1 :])]
    seconds, cpu = (statistics.median(b[at] - a[at] for a, b in spans) for at in (0, 1))
    print(json.dumps([seconds, cpu, module(x).item()]), flush=True)
    if torch.distributed.is_initialized():
        torch.distributed.destroy_process_group()


def run(*case: object) -> list[list[float]]:
    found = []

    def hear(name: str, line: str, is_error: bool) -> None:
        print(name, line, file=sys.stderr) if is_error else found.append(json.loads(line))

    env = {"OMP_NUM_THREADS": "1", "TORCH_CPP_LOG_LEVEL": "ERROR", "PYTHONUNBUFFERED": ""}
    with Fleet(
        [sys.executable, __file__, json.dumps(case)], WORKERS, env=env, output=hear
    ) as fleet:
        fleet.start()
        assert fleet.wait() == 0
    return found


def main(
    tensors: int = 20_000, width: int = 32, steps: int = 7, ways: str = "alone,ddp,wrapper,hook,job"
) -> None:
    print("| way | ms a step | ms of CPU | last loss |")
    for way in ways.split(","):
        with tempfile.TemporaryDirectory() as folder:
            seconds, cpu, losses = zip(*run(folder, way, tensors, width, steps), strict=True)
        assert len(set(losses)) == 1, "the workers' weights differ"
        figures = f"{1e3 * max(seconds):.4g} | {1e3 * statistics.mean(cpu):.4g} | {losses[0]:.5g}"
        print(f"| {way} | {figures} |", flush=True)


if __name__ == "__main__":
    measure(*json.loads(sys.argv[1])) if "RINGSUM_NAME" in os.environ else typer.run(main)
