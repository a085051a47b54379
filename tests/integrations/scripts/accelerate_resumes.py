"""Resumes a loop from each of its checkpoints, with new objects, and expects the same batches."""

import sys
from itertools import chain, islice, pairwise

import torch
from accelerate.utils import DataLoaderConfiguration
from ringsum.integrations.accelerate import Accelerator
from torch.utils.data import DataLoader, WeightedRandomSampler

CASE, COUNT = sys.argv[1], 12
SAVING = {}


def one_loop(loader, other, model):
    return (batch for _ in loader.epochs(2) for batch in loader)


def two_stages(loader, other, model, totals=(1, 2)):
    for stage, total in enumerate(totals):
        yield from (
            batch + 100 * stage for _ in loader.epochs(total, "later" * stage) for batch in loader
        )


def two_unnamed_stages(*prepared):
    return chain(one_loop(*prepared), one_loop(*prepared))


def two_like_stages(*prepared):
    return two_stages(*prepared, totals=(1, 1))


def two_stages_that_the_script_counts(loader, other, model):
    for total in (1, 2)[model.step > 3 :]:
        yield from (
            batch + 100 * total for _ in loader.epochs(total, f"{total}") for batch in loader
        )


def a_stage_that_is_lengthened_to_the_firsts(loader, other, model):
    is_resumed = model.step > 6
    if not is_resumed:
        yield from one_loop(loader, other, model)
    for _ in islice(loader.epochs(2 if is_resumed else 1, "last"), 1):
        yield from loader


def two_loaders_with_zipped_epochs(loader, other, model):
    for _ in zip(loader.epochs(2), other.epochs(2), strict=False):
        yield from map(torch.cat, zip(loader, other, strict=False))


def a_zipped_loader(loader, other, model):
    for _ in loader.epochs(2):
        yield from map(torch.cat, zip(loader, other, strict=False))


def a_prefetcher(loader, other, model):
    return (batch for _ in loader.epochs(2) for batch, _ in pairwise(chain(loader, [None])))


def a_prefetcher_that_says_what_it_holds(loader, other, model):
    for _ in loader.epochs(2):
        for batch, following in pairwise(chain(loader, [None])):
            SAVING["held"] = int(following is not None)
            yield batch


def a_batch_that_is_left_out(loader, other, model):
    for batch in one_loop(loader, other, model):
        torch.distributed.broadcast(first := batch[0].clone(), 0)
        if model.step == 0 or first % 2:
            yield batch


def a_look_before_the_training(loader, other, model):
    for _ in loader.epochs(2):
        next(iter(loader))
        yield from loader


def new_loader():
    if "stateful" not in CASE or "shuffles" in CASE:
        return DataLoader(range(COUNT), 2, shuffle=True, num_workers=int("stateful" in CASE))
    sampler = WeightedRandomSampler([1.0] * COUNT, COUNT, replacement=False)
    return DataLoader(range(COUNT), 2, sampler=sampler, num_workers=int("processes" in CASE))


def train(first=0):
    torch.manual_seed(0)
    loading = DataLoaderConfiguration(use_stateful_dataloader="stateful" in CASE)
    accelerator = Accelerator(cpu=True, dataloader_config=loading, ringsum={"bits": 32})
    net, others = torch.nn.Linear(1, 1), new_loader() if "zipped" in CASE else None
    model, optimizer, loader, other = accelerator.prepare(
        net, torch.optim.SGD(net.parameters(), 0.01), new_loader(), others
    )
    if first:
        accelerator.load_state(f"step-{first}")
    seen = []
    for batch in globals().get(CASE, one_loop)(loader, other, model):
        seen.append(batch.tolist())
        accelerator.backward(model(batch[:, None].float()).mean())
        optimizer.step()
        if not first or len(seen) == 1:  # The next resume is then from a resumed run's.
            accelerator.save_state(f"step-{first + len(seen)}", **SAVING)
    accelerator.free_memory()
    return seen


whole = train()
for step in range(1, len(whole)):
    rest = train(step)
    assert rest == whole[step:], (step, rest, whole)
