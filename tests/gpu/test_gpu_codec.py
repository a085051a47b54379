"""With the codec on a device, averages and residuals have the bits that they have without."""

import logging
import tempfile
import threading
from pathlib import Path

import pytest
import ringsum
import torch
from launching import NEEDS_GPU, assert_identical
from ringsum import _core
from ringsum.torch.bridges import coding, simulated
from ringsum.torch.bridges.device import DeviceBridge
from ringsum.torch.exchange import Exchange
from support import until
from test_averages import DTYPES, Given
from test_exchange import backward
from threaded_job import Job, crash
from torch import nn

MIXED, ALL_OFF = ["stream", "cache", "off"], ["off"] * 3
SHAPES = [(300, 512), (77,), (123, 701), (40, 16, 3, 3), (500, 96)]
VALUES = sum(torch.Size(shape).numel() for shape in SHAPES)


@pytest.fixture(params=["cpu", pytest.param("cuda", marks=NEEDS_GPU)])
def found(request, monkeypatch):
    """Founds a new job, with a worker for each mode. Its residuals are where they can be pinned."""
    monkeypatch.setenv(simulated.VARIABLE, "1e10")

    def found(modes, dtype=torch.float32, **settings):
        folder = tempfile.TemporaryDirectory(dir="/dev/shm")
        job, models = Job(Path(folder.name)), [Given() for _ in modes]

        def join(rank):
            model = models[rank]
            model.weights = nn.ParameterList(map(torch.zeros, SHAPES))
            model.to(request.param, dtype, memory_format=torch.channels_last)
            own = {"coordinator": job.coordinator.url, "state_dir": folder.name, "name": f"w{rank}"}
            own |= {"workers": len(modes), "tuning": {"early_steps": 2}, **settings}
            model.exchange = Exchange(model, dict(model.named_parameters()), {}, 300, own)
            model.ring = model.exchange.ring

        def close():
            with folder, job:
                job.each(models, lambda model: model.ring.close())

        job.each(range(len(modes)), join)
        request.addfinalizer(close)
        for model, mode in zip(models, modes, strict=True):
            monkeypatch.setenv(coding.VARIABLE, mode)
            model.bridge = model.exchange.bridge
        return models

    return found


def train(model, step, size=1.0, midway=lambda: None):
    """Heavy tails, a few zeros, and an embedding of which most rows have no gradient."""
    rank = int(model.ring.name[1:])
    random = torch.Generator().manual_seed(100 * step + rank)
    own = [size * torch.randn(shape, generator=random) ** 3 for shape in SHAPES]
    own[0] *= torch.rand(SHAPES[0], generator=random) > 0.002
    own[-1] *= torch.rand(len(own[-1]), 1, generator=random) > 0.8
    own = [each.to(model.weights[0]) for each in own]
    averages = [each.cpu().clone() for each in backward(model, own, midway, weight=3 + rank)]
    model.zero_grad()
    return averages


def residuals(models):
    return [model.ring.residuals() for model in models]


def counts(model):
    return model.bridge.gpus.counts()[0]


@pytest.mark.parametrize("dtype", DTYPES)
def test_a_mixed_ring_has_the_cpus_bits_through_a_spike_a_flush_and_a_discard(job, found, dtype):
    def run(models):
        def steps(model):
            for step in range(12):
                if step == 7:
                    model.ring.request_flush(step + 1)
                yield train(model, step, 300.0 if step == 4 else 1.0)
                if step == 9:
                    model.ring.discard(model.ring.last_outcome)

        averages = job.each(models, lambda model: [*steps(model)])
        assert_identical(averages)
        return averages[0], residuals(models)

    mixed = found(MIXED, dtype, straggler_wait="inf")
    assert_identical([run(mixed), run(found(ALL_OFF, dtype, straggler_wait="inf"))])
    assert all(counts(each)["values_on_device"] > 12 * VALUES for each in mixed[:2])


