"""Trains a recognizer on prepare.py's data, in the shape of icefall's Zipformer recipe.

It resumes from the last checkpoint in --exp-dir. docs/recipe.md says how to run it.
"""

import argparse
import copy
import logging
from pathlib import Path

import torch
import torch.distributed as dist
from checkpoints import save_on_rank_0
from lhotse import CutSet
from lhotse.dataset import DynamicBucketingSampler, K2SpeechRecognitionDataset
from lhotse.dataset.sampling.utils import find_pessimistic_batches
from lhotse.utils import fix_random_seed
from model import Recognizer, count_errors, ctc_loss
from optim import Eden, ScaledAdam
from torch.nn.parallel import DistributedDataParallel as DDP
from torch.utils.data import DataLoader


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--data", type=Path, default="build/recipe/data")
    add("--exp-dir", type=Path, default="build/recipe/exp")
    add("--seed", type=int, default=0)
    add("--num-epochs", type=int, default=8)
    add("--max-duration", type=float, default=20, help="seconds of speech in a worker's batch")
    add("--num-workers", type=int, default=0, help="processes that load a worker's batches")
    add("--base-lr", type=float, default=0.08)
    add("--lr-batches", type=float, default=250)
    add("--lr-epochs", type=float, default=3.5)
    add("--warmup-batches", type=float, default=100)
    add("--average-period", type=int, default=5)
    add("--valid-interval", type=int, default=100)
    add("--log-interval", type=int, default=20)
    add("--save-every-n", type=int, default=100)
    add("--keep-last-k", type=int, default=3)
    return parser.parse_args()


def make_loader(args, part):
    is_training = part == "train"
    cuts = CutSet.from_file(args.data / f"{part}.jsonl", shuffle=is_training, seed=args.seed)
    sampler = DynamicBucketingSampler(
        cuts,
        max_duration=args.max_duration,
        num_buckets=8,
        num_cuts_for_bins_estimate=1000,
        buffer_size=1000,
        shuffle=is_training,
        drop_last=is_training,
        seed=args.seed,
    )
    return DataLoader(
        K2SpeechRecognitionDataset(),
        batch_size=None,
        sampler=sampler,
        num_workers=args.num_workers,
        # With the global generator, a validation would change the dropout that follows it.
        generator=torch.Generator().manual_seed(args.seed),
    )


def recognize(model, batch):
    supervisions = batch["supervisions"]
    return *model(batch["inputs"], supervisions["num_frames"]), supervisions["text"]


def set_batch_count(model, batch_count):
    if isinstance(model, DDP):
        model = model.module
    model.batch_count = batch_count


@torch.no_grad()
def update_average(model_avg, model, share):
    for mean, weight in zip(model_avg.parameters(), model.parameters(), strict=True):
        mean.lerp_(weight.double(), share)


@torch.no_grad()
def validate(model, valid_dl):
    """The loss and the errors for each character, over all workers' batches."""
    model.eval()
    totals = torch.zeros(3, dtype=torch.float64)
    for batch in valid_dl:
        result = recognize(model, batch)
        characters = sum(map(len, batch["supervisions"]["text"]))
        totals += torch.tensor([ctc_loss(*result), count_errors(*result), characters])
    dist.all_reduce(totals)
    model.train()
    return (totals[:2] / totals[2]).tolist()


def scan_for_oom(model, optimizer, train_dl):
    """Runs out of memory now, if the epoch's largest batches would later."""
    batches, _ = find_pessimistic_batches(train_dl.sampler)
    for cuts in batches.values():
        ctc_loss(*recognize(model, train_dl.dataset[cuts])).backward()
        optimizer.zero_grad()


def save_checkpoint(args, name, model, model_avg, optimizer, scheduler, sampler, counters):
    save = save_on_rank_0
    checkpoint = {
        "model": (model.module if isinstance(model, DDP) else model).state_dict(),
        "model_avg": model_avg and model_avg.state_dict(),
        "optimizer": optimizer.state_dict(),
        "scheduler": scheduler.state_dict(),
        "sampler": sampler.state_dict(),
        "counters": counters,
        "average_period": args.average_period,
    }
    if name == f"epoch-{counters['best_valid_epoch']}.pt":
        save(checkpoint, args.exp_dir / "best-valid-loss.pt")
    path, is_last = args.exp_dir / name, name == f"epoch-{args.num_epochs - 1}.pt"
    steps = sorted(p for p in {*args.exp_dir.iterdir(), path} if p.match("checkpoint-*.pt"))
    save(checkpoint, path, remove=steps[: -args.keep_last_k], is_result=is_last)


