"""Averages are in place before the commit, on the CPU and behind a device, and are never wrong."""

import copy
import threading
import weakref

import pytest
import ringsum
import torch
from launching import DEVICES, NEEDS_GPU, SIMULATED, assert_identical
from ringsum.core.outputs import Outputs
from ringsum.torch import DataParallel
from ringsum.torch.bridges import device, simulated
from ringsum.torch.bridges.simulated import SimulatedDevice
from support import until
from threaded_job import crash
from torch import nn
from torch.utils.checkpoint import checkpoint

WIDTH = 256
ACCELERATORS = [SIMULATED, pytest.param("cuda", marks=NEEDS_GPU)]
DTYPES = [torch.float32, torch.bfloat16, torch.float16]


@pytest.fixture
def wrap(job):
    """Wraps a copy of the module on each of several workers."""
    models = []

    def wrap(module, workers, **settings):
        def worker(rank):
            own = copy.deepcopy(module)
            place = {
                "coordinator": job.coordinator.url,
                "state_dir": job.state_dir,
                "exit_on_loss": False,
            }
            optimizer = torch.optim.SGD(own.parameters(), lr=0.1)
            return DataParallel(
                own, optimizer, name=f"w{rank}", workers=workers, **place, **settings
            )

        models.extend(job.each(range(workers), worker))
        return models[-workers:]

    yield wrap
    job.each(models, DataParallel.close)


@pytest.fixture
def decodes_again(monkeypatch):
    """Has an entry for each step whose averages were not in place at its commit."""
    calls, decode_again = [], Outputs.decode_again
    monkeypatch.setattr(Outputs, "decode_again", lambda self: calls.append(decode_again(self)))
    return calls


class Given(nn.Module):
    """Each parameter's gradient is the tensor that `forward` is given for it. The backward pass
    calls `midway` before it yields the first parameter's, which is the last that it yields."""

    def __init__(self, layers=4, width=WIDTH):
        super().__init__()
        self.weights = nn.ParameterList(torch.zeros(width, width + 3) for _ in range(layers))

    def forward(self, gradients, midway=lambda: None):
        total = (self.weights[0] * gradients[0]).sum()
        total.register_hook(lambda _: midway() and None)
        for weight, gradient in zip(self.weights[1:], gradients[1:], strict=True):
            total = total + (weight * gradient).sum()
        return total


def gradients(model, rank, step=0):
    """Small whole numbers, whose sums are exact in any order and any type."""
    random = torch.Generator().manual_seed(100 * step + rank)
    return [torch.randint(-20, 20, p.shape, generator=random).to(p) for p in model.parameters()]


def average(model, ranks, step=0, weights=None):
    weights = weights or [1] * len(ranks)
    each = zip(*(gradients(model, rank, step) for rank in ranks), strict=True)
    sums = (sum(w * g.float() for w, g in zip(weights, own, strict=True)) for own in each)
    pairs = zip(sums, model.parameters(), strict=True)
    return [(total * (1 / sum(weights))).to(p.dtype) for total, p in pairs]


def watch_last_gradient(model, expected):
    """Tells whether the memory of the first gradient that backward yields now holds `expected`."""
    seen = []
    model.module.weights[-1].register_post_accumulate_grad_hook(lambda p: seen.append(p.grad))
    return lambda: seen and seen[0].equal(expected)


def backward(model, *args):
    # Backward passes on a GPU share one thread, where a worker that waits would block the rest.
    with torch.autograd.set_multithreading_enabled(False):
        model(*args).backward()
    return [p.grad for p in model.parameters()]


@pytest.mark.parametrize("place", DEVICES)
@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("set_to_none", [True, False])
def test_weighted_averages_are_rounded_once_and_in_place_at_the_commit(
    job, wrap, decodes_again, place, dtype, set_to_none
):
    models, weights = wrap(Given().to(place, dtype), 3, bits=32), [1, 2, 4]

    def train(rank):
        model, memory = models[rank], set()
        for step in range(5):
            model.weigh(weights[rank])
            found = backward(model, gradients(model, rank, step))
            assert_identical([found, average(model, range(3), step, weights)])
            memory.add(found[0].data_ptr())
            del found
            model.zero_grad(set_to_none)
        return memory

    memory = job.each(range(3), train)
    assert not decodes_again
    assert set_to_none or all(len(used) <= 2 for used in memory)


def test_buckets_of_a_backward_pass_that_raised_count_in_no_later_step(job, wrap, decodes_again):
    models = wrap(Given(layers=100, width=8), 2, bits=32)

    def train(rank):
        model = models[rank]
        with pytest.raises(ZeroDivisionError):
            backward(model, gradients(model, rank, 1), lambda: 1 / 0)
        model.zero_grad()
        assert_identical([backward(model, gradients(model, rank)), average(model, range(2))])

    job.each(range(2), train)
    assert not decodes_again


