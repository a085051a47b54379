"""Times the copies between a GPU and the ring: python -m benchmarks.pytorch.gpu_copies

The model is 72 square layers, 1.2e9 float32 values in all. It needs 40 GB of host memory.
"""

import statistics
import time
from collections.abc import Callable

import ringsum.torch
import torch
from ringsum.torch.cuda import CudaBridge
from torch import nn

WIDTH, LAYERS, TOKENS, REPEATS = 4096, 72, 65536, 7


def report(label: str, call: Callable[[], object]) -> None:
    seconds = []
    for _ in range(2 + REPEATS):
        torch.cuda.synchronize()
        began = time.perf_counter()
        call()
        torch.cuda.synchronize()
        seconds.append(time.perf_counter() - began)
    timed = [1000 * each for each in seconds[2:]]
    print(f"| {label} | {statistics.median(timed):.0f} | {min(timed):.0f}-{max(timed):.0f} |")


def passes(model: nn.Module) -> None:
    model.zero_grad()
    with torch.autocast("cuda", torch.bfloat16):
        loss = model(torch.randn(TOKENS, WIDTH, device="cuda")).float().square().mean()
    loss.backward()


def time_the_bridge(module: nn.Module) -> None:
    weights = dict(module.named_parameters())
    bridge = CudaBridge(torch.device("cuda", 0), {k: tuple(p.shape) for k, p in weights.items()})
    sums = torch.ones(LAYERS, WIDTH, WIDTH).numpy()

    def send(name: str) -> None:
        bridge.send(name, weights[name].grad, 1.0, lambda _: None)

    def receive() -> None:
        for values, weight in zip(sums, weights.values(), strict=True):
            bridge.receive(values, 0.5, weight.grad)
        bridge.flush()

    report("to the host, pageable", lambda: [p.grad.cpu() for p in weights.values()])
    report("to the host, pinned", lambda: ([*map(send, weights)], bridge.flush()))
    report("back to the GPU, and divided", receive)
    hooks = [
        weight.register_post_accumulate_grad_hook(lambda _, name=name: send(name))
        for name, weight in weights.items()
    ]
    report("forward and backward, copying meanwhile", lambda: (passes(module), bridge.flush()))
    for hook in hooks:
        hook.remove()


def main() -> None:
    layers = [nn.Linear(WIDTH, WIDTH, bias=False, device="cuda") for _ in range(LAYERS)]
    for layer in layers:
        nn.init.normal_(layer.weight, std=WIDTH**-0.5)
    module = nn.Sequential(*layers)
    print(f"{torch.cuda.get_device_name()}, PyTorch {torch.__version__}\n")
    print("| | median ms | range |\n|---|---|---|")
    report("forward and backward alone", lambda: passes(module))
    time_the_bridge(module)
    with ringsum.Coordinator() as coordinator:
        optimizer = torch.optim.SGD(module.parameters())
        place = {"coordinator": coordinator.url, "name": "w0", "workers": 1, "history": 0}
        model = ringsum.torch.DataParallel(module, optimizer, **place)
        report("under DataParallel, with the codec, in a ring of one", lambda: passes(model))
        model.close()


if __name__ == "__main__":
    main()
