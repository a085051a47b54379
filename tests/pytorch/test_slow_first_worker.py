"""A first worker that is so slow to set up that it loads a checkpoint of its own run."""

import pytest
import ringsum
import test_right_weights
from ringsum.torch import Loader
from test_right_weights import train
from torch.utils.data import DataLoader

wrap = test_right_weights.wrap


@pytest.mark.xfail(strict=True, raises=ringsum.CallMismatch, reason="it ends that epoch by itself")
def test_a_first_worker_may_load_what_the_others_have_saved_since(job, wrap):
    def set_up(rank):
        model, optimizer = wrap(rank, 3, min_workers=2, straggler_wait=0.05, step_timeout=2)
        return model, optimizer, Loader(model, DataLoader(range(3), 1))

    def first_epoch(worker):
        model, optimizer, loader = worker
        for _ in loader:
            train(model, optimizer)
            saved = loader.state_dict()
        return saved

    *others, (model, _, loader) = job.each(range(3), set_up)
    loader.load_state_dict(job.each(others, first_epoch)[0])
    for _ in loader.epochs(1):
        for _ in loader:
            return  # It has gone by its own place, and replays.
        model.collectives.barrier()