@pytest.mark.parametrize("place", DEVICES)
def test_an_average_that_the_script_keeps_is_never_overwritten(wrap, place):
    (model,) = wrap(Given().to(place), 1, bits=32)
    kept = []
    for step in range(4):
        kept.append([grad.view(-1) for grad in backward(model, gradients(model, 0, step))])
        model.zero_grad()
    assert_identical([kept, [[g.view(-1) for g in gradients(model, 0, s)] for s in range(4)]])


@pytest.mark.parametrize("place", DEVICES)
def test_gradients_that_are_views_of_the_scripts_buffer_stay_there(job, wrap, place):
    models = wrap(Given().to(place), 2, bits=32)

    def train(rank):
        model = models[rank]
        buffer = torch.zeros_like(torch.stack([*model.parameters()]).detach())
        for parameter, view in zip(model.parameters(), buffer, strict=True):
            parameter.grad = view
        backward(model, gradients(model, rank))
        assert_identical([list(buffer), average(model, range(2))])

    job.each(range(2), train)


@pytest.mark.parametrize("place", ACCELERATORS)
def test_averages_reach_the_device_while_the_backward_pass_still_runs(job, wrap, place):
    models = wrap(Given().to(place), 2, bits=32)

    def train(rank):
        model = models[rank]
        has_arrived = watch_last_gradient(model, average(model, range(2))[-1])
        backward(model, gradients(model, rank), lambda: until(has_arrived))

    job.each(range(2), train)


@pytest.mark.parametrize("place", ACCELERATORS)
def test_a_step_that_fails_leaves_no_uncommitted_average_in_a_gradient(job, wrap, place):
    model, doomed = wrap(Given().to(place), 2, bits=32, quorum_timeout=0, heartbeat_timeout=1)
    has_arrived = watch_last_gradient(model, average(model, range(2))[-1])

    def die():
        until(has_arrived)
        crash(doomed.ring)

    dying = job.start(backward, doomed, gradients(doomed, 1), die)
    with pytest.raises(ringsum.WorkerLost):
        backward(model, gradients(model, 0))
    assert dying.exception()
    for parameter, own in zip(model.parameters(), gradients(model, 0), strict=True):
        assert parameter.grad is None or parameter.grad.equal(own)


@pytest.mark.parametrize("place", ACCELERATORS)
def test_an_upload_never_overwrites_what_the_backward_pass_still_needs(job, wrap, place):
    class Shared(Given):
        """Autograd makes the second parameter's gradient a view of one that the first needs."""

        def forward(self, gradients, midway):
            first, second, *others = self.weights
            doubled = 2 * first
            doubled.register_hook(lambda _: midway() and None)
            total = ((doubled + second.view(-1).view_as(first)) * gradients[0]).sum()
            return total + sum((w * g).sum() for w, g in zip(others, gradients[2:], strict=True))

    models = wrap(Shared().to(place), 2, bits=32)
    sent = [model.ring.bytes_sent for model in models]

    def train(rank):
        model = models[rank]
        most = 0.7 * 4 * sum(p.numel() for p in model.parameters())
        wait = lambda: until(lambda: model.ring.bytes_sent > sent[rank] + most)  # noqa: E731
        first, second, *_ = backward(model, gradients(model, rank), wait)
        expected = average(model, range(2))[0]
        assert_identical([[first, second], [2 * expected, expected]])

    job.each(range(2), train)


@pytest.mark.parametrize("place", ACCELERATORS)
def test_a_model_many_times_the_size_of_the_upload_queue_goes_through_it(
    job, wrap, decodes_again, monkeypatch, place
):
    monkeypatch.setattr(device, "_MOST_QUEUE_BYTES", 64 << 10)
    models = wrap(Given().to(place), 2, bits=32)
    for found in job.each(range(2), lambda r: backward(models[r], gradients(models[r], r))):
        assert_identical([found, average(models[0], range(2))])
    assert not decodes_again


@pytest.mark.parametrize("place", [SIMULATED])
def test_a_device_that_fails_an_upload_raises_and_does_not_hold_up_the_others(
    job, wrap, monkeypatch, place
):
    monkeypatch.setattr(device, "_MOST_QUEUE_BYTES", 64 << 10)
    models = wrap(Given(), 2, bits=32)
    models[1]._exchange.bridge._device.upload = lambda *_: 1 / 0
    errors = job.errors(range(2), lambda r: backward(models[r], gradients(models[r], r)))
    assert [type(error) for error in errors] == [type(None), ZeroDivisionError]


def test_the_simulated_device_poisons_a_target_until_its_copy_is_done():
    bus, gate = simulated.SimulatedDevice(1e9), threading.Event()
    bus.pin(target := torch.zeros(8))
    gate.synchronize = gate.wait
    copied = bus.download([(torch.ones(8), target)], [gate])
    assert target.isnan().any()
    gate.set()
    copied.synchronize()
    assert target.equal(torch.ones(8))


