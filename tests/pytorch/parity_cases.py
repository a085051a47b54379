"""What real scripts do. Run by `ringsum run`, it trains each case under DDP, the wrapper and the
hook, and saves what each saw.

The optimizer is SGD with momentum and weight decay: unlike Adam it shows a gradient's scale, and it
tells a gradient of zero from none.
"""

import contextlib
import os
import sys
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

WIDTH, STEPS, WORKERS = 24, 6, 3
MODES = ("ddp", "wrapper", "hook")


class Plain(nn.Module):
    dtype = torch.float32
    micro_batches = 1
    uses_no_sync = True
    sets_to_none = True
    has_unused = False
    is_scaled = False
    bucket_mb = 0.002  # So that there are many, which DDP regroups after the first step.

    def __init__(self):
        super().__init__()
        self.layers = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(3))

    def forward(self, x, rank, step, micro):
        for index, layer in enumerate(self.layers):
            if self.uses(index, rank, step, micro):
                x = layer(x).tanh()
        return x

    def uses(self, layer, rank, step, micro):
        return True

    def frames(self, rank, step):
        return 8

    def loss(self, output, rank, step):
        return (output.float() - 0.5).square().mean()

    def before_wrapping(self):
        return self

    def after_wrapping(self, model):
        return model

    def optimizer(self):
        return torch.optim.SGD(self.parameters(), lr=0.3, momentum=0.9, weight_decay=0.01)


class NoSync(Plain):
    micro_batches = 3


class AccumulationWithoutNoSync(NoSync):
    uses_no_sync = False


class ZeroedInPlace(Plain):
    sets_to_none = False


class LayerDrop(Plain):
    """Layer 1 is used by one worker at a time, and layer 2 by all or by none."""

    has_unused = True

    def uses(self, layer, rank, step, micro):
        return (True, rank == step % WORKERS, step % 2 == 0)[layer]


class UsedOnlyInsideNoSync(NoSync):
    has_unused = True

    def uses(self, layer, rank, step, micro):
        return layer != 1 or (micro == 0 and rank != 0)


class FrozenAndTied(Plain):
    def __init__(self):
        super().__init__()
        self.layers[1].requires_grad_(False)
        self.layers[2].weight = self.layers[0].weight


class OddParameters(Plain):
    """No values, no dimensions, channels last, and two whose gradients share their memory."""

    def __init__(self):
        super().__init__()
        self.empty = nn.Parameter(torch.zeros(0, 3))
        self.gain = nn.Parameter(torch.tensor(0.9))
        self.left, self.right = (nn.Parameter(torch.randn(8 * WIDTH)) for _ in range(2))
        self.convolution = nn.Conv2d(2, 2, 3, padding=1).to(memory_format=torch.channels_last)

    def forward(self, x, *where):
        x = self.convolution(x.view(8, 2, 3, 4)).reshape(8, WIDTH)
        x = x + (self.left.view_as(x) + self.right.view_as(x))
        return super().forward(x, *where) * self.gain + self.empty.sum()


class BatchNorm(Plain):
    def __init__(self):
        super().__init__()
        self.layers.insert(1, nn.BatchNorm1d(WIDTH))


class BatchNormInsideNoSync(BatchNorm):
    micro_batches = 2


class Bfloat16(Plain):
    dtype = torch.bfloat16


class Float16(Plain):
    dtype = torch.float16


class SparseEmbedding(Plain):
    def __init__(self):
        super().__init__()
        self.table = nn.Embedding(100, WIDTH, sparse=True)

    def forward(self, x, *where):
        return super().forward(self.table((x[:, 0].abs() * 20).long()), *where)

    def optimizer(self):
        return torch.optim.SGD(self.parameters(), lr=0.3)


class UnequalFrames(Plain):
    def frames(self, rank, step):
        return 2 + 5 * ((rank + step) % WORKERS)


class CompiledInside(Plain):
    bucket_mb = 25  # The compiler refuses buckets below 1 MB.

    def before_wrapping(self):
        return torch.compile(self)

    def forward(self, x, *_):
        return self.layers[2](self.layers[1](self.layers[0](x).tanh()).tanh())


class CompiledOutside(CompiledInside):
    def before_wrapping(self):
        return self

    def after_wrapping(self, model):
        return torch.compile(model)


