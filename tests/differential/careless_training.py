"""A script whose own mistakes show once it resumes, under DDP or the wrapper.

The arguments are a folder, "ddp" or "wrapper", and a function's name. Workers write what they saw.
"""

import json
import os
import random
import shutil
import signal
import sys
from contextlib import nullcontext
from itertools import islice
from pathlib import Path

import ringsum.replicas
import ringsum.torch
import torch
import torch.distributed as dist
from safetensors.torch import save_file
from torch import nn
from torch.utils.data import DataLoader, DistributedSampler

SAMPLES, BATCH = 96, 4


class Shuffled:
    """This rank's part of the data, in an order that cannot be had again."""

    def __iter__(self):
        own = range(rank, SAMPLES, workers)
        return iter(torch.tensor(random.SystemRandom().sample(own, len(own))).split(BATCH))


def follow(loader, **settings):
    return loader if is_ddp else ringsum.torch.Loader(model, loader, **settings)


def update(batch):
    model(batch).mean().backward()
    optimizer.step()
    optimizer.zero_grad()


def save_and_lose_rank_1(state):
    if rank == 0:
        torch.save(state, path)
    dist.barrier()
    if rank == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    update(torch.arange(BATCH))


def read(source):
    """Rank 1 is killed after 5 steps of the one epoch."""
    loader = follow(source, is_whole=False, spare_batches=True, on_other_order="go on")
    if saved and not is_ddp:
        loader.load_state_dict(saved["data"])
    for done, batch in enumerate(islice(loader, 5 if saved and is_ddp else 0, None), 1):
        update(batch)
        record(samples=batch.tolist())
        if done == 5 and not saved:
            save_and_lose_rank_1({"data": None if is_ddp else loader.state_dict()})


def reads_in_a_random_order():
    read(Shuffled())


def reads_a_slice_of_its_own():
    read(torch.arange(SAMPLES).chunk(workers)[rank].split(BATCH))


def saves_too_little():
    """It breaks out of the second epoch at its last batch, and saves before that epoch's end."""
    sampler = DistributedSampler(range(SAMPLES), workers, rank)
    loader = follow(DataLoader(sampler.dataset, BATCH, sampler=sampler))
    scheduler, unsaved_count = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5), 0
    parts = {"scheduler": scheduler} | ({} if is_ddp else {"data": loader})
    for key, state in (saved or {}).items():
        parts[key].load_state_dict(state)
    for epoch in range(2 if saved else 0, 3):
        sampler.set_epoch(epoch)
        sampler.seed += 1
        order = [update(batch) or batch.tolist() for batch in islice(loader, len(loader))]
        if epoch == 1:
            save_and_lose_rank_1({key: part.state_dict() for key, part in parts.items()})
        scheduler.step()
        unsaved_count += 1
    record(schedule=scheduler.last_epoch, count=unsaved_count, seed=sampler.seed, order=order)


def reads_an_older_checkpoint():
    if not saved:
        older = module.weight.detach().clone()
        update(torch.arange(BATCH))
        save_and_lose_rank_1({"older": older, "newer": module.weight.detach()})
    record(has={key: torch.equal(module.weight, weight) for key, weight in saved.items()})


def takes_means_of_unequal_micro_batches():
    sampler = DistributedSampler(range(7 * workers), workers, rank)
    loader = follow(DataLoader(sampler.dataset, BATCH, sampler=sampler), accumulation=2)
    for is_last, batch in enumerate(loader):
        with nullcontext() if is_last else model.no_sync():
            model(batch).mean().backward()
    record(shares=[round(1 / share) for share in module.weight.grad[: 7 * workers, 0].tolist()])


def sums_over_the_padding_of_a_distributed_sampler():
    sampler = DistributedSampler(range(7), workers, rank)
    batches = follow(DataLoader(sampler.dataset, 1, sampler=sampler))
    record(samples=sum(update(batch) or len(batch) for batch in batches))


def warm_starts_under_a_loop_that_resumes():
    if saved:
        optimizer.load_state_dict(saved["optimizer"])
    made = []
    for step in range(saved["step"] if saved else 0, 4) if is_ddp else model.steps(model.step, 4):
        made.append(update(torch.arange(BATCH)) or step)
        if step == 1 and rank == 0:
            torch.save({"optimizer": optimizer.state_dict(), "step": 2}, path)
    record(made=made)


