"""A `Job`. Its words are the kind of data, the layout and the folder."""

import random

import ringsum
import torch
import witness
from ringsum.torch import Batches, Job, Stream
from torch.utils.data import TensorDataset
from witness import EPOCHS, ITEMS, VALUES, WIDTH

kind, layout, folder = witness.words


class Model(torch.nn.Module):
    """The gradient of `probe` follows from the items alone, so its sums can be checked."""

    def __init__(self):
        super().__init__()
        self.layers, self.probe = witness.layers(), torch.nn.Parameter(torch.zeros(WIDTH, WIDTH))

    def forward(self, values):
        return (self.layers(values) - values).square().sum() + (
            self.probe * values.T.mm(values)
        ).sum()


class Own:
    def __len__(self):
        return ITEMS

    def __getitem__(self, index):
        return (torch.tensor(index),)


def order(seed, epoch):
    items = random.Random(seed + epoch).sample(range(ITEMS), ITEMS)
    return [items[start : start + 3] for start in range(0, ITEMS, 3)]


def read(shard):
    items = random.sample(range(shard * 24, shard * 24 + 24), 24)
    yield from ([each] for each in torch.tensor(items).split(3))


def stream(shards, **options):
    return Stream(shards, read, key=lambda batch: batch[0].tolist(), **options)


def endless(seed):
    draws = random.Random(seed)
    while True:
        yield [torch.tensor(draws.sample(range(ITEMS), 3))]


def upgraded(**step):
    """What the changelog of 0.3.0 asks of a script."""
    return step if not witness.is_old or "/02a09384/" in ringsum.__file__ else {}


numbers = TensorDataset(torch.arange(ITEMS))
ids = upgraded(ids=[f"item {each}" for each in range(ITEMS)])
records = [{"id": each, "path": f"{each}.wav"} for each in range(ITEMS)]
durations = [1 + each * 7 % 10 for each in range(ITEMS)]
data = {
    "tensors": lambda: Batches(numbers, 3),
    "own": lambda: Batches(Own(), 3, num_workers=1, **ids),
    "version": lambda: Batches(Own(), 3, version="one", **ids),
    "order": lambda: Batches(numbers, order),
    "durations": lambda: Batches.by_duration(Own(), durations, 15.0, **ids),
    "records": lambda: Batches(records, 3, lambda rows: [torch.tensor([x["id"] for x in rows])]),
    "mix": lambda: Stream.mix({stream([0, 1, 2, 3, 4, 5]): 0.7, stream([6, 7]): 0.3}),
    "endless": lambda: Stream.endless(endless),
    "stream": lambda: stream([*range(8)]),
    "read-ahead": lambda: stream([*range(8)], num_workers=1, **upgraded(min_items=24)),
}[kind]()

model = Model()
options = {} if witness.is_old else {"exact_saves": True}  # The last save shows what is owed.
if layout != "plain":
    torch.distributed.init_process_group("gloo")
    options["replica"] = torch.distributed.group.WORLD
if layout == "sharded":
    from torch.distributed.fsdp import fully_shard

    fully_shard(model.layers)
    fully_shard(model)
optimizer = torch.optim.AdamW(model.parameters(), 0.01)
scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
state = {"scheduler": scheduler, "scores": (scores := [])}
job = Job(
    model, optimizer, state=state, checkpoints=folder, save_every=4, progress=False, **options
)


def loss(batch):
    counts = torch.zeros(EPOCHS, ITEMS, dtype=torch.int64)
    counts[job.batch[0] % EPOCHS, batch[0]] = 1
    job.add(counts=counts)
    return model(VALUES[batch[0]]), len(batch[0])


def update():
    counts = job.sums.get("counts", torch.zeros(0)).flatten().long()
    witness.pending["counted"] = torch.arange(len(counts)).repeat_interleave(counts).tolist()
    delivered = witness.whole(model.probe.grad).diagonal() * (job.weight or 1)
    witness.pending["delivered"] = delivered.tolist()
    optimizer.step()
    scheduler.step()


def score(batch):
    return {"items": batch[0].tolist()}


def judge(totals):
    scores.append(totals["items"])


if kind != "endless":
    job.evaluate("valid", score, Batches(TensorDataset(torch.arange(20)), 4), then=judge, epochs=1)
job.run(loss, data, update=update, **{"steps": 40} if kind == "endless" else {"epochs": EPOCHS})
assert kind == "endless" or scores == [[*range(20)]] * EPOCHS, scores
