"""One worker of the benchmark. It prints a line of JSON when it joins, and one for each step."""

import argparse
import json
import os
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import ringsum
from ringsum import _core
from ringsum.core.step import Array

COMPUTE_SECONDS = 1.5


def say(event: str, **fields: object) -> None:
    print(json.dumps({"event": event, "time": time.time(), **fields}), flush=True)


def say_step(ring: ringsum.Ring, step: ringsum.Step, state: Sequence[Array]) -> None:
    """`peak` is the most memory that this process has held since its last step."""
    status = Path("/proc/self/status").read_text()
    Path("/proc/self/clear_refs").write_text("5")
    say(
        "step",
        number=step.number,
        members=len(step.members),
        counted=ring.name in step.members,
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
    compute = 0.0
    while True:
        for step in ring.catch_up():
            model.apply(step)
            say_step(ring, step, model.arrays)
        time.sleep(compute if ring.next_step else 0)
        shift = ring.next_step % 1000
        try:
            step = ring.allreduce({"weight": gradient[shift : shift + values].reshape(shape)})
        except ringsum.StaleGradient:
            continue
        began = time.monotonic()
        model.apply(step)
        say_step(ring, step, model.arrays)
        compute = max(0, COMPUTE_SECONDS - (time.monotonic() - began))


def train_pytorch(values: int, seed: int) -> None:
    import torch
    from ringsum.torch import DataParallel

    torch.manual_seed(seed)
    layers = (torch.nn.Linear(2000, 2000, bias=False) for _ in range(values // 2000**2))
    network = torch.nn.Sequential(*layers)
    for layer in network.parameters():
        torch.nn.init.normal_(layer, std=2000**-0.5)
    optimizer = torch.optim.AdamW(network.parameters(), lr=1e-6, fused=True)
    torch.seed()
    say("arrived")
    model = DataParallel(network, optimizer)
    say("joined")
    began = time.monotonic()
    for step in model.steps(1 << 60):
        if not model.replay():
            loss = model(torch.randn(1, 2000)).square().mean()
            # The backward pass, which the exchange overlaps, takes what it takes after this.
            time.sleep(max(0, COMPUTE_SECONDS - (time.monotonic() - began)) if step else 0)
            loss.backward()
        began = time.monotonic()
        optimizer.step()
        optimizer.zero_grad(set_to_none=False)
        # A moment that was copied wrongly shows in its weight a step later.
        samples = [weight.detach().numpy().ravel()[::61].copy() for weight in network.parameters()]
        assert model.last_step is not None
        say_step(model.ring, model.last_step, samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["arrays", "bytes", "pytorch"])
    parser.add_argument("values", type=int)
    parser.add_argument("weights", choices=["equal", "different"])
    options = parser.parse_args()
    seed = 0 if options.weights == "equal" else os.getpid()
    if options.kind == "pytorch":
        train_pytorch(options.values, seed)
    else:
        train_arrays(options.values, seed, serialized=options.kind == "bytes")


if __name__ == "__main__":
    main()