class Checkpointing(Plain):
    reentrant = False

    def forward(self, x, *_):
        x = self.layers[0](x)
        for layer in self.layers[1:]:
            x = checkpoint(layer, x.tanh(), use_reentrant=self.reentrant)
        return x


class ReentrantCheckpointing(Checkpointing):
    reentrant = True


class Overflow(Plain):
    """The scale grows after step 1, and worker 1 overflows in step 3."""

    is_scaled = True

    def loss(self, output, rank, step):
        return super().loss(output, rank, step) * (1e38 if (rank, step) == (1, 3) else 1)


class OverflowWithFusedOptimizer(Overflow):
    def optimizer(self):
        return torch.optim.SGD(self.parameters(), lr=0.3, momentum=0.9, fused=True)


class OverflowWithOddParameters(Overflow, OddParameters):
    def __init__(self):
        super().__init__()
        # Under DDP the two go on sharing their memory, which the scaler then unscales twice.
        self.right.requires_grad_(False)


class OverflowWithSparseEmbedding(Overflow, SparseEmbedding):
    pass


def descendants(case):
    return [case, *(each for child in case.__subclasses__() for each in descendants(child))]


CASES = {case.__name__: case for case in descendants(Plain)}


def wrap(case, optimizer, scaler, mode):
    settings = {"bits": 32, "scaler": scaler, "job": f"{type(case).__name__}-{mode}"}
    if mode == "wrapper":
        model = ringsum.torch.DataParallel(case.before_wrapping(), optimizer, **settings)
        return model, model.close
    model = DistributedDataParallel(
        case.before_wrapping(), find_unused_parameters=case.has_unused, bucket_cap_mb=case.bucket_mb
    )
    if mode == "ddp":
        return model, lambda: None
    state = ringsum.torch.HookState(model, **settings)
    model.register_comm_hook(state, ringsum.torch.ddp_hook)
    return model, state.ring.close


def train(make_case, mode, rank, device):
    torch.manual_seed(rank)  # So the replicas start unlike.
    case = make_case().to(device, make_case.dtype)
    optimizer = case.optimizer()
    scaler = torch.amp.GradScaler(device, 1024, growth_interval=2, enabled=case.is_scaled)
    wrapped, close = wrap(case, optimizer, scaler, mode)
    model = case.after_wrapping(wrapped)
    gradients, scales = [], []
    for step in range(STEPS):
        frames = [case.frames(worker, step) for worker in range(WORKERS)]
        for micro in range(case.micro_batches):
            defers = case.uses_no_sync and micro < case.micro_batches - 1
            with wrapped.no_sync() if defers else contextlib.nullcontext():
                x = torch.randn(frames[rank], WIDTH).to(device, case.dtype)
                loss = case.loss(model(x, rank, step, micro), rank, step)
                if mode != "wrapper":
                    loss = loss * frames[rank] * WORKERS / sum(frames)
                elif len(set(frames)) > 1:
                    wrapped.weigh(frames[rank])
                scaler.scale(loss).backward()
        is_finite = all(
            p.grad is None or p.grad.to_dense().isfinite().all() for p in case.parameters()
        )
        gradients.append({n: observe(p.grad) for n, p in case.named_parameters() if is_finite})
        scaler.step(optimizer)
        scaler.update()
        scales.append(scaler.get_scale())
        optimizer.zero_grad(set_to_none=case.sets_to_none)
    if mode != "wrapper":
        with torch.no_grad():  # DDP hands out rank 0's buffers only in the next forward pass.
            model.eval()(x, rank, 0, 0)
    close()
    weights = {name: value.cpu() for name, value in case.state_dict().items()}
    return {"gradients": gradients, "scales": scales, "weights": weights}


def observe(gradient):
    if gradient is None:
        return None
    return (gradient.coalesce() if gradient.is_sparse else gradient).cpu().clone()


if __name__ == "__main__":
    directory, device = Path(sys.argv[1]), sys.argv[2]
    rank = int(os.environ["RANK"])
    torch.backends.cudnn.allow_tf32 = False
    dist.init_process_group("gloo")
    for name, case in CASES.items():
        for mode in MODES:
            torch.compiler.reset()
            torch.save(train(case, mode, rank, device), directory / f"{name}-{mode}-{rank}.pt")
    dist.destroy_process_group()
