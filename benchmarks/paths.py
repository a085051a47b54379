"""The cost of unusual models and settings, beside DDP on Gloo, with four workers on loopback.

    python -m benchmarks.paths [CASES] [--methods alone,ddp,wrapper,job] [--workers 4]

A step's figure is a worker's CPU milliseconds beyond the same script `alone`. `resume` is the
seconds from `Job()` to the first update, beyond those of a fresh start, beside `torch.load`.
Every run checks that all workers end with the same weights.
"""

import argparse
import hashlib
import json
import os
import random
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

_LARGE = [(1024, 1024)] * 32
_TABLE, _LOOKUPS = (262144, 128), 2048
SHAPES = {
    "sparse": [_TABLE],
    "table": [_TABLE],
    "many": [(16, 32), (512,)] * 2500,
    "float32": _LARGE,
    "dense": _LARGE,
    "resume": [(1024, 1024)] * 48,
}
_STEPS, _WARM_UP, _AT_ONCE = 24, 8, 4


class Drawn(torch.autograd.Function):
    """Gives each weight a gradient at next to no cost."""

    @staticmethod
    def forward(context: Any, loss: Tensor, model: "Model", *weights: Tensor) -> Tensor:
        context.model, context.shapes = model, [weight.shape for weight in weights]
        return loss.clone()

    @staticmethod
    def backward(context: Any, upstream: Tensor) -> tuple[Tensor | None, ...]:
        return upstream, None, *map(context.model.noise, context.shapes)


class Model(nn.Module):
    def __init__(self, case: str, rank: int) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.table = None
        if case in ("sparse", "table"):
            self.table = nn.Embedding(*_TABLE, sparse=case == "sparse")
        else:
            self.weights = nn.ParameterList(torch.randn(shape) for shape in SHAPES[case])
        self._listed, self._draw = [*self.parameters()], random.Random(rank)
        self._noise = torch.randn(1 << 21, generator=torch.Generator().manual_seed(rank))

    def noise(self, shape: torch.Size) -> Tensor:
        return self._noise[self._draw.randrange(1 << 20) :][: shape.numel()].view(shape).clone()

    def forward(self, loss: Tensor) -> Tensor:
        if self.table is not None:  # Half of the rows by Zipf's law, and half evenly.
            busy = (int(_TABLE[0] ** self._draw.random()) for _ in range(_LOOKUPS // 2))
            even = (self._draw.randrange(_TABLE[0]) for _ in range(_LOOKUPS // 2))
            found = self.table(torch.tensor([*busy, *even]))
            return (found * self.noise(found.shape)).sum()
        for at in range(0, len(self._listed), _AT_ONCE):
            loss = Drawn.apply(loss, self, *self._listed[at : at + _AT_ONCE])
        return loss


def work(case: str, method: str, folder: Path, steps: int) -> dict[str, Any]:
    import ringsum.torch

    module = model = Model(case, int(os.environ["RANK"]))
    make = torch.optim.AdamW if case == "resume" else torch.optim.SGD
    optimizer, marks = make(module.parameters(), 1e-3), []
    optimizer.zero_grad()
    options: dict[str, Any] = {"bits": 32} if case == "float32" else {}

    def update() -> None:
        optimizer.step()
        marks.append((time.perf_counter(), time.process_time(), _peak_mb()))

    began = time.perf_counter()
    if method == "job":
        options |= {"checkpoints": folder / "job", "save_every": None, "progress": False}
        job = ringsum.torch.Job(module, optimizer, **options)
        batches = ringsum.torch.Batches(range(10**5), 1, list)
        job.run(lambda _: module(torch.zeros(())), batches, steps=steps, update=update)
    else:
        if method == "ddp":
            torch.distributed.init_process_group("gloo")
            model = nn.parallel.DistributedDataParallel(module)
        elif method == "wrapper":
            model = ringsum.torch.DataParallel(module, optimizer, **options)
        for _ in range(steps):
            optimizer.zero_grad()
            model(torch.zeros(())).backward()
            update()
    weights = b"".join(weight.detach().numpy().tobytes() for weight in module.parameters())
    row = {"start": marks[0][0] - began, "weights": hashlib.sha1(weights).hexdigest()}
    if case == "resume":
        return row | {"load": _time_torch_load(module, optimizer, folder)}
    (first, first_cpu, _), (last, last_cpu, peak) = marks[_WARM_UP], marks[-2]
    count = len(marks) - 2 - _WARM_UP
    times = {"wall": 1e3 * (last - first) / count, "cpu": 1e3 * (last_cpu - first_cpu) / count}
    return row | times | {"peak": peak}


def _peak_mb() -> float:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024


def _time_torch_load(model: nn.Module, optimizer: torch.optim.Optimizer, folder: Path) -> float:
    if os.environ["RANK"] != "0":
        return 0.0
    torch.save([model.state_dict(), optimizer.state_dict()], path := folder / "plain.pt")
    began = time.perf_counter()
    for part, state in zip([model, optimizer], torch.load(path), strict=True):
        part.load_state_dict(state)
    return time.perf_counter() - began


def launch(case: str, method: str, workers: int, folder: str, steps: int) -> dict[str, float]:
    """The workers' mean of each figure."""
    script = [sys.executable, __file__, case, "--work", method, folder, str(steps)]
    command = [sys.executable, "-m", "ringsum", "run", "-n", str(workers), "--", *script]
    env = os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
    done = subprocess.run(command, env=env, text=True, capture_output=True)
    if done.returncode:
        sys.exit(f"{case} under {method} failed:\n{done.stdout[-2000:]}{done.stderr[-2000:]}")
    rows = [json.loads(Path(folder, f"{rank}.json").read_text()) for rank in range(workers)]
    if len({row.pop("weights") for row in rows}) > 1 and method != "alone":
        sys.exit(f"{case} under {method}: the workers' weights differ")
    return {key: sum(row[key] for row in rows) / workers for key in rows[0]}


def compare(case: str, methods: list[str], workers: int) -> str:
    if case == "resume":
        with tempfile.TemporaryDirectory() as folder:
            fresh, resumed = (launch(case, "job", workers, folder, steps) for steps in (2, 4))
        load = workers * resumed["load"]
        return f"resume: {resumed['start'] - fresh['start']:.2f} s, torch.load {load:.2f} s"
    rows = {}
    for method in methods:
        with tempfile.TemporaryDirectory() as folder:
            rows[method] = launch(case, method, workers, folder, _STEPS)
    alone = rows.pop("alone", {"cpu": 0.0, "peak": 0.0})
    cells = (
        f"{method} {row['cpu'] - alone['cpu']:.1f} ms"
        f" (step {row['wall']:.0f} ms, +{row['peak'] - alone['peak']:.0f} MB)"
        for method, row in rows.items()
    )
    return f"{case}: {', '.join(cells)}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="?", default=",".join(SHAPES))
    parser.add_argument("--methods", default="alone,ddp,wrapper,job")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--work", nargs=3, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.work:
        method, folder, steps = options.work
        row = work(options.cases, method, Path(folder), int(steps))
        Path(folder, f"{os.environ['RANK']}.json").write_text(json.dumps(row))
        return
    for case in options.cases.split(","):
        print(compare(case, options.methods.split(","), options.workers), flush=True)


if __name__ == "__main__":
    main()
