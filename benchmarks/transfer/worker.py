"""One worker of the benchmark. It prints a line of JSON when it joins, and one for each step."""

import argparse
import json
import os
import time
from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np
import ringsum
from ringsum import _core
from ringsum.core.step import Array

COMPUTE_SECONDS = 1.5


def say(event: str, **fields: object) -> None:
    print(json.dumps({"event": event, "time": time.time(), **fields}), flush=True)


def say_step(number: int, members: int, state: Sequence[Array], *, counted: bool) -> None:
    """`peak` is the most memory that this process has held since its last step."""
    status = Path("/proc/self/status").read_text()
    Path("/proc/self/clear_refs").write_text("5")
    say(
        "step",
        number=number,
        members=members,
        counted=counted,
        digest=_core.digest(state),
        peak=int(status.split("VmHWM:")[1].split()[0]) << 10,
    )


class Adam:
    """Weights, and two moments that exist from the first step on."""

    def __init__(self, values: int, seed: int) -> None:
        self.arrays = [np.random.default_rng(seed).standard_normal(values, np.float32)]

    def describe(self) -> tuple[bytes, list[Array]]:
        return bytes([len(self.arrays)]), self.arrays

    def prepare(self, header: bytes) -> list[Array]:
        self.arrays += [np.zeros_like(self.arrays[0]) for _ in range(header[0] - len(self.arrays))]
        return self.arrays

    def loaded(self) -> None:
        pass

    def save(self) -> bytes:
        return b"".join(array.tobytes() for array in self.arrays)

    def load(self, data: bytes) -> None:
        self.arrays = list(np.frombuffer(data, np.float32).reshape(-1, len(self.arrays[0])).copy())

    def apply(self, step: ringsum.Step) -> None:
        weights, first, second = self.prepare(bytes([3]))
        first += step.sums["weight"].ravel()
        second += first
        weights -= second


def train_arrays(values: int, seed: int, *, serialized: bool) -> None:
    model, shape = Adam(values, seed), (values // 1000, 1000)
    gradient = np.random.default_rng().standard_normal(values + 1000, np.float32)
    state: dict[str, Any] = {"state": model}
    if serialized:
        state = {"save_state": model.save, "load_state": model.load}
    say("arrived")
    ring = ringsum.join({"weight": shape}, same_start=True, **state)
    say("joined")

    def report(step: ringsum.Step) -> None:
        say_step(step.number, len(step.members), model.arrays, counted=ring.name in step.members)

    compute = 0.0
    while True:
        for step in ring.catch_up():
            model.apply(step)
            report(step)
        time.sleep(compute if ring.next_step else 0)
        shift = ring.next_step % 1000
        try:
            step = ring.allreduce({"weight": gradient[shift : shift + values].reshape(shape)})
        except ringsum.StaleGradient:
            continue
        began = time.monotonic()
        model.apply(step)
        report(step)
        compute = max(0, COMPUTE_SECONDS - (time.monotonic() - began))


def train_pytorch(values: int, seed: int, checkpoints: str) -> None:
    import torch
    from ringsum.torch import Batches, Job

    torch.manual_seed(seed)
    layers = (torch.nn.Linear(2000, 2000, bias=False) for _ in range(values // 2000**2))
    network = torch.nn.Sequential(*layers)
    for layer in network.parameters():
        torch.nn.init.normal_(layer, std=2000**-0.5)
    optimizer = torch.optim.AdamW(network.parameters(), lr=1e-6, fused=True)
    job = Job(network, optimizer, checkpoints=checkpoints, save_every=None, progress=False)
    say_joined, began, own_batch = cache(partial(say, "joined")), 0.0, None

    def loss(_: object) -> torch.Tensor:
        nonlocal own_batch
        say_joined()
        own_batch = job.batch
        outputs: torch.Tensor = network(torch.randn(1, 2000))
        # The backward pass, which the exchange overlaps, takes what it takes after this.
        time.sleep(max(0, COMPUTE_SECONDS - (time.monotonic() - began)))
        return outputs.square().mean()

    def update() -> None:
        nonlocal began
        say_joined()
        began = time.monotonic()
        optimizer.step()
        # A moment that was copied wrongly shows in its weight a step later.
        samples = [weight.detach().numpy().ravel()[::61].copy() for weight in network.parameters()]
        say_step(job.step, len(job.batches), samples, counted=own_batch in job.batches)

    say("arrived")
    job.run(loss, Batches(range(100_000), 1), update=update)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["arrays", "bytes", "pytorch"])
    parser.add_argument("values", type=int)
    parser.add_argument("weights", choices=["equal", "different"])
    parser.add_argument("checkpoints", help="a folder, for a PyTorch job")
    options = parser.parse_args()
    seed = 0 if options.weights == "equal" else os.getpid()
    if options.kind == "pytorch":
        train_pytorch(options.values, seed, options.checkpoints)
    else:
        train_arrays(options.values, seed, serialized=options.kind == "bytes")


if __name__ == "__main__":
    main()
