"""A script as the release before lockstep documented it, and the checkpoints that it saved.

Run with that release's Python, this writes released/checkpoints.pt and released/experts.pt.
"""

import copy
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path

import ringsum.torch
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader, DistributedSampler

FILE = Path(__file__).with_name("released") / "checkpoints.pt"
EXPERTS = FILE.with_name("experts.pt")
LAST_OLD_CODEC = FILE.with_name("states-366eaa30.pt")
"""Made by that release, with the argument `codec`. It was the last whose codec learned scales."""
SAMPLES, EPOCHS = 66, 2
KINDS = "sampler", "lengths", "own", "whole", "stream"
UPGRADE_STEP = {} if __name__ == "__main__" else {"spare_batches": True}
Loader = partial(ringsum.torch.Loader, **UPGRADE_STEP)


class Model(torch.nn.Module):
    """The gradient of `counts` says which samples counted, and `weight` is compressed."""

    def __init__(self):
        super().__init__()
        self.counts = torch.nn.Parameter(torch.zeros(SAMPLES))
        self.weight = torch.nn.Parameter(torch.linspace(-1, 1, 512))

    def forward(self, samples):
        return self.counts[samples].mean() + (self.weight * samples[:, None]).sin().mean()


def loader_for(model, kind, rank, workers):
    dataset, batches = range(SAMPLES), torch.arange(SAMPLES).view(-1, 3)
    if kind == "stream":
        return Loader(model, [*batches[rank::workers]], is_whole=False)
    if kind in ("own", "whole"):
        listed = batches.tolist() if kind == "whole" else batches[rank::workers].tolist()
        inner = DataLoader(dataset, batch_sampler=listed)
        return Loader(model, inner, is_whole=kind == "whole")
    inner = DataLoader(dataset, 2, sampler=DistributedSampler(dataset, workers, rank))
    lengths = [1 + at * 7919 % 50 for at in dataset] if kind == "lengths" else None
    return Loader(model, inner, accumulation=2, lengths=lengths)


def steps_of(loader):
    """The release that made these checkpoints had no `steps()`, and filled each step."""
    if hasattr(type(loader), "steps"):
        return loader.steps()
    return zip(*[iter(loader)] * loader.accumulation, strict=True)


def train(kind, rank, workers, checkpoint=None, leaves_at=None, **place):
    """Returns each step's epoch, samples and checkpoint, and the epochs whose ends it ran."""
    optimizer = torch.optim.SGD((module := Model()).parameters(), lr=0.01)
    settings = {"name": f"w{rank}", "workers": workers, "exact": ["counts"], "bits": 4}
    model = ringsum.torch.DataParallel(module, optimizer, **settings, **place)
    loader, steps, ends = loader_for(model, kind, rank, workers), [], []
    parts = {"model": model, "optimizer": optimizer, "ringsum": model.ringsum_state, "data": loader}
    for key, state in (checkpoint or {}).items():
        parts[key].load_state_dict(state)
    model.flush_every(3)
    for epoch in loader.epochs(EPOCHS):
        for batches in steps_of(loader):
            if model.step == leaves_at:
                return model.ring.close()
            for index, batch in enumerate(batches, 1):
                with model.no_sync() if index < len(batches) else nullcontext():
                    model(batch).backward()
            samples = module.counts.grad.nonzero().flatten().tolist()
            optimizer.step()
            optimizer.zero_grad()
            state = copy.deepcopy({key: part.state_dict() for key, part in parts.items()})
            steps.append((epoch, samples, state))
        ends.append(epoch)
    model.close()
    return steps, ends


def cases(kind, leaves_at, place):
    """Checkpoints from inside the first epoch, and from its last step."""

    def work(rank):
        job = f"{kind}-{leaves_at}"
        return train(kind, rank, 3, None, leaves_at if rank == 2 else None, job=job, **place)

    with ThreadPoolExecutor(3) as pool:
        (steps, _), *_ = pool.map(work, range(3))
    for where, done in {"inside": 3, "end": sum(not epoch for epoch, *_ in steps)}.items():
        seen = [sample for _, samples, _ in steps[:done] for sample in samples]
        case = {"checkpoint": steps[done - 1][2], "seen": seen, "step": done}
        case["final"] = steps[-1][2]["model"]["module.weight"]
        yield f"{kind} {where}{' without a worker' * bool(leaves_at)}", case


def state_of_the_hook(place):
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    model = torch.nn.parallel.DistributedDataParallel(Model())
    state = ringsum.torch.HookState(model, exact=["counts"], bits=4, job="hook", **place)
    model.register_comm_hook(state, ringsum.torch.ddp_hook)
    for _ in range(3):
        model(torch.arange(4)).backward()
        model.zero_grad()
    saved = state.state_dict()
    state.ring.close()
    return saved


def experts():
    """That release gave the matrices of a stack no scales of their own."""
    return torch.nn.ParameterList([torch.ones(8, 64, 64)])


def state_of_experts(place):
    optimizer = torch.optim.SGD((module := experts()).parameters(), lr=0)
    model = ringsum.torch.DataParallel(module, optimizer, name="w0", workers=1, job="e", **place)
    for _ in model.steps(3):
        (module[0] * torch.randn(8, 64, 64)).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
    saved = model.ringsum_state.state_dict()
    model.close()
    return saved


if __name__ == "__main__":
    with ringsum.Coordinator() as coordinator, tempfile.TemporaryDirectory() as folder:
        place = {"coordinator": coordinator.url, "state_dir": folder}
        if sys.argv[1:] == ["codec"]:
            states = {"hook": state_of_the_hook(place), "experts": state_of_experts(place)}
            torch.save(states, LAST_OLD_CODEC)
            sys.exit()
        runs = [*((kind, None) for kind in KINDS), ("sampler", 1), ("lengths", 1)]
        saved = {name: case for run in runs for name, case in cases(*run, place)}
        torch.save({"cases": saved, "hook": state_of_the_hook(place)}, FILE)
        torch.save(state_of_experts(place), EXPERTS)