def test_an_aborted_attempt_leaves_nothing_in_the_cached_residual(job, found):
    def run(models):
        *survivors, doomed = models
        job.each(models, lambda model: [train(model, step) for step in range(4)])
        sent = [model.ring.bytes_sent for model in models]

        def die():
            pairs = [*zip(models, sent, strict=True)]
            until(lambda: all(each.ring.bytes_sent > at + VALUES / 12 for each, at in pairs))
            crash(doomed.ring)

        dying = job.start(train, doomed, 4, midway=die)
        averages = job.each(survivors, lambda model: train(model, 4))
        assert dying.exception() and models[0].ring.last_outcome.report.attempts > 1
        return averages, job.each(survivors, lambda model: train(model, 5)), residuals(survivors)

    assert_identical([run(found(modes, straggler_wait="inf")) for modes in (MIXED, ALL_OFF)])


def test_a_worker_that_was_away_decodes_the_steps_that_it_missed_on_its_device(job, found):
    models = found(["off", "stream", "cache"], straggler_wait=0.1)
    done = threading.Barrier(3)

    def steps(model):
        is_away = model is models[2]
        first = [train(model, step) for step in range(2 if is_away else 5)]
        done.wait()
        return first + [train(model, step) for step in range(len(first), 8)]

    assert_identical(job.each(models, steps))
    assert counts(models[2])["values_on_device"] > 6 * VALUES


def test_the_bus_carries_only_residuals_and_messages(job, found):
    models = found(MIXED, straggler_wait="inf")

    def dense(model):
        for _ in range(4):
            backward(model, [*map(torch.randn_like, model.parameters())])
            model.zero_grad()
        return model is models[2] or counts(model)

    before, after = job.each(models, dense), job.each(models, dense)
    for rank, residual_up in enumerate([4, 0]):
        each = {key: (after[rank][key] - at) / (4 * VALUES) for key, at in before[rank].items()}
        assert each["values_on_device"] + each["values_on_host"] == pytest.approx(2)
        assert each["values_on_host"] < 0.005
        # An owner's holdback is a third of the residual, in a ring of three.
        assert residual_up < each["bytes_up"] < residual_up + 3
        assert 4 < each["bytes_down"] < 7


def test_a_gradient_keeps_its_address_as_a_cuda_graph_needs(found):
    (model,) = found(["stream"])
    for each in model.parameters():
        each.grad = torch.zeros_like(each)
    addresses = [each.grad.data_ptr() for each in model.parameters()]
    averages = backward(model, [*map(torch.randn_like, model.parameters())])
    assert [each.data_ptr() for each in averages] == addresses


@pytest.fixture
def devices(monkeypatch):
    opened, open_device = [], _core.Device
    monkeypatch.setattr(_core, "Device", lambda at: opened.append(open_device(at)) or opened[-1])
    return opened


@pytest.mark.parametrize("found", ["cpu"], indirect=True)
@pytest.mark.parametrize("weight", [1.0, None], ids=["encoding", "decoding"])
def test_a_device_that_fails_gives_its_worker_an_error_and_the_rest_go_on(
    job, found, devices, weight
):
    broken, *others = models = found(MIXED, straggler_wait="inf")
    job.each(models, lambda model: train(model, 0))
    devices[0].fail()
    ones = [*map(torch.ones_like, broken.parameters())]
    failing = job.start(backward, broken, ones, weight=weight)
    assert_identical(job.each(others, lambda model: train(model, 1)))
    assert others[0].ring.last_outcome.members == ("w1", "w2")
    with pytest.raises(ringsum.Error, match="the codec has failed on its GPU"):
        failing.result()


def test_a_device_that_fails_its_check_is_named_and_the_cpu_takes_over(found, monkeypatch, caplog):
    monkeypatch.setattr(_core, "Device", lambda _, real=_core.Device: real(1000))
    with caplog.at_level(logging.WARNING):
        (model,) = found(["stream"])
    assert "so it stays on the CPU" in caplog.text and isinstance(model.bridge, DeviceBridge)
    assert all(each.any() for each in train(model, 0))


def test_a_misspelt_mode_is_refused(found):
    with pytest.raises(ringsum.Error, match="RINGSUM_GPU_CODEC cannot be 'cached'"):
        found(["cached"])
