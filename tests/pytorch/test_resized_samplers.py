"""Lhotse's samplers count each cut once in an epoch, on whatever workers it resumes."""

import json

import pytest
import torch
from lhotse import CutSet
from lhotse.dataset import DynamicBucketingSampler, DynamicCutSampler, SimpleCutSampler
from lhotse.testing.dummies import dummy_cut
from ringsum.torch import Loader, Unsupported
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
    def train(rank, kind, workers, saved, steps, choice):
        model, seen = wrap(nn.Linear(1, 1), None, rank, workers, job=f"j{steps}"), []
        sampler = kind(CUTS, max_duration=30, shuffle=True, rank=rank, world_size=workers)
        inner = DataLoader(Ones(), sampler=sampler, batch_size=None)
        loader = Loader(model, inner, is_whole=False, spare_batches=True, on_other_order=choice)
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

    def epoch(kind, sizes, choice="refuse"):
        seen, saved = [], None
        for workers, steps in zip(sizes, [*range(2, len(sizes) + 1), 99], strict=True):
            terms = kind, workers, saved, steps, choice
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


def test_a_sampler_that_cannot_list_another_ranks_batches_is_refused_on_other_workers(epoch):
    with pytest.raises(Unsupported, match="of other workers"):
        epoch(seeded_by_rank, (2, 3))


def test_such_a_sampler_may_go_on_and_counts_the_rest_of_its_epoch_as_lost(epoch):
    assert epoch(seeded_by_rank, (2, 3), "go on")[1]


def test_a_ranks_own_sampler_is_refused_inside_an_epoch_on_fewer_workers(job, wrap):
    def begin(rank, workers):
        model = wrap(nn.Linear(1, 1), None, rank, workers, job=f"j{workers}")
        own = torch.arange(8).chunk(workers)[rank].tolist()
        return model, Loader(model, DataLoader(torch.ones(8, 1), sampler=own), is_whole=False)

    def save_a_step(rank):
        model, loader = begin(rank, 2)
        model(next(_open := iter(loader))).backward()
        return loader.state_dict()

    _, loader = begin(0, 1)
    loader.load_state_dict(job.each(range(2), save_a_step)[0])
    with pytest.raises(Unsupported, match="the same number of workers"):
        next(iter(loader))
