"""Times the correction of Adam's second moment beside AdamW's own step, on one core.

python -m benchmarks.moments
"""

import time
from collections.abc import Callable
from functools import partial

import torch
from ringsum.torch import moments
from torch import nn

MODELS = {
    "16 of 1024 x 4096": [(1024, 4096)] * 16,
    "64 of 768 x 768": [(768, 768)] * 64,
    "2,000,000 x 16": [(2_000_000, 16)],
    "1,000 of 32 x 32": [(32, 32)] * 1000,
}
REPEATS = 7


def seconds(call: Callable[[], object]) -> float:
    """The least CPU time of several calls."""
    times = []
    for _ in range(REPEATS):
        began = time.thread_time()
        call()
        times.append(time.thread_time() - began)
    return min(times)


def main() -> None:
    torch.set_num_threads(1)
    print("| ns a value | fused AdamW | plain AdamW | the correction |\n|---|--:|--:|--:|")
    for name, shapes in MODELS.items():
        parameters = [nn.Parameter(torch.randn(shape)) for shape in shapes]
        values = sum(each.numel() for each in parameters)
        for each in parameters:
            each.grad = torch.randn_like(each)
        fused, plain = (torch.optim.AdamW(parameters, fused=it) for it in (True, False))
        correct = partial(moments.correct, fused, dict.fromkeys(parameters, 0.25), values)
        cells = (
            f"{1e9 * seconds(call) / values:.2f}" for call in (fused.step, plain.step, correct)
        )
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
