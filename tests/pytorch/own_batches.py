"""Trains on a sampler or stream of the script's own, and records what the committed sums hold.

A step's gradient is non-zero just at its samples. With "faults", rank 0 is killed in the first
epoch and w1 freezes in the second, and the others crawl until each has counted again.
"""

import json
import os
import random
import signal
import sys
import time
from itertools import pairwise
from pathlib import Path

import ringsum.torch
import torch
from loader_training import Marks
from torch.utils.data import DataLoader

SAMPLES, SHARDS, EPOCHS = 600, 6, 2


class Numbers:
    reads = 0

    def __getitem__(self, key):
        self.reads += 1
        if str(key) == os.environ.get("UNREADABLE"):
            raise OSError(f"cannot decode {key}.flac")
        if isinstance(key, int):
            return key
        return torch.tensor([int(cut.id.split("_")[0]) for cut in key])  # A repeat is 313_dup0.


def prepare(folder):
    import lhotse
    import webdataset

    cuts = (lhotse.MonoCut(str(n), 0, 1 + n % 7, 0) for n in range(SAMPLES))
    lhotse.CutSet.from_cuts(cuts).to_file(folder / "cuts.jsonl")
    for shard in range(SHARDS):
        with webdataset.TarWriter(str(folder / f"{shard}.tar")) as writer:
            for number in range(shard, SAMPLES, SHARDS):
                writer.write({"__key__": str(number), "cls": number})


def plain_loader(kind, folder, rank, size):
    """As a script would make it for DDP."""
    if kind == "lhotse":
        import lhotse

        cuts = lhotse.load_manifest_lazy(folder / "cuts.jsonl")
        place = {"world_size": size, "rank": rank}
        sampler = lhotse.dataset.DynamicBucketingSampler(
            cuts, max_duration=16, num_buckets=3, shuffle=True, **place
        )
        return DataLoader(Numbers(), sampler=sampler, batch_size=None)
    if kind == "webdataset":
        import webdataset

        shards = [str(folder / f"{shard}.tar") for shard in range(SHARDS)]
        stream = webdataset.WebDataset(
            shards, nodesplitter=webdataset.split_by_node, shardshuffle=False
        )
        return DataLoader(stream.decode().map(lambda row: row["cls"]), 4, num_workers=1)
    cuts = [0, *sorted(random.Random(0).sample(range(1, SAMPLES), 150)), SAMPLES]
    batches = [[*range(*ends)] for ends in pairwise(cuts)]
    return DataLoader(Numbers(), batch_sampler=batches if kind == "whole" else batches[rank::size])


def disturb(model, folder, epoch, position):
    name, killed, frozen = model.ring.name, folder / "killed", folder / "frozen"
    if (name, epoch, position) == ("w0", 0, 5) and not killed.exists():
        killed.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    if (name, epoch, position) == ("w1", 1, 5):
        frozen.write_text(str(os.getpid()))
        os.kill(os.getpid(), signal.SIGSTOP)
    if (name, epoch, position) == ("w2", 1, 12):
        os.kill(int(frozen.read_text()), signal.SIGCONT)
    # Ever slower, so that however long a return takes, it comes in this epoch.
    back, since = folder / f"back in epoch {epoch}", position - (12 if epoch else 6)
    if name == "w2" and since > 0 and not back.exists():
        if len(model.last_step.members) == 3:
            back.touch()
        time.sleep(0.05 * 1.3**since)


def main(kind, folder, what):
    rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    module = Marks()
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    plain = plain_loader(kind, folder, rank, size)
    model = ringsum.torch.DataParallel(module, optimizer)
    loader = ringsum.torch.Loader(model, plain)
    if what == "resume":
        loader.load_state_dict(torch.load(folder / "loader.pt"))
    for epoch in loader.epochs(EPOCHS):
        if kind == "lhotse":
            loader.sampler.set_epoch(epoch + 1)
        for position, samples in enumerate(loader):
            model(samples).backward()
            gradient = module.weight.grad
            counted = [] if gradient is None else gradient.nonzero()[:, 0].tolist()
            optimizer.step()
            optimizer.zero_grad()
            record = {"step": model.step, "epoch": epoch, "counted": counted, "lost": loader.lost}
            record |= {"own": samples.tolist() * bool(loader.samples), "pid": os.getpid()}
            record |= {
                "members": model.last_step.members,
                "reads": getattr(plain.dataset, "reads", 0),
            }
            with (folder / f"{what}-{rank}.jsonl").open("a") as file:
                print(json.dumps(record), file=file)
            if what == "faults":
                disturb(model, folder, epoch, position)
            if what == "stop" and model.step == 11:
                return torch.save(loader.state_dict(), folder / "loader.pt") if not rank else None
    model.save(model.state_dict(), folder / "model.pt", is_result=True)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]), sys.argv[3])
