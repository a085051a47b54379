"""The wrapper's own promises, with workers that are threads of this process."""

import copy
import gc
import io
import time
import weakref

import pytest
import ringsum
import torch
from launching import DEVICES, assert_identical
from ringsum.torch import DataParallel, Unsupported
from torch import nn
from torch.optim.lr_scheduler import StepLR
from torch.utils.checkpoint import checkpoint

WIDTH = 48


@pytest.fixture
def wrap(wrap):
    return lambda *args, **settings: ((model := wrap(*args, **settings)), model.optimizer)


def one_thread_each(worker):
    """Backward passes on a GPU share one thread, where a worker that waits would block the rest."""

    def run(rank):
        with torch.autograd.set_multithreading_enabled(False):
            return worker(rank)

    return run


def network():
    return nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.BatchNorm1d(WIDTH), nn.Linear(WIDTH, WIDTH))


def batch(rank=0, step=0):
    return torch.randn(8, WIDTH, generator=torch.Generator().manual_seed(100 * step + rank))


def loss(model, rank=0, step=0):
    x = batch(rank, step).to(next(model.parameters()).device)
    return (model(x) - x.flip(1)).square().mean()


@pytest.mark.parametrize("device", DEVICES)
def test_a_resumed_run_continues_bit_for_bit(job, wrap, device):
    start = network()

    def train(name, last_step, saved=None):
        @one_thread_each
        def worker(rank):
            module = copy.deepcopy(start).to(device)
            optimizer = torch.optim.AdamW(module.parameters(), lr=0.01)
            model, _ = wrap(module, optimizer, rank, 2, job=name)
            parts = {"model": model, "optimizer": optimizer, "schedule": StepLR(optimizer, 2, 0.9)}
            parts["ringsum"] = model.ringsum_state
            for key, state in saved[rank].items() if saved else ():
                parts[key].load_state_dict(state)
            states = {}
            model.flush_at(3)
            for step in model.steps(last_step):
                loss(model, rank, step).backward()
                optimizer.step()
                parts["schedule"].step()
                optimizer.zero_grad()
                torch.save(
                    {k: part.state_dict() for k, part in parts.items()}, file := io.BytesIO()
                )
                states[model.step] = torch.load(io.BytesIO(file.getvalue()))
            return states

        return job.each(range(2), worker)

    straight = train("first", 6)
    resumed = train("second", 6, [states[3] for states in straight])
    for ours, theirs in zip(resumed, straight, strict=True):
        assert list(ours) == [4, 5, 6]
        assert_identical([ours[6]["model"], theirs[6]["model"]])
        assert ours[6]["ringsum"]["codec"] == theirs[6]["ringsum"]["codec"]


def test_a_changing_loss_scale_changes_no_bit_of_the_residuals_or_weights(wrap):
    start = network()

    def train(scaler, job):
        model, optimizer = wrap(copy.deepcopy(start), scaler=scaler, job=job)
        state = model.ringsum_state
        state.load_state_dict(first.setdefault("state", state.state_dict()))
        for step in model.steps(6):
            scaler.scale(loss(model, step=step)).backward()
            scaler.step(optimizer)
            scaler.update()
            optimizer.zero_grad()
        return model.module.state_dict(), {
            k: torch.tensor(v) for k, v in model.ring.residuals().items()
        }

    first = {}  # Both jobs take one codec state, and so the same rotations.
    growing = torch.amp.GradScaler("cpu", growth_interval=1)
    assert_identical([train(growing, "a"), train(torch.amp.GradScaler("cpu", enabled=False), "b")])
    assert growing.get_scale() == 2**22


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_gradients_are_handed_in_during_backward_and_not_copied(wrap, dtype):
    model, _ = wrap(network().to(dtype))
    layers, seen = model.module, []

    def watch(_):
        """The ring holds a copy-on-write clone of a gradient that it reads in place."""
        seen.extend([torch._C._is_cow_tensor(layers[2].weight.grad), time.monotonic()])

    layers[0].weight.register_hook(watch)
    model.weigh(3)
    with model.ring.timeline() as events:
        model(batch().to(dtype)).sum().backward()
    (added,) = (e.start for e in events if e.name == "add" and e.subject.endswith(":2.weight"))
    assert seen[0] and added < seen[1]


def test_parameters_whose_gradients_share_memory_each_get_their_own_average(wrap):
    class Pair(nn.Module):
        def __init__(self):
            super().__init__()
            self.left, self.right = (nn.Parameter(torch.zeros(8 * WIDTH)) for _ in range(2))

        def forward(self, x):
            return self.left.view_as(x) + self.right.view_as(x)

    model, _ = wrap(Pair())
    loss(model).backward()
    assert not torch.equal(model.module.left.grad, model.module.right.grad)


