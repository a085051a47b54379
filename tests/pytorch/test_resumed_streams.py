"""A stream's resume goes on at its batch, or is refused."""

from dataclasses import dataclass
from itertools import islice

import torch
from open_bugs import given
from ringsum.integrations import marks
from ringsum.torch import Loader, Unsupported
from test_loader import counting, steps_of
from torch.utils.data import DataLoader, IterableDataset


class Stream(IterableDataset):
    order = range(40)

    def __iter__(self):
        return iter(self.order)


@dataclass
class Batch:
    content: object


def follow(model, loader, **options):
    own = {"is_whole": False, "spare_batches": True, "on_other_order": "refuse"}
    return Loader(model, loader, **own, **options)


def test_a_stream_of_objects_in_another_order_is_refused(wrap):
    model, stream = counting(wrap), Stream()
    batches = DataLoader(stream, 4, collate_fn=lambda items: Batch(torch.tensor(items)))
    loader = follow(model, batches, transform=lambda batch: batch.content)
    given(len([*islice(steps_of(model, loader), 5)]) == 5, "it has made five steps")
    state, stream.order = loader.state_dict(), range(39, -1, -1)
    loader.load_state_dict(state)
    try:
        rest = [sample for step in steps_of(model, loader) for sample in step]
    except Unsupported:
        return
    assert sorted(rest) == [*range(20, 40)]


def test_a_frameworks_digest_sees_the_tensors_in_an_objects_dict():
    one, other = (Batch({"ids": torch.arange(at, at + 4)}) for at in (0, 4))
    assert marks.digest(one) != marks.digest(other)


def test_resume_at_beyond_a_streams_first_epoch_finds_its_place_or_is_refused(wrap):
    loader = follow(model := counting(wrap), DataLoader(Stream(), 4))
    try:
        loader.resume_at(25)
        left = [(epoch, len([*steps_of(model, loader)])) for epoch in loader.epochs(3)]
    except Unsupported:
        return
    assert left == [(2, 5)]
