"""Lhotse's samplers count each cut once in an epoch, on whatever workers it resumes."""

import json

import pytest
import torch
from lhotse import CutSet
from lhotse.dataset import DynamicBucketingSampler, DynamicCutSampler, SimpleCutSampler
from lhotse.testing.dummies import dummy_cut
from ringsum.torch import Loader
from torch import nn
from torch.utils.data import DataLoader

CUTS = CutSet([dummy_cut(number, duration=1 + number * 37 % 11) for number in range(150)])
pytestmark = pytest.mark.filterwarnings("ignore:You are using", "ignore:.*DynamicBucketer.__del__")


class Ones:
    def __getitem__(self, cuts):
        return torch.ones(1)


def bucketing(cuts, **settings):
    return DynamicBucketingSampler(cuts, num_buckets=3, **settings)


def scanned(cuts, **settings):
    sampler = bucketing(cuts, **settings)
    assert [*sampler]
    return sampler


def seeded_by_rank(cuts, **settings):
    return bucketing(cuts, seed=settings["rank"], **settings)


@pytest.fixture
def epoch(job, wrap):
    def train(rank, kind, workers, saved, steps):
        model, seen = wrap(nn.Linear(1, 1), None, rank, workers, job=f"j{steps}"), []
        sampler = kind(CUTS, max_duration=30, shuffle=True, rank=rank, world_size=workers)
        inner = DataLoader(Ones(), sampler=sampler, batch_size=None)
        loader = Loader(model, inner, is_whole=False, spare_batches=True)
        sampler.set_epoch(3)
        if saved:
            loader.load_state_dict(saved)
        for batch in loader:
            model(batch).backward()
            model.optimizer.step()
            seen += [cut.id for cut in loader.samples]
            if model.step == steps:
                break
        return seen, json.loads(json.dumps(loader.state_dict())), loader.lost

    def epoch(kind, sizes):
        seen, saved = [], None
        for workers, steps in zip(sizes, [*range(2, len(sizes) + 1), 99], strict=True):
            terms = kind, workers, saved, steps
            parts = job.each(range(workers), lambda rank, terms=terms: train(rank, *terms))
            seen += [name for own, *_ in parts for name in own]
            _, saved, lost = parts[0]
        return sorted(seen), lost

    return epoch


@pytest.mark.parametrize("kind", [bucketing, scanned, DynamicCutSampler, SimpleCutSampler])
@pytest.mark.parametrize("sizes", [(2, 3), (1, 3), (4, 1), (3, 2, 2), (3, 2, 3), (2, 5, 3)])
def test_each_cut_counts_once_through_resumes_on_other_workers(epoch, kind, sizes):
    seen, lost = epoch(kind, sizes)
    # Lhotse itself fills an epoch's last step with copies.
    assert [name for name in seen if "_dup" not in name] == sorted(CUTS.ids) and not lost


def test_a_sampler_that_cannot_list_another_ranks_batches_still_counts_them_as_lost(epoch):
    assert epoch(seeded_by_rank, (2, 3))[1]