def test_a_nan_without_a_scaler_raises_on_all_and_training_can_go_on(job, wrap):
    models = job.each(range(2), lambda rank: wrap(network(), rank=rank, workers=2)[0])
    errors = job.errors(range(2), lambda r: (loss(models[r]) * [1, torch.nan][r]).backward())
    assert [(type(error), error.worker) for error in errors] == [(ringsum.BadInput, "w1")] * 2
    assert all(p.grad is None for model in models for p in model.parameters())
    job.each(range(2), lambda rank: loss(models[rank], rank).backward())
    assert_identical([[p.grad for p in model.parameters()] for model in models])


def test_an_overflow_never_reaches_an_optimizer_that_the_scaler_does_not_guard(wrap):
    model, optimizer = wrap(network(), scaler=torch.amp.GradScaler("cpu"))
    (loss(model) * torch.nan).backward()
    with pytest.raises(ringsum.BadInput):
        optimizer.step()


@pytest.mark.parametrize("sets_to_none", [True, False])
def test_one_overflow_costs_optimizers_that_take_turns_one_update(wrap, sets_to_none):
    layers, scaler = nn.ModuleList([network(), network()]), torch.amp.GradScaler("cpu", 4)
    optimizers = [torch.optim.Adam(each.parameters()) for each in layers]
    model, _ = wrap(layers, optimizers, scaler=scaler)
    for step in model.steps(4):
        for layer, optimizer in zip(layers, optimizers, strict=True):
            factor = torch.inf if (step, layer) == (1, layers[0]) else 1
            scaler.scale(loss(layer) * factor).backward()
            scaler.step(optimizer)
            optimizer.zero_grad(sets_to_none)
        scaler.update()
    assert [next(iter(each.state.values()))["step"] for each in optimizers] == [3, 4]


def test_an_overflow_in_the_first_of_two_summed_passes_skips_their_update(wrap):
    model, optimizer = wrap(network(), scaler=(scaler := torch.amp.GradScaler("cpu", 4)))
    for factor in (torch.inf, 1):
        scaler.scale(loss(model) * factor).backward()
    scaler.step(optimizer)
    scaler.update()
    assert scaler.get_scale() == 2


def test_a_backward_pass_that_goes_round_the_wrapper_is_not_summed(wrap):
    """As for a saliency map, in an evaluation on one worker."""
    model, optimizer = wrap(network())
    loss(model).backward()
    optimizer.step()
    loss(model.module).backward()
    assert model.ring.next_step == 1
    with pytest.raises(Unsupported, match=r"model\.call"):
        optimizer.step()


def test_sparse_and_dense_optimizers_keep_compressed_replicas_identical(job, wrap):
    def train(rank):
        module = nn.Sequential(nn.Embedding(50, WIDTH, sparse=True), nn.Linear(WIDTH, 1))
        optimizers = [
            torch.optim.SparseAdam([module[0].weight]),
            torch.optim.Adam(module[1].parameters()),
        ]
        model, _ = wrap(module, optimizers, rank, 2)
        before = module[0].weight.detach().clone()
        for step in model.steps(3):
            model(torch.tensor([step, 10 + rank])).sum().backward()
            for optimizer in optimizers:
                optimizer.step()
                optimizer.zero_grad()
        assert (module[0].weight != before).any(1).nonzero()[:, 0].tolist() == [0, 1, 2, 10, 11]
        return module.state_dict()

    assert_identical(job.each(range(2), train))


def test_a_worker_of_weight_zero_changes_no_average_even_with_a_nan(job, wrap):
    def gradients(rank):
        model, _ = wrap(network(), rank=rank, workers=2, bits=32)
        alone = torch.autograd.grad(loss(model), list(model.parameters()))
        model.weigh([4, 0][rank])
        (loss(model) * [1, torch.nan][rank]).backward()
        assert_identical([list(alone), [p.grad for p in model.parameters()]])

    job.each(range(2), gradients)


def test_a_lost_worker_is_named_and_the_optimizer_cannot_step(job, wrap):
    settings = {"workers": 2, "quorum_timeout": 0, "heartbeat_timeout": 1}
    (model, optimizer), (other, _) = job.each(
        range(2), lambda r: wrap(network(), rank=r, **settings)
    )
    other.close()
    with pytest.raises(ringsum.WorkerLost, match="w1"):
        loss(model).backward()
    with pytest.raises(Unsupported, match="not summed"):
        optimizer.step()


def test_a_closed_worker_lets_its_model_be_freed(wrap):
    model = wrap(network())[0]
    loss(model).backward()
    module = weakref.ref(model.module)
    model.close()
    del model
    gc.collect()
    assert module() is None


