"""On a ring that goes on without some workers, the exchange retries and replays."""

import threading

import pytest
import ringsum
import test_averages
import torch
from launching import DEVICES, assert_identical
from ringsum.torch.bridges import simulated
from ringsum.torch.exchange import Exchange
from support import until
from test_averages import ACCELERATORS, DTYPES, Given, average, gradients
from threaded_job import crash

decodes_again = test_averages.decodes_again


@pytest.fixture
def found(job):
    """Gives a module for each worker, with its `exchange` and `ring`."""
    modules = []

    def found(make, workers, **settings):
        def worker(rank):
            place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir}
            place |= {"name": f"w{rank}", "workers": workers, **settings}
            module = make()
            module.exchange = Exchange(module, dict(module.named_parameters()), {}, 300, place)
            module.ring = module.exchange.ring
            return module

        modules.extend(job.each(range(workers), worker))
        return modules

    yield found
    job.each(modules, lambda module: module.ring.close())


def backward(module, *args, weight=1.0):
    exchange = module.exchange
    if (step := exchange.next_missed()) is None:
        loss = module(*args)
        exchange.begin(weight)
        with torch.autograd.set_multithreading_enabled(False), exchange.handing_in():
            loss.backward()
        step = exchange.finish()
    exchange.set_gradients(exchange.averages(step))
    return [p.grad for p in module.parameters()]


@pytest.mark.parametrize("place", DEVICES)
@pytest.mark.parametrize("dtype", DTYPES[:2])
def test_a_retry_starts_from_intact_gradients_though_averages_were_already_written(
    job, found, decodes_again, place, dtype
):
    models = found(lambda: Given().to(place, dtype), 3, bits=32)
    doomed, sent = models[2], [model.ring.bytes_sent for model in models]

    def die():
        # Each member sends over half of a gradient only if results have been going round.
        half = 2 * sum(p.numel() for p in doomed.parameters())
        until(
            lambda: all(m.ring.bytes_sent > at + half for m, at in zip(models, sent, strict=True))
        )
        crash(doomed.ring)

    dying = job.start(backward, doomed, gradients(doomed, 2), die)
    for averages in job.each(range(2), lambda r: backward(models[r], gradients(models[r], r))):
        assert_identical([averages, average(doomed, range(2))])
    assert isinstance(dying.exception(), ringsum.Error)
    assert models[0].ring.last_outcome.report.attempts > 1
    assert not decodes_again


@pytest.mark.parametrize("place", ACCELERATORS)
@pytest.mark.parametrize("dtype", DTYPES)
def test_the_cpu_a_device_and_a_replay_all_give_the_same_compressed_bits(
    job, found, decodes_again, monkeypatch, place, dtype
):
    models = found(lambda: Given(width=600).to(dtype), 4, min_workers=2, step_timeout=1)
    for model in models[::2]:
        model.to(place).exchange.bridge  # noqa: B018
    monkeypatch.delenv(simulated.VARIABLE, raising=False)
    done = threading.Barrier(4)

    def train(rank):
        model, averages = models[rank], []
        for step in range(3):
            if rank >= 2 and step == 1:
                done.wait()
            own = gradients(model, rank, step)
            averages.append([g.cpu().clone() for g in backward(model, own, weight=3 + rank)])
            model.zero_grad()
        if rank < 2:
            done.wait()
        return averages

    assert_identical(job.each(range(4), train))
    assert len(decodes_again) >= 2


def test_a_step_with_no_member_gives_zeros(found):
    (model,) = found(Given, 1)
    averages = backward(model, gradients(model, 0), weight=None)
    assert [bool(each.any()) for each in averages] == [False] * 4
    assert model.ring.last_outcome.members == ()


@pytest.mark.parametrize(("weights", "divisor"), [((4.0, 0.0), 4), ((0.0, 0.0), 1)])
def test_a_sum_counts_though_its_weight_is_zero(job, found, weights, divisor):
    models = found(lambda: torch.nn.Linear(2, 1), 2, bits=32)

    def step(rank):
        exchange = models[rank].exchange
        exchange.begin(weights[rank], is_sum=True)
        with exchange.handing_in():
            models[rank](torch.full((2,), 1.0 + rank)).backward()
        return exchange.averages(exchange.finish())[models[rank].weight].tolist()

    assert job.each(range(2), step) == [[[3 / divisor] * 2]] * 2
