"""What an exchange does ahead of the commit: it sends empty room, and puts `.grad` in place."""

import numpy as np
import pytest
import ringsum
import torch
from launching import DEVICES
from ringsum.torch.exchange import Exchange
from support import until
from threaded_job import crash
from torch import nn

SIZES = {"~(first)": 100_000, "~(second)": 100_000}
VALUES = 50_000


@pytest.fixture
def models(job, place):
    def worker(rank):
        model = nn.ParameterList(torch.zeros(VALUES) for _ in range(3)).to(place)
        settings = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "bits": 32}
        settings |= {"name": f"w{rank}", "workers": 3, "straggler_wait": 120}
        model.exchange = Exchange(model, dict(model.named_parameters()), SIZES, 300, settings)
        model.factor = 3.0 * (rank + 1)
        return model

    yield (models := job.each(range(3), worker))
    job.each(models, lambda model: model.exchange.ring.close())


def hand_in(model, used=(0, 1, 2), metadata={}):  # noqa: B006
    model.zero_grad()
    model.exchange.begin(1.0, omitted=[*SIZES.keys() - metadata])
    with torch.autograd.set_multithreading_enabled(False), model.exchange.handing_in():
        (model.factor * sum(model[at].sum() for at in used)).backward()


def finish(model, metadata={}):  # noqa: B006
    """Returns the values in each `.grad`, and whether those were the foreseen tensors."""
    exchange = model.exchange
    exchange.submit(lambda: metadata, bytes)
    exchange.foresee()
    assert exchange.foreseen
    model.outcome, is_foreseen = exchange.finish(lambda: metadata), False
    if isinstance(model.outcome, ringsum.Step):
        is_foreseen = (averages := exchange.averages(model.outcome)) is exchange.foreseen
        exchange.set_gradients(averages)
    return [None if p.grad is None else p.grad.unique().tolist() for p in model], is_foreseen


@pytest.mark.parametrize("place", DEVICES)
def test_a_foreseen_gradient_is_the_average_or_none_if_nobody_used_it(job, models):
    for _ in range(3):
        job.each(models, lambda model: hand_in(model, used=(0, 2)))
        assert job.each(models, finish) == [([[6.0], None, [6.0]], True)] * 3
    job.each(range(3), lambda rank: hand_in(models[rank], used=[rank]))
    assert [values for values, _ in job.each(models, finish)] == [[[1.0], [2.0], [3.0]]] * 3


@pytest.mark.parametrize("place", DEVICES)
def test_a_refusal_leaves_no_foreseen_gradient(job, models):
    models[1].factor = torch.nan
    job.each(models, hand_in)
    assert job.each(models, finish) == [([None] * 3, False)] * 3


@pytest.mark.parametrize("place", DEVICES)
def test_a_retry_fills_the_foreseen_gradients_and_room_that_only_one_worker_used(job, models):
    metadata = [{"~(second)": np.arange(100_000, dtype=np.float32)}, {}, {}]
    job.each(range(3), lambda rank: hand_in(models[rank], metadata=metadata[rank]))
    until(lambda: all(model.exchange.ring.bytes_sent > 8 * VALUES for model in models))
    crash(models[2].exchange.ring)
    results = job.each(range(2), lambda rank: finish(models[rank], metadata[rank]))
    assert results == [([[4.5]] * 3, True)] * 2
    for model in models[:2]:
        assert "~(first)" in model.outcome.absent
        assert np.array_equal(model.outcome.sums["~(second)"], metadata[0]["~(second)"])


@pytest.mark.parametrize("place", ["cpu"])
def test_omitted_room_does_not_wait_for_the_end_of_the_step(job, models):
    ring = models[0].exchange.ring
    with ring.timeline() as before:
        job.each(models, hand_in)
        until(lambda: ring.bytes_sent > 8 * VALUES)
    with ring.timeline() as after:
        job.each(models, finish)
    early, late = ({e.subject for e in each if e.name == "encode"} for each in (before, after))
    last = max(early | late)
    assert early & {last, last - 1, last - 2}