@pytest.mark.parametrize(
    ("module", "message"),
    [
        (nn.Linear(2, 2).double(), "float64"),
        (nn.Linear(2, 2, device="meta"), "on meta"),
        (nn.LazyLinear(2), "no shape yet"),
        (nn.Linear(2, 2).requires_grad_(False), "no parameter"),
    ],
)
def test_a_model_that_cannot_be_trained_is_refused_before_joining(module, message):
    with pytest.raises(Unsupported, match=message):
        DataParallel(module, torch.optim.SGD(module.parameters(), lr=0.1))


def test_an_optimizer_that_would_diverge_is_refused_before_joining():
    module = network()
    with pytest.raises(Unsupported, match="not summed"):
        DataParallel(module[0], torch.optim.SGD(module.parameters(), lr=0.1))


def test_a_parameter_that_was_frozen_when_wrapped_cannot_be_trained_later(wrap):
    module = network()
    module[0].requires_grad_(False)
    model, optimizer = wrap(module)
    module[0].requires_grad_(True)
    loss(model).backward()
    with pytest.raises(Unsupported, match="not summed"):
        optimizer.step()


def test_an_optimizer_cannot_step_on_gradients_that_were_never_summed(wrap):
    model, optimizer = wrap(network())
    with model.no_sync():
        loss(model).backward()
    with pytest.raises(Unsupported, match="no_sync"):
        optimizer.step()


def test_a_backward_pass_that_raises_half_way_leaves_no_trace(wrap):
    model, optimizer = wrap(network(), bits=32)
    failing = model.module[0].weight.register_hook(lambda _: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        loss(model, step=1).backward()
    with pytest.raises(Unsupported, match="raised"):
        optimizer.step()
    failing.remove()
    optimizer.zero_grad()
    loss(model).backward()
    expected = torch.autograd.grad(loss(model), list(model.parameters()))
    assert_identical([[p.grad for p in model.parameters()], list(expected)])
    assert model.step == 1


def test_a_parameter_that_reentrant_checkpoints_visit_twice_is_refused(wrap):
    class Twice(nn.Linear):
        def forward(self, x):
            once = checkpoint(super().forward, x.requires_grad_(), use_reentrant=True)
            return checkpoint(super().forward, once, use_reentrant=True)

    with pytest.raises(Unsupported, match="use_reentrant=False"):
        loss(wrap(Twice(WIDTH, WIDTH))[0]).backward()


@pytest.mark.parametrize("is_fused", [False, True])
@pytest.mark.parametrize("factor", [1, torch.inf])
def test_a_scaler_that_was_not_named_is_stopped_before_its_first_update(wrap, is_fused, factor):
    before, scaler = copy.deepcopy(module := network()), torch.amp.GradScaler("cpu")
    model, optimizer = wrap(module, torch.optim.SGD(module.parameters(), fused=is_fused))
    with pytest.raises(ringsum.Error, match="scaler=scaler"):
        scaler.scale(loss(model) * factor).backward()
        scaler.step(optimizer)
    assert_identical([[*before.parameters()], [*module.parameters()]])
    optimizer.zero_grad()
    model.track(scaler)
    scaler.scale(loss(model)).backward()
    scaler.step(optimizer)
    assert not before[0].weight.equal(module[0].weight)


def test_a_scaler_that_is_off_need_not_be_named(wrap):
    (model, optimizer), scaler = wrap(network()), torch.amp.GradScaler("cpu", enabled=False)
    scaler.scale(loss(model)).backward()
    scaler.step(optimizer)
    assert model.ringsum_state.state_dict()["step"] == 1


def test_lbfgs_works_on_a_loss_that_the_script_has_averaged(job, wrap):
    def train(rank):
        optimizer = torch.optim.LBFGS((module := nn.Linear(WIDTH, WIDTH)).parameters(), max_iter=8)
        model, _ = wrap(module, optimizer, rank, 2, bits=32)

        def closure():
            optimizer.zero_grad()
            (own := loss(model, rank)).backward()
            return float(model.collectives.mean(own.item()))

        assert optimizer.step(closure) > 100 * closure()
        return module.state_dict()

    assert_identical(job.each(range(2), train))


def test_compiled_autograd_is_refused_by_name(wrap):
    model, _ = wrap(nn.Linear(WIDTH, WIDTH))
    with torch._dynamo.config.patch(compiled_autograd=True):
        train = torch.compile(lambda x: model(x).sum().backward(), backend="aot_eager")
        with pytest.raises(Unsupported, match="compiled autograd"):
            train(batch())
    torch.compiler.reset()


def test_a_second_wrapper_in_one_job_is_refused_while_the_first_is_open(job):
    def wrap(**settings):
        place = {"coordinator": job.coordinator.url, "state_dir": job.state_dir, "name": "w0"}
        optimizer = torch.optim.SGD((module := network()).parameters())
        return DataParallel(module, optimizer, workers=1, **place, **settings)

    first = wrap()
    with pytest.raises(Unsupported, match="its own job="):
        wrap()
    wrap(job="another").close()
    first.close()
    wrap().close()