def load_checkpoint(args):
    paths = [*args.exp_dir.glob("checkpoint-*.pt"), *args.exp_dir.glob("epoch-*.pt")]
    if not paths:
        return None
    logging.info("resuming from %s", path := max(paths, key=lambda each: each.stat().st_mtime))
    return torch.load(path, weights_only=False)


def train_one_epoch(args, model, model_avg, optimizer, scheduler, train_dl, valid_dl, counters):
    for batch_idx, batch in enumerate(train_dl):
        set_batch_count(model, counters["batches"])
        counters["batches"] += 1
        loss = ctc_loss(*recognize(model, batch))
        loss.backward()
        scheduler.step_batch(counters["batches"])
        optimizer.step()
        optimizer.zero_grad()

        batches = counters["batches"]
        if dist.get_rank() == 0 and batches % args.average_period == 0:
            update_average(model_avg, model, args.average_period / batches)
        if batch_idx % args.log_interval == 0:
            mean = loss.item() / sum(map(len, batch["supervisions"]["text"]))
            epoch, rate = counters["epoch"], optimizer.param_groups[0]["lr"]
            logging.info("epoch %d, batch %d: loss %.4f, lr %.6f", epoch, batches, mean, rate)
        if batch_idx % args.valid_interval == 0:
            valid_loss, error_rate = validate(model, valid_dl)
            logging.info("validation: loss %.5f, error rate %.5f", valid_loss, error_rate)
            if valid_loss < counters["best_valid_loss"]:
                counters.update(best_valid_loss=valid_loss, best_valid_epoch=counters["epoch"])
        if batches % args.save_every_n == 0:
            parts = model, model_avg, optimizer, scheduler, train_dl.sampler, counters
            save_checkpoint(args, f"checkpoint-{batches:07}.pt", *parts)


def main():
    args = parse_arguments()
    dist.init_process_group("gloo")
    rank = dist.get_rank()
    args.exp_dir.mkdir(parents=True, exist_ok=True)
    handlers = [logging.FileHandler(args.exp_dir / f"log-{rank}.txt"), logging.StreamHandler()]
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s", handlers=handlers)

    fix_random_seed(args.seed)
    model = Recognizer()
    model_avg = copy.deepcopy(model).double() if rank == 0 else None
    counters = {"epoch": 0, "batches": 0, "best_valid_loss": float("inf"), "best_valid_epoch": 0}
    if checkpoint := load_checkpoint(args):
        model.load_state_dict(checkpoint["model"])
        counters.update(checkpoint["counters"])
        if model_avg is not None:
            model_avg.load_state_dict(checkpoint["model_avg"])
    model = DDP(model)

    optimizer = ScaledAdam(model.parameters(), args.base_lr)
    scheduler = Eden(optimizer, args.lr_batches, args.lr_epochs, args.warmup_batches)
    if checkpoint:
        optimizer.load_state_dict(checkpoint["optimizer"])
        scheduler.load_state_dict(checkpoint["scheduler"])

    train_dl, valid_dl = make_loader(args, "train"), make_loader(args, "valid")
    scan_for_oom(model, optimizer, train_dl)
    if checkpoint:
        # Every rank draws all ranks' batches and keeps its own, so rank 0's state serves for all.
        train_dl.sampler.load_state_dict({**checkpoint["sampler"], "rank": rank})

    for epoch in range(counters["epoch"], args.num_epochs):
        counters["epoch"] = epoch
        scheduler.step_epoch(epoch)
        fix_random_seed(args.seed + epoch)
        train_dl.sampler.set_epoch(epoch)
        parts = model, model_avg, optimizer, scheduler
        train_one_epoch(args, *parts, train_dl, valid_dl, counters)
        save_checkpoint(args, f"epoch-{epoch}.pt", *parts, train_dl.sampler, counters)

    logging.info("final validation: loss %.5f, error rate %.5f", *validate(model, valid_dl))
    dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
