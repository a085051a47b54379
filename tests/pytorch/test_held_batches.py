"""An iterator that a script holds on to, and NumPy batches that a cycle does."""

import contextlib
import gc
import itertools

import numpy as np
import pytest
import torch
from ringsum.torch import Loader, Unsupported
from test_loop_idioms import Wrong, known, model, train  # noqa: F401
from torch.utils.data import DataLoader, IterableDataset


class Stream(IterableDataset):
    rank, num_replicas, seed = 0, 1, 0

    def set_epoch(self, epoch):
        self.seed = epoch

    def __iter__(self):
        return iter(torch.tensor(np.random.default_rng(self.seed).permutation(12)).float())


@pytest.mark.parametrize("holds", [False, pytest.param(True, marks=known("it counts as open"))])
def test_a_look_between_epochs_leaves_a_stream_its_order_after_a_held_one(model, holds):  # noqa: F811
    loader = Loader(model, DataLoader(stream := Stream(), 2))
    next(first := iter(loader))
    if not holds:
        first.close()
    for epoch in loader.epochs(2):
        stream.set_epoch(epoch)
        if (seen := [x for batch in loader for x in train(model, batch)]) != [*stream]:
            raise Wrong(seen)
        next(iter(loader))


@known("the collector does not track their tuple")
def test_a_cycle_over_numbered_numpy_batches_is_refused_after_a_resume(model):  # noqa: F811
    loader = Loader(model, DataLoader(range(12), 2, collate_fn=np.array))
    loader.resume_at(4)
    with contextlib.suppress(Unsupported):
        for _, batch in itertools.islice(itertools.cycle(enumerate(loader)), 3):
            train(model, torch.tensor(batch).float())
            gc.collect(0)
        raise Wrong