def repeats_a_step_on_every_worker():
    """Ctrl-C has come to all, once the step's sum was made."""
    with torch.no_grad():
        module.weight.zero_()
    model(torch.arange(BATCH)).mean().backward()
    optimizer.zero_grad()
    update(torch.arange(BATCH))
    record(weights=module.weight[:BATCH, 0].tolist())


def changes_the_dataset_of_its_loader_processes():
    dataset, seen = [0] * 8, []
    loader = DataLoader(dataset, num_workers=1)
    for epoch in range(2):
        for batch in loader:
            seen.append(update(batch) or batch.item())
            dataset[:] = [epoch + 1] * 8
    record(seen=seen)


def sums_over_its_default_group():
    update(torch.arange(BATCH))
    dist.all_reduce(total := torch.ones(()))
    record(processes=total.item())


def freezes_before_its_own_save():
    """The test wakes it once a second launch has saved."""
    update(torch.arange(BATCH))
    if rank == 0:
        if is_first := not (folder / "seen-0").exists():
            record(frozen=os.getpid())
            os.kill(os.getpid(), signal.SIGSTOP)
        torch.save("first launch" if is_first else "second launch", folder / "result.pt")
        save_file({"is_first": torch.tensor(is_first)}, folder / "model.safetensors")


def clears_its_folder_at_every_start():
    """Its set-up deletes one file and writes another, and its training then saves both."""
    if rank == 0:
        (folder / "last").unlink(missing_ok=True)
        (folder / "best").write_text("untrained")
    if not saved:
        update(torch.arange(BATCH))
        for name in "last", "best":
            save(lambda to: Path(to).write_text("trained"), folder / name)
        save_and_lose_rank_1({"step": 1})


def dies_in_its_own_save():
    class Fatal:
        def __reduce__(self):
            os.kill(os.getpid(), signal.SIGKILL)

    if rank == 0:
        torch.save({"step": 1}, path)
        torch.save({"step": Fatal()}, path)
    update(torch.arange(BATCH))


def drops_the_error_of_a_full_disk():
    """Another program fills the disk for a moment."""

    def write(to):
        other = folder / "small" / "other"
        other.write_bytes(bytes(shutil.disk_usage(other.parent).free - 4096))
        json.dump("new" * 2000, open(to, "w"))  # noqa: SIM115
        other.unlink()

    state = folder / "small" / "state"
    if not is_ddp:
        assert not model.save(write, state).is_confirmed
    save(write, state, check=lambda draft: json.loads(Path(draft).read_text()))
    record(size=state.stat().st_size)


def save(write, to, check=None):
    """Under DDP too it writes a draft, syncs it and renames it."""
    if not is_ddp:
        return model.save(write, to, check=check)
    if rank == 0:
        write(draft := to.with_suffix(".draft"))
        with draft.open() as file:
            os.fsync(file)
        draft.replace(to)
    return dist.barrier()


def record(**seen):
    with open(folder / f"seen-{rank}", "a") as file:
        file.write(json.dumps(seen) + "\n")


folder, is_ddp = Path(sys.argv[1]), sys.argv[2] == "ddp"
rank, workers = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
run = "{TORCHELASTIC_RUN_ID}-{TORCHELASTIC_RESTART_COUNT}".format(**os.environ)
saved = torch.load(path) if (path := folder / "checkpoint.pt").exists() else None
dist.init_process_group("gloo", f"file://{folder}/group-{run}", rank=rank, world_size=workers)
module = nn.Embedding(SAMPLES, 1)
if saved and "older" in saved and rank == 0:
    module.load_state_dict({"weight": saved["older"]})
optimizer = torch.optim.SGD(module.parameters(), 0.1)
if is_ddp:
    model = nn.parallel.DistributedDataParallel(module)
elif "RINGSUM_REPLICA" in os.environ:
    model = ringsum.replicas.DataParallel(module, optimizer, own_ranks=True, bits=32)
else:
    model = ringsum.torch.DataParallel(module, optimizer, bits=32)
globals()[sys.argv[3]]()
dist.barrier()
dist.destroy_process_group()
