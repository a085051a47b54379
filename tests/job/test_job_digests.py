"""The digests by which a job knows its data and its optimizer."""

import math
import tracemalloc
from dataclasses import make_dataclass

import torch
from ringsum.job import contents
from ringsum.job.hyperparameters import Hyperparameters
from ringsum.job.modes import Modes
from ringsum.torch import Batches
from xxhash import xxh3_64_hexdigest


def test_items_that_share_a_large_value_are_all_compared_in_little_memory():
    def digest(last):
        return Batches([*items, last], 4).sources[0].facts["values"]

    book = "a" * 200_000
    items = [(book, start) for start in range(500)]
    tracemalloc.start()
    try:
        assert digest(0) != digest(1)
        assert tracemalloc.get_traced_memory()[1] < 50e6
    finally:
        tracemalloc.stop()


def test_an_optimizers_order_is_saved_as_earlier_folders_have_it():
    optimizer = torch.optim.SGD((model := torch.nn.Linear(2, 2)).parameters())
    ours = Hyperparameters({"model": model, "optimizer": optimizer}, Modes({"model": model}))
    assert ours.state_dict()["order"] == xxh3_64_hexdigest(b'["weight", "bias"]')


def test_long_items_have_the_digests_that_earlier_folders_hold(monkeypatch):
    def digests():
        found = [contents.Contents([make(at) for at in range(40)]) for make in makers]
        return [(each.digest, each.bits, each.is_whole, each.sums.tobytes()) for each in found]

    words = {f"wörd {at}": at for at in range(1000)}
    tables, record = words | {"table": torch.ones(3)}, make_dataclass("Record", ["at", "words"])
    makers = [
        lambda at: (at, words, [], {}),
        lambda at: {"z": [words, torch.ones(2) * at], "a": {2: None, 1: 0.5}},
        lambda at: record(at, words),
        lambda at: [tables, object(), str(at) * 9000],
    ]
    ours = digests()
    monkeypatch.setattr(contents, "_LONG", math.inf)
    assert ours == digests()
