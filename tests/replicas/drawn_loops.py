"""Training loops whose habits a seed draws, on four processes, as a case for `forked_replicas`.

Each runs unbroken under stock DDP or HSDP, and under ringsum with a resume. Where ringsum sends
float32, the two must agree. Where it compresses, its resume must equal its own unbroken run.
"""

import copy
import os
import random
from contextlib import contextmanager, nullcontext
from types import SimpleNamespace

from forked_replicas import main, replica, run

# isort: split
import ringsum.replicas
import ringsum.torch
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import DTensor
from torch.utils.checkpoint import checkpoint

WIDTH, STEPS, RANKS = 96, 6, 4
HABITS = (
    "adam no_sync scaler norm local_buffers tied unused recompute to_none clears_first weighs "
    "by_hand mends names loads_first"
)


def draw(seed):
    pick = random.Random(seed).choice
    case = SimpleNamespace(seed=seed, **{habit: pick([False, True]) for habit in HABITS.split()})
    case.way = pick(["wrapper", "hook"] * 2 + ["replicas", "hooked replicas", "zero", "sharded"])
    case.is_hooked, case.is_sharded = "hook" in case.way, case.way == "sharded"
    case.sends = pick(["float32", "flushes", "compressed"])
    case.passes = pick([[1] * STEPS, [3] * STEPS, [pick([1, 2, 3]) for _ in range(STEPS)]])
    case.clip, case.optimizers = pick([None, "norm", "value"]), pick([1, 2])
    case.bad = pick(range(RANKS)), pick(range(1, 2 * STEPS)), pick([0, 0, 1])
    case.bad_value = pick([torch.inf, torch.nan])
    case.skips = {pick(range(1, 3 * STEPS)) for _ in range(2)}
    case.resume = pick(range(2, STEPS))
    case.weighs &= not case.is_hooked
    case.mends &= case.is_hooked and not case.scaler
    case.by_hand &= not case.weighs  # DDP has no weight for what is added by hand.
    if case.is_sharded:  # HSDP does without these, or ringsum refuses them.
        case.scaler = case.local_buffers = case.unused = case.by_hand = False
    return case


class Net(nn.Module):
    def __init__(self, case):
        super().__init__()
        self.case, self.norm = case, nn.BatchNorm1d(WIDTH) if case.norm else nn.Identity()
        self.first, self.middle, self.rare, self.last = (nn.Linear(WIDTH, WIDTH) for _ in range(4))
        self.register_buffer("gain", torch.rand(WIDTH) + 0.5)
        if case.tied:
            self.last.weight = self.first.weight

    def forward(self, *where):
        case, dice = self.case, torch.Generator().manual_seed(hash(where) % 2**32)
        x = torch.randn(8, WIDTH, generator=dice)
        y = self.first(self.norm(x) * self.gain)
        if where == case.bad:
            y.register_hook(lambda g: g.index_fill(1, torch.tensor([5]), case.bad_value))
        y = checkpoint(self.middle, y, use_reentrant=False) if case.recompute else self.middle(y)
        if not case.unused or x[0, 0] > 1:
            y = y + self.rare(y)
        return (self.last(y.tanh()) - x.flip(1)).square().mean()


