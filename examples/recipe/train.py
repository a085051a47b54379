"""train_ddp.py's recipe as a `Job`, which goes on when a worker is slow, paused or dead.

It resumes from the newest checkpoint in --exp-dir. docs/recipe.md says how to run it.
"""

import argparse
import copy
import logging
from pathlib import Path

import torch
from lhotse import CutSet
from lhotse.dataset import DynamicBucketingSampler, K2SpeechRecognitionDataset
from lhotse.dataset.sampling.utils import find_pessimistic_batches
from lhotse.utils import fix_random_seed
from model import Recognizer, count_errors, ctc_loss
from optim import Eden, ScaledAdam
from ringsum.torch import Batches, Job

FIXED = "max_duration", "lr_batches", "lr_epochs", "warmup_batches", "average_period"
"""A resume with other values is refused. The job itself checks the seed, the data and the rate."""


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
    add("--start-from", type=Path, help="a .pt file of train_ddp.py, for a new job to go on from")
    args = parser.parse_args()
    if any(args.exp_dir.glob("*-[0-9]*.pt")):
        parser.error(f"give the newest .pt in {args.exp_dir} as --start-from, and a new --exp-dir")
    return args


def make_sampler(args, part):
    """The sampler lists all workers' batches, which the job deals out."""
    is_training = part == "train"
    return DynamicBucketingSampler(
        CutSet.from_file(args.data / f"{part}.jsonl", shuffle=is_training, seed=args.seed),
        max_duration=args.max_duration,
        num_buckets=8,
        num_cuts_for_bins_estimate=1000,
        buffer_size=1000,
        shuffle=is_training,
        drop_last=is_training,
        seed=args.seed,
        rank=0,
        world_size=1,
    )


def make_batches(args, part):
    cuts = CutSet.from_file(args.data / f"{part}.jsonl")
    dataset = K2SpeechRecognitionDataset()

    def order(_seed, epoch):
        # Make a new sampler, since an old one's order depends on how often it was used.
        sampler = make_sampler(args, part)
        sampler.set_epoch(epoch)
        return [[cut.id for cut in batch] for batch in sampler]

    def collate(batch):
        return dataset[CutSet(batch)]

    return Batches({cut.id: cut for cut in cuts}, order, collate, num_workers=args.num_workers)


def recognize(model, batch):
    supervisions = batch["supervisions"]
    return *model(batch["inputs"], supervisions["num_frames"]), supervisions["text"]


def count_characters(batch):
    return sum(map(len, batch["supervisions"]["text"]))


@torch.no_grad()
def update_average(model_avg, model, share):
    for mean, weight in zip(model_avg.parameters(), model.parameters(), strict=True):
        mean.lerp_(weight.double(), share)


def scan_for_oom(model, sampler):
    """Runs out of memory now, if the epoch's largest batches would later."""
    batches, _ = find_pessimistic_batches(sampler)
    for cuts in batches.values():
        ctc_loss(*recognize(model, K2SpeechRecognitionDataset()[cuts])).backward()
        model.zero_grad()


def load_ddp_checkpoint(path):
    """Converts a file of train_ddp.py. If it is from mid-epoch, that epoch starts again."""
    saved = torch.load(path, weights_only=False)
    old = saved["counters"]
    counters = {key: old[key] for key in ("epoch", "best_valid_loss")}
    return {key: saved[key] for key in ("model", "model_avg", "optimizer")} | {
        "counters": counters | {"averaged": old["batches"] // saved["average_period"]},
        "step": old["batches"],
        "epoch": old["epoch"] + path.name.startswith("epoch-"),
    }


def show(record):
    """One worker is given each record of the job's log."""
    if "lr" in record:
        logging.info("epoch %(epoch)d, batch %(step)d: loss %(train_loss).4f, lr %(lr).6f", record)
    elif "valid_loss" in record:
        line = "validation at %(step)d: loss %(valid_loss).5f, error rate %(error_rate).5f"
        logging.info(line, record)
    elif "resumed" in record:
        logging.info("resuming from %(resumed)s", record)


def main():
    args = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    fix_random_seed(args.seed)
    model = Recognizer()
    model_avg = copy.deepcopy(model).double()
    optimizer = ScaledAdam(model.parameters(), args.base_lr)
    # Eden needs no place in the state, since it is told the epoch and the step each time.
    scheduler = Eden(optimizer, args.lr_batches, args.lr_epochs, args.warmup_batches)
    counters = {"epoch": 0, "averaged": 0, "best_valid_loss": float("inf")}
    scan_for_oom(model, make_sampler(args, "train"))

    config = {name: getattr(args, name) for name in FIXED}
    job = Job(
        model,
        optimizer,
        state={"model_avg": model_avg, "counters": counters},
        checkpoints=args.exp_dir,
        save_every=args.save_every_n,
        keep=args.keep_last_k,
        seed=args.seed,
        config=config,
        start_from=args.start_from and (lambda: load_ddp_checkpoint(args.start_from)),
        log=[show, args.exp_dir / "tensorboard"],
        progress=False,
    )

    def loss(batch):
        model.batch_count = job.step
        job.add(characters=count_characters(batch))
        return ctc_loss(*recognize(model, batch))

    def update():
        batches, counters["epoch"] = job.step + 1, job.epoch
        scheduler.step_epoch(job.epoch)
        scheduler.step_batch(batches)
        optimizer.step()
        if batches % args.average_period == 0:
            counters["averaged"] += 1
            update_average(model_avg, model, 1 / counters["averaged"])
        if batches % args.log_interval == 0:
            mean = job.loss * job.weight / job.sums["characters"]
            job.log(epoch=job.epoch, train_loss=mean, lr=optimizer.param_groups[0]["lr"])

    def score(batch):
        result, characters = recognize(model, batch), count_characters(batch)
        return dict(loss=ctc_loss(*result), errors=count_errors(*result), characters=characters)

    def judge(totals):
        valid_loss = totals["loss"] / totals["characters"]
        job.log(valid_loss=valid_loss, error_rate=totals["errors"] / totals["characters"])
        if valid_loss < counters["best_valid_loss"]:
            counters["best_valid_loss"] = valid_loss
            job.save("best")

    def save_epoch():
        job.save(f"epoch-{counters['epoch']}")
        job.save("last-epoch")

    job.evaluate(
        "valid",
        score,
        make_batches(args, "valid"),
        then=judge,
        steps=args.valid_interval,
        epochs=args.num_epochs,
    )
    job.every(save_epoch, epochs=1)
    job.run(loss, make_batches(args, "train"), epochs=args.num_epochs, update=update)


if __name__ == "__main__":
    main()