@pytest.mark.parametrize("outside", [True, False])
def test_a_compiled_model_yields_gradients_before_its_backward_pass_has_ended(job, outside):
    module = nn.Sequential(*(nn.Linear(512, 512) for _ in range(4)))
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    events = []

    def note_backward(graph, _):
        def run(inputs):
            events.append("graph")
            return graph(*inputs)

        run._boxed_call = True
        return run

    from functorch.compile import nop
    from torch._dynamo.backends.common import aot_autograd

    torch.compiler.reset()
    backend = aot_autograd(fw_compiler=nop, bw_compiler=note_backward)
    inner = module if outside else torch.compile(module, backend=backend)
    place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "exit_on_loss": False}
    model = DataParallel(inner, optimizer, name="w0", workers=1, **place)
    module[-1].weight.register_post_accumulate_grad_hook(lambda _: events.append("gradient"))
    (torch.compile(model, backend=backend) if outside else model)(torch.ones(512)).sum().backward()
    model.close()
    assert "graph" in events[: events.index("gradient")]
    assert "graph" in events[events.index("gradient") :]


@pytest.mark.parametrize("place", [SIMULATED])
def test_zero_grad_after_an_interrupt_frees_no_gradient_that_the_uploader_may_be_reading(
    wrap, place
):
    model, _ = wrap(Given(layers=2), 2)
    last = model.module.weights[1]

    def interrupt():
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        model([torch.ones_like(last)] * 2, interrupt).backward()
    model._exchange.bridge.flush()  # A download holds it too, but only until it is done.
    gradient = weakref.ref(last.grad)
    model.zero_grad()
    assert gradient() is not None


def test_a_step_in_which_nobody_has_weight_gives_zeros_that_a_scaler_can_step_on(job, wrap):
    """As when every worker has found its batch unfit."""
    models = wrap(Given(), 2)
    for model in models:
        model.weigh(0)
    for found in job.each(range(2), lambda r: backward(models[r], gradients(models[r], r))):
        assert all(average is not None and not average.any() for average in found)


def test_the_simulated_device_keeps_the_order_of_one_uploads_copies():
    """A retry's averages may be queued together with those that they replace."""
    device, values = SimulatedDevice(1e12), 1 << 21
    pinned, target = torch.cat([torch.zeros(values), torch.ones(values)]), torch.empty(values)
    device.pin(pinned)
    for _ in range(20):
        retry = (pinned[-4096:], target[-4096:])
        device.upload([(pinned[: values - 1], target[1:]), retry], []).synchronize()
        assert target[-4096:].all()


def test_gradients_of_every_layout_count_once_beside_plain_ones(job, wrap):
    class Odd(Given):
        def __init__(self):
            super().__init__(layers=12, width=40)
            self.weights[3] = nn.Parameter(torch.zeros(43, 40).t())
            self.weights[4] = nn.Parameter(torch.zeros(0, 4))
            self.weights[5] = nn.Parameter(torch.zeros(7, dtype=torch.bfloat16))
            self.weights[6] = nn.Parameter(torch.zeros(()))

    models = wrap(Odd(), 2, bits=32)

    def train(rank):
        model, weights = models[rank], models[rank].module.weights
        weights[7].register_post_accumulate_grad_hook(lambda p: p.grad.mul_(2) is None or None)
        for step in range(3):
            weights[8].grad = torch.zeros(2, 40, 43)[1]
            expected = average(model, range(2), step)
            expected[7] *= 2
            assert_identical([backward(model, gradients(model, rank, step)), expected])
            model.zero_grad()

    job.each(range(2), train)


def test_a_pass_is_summed_though_an_accumulating_ones_reentrant_graph_is_still_held(job, wrap):
    models = wrap(Given(), 2, bits=32)

    def train(rank):
        model, own = models[rank], gradients(models[rank], rank)

        def loss(x):
            return x * sum((p * g).sum() for p, g in zip(model.parameters(), own, strict=True))

        first = checkpoint(loss, torch.ones((), requires_grad=True), use_reentrant=True)
        with model.no_sync():
            first.backward()
        twice = [2 * each for each in average(model, range(2))]
        assert_identical([backward(model.module, own), twice])

    job.each(range(2), train)


def test_a_pass_is_summed_though_the_error_of_a_reentrant_one_is_still_held(job, wrap):
    models = wrap(Given(), 2, bits=32)

    def train(rank):
        model, own = models[rank], gradients(models[rank], rank)

        def loss(x):
            return x * sum((p * g).sum() for p, g in zip(model.parameters(), own, strict=True))

        start = torch.ones((), requires_grad=True)
        start.register_hook(lambda _: 1 / 0)
        with pytest.raises(ZeroDivisionError) as kept:
            checkpoint(loss, start, use_reentrant=True).backward()
        model.zero_grad()
        assert_identical([backward(model.module, own), average(model, range(2))])
        assert kept.value.__traceback__

    job.each(range(2), train)