class Loop:
    def __init__(self, case, mesh, is_ours, saved=None):
        self.case, self.rank, self.worker = case, dist.get_rank(), None
        torch.manual_seed(0 if case.is_sharded else self.rank)
        self.net = Net(case)
        torch.manual_seed(self.rank if is_ours and not case.is_hooked else 0)
        self.teacher = nn.Linear(1, 1).requires_grad_(False)
        if case.is_sharded:
            fully_shard(self.net, mesh=mesh["inner"] if is_ours else mesh)
        self.parameters = [*self.net.parameters()]
        parts = [self.parameters[:4], self.parameters[4:]]
        self.optimizers = [
            *map(self.optimizer, parts if case.optimizers > 1 else [self.parameters])
        ]
        self.scaler = torch.amp.GradScaler("cpu", 1024, growth_interval=2, enabled=case.scaler)
        self.parts = [self.net, self.teacher, self.scaler, *self.optimizers]
        if saved and case.loads_first:
            self.load(saved)
        self.group = self.optimizers[0].param_groups[0]
        self.wrap(is_ours)
        if saved and not case.loads_first:
            self.load(saved)
            self.group = self.optimizers[0].param_groups[0]
        if saved:
            self.worker.ringsum_state.load_state_dict(saved[-1])

    def optimizer(self, parameters):
        kind, settings = torch.optim.SGD, {"lr": 0.1, "momentum": 0.9, "weight_decay": 0.01}
        if self.case.adam:
            kind, settings = torch.optim.AdamW, {"lr": 0.01, "eps": 1e-2}
        if self.case.way == "zero":
            return ZeroRedundancyOptimizer(parameters, kind, replica(), **settings)
        return kind(parameters, **settings)

    def wrap(self, is_ours):
        case, self.model = self.case, self.net
        buffers = {"broadcast_buffers": False} if case.local_buffers else {}
        if case.is_hooked or not (is_ours or case.is_sharded):
            self.model = nn.parallel.DistributedDataParallel(
                self.net, find_unused_parameters=case.unused, bucket_cap_mb=0.05, **buffers
            )
        if not is_ours:
            return
        home, told = ringsum.torch, {"job": f"j{case.seed}", "scaler": self.scaler}
        if case.way not in ("wrapper", "hook"):
            home, told["replica"] = ringsum.replicas, replica()
        # A case's runs share a name, which seeds the codec. So each is a new generation of the job.
        os.environ["RINGSUM_GENERATION"] = str(int(os.getenv("RINGSUM_GENERATION") or 0) + 1)
        if case.names:  # They sort against the ranks.
            told["name"] = "host-" + "zyxw"[self.rank // (2 if "replica" in told else 1)]
        if case.sends == "float32":
            told["bits"] = 32
        if case.is_hooked:
            self.worker = home.HookState(self.model, optimizer=self.optimizers, **told)
            self.model.register_comm_hook(self.worker, ringsum.torch.ddp_hook)
            return
        told |= {"also": [self.teacher], **buffers}
        self.model = self.worker = home.DataParallel(self.net, self.optimizers, **told)
        self.worker.flush_every({"flushes": 1, "compressed": case.resume}.get(case.sends, 0))

    def steps(self, start, stop):
        return self.worker.steps(stop) if self.model is self.worker else range(start, stop)

    def step(self, step):
        """Returns the gradients that the script saw, unless some were not finite."""
        case, is_refused, scale = self.case, False, self.scaler.get_scale()
        if case.clears_first or step == case.resume:
            self.net.zero_grad(case.to_none or step == case.resume)
        frames = [(step + rank // (2 if case.is_sharded else 1)) % 3 for rank in range(RANKS)]
        # Under DDP, a rank of weight 0 would still use its parameters, and pass its NaN on.
        if case.unused or step == case.bad[1]:
            frames = [each + 1 for each in frames]
        factor = 1 + self.teacher.weight.item() ** 2
        if case.weighs and self.worker:
            self.worker.weigh(frames[self.rank])
        elif case.weighs:
            factor *= frames[self.rank] * RANKS / sum(frames)
        for number in range(case.passes[step]):
            try:
                self.backward(step, number, factor)
            except ringsum.BadInput:
                is_refused = True
        used = [p for p in self.parameters if p.grad is not None]
        for parameter in used if case.mends else ():
            parameter.grad.nan_to_num_(0, 0, 0)
        seen = [whole(p.grad) for p in self.parameters]
        is_good = not is_refused and all(g is None or g.isfinite().all() for g in seen)
        self.group["lr"] *= 0.9
        if (is_good or case.scaler) and step not in case.skips:
            self.update(is_good)
        if not case.clears_first or step in case.skips or not is_good:
            # After an overflow, which parameters have a `.grad` is ringsum's own matter.
            self.net.zero_grad(case.to_none or not is_good)
        return [g if g is None else g / scale for g in seen] if is_good else None

    def backward(self, step, number, factor):
        case, is_last = self.case, number + 1 == self.case.passes[step]
        is_summed = is_last or not case.no_sync
        with nullcontext() if is_summed else self.no_sync():
            self.scaler.scale(self.model(self.rank, step, number) * factor).backward()
        is_due = case.sends == "flushes" or (is_last and step + 1 == case.resume)
        if self.worker and case.is_hooked and is_due:
            self.worker.flush()
        if case.by_hand and step and not is_last:
            self.net.middle.weight.grad[3, self.rank] += 0.01 * self.scaler.get_scale()

    @contextmanager
    def no_sync(self):
        if self.model is not self.net:
            with self.model.no_sync():
                yield
            return
        self.net.set_requires_all_reduce(False)
        yield
        self.net.set_requires_all_reduce(True)

    def update(self, is_good):
        for optimizer in self.optimizers:
            self.scaler.unscale_(optimizer)
        if self.case.clip == "norm":
            nn.utils.clip_grad_norm_(self.parameters, 0.2)
        elif self.case.clip == "value":
            nn.utils.clip_grad_value_(self.parameters, 0.002, foreach=False)
        # The wrapper skips every optimizer for an overflow, and DDP only the one that has it.
        for optimizer in self.optimizers[: None if is_good else 1]:
            self.scaler.step(optimizer)
        self.scaler.update()

    def save(self):
        for optimizer in self.optimizers if self.case.way == "zero" else ():
            states = []
            for to in range(2):
                optimizer.consolidate_state_dict(to)
                states += [optimizer.state_dict()] if to == self.rank % 2 else []
            optimizer.state_dict = states.pop
        return copy.deepcopy([x.state_dict() for x in (*self.parts, self.worker.ringsum_state)])

    def load(self, saved):
        for part, state in zip(self.parts, saved, strict=False):
            part.load_state_dict(state)

    def end(self):
        state = {key: whole(value) for key, value in self.net.state_dict().items()}
        if self.worker:
            self.worker.close()
        if self.model is not self.worker and not self.case.local_buffers:
            # DDP would do so in its next forward pass.
            for name, _ in self.net.named_buffers():
                dist.broadcast(state[name], 0)
        return state | {"scale": self.scaler.get_scale()}


def whole(tensor):
    tensor = tensor.full_tensor() if isinstance(tensor, DTensor) else tensor
    return None if tensor is None else tensor.detach().clone()


def train(case, mesh, is_ours, resume=None):
    """Returns what the script saw, and whether its checkpoint said that it was exact."""
    loop, is_exact = Loop(case, mesh, is_ours), None
    gradients = [*map(loop.step, loop.steps(0, resume or STEPS))]
    if resume:
        is_exact = (saved := loop.save())[-1]["exact"]
        loop.end()
        loop = Loop(case, mesh, is_ours, saved)
        gradients += map(loop.step, loop.steps(resume, STEPS))
    return {"gradients": gradients, "state": loop.end()}, is_exact


def check(case, mesh):
    stock, _ = train(case, mesh, is_ours=False)
    ours, is_exact = train(case, mesh, is_ours=True, resume=case.resume)
    dist.broadcast_object_list(first := [ours["gradients"]])
    torch.testing.assert_close(ours["gradients"], first[0], rtol=0, atol=0)
    if case.sends == "float32":
        torch.testing.assert_close(ours, stock, rtol=1e-4, atol=2e-6)
        return
    assert is_exact
    torch.testing.assert_close(ours, train(case, mesh, is_ours=True)[0], rtol=0, atol=0)
    assert [not each for each in ours["gradients"]] == [not each for each in stock["gradients"]]
    for got, exact in zip(ours["gradients"][0], stock["gradients"][0], strict=True):
        assert got is exact or (got - exact).norm() <= 0.9 * exact.norm()


def loops_agree_with_stock_pytorch(start, stop):
    def script(rank):
        mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("outer", "inner"))
        for case in map(draw, range(int(start), int(stop))):
            if not rank:
                print(case, flush=True)
            check(case, mesh)

    assert not any(run(script))


if __name__ == "__main__":
    main(globals())
